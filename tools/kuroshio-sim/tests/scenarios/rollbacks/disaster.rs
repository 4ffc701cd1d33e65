//! A cluster in which the catalog, a source and a target go back to disk images independently of each other.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{Catalog, DatabaseDefinition, Grant, Incarnation, get_control_shard};
use kuroshio_proto::*;
use kuroshio_sim::{
    ClusterHandle, DiskImage, LinkFault, RollbackScope, Simulation, SimulationConfig, enable_trace,
};

use crate::scenario::*;

pub const NAME: &str = "game";
/// Each region has one node. The first three hold the catalog.
pub const CATALOG: [NodeId; 3] = [build_node(0), build_node(1), build_node(2)];
pub const SOURCE: NodeId = build_node(3);
pub const TARGET: NodeId = build_node(4);
const RTT_MS: u32 = 20;
/// It covers the search for stray copies, and the delay after which a missing database is reported.
pub const RECONCILIATION_TIME: Duration = Duration::from_secs(45);

const fn build_node(region: u16) -> NodeId {
    NodeId::new(RegionId(region), 0)
}

/// The parts of the cluster that go back to their images.
#[derive(Debug, Clone, Copy)]
pub struct Loss {
    pub has_catalog: bool,
    pub has_source: bool,
    pub has_target: bool,
}

pub const TOTAL_LOSS: Loss = Loss { has_catalog: true, has_source: true, has_target: true };

/// The parameters of one run.
#[derive(Debug, Clone, Copy)]
pub struct Case {
    pub loss: Loss,
    /// The steps after which the images are taken.
    pub image_step_count: usize,
    /// The further steps until the rollback, unless the operations end before.
    pub lost_step_count: usize,
    pub scope: RollbackScope,
    /// The node that is cut off while the others resume.
    pub isolated_node: Option<NodeId>,
    pub seed: u64,
}

/// Returns a run whose images precede all lost operations.
pub fn build_case(loss: Loss, scope: RollbackScope, isolated_node: Option<NodeId>) -> Case {
    Case { loss, image_step_count: 0, lost_step_count: usize::MAX, scope, isolated_node, seed: 0 }
}

pub fn start_disaster(loss: Loss, scope: RollbackScope, isolated_node: Option<NodeId>) -> Disaster {
    Disaster::start(build_case(loss, scope, isolated_node))
}

/// Calls `simulate` for each step until it returns that the images followed the last. Consecutive runs take the variants in
/// turn. The variable `ROLLBACK_VARIANT_COUNT` sets the runs per step, and `ROLLBACK_FIRST_SEED` skips runs.
pub fn run_at_every_step(loss: Loss, simulate: impl Fn(Case) -> bool) {
    let read_variable = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let variant_count: usize = read_variable("ROLLBACK_VARIANT_COUNT", 1);
    for index in read_variable("ROLLBACK_FIRST_SEED", 0).. {
        let case = Case {
            loss,
            image_step_count: index / variant_count,
            lost_step_count: [usize::MAX, 2, usize::MAX, 5, 9][index % 5],
            scope: [RollbackScope::DataDisk, RollbackScope::Directory][index % 2],
            isolated_node: [Some(TARGET), None, Some(SOURCE)][index % 3],
            seed: index as u64,
        };
        println!("{case:?}");
        if simulate(case) {
            return;
        }
    }
}

pub fn build_definition(home: NodeId) -> DatabaseDefinition {
    DatabaseDefinition::new(NAME, format!("region-{}", home.get_region().0))
}

/// Sends requests as the gateway of one node does.
#[derive(Clone)]
pub struct Gateway {
    node: NodeId,
    pub catalog: Arc<Catalog>,
    pub handle: ClusterHandle,
    /// Replaces the shard of the record, as in a gateway that has missed the later moves.
    stale_shard: Option<ShardId>,
    /// The incarnation of each attempted commit that was acknowledged, by the commit's number.
    commits: Rc<RefCell<Vec<Option<Incarnation>>>>,
}

impl Gateway {
    pub async fn call_database(&self, operation: Operation) -> Result<(Response, Incarnation), RequestError> {
        let record = self.catalog.resolve_database(NAME).await?;
        let mut database = self.catalog.authorize_database(&Grant::ClusterAdmin, &record)?;
        database.route.route.shard = self.stale_shard.unwrap_or(record.route.shard);
        let result = self.handle.call_operation(self.node, database.route, &operation, SECOND).await;
        Ok((self.catalog.resolve_fenced_result(result)?, database.get_incarnation()))
    }

    /// Attempts a bundle that writes its number at both ends of the key space. Returns the number if it is acknowledged.
    pub async fn try_commit(&self) -> Option<usize> {
        let number = self.commits.borrow().len();
        self.commits.borrow_mut().push(None);
        let mutations = ["a", "z"].map(|end| Mutation::Set {
            key: key![end, number as u32],
            value: Value::Int(number as i64),
            expiry: None,
        });
        let bundle = Bundle { checks: Vec::new(), mutations: mutations.into() };
        let commit = Operation::new_commit(RequestId::Permanent(format!("commit-{number}").into()), bundle);
        let Ok((Response::Outcome(Outcome::Committed(_)), incarnation)) = self.call_database(commit).await
        else {
            return None;
        };
        self.commits.borrow_mut()[number] = Some(incarnation);
        Some(number)
    }

    /// Moves the database to the region of `home`, and waits for the end.
    pub async fn move_database(&self, home: NodeId) {
        self.catalog.move_database(NAME, &build_definition(home).home_region, None).await.unwrap();
        assert_eq!(self.catalog.wait_for_move(NAME).await.unwrap().home_region, home.get_region());
    }

    /// Writes rows between the two ends, so that these are in different pages of a snapshot.
    async fn write_filler_rows(&self) {
        let mutations = (0..3u32).map(|index| Mutation::Set {
            key: key!["filler", index],
            value: Value::Bytes(vec![0; 2048].into()),
            expiry: None,
        });
        let bundle = Bundle { checks: Vec::new(), mutations: mutations.collect() };
        self.call_database(Operation::new_commit(RequestId::Permanent("filler".into()), bundle))
            .await
            .unwrap();
    }

    /// Returns the numbers of the commits that a strong read shows, and requires each bundle to be whole.
    async fn read_commits(&self) -> Result<(BTreeSet<usize>, Incarnation), RequestError> {
        let ranges = ["a", "z"].map(|end| RangeRead {
            range: KeyRange::from_prefix(&key![end]),
            limit: 1000,
            reverse: false,
            count_only: false,
        });
        let read = Operation::Read(ReadRequest { ranges: ranges.into(), ..ReadRequest::default() });
        let (response, incarnation) = self.call_database(read).await?;
        let ranges = expect_read(Ok(response)).ranges;
        let [first, last] = [0, 1].map(|index| {
            BTreeSet::from_iter(ranges[index].entries.iter().map(|entry| match entry.value {
                Value::Int(number) => number as usize,
                ref value => panic!("the value is {value:?}, expected the number of a commit"),
            }))
        });
        assert_eq!(first, last, "a bundle is applied in part");
        Ok((first, incarnation))
    }
}

pub struct Disaster {
    pub simulation: Simulation,
    case: Case,
    commits: Rc<RefCell<Vec<Option<Incarnation>>>>,
    images: Vec<(NodeId, DiskImage)>,
    /// Whether the operator has accepted a loss of the catalog's commits.
    pub is_catalog_loss_accepted: bool,
}

impl Disaster {
    pub fn start(case: Case) -> Self {
        Self::start_at_version(case, ProtocolVersion::LATEST)
    }

    pub fn start_at_version(case: Case, version: ProtocolVersion) -> Self {
        Self::start_with_config(case, |config| config.spec.cluster_version = version)
    }

    pub fn start_with_config(case: Case, adjust_config: impl FnOnce(&mut SimulationConfig)) -> Self {
        if let Ok(filter) = std::env::var("RUST_LOG") {
            enable_trace(&filter);
        }
        let mut config = SimulationConfig::new(&[1; 5], RTT_MS.into());
        config.add_placement(Default::default());
        adjust_config(&mut config);
        (config.moves.chunk_bytes, config.moves.stall_timeout) = (2048, 10 * SECOND);
        let mut simulation = Simulation::new(config, case.seed);
        simulation.wait_until_settled();
        let mut voters = simulation.fetch_topology().shards[&ShardId::CATALOG].members.clone();
        voters.sort();
        assert_eq!(voters, CATALOG);
        Self { simulation, case, commits: Rc::default(), images: Vec::new(), is_catalog_loss_accepted: false }
    }

    pub fn connect_gateway(&self, node: NodeId) -> Gateway {
        let (catalog, handle) = (self.simulation.get_catalog(node).unwrap(), self.simulation.get_handle());
        Gateway { node, catalog, handle, stale_shard: None, commits: self.commits.clone() }
    }

    /// Runs `call` to its end on the gateway of `node`.
    pub fn call_gateway<T: 'static>(
        &mut self,
        node: NodeId,
        call: impl AsyncFnOnce(Gateway) -> T + 'static,
    ) -> T {
        let gateway = self.connect_gateway(node);
        self.simulation.block_on(async move { call(gateway).await })
    }

    /// Creates the database at the source, with the commit 0.
    pub fn create_filled_database(&mut self) {
        self.call_gateway(CATALOG[0], async |gateway| {
            gateway.catalog.create_databases(vec![build_definition(SOURCE)]).await.unwrap();
            gateway.write_filler_rows().await;
            gateway.try_commit().await.unwrap();
        });
        self.simulation.run_for(2 * SECOND);
    }

    /// Returns the acknowledged commits, with their incarnations.
    pub fn list_commits(&self) -> BTreeMap<usize, Incarnation> {
        let commits = self.commits.borrow();
        commits
            .iter()
            .enumerate()
            .filter_map(|(number, incarnation)| Some((number, (*incarnation)?)))
            .collect()
    }

    /// Runs until `step_count` steps of moves and changes of the database's record have occurred, or until `is_done`.
    fn run_steps(&mut self, step_count: usize, is_done: &impl Fn() -> bool) {
        let catalog = self.simulation.get_catalog(CATALOG[0]).unwrap();
        let observe_progress = |simulation: &Simulation| {
            let mut records = Vec::new();
            catalog.visit_databases(|record| records.push(record.clone()));
            (simulation.list_move_steps().len(), records)
        };
        let (mut progress, mut remaining_count) = (observe_progress(&self.simulation), step_count);
        self.simulation.wait_until("the steps occur", |simulation| {
            let previous = std::mem::replace(&mut progress, observe_progress(simulation));
            remaining_count -= usize::from(previous != progress);
            remaining_count == 0 || is_done()
        });
    }

    /// Runs `operations` on the catalog's leader, takes the images during them, and ends them with a power loss at the
    /// time of the rollback. Returns whether they had ended before the images, and the commits before the images.
    pub fn lose_operations(
        &mut self,
        operations: impl AsyncFnOnce(Gateway) + 'static,
    ) -> (bool, BTreeSet<usize>) {
        let (gateway, has_ended) = (self.connect_gateway(CATALOG[0]), Rc::new(RefCell::new(false)));
        let is_done = || *has_ended.borrow();
        let task_flag = has_ended.clone();
        self.simulation.spawn_task(Some(CATALOG[0]), async move {
            operations(gateway).await;
            task_flag.replace(true);
        });
        self.run_steps(self.case.image_step_count, &is_done);
        let Loss { has_catalog, has_source, has_target } = self.case.loss;
        let nodes = CATALOG.into_iter().filter(|_| has_catalog);
        let nodes = nodes.chain(has_source.then_some(SOURCE)).chain(has_target.then_some(TARGET));
        self.images = nodes.map(|node| (node, self.simulation.take_disk_image(node))).collect();
        let result = (is_done(), self.list_commits().into_keys().collect());
        self.run_steps(self.case.lost_step_count, &is_done);
        self.simulation.cut_power(CATALOG[0]);
        result
    }

    /// Performs [`Self::start_from_images`], and accepts the losses.
    pub fn resume_from_images(&mut self) {
        self.start_from_images();
        self.run_operator(8 * SECOND);
    }

    /// Starts the nodes on their images, beside the isolated node of the case.
    pub fn start_from_images(&mut self) {
        self.simulation.roll_back_shards(std::mem::take(&mut self.images), self.case.scope);
        self.simulation.end_faults();
        // A gateway compares its copy with the catalog at each renewal.
        for (node, catalog) in self.simulation.list_nodes().into_iter().zip(self.list_catalogs()) {
            self.simulation.spawn_task(Some(node), async move { catalog.run_lease_renewal().await });
        }
        self.simulation.partition_nodes(self.case.isolated_node.as_slice(), LinkFault::Drop);
    }

    /// Runs for `duration`, and meanwhile accepts the loss of commits in every replica that waits.
    pub fn run_operator(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() {
            self.simulation.run_for(SECOND);
            for node in self.simulation.list_nodes() {
                for &shard in self.simulation.get_catalog(node).unwrap().get_topology().shards.keys() {
                    let status = self.simulation.get_status(shard, node);
                    if status.is_some_and(|status| status.leader.is_none() && status.lacks_commits) {
                        self.is_catalog_loss_accepted |= shard == ShardId::CATALOG;
                        self.simulation.accept_data_loss(shard, node, Vec::new());
                    }
                }
            }
        }
    }

    /// Attempts a commit through `node`, at the only zone-survivable shard of its region.
    pub fn commit_at_stale_route(&mut self, node: NodeId) -> Option<usize> {
        let stale_shard = Some(get_control_shard(node.get_region()));
        self.call_gateway(node, async move |gateway| Gateway { stale_shard, ..gateway }.try_commit().await)
    }

    /// Attempts commits through the nodes of the source and of the target, and returns the acknowledged ones. In every
    /// second run, those also use stale routes.
    pub fn commit_on_both_sides(&mut self) -> BTreeSet<usize> {
        let mut numbers = BTreeSet::new();
        for node in [SOURCE, TARGET].repeat(2) {
            numbers.extend(self.call_gateway(node, async |gateway| gateway.try_commit().await));
            if self.case.seed % 4 < 2 {
                numbers.extend(self.commit_at_stale_route(node));
            }
        }
        numbers
    }

    fn list_catalogs(&self) -> Vec<Arc<Catalog>> {
        self.simulation
            .list_nodes()
            .into_iter()
            .filter_map(|node| self.simulation.get_catalog(node))
            .collect()
    }

    /// Returns whether `status` would name the database as missing.
    pub fn is_reported_missing(&self) -> bool {
        self.list_catalogs().iter().any(|catalog| catalog.list_missing_databases() == [NAME])
    }

    /// Returns the databases that `status` would report without a name.
    pub fn list_unlisted_databases(&self) -> Vec<Route> {
        self.list_catalogs().iter().flat_map(|catalog| catalog.list_unlisted_databases()).collect()
    }

    /// Returns the shards that `status` would name for diverged copies.
    pub fn list_diverged_shards(&self) -> BTreeSet<ShardId> {
        let catalogs = self.list_catalogs();
        catalogs
            .iter()
            .flat_map(|catalog| catalog.list_diverged_databases())
            .flat_map(|(_, shards)| shards)
            .collect()
    }

    pub fn read_commits(&mut self) -> Result<(BTreeSet<usize>, Incarnation), RequestError> {
        self.call_gateway(CATALOG[0], async |gateway| gateway.read_commits().await)
    }

    /// Returns the commits of each copy that an operator can reach: the served one, or each that `status` names.
    pub fn read_copies(&mut self) -> Vec<(BTreeSet<usize>, Incarnation)> {
        let shards = self.list_diverged_shards();
        if shards.is_empty() {
            return match self.read_commits() {
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => {
                    Vec::new()
                }
                result => vec![result.expect("status names no diverged copies, so the database answers")],
            };
        }
        let read_copy = |shard| {
            self.call_gateway(CATALOG[0], async move |gateway| {
                gateway.catalog.select_copy(NAME, shard).await
            })
            .unwrap();
            self.read_commits().unwrap()
        };
        shards.into_iter().map(read_copy).collect()
    }

    /// Requires that the name, after a creation if it is absent, takes a commit and that `status` is then healthy.
    pub fn require_usable_name(&mut self) {
        self.run_operator(2 * SECOND);
        let number = self.call_gateway(CATALOG[0], async |gateway| {
            let record = gateway.catalog.fetch_database(NAME).await.unwrap();
            let home = record.map_or(SOURCE, |record| build_node(record.home_region.0));
            gateway.catalog.create_databases(vec![build_definition(home)]).await.unwrap();
            gateway.try_commit().await.expect("the database takes a commit")
        });
        self.run_operator(3 * SECOND);
        assert!(self.read_commits().unwrap().0.contains(&number));
        assert_eq!((self.is_reported_missing(), self.list_diverged_shards()), (false, BTreeSet::new()));
    }
}
