//! Which statements have a replacement request. Retention deletes a statement's first key before
//! the later ones, so a look-up of that key does not tell.

use std::collections::HashSet;

use frostproof_client::{Error, RequestFilter, SignRequest};

use super::reattachment::Run;

pub enum ReplacementIndex {
    /// The idempotency keys of the replacements, each without its `-RETRY_COUNT`.
    KeyPrefixes(HashSet<String>),
    /// The listing failed, or would take longer than the look-ups that it saves.
    Unknown,
}

impl ReplacementIndex {
    /// Covers the group and the release of `request`. It is empty while retention has deleted nothing.
    pub async fn fetch(run: &Run<'_>, request: &SignRequest) -> Result<Self, Error> {
        let mut prefixes = HashSet::new();
        if !(run.client.has_deleted_requests(run.get_remaining_timeout())).await? {
            return Ok(Self::KeyPrefixes(prefixes));
        }
        let filter = RequestFilter {
            group: Some(request.group.clone()),
            release: request.release.clone(),
            ..RequestFilter::default()
        };
        let mut cursor = None;
        // A page costs about as much as the look-ups of all keys of one file.
        for _ in 0..run.file_count {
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

    pub fn may_contain_replacement(&self, first_key: &str) -> bool {
        match self {
            Self::KeyPrefixes(prefixes) => {
                (first_key.strip_suffix("-0")).is_some_and(|prefix| prefixes.contains(prefix))
            }
            Self::Unknown => true,
        }
    }
}
