//! Joins an edition with the operator's files, at the start and at each reload.
//!
//! A delivered edition and a change of the approvals can each revoke a requester. Neither depends
//! on any other file: for one that is invalid, the last valid content stays in force.

use std::{fs::File, sync::Arc};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{Manifest, SigningKey, get_public_key};
use frostproof_provision::{
    ManifestUpdate, SecretShare, SignerFiles, approvals::Approvals, is_edition_in_files,
    load_key_shares, load_signer_manifest, load_signing_key, mark_unsaved_edition,
    read_loaded_serial,
};
use prometheus_client::metrics::counter::Counter;

use crate::{Config, Keyring, Policy, keyring::Memberships};

#[derive(Clone, Copy)]
pub(super) enum ReloadCause {
    /// SIGHUP, or a delivered edition.
    Request,
    ApprovalsChange,
    /// See [`KeyringLoader::needs_retry`].
    Retry,
}

pub(super) struct KeyringLoader {
    /// Its `policy` is the one in force.
    config: Config,
    operator_key: SigningKey,
    /// Those of the keyring in force. Their shares match every later edition.
    memberships: Memberships,
    approvals: Approvals,
    /// The edition in force, while it cannot be written to `data_dir`.
    unsaved_edition: Option<Arc<Manifest>>,
    /// Whether `config.manifest` does not have that edition either.
    pub is_memory_only: bool,
    /// Held while `is_memory_only`.
    unsaved_edition_mark: Option<File>,
    has_unread_file: bool,
    errors: Counter,
}

impl KeyringLoader {
    pub fn load_at_start(config: Config, errors: Counter) -> Result<(Self, Keyring)> {
        let mut loader = Self {
            operator_key: load_signing_key(&config.key_file)?,
            config,
            memberships: Memberships::new(),
            approvals: Approvals::default(),
            unsaved_edition: None,
            is_memory_only: false,
            unsaved_edition_mark: None,
            has_unread_file: false,
            errors,
        };
        let keyring = loader.load_all_files(loader.get_policy(), None)?;
        Ok((loader, keyring))
    }

    pub fn get_policy(&self) -> Policy {
        self.config.policy.clone()
    }

    /// Returns whether the shares or the approvals could not be read, or the edition not be saved.
    pub fn needs_retry(&self) -> bool {
        self.has_unread_file || self.unsaved_edition.is_some()
    }

    pub fn load_update(&mut self, cause: ReloadCause, update: &ManifestUpdate) -> Result<Keyring> {
        let result = match (cause, &update.delivered) {
            (_, Some(_)) => self.load_edition(update),
            (ReloadCause::Request, None) => {
                (self.read_policy()).and_then(|policy| self.reload_all_files(policy, update))
            }
            // Only SIGHUP reads the policy. An enrollment also replaces the `manifest` file.
            (ReloadCause::ApprovalsChange, None) => self
                .reload_all_files(self.get_policy(), update)
                .or_else(|error| {
                    self.report_error(&error, "the manifest");
                    self.join_valid_files(update.current.clone())
                }),
            (ReloadCause::Retry, None) => self.retry_files(&update.current),
        };
        self.update_unsaved_edition_mark();
        result
    }

    /// Returns the edition in force, if reading the files would yield neither it nor a later one.
    fn find_memory_only_edition(&self) -> Option<Arc<Manifest>> {
        self.unsaved_edition.clone().filter(|edition| {
            !is_edition_in_files(&self.config.manifest, &self.config.data_dir, edition)
        })
    }

    fn update_unsaved_edition_mark(&mut self) {
        self.is_memory_only = self.find_memory_only_edition().is_some();
        if !self.is_memory_only {
            self.unsaved_edition_mark = None;
        } else if self.unsaved_edition_mark.is_none() {
            self.unsaved_edition_mark = mark_unsaved_edition(&self.config.key_file)
                .inspect_err(|error| tracing::error!(%error, "cannot mark the edition as unsaved"))
                .ok();
        }
    }

    fn read_policy(&self) -> Result<Policy> {
        Ok(match &self.config.source_path {
            Some(path) => Config::load(path)?.policy,
            None => self.get_policy(),
        })
    }

    fn reload_all_files(&mut self, policy: Policy, update: &ManifestUpdate) -> Result<Keyring> {
        ensure!(
            load_signing_key(&self.config.key_file)? == self.operator_key,
            "key_file holds another operator key, which needs a restart"
        );
        let update = ManifestUpdate {
            current: update.current.clone(),
            delivered: self.find_memory_only_edition(),
            is_incremental: false,
        };
        self.load_all_files(policy, Some(&update))
    }

    /// Changes nothing unless every file is valid.
    fn load_all_files(
        &mut self,
        policy: Policy,
        update: Option<&ManifestUpdate>,
    ) -> Result<Keyring> {
        let config = &self.config;
        let approvals = Approvals::load(&config.get_approvals_path())?;
        let shares = load_key_shares(&config.shares_file)?;
        let files = SignerFiles {
            operator_key: get_public_key(&self.operator_key),
            shares: &shares,
            approvals: &approvals,
        };
        let mut keyring = None;
        let result = load_signer_manifest(
            &config.manifest,
            &config.data_dir,
            update,
            &files,
            |manifest| {
                policy.check_names(&config.policy, &manifest, &approvals)?;
                keyring = Some(self.build_keyring(manifest, &shares, &approvals)?);
                Ok(())
            },
        );
        let keyring = match result {
            // A `data_dir` that has never taken a record is misconfigured rather than full.
            Err(error) if update.is_none() && read_loaded_serial(&config.data_dir).is_none() => {
                return Err(error);
            }
            result => self.finish_load(keyring, result)?,
        };
        (self.config.policy, self.approvals) = (policy, approvals);
        self.has_unread_file = false;
        self.memberships = keyring.memberships.clone();
        Ok(keyring)
    }

    /// Fails only if the delivered edition itself is invalid, or cannot follow the current one.
    fn load_edition(&mut self, update: &ManifestUpdate) -> Result<Keyring> {
        // Only a start reads the shares and the approvals from here.
        let files = SignerFiles {
            operator_key: get_public_key(&self.operator_key),
            shares: &[],
            approvals: &Approvals::default(),
        };
        let (path, data_dir) = (self.config.manifest.clone(), self.config.data_dir.clone());
        let mut keyring = None;
        let result = load_signer_manifest(&path, &data_dir, Some(update), &files, |manifest| {
            keyring = Some(self.join_valid_files(manifest)?);
            anyhow::Ok(())
        });
        self.finish_load(keyring, result)
    }

    /// An error after the edition was accepted, and `keyring` built, comes from saving the edition.
    fn finish_load(&mut self, keyring: Option<Keyring>, result: Result<()>) -> Result<Keyring> {
        let Some(keyring) = keyring else {
            return Err(result.expect_err("the edition was not accepted"));
        };
        self.unsaved_edition = result.is_err().then(|| keyring.manifest.clone());
        if let Err(error) = result {
            self.report_error(&error, "the saved edition");
        }
        Ok(keyring)
    }

    /// Fails if nothing has changed, since a reload verifies the waiting rounds again.
    fn retry_files(&mut self, current: &Arc<Manifest>) -> Result<Keyring> {
        let (shares, approvals) = (self.list_verified_shares(), self.approvals.clone());
        let keyring = match self.unsaved_edition.clone() {
            Some(edition) => self.load_edition(&ManifestUpdate {
                current: current.clone(),
                delivered: Some(edition),
                is_incremental: false,
            })?,
            None => self.join_valid_files(current.clone())?,
        };
        ensure!(
            !self.needs_retry()
                || shares != self.list_verified_shares()
                || approvals != self.approvals,
            "shares_file, approvals_file or data_dir is still unusable"
        );
        Ok(keyring)
    }

    /// Reads the approvals and the shares again, each by itself.
    fn join_valid_files(&mut self, manifest: Arc<Manifest>) -> Result<Keyring> {
        let approvals = Approvals::load(&self.config.get_approvals_path());
        self.has_unread_file = approvals.is_err();
        match approvals {
            Ok(approvals) => self.approvals = approvals,
            Err(error) => self.report_error(&error.into(), "the approvals"),
        }
        let load_shares = || {
            let shares = load_key_shares(&self.config.shares_file)?;
            self.build_keyring(manifest.clone(), &shares, &self.approvals)
        };
        match load_shares() {
            Ok(keyring) => {
                self.memberships = keyring.memberships.clone();
                Ok(keyring)
            }
            Err(error) => {
                self.report_error(&error, "the shares");
                self.has_unread_file = true;
                self.build_keyring(manifest, &self.list_verified_shares(), &self.approvals)
            }
        }
    }

    fn build_keyring(
        &self,
        manifest: Arc<Manifest>,
        shares: &[SecretShare],
        approvals: &Approvals,
    ) -> Result<Keyring> {
        let operator_key = self.operator_key.clone();
        Keyring::with_previous(manifest, operator_key, shares, approvals, &self.memberships)
            .with_context(|| {
                let manifest = self.config.manifest.display();
                let shares_file = self.config.shares_file.display();
                format!("key_file or shares_file {shares_file} does not match manifest {manifest}")
            })
    }

    fn list_verified_shares(&self) -> Vec<SecretShare> {
        (self.memberships.values())
            .filter_map(|membership| membership.verified_share.clone())
            .collect()
    }

    fn report_error(&self, error: &anyhow::Error, kept_state: &str) {
        self.errors.inc();
        let error = format!("{error:#}");
        tracing::error!(error, "reload refused in part; keeping {kept_state}");
    }
}
