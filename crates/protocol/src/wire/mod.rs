//! The messages on the three kinds of link. Each frame holds one Borsh-encoded message.

mod attempt_counts;
mod audit_head;
mod delivery;
mod dispatch;
mod history;
mod observation;
mod sign_batch;
mod signing;
mod traffic_class;
mod verification_budget;
mod witness;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use attempt_counts::*;
pub use audit_head::*;
pub use delivery::WireMessage;
pub use dispatch::*;
pub use history::*;
pub use observation::*;
pub use sign_batch::*;
pub use signing::*;
pub use traffic_class::TrafficClass;
pub use verification_budget::*;
pub use witness::*;

use crate::{DecodeError, PayloadLimit};

pub const MAX_FRAME_BYTES: usize = PayloadLimit::MAX.get_frame_bytes();

/// Makes one allocation of the exact size. `borsh::to_vec` starts at 1 KiB and doubles, and `Bytes`
/// needs a second allocation for a vector with spare capacity.
pub fn encode_message(message: &impl BorshSerialize) -> Bytes {
    let mut bytes = Vec::with_capacity(borsh::object_length(message).unwrap_or_default());
    (message.serialize(&mut bytes)).expect("no field reaches 4 GiB");
    bytes.into()
}

pub fn decode_message<T: BorshDeserialize>(frame: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(frame).map_err(|source| DecodeError::Body {
        name: std::any::type_name::<T>(),
        source,
    })
}
