//! The next hops through which a router reaches a shard, and what it has measured about them.
//!
//! | Evidence | Source | Effect on the ranking |
//! |---|---|---|
//! | A peer has **failed** | It leaves a request, a probe or a query unanswered, or its connection is lost | Last, until it answers |
//! | A relay is **late** | It is silent while a reply is due | Before the failed ones until it answers, and then slower for a time |
//! | A hop has **stalled** for one shard | The peer answers probes, but returns no result of that shard | After all working hops |
//! | A relay is **stopping** | Its announcement | Like a stalled hop, until it has restarted |
//! | Latency | Results, which state how long the relay held the request, and probes | Decides among working hops |
//!
//! Results measure the hop in use, so a healthy path needs no probes. [`candidates`] lists the hops of a request in the order
//! of preference, [`ranking`] chooses one, [`detours`] adds those of other regions, [`read_servers`] those of a busy
//! database, and [`probes`] measures the unused ones.

mod candidates;
mod detours;
mod latency;
mod lateness;
mod peer;
mod probes;
mod ranking;
mod read_servers;
mod shard_paths;

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{NodeId, RegionId, Route};

pub(crate) use self::candidates::{PathRequest, RelayScope};
pub use self::detours::Detour;
use self::detours::DetourReport;
pub(crate) use self::lateness::ACKNOWLEDGMENT_DELAY_US;
use self::peer::PeerState;
use self::read_servers::BusyDatabase;
pub(crate) use self::shard_paths::ShardPaths;
use crate::message::Probe;
use crate::{DeterministicMap, RouterConfig};

/// The round-trip time to a region that the topology does not list yet.
const DEFAULT_RTT_US: u64 = 300_000;
/// The nodes of its own region that relay for a router. Each may connect to the members of a silent shard, so with all nodes of
/// the region, one request per region would make the whole cluster connect to them.
const NEIGHBOR_COUNT: usize = 3;

#[derive(Default)]
struct Region {
    /// The configured round-trip times to the other regions.
    rtts_us: BTreeMap<RegionId, u64>,
    nodes: Vec<NodeId>,
    /// The nodes that relay for this router, in the order of preference. In another region, the first `ingress_count` are the
    /// ingresses. As many others that have answered may follow, until all ingresses work.
    relays: Vec<NodeId>,
    /// The number of further nodes that the current scan has probed, and the earliest time of its next probes.
    scanned_count: usize,
    next_scan_us: u64,
    /// What a relay in each region has reported about its own path to this one.
    reports: BTreeMap<RegionId, DetourReport>,
}

pub(crate) struct PathTable {
    node: NodeId,
    ingress_count: usize,
    prefers_leader: bool,
    regions: DeterministicMap<RegionId, Region>,
    peers: DeterministicMap<NodeId, PeerState>,
    /// Includes every peer with an awaited answer or a scheduled probe.
    timed_peers: BTreeSet<NodeId>,
    /// At or before the earliest of their timers.
    next_check_us: Option<u64>,
    /// The end of this process's latest pause, after which answers may wait in its sockets.
    resumed_us: u64,
    unsent_probes: Vec<(NodeId, Probe)>,
    /// The time of the latest result through each detour.
    used_detours: BTreeMap<Detour, u64>,
    busy_databases: DeterministicMap<Route, BusyDatabase>,
}

/// Returns the index, among the `node_count` nodes of another region, of the ingress that `gateway` uses first.
pub fn get_first_ingress_index(gateway: NodeId, node_count: usize) -> usize {
    usize::from(gateway.get_index()) % node_count.max(1)
}

impl PathTable {
    pub fn new(node: NodeId, config: &RouterConfig) -> Self {
        Self {
            node,
            ingress_count: config.ingress_count,
            prefers_leader: config.prefers_leader,
            regions: DeterministicMap::default(),
            peers: DeterministicMap::default(),
            timed_peers: BTreeSet::new(),
            next_check_us: None,
            resumed_us: 0,
            unsent_probes: Vec::new(),
            used_detours: BTreeMap::new(),
            busy_databases: DeterministicMap::default(),
        }
    }

    /// Picks consecutive `nodes` as relays, and returns the ingresses. The first depends on this node, so that the gateways of
    /// one region spread over all nodes of the other, and each node has few links however large it is.
    pub fn set_region(&mut self, id: RegionId, nodes: &[NodeId]) -> Vec<NodeId> {
        let first_index = get_first_ingress_index(self.node, nodes.len());
        let rotated_nodes = nodes[first_index..].iter().chain(&nodes[..first_index]).copied();
        let region = self.regions.entry(id).or_default();
        region.nodes = nodes.to_vec();
        if id == self.node.get_region() {
            region.relays = rotated_nodes.filter(|&node| node != self.node).take(NEIGHBOR_COUNT).collect();
            return Vec::new();
        }
        let ingresses: Vec<_> = rotated_nodes.take(self.ingress_count).collect();
        let previous_relays = std::mem::replace(&mut region.relays, ingresses.clone());
        for node in previous_relays.iter().filter(|node| !ingresses.contains(node)) {
            let peer = self.peers.entry(*node).or_default();
            peer.is_ingress = false;
            if nodes.contains(node) && !peer.has_failed() && region.relays.len() < 2 * ingresses.len() {
                region.relays.push(*node);
            }
        }
        for &node in &ingresses {
            let peer = self.get_peer(node);
            peer.is_ingress = true;
            // A new ingress is avoided until it answers a probe, so that no request waits for its handshake.
            if !previous_relays.is_empty() && !previous_relays.contains(&node) {
                peer.failed_us.get_or_insert(0);
            }
            self.schedule_check(0, node);
        }
        ingresses
    }

    pub fn set_region_rtt(&mut self, from: RegionId, to: RegionId, rtt_us: u64) {
        self.regions.entry(from).or_default().rtts_us.insert(to, rtt_us);
    }

    pub fn get_peer(&mut self, peer: NodeId) -> &mut PeerState {
        self.peers.entry(peer).or_default()
    }

    pub fn has_failed(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(PeerState::has_failed)
    }

    /// Returns the other regions with a relay that has not failed.
    pub fn list_reachable_regions(&self) -> BTreeSet<RegionId> {
        let relays = self.regions.values().flat_map(|region| &region.relays);
        let regions = relays.filter(|&&relay| !self.has_failed(relay)).map(|relay| relay.get_region());
        regions.filter(|&region| region != self.node.get_region()).collect()
    }

    pub fn is_late(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(PeerState::is_late)
    }

    /// Returns the round-trip time of the link to `peer`, without the delays in its process.
    pub fn get_rtt_us(&self, peer: NodeId) -> u64 {
        match self.peers.get(&peer) {
            Some(state) if state.measured_rtt_us > 0 => state.measured_rtt_us,
            _ => self.get_region_rtt_us(self.node.get_region(), peer.get_region()),
        }
    }

    /// Returns the configured round-trip time between two regions.
    pub fn get_region_rtt_us(&self, from: RegionId, to: RegionId) -> u64 {
        if from == to {
            return 0;
        }
        self.regions.get(&from).and_then(|region| region.rtts_us.get(&to)).copied().unwrap_or(DEFAULT_RTT_US)
    }

    /// Returns the number of nodes in `region`.
    pub fn count_region_nodes(&self, region: RegionId) -> usize {
        self.regions.get(&region).map_or(0, |region| region.nodes.len())
    }

    fn get_relays(&self, region: RegionId) -> &[NodeId] {
        self.regions.get(&region).map_or(&[], |region| &region.relays)
    }
}
