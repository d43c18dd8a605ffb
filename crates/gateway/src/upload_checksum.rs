//! Adds `Content-MD5` to each upload, without which a bucket with Object Lock rejects it. `object_store`
//! offers only the `x-amz-checksum` headers, which some S3-compatible servers reject.

use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderValue, Method};
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};

#[derive(Debug)]
pub(crate) struct ChecksumConnector;

#[derive(Debug)]
struct ChecksumService(HttpClient);

impl HttpConnector for ChecksumConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(ChecksumService(client)))
    }
}

#[async_trait::async_trait]
impl HttpService for ChecksumService {
    /// The request is already signed, and Signature Version 4 need not cover this header.
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            let body = request.body().clone().collect().await?.to_bytes();
            let digest = HeaderValue::try_from(BASE64_STANDARD.encode(Md5::digest(body)));
            (request.headers_mut()).insert("content-md5", digest.expect("Base64 is printable"));
        }
        self.0.execute(request).await
    }
}
