//! What the adversary can do. It holds every key but those of the signer under test.

use arbitrary::Arbitrary;
use frostproof_protocol::{
    DigestAlgorithm, Statement,
    wire::{SignRequest, WireCommitment},
};
use frostproof_signer::fixture::{Peers, create_statement};

use crate::deployment::{COORDINATOR_COUNT, GROUP_COUNT, PEERS};

#[derive(Arbitrary, Debug)]
pub(super) enum Step {
    Sign(Request),
    /// Several requests reach one slice.
    SignTogether(Request, Request, Request),
    /// Sends an earlier request again, with a change under the same round id.
    Replay {
        index: u8,
        change: Option<Change>,
    },
    RequestCommitments {
        coordinator: bool,
        count: u8,
    },
    AnswerHookQuery {
        index: u8,
        verdict: u8,
    },
    /// Sends a case against `accused` for an earlier request, and perhaps its exclusion.
    Blame {
        index: u8,
        accused: u8,
        excludes: bool,
    },
    Disturb(Disturbance),
}

#[derive(Arbitrary, Debug)]
pub(super) enum Disturbance {
    Reconnect { coordinator: bool },
    AdvanceTime { milliseconds: u16 },
    Pause { seconds: u16 },
    StepClock { milliseconds: i16 },
    Reload { uses_hook: bool },
    SetAuditLogAvailable(bool),
    AnnounceLeader { term: u8 },
}

#[derive(Arbitrary, Debug)]
pub(super) struct Request {
    pub coordinator: bool,
    pub group: bool,
    pub file_number: u8,
    pub changes: [Option<Change>; 2],
}

/// An edit, and the signatures that the adversary renews after it.
#[derive(Arbitrary, Debug)]
pub(super) struct Change {
    edit: Edit,
    renews_authorization: bool,
    renews_challenge: bool,
    renews_header: bool,
}

#[derive(Arbitrary, Debug)]
enum Edit {
    RemoveEntry(u8),
    RepeatEntry(u8),
    SwapEntries(u8, u8),
    SetMember {
        entry: u8,
        member: u8,
    },
    /// Uses any commitment that the signer has ever offered, on any link.
    SetOfferedCommitment {
        entry: u8,
        offer: u8,
    },
    SetPoint {
        entry: u8,
        is_binding: bool,
        point: [u8; 32],
    },
    /// Small values of y include the points of small order.
    SetSmallPoint {
        entry: u8,
        is_binding: bool,
        y: u8,
    },
    SwapPoints(u8),
    SetChallenge([u8; 32]),
    SetRequestId([u8; 16]),
    SetCoordinator(u8),
    SetGroup(u8),
    SetFileName(u8),
    SetRawPayload([u8; 4]),
    SetSshDigest {
        length: u8,
    },
    AuthorizeWithOperatorKey,
}

impl Change {
    pub fn apply(&self, request: &mut SignRequest, offered: &[WireCommitment]) {
        self.edit.apply(request, offered);
        if self.renews_authorization {
            Peers::authorize_request(request, &PEERS.deployment.client_key);
        }
        if self.renews_challenge {
            PEERS.complete_request(request);
        } else if self.renews_header {
            PEERS.sign_header(request);
        }
    }
}

impl Edit {
    fn apply(&self, request: &mut SignRequest, offered: &[WireCommitment]) {
        let entries = &mut request.commitments;
        let entry_count = entries.len();
        if entry_count == 0 {
            return;
        }
        let wrap = |index: u8| usize::from(index) % entry_count;
        match *self {
            Self::RemoveEntry(entry) => drop(entries.remove(wrap(entry))),
            Self::RepeatEntry(entry) => entries.insert(wrap(entry), entries[wrap(entry)]),
            Self::SwapEntries(left, right) => entries.swap(wrap(left), wrap(right)),
            Self::SetMember { entry, member } => entries[wrap(entry)].0 = member % 6,
            Self::SetOfferedCommitment { entry, offer } => {
                entries[wrap(entry)].1 = offered[usize::from(offer) % offered.len()];
            }
            Self::SetPoint {
                entry,
                is_binding,
                point,
            } => {
                entries[wrap(entry)].1[usize::from(is_binding)] = point;
            }
            Self::SetSmallPoint {
                entry,
                is_binding,
                y,
            } => {
                let mut point = [0; 32];
                point[0] = y % 8;
                entries[wrap(entry)].1[usize::from(is_binding)] = point;
            }
            Self::SwapPoints(entry) => entries[wrap(entry)].1.reverse(),
            Self::SetChallenge(bytes) => request.challenge.0 = bytes,
            Self::SetRequestId(bytes) => request.request_id.0 = bytes,
            Self::SetCoordinator(index) => {
                request.round_id.coordinator_key =
                    PEERS.get_coordinator(usize::from(index) % COORDINATOR_COUNT);
            }
            Self::SetGroup(index) => match usize::from(index) % (GROUP_COUNT + 1) {
                GROUP_COUNT => request.descriptor_hash.0[0] ^= 1,
                index => request.descriptor_hash = PEERS.get_group(index).descriptor_hash,
            },
            Self::SetFileName(number) => request.statement = create_statement(&number.to_string()),
            Self::SetRawPayload(bytes) => {
                let payload = bytes.to_vec().into();
                request.statement = Statement::Raw { payload };
            }
            Self::SetSshDigest { length } => {
                request.statement = Statement::Sshsig {
                    namespace: "file".to_owned(),
                    hash_algorithm: DigestAlgorithm::Sha256,
                    digest: vec![length; 31 + usize::from(length % 2)].into(),
                };
            }
            Self::AuthorizeWithOperatorKey => {
                Peers::authorize_request(request, &PEERS.deployment.signer_keys[1]);
            }
        }
    }
}
