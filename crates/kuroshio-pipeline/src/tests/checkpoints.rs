//! The owner's buffers: when they are frozen, which steps take effect, and what a move carries.

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_state::compute_database_digest;
use kuroshio_storage::{StateStore, Table};

use super::host::{Host, SHARD};
use super::partitions::offload_config;
use super::purges::fetch_status;
use super::scenarios::{DATABASE, build_set, get_unknown_reason, start_host};
use crate::{BufferConfig, PipelineConfig};

fn start_host_with_buffers(buffers: BufferConfig) -> Host {
    start_host(
        PipelineConfig { buffers, ..offload_config(PipelineConfig::default()) },
        DatabaseSettings::default(),
    )
}

pub fn start_offloaded_host() -> Host {
    start_host(offload_config(PipelineConfig::default()), DatabaseSettings::default())
}

fn perform_step(host: &mut Host, step: CheckpointStep) -> CheckpointStatus {
    match host.execute_operation(Operation::Checkpoint(Box::new(step))) {
        Ok(Response::Checkpoint(status)) => *status,
        other => panic!("unexpected reply {other:?}"),
    }
}

fn describe_checkpoint(host: &mut Host) -> CheckpointStatus {
    perform_step(host, CheckpointStep::Describe)
}

fn write_row(host: &mut Host, index: u32, value_bytes: usize) {
    host.execute_mutations(vec![build_set(key!["row", index], value_bytes, None)]).unwrap();
}

pub fn read_keys(host: &mut Host, keys: Vec<Key>) -> Result<Vec<bool>, UnknownReason> {
    match host.execute_operation(Operation::Read(ReadRequest { keys, ..ReadRequest::default() })) {
        Ok(Response::Read(response)) => Ok(response.entries.iter().map(Option::is_some).collect()),
        other => Err(get_unknown_reason(&other).unwrap()),
    }
}

#[test]
fn database_converts_at_its_size_and_then_freezes_by_size_and_by_age() {
    let mut host = start_host_with_buffers(BufferConfig {
        max_local_database_bytes: 5000,
        freeze_bytes: 2000,
        freeze_age_ms: 60_000,
        ..BufferConfig::default()
    });
    write_row(&mut host, 0, 4000);
    assert!(!describe_checkpoint(&mut host).is_partitioned);
    write_row(&mut host, 1, 1000);
    assert_eq!((host.partitions.checkpoint_count, host.replica.list_records(Table::Data).len()), (1, 1));
    write_row(&mut host, 2, 1500);
    write_row(&mut host, 3, 500);
    assert_eq!(host.partitions.checkpoint_count, 2);

    write_row(&mut host, 4, 10);
    // The next leader knows the time from the descriptor alone.
    host.change_epoch(0);
    for (duration_ms, checkpoint_count, age_ms) in [(59_999, 2, 59_999), (1, 3, 0), (1_000_000, 3, 0)] {
        host.advance_time(duration_ms);
        host.run_until_idle();
        assert_eq!(host.partitions.checkpoint_count, checkpoint_count);
        assert_eq!(describe_checkpoint(&mut host).checkpoint_age_ms, age_ms);
    }
    // Checkpoints take no sequence number, and the quota counts the partitions.
    let status = fetch_status(&mut host);
    assert_eq!((status.sequence, host.list_all_records(Table::Data).len()), (5, 5));
    assert!(status.size_bytes > 7010 && host.pipeline.measure_database_bytes() == Some(status.feed_bytes));
}

#[test]
fn corrected_clock_delays_no_freeze() {
    for changes_leader in [false, true] {
        let mut host =
            start_host_with_buffers(BufferConfig { max_local_database_bytes: 0, ..BufferConfig::default() });
        write_row(&mut host, 0, 10);
        host.advance_time(3_600_000);
        write_row(&mut host, 1, 10);
        host.now.wall_ms -= 3_600_000;
        if changes_leader {
            host.change_epoch(0);
        }
        host.advance_time(BufferConfig::default().freeze_age_ms);
        host.run_until_idle();
        assert_eq!(host.partitions.checkpoint_count, 2);
    }
}

#[test]
fn no_database_converts_before_cluster_version_9() {
    let config =
        PipelineConfig { cluster_version: ProtocolVersion::V8, ..offload_config(PipelineConfig::default()) };
    let mut host = start_host(config, DatabaseSettings::default());
    write_row(&mut host, 0, 10);
    let get_version = |host: &Host| host.replica.list_records(Table::Metadata)[0].1[0];
    assert_eq!(get_version(&host), 7);
    host.pipeline.set_cluster_version(ProtocolVersion::V9);
    write_row(&mut host, 1, 10);
    assert_eq!((get_version(&host), host.partitions.checkpoint_count), (8, 1));
}

#[test]
fn partition_never_converts_and_holds_the_largest_records() {
    let settings = DatabaseSettings { load_id: Some(PARTITION_LOAD_ID), ..DatabaseSettings::default() };
    let mut host = start_host(offload_config(PipelineConfig::default()), settings);
    let load_key = transfer::build_load_key(PARTITION_LOAD_ID);
    let keys = [1, 2, 3].map(|byte| Key(vec![byte; MAX_BASE_KEY_BYTES].into()));
    for key in keys.clone() {
        let checks = vec![Check::Versionstamp { key: load_key.clone(), expected: None }];
        let bundle = Bundle { checks, mutations: vec![build_set(key, MAX_BASE_VALUE_BYTES, None)] };
        let operation = Operation::new_commit(host.generate_id(), bundle);
        assert!(matches!(host.execute_operation(operation), Ok(Response::Outcome(Outcome::Committed(_)))));
    }
    host.change_epoch(0);
    assert_eq!(read_keys(&mut host, [&[load_key], &keys[..2]].concat()), Ok(vec![false, true, true]));
    assert!(!describe_checkpoint(&mut host).is_partitioned);
}

#[test]
fn steps_take_effect_only_for_the_current_buffer_and_map() {
    let mut host = start_offloaded_host();
    host.partitions.is_driver_stopped = true;
    write_row(&mut host, 0, 10);
    let frozen = describe_checkpoint(&mut host);
    let (frozen_id, other_id) = (frozen.frozen_id.unwrap(), CheckpointId(5));
    let map = PartitionMap { version: 7, partitions: Vec::new() };
    let build_install =
        |frozen_id, map_version| CheckpointStep::InstallMap { frozen_id, map_version, map: map.clone() };
    for step in [
        build_install(other_id, 0),
        build_install(frozen_id, 1),
        CheckpointStep::Drop { frozen_id: other_id, map_version: 0 },
    ] {
        assert_eq!(perform_step(&mut host, step), frozen);
    }
    let invalid = CheckpointStep::InstallMap { frozen_id, map_version: 0, map: PartitionMap::default() };
    assert!(matches!(
        host.execute_operation(Operation::Checkpoint(Box::new(invalid))),
        Err(RequestError::Invalid(_))
    ));

    let installed = perform_step(&mut host, build_install(frozen_id, 0));
    assert_eq!(installed, CheckpointStatus { map: map.clone(), ..frozen });
    assert_eq!(perform_step(&mut host, CheckpointStep::Drop { frozen_id, map_version: 0 }), installed);
    let dropped = perform_step(&mut host, CheckpointStep::Drop { frozen_id, map_version: 7 });
    assert_eq!((dropped.base_id, dropped.frozen_id, dropped.frozen_bytes), (frozen_id, None, 0));
    let read = CheckpointStep::ReadBuffer { frozen_id, range: BASE_KEY_RANGE, max_bytes: 1, max_count: 1 };
    assert_eq!(
        get_unknown_reason(&host.execute_operation(Operation::Checkpoint(Box::new(read)))),
        Some(UnknownReason::Conflict)
    );
}

#[test]
fn full_buffer_refuses_bundles_until_the_next_drop() {
    let mut host = start_host_with_buffers(BufferConfig {
        max_buffer_bytes: 3000,
        ..offload_config(PipelineConfig::default()).buffers
    });
    host.partitions.is_driver_stopped = true;
    (0..3).for_each(|index| write_row(&mut host, index, 2000));
    let token = host.send_mutations(DATABASE, vec![build_set(key!["row", 3], 10, None)]);
    host.run_until_idle();
    assert_eq!(get_unknown_reason(&host.replies[&token]), Some(UnknownReason::Overloaded));
    assert_eq!(read_keys(&mut host, vec![key!["row", 2], key!["row", 3]]), Ok(vec![true, false]));
    host.partitions.is_driver_stopped = false;
    host.run_until_idle();
    write_row(&mut host, 3, 10);
}

#[test]
fn erasure_counts_until_the_partitions_have_lost_its_rows() {
    let buffers = BufferConfig { max_local_database_bytes: 0, ..BufferConfig::default() };
    let mut host = start_host_with_buffers(buffers);
    write_row(&mut host, 0, 10);
    host.partitions.is_driver_stopped = true;
    let range = KeyRange::from_prefix(&key!["row"]);
    let erasures = Bundle::from_erased_range(range.clone())
        .mutations
        .into_iter()
        .filter(|mutation| matches!(mutation, Mutation::Erase { .. }));
    host.execute_mutations([Mutation::PurgeRange { range }].into_iter().chain(erasures).collect()).unwrap();
    for (is_driver_stopped, count) in [(true, 1), (false, 0)] {
        host.partitions.is_driver_stopped = is_driver_stopped;
        for _ in 0..10 {
            host.advance_time(100);
            host.run_until_idle();
        }
        let status = fetch_status(&mut host);
        assert_eq!((status.purge_count, status.erasure_count), (count, count));
    }
    assert_eq!(host.list_all_records(Table::Data), []);
}

fn perform_move_step(host: &mut Host, database: DatabaseId, step: MoveStep) -> MoveStatus {
    let token = host.send_request(database, Operation::Move { generation: 1, step });
    host.run_until_idle();
    let Some(Ok(Response::Move(status))) = host.replies.remove(&token) else {
        panic!("expected the status of a move")
    };
    *status
}

#[test]
fn move_carries_both_buffers_with_their_markers_and_the_map() {
    // The slots alternate, so each is once the active one.
    for checkpoint_count in [1, 2] {
        let mut source = start_offloaded_host();
        let expiry = Some(Expiry::AfterMs(1000));
        for _ in 0..checkpoint_count {
            source
                .execute_mutations(Vec::from_iter(
                    (0..9).map(|index| build_set(key!["row", index], 10, expiry)),
                ))
                .unwrap();
        }
        source.partitions.is_driver_stopped = true;
        for index in 0..4 {
            source.execute_mutations(vec![Mutation::Delete { key: key!["row", index] }]).unwrap();
        }
        source
            .execute_mutations(Vec::from_iter((4..9).map(|index| build_set(key!["row", index], 10, None))))
            .unwrap();
        // The markers of the deadlines now precede the earliest deadline.
        source.advance_time(10_000);
        source.run_until_idle();
        let before = describe_checkpoint(&mut source);

        let mut target =
            Host::new(Default::default(), source.budget.clone(), offload_config(PipelineConfig::default()));
        target.partitions.is_driver_stopped = true;
        target.advance_time(10_000);
        perform_move_step(&mut source, DATABASE, MoveStep::BeginExport { target: ShardId(8) });
        perform_move_step(
            &mut target,
            DATABASE,
            MoveStep::BeginImport { source: ShardId(8), source_generation: 0 },
        );
        let drop_step =
            CheckpointStep::Drop { frozen_id: before.frozen_id.unwrap(), map_version: before.map.version };
        assert_eq!(
            perform_step(&mut source, drop_step),
            CheckpointStatus { is_moving: true, ..before.clone() }
        );

        let (mut start, mut chunk_count) = (MoveCursor::Snapshot(Bytes::new()), 0);
        while start != MoveCursor::End {
            chunk_count += 1;
            if chunk_count == 20 {
                source.execute_mutations(vec![Mutation::Delete { key: key!["row", 4] }]).unwrap();
            }
            let chunk = perform_move_step(&mut source, DATABASE, MoveStep::ReadChunk { start, max_bytes: 1 })
                .chunk
                .unwrap();
            if chunk.is_current && !chunk.is_sealed {
                perform_move_step(&mut source, DATABASE, MoveStep::Seal);
            }
            start = chunk.end.clone();
            perform_move_step(&mut target, DATABASE, MoveStep::WriteChunk(Box::new(chunk)));
        }
        let route = Route { shard: SHARD, database: DATABASE };
        let [source_digest, target_digest] = [&source, &target]
            .map(|host| compute_database_digest(route, &*host.replica.store.take_snapshot()).unwrap());
        assert_eq!(source_digest.checksum, target_digest.checksum);

        target.partitions.adopt_bases(source.partitions);
        target.partitions.is_driver_stopped = false;
        let keys = Vec::from_iter((0..9).map(|index| key!["row", index]));
        assert_eq!(read_keys(&mut target, keys), Ok(Vec::from_iter((0..9).map(|index| index > 4))));
        let record_counts = [Table::Data, Table::Requests].map(|table| target.list_all_records(table).len());
        assert_eq!((target.partitions.checkpoint_count, record_counts), (2, [4, 0]));
    }
}
