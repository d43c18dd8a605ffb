//! The inputs and outputs of the state machine. Peers are identified by their public keys.

use frostproof_protocol::{
    BootId, Hash, MemberIndex, MemberMask, PublicKey, RequestId, RoundId,
    wire::{CoordinatorToGateway, CoordinatorToSigner, GatewayToCoordinator, SignerToCoordinator},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// A link to a signer or a gateway was established. It replaces that peer's earlier link.
    Connected(PublicKey),
    Disconnected(PublicKey),
    /// All packages that were output for this signer have left its send queue.
    Drained(PublicKey),
    /// This gateway is still receiving a large transcript. Repeated for as long as that holds.
    Transferring(PublicKey),
    Signer(PublicKey, SignerToCoordinator),
    Gateway(PublicKey, GatewayToCoordinator),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// One message for each of these signers.
    Signers(Vec<PublicKey>, CoordinatorToSigner),
    Gateway(PublicKey, CoordinatorToGateway),
    CloseLink(PublicKey),
    Event(Event),
}

impl Output {
    /// Replaces a batch of rounds with one `Sign` for each, for hooks that treat them singly.
    pub fn split_rounds(self) -> Vec<Self> {
        let Self::Signers(keys, CoordinatorToSigner::SignRounds(batch)) = self else {
            return vec![self];
        };
        let messages =
            (batch.into_rounds().into_iter().map(Box::new)).map(CoordinatorToSigner::Sign);
        Vec::from_iter(messages.map(|message| Self::Signers(keys.clone(), message)))
    }
}

/// A decision or an observation, for records. It requires no action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Members were selected. Bit i of `selected_mask` is member index i.
    AttemptStarted {
        request_id: RequestId,
        descriptor_hash: Hash,
        round_id: RoundId,
        selected_mask: MemberMask,
        /// The members that are connected and responsive, and have not failed this request. The
        /// history checker decides from it whether S2 required a proven cheater.
        usable_mask: MemberMask,
        kind: AttemptKind,
    },
    /// B1 holds for the envelope of `member`.
    InvalidShareObserved {
        request_id: RequestId,
        descriptor_hash: Hash,
        round_id: RoundId,
        package_hash: Hash,
        member: MemberIndex,
    },
    /// The leader announced a case to the process with `boot_id`.
    CaseAnnounced { boot_id: BootId, case_id: Hash },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AttemptKind {
    First,
    /// Started together with the first attempt, without some of its members.
    Extra,
    /// Started after every earlier attempt failed or timed out, with no member that caused that.
    Retry,
    /// Started after a backoff. It reuses members that failed (S2).
    Fallback,
    /// Lets a demoted member regain its rank. No request waits for it.
    Probe,
}

impl AttemptKind {
    pub const ALL: [Self; 5] = [
        Self::First,
        Self::Extra,
        Self::Retry,
        Self::Fallback,
        Self::Probe,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::First => "first",
            Self::Extra => "extra",
            Self::Retry => "retry",
            Self::Fallback => "fallback",
            Self::Probe => "probe",
        }
    }
}
