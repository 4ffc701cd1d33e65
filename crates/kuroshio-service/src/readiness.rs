//! The node's readiness, which all streams and watches share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::ServiceHost;

const READINESS_TTL: Duration = Duration::from_millis(250);

/// The node's view of itself, for `/readyz` and `/metrics`.
pub trait NodeInspector: Send + Sync {
    /// Returns the cause if the node is not ready to serve.
    fn get_readiness(&self) -> Result<(), String>;

    /// Returns whether neither the node nor any of its replicas is ready, so that its clients should use another node.
    fn is_cut_off(&self) -> bool;

    /// Returns the time that the SDKs add to this gateway's measured latency. They avoid one that is 20 ms slower than others.
    fn get_client_penalty_ms(&self) -> u32 {
        0
    }

    /// Returns the node's metrics in the Prometheus text format.
    fn render_metrics(&self) -> String;

    /// Returns only the metrics whose content `/readyz` publishes.
    fn render_health_metrics(&self) -> String;

    /// Returns whether the admin token gets a status or the metrics without a token lease, given the request's `proof`.
    fn permits_inspection(&self, proof: Option<&[u8]>) -> bool;

    /// Returns the random value that binds a proof of the node's key to this process.
    fn get_proof_nonce(&self) -> &str;
}

/// Asks a [`NodeInspector`] at most once per `READINESS_TTL`.
pub struct ReadinessCache {
    host: Arc<dyn ServiceHost>,
    inspector: Arc<dyn NodeInspector>,
    /// The expiry time, whether the node was ready, and whether it was cut off.
    entry: Mutex<(Instant, bool, bool)>,
}

impl ReadinessCache {
    /// Creates a cache whose entry has expired.
    pub fn new(host: Arc<dyn ServiceHost>, inspector: Arc<dyn NodeInspector>) -> Self {
        Self { inspector, entry: Mutex::new((host.read_time(), true, false)), host }
    }

    /// Returns the source of the readiness.
    pub fn get_inspector(&self) -> &dyn NodeInspector {
        &*self.inspector
    }

    /// See [`NodeInspector::get_readiness`].
    pub fn is_ready(&self) -> bool {
        self.get_entry().1
    }

    /// See [`NodeInspector::is_cut_off`].
    pub fn is_cut_off(&self) -> bool {
        self.get_entry().2
    }

    fn get_entry(&self) -> (Instant, bool, bool) {
        let mut entry = self.entry.lock();
        if self.host.read_time() >= entry.0 {
            let is_ready = self.inspector.get_readiness().is_ok();
            *entry =
                (self.host.read_time() + READINESS_TTL, is_ready, !is_ready && self.inspector.is_cut_off());
        }
        *entry
    }
}
