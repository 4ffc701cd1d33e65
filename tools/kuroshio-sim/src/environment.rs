//! Everything outside the nodes, which each of them uses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kuroshio_catalog::{ClusterSpec, ShardRecord, Topology};
use kuroshio_proto::{NodeId, ShardId};
use rand::{Rng, SeedableRng};

use crate::audit::Auditor;
use crate::event::{Event, EventQueue};
use crate::executor::Executor;
use crate::fault::FaultModel;
use crate::network::Network;
use crate::node::{PartitionRecords, ProcessId, ProcessInput};
use crate::random::Random;
use crate::{ClusterHandle, Coverage, Simulation, SimulationConfig};

pub(crate) struct Environment {
    pub config: SimulationConfig,
    pub spec: Arc<ClusterSpec>,
    pub founding_topology: Arc<Topology>,
    /// The records of the shards whose members the operator has set. They take precedence over the topology.
    pub announced_shards: BTreeMap<ShardId, ShardRecord>,
    /// The specification of each node that joined later.
    pub joined_specs: BTreeMap<NodeId, Arc<ClusterSpec>>,
    /// The nodes that never start again.
    pub destroyed_nodes: BTreeSet<NodeId>,
    /// Replaces the catalog's records of partitions in a run without one.
    pub partition_records: PartitionRecords,
    pub time_us: u64,
    pub random: Random,
    pub queue: EventQueue,
    pub executor: Executor,
    pub handle: ClusterHandle,
    pub network: Network,
    pub auditor: Auditor,
    pub fault_model: FaultModel,
    pub coverage: Coverage,
    /// The probability that a fault closely follows a replica's change of role, members or install state.
    pub transition_fault_probability: f64,
    /// Whether an operator confirms the disk of each restarted survivor of two voters.
    pub confirms_disks: bool,
}

impl Environment {
    pub fn new(config: SimulationConfig, seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        Self {
            spec: Arc::new(config.spec.clone()),
            founding_topology: Arc::new(Topology::from_spec(&config.spec)),
            announced_shards: BTreeMap::new(),
            joined_specs: BTreeMap::new(),
            destroyed_nodes: BTreeSet::new(),
            partition_records: PartitionRecords::default(),
            time_us: 0,
            queue: EventQueue::default(),
            executor: Executor::default(),
            handle: ClusterHandle::new(random.random()),
            network: Network::new(&config.spec.regions, config.network),
            auditor: Auditor::new(&config.spec),
            fault_model: FaultModel::default(),
            coverage: Coverage::default(),
            transition_fault_probability: 0.0,
            confirms_disks: false,
            random,
            config,
        }
    }

    pub fn schedule_event(&mut self, delay_us: u64, event: Event) {
        self.queue.push_event(self.time_us + delay_us, event);
    }

    pub fn schedule_input(&mut self, delay_us: u64, process: ProcessId, input: ProcessInput) {
        self.schedule_event(delay_us, Event::Process(process, input));
    }

    pub fn schedule_action(&mut self, delay_us: u64, action: impl FnOnce(&mut Simulation) + 'static) {
        self.schedule_event(delay_us, Event::Action(Box::new(action)));
    }
}
