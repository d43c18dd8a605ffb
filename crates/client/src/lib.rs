//! An asynchronous client for the gateways' HTTP API.
//!
//! Each call fails over from a silent gateway, retries with the same idempotency key, and honors
//! `Retry-After`. The signing calls return only signatures that verify under the group key. This
//! crate depends on `protocol`, `formats` and `frost`, never on a role or the store.
//!
//! - `http` sends one call, `failover` decides which gateway gets it, and `call_limits` bounds the
//!   calls in flight.
//! - `signing`, `batch` and `pipeline` sign one statement, a batch and a sequence of any length.
//! - `lookups`, `events`, `manifest`, `publishers`, `retention` and `history` have the other calls,
//!   and `responses` the bodies that they return.
//! - `job_identity` obtains and renews a CI job's ID token.
//!
//! ```no_run
//! # async fn sign_release() -> Result<(), Box<dyn std::error::Error>> {
//! use frostproof_client::{Client, ClientOptions, SignRequest, Statement};
//!
//! let client = Client::new(ClientOptions::new(["https://gateway-0.example"], Some("TOKEN")))?;
//! let statement = Statement::Dsse {
//!     payload_type: "application/vnd.in-toto+json".to_owned(),
//!     payload: std::fs::read("statement.json")?.into(),
//! };
//! let request = SignRequest::new("group-0".parse()?, statement);
//! let signed = client.sign(&request, std::time::Duration::from_secs(60)).await?;
//! println!("{}", signed.signature);
//! # Ok(())
//! # }
//! ```

mod batch;
mod call_limiter;
mod call_limits;
mod connections;
mod error;
mod events;
pub mod failover;
mod history;
mod http;
mod job_identity;
mod key_lookups;
mod lookups;
mod manifest;
mod operator;
mod options;
mod pipeline;
mod publishers;
mod request;
mod responses;
mod retention;
mod signing;
mod tls;
mod wait_queue;

use std::{collections::HashMap, sync::Mutex, time::Duration};

pub use error::{Error, Problem};
pub use events::{Event, EventPage};
pub use frostproof_protocol::{
    Hash, Name, Priority, PublicKey, RequestId, Signature, SigningKey, Statement,
};
pub use http::parse_retry_after;
pub use job_identity::JobIdentity;
pub use lookups::{RequestFilter, TokenLimits, TokenScope};
pub use manifest::{ManifestStatus, NodeSerial, PublicationOptions, Uploads};
pub use operator::OperatorIdentity;
pub use options::ClientOptions;
pub use publishers::Publisher;
pub use request::SignRequest;
pub use responses::*;
pub use retention::Retention;
pub use signing::SignedRequest;
use tokio::{sync::Semaphore, time::Instant};

/// Shares its connections between any number of concurrent calls, and bounds those in flight by
/// group. Wrap it in an `Arc` to use it from several tasks.
pub struct Client {
    gateways: http::Gateways,
    lookup_timeout: Duration,
    /// With the token that it binds to its deployment.
    operator: Option<(OperatorIdentity, String)>,
    /// The pinned keys, and the first key that a gateway reported for each other group.
    group_keys: Mutex<HashMap<Name, PublicKey>>,
    key_lookup_permits: Semaphore,
    /// The time of the last signature of a batch, or else of the client's creation.
    batch_signed_at: Mutex<Instant>,
}

impl Client {
    pub fn new(options: ClientOptions) -> Result<Self, Error> {
        Ok(Self {
            gateways: http::Gateways::new(&options)?,
            lookup_timeout: options.lookup_timeout,
            operator: options.operator_identity.zip(options.token),
            group_keys: Mutex::new(options.pinned_keys),
            key_lookup_permits: Semaphore::new(key_lookups::MAX_CONCURRENT_LOOKUPS),
            batch_signed_at: Mutex::new(Instant::now()),
        })
    }
}
