//! Bounds the responses that `object_store` reads whole: all but an object, whose reader knows its size.

use http::Method;
use http_body_util::{BodyExt, Limited};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};

/// An error's body becomes part of a log line.
const MAX_MESSAGE_BYTES: usize = 256 << 10;
/// A page has up to 1,000 names of up to 1,024 bytes, which XML can escape with six bytes each.
const MAX_LISTING_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub(crate) struct LimitedConnector<C>(pub C);

#[derive(Debug)]
struct LimitedService(HttpClient);

impl<C: HttpConnector> HttpConnector for LimitedConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(LimitedService(self.0.connect(options)?)))
    }
}

#[async_trait::async_trait]
impl HttpService for LimitedService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method() == Method::GET;
        let is_listing = (request.uri().query()).is_some_and(|query| query.contains("list-type="));
        let response = self.0.execute(request).await?;
        let max_bytes = match (is_read && response.status().is_success(), is_listing) {
            (true, false) => return Ok(response),
            (true, true) => MAX_LISTING_BYTES,
            (false, _) => MAX_MESSAGE_BYTES,
        };
        let convert_error = |error: Box<dyn std::error::Error + Send + Sync>| {
            (error.downcast().map(|error| *error))
                .unwrap_or_else(|error| HttpError::new_boxed(HttpErrorKind::Decode, error))
        };
        Ok(response.map(|body| {
            HttpResponseBody::new(Limited::new(body, max_bytes).map_err(convert_error))
        }))
    }
}
