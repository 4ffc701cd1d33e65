//! Clusters that the production controllers manage: the operator's changes, the state that the controllers must
//! reach, and the random run that combines both with faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{
    Catalog, ClusterSpec, DatabaseDefinition, DomainDeficit, MembershipChange, NodeDefinition, RegionSpec,
    ShardPurpose, ShardRecord, ShardState, Survive, Topology, get_control_shard,
};
use kuroshio_checker::Summary;
use kuroshio_placement::{PlacementConfig, PlacementStatus};
use kuroshio_proto::{DiskId, NodeId, ProtocolVersion, RegionId, RequestError, Route, ShardId};
use rand::Rng;

use crate::machine_image::simulate_machine_image;
use crate::node::Node;
use crate::random::{Draw, Random};
use crate::{DatabaseClient, Load, LoadOptions, RarePath, Simulation, SimulationConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The least time for which an idle database keeps its dedicated shard, with [`build_fast_placement`].
const RELEASE_DELAY_MS: u64 = 10_000;

/// A disk that only placement sees, on which a few simulated rows stand for gigabytes.
#[derive(Debug, Clone, Copy)]
pub struct PlacementDisk {
    /// The size of the file system.
    pub total_bytes: u64,
    /// The bytes on it for each byte of a row.
    pub size_factor: u64,
}

impl SimulationConfig {
    /// Replaces the shards with the production placement, and runs the catalog and the controllers.
    pub fn add_placement(&mut self, placement: PlacementConfig) {
        let ClusterSpec { regions, nodes, .. } = self.spec.clone();
        self.spec = ClusterSpec::plan_cluster(regions, nodes, 1, "simulation").expect("the nodes are valid");
        (self.runs_catalog, self.placement) = (true, Some(placement));
    }
}

/// Returns delays with which a repair or a rebalancing takes seconds.
pub fn build_fast_placement() -> PlacementConfig {
    PlacementConfig {
        interval_ms: 300,
        repair_delay_ms: 2_000,
        zone_repair_delay_ms: 4_000,
        leader_delay_ms: 600,
        balance_delay_ms: 1_000,
        ..PlacementConfig::default()
    }
}

impl Simulation {
    /// Runs `call` on the catalog of random running nodes until it has a final result.
    pub fn call_catalog<T: 'static, F: Future<Output = Result<T, RequestError>> + 'static>(
        &mut self,
        call: impl Fn(Arc<Catalog>) -> F,
    ) -> Result<T, RequestError> {
        let mut final_result = None;
        self.poll_until(|simulation| {
            let nodes = simulation.list_nodes();
            let node = simulation.environment.random.choose_value(&nodes);
            let catalog = simulation.get_catalog(node).ok_or("the node is stopped")?;
            let (task, start_count) =
                (simulation.spawn_task(Some(node), call(catalog)), simulation.nodes[&node].start_count);
            let result = loop {
                simulation.run_for(POLL_INTERVAL);
                if let Some(result) = task.take_result() {
                    break result;
                }
                if simulation.get_process(node).is_none_or(|process| process.id.start_count != start_count) {
                    return Err("the node has stopped".into());
                }
            };
            match result {
                Err(RequestError::Unknown(error)) if error.reason.is_retryable() => Err(error.message),
                result => {
                    final_result = Some(result);
                    Ok(())
                }
            }
        });
        final_result.expect("the poll ends with a result")
    }

    /// Makes `change`, and returns a topology that includes it.
    pub fn change_membership(&mut self, change: MembershipChange) -> Result<Arc<Topology>, RequestError> {
        tracing::info!(?change, "changing the membership");
        self.call_catalog(|catalog| {
            let change = change.clone();
            async move { catalog.change_membership(&change).await }
        })
    }

    /// Returns the status of a running controller of `region`.
    pub fn get_placement_status(&self, region: RegionId) -> Option<PlacementStatus> {
        let mut nodes = self.list_nodes().into_iter().filter(|node| node.get_region() == region);
        nodes.find_map(|node| self.get_process(node)?.placement_host.status.lock().clone())
    }

    /// Returns the current topology.
    pub fn fetch_topology(&mut self) -> Arc<Topology> {
        let result = self.call_catalog(|catalog| async move { Ok(catalog.fetch_topology().await?) });
        result.expect("a read of the topology is valid")
    }

    /// Adds a region that is `rtt_ms` from every other, without nodes.
    pub fn add_region(&mut self, rtt_ms: f64) -> RegionId {
        let index = self.fetch_topology().regions.len();
        let region = RegionSpec { name: format!("region-{index}"), rtt_ms: vec![rtt_ms; index] };
        let topology =
            self.change_membership(MembershipChange::AddRegion(region)).expect("the region is new");
        self.environment.network.set_regions(&topology.regions);
        topology.find_region(&format!("region-{index}")).expect("the region is added")
    }

    /// Registers a new node, and starts it.
    pub fn join_node(&mut self, region: RegionId, zone: &str) -> NodeId {
        let node = self.register_node(region, zone);
        self.start_node(node);
        node
    }

    /// Registers a new node, and leaves it stopped.
    pub fn register_node(&mut self, region: RegionId, zone: &str) -> NodeId {
        let name = format!("joined-{}", self.nodes.len());
        let mut catalogs = self.list_nodes().into_iter().filter_map(|node| self.get_catalog(node));
        let record = catalogs.find_map(|catalog| catalog.get_topology().regions.get(&region).cloned());
        let definition = NodeDefinition {
            region: record.expect("a running node knows the region").name,
            zone: zone.into(),
            peer_address: format!("{name}:1"),
            client_url: format!("http://{name}"),
            disk: DiskId(self.environment.random.random()),
            core_count: 1,
            lost_node_ids: [].into(),
            name: name.clone(),
        };
        let topology =
            self.change_membership(MembershipChange::AddNode(definition)).expect("the node is new");
        let node = &topology.find_node(&name).expect("the node is registered").spec;
        let spec = ClusterSpec {
            later_topology: Some(Topology::clone(&topology)),
            ..(*self.environment.spec).clone()
        };
        let id = node.id;
        self.environment.joined_specs.insert(id, Arc::new(spec));
        self.nodes.insert(id, Node::new(node, &mut self.environment));
        id
    }

    /// Gives `node`, from its next start, the specification with which `source` has joined.
    pub fn copy_spec(&mut self, source: NodeId, node: NodeId) {
        let spec = self.environment.joined_specs[&source].clone();
        self.environment.joined_specs.insert(node, spec);
    }

    /// Stops `node` for ever.
    pub fn destroy_node(&mut self, node: NodeId) {
        self.erase_disk(node);
        self.environment.destroyed_nodes.insert(node);
    }

    /// Waits until the draining `node` has no replica, removes it and destroys it.
    pub fn remove_node(&mut self, node: NodeId) {
        let name = self.fetch_topology().get_node_name(node);
        self.poll_until(|simulation| {
            simulation
                .change_membership(MembershipChange::RemoveNode(name.clone()))
                .map(drop)
                .map_err(|error| error.to_string())
        });
        for (shard, audit) in self.environment.auditor.iter_shards() {
            assert!(!audit.voters.contains(&node), "removal: node {node} is still a voter of shard {shard}");
        }
        self.destroy_node(node);
    }

    /// Stops all nodes of `region` for ever.
    pub fn destroy_region(&mut self, region: RegionId) {
        let nodes = self.list_nodes().into_iter().filter(|node| node.get_region() == region);
        nodes.for_each(|node| self.destroy_node(node));
    }

    /// Waits until every shard that spans regions has 3 voters outside `region`, which liveness requires.
    pub fn wait_until_evacuated(&mut self, region: RegionId) {
        self.poll_until(|simulation| {
            let topology = simulation.fetch_topology();
            let shards = topology
                .shards
                .values()
                .filter(|shard| shard.survive == Survive::Region && shard.is_founded());
            let is_evacuated = |shard: &&ShardRecord| {
                let has_voters = |&node: &NodeId| {
                    simulation
                        .get_status(shard.id, node)
                        .is_some_and(|status| status.is_ready && status.voters.len() == 3)
                };
                shard.iter_nodes().all(|node| node.get_region() != region)
                    && shard.members.iter().all(has_voters)
            };
            let remaining: Vec<_> = shards.filter(|shard| !is_evacuated(shard)).collect();
            remaining.is_empty().then_some(()).ok_or_else(|| format!("{remaining:?} are not evacuated"))
        });
    }

    /// Retires the destroyed `region` as soon as that is permitted.
    pub fn retire_region(&mut self, region: RegionId) {
        let topology = self.fetch_topology();
        for shard in topology.iter_region_shards(region).filter(|shard| shard.survive == Survive::Zone) {
            self.environment.auditor.moves.record_lost_shard(shard.id);
        }
        let change = MembershipChange::RetireRegion(topology.get_region_name(region));
        self.poll_until(|simulation| {
            simulation.change_membership(change.clone()).map(drop).map_err(|error| error.to_string())
        });
        let topology = self.fetch_topology();
        for shard in topology.iter_region_shards(region) {
            self.environment.auditor.record_shard(&topology, shard);
        }
        self.environment.coverage.record_path(RarePath::RegionRetired);
    }

    /// Moves the database `name` to `home` through the catalog, again after each abort.
    pub fn move_database(&mut self, name: &str, home: RegionId) -> Result<(), RequestError> {
        let (name, home_region) = (name.to_owned(), self.fetch_topology().get_region_name(home));
        self.call_catalog(|catalog| {
            let (name, home_region) = (name.clone(), home_region.clone());
            async move {
                while catalog.wait_for_move(&name).await?.home_region != home {
                    catalog.move_database(&name, &home_region, None).await?;
                }
                Ok(())
            }
        })
    }

    /// Creates a database through the catalog.
    pub fn create_database(&mut self, name: &str, home: RegionId, survive: Survive) -> DatabaseClient {
        let home_region = &format!("region-{}", home.0);
        let definition =
            DatabaseDefinition { survive: Some(survive), ..DatabaseDefinition::new(name, home_region) };
        let result = self.call_catalog(|catalog| {
            let definition = definition.clone();
            async move {
                catalog.create_databases(vec![definition.clone()]).await?;
                catalog.resolve_database(&definition.name).await
            }
        });
        let record = result.expect("the definition is valid");
        DatabaseClient::new(self, record.route, record.settings.clone())
    }

    /// Creates a database on the shard of the database `name`, which has the given placement.
    pub fn create_neighbor(&mut self, name: &str, home: RegionId, survive: Survive) -> DatabaseClient {
        let shard = self.create_database(name, home, survive).get_route().shard;
        let clients =
            (0..).map(|index| self.create_database(&format!("{name}-neighbor-{index}"), home, survive));
        clients.take(100).find(|client| client.get_route().shard == shard).expect("shards are used in turn")
    }

    /// Waits until no shard is dedicated and no database is on a vacant one, which liveness requires without load.
    pub fn wait_until_released(&mut self) -> Arc<Topology> {
        self.poll_until(|simulation| {
            let topology = simulation.fetch_topology();
            let mut last_shards = simulation.environment.auditor.moves.iter_last_activations();
            let is_released = !has_dedicated_shard(&topology)
                && topology.hot_leaders.is_empty()
                && last_shards.all(|shard| {
                    topology.shards.get(&shard).is_some_and(|shard| shard.purpose == ShardPurpose::Shared)
                });
            is_released.then_some(()).ok_or("an idle database has a shard or a leader of its own".into())
        });
        self.wait_until_placed()
    }

    /// Counts the kinds of move that the database has made since it was created at `route`.
    fn record_move_coverage(&mut self, topology: &Topology, route: Route) {
        let targets = self.environment.auditor.moves.list_activations(route.database);
        let is_shared = |shard| topology.shards[shard].purpose == ShardPurpose::Shared;
        for (source, target) in [&route.shard].into_iter().chain(targets).zip(targets) {
            self.environment.coverage.record_path(match (is_shared(source), is_shared(target)) {
                (_, false) => RarePath::MovedToDedicatedShard,
                (false, true) => RarePath::MovedFromDedicatedShard,
                (true, true) => RarePath::MovedBetweenSharedShards,
            });
        }
    }

    /// Waits until the controllers have finished, which liveness requires, and the replicas have equal states.
    pub fn wait_until_placed(&mut self) -> Arc<Topology> {
        self.poll_until(|simulation| {
            let topology = simulation.fetch_topology();
            simulation.check_placement(&topology)
        });
        self.wait_until_settled();
        self.fetch_topology()
    }

    /// Returns the domain deficits of the voters that the shards have committed.
    fn list_domain_deficits(&self, topology: &Topology) -> Vec<(ShardId, DomainDeficit)> {
        let deficits = self.environment.auditor.iter_shards().filter_map(|(shard, audit)| {
            Some((shard, topology.find_domain_deficit(topology.shards.get(&shard)?, &audit.voters)?))
        });
        deficits.collect()
    }

    /// Fails unless every region has its shards, and each has its voters on live nodes that are not draining, in
    /// as many failure domains as there are, with its preferred leader.
    fn check_placement(&self, topology: &Topology) -> Result<(), String> {
        let is_live = |node: &NodeId| !self.environment.destroyed_nodes.contains(node);
        if let Some((id, _)) = topology.nodes.iter().find(|(id, node)| node.is_dead == is_live(id)) {
            return Err(format!("is_dead of node {id} is outdated"));
        }
        let mut deficits = self.list_domain_deficits(topology);
        deficits.retain(|(_, deficit)| deficit.is_avoidable());
        if !deficits.is_empty() {
            return Err(format!("failure domains: {deficits:?}"));
        }
        let get_zone = |node: &NodeId| &topology.nodes[node].spec.zone;
        let active_region_count = (topology.regions.keys())
            .filter(|&&region| topology.iter_region_nodes(region).any(|node| node.is_active()))
            .count();
        for &region in topology.regions.keys() {
            let nodes: Vec<_> = topology.iter_region_nodes(region).filter(|node| node.is_active()).collect();
            let zone_count = nodes.iter().map(|node| &node.spec.zone).collect::<BTreeSet<_>>().len();
            let shards: Vec<_> = topology
                .iter_region_shards(region)
                .filter(|shard| !shard.is_discarded() && shard.state != ShardState::Lost)
                .collect();
            let publishes_space = topology.cluster_version.active >= ProtocolVersion::V9 && !nodes.is_empty();
            if publishes_space && topology.get_shard_limit_bytes(region).is_none() {
                return Err(format!("region {region:?} has no shard limit"));
            }
            if shards.len() < nodes.len() {
                return Err(format!(
                    "region {region:?} has {} shards for {} nodes",
                    shards.len(),
                    nodes.len()
                ));
            }
            for shard in shards {
                let regions: BTreeSet<_> = shard.members.iter().map(|node| node.get_region()).collect();
                let is_spread = match shard.survive {
                    Survive::Region => regions.len() == active_region_count.min(3),
                    Survive::Zone if regions.len() > 1 => true,
                    Survive::Zone => {
                        shard.members.iter().map(get_zone).collect::<BTreeSet<_>>().len() == zone_count.min(3)
                    }
                };
                let leader_status = self.get_status(shard.id, shard.members[0]);
                let is_adopted = topology.is_region_retired(region);
                let is_large_control_shard = shard.id == get_control_shard(region) && nodes.len() >= 12;
                let is_placed = shard.state == ShardState::Stable
                    && is_spread
                    && shard.members.len() == if is_large_control_shard { 5 } else { 3 }
                    && (is_adopted || shard.members[0].get_region() == region)
                    && shard.members.iter().all(|node| topology.nodes[node].is_active())
                    && leader_status.is_some_and(|status| {
                        (is_adopted || status.leader == Some(shard.members[0]))
                            && BTreeSet::from_iter(&status.voters) == BTreeSet::from_iter(&shard.members)
                    });
                if !is_placed {
                    return Err(format!("{shard:?} is not placed"));
                }
            }
        }
        Ok(())
    }
}

fn has_dedicated_shard(topology: &Topology) -> bool {
    topology
        .shards
        .values()
        .any(|shard| shard.is_founded() && matches!(shard.purpose, ShardPurpose::Dedicated(_)))
}

/// Draws a cluster with controllers, and with the tuning of `config`.
pub(crate) fn draw_managed_config(config: SimulationConfig, random: &mut Random) -> SimulationConfig {
    let layouts: [&[u16]; 6] = [&[3], &[4], &[6], &[4, 3], &[4, 3, 3], &[3, 3, 3, 3]];
    let spec = SimulationConfig::new(random.choose_value(&layouts), random.choose_value(&[10.0, 100.0])).spec;
    let defaults = SimulationConfig::new(&[1], 0.0);
    // A limit that is smaller than one write of the topology would stop the controllers.
    let mut config = SimulationConfig {
        spec,
        router: defaults.router,
        max_in_flight_bytes: defaults.max_in_flight_bytes,
        ..config
    };
    // The rates of the loads lie on both sides of the first two thresholds.
    let hot_requests_per_s = random.choose_value(&[12, 12, 100, 20_000]);
    config.add_placement(PlacementConfig { hot_requests_per_s, ..build_fast_placement() });
    let max_core_count = random.choose_value(&[1, 3]);
    for node in &mut config.spec.nodes {
        node.core_count = random.random_range(1..=max_core_count);
    }
    config
}

/// Joins, drains and resumes nodes under load and faults, while the controllers move databases. Then it removes the
/// draining nodes, may destroy another, ends the load, and checks the histories and the placement.
pub(crate) fn simulate_managed_cluster(simulation: &mut Simulation, random: &mut Random) -> Summary {
    let regions: Vec<_> = (0..simulation.environment.spec.regions.len() as u16).map(RegionId).collect();
    let survivals = [Survive::Zone, if regions.len() >= 3 { Survive::Region } else { Survive::Zone }];
    let (mut loads, mut routes) = (Vec::new(), Vec::new());
    for (index, survive) in survivals.into_iter().enumerate() {
        let name = format!("database-{index}");
        let client = simulation.create_database(&name, RegionId(0), survive);
        routes.push(client.get_route());
        let neighbor = simulation.create_neighbor(&name, RegionId(0), survive);
        routes.push(neighbor.get_route());
        for (client, operations_per_s) in [(client, 15), (neighbor, 4)] {
            loads.push(Load::start(
                simulation,
                client,
                LoadOptions { operations_per_s, ..LoadOptions::default() },
            ));
        }
    }

    for _ in 0..random.random_range(1..=4) {
        let node = random.choose_value(&simulation.list_nodes());
        let name = simulation.fetch_topology().get_node_name(node);
        let result = match random.random_range(0..5) {
            0 | 1 => {
                simulation.join_node(node.get_region(), &format!("zone-{}", random.random_range(0..4)));
                None
            }
            2 | 3 => Some(simulation.change_membership(MembershipChange::DrainNode(name))),
            _ => Some(simulation.change_membership(MembershipChange::ResumeNode(name))),
        };
        tracing::info!(error = ?result.and_then(Result::err), "the operator has acted");
        simulation.start_fault_schedule();
        simulation.run_for(Duration::from_millis(random.random_range(500..=5_000)));
        simulation.end_faults();
    }
    if !simulation.fetch_topology().hot_leaders.is_empty() {
        simulation.environment.coverage.record_path(RarePath::HotLeaderRecorded);
    }
    if regions.len() >= 2 {
        simulate_machine_image(simulation, random.choose_value(&regions), random);
    }
    let topology = simulation.wait_until_placed();
    // No node is destroyed yet, and no change that the catalog accepts removes a necessary domain.
    let deficits = simulation.list_domain_deficits(&topology);
    assert!(deficits.iter().all(|(_, deficit)| deficit.is_avoidable()), "failure domains: {deficits:?}");
    for node in topology.nodes.values().filter(|node| node.is_draining) {
        simulation.remove_node(node.spec.id);
    }
    let failed_node = random.choose_value(&simulation.list_nodes());
    if simulation.list_nodes().iter().filter(|node| node.get_region() == failed_node.get_region()).count() > 3
    {
        simulation.wait_until_placed();
        simulation.destroy_node(failed_node);
    }
    simulation.wait_until_placed();
    loads.iter().for_each(Load::stop_operations);
    if has_dedicated_shard(&simulation.fetch_topology()) {
        // The idle databases return to shared shards during these faults, or after them.
        simulation.run_for(Duration::from_millis(RELEASE_DELAY_MS));
        simulation.start_fault_schedule();
        simulation.run_for(Duration::from_millis(random.random_range(2_000..=5_000)));
        simulation.end_faults();
    }
    let topology = simulation.wait_until_released();
    routes.into_iter().for_each(|route| simulation.record_move_coverage(&topology, route));
    let mut history = Summary::default();
    for load in loads {
        history.merge_counts(&load.check_history(simulation));
    }
    simulation.check_last_checkpoints();
    if regions.len() >= 3 && random.random() {
        history.merge_counts(&simulate_region_loss(simulation, &regions, random));
    }
    history
}

/// Destroys the home region of a region-survivable database under load. Once its replication is restored, it retires
/// the region, and moves the database under faults. An earlier restart could stop the shard, by the restart rule.
fn simulate_region_loss(simulation: &mut Simulation, regions: &[RegionId], random: &mut Random) -> Summary {
    let home_index = random.random_range(0..regions.len());
    let (home, new_home) = (regions[home_index], regions[(home_index + 1) % regions.len()]);
    let client = simulation.create_database("survivor", home, Survive::Region);
    let load =
        Load::start(simulation, client, LoadOptions { operations_per_s: 10, ..LoadOptions::default() });
    simulation.wait_until_placed();
    simulation.destroy_region(home);
    simulation.wait_until_evacuated(home);
    simulation.retire_region(home);
    simulation.wait_until_placed();
    let (node, home_region) =
        (random.choose_value(&simulation.list_nodes()), format!("region-{}", new_home.0));
    let catalog = simulation.get_catalog(node).expect("every node runs");
    simulation
        .spawn_task(Some(node), async move { catalog.move_database("survivor", &home_region, None).await });
    simulation.start_fault_schedule();
    simulation.run_for(Duration::from_secs(3));
    simulation.end_faults();
    // With a small bound on the move log, every move under load is aborted.
    load.stop_operations();
    simulation.move_database("survivor", new_home).expect("the move is valid");
    simulation.wait_until_placed();
    load.check_history(simulation)
}
