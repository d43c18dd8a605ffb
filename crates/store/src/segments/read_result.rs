//! What a read of a segment's file yields.

use std::{fmt, io};

use super::Source;

/// Only `Lost` may cause a fallback, a repair or a final answer.
#[must_use]
pub(crate) enum SegmentRead<T> {
    Found(T),
    /// The disk or the object store has answered that the file is missing, or has returned a damaged one.
    Lost(io::Error),
    /// The file may be intact.
    Unavailable(io::Error),
}

/// The cause of an I/O error that affects one segment, and that a client may be told.
#[derive(Debug)]
pub struct SegmentError {
    pub(super) number: u64,
    pub(super) source: Source,
    pub(super) cause: io::Error,
}

impl<T> SegmentRead<T> {
    /// An error is a loss only if it holds a [`SegmentError`] that says so.
    pub(crate) fn from_result(result: io::Result<T>) -> Self {
        match result {
            Ok(value) => Self::Found(value),
            Err(error) if is_loss(&error) => Self::Lost(error),
            Err(error) => Self::Unavailable(error),
        }
    }

    /// For a caller that fails in both cases.
    pub(crate) fn into_result(self) -> io::Result<T> {
        match self {
            Self::Found(value) => Ok(value),
            Self::Lost(error) | Self::Unavailable(error) => Err(error),
        }
    }

    /// Returns `None` for a loss.
    pub(crate) fn into_option(self) -> io::Result<Option<T>> {
        match self {
            Self::Found(value) => Ok(Some(value)),
            Self::Lost(_) => Ok(None),
            Self::Unavailable(error) => Err(error),
        }
    }
}

impl SegmentError {
    pub(crate) fn get_number(&self) -> u64 {
        self.number
    }

    /// Returns whether this copy of the file is known to be missing or damaged.
    pub(crate) fn is_loss(&self) -> bool {
        self.needs_repair() && self.cause.kind() != io::ErrorKind::PermissionDenied
    }

    /// Returns whether another copy should replace this one.
    pub(super) fn needs_repair(&self) -> bool {
        use io::ErrorKind::{InvalidData, NotFound, OutOfMemory};
        match self.source {
            Source::Local(_) => {
                !crate::backend::is_transient(&self.cause) && self.cause.kind() != OutOfMemory
            }
            Source::Archive => matches!(self.cause.kind(), InvalidData | NotFound),
        }
    }

    /// Returns a description without paths or the object store's address.
    pub fn describe_for_client(&self) -> String {
        use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        let state = match self.cause.kind() {
            NotFound => "is missing",
            InvalidData | UnexpectedEof => "is damaged",
            _ => "cannot be read now",
        };
        let location = match self.source {
            Source::Local(_) => "on this gateway's disk",
            Source::Archive => "in the object store",
        };
        format!("segment {} {location} {state}", self.number)
    }
}

impl fmt::Display for SegmentError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.describe_for_client(), self.cause)
    }
}

impl std::error::Error for SegmentError {}

/// Returns `failures` if each is a loss, and otherwise fails with the first that is not.
pub(crate) fn select_losses<T>(failures: Vec<(T, io::Error)>) -> io::Result<Vec<(T, io::Error)>> {
    let select_loss = |(item, error)| match is_loss(&error) {
        true => Ok((item, error)),
        false => Err(error),
    };
    failures.into_iter().map(select_loss).collect()
}

pub(super) fn is_loss(error: &io::Error) -> bool {
    (error.get_ref().and_then(|cause| cause.downcast_ref())).is_some_and(SegmentError::is_loss)
}
