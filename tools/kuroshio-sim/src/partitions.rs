//! The setting that offloads every database to partitions, and the checks that follow such a run.

use std::collections::BTreeSet;
use std::time::Duration;

use kuroshio_catalog::PartitionName;
use kuroshio_partitions::CheckpointConfig;
use kuroshio_pipeline::BufferConfig;
use kuroshio_proto::{
    Bundle, DatabaseId, Mutation, Operation, PartitionEntry, RequestId, Response, TERMS_PER_ACCEPTED_LOSS,
    Value, key,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{Simulation, SimulationConfig};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

impl SimulationConfig {
    /// Gives every database partitions, with the sizes of a node's `max_local_database_mib = 0`.
    pub fn offload_all_databases(&mut self) {
        self.replica.pipeline.buffers = BufferConfig::from_local_limit(0);
        self.checkpoints = CheckpointConfig::from_local_limit(0);
    }

    /// Like [`Self::offload_all_databases`], with buffers and partitions of a few records.
    pub(crate) fn draw_partition_sizes(&mut self, random: &mut Random) {
        self.replica.pipeline.buffers = BufferConfig {
            max_local_database_bytes: random.choose_value(&[0, 0, 400]),
            freeze_bytes: random.choose_value(&[256, 1 << 10, 4 << 10]),
            freeze_age_ms: random.choose_value(&[300, 2000]),
            max_buffer_bytes: random.choose_value(&[16 << 10, 4 << 30]),
        };
        self.checkpoints = CheckpointConfig {
            max_partition_bytes: random.choose_value(&[1 << 10, 2 << 10, 8 << 10]),
            page_bytes: random.choose_value(&[128, 1 << 10, 512 << 10]),
            concurrent_partition_count: random.choose_value(&[4, 16]),
            safety_delay: Duration::from_millis(random.choose_value(&[0, 0, 20, 300])),
        };
    }
}

impl Simulation {
    /// Returns the committed map of `database`.
    pub fn list_partitions(&self, database: DatabaseId) -> &[PartitionEntry] {
        self.environment.auditor.partitions.owners.get(&database).map_or(&[], |owner| &owner.partitions)
    }

    /// Processes events until the partitions of every database have all its writes, which liveness requires.
    pub fn wait_until_buffers_drain(&mut self) {
        let mut databases = BTreeSet::from_iter(self.environment.auditor.partitions.owners.keys().copied());
        self.poll_until(|simulation| {
            let owners = &simulation.environment.auditor.partitions.owners;
            let get_buffers = |database: &DatabaseId| owners.get(database).map(|owner| &owner.buffers);
            databases.retain(|database| {
                get_buffers(database)
                    .is_some_and(|state| state.layout.frozen_id.is_some() || state.active.size_bytes > 0)
            });
            databases
                .first()
                .map_or(Ok(()), |database| Err(format!("{database:?} keeps {:?}", get_buffers(database))))
        });
    }

    /// Causes a last checkpoint of each database with partitions, which must drain its buffers and delete its orphans. The
    /// histories lack that write, so they must be checked before.
    pub fn check_last_checkpoints(&mut self) {
        self.wait_until_buffers_drain();
        let databases = Vec::from_iter(self.environment.auditor.partitions.owners.keys().copied());
        for &database in &databases {
            self.poll_until(|simulation| simulation.commit_unrecorded_write(database));
        }
        self.wait_until_buffers_drain();
        self.poll_until(|simulation| {
            databases.iter().try_for_each(|&database| simulation.check_orphans(database))
        });
    }

    fn commit_unrecorded_write(&mut self, database: DatabaseId) -> Result<(), String> {
        let (handle, route) =
            (self.get_handle(), self.environment.auditor.partitions.owners[&database].route);
        let (nodes, random) = (self.list_nodes(), &mut self.environment.random);
        let (gateway, number) = (random.choose_value(&nodes), random.random::<u64>());
        let mutations = vec![Mutation::Set { key: key!["last"], value: Value::Int(0), expiry: None }];
        let operation = Operation::new_commit(
            RequestId::Permanent(format!("last-{number}").into()),
            Bundle { checks: Vec::new(), mutations },
        );
        match self
            .block_on(async move { handle.call_operation(gateway, route, &operation, ATTEMPT_TIMEOUT).await })
        {
            Ok(Response::Outcome(_)) => Ok(()),
            result => Err(format!("the last write to {route:?} returns {result:?}")),
        }
    }

    fn check_orphans(&self, database: DatabaseId) -> Result<(), String> {
        let shard = self.environment.auditor.partitions.owners[&database].route.shard;
        let leader = self.find_leader(shard).ok_or("the owner has no leader")?;
        if self.get_status(shard, leader).is_some_and(|status| status.term >= TERMS_PER_ACCEPTED_LOSS) {
            return Ok(());
        }
        let mapped =
            self.list_partitions(database).iter().filter_map(|entry| PartitionName::parse_name(&entry.name));
        let process = self.get_process(leader).expect("the leader runs");
        let listed = BTreeSet::from_iter(process.partition_directory.list_partitions(database));
        let mapped = BTreeSet::from_iter(mapped);
        let difference = listed.symmetric_difference(&mapped).next();
        difference.map_or(Ok(()), |name| {
            Err(format!("partition {name} is only in the map or only in the directory"))
        })
    }
}
