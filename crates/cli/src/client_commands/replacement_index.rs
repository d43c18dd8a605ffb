//! Which statements have a replacement request. Retention deletes a statement's first key before
//! the later ones, so a look-up of that key does not tell.

use std::collections::HashSet;

use frostproof_client::{Error, RequestFilter, SignRequest};

use super::reattachment::Run;

/// Without a complete listing, each new file costs this many further look-ups.
const MAX_UNLISTED_RETRY_COUNT: u32 = 4;
/// A page has 1,000 requests, so the listing ends at about four for each file.
const FILES_PER_PAGE: usize = 250;

pub enum ReplacementIndex {
    /// The idempotency keys of the replacements, each without its `-RETRY_COUNT`.
    KeyPrefixes(HashSet<String>),
    /// The run has no release label, or the listing failed or is too long.
    Unknown,
}

impl ReplacementIndex {
    /// Covers the group and the release of `request`. It is empty while retention has deleted nothing.
    pub async fn fetch(run: &Run<'_>, request: &SignRequest) -> Result<Self, Error> {
        let mut prefixes = HashSet::new();
        if !(run.client.has_deleted_requests(run.get_remaining_timeout())).await? {
            return Ok(Self::KeyPrefixes(prefixes));
        }
        if request.release.is_none() {
            return Ok(Self::Unknown);
        }
        let filter = RequestFilter {
            group: Some(request.group.clone()),
            release: request.release.clone(),
            ..RequestFilter::default()
        };
        let mut cursor = None;
        for _ in 0..run.file_count.div_ceil(FILES_PER_PAGE) {
            let listing = run.client.list_requests(&filter, cursor.as_deref());
            let Ok(Ok(page)) = tokio::time::timeout(run.get_remaining_timeout(), listing).await
            else {
                break;
            };
            prefixes.extend(page.items.iter().filter_map(|status| {
                let key = status.other_fields.get("idempotency_key")?.as_str()?;
                let (prefix, retry_count) = key.rsplit_once('-')?;
                (prefix.starts_with("sign-") && retry_count != "0").then(|| prefix.to_owned())
            }));
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(Self::KeyPrefixes(prefixes));
            }
        }
        Ok(Self::Unknown)
    }

    /// `key` is absent, and has the retry count `retry_count`.
    pub fn may_contain_later_key(&self, key: &str, retry_count: u32) -> bool {
        match self {
            Self::KeyPrefixes(prefixes) => {
                (key.rsplit_once('-')).is_some_and(|(prefix, _)| prefixes.contains(prefix))
            }
            Self::Unknown => retry_count < MAX_UNLISTED_RETRY_COUNT,
        }
    }
}
