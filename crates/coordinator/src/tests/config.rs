//! The configuration file.

use crate::{Config, ExtraSets};

const REQUIRED_SETTINGS: &str = r#"
manifest = "manifest.json"
key_file = "node.key"
data_dir = "data"
listen = "127.0.0.1:0"
[scheduling]
"#;

fn load_with_setting(setting: &str) -> anyhow::Result<Config> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("coordinator.toml");
    std::fs::write(&path, format!("{REQUIRED_SETTINGS}{setting}"))?;
    Config::load(path)
}

#[test]
fn resolves_paths_and_reads_settings() {
    let config = load_with_setting("extra_sets = \"always\"").unwrap();
    assert!(config.manifest.is_absolute());
    assert_eq!(config.scheduling.extra_sets, ExtraSets::Always);
}

#[test]
fn errors_name_the_setting() {
    for (setting, expected) in [
        ("pool_sise = 4", "pool_sise"),
        (
            "pool_size = 0",
            "`scheduling.pool_size` is 0, expected 1 to 512",
        ),
        (
            "max_pending_requests = 0",
            "`scheduling.max_pending_requests` is 0",
        ),
    ] {
        let message = format!("{:#}", load_with_setting(setting).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn empty_path_is_an_error_that_names_the_setting() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("coordinator.toml");
    std::fs::write(&path, REQUIRED_SETTINGS.replace(r#""data""#, r#""""#)).unwrap();
    let message = Config::load(path).unwrap_err().to_string();
    let expected = "line 4: setting `data_dir`: the value is empty, expected a path";
    assert!(message.ends_with(expected), "{message}");
}
