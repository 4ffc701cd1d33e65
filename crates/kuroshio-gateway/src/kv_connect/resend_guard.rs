//! Refuses a write without a request id wherever it could apply twice.
//!
//! The rules of [`super::write`] hold only for a client that is known not to re-send, on a connection that no HTTP
//! proxy terminates: a proxy acknowledges the PING itself, and its own 502 makes every stock client re-send. Many
//! proxies add no header, so a request must have the signature that such a client has on a direct connection. A proxy
//! could reproduce that, so the operator must also declare that there is none. `journal/decisions/kv-resend-guard.md` has the
//! recorded signatures.

use axum::extract::Request;
use axum::http::Version;
use axum::http::header::{CONNECTION, USER_AGENT};
use kuroshio_proto::InvalidRequest;

use crate::connection::ClientSettings;

/// The prefixes of the header names that HTTP proxies add. Other additional headers, as for tracing, are accepted.
const PROXY_HEADER_PREFIXES: [&str; 7] =
    ["forwarded", "via", "x-forwarded-", "x-real-ip", "x-envoy-", "l5d-", "cdn-loop"];

// The identifiers of HTTP/2 settings: RFC 9113, 6.5.2.
const ENABLE_PUSH: u16 = 0x2;
const INITIAL_WINDOW_SIZE: u16 = 0x4;
const MAX_FRAME_SIZE: u16 = 0x5;

/// The clients from which KV Connect accepts a write without a request id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KvWritePolicy {
    /// None, because an HTTP proxy may be in front of the node.
    RequireRequestId,
    /// Those that are recognized as directly connected and as not re-sending.
    AllowDirectClients,
}

impl KvWritePolicy {
    /// Returns the refusal that `request` gets if its write has no request id.
    pub(super) fn check_write_without_id(self, request: &Request) -> Result<(), ResendRisk> {
        match self {
            _ if !is_direct_client(request) => Err(ResendRisk::UnrecognizedClient),
            Self::AllowDirectClients => Ok(()),
            Self::RequireRequestId => Err(ResendRisk::UndeclaredPath),
        }
    }
}

/// The reason that a write could be re-sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ResendRisk {
    UnrecognizedClient,
    UndeclaredPath,
}

impl From<ResendRisk> for InvalidRequest {
    fn from(risk: ResendRisk) -> Self {
        let (cause, remedy) = match risk {
            ResendRisk::UnrecognizedClient => (
                "it came through an HTTP proxy or from a client that may re-send it",
                "use Deno.openKv, or @deno/kv on Node.js or Bun 1.4 or later, and connect directly or through a TCP \
                 load balancer to nodes that have no_http_proxy = true",
            ),
            ResendRisk::UndeclaredPath => (
                "an HTTP proxy may be in front of this node",
                "connect directly or through a TCP load balancer, and declare that with no_http_proxy = true in \
                 every node.toml, or under [config] in the plan of a new cluster",
            ),
        };
        Self::new(format!(
            "the write was refused and had no effect: it has no request id and could apply twice, because {cause}. \
             Either add .check({{ key: [\"$request_id\", ID], versionstamp: null }}) with a new UUIDv7 to the atomic \
             operation, or {remedy}"
        ))
    }
}

/// Returns whether `request` has the signature of a client that never re-sends a submitted write. Each signature has
/// a part that a proxy does not forward: the HTTP/2 settings, or the `Connection` header and its position.
fn is_direct_client(request: &Request) -> bool {
    let headers = request.headers();
    // A `HeaderMap` from which nothing was removed iterates in the order of insertion.
    let names: Vec<&str> = headers.keys().map(|name| name.as_str()).collect();
    if names.iter().any(|name| PROXY_HEADER_PREFIXES.iter().any(|prefix| name.starts_with(prefix))) {
        return false;
    }
    let get_header = |name| headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let user_agent = get_header(USER_AGENT);
    let (runtime, runtime_version) = user_agent.split_once('/').unwrap_or((user_agent, ""));
    match request.extensions().get::<ClientSettings>() {
        Some(settings) => match (runtime, settings.get_entries(), &names[..]) {
            // Deno's `fetch`, which npm's client uses there, re-sends. It differs by `accept-language`.
            (
                "Deno",
                [(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, 2_097_152), (MAX_FRAME_SIZE, _), ..],
                ["authorization", .., "content-length"],
            ) => !names.contains(&"accept-language"),
            (
                "node",
                [(ENABLE_PUSH, 0), (INITIAL_WINDOW_SIZE, _)],
                ["authorization", .., "content-length"],
            ) => true,
            _ => false,
        },
        None if request.version() != Version::HTTP_11 || get_header(CONNECTION) != "keep-alive" => false,
        None => match (runtime, &names[..]) {
            ("node" | "undici", ["host", "connection", .., "content-length"]) => true,
            ("Bun", ["authorization", .., "connection", "user-agent", _, "host", _, "content-length"]) => {
                // Earlier versions re-send a POST when a reused connection closes.
                let numbers = runtime_version.split('.').map_while(|number| number.parse::<u32>().ok());
                numbers.ge([1, 4])
            }
            _ => false,
        },
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    const DENO_SETTINGS: &[(u16, u32)] = &[(2, 0), (4, 2_097_152), (5, 16_384), (6, 262_144)];
    const DENO_HEADERS: &str =
        "authorization x-denokv-version user-agent accept accept-encoding content-length";
    const NODE_HEADERS: &str = "authorization x-denokv-version accept-language user-agent content-length";
    const BUN_HEADERS: &str =
        "authorization connection user-agent accept host accept-encoding content-length";

    /// Builds an HTTP/2 request if `settings` has entries, and otherwise an HTTP/1.1 request.
    fn build_request(user_agent: &str, settings: &[(u16, u32)], header_names: &str) -> Request {
        let builder = match settings {
            [] => Request::builder(),
            _ => Request::builder()
                .version(Version::HTTP_2)
                .extension(ClientSettings::from_iter(settings.to_vec())),
        };
        let builder = header_names.split(' ').fold(builder, |builder, name| match name {
            "user-agent" => builder.header(name, user_agent),
            "connection" => builder.header(name, "keep-alive"),
            _ => builder.header(name, "1"),
        });
        builder.body(Body::empty()).unwrap()
    }

    #[test]
    fn only_direct_clients_that_do_not_resend_are_recognized() {
        let old_deno_settings = &DENO_SETTINGS[..3];
        let node_http1_headers = &format!("host connection {NODE_HEADERS}");
        for (user_agent, settings, header_names, is_expected) in [
            ("Deno/2.9.10", DENO_SETTINGS, DENO_HEADERS, true),
            ("Deno/1.41.0", old_deno_settings, DENO_HEADERS, true),
            ("node", &[], node_http1_headers, true),
            ("node", &[], &format!("host connection traceparent {NODE_HEADERS}"), true),
            ("node", &[(2, 0), (4, 262_144)], NODE_HEADERS, true),
            ("Bun/1.4.0", &[], BUN_HEADERS, true),
            ("Bun/1.10.2", &[], BUN_HEADERS, true),
            ("Bun/1.3.9", &[], BUN_HEADERS, false),
            ("Bun", &[], BUN_HEADERS, false),
            // npm's client on Deno, over TLS.
            ("Deno/1.41.0", old_deno_settings, NODE_HEADERS, false),
            // HAProxy preserves the order of the headers.
            ("Deno/2.9.10", &[(2, 0), (8, 1), (3, 100)], DENO_HEADERS, false),
            ("node", &[(2, 0), (8, 1), (3, 100)], NODE_HEADERS, false),
            ("node", &[], &format!("host {NODE_HEADERS}"), false),
            // nginx that is configured to forward `Host` and `Connection`.
            ("node", &[], "host connection content-length authorization user-agent", false),
            ("Deno/2.9.10", &[], node_http1_headers, false),
            ("node", &[], &format!("host connection x-forwarded-for {NODE_HEADERS}"), false),
            ("curl/8.0.0", &[], node_http1_headers, false),
        ] {
            let request = build_request(user_agent, settings, header_names);
            assert_eq!(is_direct_client(&request), is_expected, "{user_agent} {settings:?} {header_names}");
        }
    }
}
