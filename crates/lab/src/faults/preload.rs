//! Disk and clock faults, through a library that is preloaded into a node.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use frostproof::cluster::Node;

/// As the enumeration in preload.c.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    Healthy,
    /// Each write and sync fails with `ENOSPC`.
    Full,
    /// Each write and sync waits until the state changes.
    Blocked,
    /// Each sync fails with `EIO`.
    SyncFails,
    /// The process gets SIGKILL between its next write and the sync.
    CrashAtSync,
}

/// The fields of `struct control` in preload.c.
#[derive(Clone, Copy)]
enum ControlField {
    DiskState,
    ClockOffset,
    SyncDelay,
}

const CONTROL_FILE_BYTES: usize = 64;

pub struct PreloadLibrary(PathBuf);

impl PreloadLibrary {
    /// Compiles the library into `directory`, and clears the faults of `nodes`.
    pub fn create<'a>(directory: &Path, nodes: impl Iterator<Item = &'a Node>) -> Result<Self> {
        let (source, library) = (directory.join("preload.c"), directory.join("preload.so"));
        fs::write(&source, include_str!("preload.c"))?;
        let status = Command::new("cc")
            .args(["-shared", "-fPIC", "-O1", "-o"])
            .args([&library, &source])
            .arg("-ldl")
            .status()
            .context("disk faults need a C compiler: cannot run cc")?;
        ensure!(status.success(), "cc ended with {status}");
        for node in nodes {
            fs::write(get_control_path(node), [0; CONTROL_FILE_BYTES])?;
        }
        Ok(Self(library))
    }

    pub fn wrap_command(&self, node: &Node, command: Vec<String>) -> Vec<String> {
        let prefix = [
            "env".to_owned(),
            format!("LD_PRELOAD={}", self.0.display()),
            format!("FAULT_CONTROL_FILE={}", get_control_path(node).display()),
            format!("FAULT_DATA_DIRECTORY={}", node.data_dir.display()),
        ];
        prefix.into_iter().chain(command).collect()
    }
}

pub fn set_disk_state(node: &Node, state: DiskState) -> Result<()> {
    write_control_field(node, ControlField::DiskState, state as i64)
}

pub fn set_clock_offset(node: &Node, offset_s: i64) -> Result<()> {
    write_control_field(node, ControlField::ClockOffset, offset_s)
}

pub fn set_sync_delay(node: &Node, delay: Duration) -> Result<()> {
    write_control_field(node, ControlField::SyncDelay, delay.as_micros() as i64)
}

fn get_control_path(node: &Node) -> PathBuf {
    node.config.with_file_name("fault-control")
}

fn write_control_field(node: &Node, field: ControlField, value: i64) -> Result<()> {
    let file = File::options().write(true).open(get_control_path(node))?;
    Ok(file.write_all_at(&value.to_ne_bytes(), 8 * field as u64)?)
}
