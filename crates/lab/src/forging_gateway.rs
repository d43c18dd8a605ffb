//! A broken-into gateway. It replaces what it dispatches with a statement of its own, and gives the
//! members any ID token that it likes. No honest member may send a share, unless the group lists its key (P8).

use std::{collections::BTreeMap, sync::Arc};

use frostproof_gateway::{Gateway, Output};
use frostproof_node::{Actions, Hooks};
use frostproof_protocol::{
    Authorization, Canonical, Group, Hash, JobAuthorization, Manifest, Name, PublicKey,
    RequesterSignature, SigningKey, Statement, get_public_key, sign_message,
    wire::{DispatchedRequest, GatewayToCoordinator, GatewayToSigner, JobToken},
};
use serde::{Deserialize, Serialize};

/// The authorization that accompanies the forged statement.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Forgery {
    /// That of the real request.
    RealAuthorization,
    /// By the gateway's node key.
    NodeKey,
    /// By [`derive_forging_key`], with the token of the real job.
    StolenToken,
    /// By that key, with this token.
    Token(String),
    /// The real statement and authorization, but in this other group.
    OtherGroup(Name),
}

pub fn create_forged_statement() -> Statement {
    Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: "malware".into(),
    }
}

/// Returns the key that the gateway presents as a job's in `group`.
pub fn derive_forging_key(group: &str) -> SigningKey {
    SigningKey::from_bytes(&Hash::digest(group.as_bytes()).0)
}

pub(crate) struct ForgingGateway {
    pub node_key: SigningKey,
    pub manifest: Manifest,
    /// By group id.
    pub forgeries: BTreeMap<Name, Forgery>,
    /// The last one that the honest code has sent.
    pub real_token: Option<Arc<JobToken>>,
}

impl ForgingGateway {
    fn forge_request(&self, group: &Group, forgery: &Forgery, request: &mut DispatchedRequest) {
        let statement = create_forged_statement();
        let (descriptor_hash, statement_hash) = (group.descriptor_hash, statement.compute_hash());
        request.authorization = match forgery {
            Forgery::OtherGroup(_) => return,
            Forgery::RealAuthorization => request.authorization,
            Forgery::NodeKey => RequesterSignature::sign(
                &Authorization {
                    descriptor_hash,
                    statement_hash,
                },
                &self.node_key,
            ),
            Forgery::StolenToken | Forgery::Token(_) => {
                let (key, body) = (
                    derive_forging_key(group.get_id()),
                    JobAuthorization::new(&group.descriptor, statement_hash),
                );
                RequesterSignature {
                    requester_key: get_public_key(&key),
                    signature: sign_message(&key, &body.to_canonical_bytes()),
                }
            }
        };
        request.statement = statement;
    }

    fn forge_token(&self, forgery: &Forgery, job_key: PublicKey) -> Option<GatewayToSigner> {
        let real = self.real_token.as_deref()?;
        let token = match forgery {
            Forgery::StolenToken => real.token.clone(),
            Forgery::Token(token) => token.clone(),
            _ => return None,
        };
        Some(GatewayToSigner::JobToken(Arc::new(JobToken {
            job_key,
            token,
            ..*real
        })))
    }
}

impl Hooks<Gateway> for ForgingGateway {
    fn intercept_output(
        &mut self,
        (): (),
        mut output: Output,
        (): (),
        actions: &mut Actions<Gateway>,
    ) {
        if let Output::SendToSigner(_, GatewayToSigner::JobToken(token)) = &output {
            self.real_token = Some(token.clone());
        }
        if let Output::SendToCoordinator(_, GatewayToCoordinator::DispatchBatch(batch)) =
            &mut output
            && let Some(group) = self.manifest.get_group_by_hash(&batch.descriptor_hash)
            && let Some(forgery) = self.forgeries.get(group.get_id())
        {
            batch
                .requests
                .iter_mut()
                .for_each(|request| self.forge_request(group, forgery, request));
            if let Forgery::OtherGroup(id) = forgery {
                batch.descriptor_hash = self
                    .manifest
                    .get_group(id)
                    .expect("the group exists")
                    .descriptor_hash;
            }
            let job_key = get_public_key(&derive_forging_key(group.get_id()));
            if let Some(message) = self.forge_token(forgery, job_key) {
                let members = group.descriptor.members.iter();
                (actions.outputs).extend(
                    members
                        .map(|member| Output::SendToSigner(member.operator_key, message.clone())),
                );
            }
        }
        actions.outputs.push_back(output);
    }
}
