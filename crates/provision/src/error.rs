use std::{fmt::Display, path::Path};

/// Every failure here is the operator's to correct, so callers only display it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{subject}: {cause}")]
pub struct Error {
    /// The file, entry or option at fault.
    subject: String,
    cause: String,
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub(crate) fn new(subject: impl Display, cause: impl Display) -> Self {
        Self {
            subject: subject.to_string(),
            cause: cause.to_string(),
        }
    }
}

pub(crate) trait ResultExt<T> {
    fn with_subject(self, subject: impl Display) -> Result<T>;

    fn with_path(self, path: &Path) -> Result<T>
    where
        Self: Sized,
    {
        self.with_subject(path.display())
    }
}

impl<T, E: Display> ResultExt<T> for Result<T, E> {
    fn with_subject(self, subject: impl Display) -> Result<T> {
        self.map_err(|cause| Error::new(subject, cause))
    }
}

/// Returns an [`Error`] about `subject` unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $subject:expr, $($cause:tt)+) => {
        if !$condition {
            return Err($crate::Error::new($subject, format_args!($($cause)+)));
        }
    };
}
pub(crate) use ensure;
