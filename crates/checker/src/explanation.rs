//! A finding in sentences, for a reader who is not a cryptographer.

use std::fmt;

use frostproof_evidence::ShareFault;

use crate::{Finding, KeyHolder};

const INTENT_LIMIT: &str =
    "Intent. A software defect or a hardware fault leaves the same evidence as a deliberate act.";
const CUSTODY_LIMIT: &str = "Key custody. A signature shows which key was used, not who used it. A stolen key is indistinguishable from its owner.";
const TIME_LIMIT: &str = "Time. Nothing in the bundle is dated.";

impl fmt::Display for KeyHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.organization {
            // Debug formatting quotes the name and escapes characters that reorder or hide text.
            Some(organization) => write!(formatter, "{} of {organization:?}", self.name),
            None => write!(formatter, "{}", self.name),
        }
    }
}

impl Finding {
    pub fn format_summary(&self) -> String {
        match self {
            Self::Exclusion { accused, group, .. } => {
                format!("{accused} signed an invalid signature share in group {group}")
            }
            Self::Equivocation { coordinator, .. } => {
                format!("{coordinator} signed two different packages for one signing round")
            }
        }
    }

    pub fn list_proven_facts(&self) -> Vec<String> {
        match self {
            Self::Exclusion {
                group,
                descriptor_hash,
                threshold,
                member_count,
                required_accuser_count,
                fault,
                request_id,
                message_sha256,
                package_hash,
                accused,
                accusers,
                group_key: _,
            } => vec![
                format!(
                    "Group {group} has {member_count} members, and any {threshold} of them sign together, each by contributing one share of the signature. The group's descriptor, with the hash {descriptor_hash}, lists each member's public values, and those values are consistent with the group key."
                ),
                format!(
                    "The accused member is {accused}. Its key, {}, signed an enrollment that names this organization and accepts this descriptor.",
                    accused.fingerprint
                ),
                format!(
                    "The same key signed one share, together with the hash {package_hash} of the package that the share answers. The bundle contains that package. It is well-formed, selects this member, and asks for a signature of request {request_id}, whose message has the SHA-256 digest {message_sha256}."
                ),
                match fault {
                    ShareFault::EquationFailed => "That package admits exactly one correct share from this member, and the signed share is a different one. It fails the equation z*B = D + rho*E + (c*lambda)*Y of RFC 9591, section 5.4, in which z is the share and the package and the descriptor fix every other value.",
                    ShareFault::NonCanonicalScalar => "A share must be a number below the order of the Ed25519 group (RFC 9591, section 6.1). The signed share is not, so it is incorrect for any package.",
                }
                .to_owned(),
                "No other party can have caused this result. The member's own signature covers both the share and the package against which the share was checked.".to_owned(),
                format!(
                    "{} other members, each enrolled for this descriptor, signed an accusation of exactly this proof, and an exclusion needs {required_accuser_count}. They are {}. The facts above were recomputed and do not depend on their honesty.",
                    accusers.len(),
                    accusers.iter().map(KeyHolder::to_string).collect::<Vec<_>>().join(", ")
                ),
            ],
            Self::Equivocation {
                coordinator,
                round_id,
                package_hashes: [first_hash, second_hash],
            } => vec![
                format!(
                    "The manifest lists the key {} as the coordinator {coordinator}.",
                    coordinator.fingerprint
                ),
                format!(
                    "That key signed two headers for the same round, number {} of the process with the boot id {}. One names the package {first_hash}, and the other the package {second_hash}.",
                    round_id.counter, round_id.boot_id
                ),
                "A coordinator that follows the protocol signs one package for each round, and draws a new boot id whenever it restarts.".to_owned(),
            ],
        }
    }

    pub fn list_limits(&self) -> [&'static str; 5] {
        let [ownership_limit, scope_limit] = match self {
            Self::Exclusion { .. } => [
                "Key ownership. Anyone can enroll a key under any name. Compare each fingerprint below with the one that the organization publishes itself.",
                "Anything beyond this one share: whether the request was authorized, how the coordinator behaved, whether harm resulted, or whether the registry applied the exclusion.",
            ],
            Self::Equivocation { .. } => [
                "Key ownership. Only the manifest ties this key to this name. Compare the fingerprint below with the one that the registry publishes itself.",
                "Anything about a member, the content of either package, or who received it.",
            ],
        };
        [
            INTENT_LIMIT,
            CUSTODY_LIMIT,
            TIME_LIMIT,
            ownership_limit,
            scope_limit,
        ]
    }

    pub fn list_keys(&self) -> Vec<&KeyHolder> {
        match self {
            Self::Exclusion {
                accused,
                accusers,
                group_key,
                ..
            } => [accused]
                .into_iter()
                .chain(accusers)
                .chain([group_key])
                .collect(),
            Self::Equivocation { coordinator, .. } => vec![coordinator],
        }
    }
}
