//! The value of `--format`: a statement's format, and the file that holds its signature.

use std::{fmt, str::FromStr};

use anyhow::Result;
use frostproof_formats::{
    encode_sigstore_bundle, extract_sigstore_envelope, get_signature_extension, is_signature_file,
    is_sigstore_bundle, repair_sigstore_bundle,
};
use frostproof_protocol::{Format, PublicKey};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileFormat {
    /// The signature file that the statement's format defines.
    Native(Format),
    /// A `dsse` envelope in a Sigstore bundle.
    Sigstore,
}

impl FileFormat {
    pub const DSSE: Self = Self::Native(Format::Dsse);
    pub const SSHSIG: Self = Self::Native(Format::Sshsig);
    pub const OPENPGP: Self = Self::Native(Format::Openpgp);
    /// The formats with a subject name and a predicate.
    pub const IN_TOTO: [Self; 2] = [Self::DSSE, Self::Sigstore];
    /// Never `raw`: the signature in any envelope is also a raw signature, of a file that holds the
    /// envelope's message.
    pub const DETECTED: [Self; 5] = [
        Self::DSSE,
        Self::SSHSIG,
        Self::OPENPGP,
        Self::Native(Format::Minisign),
        Self::Sigstore,
    ];

    pub fn get_statement_format(self) -> Format {
        match self {
            Self::Native(format) => format,
            Self::Sigstore => Format::Dsse,
        }
    }

    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Native(format) => get_signature_extension(format),
            Self::Sigstore => "sigstore.json",
        }
    }

    /// Returns whether `bytes` look like a signature file with this format's extension.
    pub fn is_signature_file(self, bytes: &[u8]) -> bool {
        is_signature_file(bytes, self.get_statement_format())
            || self == Self::Sigstore && is_sigstore_bundle(bytes)
    }

    /// Converts the native signature file of the statement's format to this format.
    pub fn encode_file(self, native_bytes: Vec<u8>, group_key: &PublicKey) -> Result<Vec<u8>> {
        match self {
            Self::Native(_) => Ok(native_bytes),
            Self::Sigstore => Ok(encode_sigstore_bundle(&native_bytes, group_key)?),
        }
    }

    /// As [`Self::encode_file`], but keeps what else `file_bytes` hold.
    pub fn repair_file(
        self,
        file_bytes: &[u8],
        native_bytes: Vec<u8>,
        group_key: &PublicKey,
    ) -> Result<Vec<u8>> {
        match self {
            Self::Native(_) => Ok(native_bytes),
            Self::Sigstore => Ok(repair_sigstore_bundle(
                file_bytes,
                &native_bytes,
                group_key,
            )?),
        }
    }

    /// The inverse of [`Self::encode_file`].
    pub fn decode_file(self, bytes: Vec<u8>) -> Result<Vec<u8>> {
        match self {
            Self::Native(_) => Ok(bytes),
            Self::Sigstore => Ok(extract_sigstore_envelope(&bytes)?),
        }
    }

    /// Returns the usage error if `option` is given, and this is none of `required_formats`.
    pub fn find_conflict(
        self,
        option: &str,
        is_given: bool,
        required_formats: &[Self],
    ) -> Option<String> {
        (is_given && !required_formats.contains(&self)).then(|| {
            let required =
                Vec::from_iter(required_formats.iter().map(Self::to_string)).join(" or ");
            format!("{option} needs --format {required}, but the format is {self}")
        })
    }
}

impl FromStr for FileFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "sigstore" => Ok(Self::Sigstore),
            _ => text.parse().map(Self::Native).map_err(|_| {
                format!("unknown format {text:?}: expected dsse, sigstore, sshsig, openpgp, minisign or raw")
            }),
        }
    }
}

impl fmt::Display for FileFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Native(format) => format.fmt(formatter),
            Self::Sigstore => formatter.write_str("sigstore"),
        }
    }
}
