//! Requests that stay pending for long. The tests supply the replies of the router's own replicas.

use std::sync::Arc;

use kuroshio_proto::*;
use kuroshio_routing::*;

const NODE: NodeId = NodeId(0);
const SILENT_SHARD: ShardId = ShardId::new(RegionId(0), 1);
const HEALTHY_SHARD: ShardId = ShardId::new(RegionId(0), 2);

fn build_time(time_ms: u64) -> Now {
    Now { monotonic_us: time_ms * 1000, wall_ms: 0, ..Now::default() }
}

fn create_router() -> Router<()> {
    let mut router =
        Router::new(NODE, RouterConfig { max_pending_bytes: 100_000, ..RouterConfig::default() }, 0);
    for shard in [SILENT_SHARD, HEALTHY_SHARD] {
        router.set_local_group(Now::default(), shard, 1, Some(NODE), vec![NODE]);
    }
    router
}

fn build_route(shard: ShardId, database_index: u64) -> Route {
    Route { shard, database: DatabaseId(DatabaseId::FIRST_TENANT.0 + database_index) }
}

/// Returns whether the router admits the request.
fn submit_request(router: &mut Router<()>, time_ms: u64, route: Route, operation: &Operation) -> bool {
    let pending_count = router.get_metrics().pending_count;
    router.submit_request(build_time(time_ms), (), ShardRequest::new(route, operation), 10_000_000);
    router.get_metrics().pending_count > pending_count
}

fn admits_healthy_requests(router: &mut Router<()>, time_ms: u64) -> bool {
    (0..20).all(|_| submit_request(router, time_ms, build_route(HEALTHY_SHARD, 0), &Operation::Describe))
}

#[test]
fn databases_of_a_silent_shard_together_leave_memory_for_others() {
    let mut router = create_router();
    for index in 1..=1000 {
        submit_request(&mut router, 5 * index, build_route(SILENT_SHARD, index), &Operation::Describe);
    }
    assert!(admits_healthy_requests(&mut router, 5000));
    let route = build_route(SILENT_SHARD, 1001);
    assert!(!submit_request(&mut router, 5000, route, &Operation::Describe));
    router.handle_local_reply(
        build_time(5000),
        0,
        ShardReply::from_result(&Ok(Response::ResultTooLarge { element_bytes: 0 })),
    );
    assert!(submit_request(&mut router, 5000, route, &Operation::Describe));
}

fn answer_last_request(router: &mut Router<()>, time_ms: u64, result: OperationResult) {
    let Some(RouterOutput::Request(address, _)) = router.take_outputs().pop() else {
        panic!("the last request was not sent")
    };
    router.handle_local_reply(build_time(time_ms), address.token, ShardReply::from_result(&result));
}

fn build_rate_limit_error() -> OperationResult {
    Err(Unknown::new(UnknownReason::RateLimited, "from the test").into())
}

#[test]
fn reads_and_errors_of_a_stalled_shard_do_not_end_the_silence_of_its_commits() {
    let mut router = create_router();
    let commit = Operation::new_commit("a".parse().unwrap(), Bundle::default());
    let lookup = Operation::Lookup("a".parse().unwrap());
    for index in 1..=1000 {
        let (time_ms, route) = (5 * index, build_route(SILENT_SHARD, index));
        for (operation, result) in [
            (&commit, build_rate_limit_error()),
            (&lookup, Ok(Response::ResultTooLarge { element_bytes: 0 })),
        ] {
            if submit_request(&mut router, time_ms, route, operation) {
                answer_last_request(&mut router, time_ms, result);
            }
        }
        submit_request(&mut router, time_ms, route, &commit);
    }
    assert!(admits_healthy_requests(&mut router, 5000));
}

fn fill_silent_share(router: &mut Router<()>, start_ms: u64) {
    assert!((1..=1000).any(|index| {
        !submit_request(router, start_ms + 5 * index, build_route(SILENT_SHARD, index), &Operation::Describe)
    }));
}

#[test]
fn shard_that_answers_with_an_error_is_not_silent() {
    let mut router = create_router();
    fill_silent_share(&mut router, 0);
    submit_request(&mut router, 5000, build_route(HEALTHY_SHARD, 0), &Operation::Describe);
    answer_last_request(&mut router, 5001, build_rate_limit_error());
    assert!(admits_healthy_requests(&mut router, 5600));
}

#[test]
fn silent_shard_without_a_pending_request_gets_one_request_and_later_all() {
    for (time_ms, expected_count) in [(10_500, 1), (11_000, 20)] {
        let (mut router, route) = (create_router(), build_route(HEALTHY_SHARD, 0));
        submit_request(&mut router, 0, route, &Operation::Describe);
        fill_silent_share(&mut router, 5000);
        router.handle_timeout(build_time(10_000));
        let admissions =
            (0..20).filter(|_| submit_request(&mut router, time_ms, route, &Operation::Describe));
        assert_eq!(admissions.count(), expected_count);
    }
}

/// Returns the most pending requests in the first and in the third 10 s of the silence of `region_count` regions. The caller
/// has memory for 130, and each region has its own router.
fn measure_max_pending_counts(region_count: u64, is_limited_by_bytes: bool) -> [u64; 2] {
    const MAX_REQUEST_COUNT: usize = 130;
    const OVERHEAD_BYTES: usize = 4096;
    let mut routers: Vec<_> = (0..region_count).map(|_| create_router()).collect();
    let totals = Arc::<SilentTotals>::default();
    routers.iter_mut().for_each(|router| router.set_silent_totals(totals.clone()));
    let count_pending_requests =
        |routers: &[Router<()>]| routers.iter().map(|router| router.get_metrics().pending_count).sum::<u64>();
    let mut pending_counts = Vec::new();
    for index in 0..600 {
        let now = build_time(50 * index);
        routers.iter_mut().for_each(|router| router.handle_timeout(now));
        let free_count = MAX_REQUEST_COUNT.saturating_sub(count_pending_requests(&routers) as usize);
        let mut memory = CallerMemory { overhead_bytes: OVERHEAD_BYTES, ..CallerMemory::UNLIMITED };
        match is_limited_by_bytes {
            true => memory.free_bytes = free_count * OVERHEAD_BYTES,
            false => memory.free_request_count = free_count,
        }
        let shard = ShardId::new(RegionId((index % region_count).try_into().unwrap()), 1);
        let request = ShardRequest::new(build_route(shard, index), &Operation::Describe);
        routers[(index % region_count) as usize].submit_limited_request(now, (), request, 10_000_000, memory);
        pending_counts.push(count_pending_requests(&routers));
    }
    [&pending_counts[..200], &pending_counts[400..]].map(|counts| *counts.iter().max().unwrap())
}

#[test]
fn silent_shards_hold_most_of_the_memory_of_their_caller_in_a_pause_and_a_third_in_an_outage() {
    for is_limited_by_bytes in [true, false] {
        let max_counts = measure_max_pending_counts(1, is_limited_by_bytes);
        assert!(matches!(max_counts, [126..=128, 43..=45]), "max_counts {max_counts:?}");
    }
}

#[test]
fn regions_in_an_outage_together_hold_a_third_of_the_memory_of_their_caller() {
    for is_limited_by_bytes in [true, false] {
        let [_, max_count] = measure_max_pending_counts(2, is_limited_by_bytes);
        assert!(matches!(max_count, 43..=46), "max_count {max_count}");
    }
}

#[test]
fn steps_of_a_move_take_no_memory_from_other_requests() {
    let mut router = create_router();
    let step = Operation::Move { generation: 1, step: MoveStep::Describe };
    assert!((0..1000).all(|_| submit_request(&mut router, 0, build_route(SILENT_SHARD, 1), &step)));
    assert!(admits_healthy_requests(&mut router, 0));
}

#[test]
fn full_router_admits_a_request_for_the_catalog() {
    let mut router = create_router();
    assert!((1..=1000).any(|index| !submit_request(
        &mut router,
        0,
        build_route(SILENT_SHARD, index),
        &Operation::Describe
    )));
    let route = Route { shard: ShardId::CATALOG, database: DatabaseId::CATALOG };
    assert!(submit_request(&mut router, 0, route, &Operation::Describe));
}

/// A restarted sole voter needs the catalog, while the requests of its tenants wait for that voter.
#[test]
fn tenant_with_the_counter_of_the_catalog_leaves_its_share() {
    let mut router = create_router();
    let tenant = Route { shard: SILENT_SHARD, database: DatabaseId(1 << 40) };
    assert_eq!(tenant.database.get_counter(), DatabaseId::CATALOG.get_counter());
    assert!((0..1000).any(|_| !submit_request(&mut router, 0, tenant, &Operation::Describe)));
    let route = Route { shard: ShardId::CATALOG, database: DatabaseId::CATALOG };
    assert!(submit_request(&mut router, 0, route, &Operation::Describe));
}

/// Returns whether the router admits a request of the token `secret`.
fn submit_token_request(router: &mut Router<()>, secret: u64, database_index: u64) -> bool {
    let pending_count = router.get_metrics().pending_count;
    let request = ShardRequest {
        authentication: Some(Authentication { secret: SecretId(secret), sequence: 1 }),
        ..ShardRequest::new(build_route(HEALTHY_SHARD, database_index), &Operation::Describe)
    };
    router.submit_request(build_time(0), (), request, 10_000_000);
    router.get_metrics().pending_count > pending_count
}

#[test]
fn full_token_leaves_memory_to_another_token() {
    for database_count in [1, 10_000] {
        let mut router = create_router();
        let refused_indexes =
            (0..10_000).filter(|index| !submit_token_request(&mut router, 1, index % database_count));
        assert!(refused_indexes.count() > 0);
        assert!((0..10).all(|_| submit_token_request(&mut router, 2, 10_000)), "{database_count} databases");
    }
}

#[test]
fn full_databases_refuse_no_other_database_of_their_token() {
    for database_count in [1, 8] {
        let mut router = create_router();
        let refused_indexes =
            (0..1000).filter(|index| !submit_token_request(&mut router, 1, index % database_count));
        assert!(refused_indexes.count() > 0);
        for index in database_count..20_000 {
            assert!(submit_token_request(&mut router, 1, index), "database {index} beside {database_count}");
            answer_last_request(&mut router, 0, Ok(Response::ResultTooLarge { element_bytes: 0 }));
        }
    }
}

#[test]
fn redirected_poll_waits_only_for_the_rest_of_its_time() {
    let mut router = create_router();
    let build_poll = |wait_ms| {
        Operation::Changes(ChangesRequest {
            after: Some(0),
            limit: 1,
            wait_ms,
            prefix: None,
            ..ChangesRequest::default()
        })
    };
    submit_request(&mut router, 0, build_route(SILENT_SHARD, 0), &build_poll(60_000));
    for (time_ms, shard) in [(20_000, HEALTHY_SHARD), (45_000, SILENT_SHARD)] {
        router.handle_local_reply(
            build_time(time_ms),
            0,
            ShardReply::Moved(Forwarding { shard, generation: 1 }),
        );
        let Some(RouterOutput::Request(_, request)) = router.take_outputs().pop() else {
            panic!("the poll was not sent")
        };
        let operation = codec::encode(&build_poll(60_000 - time_ms as u32));
        assert_eq!(request.operation, codec::encode(&Operation::Forwarded { generation: 1, operation }));
    }
}
