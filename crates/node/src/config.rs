//! TOML configuration files.

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned},
};

const MAX_CONFIG_BYTES: u64 = 16 << 20;

/// Messages never quote the file's lines, which may hold secrets.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read configuration file {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("configuration file {path} is over the limit of {MAX_CONFIG_BYTES} bytes")]
    TooLarge { path: PathBuf },
    #[error("{path}, line {line}: {message}")]
    Invalid {
        path: PathBuf,
        line: usize,
        message: String,
    },
    #[error("{path}: unknown setting `{setting}`")]
    UnknownSetting { path: PathBuf, setting: String },
}

/// Reads the TOML file at `path`. A setting that `T` does not know is an error; with
/// `#[serde(deny_unknown_fields)]` the error also gives its line and the valid names.
pub fn load_config<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, ConfigError> {
    let path = path.as_ref().to_owned();
    let mut bytes = Vec::new();
    let read_result =
        File::open(&path).and_then(|file| file.take(MAX_CONFIG_BYTES + 1).read_to_end(&mut bytes));
    match read_result {
        Err(cause) => return Err(ConfigError::Read { path, cause }),
        Ok(byte_count) if byte_count as u64 > MAX_CONFIG_BYTES => {
            return Err(ConfigError::TooLarge { path });
        }
        Ok(_) => {}
    }
    let create_error = |offset: usize, message: String| ConfigError::Invalid {
        path: path.clone(),
        line: 1 + bytes
            .iter()
            .take(offset)
            .filter(|byte| **byte == b'\n')
            .count(),
        message,
    };
    let get_offset = |error: &toml::de::Error| error.span().map_or(0, |span| span.start);

    let text = str::from_utf8(&bytes)
        .map_err(|error| create_error(error.valid_up_to(), "the file is not UTF-8".into()))?;
    let deserializer = toml::Deserializer::parse(text)
        .map_err(|error| create_error(get_offset(&error), error.message().into()))?;
    let mut unknown_setting = None;
    let mut record_unknown = |setting: serde_ignored::Path<'_>| {
        unknown_setting.get_or_insert_with(|| setting.to_string());
    };
    let result = serde_path_to_error::deserialize(serde_ignored::Deserializer::new(
        deserializer,
        &mut record_unknown,
    ));
    // A misspelled required setting is also a missing one; the misspelling is the cause.
    if let Some(setting) = unknown_setting {
        return Err(ConfigError::UnknownSetting { path, setting });
    }
    result.map_err(|error| {
        let cause = error.inner();
        let message = match error.path().iter().next() {
            Some(_) => format!("setting `{}`: {}", error.path(), cause.message()),
            None => cause.message().into(),
        };
        create_error(get_offset(cause), message)
    })
}

/// Deserializes a path setting. An empty path would resolve to the configuration's directory.
pub fn deserialize_path<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
    Some(PathBuf::deserialize(deserializer)?)
        .filter(|path| !path.as_os_str().is_empty())
        .ok_or_else(|| de::Error::custom("the value is empty, expected a path"))
}

/// Resolves `path`, a setting of the file `config_path`, against that file's directory.
/// An absolute `path` is returned unchanged.
pub fn resolve_path(config_path: &Path, path: &Path) -> PathBuf {
    config_path.parent().unwrap_or(Path::new("")).join(path)
}
