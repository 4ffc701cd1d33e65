//! The node's readiness, which all streams and watches share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::NodeInspector;

const READINESS_TTL: Duration = Duration::from_millis(250);

pub struct ReadinessCache {
    inspector: Arc<dyn NodeInspector>,
    /// The expiry time, whether the node was ready, and whether it was cut off.
    entry: Mutex<(Instant, bool, bool)>,
}

impl ReadinessCache {
    pub fn new(inspector: Arc<dyn NodeInspector>) -> Self {
        Self { inspector, entry: Mutex::new((Instant::now(), true, false)) }
    }

    pub fn is_ready(&self) -> bool {
        self.get_entry().1
    }

    pub fn is_cut_off(&self) -> bool {
        self.get_entry().2
    }

    fn get_entry(&self) -> (Instant, bool, bool) {
        let mut entry = self.entry.lock();
        if Instant::now() >= entry.0 {
            let is_ready = self.inspector.get_readiness().is_ok();
            *entry = (Instant::now() + READINESS_TTL, is_ready, !is_ready && self.inspector.is_cut_off());
        }
        *entry
    }
}
