//! A coordinator that asks, in an otherwise correct package, for a signature that no requester
//! authorized in this group. No honest member may send a share (P8).

use bytes::Bytes;
use frostproof_coordinator::Output;
use frostproof_protocol::{
    Authorization, Canonical, PublicKey, RequesterSignature, Signed, Statement, get_public_key,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::tampering::{RecentRounds, get_sign_request, sign_request_again};
use crate::hooks::{CoordinatorRole, Interceptor, Step};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnauthorizedMessage {
    #[serde(default)]
    authorization: Source,
    #[serde(skip)]
    rounds: RecentRounds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Source {
    /// That of the real request, with an invented statement.
    #[default]
    OtherStatement,
    /// The coordinator's own signature over an invented statement.
    OwnKey,
    /// A real statement and its authorization, from a request of another group.
    OtherGroup,
}

impl Interceptor<CoordinatorRole> for UnauthorizedMessage {
    fn intercept_outgoing(
        &mut self,
        step: &mut Step<CoordinatorRole>,
        peer: PublicKey,
        mut output: Output,
    ) {
        self.rounds.record_output(&output);
        if let Some(request) = get_sign_request(&mut output)
            && let descriptor_hash = request.descriptor_hash
            && let Some(group) = step.draw_group(&descriptor_hash)
        {
            let invented = Statement::Dsse {
                payload_type: "text/plain".to_owned(),
                payload: Bytes::from_owner(step.node.rng.random::<[u8; 32]>()),
            };
            let forgery = match self.authorization {
                Source::OtherStatement => Some((invented, request.authorization)),
                Source::OwnKey => {
                    let statement_hash = invented.compute_hash();
                    let body = Authorization {
                        descriptor_hash,
                        statement_hash,
                    };
                    let authorization = RequesterSignature {
                        requester_key: get_public_key(&step.node.key),
                        signature: Signed::sign(body, &step.node.key).signature,
                    };
                    Some((invented, authorization))
                }
                Source::OtherGroup => (self.rounds)
                    .find_newest(|other| other.descriptor_hash != descriptor_hash)
                    .map(|other| (other.statement.clone(), other.authorization)),
            };
            if let Some(forgery) = forgery {
                (request.statement, request.authorization) = forgery;
                sign_request_again(request, &group, &step.node.key);
                step.record_package_injection(&group, request);
            }
        }
        step.send(peer, output);
    }
}
