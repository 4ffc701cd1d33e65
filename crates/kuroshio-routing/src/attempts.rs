//! The transmissions of one request, by next hop.

use kuroshio_proto::NodeId;
use smallvec::SmallVec;

/// The receiver of a transmission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Hop {
    /// The node's replica answers the request itself.
    Replica(NodeId),
    /// The node's router passes the request on. It is an ingress, a member of the shard or a node on a detour.
    Relay(NodeId),
}

impl Hop {
    pub fn get_node(self) -> NodeId {
        let (Self::Replica(node) | Self::Relay(node)) = self;
        node
    }
}

/// All transmissions through one hop, so the length of the list does not grow with retransmissions.
struct Attempt {
    hop: Hop,
    /// The time since which the request has waited for this hop without interruption.
    start_us: u64,
    /// The transmissions to the current shard.
    send_count: u32,
    /// The transmissions, to any shard, that may take effect. `Moved` or a refusal settles one. `NotLeader` does not, because the
    /// entry of a deposed leader can still commit.
    unsettled_count: u32,
    /// Whether a hedge has followed it, and its result is still awaited.
    is_hedged: bool,
    /// The time of the latest transmission, if a timeout has caused it.
    retry_us: Option<u64>,
}

/// The attempts of a request. The last one has the latest transmission.
#[derive(Default)]
pub(crate) struct Attempts(SmallVec<[Attempt; 1]>);

impl Attempts {
    pub fn record_transmission(&mut self, now_us: u64, hop: Hop) {
        let index = self.0.iter().position(|attempt| attempt.hop == hop);
        let mut attempt = match index {
            Some(index) => self.0.remove(index),
            None => Attempt {
                hop,
                start_us: now_us,
                send_count: 0,
                unsettled_count: 0,
                is_hedged: false,
                retry_us: None,
            },
        };
        if index != Some(self.0.len()) || attempt.unsettled_count == 0 {
            attempt.start_us = now_us;
        }
        attempt.send_count += 1;
        attempt.unsettled_count += 1;
        (attempt.is_hedged, attempt.retry_us) = (false, None);
        self.0.push(attempt);
    }

    /// Records that a timeout has caused the latest transmission.
    pub fn mark_latest_retried(&mut self, now_us: u64) {
        self.0.last_mut().expect("only a request that was sent has a timeout").retry_us = Some(now_us);
    }

    /// Returns the time of the latest transmission through `hop`, if a timeout has caused it.
    pub fn get_retry_us(&self, hop: Hop) -> Option<u64> {
        self.0.iter().find(|attempt| attempt.hop == hop)?.retry_us
    }

    pub fn mark_latest_hedged(&mut self) {
        self.0.last_mut().expect("only a request that was sent is hedged").is_hedged = true;
    }

    /// Records that a hedged attempt through `node` has its result.
    pub fn finish_hedged_attempt(&mut self, node: NodeId) {
        self.0.iter_mut().for_each(|attempt| attempt.is_hedged &= attempt.hop.get_node() != node);
    }

    /// Makes a hedged attempt whose node `may_answer` the latest one again, and returns its hop.
    pub fn resume_hedged_attempt(&mut self, may_answer: impl Fn(NodeId) -> bool) -> Option<Hop> {
        let index =
            self.0.iter().rposition(|attempt| attempt.is_hedged && may_answer(attempt.hop.get_node()))?;
        self.0[index].is_hedged = false;
        self.0[index..].rotate_left(1);
        self.0.last().map(|attempt| attempt.hop)
    }

    /// Records that one transmission to `node` has no effect.
    pub fn settle_transmission(&mut self, node: NodeId) {
        let is_open = |attempt: &&mut Attempt| attempt.hop.get_node() == node && attempt.unsettled_count > 0;
        if let Some(attempt) = self.0.iter_mut().find(is_open) {
            attempt.unsettled_count -= 1;
        }
    }

    /// Records that the request is now addressed to another shard.
    pub fn reset_send_counts(&mut self) {
        self.0.iter_mut().for_each(|attempt| attempt.send_count = 0);
    }

    pub fn may_take_effect(&self) -> bool {
        self.0.iter().any(|attempt| attempt.unsettled_count > 0)
    }

    /// Returns the number of transmissions to the current shard.
    pub fn count_transmissions(&self) -> u32 {
        self.0.iter().map(|attempt| attempt.send_count).sum()
    }

    pub fn count_transmissions_through(&self, hop: Hop) -> u32 {
        self.0.iter().find(|attempt| attempt.hop == hop).map_or(0, |attempt| attempt.send_count)
    }

    /// Returns the time since which the request has waited for its latest hop.
    pub fn get_latest_start_us(&self) -> Option<u64> {
        self.0.last().map(|attempt| attempt.start_us)
    }

    /// Returns the time since which the request has waited for `hop`.
    pub fn get_start_us(&self, hop: Hop) -> Option<u64> {
        self.0.iter().find(|attempt| attempt.hop == hop).map(|attempt| attempt.start_us)
    }

    /// Returns the time of the first transmission, if all but the hedges went through `hop` and none was refused. Only then does
    /// the time of a result measure that hop, including its losses.
    pub fn get_sole_start_us(&self, hop: Hop) -> Option<u64> {
        let attempt = self.0.first().filter(|attempt| attempt.is_hedged || self.0.len() == 1)?;
        (attempt.hop == hop && attempt.send_count == attempt.unsettled_count).then_some(attempt.start_us)
    }
}
