//! Managing trusted publishers, with the admin token.

use frostproof_protocol::{Claims, Hash, Name, PublicKey, PublisherRule};
use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Client, Error, http::Call};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publisher {
    /// The `token_id` of its requests.
    pub id: String,
    pub name: Name,
    /// `None` means all groups.
    pub groups: Option<Vec<Name>>,
    pub issuer: String,
    pub claims: Claims,
    pub authorization_seconds: u32,
    /// The key under which a manifest lists this publisher as a requester.
    pub requester_key: PublicKey,
    pub created_at_unix_ms: u64,
}

impl Publisher {
    pub fn get_rule(&self) -> PublisherRule {
        PublisherRule {
            issuer: self.issuer.clone(),
            claims: self.claims.clone(),
            authorization_seconds: self.authorization_seconds,
        }
    }
}

impl Client {
    /// `None` grants all groups. With gateways of release 0.4.0, a retry after a lost response can leave
    /// two equal publishers.
    pub async fn add_publisher(
        &self,
        name: &Name,
        groups: Option<&[Name]>,
        rule: &PublisherRule,
    ) -> Result<Publisher, Error> {
        let mut body = json!(rule);
        (body["name"], body["groups"]) = (json!(name), json!(groups));
        let call = Call::new(Method::POST, &["publishers"])
            .add_header("idempotency-key", &Hash(rand::random()).to_string())?
            .set_body(&body);
        let publisher: Publisher = self.execute_lookup(call).await?.parse_body()?;
        match publisher.requester_key == rule.compute_requester_key() {
            true => Ok(publisher),
            false => Err(Error::InvalidResponse(
                "requester_key is not that of the rule".to_owned(),
            )),
        }
    }

    pub async fn list_publishers(&self) -> Result<Vec<Publisher>, Error> {
        self.fetch_all_pages("publishers").await
    }

    /// Removes each publisher with this id or name, and returns them.
    pub async fn remove_publishers(&self, id_or_name: &str) -> Result<Vec<Publisher>, Error> {
        let mut publishers = self.list_publishers().await?;
        publishers.retain(|publisher| publisher.id == id_or_name || *publisher.name == *id_or_name);
        for publisher in &publishers {
            match self
                .execute_lookup(Call::new(Method::DELETE, &["publishers", &publisher.id]))
                .await
            {
                // The response to an earlier attempt was lost, or another call removed it.
                Err(Error::Rejected(problem)) if problem.code == "publisher_not_found" => {}
                result => drop(result?),
            }
        }
        Ok(publishers)
    }
}
