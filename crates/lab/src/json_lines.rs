//! Append-only files with one JSON value per line.

use std::{
    fs::{self, File, OpenOptions},
    io::{BufRead, BufReader, Write},
    path::Path,
};

use anyhow::{Context, Result};
use frostproof_protocol::json::parse_json;
use serde::{Serialize, de::DeserializeOwned};

pub struct JsonLinesWriter(File);

impl JsonLinesWriter {
    /// Creates the file and its directory if they are missing.
    pub fn open(path: &Path) -> Result<Self> {
        path.parent()
            .map_or(Ok(()), fs::create_dir_all)
            .and_then(|()| OpenOptions::new().create(true).append(true).open(path))
            .map(Self)
            .with_context(|| format!("cannot open {} for appending", path.display()))
    }

    /// Like `open`, for a file with no other writer. Removes a last line that SIGKILL cut short,
    /// which the kernel can do at a page boundary.
    pub fn reopen(path: &Path) -> Result<Self> {
        let writer = Self::open(path)?;
        let bytes = fs::read(path)?;
        let line_feed_index = bytes.iter().rposition(|byte| *byte == b'\n');
        writer
            .0
            .set_len(line_feed_index.map_or(0, |index| index as u64 + 1))?;
        Ok(writer)
    }

    /// Appends without buffering, so the lines survive SIGKILL once this returns.
    pub fn append_lines<T: Serialize>(&self, values: impl IntoIterator<Item = T>) -> Result<()> {
        let mut bytes = Vec::with_capacity(1024);
        for value in values {
            serde_json::to_writer(&mut bytes, &value)?;
            bytes.push(b'\n');
        }
        Ok((&self.0).write_all(&bytes)?)
    }
}

/// Ignores a last line without a line feed, which a running writer has not finished.
pub fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut reader = BufReader::new(file);
    let (mut values, mut line) = (Vec::new(), Vec::new());
    loop {
        reader.read_until(b'\n', &mut line)?;
        let is_last_line = !line.ends_with(b"\n");
        match parse_json(&line) {
            Ok(value) => values.push(value),
            Err(_) if is_last_line => {}
            Err(error) => anyhow::bail!("{}, line {}: {error}", path.display(), values.len() + 1),
        }
        // A further read could return the rest of this line as a line of its own.
        if is_last_line {
            return Ok(values);
        }
        line.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_line_is_ignored_and_then_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records.jsonl");
        fs::write(&path, "[1]\n[2").unwrap();
        assert_eq!(read_json_lines::<[u8; 1]>(&path).unwrap(), [[1]]);
        JsonLinesWriter::reopen(&path)
            .unwrap()
            .append_lines([[3]])
            .unwrap();
        assert_eq!(read_json_lines::<[u8; 1]>(&path).unwrap(), [[1], [3]]);
    }
}
