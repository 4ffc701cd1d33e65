//! The status page at `/status`. Its files are constants that hold no data: the script asks for a token, and
//! polls `GET /v1/cluster/status` with it.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

/// Permits only the page's own files, no form submission, and no conversion of a string to markup.
const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The path, the media type and the content of each file.
const FILES: [(&str, &str, &str); 3] = [
    ("/status", "text/html; charset=utf-8", include_str!("page.html")),
    ("/status/page.css", "text/css; charset=utf-8", include_str!("page.css")),
    ("/status/page.js", "text/javascript; charset=utf-8", include_str!("page.js")),
];

pub fn build_router() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, content)))
    })
}
