//! `frostproof manifest enroll`.

use std::{collections::HashSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use frostproof_protocol::{
    Enrollment, Group, Hash, Manifest, Name, PublicKey, Signed, SigningKey, get_public_key,
};
use frostproof_provision::{
    EnrollmentFile, SecretShare,
    approvals::{Approvals, Decisions, Review, Terms},
    create_enrollment,
    files::{Access, create_file},
    load_key_shares, load_manifest, load_signing_key,
    publication::RegistryKeys,
    summarize_names,
};

use super::{
    consent::{Consent, describe_skipped_group, load_checked_decisions},
    published_extract::{ExtractFiles, PublishedExtract},
};
use crate::{
    client_commands::connection::Connection,
    commands::{
        keys::{SignerSecrets, read_earlier_output, write_public_output},
        online::OperatorConnection,
    },
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The manifest or the signer's extract. With --online, it receives the published extract
    #[arg(value_name = "MANIFEST", default_value = "manifest.json")]
    manifest: PathBuf,
    /// The name under which the organization accepts these groups; the manifest must agree
    #[arg(long, value_name = "NAME")]
    organization: String,
    /// Do not join this new group, now or in a later run; may be repeated
    #[arg(long = "skip-group", value_name = "ID")]
    skipped_groups: Vec<Name>,
    /// Undo an earlier --skip-group; may be repeated
    #[arg(long = "join-group", value_name = "ID")]
    joined_groups: Vec<Name>,
    #[command(flatten)]
    secrets: SignerSecrets,
    /// The signer's approvals [default: node.approvals.json beside node.key]
    #[arg(long, value_name = "FILE")]
    approvals_file: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
    /// Receives the enrollment, for the registry
    #[arg(long, value_name = "FILE", default_value = "enrollment.json")]
    output: PathBuf,
    /// Fetch the extract from the gateways, and upload the enrollment
    #[arg(long)]
    online: bool,
    /// Pin the registry's public key in registry.pub beside the key file, unless one is pinned
    #[arg(long, value_name = "HEX")]
    registry_key: Option<PublicKey>,
    #[command(flatten)]
    connection: Connection,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let key = load_signing_key(&self.secrets.key_file)?;
        let shares = load_key_shares(&self.secrets.shares_file)?;
        if let Some(registry_key) = &self.registry_key {
            self.pin_registry_key(registry_key)?;
        }
        let approvals = Approvals::load(&self.get_approvals_path())?;
        let online = (self.online.then(|| self.fetch_extract(&key, &approvals))).transpose()?;
        let (operator, published) = online.unzip();
        let manifest = match &published {
            Some(extract) => &extract.manifest,
            None => &load_manifest(&self.manifest)?,
        };
        let joined_groups = find_groups(manifest, "--join-group", &self.joined_groups)?;
        let operator_key = get_public_key(&key);
        let mut accepted_hashes = self.list_enrolled_hashes(manifest, &operator_key)?;
        // The run that enrolled in a group has checked its share, and so does the signer.
        let mut checked_hashes = match &published {
            Some(extract) if extract.is_incremental => accepted_hashes.clone(),
            _ => HashSet::new(),
        };
        let lost_groups = self.find_lost_groups(
            manifest,
            &operator_key,
            &shares,
            operator.as_ref(),
            &mut accepted_hashes,
        )?;
        checked_hashes.extend(lost_groups.iter().map(|group| group.descriptor_hash));
        let active_groups = lost_groups.iter().filter(|group| !group.retired);
        if let Some(ids) = summarize_names(active_groups.map(|group| group.get_id())) {
            let path = self.secrets.shares_file.display();
            eprintln!(
                "Warning: {path} has no share of {ids}, in which you have enrolled. The signer declines their rounds."
            );
        }
        // The registry may hold an enrollment in any accepted group, and an extract does not show that.
        accepted_hashes.extend(self.list_accepted_hashes(&approvals, &operator_key)?);
        self.record_skipped_groups(&self.find_skipped_groups(manifest, &accepted_hashes)?)?;
        let reviews = approvals.review_terms(manifest, &operator_key);
        let skipped_groups = self.apply_decisions(manifest, &reviews, &joined_groups)?;
        let file = create_enrollment(
            manifest,
            &self.organization,
            &key,
            &shares,
            &skipped_groups,
            accepted_hashes,
            &checked_hashes,
        )
        .with_context(|| self.manifest.display().to_string())?;
        self.approve_terms(reviews, &file.enrollment.body)?;
        if !joined_groups.is_empty() {
            Decisions::update_file(&self.get_decisions_path(), |decisions| {
                decisions.join_groups(&joined_groups)
            })?;
        }

        let group_count = file.enrollment.body.descriptor_hashes.len();
        if let Some((operator, extract)) = operator.zip(published.as_ref()) {
            self.get_extract_files().save_extract(extract, &key)?;
            operator
                .call_gateways(async |client| client.upload_enrollment(&file.enrollment).await)?;
            file.save(&self.get_uploaded_path())?;
            println!(
                "Enrolled in {group_count} group(s). Each starts once enough of its members have enrolled."
            );
        } else {
            write_public_output(&self.output, &file)?;
            println!(
                "Enrolled in {group_count} group(s). Send {} to the registry.",
                self.output.display()
            );
        }
        // The process ends, and freeing a large extract takes longer than the upload.
        std::mem::forget((published, approvals));
        Ok(())
    }

    fn pin_registry_key(&self, key: &PublicKey) -> Result<()> {
        let path = RegistryKeys::get_path(&self.secrets.key_file);
        if !path.exists() {
            create_file(&path, Access::Public, format!("{key}\n").as_bytes())?;
        }
        ensure!(
            RegistryKeys::load(&path)?.contains(key),
            "--registry-key is not the key that {} pins; to trust another key, edit that file",
            path.display()
        );
        Ok(())
    }

    fn get_extract_files(&self) -> ExtractFiles<'_> {
        ExtractFiles {
            manifest_path: &self.manifest,
            copy_directory: self
                .get_uploaded_path()
                .with_extension("")
                .with_extension("extract"),
        }
    }

    fn fetch_extract<'a>(
        &'a self,
        key: &'a SigningKey,
        approvals: &Approvals,
    ) -> Result<(OperatorConnection<'a>, PublishedExtract)> {
        let registry_keys = RegistryKeys::load(&RegistryKeys::get_path(&self.secrets.key_file))
            .context("pass --registry-key once")?;
        // Each command that approves a group validates it first.
        let validated_hashes = approvals.list_descriptor_hashes().collect();
        let operator = OperatorConnection::open(&self.connection, key, &self.manifest)?;
        let extract = (self.get_extract_files()).fetch_extract(
            &operator,
            &registry_keys,
            &validated_hashes,
        )?;
        Ok((operator, extract))
    }

    fn get_approvals_path(&self) -> PathBuf {
        (self.approvals_file.clone())
            .unwrap_or_else(|| Approvals::get_default_path(&self.secrets.key_file))
    }

    fn get_uploaded_path(&self) -> PathBuf {
        EnrollmentFile::get_uploaded_path(&self.secrets.key_file, &self.get_approvals_path())
    }

    fn get_decisions_path(&self) -> PathBuf {
        Decisions::get_path(&self.secrets.key_file, &self.get_approvals_path())
    }

    /// Returns the groups that `--skip-group` names.
    fn find_skipped_groups<'a>(
        &self,
        manifest: &'a Manifest,
        accepted_hashes: &HashSet<Hash>,
    ) -> Result<Vec<&'a Group>> {
        let groups = find_groups(manifest, "--skip-group", &self.skipped_groups)?;
        for group in &groups {
            let id = group.get_id();
            ensure!(
                !self.joined_groups.contains(id),
                "--skip-group and --join-group both name {id}"
            );
            ensure!(
                !accepted_hashes.contains(&group.descriptor_hash),
                "--skip-group is {id}, but you have accepted that group, and an enrollment cannot be retracted. To stop signing for it, set `formats = []` in its policy. If you have sent no enrollment in it, delete its entry from {} and the file {}",
                self.get_approvals_path().display(),
                self.output.display()
            );
        }
        Ok(groups)
    }

    fn record_skipped_groups(&self, groups: &[&Group]) -> Result<()> {
        if !groups.is_empty() {
            Decisions::update_file(&self.get_decisions_path(), |decisions| {
                decisions.skip_groups(groups)
            })?;
        }
        Ok(())
    }

    /// Refuses an edition that would undo a later withdrawal, and returns all declined groups.
    fn apply_decisions(
        &self,
        manifest: &Manifest,
        reviews: &[Review],
        joined_groups: &[&Group],
    ) -> Result<Vec<Name>> {
        let path = self.get_decisions_path();
        let mut decisions = load_checked_decisions(manifest, reviews, &path)?;
        decisions.join_groups(joined_groups);
        let mut ids = Vec::new();
        for (id, group) in manifest.get_groups() {
            if decisions.is_skipped(group) {
                println!("{}", describe_skipped_group(id));
                ids.push(id.clone());
            }
        }
        Ok(ids)
    }

    /// Returns the descriptors of the enrollments that are known to have reached the registry or the gateways.
    fn list_enrolled_hashes(
        &self,
        manifest: &Manifest,
        operator_key: &PublicKey,
    ) -> Result<HashSet<Hash>> {
        let listed = manifest
            .get_signer(operator_key)
            .and_then(|signer| signer.enrollment.clone());
        let uploaded = EnrollmentFile::load(&self.get_uploaded_path())?;
        Ok(
            list_verified_hashes(uploaded.map(|file| file.enrollment), operator_key)
                .chain(
                    listed
                        .into_iter()
                        .flat_map(|listed| listed.body.descriptor_hashes),
                )
                .collect(),
        )
    }

    /// Returns the groups in which this key has signed an enrollment, and of which `shares` has no share.
    /// Each later enrollment must keep them. Adds what only `--output` or the gateways hold to `enrolled_hashes`.
    fn find_lost_groups<'a>(
        &self,
        manifest: &'a Manifest,
        operator_key: &PublicKey,
        shares: &[SecretShare],
        operator: Option<&OperatorConnection>,
        enrolled_hashes: &mut HashSet<Hash>,
    ) -> Result<Vec<&'a Group>> {
        let group_keys: HashSet<_> = shares.iter().map(|share| share.group_key).collect();
        let groups = manifest.get_groups().values().map(|group| &**group);
        let mut groups = Vec::from_iter(groups.filter(|group| {
            !group_keys.contains(&group.entry.group_key)
                && group.descriptor.find_operator(operator_key).is_some()
        }));
        if (groups.iter()).any(|group| !enrolled_hashes.contains(&group.descriptor_hash)) {
            let mut enrollments = match operator {
                Some(operator) => {
                    operator.call_gateways(async |client| client.list_own_enrollments().await)?
                }
                None => Vec::new(),
            };
            enrollments.extend(
                read_earlier_output::<EnrollmentFile>(&self.output)?.map(|file| file.enrollment),
            );
            enrolled_hashes.extend(list_verified_hashes(enrollments, operator_key));
        }
        groups.retain(|group| enrolled_hashes.contains(&group.descriptor_hash));
        Ok(groups)
    }

    /// Returns the descriptors that the operator has approved or written to `--output` before.
    fn list_accepted_hashes(
        &self,
        approvals: &Approvals,
        operator_key: &PublicKey,
    ) -> Result<HashSet<Hash>> {
        let earlier = read_earlier_output::<EnrollmentFile>(&self.output)?;
        Ok(
            list_verified_hashes(earlier.map(|file| file.enrollment), operator_key)
                .chain(approvals.list_descriptor_hashes())
                .collect(),
        )
    }

    fn approve_terms(&self, mut reviews: Vec<Review>, enrollment: &Enrollment) -> Result<()> {
        let path = self.get_approvals_path();
        let enrolled_hashes: HashSet<_> = enrollment.descriptor_hashes.iter().collect();
        reviews.retain(|review| enrolled_hashes.contains(&review.group.descriptor_hash));
        // The signer may still run an earlier edition, which needs its approvals.
        for review in &mut reviews {
            review.withdrawn = Terms::default();
            ensure!(
                !review.is_redefined,
                "you approved the key of group {} under another id, threshold or member list; if no edition with that definition was installed, delete its entry from {}",
                review.group.get_id(),
                path.display()
            );
        }
        let mut changes = self.consent.show_changes(reviews, true);
        // With --online, nobody has read the extract yet.
        if self.consent.is_unattended() && !self.online {
            // Naming a file accepts its new groups, but not a change to any other. A signer that
            // enrolled with 0.1.0 has no approvals that would tell the two apart.
            let has_unrecorded_groups = self.output.exists() && !path.exists();
            for review in
                changes.extract_if(.., |review| !review.is_new_group || has_unrecorded_groups)
            {
                let id = review.group.get_id();
                println!(
                    "The change to {id} is NOT approved: pass --yes, or run `manifest approve`."
                );
            }
            if has_unrecorded_groups {
                return Ok(());
            }
        } else {
            self.consent.confirm_changes(&changes)?;
        }
        Ok(Approvals::update_file(&path, changes)?)
    }
}

fn list_verified_hashes(
    enrollments: impl IntoIterator<Item = Signed<Enrollment>>,
    operator_key: &PublicKey,
) -> impl Iterator<Item = Hash> {
    (enrollments.into_iter())
        .filter(|enrollment| enrollment.verify(operator_key).is_ok())
        .flat_map(|enrollment| enrollment.body.descriptor_hashes)
}

fn find_groups<'a>(manifest: &'a Manifest, option: &str, ids: &[Name]) -> Result<Vec<&'a Group>> {
    let find_group = |id: &Name| {
        let group = manifest.get_group(id).map(|group| &**group);
        group.with_context(|| format!("{option} is {id}, but the manifest has no such group"))
    };
    ids.iter().map(find_group).collect()
}
