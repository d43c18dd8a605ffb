//! The organization's own conditions for signing, on top of those of the manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::{NonZeroU16, NonZeroU32},
    path::PathBuf,
};

use anyhow::ensure;
use frostproof_formats::{TextList, get_last_component, is_file_name};
use frostproof_node::deserialize_path;
use frostproof_protocol::{
    Claims, Format, Hash, Manifest, Name, PolicyReason, PublicKey, RequestId, Statement,
};
use frostproof_provision::approvals::Approvals;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

/// The `[policy]` table. The default allows all that the manifest allows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    pub default: PolicyRules,
    /// A rule that is set here replaces the same rule of `default` for that group.
    pub groups: BTreeMap<Name, PolicyRules>,
    pub rate_limit: Option<RateLimit>,
    pub hook: Option<PolicyHook>,
}

/// Allow lists. An absent list allows everything, and an empty list allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyRules {
    pub requesters: Option<Vec<Name>>,
    pub formats: Option<Vec<Format>>,
    /// Each subject name must match one pattern. `*` matches any text and `?` any character.
    pub name_patterns: Option<Vec<String>>,
}

/// Counts distinct statements over all groups, so that replays do not use it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    pub statements_per_minute: NonZeroU32,
    /// Defaults to `statements_per_minute`.
    pub burst: Option<NonZeroU32>,
}

/// A program that reads a [`PolicyQuery`] as JSON and prints `allow` or `deny`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyHook {
    #[serde(deserialize_with = "deserialize_path")]
    pub program: PathBuf,
    #[serde(default)]
    pub arguments: Vec<String>,
    /// Limits the process, and apart from it the wait for one of the `max_processes` slots.
    #[serde(default = "get_default_timeout_ms")]
    pub timeout_ms: NonZeroU32,
    #[serde(default = "get_default_max_processes")]
    pub max_processes: NonZeroU16,
}

fn get_default_timeout_ms() -> NonZeroU32 {
    const { NonZeroU32::new(5000).unwrap() }
}

fn get_default_max_processes() -> NonZeroU16 {
    const { NonZeroU16::new(16).unwrap() }
}

/// An authorized statement that passed the allow lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct PolicyQuery {
    pub version: u32,
    pub group: Name,
    pub requester: Name,
    pub requester_key: PublicKey,
    /// The verified claims of the job, if `requester` is a trusted publisher. `requester_key` is then the job's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub claims: Option<Claims>,
    /// Chosen by the coordinator, and not covered by the authorization.
    pub request_id: RequestId,
    pub statement_hash: Hash,
    pub names: TextList,
    pub statement: Statement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PolicyVerdict {
    Allow,
    Deny,
    /// The hook failed or timed out. The decline is transient and unsigned.
    Unavailable,
}

impl Policy {
    /// Refuses an unknown name: a misspelled group would silently get the defaults. An approved
    /// group is known, so its rule may precede its edition.
    ///
    /// An unknown requester that the policy `in_force` names too, as at a start, gets only a warning:
    /// the registry can remove any requester, and its name then allows nothing.
    pub(crate) fn check_names(
        &self,
        in_force: &Self,
        manifest: &Manifest,
        approvals: &Approvals,
    ) -> anyhow::Result<()> {
        for group in self.groups.keys() {
            ensure!(
                manifest.get_group(group).is_some() || approvals.has_group(group),
                "policy.groups names {group}, but the manifest has no such group"
            );
        }
        let listed = &manifest.get_document().requesters;
        for name in self.list_requesters() {
            if listed.iter().any(|entry| entry.name == *name) || approvals.has_requester(name) {
                continue;
            }
            let problem =
                format!("policy allows requester {name}, but the manifest has no such requester");
            ensure!(in_force.list_requesters().contains(name), problem);
            tracing::warn!("{problem}");
        }
        Ok(())
    }

    fn list_requesters(&self) -> BTreeSet<&Name> {
        let all_rules = self.groups.values().chain([&self.default]);
        all_rules
            .flat_map(|rules| rules.requesters.iter().flatten())
            .collect()
    }

    /// Applies the allow lists of `group`.
    pub(crate) fn check_rules(
        &self,
        group: &Name,
        requester: &Name,
        format: Format,
        names: &TextList,
    ) -> Result<(), PolicyReason> {
        let requesters = self.find_rule(group, |rules| &rules.requesters);
        if requesters.is_some_and(|allowed| !allowed.contains(requester)) {
            return Err(PolicyReason::RequesterNotAllowed);
        }
        let formats = self.find_rule(group, |rules| &rules.formats);
        if formats.is_some_and(|allowed| !allowed.contains(&format)) {
            return Err(PolicyReason::FormatNotAllowed);
        }
        if let Some(patterns) = self.find_rule(group, |rules| &rules.name_patterns) {
            let patterns = Vec::from_iter(patterns.iter().map(|text| NamePattern::new(text)));
            let is_allowed = |name: &str| patterns.iter().any(|pattern| pattern.matches(name));
            // A statement without names would otherwise pass every pattern.
            if names.is_empty() || !names.iter().all(is_allowed) {
                return Err(PolicyReason::NameNotAllowed);
            }
        }
        Ok(())
    }

    fn find_rule<T>(
        &self,
        group: &Name,
        select: impl Fn(&PolicyRules) -> &Option<Vec<T>>,
    ) -> Option<&[T]> {
        (self.groups.get(group))
            .and_then(|rules| select(rules).as_deref())
            .or(select(&self.default).as_deref())
    }
}

/// Allows a subject name only if it also allows the files that a verifier accepts under that name.
struct NamePattern {
    whole: WildMatch,
    /// A verifier accepts `allowed-1/other.tgz` for the file `other.tgz`.
    last_component: WildMatch,
    /// The pattern is a URI itself, perhaps with a wildcard in its scheme, or does not restrict the file's name.
    allows_any_file: bool,
}

impl NamePattern {
    fn new(text: &str) -> Self {
        let last_component = get_last_component(text);
        Self {
            whole: WildMatch::new(text),
            last_component: WildMatch::new(last_component),
            allows_any_file: !is_file_name(text) || text.contains("://") || last_component == "*",
        }
    }

    fn matches(&self, name: &str) -> bool {
        self.whole.matches(name)
            && self.last_component.matches(get_last_component(name))
            && (self.allows_any_file || is_file_name(name))
    }
}
