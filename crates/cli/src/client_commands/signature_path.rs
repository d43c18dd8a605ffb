//! The signature file beside a signed file.

use std::{
    fs::Permissions,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use frostproof_formats::{MAX_SIGNATURE_FILE_BYTES, SignatureFile, get_signature_extension};
use frostproof_protocol::Format;
use frostproof_provision::files::{Access, read_file};

/// Never `raw`: the signature in any envelope is also a raw signature, of a file that holds the
/// envelope's message.
pub const DETECTED_FORMATS: [Format; 4] = [
    Format::Dsse,
    Format::Sshsig,
    Format::Openpgp,
    Format::Minisign,
];

/// The group has signed the file, but its signature file was not written.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}", path.display())]
pub struct WriteError {
    path: PathBuf,
    source: io::Error,
}

pub fn build_signature_path(path: &Path, format: Format) -> PathBuf {
    path.with_added_extension(get_signature_extension(format))
}

pub fn read_signature_bytes(signature_path: &Path) -> Result<Vec<u8>> {
    let max_bytes = MAX_SIGNATURE_FILE_BYTES as u64;
    Ok(read_file(signature_path, Access::Public, max_bytes)?)
}

/// The signature must have one of `formats`.
pub fn read_signature_file(signature_path: &Path, formats: &[Format]) -> Result<SignatureFile> {
    let signature = SignatureFile::parse(&read_signature_bytes(signature_path)?)?;
    let format = signature.get_format();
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
