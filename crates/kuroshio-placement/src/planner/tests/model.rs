//! A model of a cluster, in which an operation takes one round unless a rate is set.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::fixtures::build_record;
use kuroshio_catalog::{DatabaseRecord, DatabaseState, MoveTarget, NodeDefinition};
use kuroshio_proto::{DatabaseId, DiskId, ProtocolVersion, Route};

use super::*;
use crate::report::ReportBuilder;
use crate::{DatabaseSample, DiskCapacity, NodeSample, ShardSample};

pub(super) const HOME: RegionId = RegionId(0);
pub(super) const ROUND_MS: u64 = 2_000;

pub(super) struct Model {
    pub topology: Topology,
    /// The region whose controller plans.
    pub region: RegionId,
    pub config: PlacementConfig,
    pub hysteresis: Hysteresis,
    pub now_ms: u64,
    pub statuses: BTreeMap<ShardId, ShardStatus>,
    pub stopped_nodes: BTreeSet<NodeId>,
    /// Whether new shards elect no leader, as when a link between their founders is broken.
    pub blocks_foundings: bool,
    pub full_nodes: BTreeSet<NodeId>,
    /// The size of every file system.
    pub disk_bytes: u64,
    /// The usable bytes of the nodes on which other programs take space.
    pub capacities_bytes: BTreeMap<NodeId, u64>,
    pub saturated_nodes: BTreeSet<NodeId>,
    pub shard_reports: BTreeMap<ShardId, ShardReport>,
    pub report_builders: BTreeMap<ShardId, ReportBuilder>,
    /// The ratio of the size of a database to its size on disk.
    pub compression_ratio: u64,
    /// The bytes that a round copies to each new replica, and from each source of moves.
    pub round_copy_bytes: u64,
    /// The bytes that have arrived of each unfinished replica, and of the first unfinished move of each source.
    pub copied_bytes: BTreeMap<(ShardId, NodeId), u64>,
    pub moved_bytes: BTreeMap<ShardId, u64>,
    /// The replicas that nodes have kept although they are no members.
    pub retained_replicas: BTreeMap<(ShardId, NodeId), ReplicaSample>,
    /// The space that deleted data still takes on each node.
    pub garbage_bytes: BTreeMap<NodeId, u64>,
    pub status: PlacementStatus,
    pub total_moved_bytes: u64,
    /// Whether the reports have no shards, as just after changes of their leaders.
    pub omits_shard_reports: bool,
    /// Each database with its request rate and its size.
    pub databases: Vec<(Arc<DatabaseRecord>, f64, u64)>,
    /// The highest relative deviation of a sample from a database's request rate.
    pub rate_noise: f64,
    pub request_cpu_us: u64,
    pub random: StdRng,
    pub aborts_moves: bool,
    /// Whether moves begin and never end.
    pub stalls_moves: bool,
    pub move_count: usize,
    /// The number of replicas that have been copied.
    pub transfer_count: usize,
}

impl Model {
    pub fn new(node_counts: &[u16]) -> Self {
        let mut model = Self {
            topology: build_topology(node_counts),
            region: HOME,
            config: PlacementConfig::default(),
            hysteresis: Hysteresis::default(),
            now_ms: 0,
            statuses: BTreeMap::new(),
            stopped_nodes: BTreeSet::new(),
            blocks_foundings: false,
            full_nodes: BTreeSet::new(),
            capacities_bytes: BTreeMap::new(),
            saturated_nodes: BTreeSet::new(),
            shard_reports: BTreeMap::new(),
            disk_bytes: 1 << 44,
            report_builders: BTreeMap::new(),
            compression_ratio: 1,
            round_copy_bytes: u64::MAX / 2,
            copied_bytes: BTreeMap::new(),
            moved_bytes: BTreeMap::new(),
            retained_replicas: BTreeMap::new(),
            garbage_bytes: BTreeMap::new(),
            status: PlacementStatus::default(),
            total_moved_bytes: 0,
            omits_shard_reports: false,
            databases: Vec::new(),
            rate_noise: 0.0,
            request_cpu_us: 0,
            random: StdRng::seed_from_u64(0),
            aborts_moves: false,
            stalls_moves: false,
            move_count: 0,
            transfer_count: 0,
        };
        model.run_until_stable();
        model.transfer_count = 0;
        model
    }

    pub fn change_membership(&mut self, change: &MembershipChange) {
        change
            .plan_records(&self.topology)
            .unwrap()
            .iter()
            .for_each(|record| self.topology.apply_record(record));
    }

    pub fn add_node(&mut self, zone: &str, core_count: usize) -> NodeId {
        let name = format!("joined-{}", self.topology.nodes.len());
        let (region, zone, disk) = ("region-0".into(), zone.into(), DiskId(0));
        let (peer_address, client_url) = (name.clone(), name.clone());
        let definition = NodeDefinition {
            name: name.clone(),
            region,
            zone,
            peer_address,
            client_url,
            disk,
            core_count,
            lost_node_ids: [].into(),
        };
        self.change_membership(&MembershipChange::AddNode(definition));
        self.topology.find_node(&name).unwrap().spec.id
    }

    /// Adds a database to the shard with `shard_index`.
    pub fn add_database(&mut self, shard_index: u16, requests_per_s: f64, size_bytes: u64) {
        let (shard, index) = (ShardId::new(HOME, shard_index), self.databases.len() as u64);
        let record = DatabaseRecord {
            name: format!("database-{index}"),
            route: Route { shard, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + index) },
            survive: self.topology.shards[&shard].survive,
            ..build_record(1, DatabaseState::Active)
        };
        self.databases.push((Arc::new(record), requests_per_s, size_bytes));
    }

    pub fn get_shard(&self, database_index: usize) -> &ShardRecord {
        &self.topology.shards[&self.databases[database_index].0.route.shard]
    }

    /// Reports through the production code, so rates are smoothed and only some databases are named.
    fn observe_databases(&mut self) {
        if self.databases.is_empty() {
            return;
        }
        let mut samples: BTreeMap<_, _> = self.topology.shards.keys().map(|&id| (id, Vec::new())).collect();
        for &(ref record, requests_per_s, size_bytes) in &self.databases {
            let Route { shard, database } = record.route;
            let noise = 1.0 + self.rate_noise * self.random.random_range(-1.0..=1.0);
            let request_count = (noise * requests_per_s * ROUND_MS as f64 / 1000.0) as u64;
            let cpu_us = request_count * self.request_cpu_us;
            let sample = DatabaseSample {
                database,
                request_count,
                cpu_us,
                size_bytes,
                total_bytes: size_bytes,
                feed_bytes: 0,
            };
            samples.get_mut(&shard).unwrap().extend(record.state.is_visible().then_some(sample));
        }
        for (shard, databases) in samples {
            let size_bytes =
                databases.iter().map(|sample| sample.size_bytes).sum::<u64>() / self.compression_ratio;
            let sample =
                NodeSample::from_shard(ShardSample { shard, size_bytes, databases }, self.disk_bytes);
            let builder = self.report_builders.entry(shard).or_default();
            self.shard_reports
                .extend(builder.build_report(&self.config, sample, Duration::from_millis(ROUND_MS)).shards);
        }
    }

    fn get_shard_report(&self, shard: ShardId) -> ShardReport {
        self.shard_reports.get(&shard).cloned().unwrap_or_default()
    }

    pub fn get_shard_bytes(&self, shard: ShardId) -> u64 {
        self.shard_reports.get(&shard).map_or(0, |report| report.disk_bytes)
    }

    fn list_replicas(&self, node: NodeId) -> BTreeMap<ShardId, ReplicaSample> {
        let replicas = self.statuses.iter().filter_map(|(&shard, status)| {
            let replica = match self.copied_bytes.get(&(shard, node)) {
                Some(&size_bytes) => {
                    ReplicaSample { size_bytes, snapshot_bytes: Some(size_bytes), ..ReplicaSample::default() }
                }
                None if status.voters.contains(&node) => ReplicaSample {
                    size_bytes: self.get_shard_bytes(shard),
                    compacted_index: 1_000,
                    last_index: 2_000,
                    log_bytes: 100 << 20,
                    ..ReplicaSample::default()
                },
                None => self.retained_replicas.get(&(shard, node))?.clone(),
            };
            Some((shard, replica))
        });
        replicas.collect()
    }

    /// Returns the share of the file system of each running node of the home region that its replicas take.
    pub fn list_disk_uses(&self) -> Vec<f64> {
        let nodes = self.topology.iter_region_nodes(HOME).map(|node| node.spec.id);
        let sum_bytes =
            |node| self.list_replicas(node).values().map(|replica| replica.size_bytes).sum::<u64>();
        let nodes = nodes.filter(|node| !self.stopped_nodes.contains(node));
        nodes.map(|node| sum_bytes(node) as f64 / self.disk_bytes as f64).collect()
    }

    pub fn count_shared_shards(&self) -> usize {
        iter_shared_shards(&self.topology, HOME, Survive::Zone).count()
    }

    /// Returns the lowest and the highest ratio of a shared shard's sum of `select` to the mean.
    pub fn measure_spread(
        &self,
        survive: Survive,
        select: fn(&(Arc<DatabaseRecord>, f64, u64)) -> f64,
    ) -> (f64, f64) {
        let sum_shard = |shard: &ShardRecord| -> f64 {
            self.databases.iter().filter(|(record, ..)| record.route.shard == shard.id).map(select).sum()
        };
        let sums: Vec<_> = iter_shared_shards(&self.topology, HOME, survive).map(sum_shard).collect();
        let mean = sums.iter().sum::<f64>() / sums.len() as f64;
        sums.iter().fold((f64::INFINITY, 0.0), |(min, max), sum| (min.min(sum / mean), max.max(sum / mean)))
    }

    pub fn observe_cluster(&mut self) -> Observation {
        let mut observation = Observation::default();
        for shard in self.topology.shards.values().filter(|shard| !shard.members.is_empty()) {
            if self.blocks_foundings && shard.state == ShardState::Founding {
                continue;
            }
            let voters = shard.members.clone();
            let initial = ShardStatus {
                slow_nodes: Vec::new(),
                leader: voters[0],
                term: 1,
                revision: 0,
                voters,
                learners: vec![],
                healthy_nodes: vec![],
            };
            let status = self.statuses.entry(shard.id).or_insert(initial);
            status.healthy_nodes =
                status.voters.iter().copied().filter(|node| !self.stopped_nodes.contains(node)).collect();
            if 2 * status.healthy_nodes.len() > status.voters.len() {
                if !status.healthy_nodes.contains(&status.leader) {
                    status.leader = *status.healthy_nodes.last().unwrap();
                }
                let is_full =
                    |node: &NodeId| node.get_region() == self.region && self.full_nodes.contains(node);
                if [shard.id.get_region(), status.leader.get_region()].contains(&self.region)
                    || shard.members.iter().any(is_full)
                {
                    observation.statuses.insert(shard.id, status.clone());
                }
            }
        }
        self.observe_databases();
        self.add_reports(&mut observation, |node| node.get_region() == self.region);
        observation.sealed_shards = list_sealed_shards(&self.topology, self.region, &observation.statuses);
        observation.databases = Inventory::from_records(
            |visit| self.databases.iter().for_each(|(record, ..)| visit(record)),
            &self.topology,
            self.region,
            &observation.reports,
        );
        observation.has_remote_reports = requires_remote_reports(
            &self.topology,
            self.region,
            &self.config,
            &observation,
            &self.hysteresis,
        );
        if observation.has_remote_reports {
            self.add_reports(&mut observation, |node| node.get_region() != self.region);
        }
        limit_projections(self.region, &mut observation.reports);
        observation
    }

    pub fn add_reports(&self, observation: &mut Observation, is_visible: impl Fn(NodeId) -> bool) {
        for &node in self
            .topology
            .nodes
            .keys()
            .filter(|&&node| is_visible(node) && !self.stopped_nodes.contains(&node))
        {
            let led_shards = observation
                .statuses
                .iter()
                .filter(|(_, status)| status.leader == node && !self.omits_shard_reports);
            let shards = led_shards.map(|(id, _)| (*id, self.get_shard_report(*id))).collect();
            let used_cores = if self.saturated_nodes.contains(&node) { 0.9 } else { 0.3 };
            let usable_bytes = self.capacities_bytes.get(&node).copied().unwrap_or(self.disk_bytes / 10 * 9);
            let mut replicas = self.list_replicas(node);
            let used_bytes = replicas
                .values()
                .map(|replica| replica.size_bytes)
                .chain(self.garbage_bytes.get(&node).copied())
                .sum();
            let spare_bytes =
                if self.full_nodes.contains(&node) { 0 } else { usable_bytes.saturating_sub(used_bytes) };
            let has_capacity = self.topology.cluster_version.active >= ProtocolVersion::V9;
            let capacity =
                has_capacity.then_some(DiskCapacity { total_bytes: self.disk_bytes, usable_bytes });
            replicas.retain(|_, _| has_capacity);
            let disk = DiskId(u64::from(node.0) + 1000);
            observation
                .reports
                .insert(node, NodeReport { disk, spare_bytes, capacity, used_cores, shards, replicas });
        }
    }

    /// Plans and performs one round, and returns whether it did anything.
    pub fn run_round(&mut self) -> bool {
        let observation = self.observe_cluster();
        self.now_ms += ROUND_MS;
        self.hysteresis.begin_round(self.now_ms);
        let plan;
        (plan, self.status) =
            plan_round(&self.topology, self.region, 1, &self.config, &observation, &mut self.hysteresis);
        let (mut senders, mut receivers) = (Vec::new(), Vec::new());
        for (shard, operation) in &plan.operations {
            let status = self.statuses.get_mut(shard).unwrap();
            match operation {
                ShardOperation::SetMembers { revision, nodes } => {
                    let added_nodes: Vec<_> =
                        nodes.iter().filter(|node| !status.voters.contains(node)).collect();
                    assert_ne!(nodes.len(), 4, "one of three zones would have half of the voters");
                    let max_added_count = if (status.voters.len(), nodes.len()) == (3, 5) { 2 } else { 1 };
                    assert!(
                        added_nodes.len() <= max_added_count
                            && nodes.len() >= status.voters.len().min(REPLICA_COUNT),
                        "{nodes:?} follows {status:?}"
                    );
                    for node in added_nodes {
                        let is_repair = status.voters.len() < nodes.len()
                            || status.voters.iter().any(|voter| {
                                !observation.reports.contains_key(voter)
                                    || self.topology.nodes[voter].is_draining
                            });
                        let max_count =
                            if is_repair { super::super::repairs::MAX_REPAIR_TRANSFER_COUNT } else { 1 };
                        for (busy_nodes, node) in [(&mut senders, status.leader), (&mut receivers, *node)] {
                            busy_nodes.push(node);
                            let count = busy_nodes.iter().filter(|&&other| other == node).count();
                            assert!(
                                count <= max_count,
                                "{count} transfers share {node}, expected at most {max_count}"
                            );
                        }
                        self.transfer_count += 1;
                    }
                    status.revision = *revision;
                    status.learners =
                        nodes.iter().copied().filter(|node| !status.voters.contains(node)).collect();
                    status.voters.retain(|node| !self.stopped_nodes.contains(node) || nodes.contains(node));
                    self.copied_bytes.retain(|(other, node), _| other != shard || nodes.contains(node));
                    if status.learners.is_empty() {
                        status.voters = nodes.clone();
                    }
                }
                ShardOperation::TransferLeadership(node) => status.leader = *node,
                ShardOperation::Describe | ShardOperation::ListReadReplicas => {
                    panic!("a plan needs no description")
                }
            }
        }
        for (name, source, target) in &plan.moves {
            let (record, ..) = &mut self.databases[name["database-".len()..].parse::<usize>().unwrap()];
            assert!(record.route.shard == *source && record.move_target.is_none(), "{record:?}");
            let target_record = &self.topology.shards[target];
            assert!(target_record.is_founded() && !is_revision_sealed(target_record.revision));
            if !self.aborts_moves {
                Arc::make_mut(record).move_target =
                    Some(MoveTarget { shard: *target, survive: record.survive });
            }
            self.move_count += 1;
        }
        let is_copying = self.advance_copies() | (!self.stalls_moves && self.advance_moves());
        let keys: BTreeSet<_> = plan.records.iter().map(Record::build_key).collect();
        assert_eq!(keys.len(), plan.records.len(), "a round writes a record twice");
        plan.records.iter().for_each(|record| self.topology.apply_record(record));
        self.statuses.retain(|shard, _| !self.topology.shards[shard].is_discarded());
        let has_shard = |record: &DatabaseRecord| {
            record.iter_shards().all(|shard| self.topology.shards[&shard].is_founded())
        };
        assert!(plan.records.is_empty() || self.databases.iter().all(|(record, ..)| has_shard(record)));
        is_copying || plan != Plan::default()
    }

    /// Copies to each learner, and changes the voters of the shards whose learners are complete. Returns whether it did.
    fn advance_copies(&mut self) -> bool {
        let statuses = self.statuses.iter().filter(|(_, status)| !status.learners.is_empty());
        let shards = Vec::from_iter(statuses.map(|(&shard, _)| shard));
        for &shard in &shards {
            let (size_bytes, status) = (self.get_shard_bytes(shard), self.statuses.get_mut(&shard).unwrap());
            let incomplete_learners = status.learners.iter().filter(|&&node| {
                let retained_bytes =
                    self.retained_replicas.remove(&(shard, node)).map_or(0, |replica| replica.size_bytes);
                let copied_bytes = self.copied_bytes.entry((shard, node)).or_insert(retained_bytes);
                *copied_bytes = size_bytes.min(*copied_bytes + self.round_copy_bytes);
                *copied_bytes < size_bytes
            });
            if incomplete_learners.count() == 0 {
                self.copied_bytes.retain(|&(other, _), _| other != shard);
                (status.voters, status.learners) = (self.topology.shards[&shard].members.clone(), Vec::new());
            }
        }
        !shards.is_empty()
    }

    /// Copies the databases that leave each shard, one after another. Returns whether there were any.
    fn advance_moves(&mut self) -> bool {
        let mut credits_bytes = BTreeMap::new();
        for (record, _, size_bytes) in &mut self.databases {
            let (source, Some(target)) = (record.route.shard, record.move_target) else { continue };
            let earlier_bytes = self.moved_bytes.remove(&source).unwrap_or(0);
            let (credit_bytes, is_busy) =
                credits_bytes.entry(source).or_insert((earlier_bytes + self.round_copy_bytes, false));
            let disk_bytes = *size_bytes / self.compression_ratio;
            *is_busy |= disk_bytes > *credit_bytes;
            if !*is_busy {
                (*credit_bytes, self.total_moved_bytes) =
                    (*credit_bytes - disk_bytes, self.total_moved_bytes + disk_bytes);
                let record = Arc::make_mut(record);
                (record.route.shard, record.move_target) = (target.shard, None);
            }
        }
        let busy_sources = credits_bytes.iter().filter(|(_, (_, is_busy))| *is_busy);
        self.moved_bytes = busy_sources.map(|(&source, &(credit_bytes, _))| (source, credit_bytes)).collect();
        !credits_bytes.is_empty()
    }

    /// Runs for `duration_ms`, and returns whether anything was done.
    pub fn run_for(&mut self, duration_ms: u64) -> bool {
        (0..duration_ms / ROUND_MS).filter(|_| self.run_round()).count() > 0
    }

    pub fn run_until_stable(&mut self) {
        assert!((0..20).any(|_| !self.run_for(150_000)), "the planner does not reach a fixed point");
    }

    /// Runs the controller of each of `regions` in turn.
    pub fn run_controllers(&mut self, regions: &[u16]) {
        for &region in regions {
            (self.region, self.hysteresis) = (RegionId(region), Hysteresis::default());
            self.run_until_stable();
        }
    }

    /// Returns the regions of a shard's members, with that of the preferred leader first.
    pub fn list_member_regions(&self, shard: ShardId) -> Vec<u16> {
        let members = self.topology.shards[&shard].members.iter();
        let mut regions: Vec<_> = members.map(|node| node.get_region().0).collect();
        regions[1..].sort_unstable();
        regions
    }

    pub fn count_replicas(&self, node: NodeId) -> usize {
        self.topology.iter_node_shards(node).count()
    }

    pub fn count_leaders(&self, node: NodeId) -> usize {
        self.statuses.values().filter(|status| status.leader == node).count()
    }

    /// Returns the shards whose members have a domain deficit.
    pub fn list_deficient_shards(&self) -> Vec<&ShardRecord> {
        let shards = self.topology.shards.values();
        shards.filter(|shard| self.topology.find_domain_deficit(shard, &shard.members).is_some()).collect()
    }

    #[track_caller]
    pub fn assert_no_deficit(&self) {
        assert_eq!(self.list_deficient_shards(), Vec::<&ShardRecord>::new());
    }

    pub fn count_min_zones(&self) -> usize {
        let get_zone = |node| &self.topology.nodes[node].spec.zone;
        let zone_counts = self
            .topology
            .shards
            .values()
            .map(|shard| shard.members.iter().map(get_zone).collect::<BTreeSet<_>>().len());
        zone_counts.min().unwrap()
    }
}
