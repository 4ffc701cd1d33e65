//! The first phase of a graceful stop: the node reports that it is not ready, its leaders hand over, and its shards
//! remove the dead members for which its next start would wait. Other regions stop using it as an ingress. It serves clients meanwhile.
//! The gateway then finishes the requests in flight, and the process ends.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use kuroshio_core::ShardInput;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// The time for which a stopping node waits for other nodes to take over its shards and to remove dead members.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);
/// The time for which it waits while no voter could take over, as when the whole cluster stops.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(250);
/// The time beyond the round trip in which the last relayed requests commit, and the copies of their results are sent.
const RELAY_MARGIN: Duration = Duration::from_millis(150);
const MAX_RELAY_RTT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Installs handlers for SIGINT and SIGTERM, and returns a future that completes on either signal.
pub fn listen_for_stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

impl Node {
    pub(crate) async fn prepare_stop(&self) {
        tracing::info!("stopping");
        let start_time = Instant::now();
        self.is_stopping.store(true, Ordering::SeqCst);
        self.broadcast_shard_input(|| ShardInput::Call(Box::new(|replica, now| replica.begin_handover(now))));
        sleep(Duration::from_millis(self.config.stop_delay_ms.into())).await;
        tokio::join!(self.wait_for_handovers(start_time), self.drain_relayed_requests());
    }

    /// A request that arrives after the end of the process would need at least one more round trip.
    async fn drain_relayed_requests(&self) {
        let mut links = self.get_transport().list_links();
        links.retain(|(peer, link)| link.is_connected && peer.get_region() != self.id.get_region());
        if let Some(rtt) = links.iter().map(|(_, link)| link.rtt).max() {
            self.update_core(|core, now, outputs| {
                core.announce_stop(now, links.iter().map(|&(peer, _)| peer), outputs)
            });
            sleep(rtt.min(MAX_RELAY_RTT) + RELAY_MARGIN).await;
        }
    }

    async fn wait_for_handovers(&self, start_time: Instant) {
        let mut successor_time = start_time;
        loop {
            let mut reports = self.core.list_shard_reports();
            reports.retain(|_, report| {
                let is_leader = report.status.leader == Some(self.id) && report.status.voters.len() > 1;
                is_leader || !report.status.can_stop
            });
            if reports.is_empty() {
                return;
            }
            if reports.values().any(|report| report.status.has_successor || !report.status.can_stop) {
                successor_time = Instant::now();
            }
            if start_time.elapsed() >= HANDOVER_TIMEOUT || successor_time.elapsed() >= SUCCESSOR_TIMEOUT {
                let shards: Vec<_> = reports.keys().map(ToString::to_string).collect();
                return tracing::warn!(shards = shards.join(","), "stopping without a complete handover");
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
