//! A core with several routers and no replica. The tests supply the replies of other nodes.

use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_admission::NodeBudget;
use kuroshio_catalog::{ShardPurpose, ShardRecord, ShardState, Survive, Topology};
use kuroshio_core::*;
use kuroshio_proto::*;
use kuroshio_replica::MessagePriority;
use kuroshio_routing::{Delivery, ResultSink, Submission, decode_result, encode_reply};
use kuroshio_storage::{Log, LogOptions, MemoryFileSystem, MemoryStore};

struct UnusedSink;

impl ResultSink for UnusedSink {
    fn deliver_results(&self, _: Vec<Delivery>) {
        panic!("only the host delivers results");
    }
}

fn create_core() -> NodeCore {
    let mut config = CoreConfig::new(NodeId(0), DiskId(0), 0);
    (config.router_count, config.router.max_pending_bytes) = (NonZeroU8::new(3).unwrap(), 30_000);
    let (log, _) = Log::open(Arc::new(MemoryFileSystem::new(0)), LogOptions::default()).unwrap();
    NodeCore::new(config, Arc::new(MemoryStore::new()), log.get_reader(), NodeBudget::new(1 << 20))
}

fn submit_request(
    core: &NodeCore,
    region: u16,
    database: DatabaseId,
    operation: &Operation,
    outputs: &mut Outputs,
) {
    let request = ShardRequest::new(Route { shard: ShardId::new(RegionId(region), 1), database }, operation);
    let (submission, sink) = (Submission { tag: region.into(), request }, Arc::new(UnusedSink) as _);
    core.submit_requests(
        Now::default(),
        vec![submission],
        Duration::from_secs(region.into()),
        &sink,
        outputs,
    );
}

fn list_failures(outputs: Outputs) -> Vec<(u64, UnknownReason)> {
    let results = outputs.into_outputs().flat_map(|output| match output {
        NodeOutput::DeliverResults(_, results) => results,
        _ => Vec::new(),
    });
    let failures = results.map(|Delivery { tag, result, .. }| match decode_result(&result) {
        Err(RequestError::Unknown(error)) => (tag, error.reason),
        result => panic!("expected an unknown result, got {result:?}"),
    });
    failures.collect()
}

#[test]
fn only_tenant_commits_and_reads_are_recorded_with_their_status() {
    let (core, mut outputs) = (create_core(), Outputs::default());
    let request_id: RequestId = "id".parse().unwrap();
    let lookup = Operation::Lookup(request_id.clone());
    let not_seen = ShardReply::from_result(&Err(Unknown::new(UnknownReason::NotSeen, "").into()));
    let (commit, cancel) =
        (Operation::new_commit(request_id.clone(), Bundle::default()), Operation::Cancel(request_id));
    let encode_outcome = |outcome| ShardReply::from_result(&Ok(Response::Outcome(outcome)));
    let versionstamp = Versionstamp { sequence: 1, term: 1 };
    let success =
        encode_outcome(Outcome::Committed(Commit { versionstamp, time_ms: 1, results: Vec::new() }));
    let rejection = encode_outcome(Outcome::NotCommitted(Rejection {
        sequence: 1,
        time_ms: 1,
        reason: RejectionReason::QuotaExceeded,
        failed_checks: Vec::new(),
        mutation_index: None,
        patch_failure: None,
    }));
    let refusal = ShardReply::from_result(&Err(Unknown::new(UnknownReason::Unavailable, "").into()));
    let tenant = DatabaseId::FIRST_TENANT;
    let cases = [
        (tenant, &commit, &success),
        (tenant, &commit, &rejection),
        (tenant, &commit, &refusal),
        (tenant, &lookup, &success),
        (tenant, &lookup, &not_seen),
        (tenant, &lookup, &refusal),
        (tenant, &cancel, &success),
        (DatabaseId::CATALOG, &commit, &success),
    ];
    for (database, operation, _) in cases {
        submit_request(&core, 2, database, operation, &mut outputs);
    }
    // With the seed 0, the tokens of router 2 start here.
    for (token, (_, _, reply)) in (2 << 56..).zip(cases) {
        let now = Now { monotonic_us: 150_000, wall_ms: 0, ..Now::default() };
        core.handle_messages(
            now,
            NodeId::new(RegionId(2), 0),
            vec![encode_reply(token, reply, None)],
            &mut outputs,
        );
    }
    assert_eq!(core.get_router_metrics().pending_count, 0);
    let samples = outputs.into_outputs().find_map(|output| match output {
        NodeOutput::RecordRequests(samples) => Some(samples),
        _ => None,
    });
    use SampleStatus::*;
    let samples = samples
        .unwrap()
        .into_iter()
        .map(|sample| (sample.database, sample.home_region, sample.status, sample.latency_us));
    let statuses = [Committed, Rejected, RefusedCommit, Read, Read, RefusedRead];
    assert_eq!(Vec::from_iter(samples), statuses.map(|status| (tenant, RegionId(2), status, 150_000)));
}

#[test]
fn one_timer_serves_the_deadlines_of_all_routers() {
    let (core, mut timeouts) = (create_core(), Vec::new());
    for region in [3, 1, 2] {
        submit_request(
            &core,
            region,
            DatabaseId::FIRST_TENANT,
            &Operation::Describe,
            &mut Outputs::default(),
        );
    }
    while core.get_router_deadline_us() < u64::MAX {
        let (now, mut outputs) = (
            Now { monotonic_us: core.get_router_deadline_us(), wall_ms: 0, ..Now::default() },
            Outputs::default(),
        );
        core.handle_router_timeout(now, &mut outputs);
        timeouts
            .extend(list_failures(outputs).into_iter().map(|(tag, _)| (tag, now.monotonic_us / 1_000_000)));
    }
    assert_eq!(timeouts, [(1, 1), (2, 2), (3, 3)]);
}

#[test]
fn routers_share_one_memory_limit() {
    let count_admitted = |region_count: u16| {
        let (core, mut outputs) = (create_core(), Outputs::default());
        for index in 0..300 {
            let database = DatabaseId(DatabaseId::FIRST_TENANT.0 + u64::from(index));
            submit_request(&core, 1 + index % region_count, database, &Operation::Describe, &mut outputs);
        }
        300 - list_failures(outputs)
            .iter()
            .filter(|(_, reason)| *reason == UnknownReason::Unavailable)
            .count()
    };
    assert!((1..300).contains(&count_admitted(1)));
    assert_eq!(count_admitted(3), count_admitted(1));
}

#[test]
fn router_time_does_not_decrease_for_a_thread_that_waited_for_the_lock() {
    let (core, mut outputs) = (create_core(), Outputs::default());
    let later = Now { monotonic_us: 5_000_000, wall_ms: 0, ..Now::default() };
    core.handle_disconnect(later, NodeId(1), &mut outputs);
    submit_request(&core, 1, DatabaseId::FIRST_TENANT, &Operation::Describe, &mut outputs);
    assert!((later.monotonic_us..u64::MAX).contains(&core.get_router_deadline_us()));
}

#[test]
fn requests_with_unordered_submission_times_all_get_results() {
    let (core, mut outputs) = (create_core(), Outputs::default());
    let route = Route { shard: ShardId::new(RegionId(1), 1), database: DatabaseId::FIRST_TENANT };
    let sink = Arc::new(UnusedSink) as _;
    let commit = Operation::new_commit("id".parse().unwrap(), Bundle::default());
    // The times alternate between two rounds of the router's request window.
    for (tag, monotonic_us) in (0..).zip([1_000_000, 999_999, 1_000_001]) {
        let submissions = vec![Submission { tag, request: ShardRequest::new(route, &commit) }];
        let now = Now { monotonic_us, wall_ms: 0, ..Now::default() };
        core.submit_requests(now, submissions, Duration::from_secs(1), &sink, &mut outputs);
    }
    core.handle_router_timeout(Now { monotonic_us: 3_000_000, wall_ms: 0, ..Now::default() }, &mut outputs);
    let mut tags = Vec::from_iter(list_failures(outputs).into_iter().map(|(tag, _)| tag));
    tags.sort_unstable();
    assert_eq!(tags, [0, 1, 2]);
}

#[test]
fn requests_and_replies_of_the_catalog_precede_those_of_tenants() {
    let tenant_shard = ShardId::new(RegionId(0), 1);
    for (shard, expected) in
        [(ShardId::CATALOG, MessagePriority::Replication), (tenant_shard, MessagePriority::Normal)]
    {
        let (core, now, mut outputs) = (create_core(), Now::default(), Outputs::default());
        let record = ShardRecord {
            id: shard,
            survive: Survive::Zone,
            purpose: ShardPurpose::Shared,
            state: ShardState::Stable,
            founders: Vec::new(),
            members: vec![NodeId(1)],
            departing_nodes: Vec::new(),
            revision: 0,
        };
        let topology = Arc::new(Topology { shards: [(shard, record)].into(), ..Topology::default() });
        core.apply_topology(now, TopologyView::from_topology(topology), &mut outputs);
        let request = ShardRequest::new(Route { shard, database: DatabaseId::CATALOG }, &Operation::Describe);
        core.submit_requests(
            now,
            vec![Submission { tag: 0, request }],
            Duration::from_secs(1),
            &(Arc::new(UnusedSink) as _),
            &mut outputs,
        );
        let reply = (ReplyAddress { node: NodeId(2), token: 0 }, ShardReply::NotLeader(None));
        core.route_replies(now, shard, vec![reply], &mut outputs);
        let sends = outputs.into_outputs().filter_map(|output| match output {
            NodeOutput::Send(peer, priority, _) => Some((peer, priority)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(sends), [(NodeId(1), expected), (NodeId(2), expected)]);
    }
}
