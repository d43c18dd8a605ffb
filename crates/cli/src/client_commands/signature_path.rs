//! The signature file beside a signed file.

use std::{
    fs::Permissions,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use frostproof_formats::{MAX_SIGNATURE_FILE_BYTES, SignatureFile, is_sigstore_bundle};
use frostproof_provision::files::{Access, read_file};

use super::file_format::FileFormat;

/// The group has signed the file, but its signature file was not written.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct WriteError {
    path: PathBuf,
    source: io::Error,
}

pub fn build_signature_path(path: &Path, format: FileFormat) -> PathBuf {
    path.with_added_extension(format.get_extension())
}

pub fn read_signature_bytes(signature_path: &Path) -> Result<Vec<u8>> {
    let max_bytes = MAX_SIGNATURE_FILE_BYTES as u64;
    Ok(read_file(signature_path, Access::Public, max_bytes)?)
}

/// The signature must have one of `formats`.
pub fn read_signature_file(signature_path: &Path, formats: &[FileFormat]) -> Result<SignatureFile> {
    let bytes = read_signature_bytes(signature_path)?;
    let (signature, format) = if is_sigstore_bundle(&bytes) {
        let format = FileFormat::Sigstore;
        (SignatureFile::parse(&format.decode_file(bytes)?)?, format)
    } else {
        let signature = SignatureFile::parse(&bytes)?;
        let format = FileFormat::Native(signature.get_format());
        (signature, format)
    };
    ensure!(
        formats.contains(&format),
        "the signature has the format {format}, which needs --format {format}"
    );
    Ok(signature)
}

/// Replaces the file atomically. There is no fsync: a rerun restores a file that a power loss damaged.
pub fn write_signature_file(signature_path: &Path, bytes: &[u8]) -> Result<(), WriteError> {
    let write = || {
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(signature_path.parent().unwrap_or(signature_path))?;
        file.write_all(bytes)?;
        file.persist(signature_path).map_err(|error| error.error)
    };
    write().map(drop).map_err(|source| WriteError {
        path: signature_path.to_owned(),
        source,
    })
}
