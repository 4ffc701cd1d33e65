//! Requests that stay pending for long. The tests supply the replies of the router's own replicas.

use kuroshio_proto::*;
use kuroshio_routing::*;

const NODE: NodeId = NodeId(0);
const SILENT_SHARD: ShardId = ShardId::new(RegionId(0), 1);
const HEALTHY_SHARD: ShardId = ShardId::new(RegionId(0), 2);

fn build_time(time_ms: u64) -> Now {
    Now { monotonic_us: time_ms * 1000, wall_ms: 0 }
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
    router.handle_local_reply(build_time(5000), 0, ShardReply::from_result(&Ok(Response::ResultTooLarge)));
    assert!(submit_request(&mut router, 5000, route, &Operation::Describe));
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

#[test]
fn redirected_poll_waits_only_for_the_rest_of_its_time() {
    let mut router = create_router();
    let build_poll = |wait_ms| {
        Operation::Changes(ChangesRequest {
            after: Some(0),
            limit: 1,
            wait_ms,
            prefix: None,
            min_revision: 0,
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
