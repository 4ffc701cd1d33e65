//! Faults that a test injects into a running node, if `testing.allow_fault_injection` is set.

use std::cell::Cell;
use std::time::{Duration, Instant};

use kuroshio_core::ShardInput;
use kuroshio_proto::InvalidRequest;
use serde::{Deserialize, Serialize};

use crate::node::Node;

/// A delay that outlasts any test.
const PERMANENT_DELAY: Duration = Duration::from_secs(24 * 3600);

/// A stage of the commit pipeline that can be made to fail. Its failure ends the epoch of each leader on the node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The sequencers fail once. The node can be elected again.
    Sequencer,
    /// The writer fails and stays down: the node completes no fsync, so other nodes must take over.
    Writer,
}

/// The body of `PUT /v1/node/faults`. It replaces all earlier faults, so `{}` heals the node.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The names of the nodes that receive nothing from this one.
    pub blocked_peers: Vec<String>,
    /// The time by which every message to another node is late.
    pub send_delay_ms: u16,
    /// The time added to every log fsync, beyond `testing.fsync_delay_ms`.
    pub fsync_stall_ms: u32,
    /// The error of the system's wall clock.
    pub clock_offset_ms: i64,
    /// Whether the node takes the wall clock's time once, as at a start.
    pub resets_time: bool,
    /// Whether the node's current leaders keep evaluated batches instead of proposing them, so that speculated
    /// bundles accumulate.
    pub is_writer_paused: bool,
    /// The stage that fails.
    pub failed_stage: Option<Stage>,
    /// Whether every event loop blocks for good, as in a deadlock. The request may get no reply.
    pub blocks_event_loops: bool,
    /// Whether the loop of one shard blocks permanently.
    pub blocks_shard_loop: bool,
    /// The time for which the next turn of one shard computes.
    pub busy_turn_ms: u16,
}

impl Node {
    pub(crate) fn inject_faults(&self, faults: &Faults) -> Result<(), InvalidRequest> {
        if !self.config.testing.allow_fault_injection {
            return Err(InvalidRequest::new("testing.allow_fault_injection is false, expected true"));
        }
        let blocked_peers = self.find_nodes("blocked_peers", &faults.blocked_peers)?;
        tracing::warn!(?faults, "injecting faults");
        self.get_transport().set_blocked_peers(blocked_peers.into_iter().collect());
        self.get_transport().set_send_delay(Duration::from_millis(faults.send_delay_ms.into()));
        let Faults { is_writer_paused, failed_stage, .. } = *faults;
        let fsync_stall = match failed_stage {
            Some(Stage::Writer) => PERMANENT_DELAY,
            _ => Duration::from_millis(faults.fsync_stall_ms.into()),
        };
        self.log_writer.set_fsync_delay(self.config.testing.get_fsync_delay() + fsync_stall);
        let blocks_next_shard = Cell::new(faults.blocks_shard_loop);
        let busy_turn_duration = Cell::new(Duration::from_millis(faults.busy_turn_ms.into()));
        self.broadcast_shard_input(|| {
            let busy_duration = busy_turn_duration.take();
            let blocks_shard = blocks_next_shard.take();
            ShardInput::Call(Box::new(move |replica, now| {
                if blocks_shard {
                    std::thread::sleep(PERMANENT_DELAY);
                }
                let start_time = Instant::now();
                while start_time.elapsed() < busy_duration {
                    std::hint::spin_loop();
                }
                replica.set_writer_paused(is_writer_paused);
                if failed_stage.is_some() {
                    replica.abort_epoch(now);
                }
            }))
        });
        self.clock.inject_wall_offset(faults.clock_offset_ms, faults.resets_time);
        if faults.blocks_event_loops {
            // From another thread, the tasks enter the queue that all event loops share.
            let (runtime, loop_count) =
                (tokio::runtime::Handle::current(), self.config.worker_thread_count.get());
            std::thread::spawn(move || {
                for _ in 0..loop_count {
                    runtime.spawn(async { std::thread::sleep(PERMANENT_DELAY) });
                }
            });
        }
        Ok(())
    }
}
