//! The virtual network. A message takes half the round trip between its regions, plus a random delay, and may be
//! lost, duplicated or held. A node with a capped link also queues its messages, by receiver and priority. The priorities
//! that share a connection share its rate, and a message waits only for those of its own and of higher priorities.
//! Between regions, large and bulk messages use a stream, which never drops them and which other messages overtake.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kuroshio_catalog::RegionSpec;
use kuroshio_core::LinkState;
use kuroshio_proto::NodeId;
use kuroshio_proto::RegionId;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_replica::MessagePriority;
use rand::Rng;

use crate::RarePath;
use crate::environment::Environment;
use crate::event::Event;
use crate::random::Draw;

const MIN_DELAY_US: u64 = 50;
/// The range of the delay of a late message. It exceeds every timeout of the replicas and the routers.
const LATE_DELAY_US: std::ops::RangeInclusive<u64> = 10_000..=8_000_000;
/// The time to send a queue beyond which it drops messages, on two kinds of link.
pub(crate) const LONG_QUEUE: Duration = Duration::from_secs(3);
pub(crate) const SHORT_QUEUE: Duration = Duration::from_millis(20);
/// The time to send a queue at which a link's allowance is used up, and at which the link is congested.
const TARGET_BACKLOG_US: u64 = 40_000;
const CONGESTED_BACKLOG_US: u64 = 120_000;

/// The priorities that share a connection.
const PRIMARY_PRIORITIES: [MessagePriority; 3] =
    [MessagePriority::Control, MessagePriority::Replication, MessagePriority::Normal];

/// The quality of every link.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct NetworkConditions {
    /// The probability that a message is lost.
    pub loss_probability: f64,
    /// The probability that a message is sent twice.
    pub duplication_probability: f64,
    /// The probability that a message is late by up to several seconds.
    pub late_probability: f64,
    /// The bound of the random delay of every message, which reorders those that are closer together.
    pub jitter_us: u64,
}

/// What a disrupted link does with the messages in one direction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    /// It loses them.
    Drop,
    /// It delivers them when it is restored, as a TCP connection does after a short outage.
    Hold,
    /// It loses this percentage of them.
    DropPercent(u32),
    /// It delivers them late.
    Delay(Duration),
}

/// The connections from a node whose rate is limited.
struct CappedLink {
    bytes_per_s: u64,
    /// The time to send a queue beyond which it drops messages.
    max_queue_us: u64,
    /// The time at which each queue has been sent.
    idle_times_us: BTreeMap<(NodeId, MessagePriority), u64>,
    stream_idle_times_us: BTreeMap<(NodeId, MessagePriority), u64>,
}

pub(crate) struct Network {
    pub conditions: NetworkConditions,
    one_way_us: Vec<Vec<u64>>,
    /// By sender and receiver, with the held messages.
    disrupted_links: BTreeMap<(NodeId, NodeId), (LinkFault, Vec<Bytes>)>,
    capped_links: BTreeMap<NodeId, CappedLink>,
    /// The nodes that have a process.
    pub running_nodes: BTreeSet<NodeId>,
}

impl Network {
    pub fn new(regions: &[RegionSpec], conditions: NetworkConditions) -> Self {
        let (one_way_us, disrupted_links, capped_links, running_nodes) = Default::default();
        let mut network = Self { conditions, one_way_us, disrupted_links, capped_links, running_nodes };
        network.set_regions(&(0..).map(RegionId).zip(regions.iter().cloned()).collect());
        network
    }

    pub fn set_regions(&mut self, regions: &BTreeMap<RegionId, RegionSpec>) {
        let id_count = regions.keys().last().map_or(0, |id| usize::from(id.0) + 1);
        self.one_way_us = vec![vec![0; id_count]; id_count];
        for (from, region) in regions {
            for (to, rtt_ms) in regions.keys().zip(&region.rtt_ms) {
                self.one_way_us[usize::from(from.0)][usize::from(to.0)] = (rtt_ms * 500.0) as u64;
            }
        }
    }

    pub fn set_link_rate(&mut self, from: NodeId, bytes_per_s: Option<u64>, max_queue: Duration) {
        match bytes_per_s {
            Some(bytes_per_s) => {
                let (idle_times_us, stream_idle_times_us) = Default::default();
                let max_queue_us = max_queue.as_micros() as u64;
                self.capped_links.insert(
                    from,
                    CappedLink { bytes_per_s, max_queue_us, idle_times_us, stream_idle_times_us },
                )
            }
            None => self.capped_links.remove(&from),
        };
    }

    pub fn disrupt_link(&mut self, from: NodeId, to: NodeId, fault: LinkFault) {
        self.disrupted_links.entry((from, to)).or_insert((fault, Vec::new())).0 = fault;
    }

    pub fn list_disrupted_links(&self) -> Vec<(NodeId, NodeId)> {
        self.disrupted_links.keys().copied().collect()
    }

    /// Returns the other running nodes whose links to and from `node` are intact.
    pub fn list_connected_peers(&self, node: NodeId) -> Vec<NodeId> {
        let is_intact =
            |peer| [(node, peer), (peer, node)].iter().all(|link| !self.disrupted_links.contains_key(link));
        self.running_nodes.iter().copied().filter(|&peer| peer != node && is_intact(peer)).collect()
    }

    pub fn get_one_way_us(&self, from: NodeId, to: NodeId) -> u64 {
        self.one_way_us[usize::from(from.get_region().0)][usize::from(to.get_region().0)] + MIN_DELAY_US
    }
}

impl Environment {
    /// Returns what the transport of `from` would report. It measures only the links between regions.
    pub fn list_link_states(&self, from: NodeId) -> Vec<LinkState> {
        let build_state = |peer| {
            let rtt_us = 2 * self.network.get_one_way_us(from, peer);
            let Some(link) = self.network.capped_links.get(&from) else {
                return LinkState { peer, rtt_us, is_congested: false, allowance_bytes: None };
            };
            let idle_us = link.idle_times_us.get(&(peer, MessagePriority::Normal));
            let backlog_us = idle_us.map_or(0, |idle_us| idle_us.saturating_sub(self.time_us));
            let allowance_bytes = TARGET_BACKLOG_US.saturating_sub(backlog_us) * link.bytes_per_s / 1_000_000;
            LinkState {
                peer,
                rtt_us,
                is_congested: backlog_us > CONGESTED_BACKLOG_US,
                allowance_bytes: Some(allowance_bytes as usize),
            }
        };
        let peers = self.spec.nodes.iter().map(|node| node.id);
        peers.filter(|peer| peer.get_region() != from.get_region()).map(build_state).collect()
    }

    pub fn send_message(&mut self, from: NodeId, to: NodeId, priority: MessagePriority, message: Bytes) {
        let fault_delay_us = match self.network.disrupted_links.get_mut(&(from, to)) {
            Some((LinkFault::Drop, _)) => return,
            Some((LinkFault::Hold, held_messages)) => return held_messages.push(message),
            Some((LinkFault::DropPercent(percent), _)) if self.random.random_ratio(*percent, 100) => return,
            Some((LinkFault::Delay(delay), _)) => delay.as_micros() as u64,
            Some((LinkFault::DropPercent(_), _)) | None => 0,
        };
        let mut queue_us = 0;
        if let Some(link) = self.network.capped_links.get_mut(&from) {
            let is_streamed = from.get_region() != to.get_region()
                && (priority == MessagePriority::Bulk || message.len() > SMALL_RESULT_BYTES);
            let idle_times_us =
                if is_streamed { &mut link.stream_idle_times_us } else { &mut link.idle_times_us };
            let idle_us = idle_times_us.entry((to, priority)).or_default();
            if !is_streamed && *idle_us > self.time_us + link.max_queue_us {
                return;
            }
            let transfer_us = message.len() as u64 * 1_000_000 / link.bytes_per_s;
            *idle_us = self.time_us.max(*idle_us) + transfer_us;
            queue_us = *idle_us - self.time_us;
            for lower_priority in
                PRIMARY_PRIORITIES.into_iter().filter(|&other| !is_streamed && other > priority)
            {
                let idle_us = link.idle_times_us.entry((to, lower_priority)).or_default();
                *idle_us = self.time_us.max(*idle_us) + transfer_us;
                if *idle_us > self.time_us + queue_us {
                    self.coverage.record_path(RarePath::BacklogOvertaken);
                }
            }
        }
        if self.random.random_bool(self.network.conditions.duplication_probability) {
            self.handle.record_duplicate();
            self.transmit_copy(from, to, queue_us + fault_delay_us, message.clone());
        }
        self.transmit_copy(from, to, queue_us + fault_delay_us, message);
    }

    /// Returns the one-way delay of a liveness probe or its answer, which waits in no queue, or `None` if it is lost.
    pub fn draw_probe_delay_us(&mut self, from: NodeId, to: NodeId) -> Option<u64> {
        let fault_delay_us = match self.network.disrupted_links.get(&(from, to)) {
            Some((LinkFault::Delay(delay), _)) => delay.as_micros() as u64,
            Some(_) => return None,
            None => 0,
        };
        (!self.random.random_bool(self.network.conditions.loss_probability))
            .then(|| self.network.get_one_way_us(from, to) + fault_delay_us)
    }

    pub fn restore_link(&mut self, from: NodeId, to: NodeId) {
        let (_, held_messages) = self.network.disrupted_links.remove(&(from, to)).unzip();
        for message in held_messages.unwrap_or_default() {
            self.send_message(from, to, MessagePriority::Normal, message);
        }
    }

    fn transmit_copy(&mut self, from: NodeId, to: NodeId, queue_us: u64, mut message: Bytes) {
        let conditions = self.network.conditions;
        if self.random.random_bool(conditions.loss_probability) {
            return;
        }
        let mut delay_us = queue_us
            + self.network.get_one_way_us(from, to)
            + self.random.random_range(0..=conditions.jitter_us);
        if self.random.random_bool(conditions.late_probability) {
            delay_us += self.random.draw_logarithmic(LATE_DELAY_US);
            // The sender's transport has released it.
            message = message.to_vec().into();
        }
        self.schedule_event(delay_us, Event::Message { from, to, message });
    }
}
