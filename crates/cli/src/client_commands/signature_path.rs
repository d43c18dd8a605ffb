//! The signature file beside a signed file.

use std::{
    collections::HashSet,
    fs::Permissions,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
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

pub fn build_signature_path(path: &Path, format: Format) -> PathBuf {
    path.with_added_extension(get_signature_extension(format))
}

/// Drops repeated paths and the signature files of other paths, which `dist/*` matches in a rerun.
pub fn select_signed_files(paths: &[PathBuf]) -> Vec<&Path> {
    // A path with no file name, such as `..`, takes no extension and would drop itself.
    let mut dropped: HashSet<PathBuf> = (paths.iter())
        .filter(|path| path.file_name().is_some())
        .flat_map(|path| DETECTED_FORMATS.map(|format| build_signature_path(path, format)))
        .collect();
    (paths.iter().map(PathBuf::as_path))
        .filter(|path| dropped.insert(path.to_path_buf()))
        .collect()
}

/// The signature must have one of `formats`.
pub fn read_signature_file(signature_path: &Path, formats: &[Format]) -> Result<SignatureFile> {
    let bytes = read_file(
        signature_path,
        Access::Public,
        MAX_SIGNATURE_FILE_BYTES as u64,
    )?;
    let signature = SignatureFile::parse(&bytes)?;
    let format = signature.get_format();
    ensure!(
        formats.contains(&format),
        "the signature has the format {format}, which needs --format {format}"
    );
    Ok(signature)
}

/// Replaces the file atomically. There is no fsync: a rerun restores a file that a power loss damaged.
pub fn write_signature_file(signature_path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(signature_path.parent().unwrap_or(signature_path))?;
        file.write_all(bytes)?;
        file.persist(signature_path).map_err(|error| error.error)
    };
    write()
        .map(drop)
        .with_context(|| format!("cannot write {}", signature_path.display()))
}
