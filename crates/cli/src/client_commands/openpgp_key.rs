//! A group's OpenPGP key. GnuPG ignores a key without its self-certification, which a retired group
//! cannot sign. So that request has a known idempotency key, and is made before the retirement.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use frostproof_client::{Client, Error, RequestState, SignRequest, SignedRequest};
use frostproof_formats::encode_signature_file;
use frostproof_protocol::{
    Format, GroupEntry, Name, OpenpgpStatement, Record, SigningKey, Statement, derive_request_id,
};
use frostproof_provision::files::{Access, replace_file};
use futures::{StreamExt, stream};

use super::output::print_diagnostic;

/// Each refusal of the self-certification uses up one idempotency key.
const IDEMPOTENCY_KEY_COUNT: u32 = 100;
const MAX_CONCURRENT_EXPORTS: usize = 32;

/// Returns the armored key. Has the group sign only if no self-certification is stored.
pub async fn export_openpgp_key(
    client: &Client,
    group: &Name,
    requester_key: Option<&SigningKey>,
    timeout: Duration,
) -> Result<Vec<u8>> {
    let public_key = client.get_group_key(group).await?;
    let statement = Statement::Openpgp(OpenpgpStatement::Certification {
        public_key,
        user_id: group.clone(),
    });
    let mut request = SignRequest::new(group.clone(), statement);
    if let Some(key) = requester_key {
        // A false descriptor hash is harmless: every other group declines this statement.
        request.sign_authorization(client.get_group(group).await?.descriptor_hash, key);
    }
    for index in 0..IDEMPOTENCY_KEY_COUNT {
        request.idempotency_key = format!("openpgp-certification-{index}");
        let id = derive_request_id(group, &request.idempotency_key);
        let status = match client.find_request(&id, timeout).await? {
            Some(status) if status.state == RequestState::Pending => {
                Some(client.wait_for_request(&id, timeout).await?)
            }
            status => status,
        };
        let signed = match status {
            // Fails if it is refused, or if a client has used the key for another statement.
            Some(status) => SignedRequest::verify(&request, public_key, status).ok(),
            None => match client.sign(&request, timeout).await {
                // A concurrent export has taken the key, with another authorization.
                Err(Error::Rejected(problem)) if problem.code == "idempotency_key_reused" => None,
                result => Some(result.map_err(explain_retirement)?),
            },
        };
        if let Some(signed) = signed {
            return Ok(encode_signature_file(
                &request.statement,
                &public_key,
                &signed.signature,
            ));
        }
    }
    bail!(
        "the {IDEMPOTENCY_KEY_COUNT} requests for the self-certification of {group} are refused or have other statements"
    )
}

fn explain_retirement(error: Error) -> anyhow::Error {
    let is_retired = matches!(&error, Error::Rejected(problem) if problem.code == "group_retired");
    match is_retired {
        true => anyhow::Error::new(error).context(
            "no self-certification is stored; use an earlier export, such as the one in openpgp-keys/ of the edition that retired the group",
        ),
        false => error.into(),
    }
}

/// Writes `openpgp-keys/GROUP.asc` under `edition_directory` for each group that allows `openpgp`
/// and that `manifest` newly retires. A failure is only reported: a broken group must be retirable.
/// `timeout` applies to all groups together.
pub async fn export_keys_before_retirement(
    client: &Client,
    groups: &[Record<GroupEntry>],
    edition_directory: &Path,
    timeout: Duration,
) {
    let started_at = Instant::now();
    let export_key = async |id: &Name| {
        let was_retired = match client.get_group(id).await {
            Err(Error::Rejected(problem)) if problem.status == 404 => return Ok(()),
            result => result?.other_fields.get("retired") == Some(&true.into()),
        };
        if !was_retired {
            let key = export_openpgp_key(client, id, None, timeout).await?;
            let path = edition_directory.join(format!("openpgp-keys/{id}.asc"));
            replace_file(&path, Access::Public, &key)?;
            println!("Wrote {}.", path.display());
        }
        anyhow::Ok(())
    };
    let groups =
        (groups.iter()).filter(|group| group.retired && group.formats.contains(&Format::Openpgp));
    let exports = stream::iter(groups).for_each_concurrent(MAX_CONCURRENT_EXPORTS, async |group| {
        let id = &group.id;
        let result =
            tokio::time::timeout(timeout.saturating_sub(started_at.elapsed()), export_key(id))
                .await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            print_diagnostic(&format!(
                "warning: the OpenPGP key of the retired group {id} was not exported: {error:#}"
            ));
        }
    });
    exports.await
}
