//! The read-only web console: the files in `static/`, which are embedded in the binary.
//!
//! The page reads everything from the HTTP API with the operator's token, so these routes need no
//! authentication and no state. This crate depends on no other crate of the workspace.

use axum::{Router, http::header, response::Redirect, routing::get};

/// Allows only this origin's files and API. Trusted Types turn any use of an HTML sink into an
/// error, and `form-action` keeps the token out of a URL even if the script fails to load.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_files {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../static/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = embed_files![
    "index.html",
    "console.css",
    "icon.svg",
    "api.js",
    "dom.js",
    "errors.js",
    "evidence.js",
    "groups.js",
    "main.js",
    "overview.js",
    "request.js",
    "requests.js",
    "route.js",
    "stale_groups.js",
    "state.js",
];

/// Serves the console under `/console/`. Redirects are relative, for a proxy with a path prefix.
pub fn build_router() -> Router {
    let redirect = get(Redirect::temporary("console/"));
    let mut router = Router::new()
        .route("/", redirect.clone())
        .route("/console", redirect);
    for &(name, content) in FILES {
        let headers = [
            (header::CONTENT_TYPE, get_content_type(name)),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/console/{}", name.trim_end_matches("index.html"));
        router = router.route(&path, get((headers, content)));
    }
    router
}

fn get_content_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => unreachable!("the embedded file {name} has no content type"),
    }
}
