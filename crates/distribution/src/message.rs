//! The messages between a subscriber and a publisher.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{
    Enrollment, Signed,
    wire::{decode_message, encode_message},
};
use frostproof_provision::publication::{EditionDigest, PartSignature};
use frostproof_transport::Link;

/// The first byte of these frames. A role's own messages start with a variant index.
const FRAME_TAG: u8 = u8::MAX;

#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ToPublisher {
    /// Sent when a link starts and after each reload, with the last serial that survives a restart.
    /// An `Offer` may follow.
    Loaded { serial: u64 },
    /// Asks for the sender's part of the newest edition, as the JSON of a `SignedManifest`.
    Fetch,
    /// A signer's last uploaded enrollment, which a restore may have lost. Sent when a link of
    /// version 3 starts.
    Enrollment(Box<Signed<Enrollment>>),
    /// A gateway's answer to an `Offer` whose signatures it has stored. Since link version 3.
    Stored(PartSignature),
    /// Precedes `Loaded` while the node runs a later edition from memory. Since link version 3.
    Unsaved { serial: u64 },
    /// Precedes the `Loaded` of a gateway or coordinator: the edition that it runs. Since link version 3.
    Digest(EditionDigest),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ToSubscriber {
    Offer(Offer),
    /// Offset 0 starts a transfer.
    Chunk {
        offset: u64,
        bytes: Bytes,
        is_last: bool,
    },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub header_json: Bytes,
    /// Of the recipient's part.
    pub signature: PartSignature,
}

pub(crate) fn encode_frame(message: &impl BorshSerialize) -> Bytes {
    encode_message(&(FRAME_TAG, message))
}

/// Returns `None` for a role's own frame, and for a malformed one, which the role then rejects.
pub(crate) fn decode_frame<M: BorshDeserialize>(frame: &[u8]) -> Option<M> {
    decode_message(frame.strip_prefix(&[FRAME_TAG])?).ok()
}

/// A failure means that the link ends, and both sides start again on the next one.
pub(crate) fn send_message(link: &Link, message: &impl BorshSerialize) {
    let _ = link.send(encode_frame(message));
}
