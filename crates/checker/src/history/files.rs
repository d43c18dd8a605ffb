//! The directory that `frostproof history export` writes. `docs/group-history.md` specifies it.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use frostproof_protocol::{Hash, Name, json::parse_json, wire::HISTORY_PAGE_BYTES};
use frostproof_provision::files::{Access, read_file};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub const HISTORY_VERSION: u32 = 1;
/// JSON can spend six bytes on a byte.
const MAX_LINE_BYTES: usize = 8 * HISTORY_PAGE_BYTES;

#[derive(Serialize, Deserialize)]
pub struct HistoryHeader {
    pub version: u32,
    pub group: Name,
    pub nonce: Hash,
    /// The members whose lists were complete before the registry's log was read to its end. Release
    /// 0.4.0 wrote none, and then all count as such.
    #[serde(default)]
    pub compared_members: Option<Vec<Name>>,
}

/// The registry's unsigned word that it has a request.
#[derive(Serialize, Deserialize)]
pub struct RegistryEntry {
    pub statement_hash: Hash,
    pub state: RegistryState,
}

/// A statement has the greatest state of its requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RegistryState {
    Absent,
    /// Only in lists that were added after the registry's log was read.
    NotCompared,
    Refused,
    /// When the members were asked.
    Unfinished,
    Signed,
}

pub struct HistoryDirectory(pub PathBuf);

impl HistoryDirectory {
    pub fn get_header_path(&self) -> PathBuf {
        self.0.join("history.json")
    }

    pub fn get_registry_path(&self) -> PathBuf {
        self.0.join("registry.jsonl")
    }

    pub fn get_list_path(&self, member: &Name) -> PathBuf {
        self.0.join(format!("members/{member}.jsonl"))
    }

    pub fn read_header(&self) -> Result<HistoryHeader, String> {
        let path = self.get_header_path();
        let bytes = read_file(&path, Access::Public, 4096).map_err(|error| error.to_string())?;
        let header: HistoryHeader =
            parse_json(&bytes).map_err(|error| format!("{}: {error}", path.display()))?;
        match header.version {
            HISTORY_VERSION => Ok(header),
            version => Err(format!(
                "{}: version is {version}, but this release reads version {HISTORY_VERSION}",
                path.display()
            )),
        }
    }
}

/// Passes the JSON value of each line that is not blank to `visit`.
pub(super) fn read_lines<T: DeserializeOwned>(
    path: &Path,
    mut visit: impl FnMut(T) -> Result<(), String>,
) -> Result<(), String> {
    let mut reader =
        BufReader::new(File::open(path).map_err(|error| format!("{}: {error}", path.display()))?);
    let mut line = Vec::new();
    for line_number in 1_u64.. {
        let describe = |cause: String| format!("{}, line {line_number}: {cause}", path.display());
        line.clear();
        let result = (&mut reader)
            .take(MAX_LINE_BYTES as u64)
            .read_until(b'\n', &mut line);
        match result.map_err(|error| describe(error.to_string()))? {
            0 => break,
            MAX_LINE_BYTES => return Err(describe(format!("it exceeds {MAX_LINE_BYTES} bytes"))),
            _ if line.trim_ascii().is_empty() => {}
            _ => (parse_json(&line).map_err(|error| error.to_string()))
                .and_then(&mut visit)
                .map_err(describe)?,
        }
    }
    Ok(())
}
