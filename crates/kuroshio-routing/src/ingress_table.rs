//! The nodes through which a gateway reaches other regions, and their health.

use kuroshio_proto::{NodeId, RegionId, ShardId};

use crate::DeterministicMap;
use crate::leader_table::ShardState;

/// The round-trip time to a region that the topology does not list yet.
const DEFAULT_RTT_US: u64 = 300_000;
/// The nodes that relay for a router. Each may connect to the members of a silent shard, so with all nodes of
/// the region, one request per region would make the whole cluster connect to them.
const NEIGHBOR_COUNT: usize = 3;
/// While all ingresses of a region are suspect, this many of its other nodes get a `Ping` per interval. The rate bounds the
/// handshakes that a region gets at the end of its outage.
const PROBE_COUNT: usize = 3;
const PROBE_INTERVAL_US: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct PeerState {
    /// The time of the latest message from the peer.
    pub last_message_us: u64,
    /// Whether the peer left a request unanswered and has been silent since.
    pub is_suspect: bool,
    /// Whether the peer has got a probe and has been silent since.
    pub is_probed: bool,
    /// Whether the link's send queue is over its bound.
    pub is_congested: bool,
    /// The bytes of requests that a link with a bottleneck takes until the host's next report.
    pub allowance_bytes: Option<usize>,
    /// The round-trip time that the transport measures, or 0.
    pub measured_rtt_us: u64,
    /// The earliest time of the next `Ping`.
    pub next_ping_us: u64,
}

impl PeerState {
    pub fn is_link_full(&self) -> bool {
        self.is_congested || self.allowance_bytes == Some(0)
    }
}

#[derive(Default)]
struct Region {
    rtt_us: u64,
    ingresses: Vec<NodeId>,
    /// Former ingresses and nodes that answered a probe, the newest first. They serve while all `ingresses` are suspect.
    fallback_ingresses: Vec<NodeId>,
    nodes: Vec<NodeId>,
    /// The probes since the region last had a healthy ingress.
    probe_count: usize,
    next_probe_us: u64,
}

type PeerTable = DeterministicMap<NodeId, PeerState>;

fn is_healthy(peers: &PeerTable, node: &NodeId) -> bool {
    peers.get(node).is_none_or(|peer| !peer.is_suspect)
}

impl Region {
    fn iter_ingresses(&self) -> impl Iterator<Item = &NodeId> {
        self.ingresses.iter().chain(&self.fallback_ingresses)
    }

    fn is_unreachable(&self, peers: &PeerTable) -> bool {
        !self.ingresses.is_empty() && !self.iter_ingresses().any(|node| is_healthy(peers, node))
    }

    /// Probes start with the first `nodes`, which are the oldest of each zone.
    fn take_probe_targets(&mut self, now_us: u64, peers: &PeerTable) -> Vec<NodeId> {
        if !self.is_unreachable(peers) {
            self.probe_count = 0;
            return Vec::new();
        }
        if now_us < self.next_probe_us {
            return Vec::new();
        }
        let is_candidate = |node: &&NodeId| self.iter_ingresses().all(|ingress| ingress != *node);
        let mut targets: Vec<_> = self.nodes.iter().filter(is_candidate).copied().collect();
        let first_index = self.probe_count % targets.len().max(1);
        targets.rotate_left(first_index);
        targets.truncate(PROBE_COUNT);
        self.probe_count += targets.len();
        self.next_probe_us = now_us + PROBE_INTERVAL_US;
        targets
    }
}

#[derive(Default)]
pub(crate) struct IngressTable {
    regions: DeterministicMap<RegionId, Region>,
    peers: PeerTable,
    /// The nodes that follow this one in the local region, and the number of times that one was chosen.
    neighbors: Vec<NodeId>,
    neighbor_choice_count: usize,
}

/// Returns the index, among the `node_count` nodes of another region, of the ingress that `gateway` uses first.
pub fn get_first_ingress_index(gateway: NodeId, node_count: usize) -> usize {
    usize::from(gateway.get_index()) % node_count.max(1)
}

impl IngressTable {
    /// Picks `ingress_count` consecutive `nodes`. The first depends on `local_node`, so that the gateways of
    /// one region spread over all nodes of the other, and each node has few links however large it is.
    pub fn set_region(
        &mut self,
        local_node: NodeId,
        region: RegionId,
        rtt_us: u64,
        nodes: &[NodeId],
        ingress_count: usize,
    ) -> Vec<NodeId> {
        let first_index = get_first_ingress_index(local_node, nodes.len());
        let rotated_nodes = nodes[first_index..].iter().chain(&nodes[..first_index]);
        if region == local_node.get_region() {
            self.neighbors = rotated_nodes
                .clone()
                .copied()
                .filter(|&node| node != local_node)
                .take(NEIGHBOR_COUNT)
                .collect();
        }
        let ingresses: Vec<NodeId> = rotated_nodes.take(ingress_count).copied().collect();
        let state = self.regions.entry(region).or_default();
        (state.rtt_us, state.nodes) = (rtt_us, nodes.to_vec());
        let previous: Vec<_> = state.iter_ingresses().copied().collect();
        // A new ingress is avoided until it answers a ping, so that no request waits for its handshake.
        for &node in ingresses.iter().filter(|node| !previous.is_empty() && !state.ingresses.contains(node)) {
            self.peers.entry(node).or_default().is_suspect = true;
        }
        state.fallback_ingresses = previous
            .into_iter()
            .filter(|node| nodes.contains(node) && !ingresses.contains(node) && is_healthy(&self.peers, node))
            .take(ingress_count)
            .collect();
        state.ingresses = ingresses.clone();
        ingresses
    }

    /// Makes `peer`, which has answered a `Ping`, a fallback ingress if its region has no healthy one.
    pub fn record_pong(&mut self, peer: NodeId) {
        if let Some(region) = self.regions.get_mut(&peer.get_region())
            && region.is_unreachable(&self.peers)
            && region.nodes.contains(&peer)
        {
            region.fallback_ingresses.insert(0, peer);
            region.fallback_ingresses.truncate(region.ingresses.len());
        }
    }

    /// Returns each neighbor in turn.
    pub fn choose_neighbor(&mut self) -> Option<NodeId> {
        self.neighbor_choice_count += 1;
        Some(self.neighbors[self.neighbor_choice_count.checked_rem(self.neighbors.len())?])
    }

    pub fn get_rtt_us(&self, peer: NodeId) -> u64 {
        match self.peers.get(&peer) {
            Some(state) if state.measured_rtt_us > 0 => state.measured_rtt_us,
            _ => self.regions.get(&peer.get_region()).map_or(DEFAULT_RTT_US, |region| region.rtt_us),
        }
    }

    pub fn get_peer(&mut self, peer: NodeId) -> &mut PeerState {
        self.peers.entry(peer).or_default()
    }

    /// Returns the peers that are due for a `Ping`. That of a suspect peer is repeated after `interval_us`.
    pub fn take_ping_targets(&mut self, now_us: u64, interval_us: u64) -> Vec<NodeId> {
        let regions = self.regions.values_mut();
        let probe_targets: Vec<_> =
            regions.flat_map(|region| region.take_probe_targets(now_us, &self.peers)).collect();
        probe_targets.iter().for_each(|&peer| self.get_peer(peer).is_probed = true);
        let due_peers =
            self.peers.iter_mut().filter(|(_, state)| state.is_suspect && state.next_ping_us <= now_us);
        due_peers
            .map(|(&peer, state)| {
                state.next_ping_us = now_us + interval_us;
                peer
            })
            .chain(probe_targets)
            .collect()
    }

    /// Returns the first healthy node among the leader (if `prefers_leader` and it is an ingress, or if it has
    /// left the home region), the current and fallback ingresses of the home region, and
    /// the members of a region-survivable shard. The shard's bypassed ingresses come last.
    /// If none is healthy, it returns the candidate at `rotation`.
    pub fn choose_ingress(
        &self,
        shard: ShardId,
        state: &ShardState,
        prefers_leader: bool,
        rotation: usize,
    ) -> Option<NodeId> {
        let region = self.regions.get(&shard.get_region());
        let (ingresses, fallback_ingresses) =
            region.map_or((&[][..], &[][..]), |region| (&region.ingresses, &region.fallback_ingresses));
        let candidates = || ingresses.iter().chain(fallback_ingresses).chain(&state.members).copied();
        // A link to the leader from every gateway would be cold, and their number would grow with the cluster.
        let is_outside_home_region =
            |leader: &NodeId| leader.get_region() != shard.get_region() && state.members.contains(leader);
        let leader = state.leader.filter(|leader| {
            (prefers_leader && ingresses.contains(leader)) || is_outside_home_region(leader)
        });
        let healthy_nodes =
            || leader.into_iter().chain(candidates()).filter(|node| is_healthy(&self.peers, node));
        let healthy_node = healthy_nodes()
            .find(|node| state.bypassed_ingresses.iter().all(|(ingress, _)| ingress != node))
            .or_else(|| healthy_nodes().next());
        healthy_node.or_else(|| candidates().nth(rotation.checked_rem(candidates().count())?))
    }
}
