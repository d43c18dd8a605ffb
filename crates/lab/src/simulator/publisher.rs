//! In some seeds the client is a CI job, whose token the members verify. Its issuer fails at times.

use std::sync::{Arc, LazyLock};

use frostproof_dealer::Deployment;
use frostproof_oidc::{KeySet, fixture::Issuer};
use frostproof_protocol::{PublicKey, format_audience, get_public_key, wire::JobToken};
use frostproof_provision::approvals::Approvals;
use frostproof_store::JobRecord;
use rand::RngExt;

use super::{
    node::{NodeEvent, NodeIndex},
    plan::draw_duration,
    simulation::{Simulation, to_unix_ms},
};

/// The token is valid for so long before and after the start. No run or wrong clock reaches that.
const VALIDITY_SECONDS: u64 = 10 * 86_400;

static ISSUER: LazyLock<Issuer> = LazyLock::new(|| Issuer {
    lifetime_seconds: 2 * VALIDITY_SECONDS as i64,
    ..Issuer::new("https://issuer.example")
});

/// Lists the publisher in place of the client, whose key becomes the job's.
pub(super) fn replace_client_by_job(deployment: &mut Deployment) -> Arc<JobRecord> {
    let (job_key, publisher_key) = (
        get_public_key(&deployment.client_key),
        ISSUER.create_rule().compute_requester_key(),
    );
    let document = &mut deployment.document;
    (document
        .requesters
        .iter_mut()
        .find(|entry| entry.key == job_key))
    .expect("the client is listed")
    .key = publisher_key;
    let (audience, unix_ms) = (
        format_audience(&document.deployment_id, Some(&job_key)),
        to_unix_ms(Default::default()),
    );
    let token = ISSUER.create_token_at(&audience, unix_ms / 1000 - VALIDITY_SECONDS);
    Arc::new(JobRecord {
        token: JobToken {
            job_key,
            publisher_key,
            token,
        },
        end_unix_ms: unix_ms + 1000 * VALIDITY_SECONDS,
        lifetime_ms: 1000 * VALIDITY_SECONDS,
    })
}

impl Simulation {
    pub fn create_approvals(&self, operator_key: &PublicKey) -> Approvals {
        let rules = (self.job.iter())
            .map(|job| (job.token.publisher_key, ISSUER.create_rule()))
            .collect();
        let mut approvals = Approvals::default();
        for mut review in approvals.review_terms(&self.manifest, operator_key) {
            review.add_rules(&rules);
            approvals.apply_review(review);
        }
        approvals
    }

    pub fn fetch_issuer_keys(&mut self, index: NodeIndex, issuer: String) {
        let result = match self.now < self.plan.heal_time && self.rng.random_bool(0.5) {
            true => Err("the issuer is down".to_owned()),
            false => KeySet::parse(ISSUER.encode_key_set().as_bytes()),
        };
        let delay = draw_duration(&mut self.rng, 1..3000);
        self.schedule_node_event(delay, index, NodeEvent::IssuerAnswered(issuer, result));
    }
}
