//! Finds the trusted publishers that an ID token may match, in a time that does not grow with their number.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use frostproof_protocol::{Claims, iter_immutable_claims};

use crate::{StoreReader, TokenRecord};

/// The name and the value of a rule's first immutable claim.
type ClaimKey = (&'static str, String);

/// By issuer. No map or list in it is empty.
#[derive(Default)]
pub(crate) struct PublisherIndex(HashMap<String, HashMap<ClaimKey, Vec<Arc<TokenRecord>>>>);

fn get_index_key(record: &TokenRecord) -> Option<(&str, ClaimKey)> {
    let rule = record.scope.get_rule()?;
    let (name, value) = iter_immutable_claims(&rule.claims).next()?;
    Some((&rule.issuer, (name, value.to_owned())))
}

impl PublisherIndex {
    /// Ignores a bearer token.
    pub(crate) fn add_record(&mut self, record: &Arc<TokenRecord>) {
        if let Some((issuer, key)) = get_index_key(record) {
            let by_claim = self.0.entry(issuer.to_owned()).or_default();
            by_claim.entry(key).or_default().push(record.clone());
        }
    }

    pub(crate) fn remove_record(&mut self, record: &TokenRecord) {
        if let Some((issuer, key)) = get_index_key(record)
            && let Some(by_claim) = self.0.get_mut(issuer)
            && let Some(records) = by_claim.get_mut(&key)
        {
            records.retain(|other| other.token_hash != record.token_hash);
            if records.is_empty() {
                by_claim.remove(&key);
            }
            if by_claim.is_empty() {
                self.0.remove(issuer);
            }
        }
    }
}

impl StoreReader {
    /// Increases, within this process, with each addition or removal of a publisher and each snapshot.
    pub fn get_publisher_change_count(&self) -> u64 {
        self.lock().publisher_change_count
    }

    pub fn has_issuer(&self, issuer: &str) -> bool {
        self.lock().publishers.0.contains_key(issuer)
    }

    pub fn list_issuers(&self) -> BTreeSet<String> {
        self.lock().publishers.0.keys().cloned().collect()
    }

    /// Returns the publishers that share the issuer and an immutable claim with `claims`.
    pub fn list_candidate_publishers(&self, claims: &Claims) -> Vec<Arc<TokenRecord>> {
        let working_set = self.lock();
        let by_claim = claims
            .get("iss")
            .and_then(|issuer| working_set.publishers.0.get(issuer));
        (iter_immutable_claims(claims))
            .filter_map(|(name, value)| by_claim?.get(&(name, value.to_owned())))
            .flatten()
            .cloned()
            .collect()
    }
}
