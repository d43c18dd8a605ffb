//! The highest serial that a node has run, in a file of its own, which outlasts the loss of that edition.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::{Canonical, Manifest};

use crate::{
    Result, SectorFile,
    error::{ResultExt, ensure},
};

pub const MINIMUM_SERIAL_FILE_NAME: &str = "minimum-serial";

/// A node acts under no edition with a lower serial: it would lack retirements and revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MinimumSerial(pub u64);

impl Canonical for MinimumSerial {
    const DOMAIN_TAG: &'static str = "frostproof/v1/minimum-serial";
}

impl MinimumSerial {
    /// The result is 0 without an intact file. The node's editions are then the only record.
    pub fn read(data_directory: &Path) -> Self {
        SectorFile::read_value(&data_directory.join(MINIMUM_SERIAL_FILE_NAME)).unwrap_or(Self(0))
    }

    /// Records the serial of `manifest`, unless the recorded one is as high. Only the first call
    /// for a `data_directory` needs free space.
    pub fn raise(data_directory: &Path, manifest: &Manifest) -> Result<()> {
        let serial = manifest.get_document().serial;
        if Self::read(data_directory).0 >= serial {
            return Ok(());
        }
        let path = data_directory.join(MINIMUM_SERIAL_FILE_NAME);
        let write_serial = || {
            std::fs::create_dir_all(data_directory)?;
            let file = SectorFile::open(&path)?;
            file.write_value(&Self(serial))?;
            file.sync_data()
        };
        write_serial().with_path(&path)
    }

    pub fn check_edition(self, manifest: &Manifest) -> Result<()> {
        let serial = manifest.get_document().serial;
        ensure!(
            serial >= self.0,
            "serial",
            "is {serial}, but the file {MINIMUM_SERIAL_FILE_NAME} records that this node has run serial {}; it needs that edition or a later one, from the gateways or as its manifest file",
            self.0
        );
        Ok(())
    }
}
