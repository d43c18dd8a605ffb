//! A signer with one processor, a fixed round trip and one scripted behavior.

use std::{collections::HashMap, time::Duration};

use frostproof_frost::{KeyShare, Nonce, NonceGenerator, Round};
use frostproof_protocol::{
    Canonical, CommitmentPackage, Hash, Manifest, PolicyDecline, PolicyReason, ScalarBytes,
    ShareEnvelope, Signature, Signed, SigningKey, get_public_key,
    wire::{
        CoordinatorToSigner, DeclineReason, RoundOutcome, SignRequest, SignerToCoordinator,
        WireCommitment,
    },
};
use frostproof_provision::SecretShare;
use rand::rngs::StdRng;

pub const INITIAL_POOL_SIZE: usize = 16;
/// Without cryptography, every honest share has this value.
pub const MODEL_VALID_SHARE: [u8; 32] = [0; 32];
const INVALID_SHARE: [u8; 32] = [1; 32];
const ROUND_TIME: Duration = Duration::from_micros(250);
const NONCE_TIME: Duration = Duration::from_micros(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    Silent,
    WithholdShares,
    WithholdCommitments,
    InvalidShare,
    /// An invalid share under an invalid operator signature.
    InvalidEnvelope,
    WrongPackageHash,
    InvalidCommitments,
    Decline,
    PolicyDecline,
}

pub struct ScriptedSigner {
    pub key: SigningKey,
    pub round_trip: Duration,
    pub behavior: Behavior,
    /// Messages are processed after this time. Setting it pauses the signer.
    pub busy_until: Duration,
    /// Delays each reply to a package, and no other message.
    pub reply_delay: Duration,
    /// The processor's time for each package.
    pub round_time: Duration,
    pub package_count: usize,
    pub ignored_ping_tokens: Vec<u64>,
    pub nonces: HashMap<WireCommitment, Nonce>,
    /// `None` replaces the cryptography with constants.
    shares: Option<Vec<SecretShare>>,
}

impl ScriptedSigner {
    pub fn new(key: SigningKey, shares: Option<Vec<SecretShare>>) -> Self {
        Self {
            key,
            round_trip: Duration::from_millis(80),
            behavior: Behavior::Honest,
            busy_until: Duration::ZERO,
            reply_delay: Duration::ZERO,
            round_time: ROUND_TIME,
            package_count: 0,
            ignored_ping_tokens: Vec::new(),
            nonces: HashMap::new(),
            shares,
        }
    }

    pub fn create_commitments(&mut self, count: usize, rng: &mut StdRng) -> Vec<WireCommitment> {
        if self.behavior == Behavior::InvalidCommitments || self.shares.is_none() {
            // The encoding of a point of small order.
            return vec![[[0; 32]; 2]; count];
        }
        let nonces = NonceGenerator::new(self.key.as_bytes()).generate(count, rng);
        let commitments = nonces.iter().map(Nonce::get_commitment).collect();
        (self.nonces).extend((nonces.into_iter()).map(|nonce| (nonce.get_commitment(), nonce)));
        commitments
    }

    /// Returns the reply, which is sent at `busy_until`. `package` is that of a sign request.
    pub fn handle_message(
        &mut self,
        message: &CoordinatorToSigner,
        package: Option<(&CommitmentPackage, Hash)>,
        manifest: &Manifest,
        rng: &mut StdRng,
    ) -> Option<SignerToCoordinator> {
        self.package_count += usize::from(package.is_some());
        match (message, self.behavior) {
            (&CoordinatorToSigner::Ping { token }, Behavior::Silent) => {
                self.ignored_ping_tokens.push(token);
                None
            }
            (CoordinatorToSigner::SignBatch(_) | CoordinatorToSigner::SignRounds(_), _) => {
                unreachable!("the network splits batches")
            }
            (_, Behavior::Silent)
            | (CoordinatorToSigner::QueryDecline { .. }, _)
            | (CoordinatorToSigner::Sign(_), Behavior::WithholdShares)
            | (CoordinatorToSigner::RequestCommitments { .. }, Behavior::WithholdCommitments) => {
                None
            }
            (&CoordinatorToSigner::Ping { token }, _) => Some(SignerToCoordinator::Pong { token }),
            (&CoordinatorToSigner::RequestCommitments { count }, _) => {
                self.busy_until += NONCE_TIME * count.into();
                Some(SignerToCoordinator::Commitments {
                    commitments: self.create_commitments(count.into(), rng),
                    replaces_pool: false,
                })
            }
            (CoordinatorToSigner::Sign(request), _) => {
                self.busy_until += self.round_time;
                let outcome = self.sign_package(request, package?, manifest);
                let has_replacement = matches!(outcome, RoundOutcome::Share(_))
                    && self.behavior != Behavior::WithholdCommitments;
                Some(SignerToCoordinator::Reply {
                    round_counter: request.round_id.counter,
                    outcome,
                    replacement: self.create_commitments(has_replacement.into(), rng).pop(),
                })
            }
        }
    }

    fn sign_package(
        &mut self,
        request: &SignRequest,
        (package, package_hash): (&CommitmentPackage, Hash),
        manifest: &Manifest,
    ) -> RoundOutcome {
        match self.behavior {
            Behavior::Decline => return RoundOutcome::Decline(DeclineReason::HookUnavailable),
            Behavior::PolicyDecline => {
                let decline = PolicyDecline {
                    descriptor_hash: request.descriptor_hash,
                    statement_hash: request.statement.compute_hash(),
                    requester_key: request.authorization.requester_key,
                    request_id: request.request_id,
                    reason: PolicyReason::NameNotAllowed,
                };
                return RoundOutcome::PolicyDecline(Box::new(Signed::sign(decline, &self.key)));
            }
            _ => {}
        }
        let group = manifest
            .get_group_by_hash(&request.descriptor_hash)
            .unwrap();
        let descriptor = &group.descriptor;
        let (member_index, member) = descriptor
            .find_operator(&get_public_key(&self.key))
            .unwrap();
        let mut share = MODEL_VALID_SHARE;
        if let Some(shares) = &self.shares {
            let (_, commitment) = (request
                .commitments
                .iter()
                .find(|entry| entry.0 == member_index))
            .unwrap();
            let Some(nonce) = self.nonces.remove(commitment) else {
                return RoundOutcome::Decline(DeclineReason::UnknownCommitment);
            };
            let group_key = descriptor.group_key;
            let secret = &(shares.iter().find(|share| share.group_key == group_key))
                .unwrap()
                .secret;
            let (identifier, verifying_share) = (&member.identifier.0, &member.verifying_share.0);
            let key_share =
                KeyShare::new(identifier, secret, verifying_share, &group_key.0).unwrap();
            let participants: Vec<_> = (package.commitments.iter().zip(&request.commitments))
                .map(|(entry, (_, commitment))| (entry.identifier.0, *commitment))
                .collect();
            let round = Round::from_wire(&group_key.0, &package.message, &participants).unwrap();
            share = round.sign(nonce, &key_share).unwrap();
        }
        let mut body = ShareEnvelope {
            package_hash,
            identifier: member.identifier,
            share: ScalarBytes(share),
        };
        match self.behavior {
            Behavior::InvalidShare | Behavior::InvalidEnvelope => body.share.0 = INVALID_SHARE,
            Behavior::WrongPackageHash => body.package_hash.0[0] ^= 1,
            _ => {}
        }
        RoundOutcome::Share(
            if self.shares.is_none() || self.behavior == Behavior::InvalidEnvelope {
                let signature = Signature([0; 64]);
                Signed { body, signature }
            } else {
                Signed::sign(body, &self.key)
            },
        )
    }
}
