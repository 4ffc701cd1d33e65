//! Checks a gateway's connection after a timeout or a failure, and finds a replacement for it.
//!
//! A timeout may concern only one database, so the check requests `/readyz` on the connection itself. A URL can be a
//! load balancer, behind which a new connection reaches another node. A replacement repeats all open attempts, so it
//! requires a better result on the new connection.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tonic::codegen::http::StatusCode;

use crate::connection::{Connection, Link};
use crate::transport::{GatewayChannel, send_probe};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest timeout of a probe on an open connection. A new connection has twice the time, for its handshakes.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeResult {
    Response(StatusCode),
    /// The connection received nothing within the timeout.
    Silence,
    /// The connection is busy with a transfer, or has failed and opens again by itself.
    Inconclusive,
}

async fn probe_readiness(link: &Link, probe_timeout: Duration) -> ProbeResult {
    let read_count = link.get_read_count();
    match timeout(probe_timeout, send_probe(GatewayChannel::clone(&link.channel), "/readyz")).await {
        Ok(Ok(response)) => ProbeResult::Response(response.status()),
        Err(_) if link.get_read_count() == read_count => ProbeResult::Silence,
        _ => ProbeResult::Inconclusive,
    }
}

impl Connection {
    /// Runs the checks of `link` that the dispatcher requests, and repeats a failed one until it passes. Returns a new
    /// connection that should replace `link`.
    pub(crate) async fn find_replacement(&self, link: &Link) -> Link {
        let (shared, index) = (&self.shared, self.gateway_index);
        let check_signal = Arc::clone(shared.dispatcher.lock().get_check_signal(index));
        let probe_timeout = MIN_PROBE_TIMEOUT.max(self.attempt_timeout / 2);
        // An HTTP/2 proxy can pass the probe to another node than the stream.
        let is_stream_unhealthy =
            || shared.dispatcher.lock().is_stream_unhealthy(shared.read_clock_ms(), index);
        let is_failure = |result| {
            matches!(result, ProbeResult::Silence | ProbeResult::Response(StatusCode::SERVICE_UNAVAILABLE))
                || is_stream_unhealthy()
        };
        let mut has_failed = false;
        loop {
            if !has_failed {
                check_signal.notified().await;
            }
            let read_count = link.get_read_count();
            let result = probe_readiness(link, probe_timeout).await;
            has_failed = is_failure(result);
            shared.dispatcher.lock().record_check(index, has_failed);
            if has_failed {
                let new_link = self.create_link();
                if let ProbeResult::Response(status) = probe_readiness(&new_link, probe_timeout * 2).await {
                    // Both connections may lead to one node that has recovered since the first probe.
                    let is_better = if result == ProbeResult::Silence {
                        link.get_read_count() == read_count
                    } else {
                        status == StatusCode::OK && is_failure(probe_readiness(link, probe_timeout).await)
                    };
                    if is_better {
                        shared.dispatcher.lock().record_check(index, false);
                        return new_link;
                    }
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}
