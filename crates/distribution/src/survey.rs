//! Asks the nodes that dial a stopped gateway for their serials. Only they know of an edition that
//! was published after a backup.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use frostproof_protocol::{Group, Manifest, PublicKey, Role, SigningKey, wire::MAX_FRAME_BYTES};
use frostproof_provision::summarize_names;
use frostproof_transport::{Identity, LinkEvent, LinkOptions, spawn_listener};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};

use crate::message::{ToPublisher, decode_frame};

/// A signer's longest reconnect backoff, and a handshake.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(4);
const EVENT_CHANNEL_CAPACITY: usize = 256;

/// Listens on `listen` as the gateway with `node_key`, and describes the nodes that have loaded a
/// later edition than `manifest`, if there are enough to believe.
pub async fn find_later_edition(
    manifest: Arc<Manifest>,
    node_key: &SigningKey,
    listen: SocketAddr,
) -> io::Result<Option<String>> {
    frostproof_node::raise_open_file_limit()?;
    let (sender, mut events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
    let listed = manifest.clone();
    let is_node = move |key: &PublicKey| {
        (listed.get_peer(key)).is_some_and(|peer| !peer.retired && peer.role != Role::Gateway)
    };
    let document = manifest.get_document();
    let node_count = (document.coordinators.iter().map(|node| &node.key))
        .chain(document.signers.iter().map(|node| &node.key))
        .filter(|key| is_node(key))
        .count();
    let listener = spawn_listener(
        Identity::new(node_key),
        listen,
        Arc::new(move |key| is_node(&PublicKey(*key))),
        LinkOptions {
            max_frame_bytes: MAX_FRAME_BYTES,
            ..LinkOptions::default()
        },
        sender,
    )
    .await?;

    let deadline = Instant::now() + SURVEY_TIMEOUT;
    let (mut links, mut serials) = (HashMap::new(), HashMap::new());
    while serials.len() < node_count
        && Instant::now() < deadline
        && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
    {
        match event {
            LinkEvent::Connected(link) => drop(links.insert(link.get_id(), link)),
            LinkEvent::Disconnected(link_id) => drop(links.remove(&link_id)),
            LinkEvent::Frame(link_id, frame) => {
                if let (
                    Some(link),
                    Some(ToPublisher::Loaded { serial } | ToPublisher::Unsaved { serial }),
                ) = (links.get(&link_id), decode_frame(&frame))
                {
                    let highest = serials.entry(PublicKey(link.get_peer_key())).or_default();
                    *highest = serial.max(*highest);
                }
            }
        }
    }
    drop(events);
    listener.stop_and_wait().await;
    Ok(describe_later_edition(&manifest, &serials))
}

/// A report is unverified. The registry can stop a coordinator that lies, and f + 1 members of
/// a group include an honest one. An earlier serial proves nothing: a retired signer keeps its last.
fn describe_later_edition(
    manifest: &Manifest,
    serials: &HashMap<PublicKey, u64>,
) -> Option<String> {
    let document = manifest.get_document();
    let get_later_serial =
        |key: &PublicKey| serials.get(key).filter(|serial| **serial > document.serial);
    let by_coordinator = document.coordinators.iter().find_map(|node| {
        let serial = get_later_serial(&node.key)?;
        Some(format!("{} has loaded serial {serial}", node.name))
    });
    let has_honest_member = |group: &Arc<Group>| {
        let members = &group.descriptor.members;
        let later_members =
            (members.iter()).filter_map(|member| get_later_serial(&member.operator_key));
        !group.retired
            && later_members.count() > members.len() - usize::from(group.descriptor.threshold)
    };
    let is_believed = manifest.get_groups().values().any(has_honest_member);
    by_coordinator.or_else(|| {
        let signers = (document.signers.iter())
            .filter(|node| is_believed && get_later_serial(&node.key).is_some());
        let serial = (signers.clone())
            .filter_map(|node| get_later_serial(&node.key))
            .min()?;
        let names = summarize_names(signers.map(|node| &node.name))?;
        Some(format!(
            "the signers {names} have loaded serial {serial} or later"
        ))
    })
}

#[cfg(test)]
mod tests {
    use frostproof_dealer::{DealerOptions, Deployment};

    use super::*;

    #[test]
    fn later_serial_needs_f_plus_one_members_but_no_majority() {
        let manifest = Deployment::generate(&DealerOptions::default())
            .unwrap()
            .to_manifest();
        let document = manifest.get_document();
        let describe = |later_count| {
            let serials = (document.signers.iter().enumerate())
                .map(|(index, node)| (node.key, document.serial + u64::from(index < later_count)));
            describe_later_edition(&manifest, &serials.collect())
        };
        // Six members of the 10-of-15 group are f + 1.
        assert_eq!(describe(5), None);
        assert!(describe(6).is_some());
    }
}
