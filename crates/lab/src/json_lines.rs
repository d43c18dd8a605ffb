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

    /// Appends with one system call, so the lines survive SIGKILL of this process.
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
    while reader.read_until(b'\n', &mut line)? > 0 {
        match parse_json(&line) {
            Ok(value) => values.push(value),
            Err(_) if !line.ends_with(b"\n") => {}
            Err(error) => anyhow::bail!("{}, line {}: {error}", path.display(), values.len() + 1),
        }
        line.clear();
    }
    Ok(values)
}
