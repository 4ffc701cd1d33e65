//! Faults that a test injects into a running node, if `testing.allow_fault_injection` is set.

use std::time::Duration;

use kuroshio_proto::InvalidRequest;
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// The body of `PUT /v1/node/faults`. It replaces all earlier faults, so `{}` heals the node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The names of the nodes that receive nothing from this one.
    pub blocked_peers: Vec<String>,
    /// The time added to every log fsync, beyond `testing.fsync_delay_ms`.
    pub fsync_stall_ms: u32,
    /// The error of the wall clock.
    pub clock_offset_ms: i64,
}

impl Node {
    pub(crate) fn inject_faults(&self, faults: &Faults) -> Result<(), InvalidRequest> {
        if !self.config.testing.allow_fault_injection {
            return Err(InvalidRequest::new("testing.allow_fault_injection is false, expected true"));
        }
        let blocked_peers = self.find_nodes("blocked_peers", &faults.blocked_peers)?;
        tracing::warn!(?faults, "injecting faults");
        self.get_transport().set_blocked_peers(blocked_peers.into_iter().collect());
        let fsync_stall = Duration::from_millis(faults.fsync_stall_ms.into());
        self.log_writer.set_fsync_delay(self.config.testing.get_fsync_delay() + fsync_stall);
        self.clock.set_wall_offset_ms(faults.clock_offset_ms);
        Ok(())
    }
}
