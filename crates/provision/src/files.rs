//! Size-limited reads and atomic, durable writes, and locks around both.

use std::{
    collections::BTreeSet,
    fs::{File, Permissions},
    io::{self, Read, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, json::parse_json};
use rustix::{
    fs::fgetxattr,
    process::{getegid, geteuid, getgroups},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::{
    Error, Result,
    error::{ResultExt, ensure},
};

/// The `version` field of every file of this crate except the manifest, which has its own.
pub(crate) const FILE_VERSION: u32 = 1;
const LOCK_FILE_NAME: &str = ".frostproof.lock";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Public,
    /// Created with mode 0600, refused when others have access, and never quoted in an error.
    Secret,
}

impl Access {
    fn get_mode(self) -> u32 {
        match self {
            Self::Public => 0o644,
            Self::Secret => 0o600,
        }
    }
}

/// Reads the file at `path`, unless it is longer than `max_bytes`.
pub fn read_file(path: &Path, access: Access, max_bytes: u64) -> Result<Vec<u8>> {
    let file = File::open(path).with_path(path)?;
    let metadata = file.metadata().with_path(path)?;
    if access == Access::Secret && !metadata.is_dir() {
        let mode = metadata.mode() & 0o777;
        let mut group_ids = getgroups().with_path(path)?.into_iter().chain([getegid()]);
        let is_in_group = group_ids.any(|id| id.as_raw() == metadata.gid());
        ensure!(
            is_private_mode(mode, metadata.uid() == geteuid().as_raw(), is_in_group)
                || has_private_acl(&file),
            path.display(),
            "the file holds secrets, but its mode {mode:04o} gives other users access; run chmod 600 on it, or give it mode 0440 and a group of this process"
        );
    }
    let mut bytes = Vec::new();
    if metadata.len() <= max_bytes {
        // Exact capacity: a reallocation would leave a copy of a secret behind.
        bytes.reserve_exact(metadata.len() as usize + 1);
        let mut reader = file.take(max_bytes + 1);
        reader.read_to_end(&mut bytes).with_path(path)?;
    }
    ensure!(
        metadata.len().max(bytes.len() as u64) <= max_bytes,
        path.display(),
        "the file is larger than the limit of {max_bytes} bytes"
    );
    Ok(bytes)
}

/// A container platform mounts a secret as root's file, readable by a group of the process.
fn is_private_mode(mode: u32, is_owner: bool, is_in_group: bool) -> bool {
    match mode & 0o077 {
        0 => true,
        // A user's own file of mode 0640 comes from a umask, not from such a decision.
        0o040 => is_in_group && (mode == 0o440 || !is_owner),
        _ => false,
    }
}

/// Whether an access control list admits only the owner and this process's user, as systemd's
/// `LoadCredential=` sets it. The mode's group bits are then the list's mask, and grant nothing.
fn has_private_acl(file: &File) -> bool {
    // The layout of Linux's `posix_acl_xattr.h`: a version, then a tag, permissions and an id for each entry.
    const OWNER_TAG: u16 = 0x01;
    const USER_TAG: u16 = 0x02;
    const MASK_TAG: u16 = 0x10;
    let mut buffer = [0; 512];
    let length = fgetxattr(file, "system.posix_acl_access", &mut buffer).unwrap_or(0);
    let [2, 0, 0, 0, entries @ ..] = &buffer[..length] else {
        return false;
    };
    entries
        .as_chunks::<8>()
        .0
        .iter()
        .all(|entry| match u16::from_le_bytes([entry[0], entry[1]]) {
            OWNER_TAG | MASK_TAG => true,
            USER_TAG if entry[4..] == geteuid().as_raw().to_le_bytes() => true,
            _ => entry[2..4] == [0, 0],
        })
}

/// Reads a JSON file whose `version` must be [`FILE_VERSION`].
pub(crate) fn read_versioned_json<T: DeserializeOwned>(
    path: &Path,
    access: Access,
    max_bytes: u64,
) -> Result<T> {
    #[derive(Deserialize)]
    struct VersionField {
        version: u32,
    }
    let bytes = Zeroizing::new(read_file(path, access, max_bytes)?);
    // A file that this crate has written starts with its version, which saves a pass over it.
    let version = match bytes.starts_with(format!("{{\n  \"version\": {FILE_VERSION},").as_bytes())
    {
        true => FILE_VERSION,
        false => parse_file::<VersionField>(path, access, &bytes)?.version,
    };
    ensure!(
        version == FILE_VERSION,
        path.display(),
        "version is {version}, but this release reads version {FILE_VERSION}"
    );
    parse_file(path, access, &bytes)
}

/// Applies [`read_versioned_json`] to a public file, unless it does not exist.
pub(crate) fn read_optional_json<T: DeserializeOwned>(
    path: &Path,
    max_bytes: u64,
) -> Result<Option<T>> {
    (path.try_exists().with_path(path)?)
        .then(|| read_versioned_json(path, Access::Public, max_bytes))
        .transpose()
}

/// Returns the hash and the size of the compact JSON of `value`. Stored and signed hashes stay
/// valid in a later release as long as each field that it adds is omitted at its default.
pub(crate) fn hash_json(value: &impl Serialize) -> (Hash, u64) {
    let mut writer = HashWriter::default();
    write_compact_json(&mut writer, value).expect("every map has string keys");
    writer.finish()
}

pub(crate) fn write_compact_json(writer: impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut writer = io::BufWriter::with_capacity(1 << 16, writer);
    serde_json::to_writer(&mut writer, value)?;
    writer.flush()
}

#[derive(Default)]
pub(crate) struct HashWriter(Sha256, u64);

impl HashWriter {
    /// Returns the SHA-256 and the size of the input.
    pub fn finish(self) -> (Hash, u64) {
        (Hash(self.0.finalize().into()), self.1)
    }
}

impl Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        self.1 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn parse_file<T: DeserializeOwned>(
    path: &Path,
    access: Access,
    bytes: &[u8],
) -> Result<T> {
    parse_json(bytes).map_err(|error| {
        let message = error.source.to_string();
        // Serde's "invalid type" and "invalid value" messages quote the value before this marker.
        match message.rsplit_once(", expected ") {
            Some((start, expected))
                if access == Access::Secret && start.starts_with("invalid ") =>
            {
                let cause = format_args!("{}: expected {expected}", error.path);
                Error::new(path.display(), cause)
            }
            _ => Error::new(path.display(), error),
        }
    })
}

/// Writes indented JSON as [`replace_file`] does, but so that whoever could read the file still can:
/// it follows a symbolic link, and keeps the owner, the group and the mode.
pub fn write_json(path: &Path, access: Access, value: &impl Serialize) -> Result<()> {
    let (target, previous) = resolve_file(path).with_path(path)?;
    write_atomically(
        &target,
        access,
        &encode_json(value),
        |file| set_access(file, access, previous.as_ref(), fchown),
        |file| file.persist(&target),
    )
    .with_path(path)
}

/// Writes indented JSON with [`replace_file`]. Nodes use this, since their systemd unit forbids `fchown`.
pub(crate) fn replace_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, Access::Public, &encode_json(value))
}

struct FileAttributes {
    uid: u32,
    gid: u32,
    mode: u32,
}

/// Returns the path without symbolic links and the attributes, if the file exists. A dangling link
/// is an error: its volume may not be mounted.
fn resolve_file(path: &Path) -> io::Result<(PathBuf, Option<FileAttributes>)> {
    if !path.is_symlink() && !path.try_exists()? {
        return Ok((path.to_owned(), None));
    }
    let metadata = path.metadata()?;
    let attributes = FileAttributes {
        uid: metadata.uid(),
        gid: metadata.gid(),
        mode: metadata.mode() & 0o777,
    };
    Ok((path.canonicalize()?, Some(attributes)))
}

/// Ignores the umask, since a node may run as another user than the command that writes its files.
fn set_access<'a>(
    file: &'a File,
    access: Access,
    previous: Option<&FileAttributes>,
    change_owner: impl Fn(&'a File, Option<u32>, Option<u32>) -> io::Result<()>,
) -> io::Result<()> {
    let mode = previous
        .map(|previous| previous.mode)
        .filter(|mode| access == Access::Public || is_private_mode(*mode, false, true))
        .unwrap_or(access.get_mode());
    if let Some(&FileAttributes { uid, gid, .. }) = previous {
        let current = file.metadata()?;
        // A system call filter refuses even a call that would change nothing.
        if uid != current.uid()
            && let Err(error) = change_owner(file, Some(uid), None)
            && mode & 0o444 != 0o444
        {
            return Err(io::Error::other(format!(
                "cannot keep the owner {uid}: {error}"
            )));
        }
        if gid != current.gid()
            && let Err(error) = change_owner(file, None, Some(gid))
            && !matches!(mode & 0o044, 0 | 0o044)
        {
            return Err(io::Error::other(format!(
                "cannot keep the group {gid}: {error}"
            )));
        }
    }
    file.set_permissions(Permissions::from_mode(mode))
}

/// Waits for an exclusive lock on the directories of `paths`, which ends with the returned files.
///
/// A command holds it from reading a file to replacing it. A lock on the file would not survive the rename,
/// and a running node locks its `data_dir` itself, so the lock is on an empty file in the directory.
pub fn lock_directories(paths: &[&Path]) -> Result<Vec<File>> {
    // Sorted, so that two commands cannot deadlock.
    let mut directories = BTreeSet::new();
    for path in paths {
        let directory =
            resolve_file(path).and_then(|(target, _)| create_parent(&target)?.canonicalize());
        directories.insert(directory.with_path(path)?);
    }
    (directories.iter())
        .map(|directory| lock_file(&directory.join(LOCK_FILE_NAME)))
        .collect()
}

fn lock_file(path: &Path) -> Result<File> {
    if let Err(error) = create_file(path, Access::Public, &[])
        && !path.exists()
    {
        return Err(error);
    }
    // NFS locks only a writable descriptor, but another user may have created the file.
    let file = (File::options().write(true).open(path))
        .or_else(|_| File::open(path))
        .with_path(path)?;
    file.lock().with_path(path)?;
    Ok(file)
}

pub(crate) fn encode_json(value: &impl Serialize) -> Zeroizing<Vec<u8>> {
    let mut bytes = serde_json::to_vec_pretty(value).expect("every map has string keys");
    bytes.push(b'\n');
    Zeroizing::new(bytes)
}

/// Creates or replaces the file. After a crash it has either its old or its new content.
pub fn replace_file(path: &Path, access: Access, bytes: &[u8]) -> Result<()> {
    write_atomically(path, access, bytes, |_| Ok(()), |file| file.persist(path)).with_path(path)
}

/// Like [`replace_file`], with the contents that `write` streams to the temporary file.
pub fn replace_file_with(
    path: &Path,
    access: Access,
    write: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    write_atomically(path, access, &[], write, |file| file.persist(path))
}

/// Like [`replace_file`], but fails if the file exists.
pub fn create_file(path: &Path, access: Access, bytes: &[u8]) -> Result<()> {
    write_atomically(
        path,
        access,
        bytes,
        |file| set_access(file, access, None, fchown),
        |file| file.persist_noclobber(path),
    )
    .with_path(path)
}

/// Like [`replace_file_with`], but fails with [`io::ErrorKind::AlreadyExists`] if the file exists.
pub fn create_file_with(
    path: &Path,
    access: Access,
    write: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    write_atomically(path, access, &[], write, |file| {
        file.persist_noclobber(path)
    })
}

fn write_atomically(
    path: &Path,
    access: Access,
    bytes: &[u8],
    prepare: impl FnOnce(&File) -> io::Result<()>,
    rename: impl FnOnce(tempfile::NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> io::Result<()> {
    let directory = create_parent(path)?;
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(access.get_mode()))
        .tempfile_in(&directory)?;
    file.write_all(bytes)?;
    prepare(file.as_file())?;
    file.as_file().sync_all()?;
    rename(file)?;
    File::open(directory)?.sync_all()
}

fn create_parent(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    std::fs::create_dir_all(&directory)?;
    Ok(directory)
}

/// Returns the sorted paths of the `*.json` files in `directory`, leaving out hidden files.
pub(crate) fn list_json_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in directory.read_dir().with_path(directory)? {
        let entry = entry.with_path(directory)?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        if name.ends_with(".json") && !name.starts_with('.') {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_chown_is_an_error_only_if_a_reader_would_lose_access() {
        let file = tempfile::tempfile().unwrap();
        let metadata = file.metadata().unwrap();
        for (mode, has_other_owner, has_other_group, expected) in [
            (0o600, false, false, true),
            (0o440, false, false, true),
            (0o600, false, true, true),
            (0o644, true, true, true),
            (0o600, true, false, false),
            (0o440, false, true, false),
        ] {
            let previous = FileAttributes {
                uid: metadata.uid() ^ u32::from(has_other_owner),
                gid: metadata.gid() ^ u32::from(has_other_group),
                mode,
            };
            let refuse_chown = |_, _, _| Err(io::ErrorKind::PermissionDenied.into());
            let result = set_access(&file, Access::Public, Some(&previous), refuse_chown);
            assert_eq!(result.is_ok(), expected, "{mode:o}: {result:?}");
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn acl_of_a_secret_may_name_only_the_user_of_the_process() {
        let own_id = geteuid().as_raw();
        for (user_id, group_permissions, expected) in [
            (own_id, 0, true),
            (own_id + 1, 0, false),
            (own_id, 4, false),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut acl = vec![2, 0, 0, 0];
            let entries = [(1, 6), (2, 4), (4, group_permissions), (0x10, 4), (0x20, 0)];
            for (tag, permissions) in entries {
                acl.extend([tag, 0, permissions, 0]);
                acl.extend(user_id.to_le_bytes());
            }
            let flags = rustix::fs::XattrFlags::empty();
            rustix::fs::fsetxattr(&file, "system.posix_acl_access", &acl, flags).unwrap();
            assert_eq!(read_file(file.path(), Access::Secret, 1).is_ok(), expected);
        }
    }

    #[test]
    fn only_a_group_of_the_process_may_read_a_secret() {
        for (mode, is_owner, is_in_group, expected) in [
            (0o400, true, false, true),
            (0o440, false, true, true),
            (0o640, false, true, true),
            (0o440, true, false, false),
            (0o640, true, true, false),
            (0o460, false, true, false),
            (0o444, false, true, false),
        ] {
            assert_eq!(
                is_private_mode(mode, is_owner, is_in_group),
                expected,
                "{mode:o}"
            );
        }
    }
}
