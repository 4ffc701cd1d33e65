//! The target of a move before its activation.

use bytes::Bytes;
use kuroshio_proto::*;
use kuroshio_state::format::layout::{KeySpace, Section};
use kuroshio_state::format::request_record::{RequestRecord, encode_timed_records, purge_outcomes};
use kuroshio_state::history_writes::HistoryWrites;
use kuroshio_storage::{WriteBatch, WriteOperation};

use super::host::{Host, build_route};
use super::scenarios::{DATABASE, build_add, get_unknown_reason, start_host};
use crate::PipelineConfig;

const IMPORTED_DATABASE: DatabaseId = DatabaseId(DATABASE.0 + 100);
const BEGIN_IMPORT: MoveStep = MoveStep::BeginImport { source: ShardId(99), source_generation: 0 };

fn send_step(host: &mut Host, step: MoveStep) -> u64 {
    host.send_request(IMPORTED_DATABASE, Operation::Move { generation: 1, step })
}

/// Returns a target that has the whole snapshot.
fn start_target() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let chunk = MoveChunk {
        start: MoveCursor::Snapshot(Bytes::new()),
        end: MoveCursor::Log(1),
        is_current: true,
        is_sealed: false,
        is_deletion: false,
        fences: Default::default(),
        writes: Bytes::new(),
        descriptor: Bytes::new(),
    };
    for step in [BEGIN_IMPORT, MoveStep::WriteChunk(Box::new(chunk))] {
        let token = send_step(&mut host, step);
        host.run_until_idle();
        host.replies.remove(&token).unwrap().unwrap();
    }
    host
}

#[test]
fn target_reports_a_complete_copy_only_with_a_quorum() {
    let mut host = start_target();
    let token = send_step(&mut host, BEGIN_IMPORT);
    host.run_evaluation();
    assert_eq!(host.replies.get(&token), None);
    host.run_until_idle();
    assert!(matches!(host.replies[&token], Ok(Response::Move(_))));
}

#[test]
fn forwarded_request_is_held_only_until_its_deadline() {
    let mut host = start_target();
    let tokens = [(); 3].map(|()| {
        host.advance_time(6_000);
        let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add()] };
        let operation = codec::encode(&Operation::new_commit(host.generate_id(), bundle));
        let address = ReplyAddress { node: NodeId(1), token: host.now.wall_ms };
        let forwarded = Operation::Forwarded { generation: 1, operation };
        host.pipeline.handle_fenced_request(
            host.now,
            address,
            build_route(IMPORTED_DATABASE),
            10_000,
            forwarded,
        );
        host.run_until_idle();
        address.token
    });
    let reasons = tokens.map(|token| host.replies.get(&token).map(get_unknown_reason));
    assert_eq!(reasons, [Some(Some(UnknownReason::Timeout)), None, None]);
}

#[test]
fn replayed_purge_deletes_the_previous_value() {
    let (record, mut value) = (RequestRecord { bundle_hash: None, reply: vec![1; 1000].into() }, Vec::new());
    encode_timed_records(5, [(&[7; 16], &record)].into_iter(), &mut value);
    let purged_value = purge_outcomes(&value).unwrap().unwrap();
    let deletion_counts = [&value, &purged_value].map(|value| {
        let (mut writes, mut batch) = (HistoryWrites::default(), WriteBatch::default());
        let key_space = KeySpace { shard: ShardId(1), database: IMPORTED_DATABASE };
        writes.push_write(key_space, (Section::TimedRequests, &[1; 16], Some(value)), 0);
        writes.drain_writes(&mut batch);
        batch
            .iter_operations()
            .filter(|(_, operation)| matches!(operation, WriteOperation::Delete { .. }))
            .count()
    });
    assert_eq!(deletion_counts, [0, 1]);
}
