//! Imports one organization's `frost-ed25519` key packages.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
};

use frost_ed25519::keys::KeyPackage;
use frostproof_protocol::{Identifier, Name, PayloadLimit, Point, PublicKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    Result, SecretShare,
    error::{ResultExt, ensure},
    files::{Access, FILE_VERSION, list_json_files, parse_file, read_file},
    load_key_shares, map_in_parallel, save_key_shares,
};

const MAX_KEY_PACKAGE_BYTES: u64 = 16 << 10;
const MIN_PACKAGES_PER_THREAD: usize = 256;

/// The public parts of some of one signer's key packages, which it sends to the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicShares {
    pub version: u32,
    pub operator_key: PublicKey,
    /// By group id.
    pub shares: BTreeMap<Name, PublicShare>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicShare {
    pub threshold: u16,
    pub group_key: PublicKey,
    pub identifier: Identifier,
    pub verifying_share: Point,
    /// Only `manifest build` of release 0.3.0 reads it, as the group's default limit.
    #[serde(default, skip_serializing_if = "PayloadLimit::is_default")]
    pub max_payload_bytes: PayloadLimit,
}

impl PublicShares {
    pub fn check_origin(&self, operator_key: &PublicKey) -> Result<()> {
        ensure!(
            self.version == FILE_VERSION,
            "version",
            "is {}, expected {FILE_VERSION}",
            self.version
        );
        ensure!(
            self.operator_key == *operator_key,
            "operator_key",
            "is {}, expected {operator_key}",
            self.operator_key
        );
        Ok(())
    }

    /// Adds the shares that `earlier` has for other groups.
    pub fn add_earlier_shares(&mut self, earlier: Self) {
        for (id, share) in earlier.shares {
            self.shares.entry(id).or_insert(share);
        }
    }
}

/// One member's key package, split into its public and its secret part.
pub struct ImportedPackage {
    /// The file or entry that errors name.
    origin: String,
    group_id: Name,
    public_share: PublicShare,
    secret_share: SecretShare,
}

impl ImportedPackage {
    /// Reads each `GROUP_ID.json` in `directory`.
    pub fn read_directory(directory: &Path) -> Result<Vec<Self>> {
        let paths = list_json_files(directory)?;
        ensure!(
            !paths.is_empty(),
            directory.display(),
            "the directory has no key package named GROUP_ID.json"
        );
        let packages = map_in_parallel(&paths, MIN_PACKAGES_PER_THREAD, |path| {
            let bytes = Zeroizing::new(read_file(path, Access::Secret, MAX_KEY_PACKAGE_BYTES)?);
            let package = parse_file(path, Access::Secret, &bytes)?;
            let file_stem = path.file_stem().unwrap_or_default().to_string_lossy();
            Self::new(
                path.display().to_string(),
                file_stem.parse().with_path(path)?,
                &package,
            )
        });
        packages.into_iter().collect()
    }

    pub fn from_postcard(origin: String, group_id: Name, bytes: &[u8]) -> Result<Self> {
        let package = KeyPackage::deserialize(bytes).with_subject(&origin)?;
        Self::new(origin, group_id, &package)
    }

    fn new(origin: String, group_id: Name, package: &KeyPackage) -> Result<Self> {
        let convert = |bytes: Vec<u8>| -> [u8; 32] {
            let bytes = Zeroizing::new(bytes);
            bytes[..]
                .try_into()
                .expect("Ed25519 encodings have 32 bytes")
        };
        let group_key = package.verifying_key().serialize().with_subject(&origin)?;
        let verifying_share = package
            .verifying_share()
            .serialize()
            .with_subject(&origin)?;
        let public_share = PublicShare {
            threshold: *package.min_signers(),
            group_key: PublicKey(convert(group_key)),
            identifier: Identifier(convert(package.identifier().serialize())),
            verifying_share: Point(convert(verifying_share)),
            max_payload_bytes: PayloadLimit::MAX,
        };
        let secret_share = SecretShare {
            group_key: public_share.group_key,
            identifier: public_share.identifier,
            secret: Zeroizing::new(convert(package.signing_share().serialize())),
        };
        ensure!(
            secret_share.compute_verifying_share() == public_share.verifying_share,
            origin,
            "signing_share does not match verifying_share"
        );
        Ok(Self {
            origin,
            group_id,
            public_share,
            secret_share,
        })
    }
}

/// Adds the secret share of each of `packages` to `shares_file`.
///
/// Nothing is written unless every package can be added, and no share already in the file is changed.
/// The caller holds the lock of [`crate::files::lock_directories`].
pub fn import_key_packages(
    packages: &[ImportedPackage],
    operator_key: PublicKey,
    shares_file: &Path,
) -> Result<PublicShares> {
    let mut secret_shares = match shares_file.try_exists().with_path(shares_file)? {
        true => load_key_shares(shares_file)?,
        false => Vec::new(),
    };
    let stored_keys = secret_shares.iter().map(|share| share.group_key);
    let stored_indexes: HashMap<_, usize> = stored_keys.zip(0..).collect();

    let mut origins_by_group_key = HashMap::new();
    let mut shares = BTreeMap::new();
    for ImportedPackage {
        origin,
        group_id,
        public_share,
        secret_share,
    } in packages
    {
        ensure!(
            shares.insert(group_id.clone(), *public_share).is_none(),
            origin,
            "another package has the group id {group_id}"
        );
        if let Some(other) = origins_by_group_key.insert(public_share.group_key, origin) {
            return Err(format!("{other} has the same verifying_key")).with_subject(origin);
        }
        match stored_indexes.get(&public_share.group_key) {
            Some(index) => ensure!(
                secret_shares[*index] == *secret_share,
                origin,
                "{} already holds a different share for this verifying_key",
                shares_file.display()
            ),
            None => secret_shares.push(secret_share.clone()),
        }
    }
    save_key_shares(shares_file, &secret_shares)?;
    Ok(PublicShares {
        version: FILE_VERSION,
        operator_key,
        shares,
    })
}
