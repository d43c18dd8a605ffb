//! What every part of the leader's state machine reads and writes.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use frostproof_flow::PING_TIMEOUT;
pub use frostproof_flow::Time;
use frostproof_protocol::{
    Group, Hash, Manifest, MemberMask, PublicKey, RequestId, SigningKey,
    wire::{GatewayToCoordinator, GatewayToSigner, TrafficClass, encode_message},
};
use frostproof_store::{Command, Outcome, RefusalCode, RequestResult, StoreReader};

use crate::{
    Document, FollowerToLeader, LeaderToFollower, Metrics, job_tokens::JobTokens,
    omissions::Omissions, suspects::Suspects,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// The driver retries until the command is committed or the term ends.
    Propose(Box<Command>),
    /// Like `Propose`, for the signatures of requests of one class.
    ProposeResults(TrafficClass, Vec<Command>),
    SendToCoordinator(PublicKey, GatewayToCoordinator),
    SendToSigner(PublicKey, GatewayToSigner),
    /// May be delayed behind later outputs, but overtakes none.
    SendDocument(Vec<PublicKey>, Document),
    /// On the link that this gateway has opened.
    SendToFollower(PublicKey, LeaderToFollower),
    /// On the link that the leader has opened.
    SendToLeader(PublicKey, FollowerToLeader),
    /// The driver closes the peer's link and then reports the disconnect.
    Disconnect(PublicKey),
}

pub(crate) struct Context {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) node_key: SigningKey,
    /// A secret that is derived from the node key.
    pub(crate) nonce_seed: Hash,
    pub(crate) metrics: Metrics,
    /// Only for what the store keeps in memory, or caches.
    pub(crate) reader: StoreReader,
    pub(crate) now: Time,
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) connected_coordinators: BTreeSet<PublicKey>,
    pub(crate) connected_signers: BTreeSet<PublicKey>,
    /// For each connected signer that has sent nothing since the leader pinged it, the time of that ping.
    pub(crate) ping_times: HashMap<PublicKey, Duration>,
    pub(crate) omissions: Omissions,
    pub(crate) suspects: Suspects,
    pub(crate) job_tokens: JobTokens,
    pub(crate) excluded_masks: HashMap<Hash, MemberMask>,
    /// Includes bans that are proven but not committed yet.
    pub(crate) banned_coordinators: HashSet<PublicKey>,
    /// The gateway keys that the replica refuses, whether or not `manifest` lists them as stolen.
    pub(crate) stolen_keys: BTreeSet<PublicKey>,
}

/// Whether a later edition can undo the cause of `result`.
pub(crate) fn depends_on_edition(result: &RequestResult) -> bool {
    matches!(
        result,
        RequestResult::Refused {
            code: RefusalCode::GroupRetired | RefusalCode::AuthorizationRevoked,
            ..
        }
    )
}

impl Context {
    pub(crate) fn propose(&mut self, command: Command) {
        self.outputs.push_back(Output::Propose(Box::new(command)));
    }

    pub(crate) fn create_finish_command(
        &self,
        sequence: u64,
        request_id: RequestId,
        result: RequestResult,
    ) -> Command {
        let outcome = Outcome {
            finished_at_unix_ms: self.now.unix_ms,
            result,
        };
        (self.reader).create_finish_command(sequence, request_id, outcome)
    }

    pub(crate) fn propose_result(
        &mut self,
        sequence: u64,
        request_id: RequestId,
        result: RequestResult,
    ) {
        let depends_on_edition = depends_on_edition(&result);
        let command = self.create_finish_command(sequence, request_id, result);
        self.propose(match depends_on_edition {
            true => Command::InEdition {
                digest: self.manifest.get_digest(),
                command: Box::new(command),
            },
            false => command,
        });
    }

    /// False while a later edition is being loaded, and until an upgrade has committed the first.
    pub(crate) fn is_edition_committed(&self) -> bool {
        self.reader.is_committed_edition(&self.manifest)
    }

    pub(crate) fn has_current_edition(&self) -> bool {
        self.is_edition_committed() || self.reader.get_edition_head().is_none()
    }

    pub(crate) fn send_to_coordinator(&mut self, key: PublicKey, message: GatewayToCoordinator) {
        if self.connected_coordinators.contains(&key) {
            self.outputs
                .push_back(Output::SendToCoordinator(key, message));
        }
    }

    pub(crate) fn send_to_all_coordinators(&mut self, message: &GatewayToCoordinator) {
        let outputs = self
            .connected_coordinators
            .iter()
            .map(|key| Output::SendToCoordinator(*key, message.clone()));
        self.outputs.extend(outputs);
    }

    /// Returns a value that depends on both clocks, and that no peer can compute ahead.
    pub(crate) fn derive_nonce(&self) -> Hash {
        let input = (
            self.nonce_seed,
            self.now.unix_ms,
            self.now.monotonic.as_nanos(),
        );
        Hash::digest(&encode_message(&input))
    }

    pub(crate) fn ping_signer(&mut self, key: PublicKey) {
        if let Entry::Vacant(entry) = self.ping_times.entry(key) {
            entry.insert(self.now.monotonic);
            (self.outputs).push_back(Output::SendToSigner(key, GatewayToSigner::Ping));
        }
    }

    /// A dead link stays open for up to 80 s, so a link alone proves little.
    pub(crate) fn is_signer_reachable(&self, key: &PublicKey) -> bool {
        self.connected_signers.contains(key)
            && (self.ping_times.get(key))
                .is_none_or(|time| self.now.monotonic < *time + PING_TIMEOUT)
    }

    pub(crate) fn send_document(&mut self, keys: Vec<PublicKey>, document: Document) {
        if !keys.is_empty() {
            self.outputs.push_back(Output::SendDocument(keys, document));
        }
    }

    /// Returns the operator keys of the connected members that are not in `skipped_mask`.
    pub(crate) fn list_connected_members(
        &self,
        group: &Group,
        skipped_mask: MemberMask,
    ) -> Vec<PublicKey> {
        group
            .descriptor
            .iter_members()
            .filter(|(index, member)| {
                !skipped_mask.contains(*index)
                    && self.connected_signers.contains(&member.operator_key)
            })
            .map(|(_, member)| member.operator_key)
            .collect()
    }

    pub(crate) fn get_excluded_mask(&self, descriptor_hash: &Hash) -> MemberMask {
        self.excluded_masks
            .get(descriptor_hash)
            .copied()
            .unwrap_or_default()
    }
}
