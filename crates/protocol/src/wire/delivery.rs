//! What a link needs to know about a message: who understands it, and whether it may be overtaken.

use borsh::BorshSerialize;

use super::{
    CoordinatorToGateway, CoordinatorToSigner, DeclineReason, GatewayToCoordinator,
    GatewayToSigner, RoundOutcome, RoundReply, SignerToCoordinator, SignerToGateway, TrafficClass,
};
use crate::{Evidence, Hash};

pub trait WireMessage: BorshSerialize + Sized {
    /// If release 0.3.0 cannot decode the message, returns the messages that replace it on a link
    /// of version 3. There may be none.
    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        None
    }

    /// Returns whether releases up to 0.4.0 cannot decode the message. It is dropped on their links.
    fn needs_version_5(&self) -> bool {
        false
    }

    /// Returns the descriptor hash of the group whose payload the message carries. Later messages
    /// may overtake such a message.
    fn get_payload_owner(&self) -> Option<Hash> {
        None
    }
}

impl WireMessage for CoordinatorToSigner {
    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        match self {
            Self::SignRounds(batch) => Some(batch.split_by_request()),
            _ => None,
        }
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Sign(request) => Some(request.descriptor_hash),
            Self::SignBatch(batch) => Some(batch.first.descriptor_hash),
            Self::SignRounds(batch) => batch.get_descriptor_hash(),
            _ => None,
        }
    }
}

fn convert_reason(reason: DeclineReason) -> DeclineReason {
    match reason {
        DeclineReason::IssuerUnavailable => DeclineReason::NotReady,
        reason => reason,
    }
}

fn convert_reply(mut reply: RoundReply) -> SignerToCoordinator {
    if let RoundOutcome::Decline(reason) = &mut reply.outcome {
        *reason = convert_reason(*reason);
    }
    reply.into()
}

impl WireMessage for SignerToCoordinator {
    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        match self {
            Self::Replies(replies) => Some(replies.iter().cloned().map(convert_reply).collect()),
            &Self::Reply {
                round_counter,
                outcome: RoundOutcome::Decline(reason),
                replacement,
            } => {
                let outcome = RoundOutcome::Decline(reason);
                (convert_reason(reason) != reason).then(|| {
                    vec![convert_reply(RoundReply {
                        round_counter,
                        outcome,
                        replacement,
                    })]
                })
            }
            _ => None,
        }
    }
}

impl WireMessage for GatewayToCoordinator {
    fn needs_version_5(&self) -> bool {
        matches!(
            self,
            Self::CountsAttempts | Self::PermitAttempt { .. } | Self::RecallPermits { .. }
        )
    }

    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        match self {
            Self::OmitMembers { .. } | Self::Ping { .. } | Self::SignerStalled(_) => {
                Some(Vec::new())
            }
            Self::DispatchBatch(batch) => {
                let dispatches = batch.clone().into_dispatches().map(Box::new);
                Some(dispatches.map(Self::Dispatch).collect())
            }
            _ => None,
        }
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Dispatch(dispatch) => Some(dispatch.descriptor_hash),
            // Small live requests wait behind no large frame, however many of them travel together.
            Self::DispatchBatch(batch) => (batch.class == TrafficClass::Backfill
                || batch.requests.len() == 1)
                .then_some(batch.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for CoordinatorToGateway {
    fn needs_version_5(&self) -> bool {
        matches!(
            self,
            Self::CountsAttempts
                | Self::AttemptReport(_)
                | Self::ThirdAttempt { .. }
                | Self::SharedRequest(_)
        )
    }

    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        match self {
            Self::SignerStalled(_) => Some(Vec::new()),
            Self::Blocked {
                decline_reasons, ..
            } if decline_reasons
                .iter()
                .any(|(_, reason)| convert_reason(*reason) != *reason) =>
            {
                let mut message = self.clone();
                if let Self::Blocked {
                    decline_reasons, ..
                } = &mut message
                {
                    decline_reasons
                        .iter_mut()
                        .for_each(|(_, reason)| *reason = convert_reason(*reason));
                }
                Some(vec![message])
            }
            Self::SignedBatch(results) => Some(results.iter().cloned().map(Self::from).collect()),
            _ => None,
        }
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            _ => None,
        }
    }
}

impl WireMessage for GatewayToSigner {
    fn needs_version_5(&self) -> bool {
        matches!(self, Self::LeaderPart(_))
    }

    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        matches!(self, Self::JobToken(_)).then(Vec::new)
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Case(case) => Some(case.proof.package.descriptor_hash),
            Self::Evidence(Evidence::Exclusion(bundle)) => {
                Some(bundle.proof.package.descriptor_hash)
            }
            _ => None,
        }
    }
}

impl WireMessage for SignerToGateway {
    fn convert_to_version_3(&self) -> Option<Vec<Self>> {
        matches!(self, Self::FetchJobToken { .. }).then(Vec::new)
    }

    fn get_payload_owner(&self) -> Option<Hash> {
        match self {
            Self::Transcript(transcript) => Some(transcript.package.descriptor_hash),
            Self::Exclusion(bundle) => Some(bundle.proof.package.descriptor_hash),
            _ => None,
        }
    }
}
