//! Which of the FILE arguments `sign` and `verify` read.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use frostproof_formats::has_different_cleartext;

use super::{
    file_format::FileFormat, input_file::InputFile, output::print_diagnostic, signature_path::*,
};

pub struct SelectedFile<'a> {
    pub path: &'a Path,
    /// Why another argument keeps this one from being signed or verified.
    conflict: Option<String>,
}

impl SelectedFile<'_> {
    pub fn get_name(&self) -> Cow<'_, str> {
        self.path.file_name().unwrap_or_default().to_string_lossy()
    }

    pub fn check_conflict(&self) -> Result<()> {
        match &self.conflict {
            Some(conflict) => bail!("{conflict}"),
            None => Ok(()),
        }
    }
}

/// Drops repeated paths and the signature files of other paths, which `dist/*` matches in a rerun,
/// and names the latter on standard error. `written_format` is the format that the command writes.
pub fn select_files(
    paths: &[PathBuf],
    written_format: Option<FileFormat>,
) -> Vec<SelectedFile<'_>> {
    let mut indexes = HashMap::new();
    let mut files = Vec::new();
    for path in paths {
        indexes.entry(resolve_directory(path)).or_insert_with(|| {
            files.push(SelectedFile {
                path,
                conflict: None,
            });
            files.len() - 1
        });
    }

    let mut signed_paths = HashMap::new();
    // A path with no file name, such as `..`, takes no extension and would drop itself.
    for (path, &index) in indexes
        .iter()
        .filter(|(path, _)| path.file_name().is_some())
    {
        for format in FileFormat::DETECTED {
            let signature_path = build_signature_path(path, format);
            let Some(&signature_index) = indexes.get(&signature_path) else {
                continue;
            };
            let is_written = written_format
                .is_some_and(|written| build_signature_path(path, written) == signature_path);
            if is_skipped(&signature_path, format, is_written) {
                if written_format.is_none() && is_altered_cleartext(&signature_path, path) {
                    files[signature_index].conflict = Some(format!(
                        "the text in this signature file differs from {}",
                        files[index].path.display()
                    ));
                } else {
                    signed_paths.insert(signature_index, files[index].path);
                }
            } else if is_written {
                files[index].conflict = Some(format!(
                    "its signature would replace the argument {}, which is not a signature file",
                    files[signature_index].path.display()
                ));
                files[signature_index].conflict = Some(format!(
                    "it has the path of the signature file of {}, and other content",
                    files[index].path.display()
                ));
            }
        }
    }

    let (mut selected, mut stream_ids) = (Vec::new(), HashSet::new());
    for (index, mut file) in files.into_iter().enumerate() {
        if let Some(signed_path) = signed_paths.get(&index) {
            let (path, signed_path) = (file.path.display(), signed_path.display());
            print_diagnostic(&format!(
                "skipped: {path}: a signature file of {signed_path}"
            ));
            continue;
        }
        if let Ok(metadata) = file.path.metadata()
            && !(metadata.is_file() || metadata.is_dir())
            && !stream_ids.insert((metadata.dev(), metadata.ino()))
        {
            file.conflict = Some("an earlier argument reads the same pipe or device".to_owned());
        }
        selected.push(file);
    }
    selected
}

/// Returns the error if one of `options`, each with whether it is given, would apply to several files.
pub fn find_file_count_error(options: &[(&str, bool)], paths: &[PathBuf]) -> Option<String> {
    let (option, _) = options.iter().find(|(_, is_given)| *is_given)?;
    (paths.len() > 1).then(|| {
        format!(
            "{option} applies to one FILE, but {} are given",
            paths.len()
        )
    })
}

/// Gives all spellings of a directory entry one path. An unreadable directory is reported later.
fn resolve_directory(path: &Path) -> PathBuf {
    let resolve = || {
        let directory = Path::new(".").join(path.parent()?).canonicalize().ok()?;
        Some(directory.join(path.file_name()?))
    };
    resolve().unwrap_or_else(|| path.to_owned())
}

/// `path` has the name of another argument's signature file in `format`.
fn is_skipped(path: &Path, format: FileFormat, is_written: bool) -> bool {
    // Reading a pipe would consume it.
    let Some(Ok(bytes)) = path.is_file().then(|| read_signature_bytes(path)) else {
        return is_written && !path.exists();
    };
    // Replacing a signed file with a signature must not exempt it from verification.
    let is_signed =
        (FileFormat::DETECTED.iter()).any(|&format| build_signature_path(path, format).exists());
    (is_written || !is_signed) && format.is_signature_file(&bytes)
}

/// Consumers read the text from a cleartext signature, so a skipped one must repeat the signed file.
fn is_altered_cleartext(signature_path: &Path, signed_path: &Path) -> bool {
    signed_path.is_file()
        && read_signature_bytes(signature_path).is_ok_and(|bytes| {
            has_different_cleartext(&bytes, &mut InputFile::new(signed_path, None))
        })
}
