//! Editions that the registry has signed, so that a node need not trust who delivers them.
//!
//! The registry signs one *part* for each signer, its extract, and one for everybody else, the
//! whole manifest. A part is a small *header* (serial, gateways, coordinators) and its *content*
//! (requesters, signers, groups), hashed separately: a node whose content is unchanged needs only
//! the header. See `journal/decisions/manifest-delivery.md`.
//!
//! The content has two digests, and a set of [`Signatures`] covers one of them: see [`DigestScheme`].

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{
    Canonical, Content, EditionHeader, Hash, Manifest, ManifestDocument, PublicKey, Signature,
    Signed, SigningKey, sign_message, verify_signature,
};
use serde::{Deserialize, Serialize};

use crate::{
    Extractor, MAX_MANIFEST_BYTES, Result,
    error::{ResultExt, ensure},
    files::{Access, FILE_VERSION, hash_json, read_file, read_optional_json, replace_json},
    map_in_parallel,
};

pub const SIGNATURES_FILE_NAME: &str = "manifest-signatures.json";
const RECORD_SIGNATURES_FILE_NAME: &str = "record-signatures.json";
/// Separate, since release 0.3.0 rejects an unknown field in [`SIGNATURES_FILE_NAME`].
pub const EDITION_HEADER_FILE_NAME: &str = "edition-header.json";
const REGISTRY_KEYS_FILE_NAME: &str = "registry.pub";
const MAX_REGISTRY_KEYS_BYTES: u64 = 4 << 10;
const MIN_EXTRACTS_PER_THREAD: usize = 64;
/// Lowers that minimum where few signers have many groups.
const MIN_GROUPS_PER_THREAD: usize = 256;
const MIN_VERIFICATIONS_PER_THREAD: usize = 512;

/// The keys whose editions a node accepts. There are several while the registry replaces its key.
pub struct RegistryKeys {
    path: PathBuf,
    keys: Vec<PublicKey>,
}

impl RegistryKeys {
    /// `path` only names the keys in errors.
    pub fn new(path: PathBuf, keys: Vec<PublicKey>) -> Self {
        Self { path, keys }
    }

    /// Returns the path of the pinned keys of the node whose own key is in `key_file`.
    pub fn get_path(key_file: &Path) -> PathBuf {
        key_file.with_file_name(REGISTRY_KEYS_FILE_NAME)
    }

    /// Reads one key in hex from each line that is not blank.
    pub fn load(path: &Path) -> Result<Self> {
        let bytes = read_file(path, Access::Public, MAX_REGISTRY_KEYS_BYTES)
            .with_subject("no registry key is pinned")?;
        let text = str::from_utf8(&bytes).with_path(path)?;
        let keys = ((1..).zip(text.trim_start_matches('\u{feff}').lines()))
            .filter(|(_, line)| !line.trim().is_empty())
            .map(|(number, line)| {
                (line.trim().parse())
                    .with_subject(format_args!("{}, line {number}", path.display()))
            })
            .collect::<Result<_>>()?;
        Ok(Self::new(path.to_owned(), keys))
    }

    pub fn into_keys(self) -> Vec<PublicKey> {
        self.keys
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.keys.contains(key)
    }

    pub fn verify_edition_header(&self, header: &Signed<EditionHeader>) -> Result<()> {
        ensure!(
            self.keys.iter().any(|key| header.verify(key).is_ok()),
            format_args!("the header of edition {}", header.body.serial),
            "no key in {} has signed it",
            self.path.display()
        );
        Ok(())
    }

    /// Returns the index, in file order, of the key under which [`Self::verify_header`] accepts `part`.
    pub fn find_key_index(
        &self,
        document: &ManifestDocument,
        signer_key: Option<PublicKey>,
        part: &PartSignature,
    ) -> Option<usize> {
        let message = encode_part(document, signer_key, part.content);
        (self.keys.iter()).position(|key| verify_signature(key, &message, &part.signature).is_ok())
    }

    /// Verifies that `part` belongs to the header of `document` and to `signer_key`, which is
    /// `None` for the whole manifest. The content of `document` is not read.
    pub fn verify_header(
        &self,
        document: &ManifestDocument,
        signer_key: Option<PublicKey>,
        part: &PartSignature,
    ) -> Result<()> {
        ensure!(
            self.find_key_index(document, signer_key, part).is_some(),
            format_args!("edition {}", document.serial),
            "no key in {} has signed it",
            self.path.display()
        );
        Ok(())
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ContentDigest {
    hash: Hash,
    /// The size of the compact JSON, or of the records. It is signed, so it bounds a download.
    pub size_bytes: u64,
}

/// A JSON text starts with another byte than the tag of the records' hash, so neither digest can pass as the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DigestScheme {
    /// The hash of the content's JSON, which release 0.3.0 knows. Each edition hashes all of it again.
    Json,
    /// The hash of the records' hashes. A node fetches and hashes only the records that have changed.
    Records,
}

impl DigestScheme {
    pub fn get_file_name(self) -> &'static str {
        match self {
            Self::Json => SIGNATURES_FILE_NAME,
            Self::Records => RECORD_SIGNATURES_FILE_NAME,
        }
    }

    pub fn hash_content(self, content: &Content<'_>) -> ContentDigest {
        let (hash, size_bytes) = match self {
            Self::Json => hash_json(&(&content.requesters, &content.signers, &content.groups)),
            Self::Records => content.compute_digest(),
        };
        ContentDigest { hash, size_bytes }
    }

    pub fn hash_manifest(self, manifest: &Manifest) -> ContentDigest {
        match self {
            Self::Json => self.hash_content(&manifest.get_document().get_content()),
            Self::Records => ContentDigest::from_records(manifest),
        }
    }
}

impl ContentDigest {
    pub fn from_records(manifest: &Manifest) -> Self {
        let (hash, size_bytes) = manifest.get_content_digest();
        Self { hash, size_bytes }
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }
}

/// Identifies a whole manifest, whether or not the registry has signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EditionDigest {
    pub serial: u64,
    header_hash: Hash,
    content: ContentDigest,
}

impl EditionDigest {
    /// The content of `header` is not read.
    pub fn new(header: &ManifestDocument, content: ContentDigest) -> Self {
        Self {
            serial: header.serial,
            header_hash: hash_json(&header.copy_header()).0,
            content,
        }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PartSignature {
    pub content: ContentDigest,
    signature: Signature,
}

impl PartSignature {
    /// Whether `key` has made this signature of the whole manifest with the header of `document`.
    pub fn is_signed_by(&self, document: &ManifestDocument, key: &PublicKey) -> bool {
        verify_signature(
            key,
            &encode_part(document, None, self.content),
            &self.signature,
        )
        .is_ok()
    }
}

fn encode_part(
    document: &ManifestDocument,
    signer_key: Option<PublicKey>,
    content: ContentDigest,
) -> Vec<u8> {
    #[derive(BorshSerialize, BorshDeserialize)]
    struct ManifestPart {
        header_hash: Hash,
        signer_key: Option<PublicKey>,
        content: ContentDigest,
    }
    impl Canonical for ManifestPart {
        const DOMAIN_TAG: &'static str = "frostproof/v1/manifest-part";
    }
    let (header_hash, _) = hash_json(&document.copy_header());
    ManifestPart {
        header_hash,
        signer_key,
        content,
    }
    .to_canonical_bytes()
}

/// The content of [`DigestScheme::get_file_name`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signatures {
    version: u32,
    /// Of the document that these signatures accompany.
    pub document: PartSignature,
    /// By signer index. Empty beside an extract.
    pub extracts: Vec<PartSignature>,
}

impl From<PartSignature> for Signatures {
    fn from(document: PartSignature) -> Self {
        Self {
            version: FILE_VERSION,
            document,
            extracts: Vec::new(),
        }
    }
}

impl Signatures {
    /// Signs with [`DigestScheme::Json`].
    pub fn sign(manifest: &Manifest, registry_key: &SigningKey) -> Self {
        Self::sign_with_scheme(DigestScheme::Json, manifest, registry_key)
    }

    pub fn sign_with_scheme(
        scheme: DigestScheme,
        manifest: &Manifest,
        registry_key: &SigningKey,
    ) -> Self {
        let document = manifest.get_document();
        let sign_part = |content, signer_key| {
            let signature = sign_message(registry_key, &encode_part(document, signer_key, content));
            PartSignature { content, signature }
        };
        let extractor = Extractor::new(manifest);
        let signers = Vec::from_iter(document.signers.iter().enumerate());
        let min_signer_count = MIN_GROUPS_PER_THREAD * signers.len() / (document.groups.len() + 1);
        let min_signer_count = min_signer_count.clamp(1, MIN_EXTRACTS_PER_THREAD);
        Self {
            extracts: map_in_parallel(&signers, min_signer_count, |(index, signer)| {
                let content = scheme.hash_content(&extractor.get_signer_content(*index));
                sign_part(content, Some(signer.key))
            }),
            ..sign_part(scheme.hash_manifest(manifest), None).into()
        }
    }

    /// Verifies that `manifest` is the extract of `signer_key`, or for `None` the whole manifest.
    pub fn verify(
        &self,
        scheme: DigestScheme,
        manifest: &Manifest,
        registry_keys: &RegistryKeys,
        signer_key: Option<PublicKey>,
    ) -> Result<()> {
        self.verify_headers(manifest.get_document(), registry_keys, signer_key)?;
        ensure!(
            scheme.hash_manifest(manifest) == self.document.content,
            format_args!("edition {}", manifest.get_document().serial),
            "its requesters, signers or groups changed after it was signed"
        );
        Ok(())
    }

    /// The part of [`Self::verify`] that does not hash the content.
    pub fn verify_headers(
        &self,
        document: &ManifestDocument,
        registry_keys: &RegistryKeys,
        signer_key: Option<PublicKey>,
    ) -> Result<()> {
        let subject = format!("edition {}", document.serial);
        registry_keys.verify_header(document, signer_key, &self.document)?;
        ensure!(
            self.version == FILE_VERSION,
            subject,
            "signatures.version is {}, but this release reads version {FILE_VERSION}",
            self.version
        );
        let expected_count = signer_key.map_or(document.signers.len(), |_| 0);
        ensure!(
            self.extracts.len() == expected_count,
            subject,
            "signatures.extracts has {} entries, expected {expected_count}",
            self.extracts.len()
        );
        let parts = Vec::from_iter(document.signers.iter().zip(&self.extracts));
        let results = map_in_parallel(&parts, MIN_VERIFICATIONS_PER_THREAD, |(signer, part)| {
            registry_keys.verify_header(document, Some(signer.key), part)
        });
        results.into_iter().collect()
    }

    /// Reads the file in `directory`, unless it does not exist.
    pub fn load(scheme: DigestScheme, directory: &Path) -> Result<Option<Self>> {
        read_optional_json(&directory.join(scheme.get_file_name()), MAX_MANIFEST_BYTES)
    }

    pub fn save(&self, scheme: DigestScheme, directory: &Path) -> Result<()> {
        replace_json(&directory.join(scheme.get_file_name()), self)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EditionHeaderFile {
    version: u32,
    header: Signed<EditionHeader>,
}

/// Reads [`EDITION_HEADER_FILE_NAME`] in `directory`, unless it does not exist. Verifies nothing.
pub fn load_edition_header(directory: &Path) -> Result<Option<Signed<EditionHeader>>> {
    let file: Option<EditionHeaderFile> = read_optional_json(
        &directory.join(EDITION_HEADER_FILE_NAME),
        MAX_MANIFEST_BYTES,
    )?;
    Ok(file.map(|file| file.header))
}

pub fn save_edition_header(directory: &Path, header: &Signed<EditionHeader>) -> Result<()> {
    let file = EditionHeaderFile {
        version: FILE_VERSION,
        header: header.clone(),
    };
    replace_json(&directory.join(EDITION_HEADER_FILE_NAME), &file)
}

/// A manifest or an extract in transit. `D` is a document, or a reference to one.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedManifest<D = ManifestDocument> {
    pub manifest: D,
    pub signatures: Signatures,
}

impl SignedManifest {
    /// Applies [`Signatures::verify`]. As with a file, the entries remain to be validated.
    pub fn verify(
        self,
        base: Option<&Manifest>,
        registry_keys: &RegistryKeys,
        signer_key: Option<PublicKey>,
    ) -> Result<(Manifest, Signatures)> {
        registry_keys.verify_header(&self.manifest, signer_key, &self.signatures.document)?;
        let manifest = Manifest::with_base(self.manifest, base).with_subject("manifest")?;
        (self.signatures).verify(DigestScheme::Json, &manifest, registry_keys, signer_key)?;
        Ok((manifest, self.signatures))
    }
}
