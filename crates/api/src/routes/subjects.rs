//! A statement's subjects in a response.

use frostproof_formats::{SubjectSummary, Subjects};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

/// An array of [`SubjectView`], which are built one at a time because there can be millions.
pub(super) struct SubjectList(pub Subjects);

#[derive(Serialize, ToSchema)]
#[schema(as = Subject)]
pub(super) struct SubjectView<'a> {
    /// Null unless the payload is an in-toto statement.
    name: Option<&'a str>,
    /// Each as `ALGORITHM:HEX`.
    #[schema(value_type = Vec<String>)]
    #[serde(serialize_with = "serialize_digests")]
    digests: SubjectSummary<'a>,
}

fn serialize_digests<S: Serializer>(
    subject: &SubjectSummary,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(subject.iter_digests())
}

impl Serialize for SubjectList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // A subject with neither a name nor a digest says nothing, and would take 8 times its size.
        let has_content = |subject: &SubjectSummary| {
            subject.get_name() != Some("") || subject.iter_digests().next().is_some()
        };
        serializer.collect_seq(
            self.0
                .iter()
                .filter(has_content)
                .map(|subject| SubjectView {
                    name: subject.get_name(),
                    digests: subject,
                }),
        )
    }
}
