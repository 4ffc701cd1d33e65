//! What a node has measured about its own speed. Its replicas report that to their leaders.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

/// A disk is slower than another if its syncs take this multiple of the other's time, plus the margin.
const SLOW_SYNC_FACTOR: u64 = 3;
const SLOW_SYNC_MARGIN_US: u64 = 20_000;
const STARVED_DELAY_US: u32 = 20_000;

/// Whether the CPU or the network of a node delays its messages more than those of its region's other nodes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    /// It does not.
    #[default]
    Absent,
    /// It did recently, so the node should get a leadership only from a starved node.
    Recent,
    /// It does, so the node should also transfer its leaderships.
    Current,
}

/// The speed of one node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpeed {
    /// The state of its CPU and network.
    pub slowness: Slowness,
    /// The mean delay of its queries to the region's other nodes, over about the last half second.
    pub delay_us: u32,
    /// The lowest value of `delay_us` in the last second, which a single pause does not raise.
    pub sustained_delay_us: u32,
    /// The duration that the recent syncs of its log have reached, if there were any.
    pub sync_us: Option<u32>,
}

impl NodeSpeed {
    /// Returns whether the node is slow, and late throughout rather than in bursts.
    pub fn is_starved(&self) -> bool {
        self.slowness == Slowness::Current && self.sustained_delay_us >= STARVED_DELAY_US
    }

    /// Returns whether syncs of `sync_us` indicate a slow disk beside one whose syncs take `other_sync_us`.
    pub fn is_sync_slow(sync_us: Option<u32>, other_sync_us: Option<u32>) -> bool {
        sync_us.zip(other_sync_us).is_some_and(|(sync_us, other_us)| {
            u64::from(sync_us) >= SLOW_SYNC_FACTOR * u64::from(other_us) + SLOW_SYNC_MARGIN_US
        })
    }
}

/// The latest [`NodeSpeed`], which the host writes and all its replicas read.
#[derive(Default)]
pub struct SharedNodeSpeed(Mutex<NodeSpeed>);

impl SharedNodeSpeed {
    /// Returns the value.
    pub fn get_speed(&self) -> NodeSpeed {
        *self.0.lock().expect("no holder of the lock panics")
    }

    /// Sets the value, and returns the previous one.
    pub fn replace_speed(&self, speed: NodeSpeed) -> NodeSpeed {
        std::mem::replace(&mut self.0.lock().expect("no holder of the lock panics"), speed)
    }
}
