//! The behaviors file, and one adversary for each behavior.
//!
//! To add one, write an [`Interceptor`] in its own file, whose deserialized fields are its
//! settings, and list it in `define_behaviors!`.

mod accusation_flood;
mod altered_commitments;
mod cancelling_share;
mod decline;
mod decoy_proof;
mod drop_request;
mod equivocate;
mod false_accuser;
mod false_failure_report;
mod forged_envelope;
mod forged_header;
mod hidden_cheater;
mod hide_share;
mod ignore_case;
mod invalid_commitment;
mod invalid_share;
mod invalid_signature;
mod invented_package_hash;
mod late_equivocation;
mod leader;
mod replay_all_groups;
mod replay_authorization;
mod reuse_round_id;
mod sequential_colluder;
mod silent;
mod slow;
mod slow_result;
mod tampering;
mod unauthorized_message;
mod wrong_challenge;

use anyhow::{Context, Result, ensure};
use frostproof::cluster::{Cluster, NodeRole};
use frostproof_protocol::Name;
use serde::{Deserialize, Serialize};

use crate::hooks::{CoordinatorRole, Interceptor, SignerRole};

/// One element of the behaviors file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BehaviorEntry {
    pub node: Name,
    /// The default is every group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<Name>,
    /// From time zero.
    #[serde(default)]
    pub start_ms: u64,
    /// For each attempt.
    #[serde(default = "get_default_probability")]
    pub probability: f64,
    #[serde(flatten)]
    pub behavior: Behavior,
}

fn get_default_probability() -> f64 {
    1.0
}

macro_rules! define_behaviors {
    (
        signer: [$($signer_module:ident::$signer:ident),* $(,)?],
        coordinator: [$($coordinator_module:ident::$coordinator:ident),* $(,)?] $(,)?
    ) => {
        /// Each variant holds the adversary in its initial state.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[serde(tag = "behavior", rename_all = "snake_case")]
        pub enum Behavior {
            $($signer($signer_module::$signer),)*
            $($coordinator($coordinator_module::$coordinator),)*
        }

        impl Behavior {
            #[cfg(test)]
            pub(crate) const NAMES: &[&str] =
                &[$(stringify!($signer_module),)* $(stringify!($coordinator_module),)*];

            pub fn get_role(&self) -> NodeRole {
                match self {
                    $(Self::$signer(_) => NodeRole::Signer,)*
                    $(Self::$coordinator(_) => NodeRole::Coordinator,)*
                }
            }

            pub fn get_name(&self) -> &'static str {
                match self {
                    $(Self::$signer(_) => stringify!($signer_module),)*
                    $(Self::$coordinator(_) => stringify!($coordinator_module),)*
                }
            }

            pub(crate) fn create_signer_adversary(&self) -> Option<Box<dyn Interceptor<SignerRole>>> {
                match self {
                    $(Self::$signer(adversary) => Some(Box::new(adversary.clone())),)*
                    _ => None,
                }
            }

            pub(crate) fn create_coordinator_adversary(
                &self,
            ) -> Option<Box<dyn Interceptor<CoordinatorRole>>> {
                match self {
                    $(Self::$coordinator(adversary) => Some(Box::new(adversary.clone())),)*
                    _ => None,
                }
            }
        }
    };
}

define_behaviors! {
    signer: [
        accusation_flood::AccusationFlood,
        cancelling_share::CancellingShare,
        decline::Decline,
        decoy_proof::DecoyProof,
        false_accuser::FalseAccuser,
        forged_envelope::ForgedEnvelope,
        forged_header::ForgedHeader,
        hidden_cheater::HiddenCheater,
        ignore_case::IgnoreCase,
        invalid_commitment::InvalidCommitment,
        invalid_share::InvalidShare,
        invented_package_hash::InventedPackageHash,
        sequential_colluder::SequentialColluder,
        silent::Silent,
        slow::Slow,
    ],
    coordinator: [
        altered_commitments::AlteredCommitments,
        drop_request::DropRequest,
        equivocate::Equivocate,
        false_failure_report::FalseFailureReport,
        hide_share::HideShare,
        invalid_signature::InvalidSignature,
        late_equivocation::LateEquivocation,
        replay_all_groups::ReplayAllGroups,
        replay_authorization::ReplayAuthorization,
        reuse_round_id::ReuseRoundId,
        slow_result::SlowResult,
        unauthorized_message::UnauthorizedMessage,
        wrong_challenge::WrongChallenge,
    ],
}

impl Behavior {
    /// Returns the other nodes that the settings name.
    fn list_named_nodes(&self) -> Vec<&Name> {
        match self {
            Self::CancellingShare(adversary) => vec![&adversary.partner],
            Self::DecoyProof(adversary) => adversary.accomplice.iter().collect(),
            Self::FalseAccuser(adversary) => adversary.victim.iter().collect(),
            Self::HiddenCheater(adversary) => vec![&adversary.cheater, &adversary.accomplice],
            Self::SequentialColluder(adversary) => adversary.colluders.iter().collect(),
            _ => Vec::new(),
        }
    }
}

/// Checks each entry's values, and its names against `cluster`.
pub fn validate_behaviors(entries: &[BehaviorEntry], cluster: &Cluster) -> Result<()> {
    let validate_entry = |entry: &BehaviorEntry| {
        let (probability, name) = (entry.probability, entry.behavior.get_name());
        ensure!(
            (0.0..=1.0).contains(&probability),
            "probability is {probability}: expected 0 to 1"
        );
        let role = entry.behavior.get_role();
        ensure!(
            cluster.get_node(&entry.node)?.role == role,
            "behavior {name} needs a {}, but node is {}",
            role.as_str(),
            entry.node
        );
        if let Some(id) = &entry.group {
            let is_known = cluster.groups.iter().any(|group| *group.id == **id);
            ensure!(is_known, "the cluster has no group {id}");
        }
        for node in entry.behavior.list_named_nodes() {
            cluster.get_node(node).context(name)?;
        }
        Ok(())
    };
    for (index, entry) in entries.iter().enumerate() {
        validate_entry(entry).with_context(|| format!("behaviors[{index}]"))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::json::parse_json;

    use super::*;

    #[test]
    fn invalid_entry_is_refused_by_field_name() {
        for (fields, expected) in [
            (r#""behavior": "slow", "delay": 5"#, "unknown field `delay`"),
            (
                r#""behavior": "equivocate", "grup": "a""#,
                "unknown field `grup`",
            ),
            (r#""behavior": "lazy""#, "unknown variant `lazy`"),
        ] {
            let text = format!(r#"[{{"node": "signer-1", {fields}}}]"#);
            let message = parse_json::<Vec<BehaviorEntry>>(text.as_bytes())
                .unwrap_err()
                .to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
