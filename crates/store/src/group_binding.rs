//! What ties a group id to one descriptor, and so to one key, whatever a gateway's manifest says.

use std::io;

use foldhash::HashMap;
use frostproof_protocol::{
    Authorization, Canonical, Hash, Name, RequesterSignature, verify_signature,
};

use crate::{
    RequestHeader, RequestOrigin, StoreReader, Totals,
    backend::{Backend, Order},
    keys::{Table, append_sequence, get_prefix_range, parse_sequence},
    records::StoredHeader,
    transaction::Transaction,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupBinding {
    Descriptor(Hash),
    /// A request of command version 1 does not name its descriptor, but its authorization covers it.
    Authorization {
        statement_hash: Hash,
        authorization: RequesterSignature,
    },
}

impl GroupBinding {
    pub fn from_request(header: &RequestHeader, origin: Option<&RequestOrigin>) -> Self {
        match origin {
            Some(origin) => Self::Descriptor(origin.descriptor_hash),
            None => Self::Authorization {
                statement_hash: header.statement_hash,
                authorization: header.authorization,
            },
        }
    }

    pub fn matches_descriptor(&self, descriptor_hash: Hash) -> bool {
        match *self {
            Self::Descriptor(bound_hash) => bound_hash == descriptor_hash,
            Self::Authorization {
                statement_hash,
                authorization:
                    RequesterSignature {
                        requester_key,
                        signature,
                    },
            } => {
                let message = Authorization {
                    descriptor_hash,
                    statement_hash,
                };
                verify_signature(&requester_key, &message.to_canonical_bytes(), &signature).is_ok()
            }
        }
    }
}

impl StoreReader {
    /// Returns the groups that have had a request, in no order.
    pub fn list_bound_groups(&self) -> Vec<Name> {
        self.lock().group_bindings.keys().cloned().collect()
    }
}

pub(crate) fn save_authorization_binding(transaction: &mut Transaction, header: &RequestHeader) {
    transaction.put(
        Table::AuthorizationBinding.build_key(&Hash::digest(header.group.as_bytes())),
        &(&header.group, header.statement_hash, header.authorization),
    );
}

/// A group that has only requests of command version 1 is bound by the newest of them.
pub(crate) fn load_group_bindings(
    backend: &dyn Backend,
    totals: &Totals,
) -> io::Result<HashMap<Name, GroupBinding>> {
    let reader = Transaction::new(backend);
    let mut bindings = scan_request_bindings(backend, totals)?;
    for (group, statement_hash, authorization) in
        reader.read_prefix(Table::AuthorizationBinding.get_prefix())?
    {
        bindings
            .entry(group)
            .or_insert(GroupBinding::Authorization {
                statement_hash,
                authorization,
            });
    }
    for (group, descriptor_hash) in reader.read_prefix(Table::GroupBinding.get_prefix())? {
        bindings.insert(group, GroupBinding::Descriptor(descriptor_hash));
    }
    Ok(bindings)
}

/// Reads the newest indexed request of each group, if some of those are of command version 1.
fn scan_request_bindings(
    backend: &dyn Backend,
    totals: &Totals,
) -> io::Result<HashMap<Name, GroupBinding>> {
    let reader = Transaction::new(backend);
    let mut bindings = HashMap::default();
    let build_header_key = |sequence| Table::Header.build_sequence_key(sequence);
    let oldest: Option<StoredHeader> = match reader.read_indexed_sequences(totals)?.next() {
        Some(sequence) => reader.read(&build_header_key(sequence))?,
        None => None,
    };
    if oldest.is_none_or(|oldest| oldest.origin.is_some()) {
        return Ok(bindings);
    }
    // One seek for each group.
    let mut range = get_prefix_range(Table::ByGroup.get_prefix());
    while let Some(entry) = backend.scan(range.clone(), Order::Descending).next() {
        let (key, _) = entry?;
        let StoredHeader { header, origin } =
            reader.read_required(&build_header_key(parse_sequence(&key)))?;
        let binding = GroupBinding::from_request(&header, origin.as_ref());
        bindings.insert(header.group, binding);
        range.end = append_sequence(&key[..key.len() - size_of::<u64>()], 0);
    }
    Ok(bindings)
}
