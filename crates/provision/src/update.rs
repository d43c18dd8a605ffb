//! What a later edition of a manifest, or of an extract, may change.

use std::collections::HashMap;

use frostproof_protocol::{Manifest, Name, PublicKey};

use crate::{Error, Result, error::ensure};

/// Succeeds if `new` equals `old`, or has a higher serial, the same gateway keys, and every group,
/// coordinator and signer of `old` under the same key and descriptor.
///
/// A requester may be absent: it leaves an extract when no group in it lists that requester.
pub fn check_manifest_update(old: &Manifest, new: &Manifest) -> Result<()> {
    let (old_document, new_document) = (old.get_document(), new.get_document());
    ensure!(
        new_document.deployment_id == old_document.deployment_id,
        "deployment_id",
        "changed from {} to {}",
        old_document.deployment_id,
        new_document.deployment_id
    );
    ensure!(
        new_document.serial > old_document.serial || new_document == old_document,
        "serial",
        "is {}, but a changed manifest needs a serial above {}",
        new_document.serial,
        old_document.serial
    );
    let get_gateway_keys = |manifest: &Manifest| -> Vec<_> {
        let gateways = manifest.get_document().gateways.iter();
        gateways.map(|gateway| gateway.key).collect()
    };
    ensure!(
        get_gateway_keys(new) == get_gateway_keys(old),
        "gateways",
        "the keys or their order changed, but Raft membership is fixed"
    );

    let (old_keys, new_keys) = (list_node_keys(old), list_node_keys(new));
    let new_keys: HashMap<_, _> = new_keys.into_iter().collect();
    for (entry @ (role, name), old_key) in old_keys {
        let subject = format_args!("{role} {name}");
        let new_key = new_keys.get(&entry);
        let new_key = new_key.ok_or_else(|| create_deletion_error(subject))?;
        ensure!(
            *new_key == old_key,
            subject,
            "key changed; retire this entry and add one with a new name"
        );
    }

    for (id, old_group) in old.get_groups() {
        let subject = format_args!("group {id}");
        let new_group = new.get_group(id);
        let new_group = new_group.ok_or_else(|| create_deletion_error(subject))?;
        ensure!(
            new_group.descriptor_hash == old_group.descriptor_hash,
            subject,
            "the descriptor (threshold, group key, members or their organizations) changed, but it is immutable"
        );
    }
    Ok(())
}

fn list_node_keys(manifest: &Manifest) -> Vec<((&'static str, &Name), PublicKey)> {
    let document = manifest.get_document();
    let coordinators = document.coordinators.iter();
    let signers = document.signers.iter();
    coordinators
        .map(|node| (("coordinator", &node.name), node.key))
        .chain(signers.map(|node| (("signer", &node.name), node.key)))
        .collect()
}

pub(crate) fn create_deletion_error(subject: impl std::fmt::Display) -> Error {
    Error::new(
        subject,
        "the entry was deleted; retire it instead, so that old evidence stays checkable",
    )
}
