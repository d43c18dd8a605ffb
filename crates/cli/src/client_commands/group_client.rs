//! The client of a command that signs in one group.

use anyhow::Result;
use frostproof_client::{Client, SignRequest};
use frostproof_protocol::{Hash, Name, SigningKey, Statement};

use super::{connection::Connection, group_key::KeyPin, request_options::RequestOptions};

pub struct GroupClient {
    pub client: Client,
    pub group: Name,
    request_options: RequestOptions,
    /// The descriptor hash and the requester key, if the client signs its own authorizations.
    requester: Option<(Hash, SigningKey)>,
}

impl GroupClient {
    pub fn new(
        group: &Name,
        key_pin: &KeyPin,
        request_options: &RequestOptions,
        connection: &Connection,
    ) -> Result<Self> {
        let pinned = key_pin.load_key(Some(group))?;
        let requester_key = request_options.load_requester_key()?;
        let mut options = connection.build_options()?;
        (options.pinned_keys).extend(pinned.key.map(|key| (group.clone(), key)));
        Ok(Self {
            client: Client::new(options)?,
            group: group.clone(),
            request_options: request_options.clone(),
            requester: (pinned.group.map(|group| group.descriptor_hash)).zip(requester_key),
        })
    }

    pub fn create_request(&self, statement: Statement) -> SignRequest {
        let requester = (self.requester.as_ref()).map(|(hash, key)| (*hash, key));
        (self.request_options).create_request(self.group.clone(), statement, requester)
    }
}
