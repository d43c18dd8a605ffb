//! The messages between a subscriber and a publisher.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use frostproof_protocol::{
    Enrollment, Hash, PublicKey, Signed,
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
    /// A signer's last uploaded enrollment, which a restore may have lost. Sent when a link starts.
    Enrollment(Box<Signed<Enrollment>>),
    /// A gateway's answer to an `Offer` whose signatures it has stored. Only release 0.3.0 reads it.
    Stored(PartSignature),
    /// Precedes `Loaded` while the node runs a later edition from memory.
    Unsaved { serial: u64 },
    /// Precedes `Loaded` on a link of version 3: the JSON digest of the manifest or extract that the
    /// node runs. A signer of release 0.3.0 omits it.
    Digest(EditionDigest),
    /// Since link version 4.
    Files(GatewayFiles),
    /// Replaces `Digest` since link version 4.
    RecordDigest(EditionDigest),
    /// Asks for the sender's part as a `SignedChange`, from the content with this hash.
    FetchChange { base_hash: Hash },
}

/// What decides whether a gateway can run a committed edition.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct GatewayFiles {
    /// Of the latest edition in its files.
    pub digest: Hash,
    pub registry_keys: Vec<PublicKey>,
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
    /// Since link version 4: the signature covers the records' digest, and `FetchChange` follows.
    RecordOffer(Offer),
}

/// Answers a fetch that the newest edition has no signature for.
pub(crate) const EMPTY_TRANSFER: ToSubscriber = ToSubscriber::Chunk {
    offset: 0,
    bytes: Bytes::new(),
    is_last: true,
};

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
