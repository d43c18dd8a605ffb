//! The `[archive]` table of the configuration, and the object store that it names.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use frostproof_node::resolve_path;
use frostproof_store::Archive;
use object_store::{
    ClientOptions, ObjectStore, RetryConfig, aws::AmazonS3Builder, local::LocalFileSystem,
    prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};

use crate::{response_limit::LimitedConnector, upload_checksum::ChecksumConnector};

const DEFAULT_MAX_LOCAL_BYTES: u64 = 16 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `s3://BUCKET/PREFIX`, or `file:///DIRECTORY`.
    pub url: String,
    /// Of an S3-compatible server other than Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    /// Without these two, the credentials are those in `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and
    /// `AWS_SESSION_TOKEN`.
    pub access_key_id: Option<String>,
    pub secret_access_key_file: Option<PathBuf>,
    /// The newest segments stay on this gateway, up to this size.
    #[serde(default = "get_default_max_local_bytes")]
    pub max_local_bytes: u64,
}

fn get_default_max_local_bytes() -> u64 {
    DEFAULT_MAX_LOCAL_BYTES
}

impl ArchiveConfig {
    pub(crate) fn resolve_paths(&mut self, config_path: &Path) {
        if let Some(path) = &mut self.secret_access_key_file {
            *path = resolve_path(config_path, path);
        }
    }

    pub(crate) fn is_same_store(&self, other: &Self) -> bool {
        (self.url.trim_end_matches('/'), &self.endpoint)
            == (other.url.trim_end_matches('/'), &other.endpoint)
    }

    /// Sends no request, so a store that is down delays no start.
    pub fn create_archive(&self) -> anyhow::Result<Archive> {
        let read_variable = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
        let archive = Archive::new(
            self.create_object_store(read_variable)?,
            self.max_local_bytes,
        )?;
        Ok(match self.url.strip_prefix("file://") {
            Some(directory) => archive.require_directory(directory.into()),
            None => archive,
        })
    }

    fn create_object_store(
        &self,
        read_variable: impl Fn(&str) -> Option<String>,
    ) -> anyhow::Result<Arc<dyn ObjectStore>> {
        match self.url.split_once("://") {
            Some(("s3", location)) => {
                let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
                ensure!(!bucket.is_empty(), "url {:?} names no bucket", self.url);
                let store = self
                    .configure_s3(read_variable)?
                    .with_bucket_name(bucket)
                    .build()?;
                Ok(Arc::new(PrefixStore::new(
                    store,
                    object_store::path::Path::parse(prefix)?,
                )))
            }
            Some(("file", directory)) if directory.starts_with('/') => {
                let s3_settings = [&self.endpoint, &self.region, &self.access_key_id];
                ensure!(
                    s3_settings.iter().all(|setting| setting.is_none())
                        && self.secret_access_key_file.is_none(),
                    "a file:// url takes no endpoint, region or credentials"
                );
                let prefix = object_store::path::Path::parse(directory)?;
                Ok(Arc::new(PrefixStore::new(
                    LocalFileSystem::new().with_fsync(true),
                    prefix,
                )))
            }
            _ => bail!(
                "url is {:?}, expected s3://BUCKET/PREFIX or file:///DIRECTORY",
                self.url
            ),
        }
    }

    /// Always sets a key, since the builder would otherwise ask the machine's metadata address for one.
    fn configure_s3(
        &self,
        read_variable: impl Fn(&str) -> Option<String>,
    ) -> anyhow::Result<AmazonS3Builder> {
        let (key_id, secret_key, session_token) = match (
            &self.access_key_id,
            &self.secret_access_key_file,
        ) {
            (Some(key_id), Some(path)) => {
                let text = fs::read_to_string(path)
                    .with_context(|| format!("secret_access_key_file {}", path.display()))?;
                (key_id.clone(), text.trim().to_owned(), None)
            }
            (None, None) => {
                let (key_id, secret_key) = (read_variable("AWS_ACCESS_KEY_ID").zip(read_variable("AWS_SECRET_ACCESS_KEY")))
                    .context("no credentials: set access_key_id and secret_access_key_file, or the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?;
                (key_id, secret_key, read_variable("AWS_SESSION_TOKEN"))
            }
            _ => bail!("set both access_key_id and secret_access_key_file, or neither"),
        };
        // These become HTTP headers.
        let is_printable =
            |text: &String| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(
            [&key_id, &secret_key]
                .into_iter()
                .chain(&session_token)
                .chain(&self.region)
                .all(is_printable),
            "the region and each credential must be printable ASCII without spaces, and not empty"
        );
        // An error means that a provider is installed.
        #[expect(
            deprecated,
            reason = "ring has no post-quantum key exchange, but needs no cmake"
        )]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut options = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new()
            .with_access_key_id(key_id)
            .with_secret_access_key(secret_key)
            .with_http_connector(LimitedConnector(ChecksumConnector))
            // Some compatible servers lack DeleteObjects, and each call deletes one object anyway.
            .with_disable_bulk_delete(true)
            // `Archive` bounds each call, and its callers repeat one.
            .with_retry(RetryConfig {
                max_retries: 2,
                retry_timeout: Duration::from_secs(2),
                ..RetryConfig::default()
            });
        if let Some(endpoint) = &self.endpoint {
            let uri = endpoint
                .parse::<http::Uri>()
                .ok()
                .filter(|uri| uri.host().is_some());
            let scheme = uri.as_ref().and_then(|uri| uri.scheme_str());
            ensure!(
                matches!(scheme, Some("http" | "https")),
                "endpoint is {endpoint:?}, expected an http:// or https:// URL"
            );
            // The client cannot be built if it is to load the system's authorities and finds none.
            let is_plain = scheme == Some("http");
            options = (options.with_allow_http(is_plain)).with_no_system_certificates(is_plain);
            builder = builder.with_endpoint(endpoint);
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        if let Some(token) = session_token {
            builder = builder.with_token(token);
        }
        Ok(builder.with_client_options(options))
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::put};
    use http::{HeaderMap, StatusCode};
    use object_store::ObjectStoreExt;

    use super::*;

    /// The server has Object Lock, and lacks DeleteObjects.
    #[tokio::test]
    async fn upload_has_a_digest_and_deletion_is_no_bulk_call() {
        let check_upload = async |headers: HeaderMap| {
            let has_other_checksum =
                (headers.keys()).any(|name| name.as_str().contains("checksum"));
            // Of "abc", from RFC 1321.
            match headers
                .get("content-md5")
                .is_some_and(|digest| digest == "kAFQmDzST7DWlj99KOF/cg==")
                && !has_other_checksum
            {
                true => Ok([("etag", "\"1\"")]),
                false => Err(StatusCode::BAD_REQUEST),
            }
        };
        let methods = put(check_upload).delete(async || StatusCode::NO_CONTENT);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(
            axum::serve(listener, Router::new().route("/bucket/name", methods)).into_future(),
        );

        let settings = serde_json::json!({"url": "s3://bucket", "endpoint": endpoint});
        let config: ArchiveConfig = serde_json::from_value(settings).unwrap();
        let store = config.create_object_store(|_| Some("key".into())).unwrap();
        store.put(&"name".into(), "abc".into()).await.unwrap();
        store.delete(&"name".into()).await.unwrap();
    }

    #[tokio::test]
    async fn only_an_object_may_have_a_large_response() {
        const BODY_BYTES: usize = 9 << 20;
        let respond = async |uri: http::Uri| {
            let status = match uri.path() {
                "/bucket/denied" => StatusCode::FORBIDDEN,
                _ => StatusCode::OK,
            };
            let padding = " ".repeat(BODY_BYTES);
            (
                status,
                format!("<ListBucketResult>{padding}</ListBucketResult>"),
            )
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(respond)).into_future());

        let settings = serde_json::json!({"url": "s3://bucket", "endpoint": endpoint});
        let config: ArchiveConfig = serde_json::from_value(settings).unwrap();
        let store = config.create_object_store(|_| Some("key".into())).unwrap();
        let object = store.get(&"name".into()).await.unwrap();
        assert!(object.bytes().await.unwrap().len() > BODY_BYTES);
        for result in [
            store.get(&"denied".into()).await.map(drop),
            store.list_with_delimiter(None).await.map(drop),
        ] {
            let message = format!("{result:?}");
            assert!(message.contains("LengthLimitError"), "{message:.200}");
        }
    }

    #[test]
    fn plain_endpoint_needs_no_certificate_authority() {
        let directory = tempfile::tempdir().unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        let output = std::process::Command::new(env::current_exe().unwrap())
            .arg("upload_has_a_digest_and_deletion_is_no_bulk_call")
            .envs([
                ("SSL_CERT_DIR", directory.path()),
                ("SSL_CERT_FILE", file.path()),
            ])
            .output()
            .unwrap();
        let stdout = String::from_utf8_lossy(&output.stdout);
        assert!(stdout.contains("ok. 1 passed"), "{stdout}");
    }

    #[test]
    fn invalid_settings_are_named() {
        let create_store = |settings: serde_json::Value, variable: Option<&str>| {
            let config: ArchiveConfig = serde_json::from_value(settings).unwrap();
            config.create_object_store(|_| variable.map(str::to_owned))
        };
        let (url, endpoint) = ("s3://bucket/prefix", "http://127.0.0.1:1");
        create_store(
            serde_json::json!({"url": url, "endpoint": endpoint}),
            Some("key"),
        )
        .unwrap();
        for (settings, variable, expected) in [
            (
                serde_json::json!({"url": url, "endpoint": endpoint}),
                None,
                "no credentials",
            ),
            (
                serde_json::json!({"url": url, "endpoint": endpoint}),
                Some("a\nb"),
                "printable",
            ),
            (
                serde_json::json!({"url": url, "access_key_id": "key"}),
                None,
                "set both",
            ),
            (
                serde_json::json!({"url": url, "endpoint": "127.0.0.1:1"}),
                Some("key"),
                "endpoint is",
            ),
            (
                serde_json::json!({"url": "s3:///prefix"}),
                Some("key"),
                "no bucket",
            ),
            (
                serde_json::json!({"url": "file://relative"}),
                None,
                "expected s3://",
            ),
            (
                serde_json::json!({"url": "file:///", "region": "a"}),
                None,
                "takes no endpoint",
            ),
        ] {
            let error = create_store(settings, variable).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
