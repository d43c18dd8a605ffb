//! Who submitted a request.

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    net::IpAddr,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use frostproof_protocol::Hash;

/// Stands where the length of `token_id` would, which is never this large, and precedes `caller`. So an
/// origin without a caller has the encoding of command version 2, wherever it is in a command or a value.
const CALLER_TAG: [u8; 4] = [u8::MAX; 4];

/// What command version 2 adds to the header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestOrigin {
    /// The descriptor that the authorization covers.
    pub descriptor_hash: Hash,
    /// Random. It tells a command that was committed twice from two calls with equal content.
    pub call_id: u64,
    pub token_id: String,
    /// `Some` needs command version 4.
    pub caller: Option<Arc<CallerIdentity>>,
}

/// The caller, as the accepting gateway saw it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallerIdentity {
    /// Of the token or the trusted publisher.
    pub name: String,
    /// Verified. Empty for a bearer token.
    pub claims: BTreeMap<String, String>,
    /// The peer of the connection, which may be a proxy.
    pub source_address: IpAddr,
    /// The last addresses of `X-Forwarded-For`. They are only as reliable as that peer.
    pub forwarded_for: Vec<IpAddr>,
}

impl CallerIdentity {
    pub fn get_claim_bytes(&self) -> usize {
        (self.claims.iter())
            .map(|(key, value)| key.len() + value.len())
            .sum()
    }
}

impl BorshSerialize for RequestOrigin {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.descriptor_hash, self.call_id).serialize(writer)?;
        if let Some(caller) = &self.caller {
            (CALLER_TAG, caller).serialize(writer)?;
        }
        self.token_id.serialize(writer)
    }
}

impl BorshDeserialize for RequestOrigin {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (descriptor_hash, call_id, prefix) = <(_, _, [u8; 4])>::deserialize_reader(reader)?;
        let (caller, token_id) = match prefix {
            CALLER_TAG => (
                Some(Arc::deserialize_reader(reader)?),
                String::deserialize_reader(reader)?,
            ),
            length => (
                None,
                String::deserialize_reader(&mut Read::chain(&length[..], reader))?,
            ),
        };
        Ok(Self {
            descriptor_hash,
            call_id,
            token_id,
            caller,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origin_round_trips_and_has_the_earlier_encoding_without_a_caller() {
        let earlier = RequestOrigin {
            descriptor_hash: Hash([1; 32]),
            call_id: 2,
            token_id: "token".to_owned(),
            caller: None,
        };
        assert_eq!(
            borsh::to_vec(&earlier).unwrap(),
            borsh::to_vec(&(Hash([1; 32]), 2u64, "token")).unwrap()
        );
        let caller = CallerIdentity {
            name: "ci".to_owned(),
            claims: [("sub".to_owned(), "repo:a/b".to_owned())].into(),
            source_address: [192, 0, 2, 1].into(),
            forwarded_for: vec!["2001:db8::1".parse().unwrap()],
        };
        let current = RequestOrigin {
            caller: Some(Arc::new(caller)),
            ..earlier.clone()
        };
        let origins = vec![earlier.clone(), current, earlier];
        let encoded = borsh::to_vec(&origins).unwrap();
        assert_eq!(
            borsh::from_slice::<Vec<RequestOrigin>>(&encoded).unwrap(),
            origins
        );
    }
}
