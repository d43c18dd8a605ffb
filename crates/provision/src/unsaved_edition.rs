//! Tells the setup commands that a signer runs a later edition than its files hold.
//!
//! The signal is a lock on the key file, which both can open: it needs no write, and ends with the signer.

use std::{
    fs::{File, TryLockError},
    path::Path,
};

use crate::{Result, error::ResultExt};

/// The mark lasts until the returned file is closed.
pub fn mark_unsaved_edition(key_file: &Path) -> Result<File> {
    let file = File::open(key_file).with_path(key_file)?;
    file.try_lock().with_path(key_file)?;
    Ok(file)
}

pub fn has_unsaved_edition(key_file: &Path) -> Result<bool> {
    let file = File::open(key_file).with_path(key_file)?;
    Ok(matches!(
        file.try_lock_shared(),
        Err(TryLockError::WouldBlock)
    ))
}
