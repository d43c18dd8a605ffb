//! Keeps the store's background writes out of the free space that the replicated log stops at.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use crate::Store;

/// Limits nothing until [`Store::manage_disk_space`] is called.
#[derive(Clone)]
pub(crate) struct DiskReserve {
    directory: PathBuf,
    reserved_bytes: Arc<OnceLock<u64>>,
}

/// Decides how much of the reserve a write may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteClass {
    /// The effect of a committed command, for which the reserve exists. It is never refused.
    Apply,
    /// It frees at least the space that it takes, or `apply` waits for it. It may use half of the reserve.
    Recovery,
    /// It leaves the whole reserve.
    Background,
}

impl DiskReserve {
    pub(crate) fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            reserved_bytes: Arc::default(),
        }
    }

    /// Call it once.
    pub(crate) fn set_reserved_bytes(&self, reserved_bytes: u64) {
        (self.reserved_bytes.set(reserved_bytes)).expect("it is called once");
    }

    pub(crate) fn is_managed(&self) -> bool {
        self.reserved_bytes.get().is_some()
    }

    /// Fails with `StorageFull` unless the disk has room for `size_bytes` of `class`.
    pub(crate) fn check_write(&self, class: WriteClass, size_bytes: u64) -> io::Result<()> {
        let kept_bytes = match (class, self.reserved_bytes.get()) {
            (WriteClass::Apply, _) | (_, None) => return Ok(()),
            (WriteClass::Recovery, Some(reserved_bytes)) => reserved_bytes / 2,
            (WriteClass::Background, Some(reserved_bytes)) => *reserved_bytes,
        };
        let disk = rustix::fs::statvfs(&self.directory)?;
        let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
        if free_bytes >= kept_bytes.saturating_add(size_bytes) {
            return Ok(());
        }
        Err(io::Error::new(
            io::ErrorKind::StorageFull,
            format!(
                "the gateway's disk has {free_bytes} bytes free, too few for {size_bytes} bytes \
                 above its reserve of {kept_bytes}"
            ),
        ))
    }
}

impl Store {
    /// From now on, background writes leave `reserved_bytes` free, and the store frees space even while
    /// it applies nothing. Call it once.
    pub fn manage_disk_space(&self, reserved_bytes: u64) {
        self.backend.reserve.set_reserved_bytes(reserved_bytes);
    }
}
