//! A core whose replica opens before the node knows the shard.

use std::sync::Arc;

use kuroshio_admission::NodeBudget;
use kuroshio_catalog::fixtures::build_topology;
use kuroshio_core::*;
use kuroshio_proto::*;
use kuroshio_storage::{Log, LogOptions, MemoryFileSystem, MemoryStore};

#[test]
fn replica_takes_the_round_trip_time_of_a_later_topology() {
    let (log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), LogOptions::default()).unwrap();
    let (config, store) = (CoreConfig::new(NodeId(0), DiskId(0), 0), Arc::new(MemoryStore::new()));
    let core = NodeCore::new(config, store, log.get_reader(), NodeBudget::new(1 << 20));
    let mut outputs = Outputs::default();
    core.restore_shards(
        [(ShardId::CATALOG, Default::default())].into(),
        TopologyView::default(),
        &mut outputs,
    );
    let Some(NodeOutput::OpenShard(opening)) = outputs.into_outputs().next() else {
        panic!("no shard opens")
    };
    let mut shard_loop = core.open_shard(Now::default(), *opening, 0).unwrap();
    // The replica has no leader, so its next turn is due after a third more than a heartbeat interval at most.
    let mut measure_longest_wait_us = || {
        let waits_us = (0..50).map(|_| {
            let (now, mut inputs) =
                (Now { monotonic_us: shard_loop.get_next_deadline_us(), ..Now::default() }, Vec::new());
            shard_loop.get_handle().take_inputs(&mut inputs);
            shard_loop.run_turn(now, &mut inputs, &mut Vec::new()).unwrap();
            shard_loop.get_next_deadline_us() - now.monotonic_us
        });
        waits_us.max().unwrap()
    };
    assert_eq!(measure_longest_wait_us(), 100_000);
    let mut topology = build_topology(&[1, 1, 1]);
    topology.regions.values_mut().for_each(|region| region.rtt_ms.fill(150.0));
    core.apply_topology(
        Now::default(),
        TopologyView::from_topology(Arc::new(topology)),
        &mut Outputs::default(),
    );
    assert_eq!(measure_longest_wait_us(), 150_000);
}
