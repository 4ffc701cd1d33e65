//! A power loss while the log relocates the only copy of committed entries.

use kuroshio_proto::{DatabaseId, DatabaseSettings, Mutation, Route, ShardId, Value, key};
use kuroshio_sim::{DatabaseClient, IoFault};
use kuroshio_storage::LogOptions;

use crate::scenario::*;

#[test]
fn power_loss_at_every_step_of_a_relocation_keeps_the_unapplied_commits_of_a_sole_voter() {
    const VALUE_BYTES: u64 = 1500;
    const OPTIONS: LogOptions =
        LogOptions { segment_bytes: 1 << 10, max_spare_segment_count: 1, target_size_bytes: 2 << 10 };
    for operation_count in 0.. {
        let mut busy_shard = ShardId::CATALOG;
        let mut scenario = Scenario::start(|setup| {
            (setup.founders, setup.seed, setup.config.log) = (vec![A], operation_count, OPTIONS);
            setup.shorten_log();
            busy_shard = setup.config.add_shard(vec![A]);
        });
        let route = Route { shard: busy_shard, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + 1) };
        let busy_client = DatabaseClient::new(&scenario.simulation, route, DatabaseSettings::default());
        scenario.simulation.block_on(busy_client.clone().create_database());
        scenario.commit_increments(3);
        scenario.simulation.stall_replica(scenario.shard, A, 60 * SECOND);
        assert!(scenario.get_status(A).applied_index < scenario.get_status(A).last_index);

        scenario.simulation.inject_io_fault(A, IoFault::PowerLossAfter(operation_count));
        let mut tasks = Vec::new();
        let has_lost_power = (0..12).any(|_| {
            let value = Value::Bytes(vec![0; VALUE_BYTES as usize].into());
            let operation =
                scenario.build_commit(Vec::new(), vec![Mutation::Set { key: key![1], value, expiry: None }]);
            let call = busy_client.clone().call_operation(GATEWAY, operation, 5 * SECOND);
            tasks.push(scenario.simulation.spawn_task(None, call));
            scenario
                .simulation
                .run_until(300 * MILLISECOND, |simulation| simulation.get_status(busy_shard, A).is_none())
        });
        scenario.simulation.clear_io_faults(A);
        let log_bytes = scenario.simulation.measure_log_bytes(A);
        scenario.simulation.cut_power(A);
        scenario.simulation.start_node(A);
        assert_eq!(scenario.read_gold(), 3);
        tasks.into_iter().for_each(|task| drop(expect_commit(scenario.simulation.wait_for_task(task))));
        busy_client.check_history(&mut scenario.simulation);
        scenario.finish();
        if !has_lost_power {
            return assert!(
                log_bytes < 12 * VALUE_BYTES,
                "the log has {log_bytes} bytes, so it relocated nothing"
            );
        }
    }
}
