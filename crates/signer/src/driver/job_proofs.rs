//! `data_dir/jobs/`: the proofs of the CI jobs that the audit log names. No file is replaced.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::Path,
};

use frostproof_protocol::Hash;
use frostproof_provision::files::{Access, create_file_with};

/// One token has a proof for each rule that it has matched. The first is `TOKEN_HASH.json`, and the
/// name of each other one also has the hash of its contents.
pub(super) fn save_job_proof(directory: &Path, token_hash: Hash, json: &str) -> io::Result<()> {
    let content_hash = Hash::digest(json.as_bytes());
    let paths = [
        format!("{token_hash}.json"),
        format!("{token_hash}.{content_hash}.json"),
    ]
    .map(|name| directory.join(name));
    for path in &paths {
        match create_file_with(path, Access::Secret, |mut file| {
            file.write_all(json.as_bytes())
        }) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                if fs::read(path).is_ok_and(|bytes| bytes == json.as_bytes()) {
                    return Ok(());
                }
            }
            result => return result,
        }
    }
    let message = format!("{} is damaged or unreadable", paths[1].display());
    Err(io::Error::new(ErrorKind::AlreadyExists, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_proof_of_one_token_is_kept_once() {
        let (directory, token_hash) = (tempfile::tempdir().unwrap(), Hash([1; 32]));
        for json in ["first", "second", "first", "third", "second"] {
            save_job_proof(directory.path(), token_hash, json).unwrap();
        }
        let read_text = |path| fs::read_to_string(path).unwrap();
        let first_path = directory.path().join(format!("{token_hash}.json"));
        assert_eq!(read_text(first_path), "first");
        let entries = fs::read_dir(&directory).unwrap();
        let mut texts = Vec::from_iter(entries.map(|entry| read_text(entry.unwrap().path())));
        texts.sort();
        assert_eq!(texts, ["first", "second", "third"]);
    }
}
