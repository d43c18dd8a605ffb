//! Cursor pagination.

use serde::Serialize;
use utoipa::ToSchema;

use crate::{extract::validate_page_size, problem::Problem};

#[derive(Serialize, ToSchema)]
pub(super) struct Page<T> {
    pub items: Vec<T>,
    /// Null on the last page. Any other page may be short or empty.
    #[schema(required)]
    pub next_cursor: Option<String>,
}

impl<T> Page<T> {
    pub fn try_map<U>(self, view: impl FnMut(T) -> Result<U, Problem>) -> Result<Page<U>, Problem> {
        Ok(Page {
            items: self.items.into_iter().map(view).collect::<Result<_, _>>()?,
            next_cursor: self.next_cursor,
        })
    }

    /// Pages through `entries`, whose keys ascend. A cursor is the key of the next visible entry,
    /// so a key must not change when other entries are added or removed. `view` returns `None`
    /// for a hidden entry.
    pub fn from_entries<K: Ord + ToString, E>(
        entries: impl Iterator<Item = (K, E)>,
        cursor: Option<K>,
        limit: Option<usize>,
        mut view: impl FnMut(E) -> Option<T>,
    ) -> Result<Self, Problem> {
        let page_size = validate_page_size(limit)?;
        let mut visible = entries
            .skip_while(|(key, _)| Some(key) < cursor.as_ref())
            .filter_map(|(key, entry)| Some((key, view(entry)?)));
        Ok(Self {
            items: visible
                .by_ref()
                .take(page_size)
                .map(|(_, item)| item)
                .collect(),
            next_cursor: visible.next().map(|(key, _)| key.to_string()),
        })
    }
}
