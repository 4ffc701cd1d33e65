//! The production service of a gateway, with bursts beyond its memory and with faults of the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use http::header::AUTHORIZATION;
use http::{Extensions, HeaderMap};
use kuroshio_catalog::{Access, DatabaseScope, Survive, TokenDefinition};
use kuroshio_grpc::DatabaseOperation;
use kuroshio_proto::*;
use kuroshio_service::exchange::{Call, CallBatch, EncodedCall, Exchange};
use kuroshio_service::{GatewayLimits, GatewayMemory, Service, Session};
use kuroshio_sim::{ClusterHandle, Simulation, SimulationConfig, build_fast_placement};
use rand::Rng;

use crate::scenario::*;

const BATCH_COUNT: u64 = 40;
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

struct DecodedCall(Call);

impl EncodedCall for DecodedCall {
    type Error = Unknown;

    fn decode_call(self) -> Result<Call, Unknown> {
        Ok(self.0)
    }

    fn convert_refusal(refusal: Unknown) -> Unknown {
        refusal
    }
}

/// A database with a token of its own.
#[derive(Clone)]
struct Tenant {
    name: &'static str,
    route: Route,
    session: Session,
    batch_call_count: u64,
}

impl Tenant {
    fn create(
        simulation: &mut Simulation,
        service: &Arc<Service>,
        name: &'static str,
        batch_call_count: u64,
    ) -> Self {
        let (route, service) =
            (simulation.create_database(name, RegionId(0), Survive::Zone).get_route(), service.clone());
        let session = simulation.block_on(async move {
            let definition = TokenDefinition::new(vec![DatabaseScope::Prefix(name.into())], Access::Write);
            let token = service.catalog.create_token(None, definition).await.unwrap().token;
            let headers = HeaderMap::from_iter([(AUTHORIZATION, format!("Bearer {token}").parse().unwrap())]);
            service.open_session(&headers, &Extensions::new()).await.unwrap()
        });
        Self { name, route, session, batch_call_count }
    }

    /// Returns a commit that adds 1 to the counter with the key `tag`.
    fn build_call(&self, tag: u64) -> DecodedCall {
        let padding =
            Mutation::Set { key: key!["padding"], value: Value::Bytes(vec![7; 2000].into()), expiry: None };
        let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key![tag as u32], 1), padding] };
        let operation = Operation::new_commit(tag.to_string().parse().unwrap(), bundle);
        let incarnation = None;
        let request = Ok(DatabaseOperation { database: self.name.into(), incarnation, operation });
        DecodedCall(Call { client_tag: tag, encoded_bytes: 2100, request })
    }

    /// Sends all batches on one stream, and returns the one result of each call, by its tag.
    async fn send_batches(
        self,
        service: Arc<Service>,
        handle: ClusterHandle,
        timeout: Duration,
    ) -> Vec<OperationResult> {
        let (session, call_count) = (self.session.clone(), BATCH_COUNT * self.batch_call_count);
        let batches = stream::iter(0..BATCH_COUNT).then(move |index| {
            let tags = index * self.batch_call_count..(index + 1) * self.batch_call_count;
            let batch =
                CallBatch { calls: tags.map(|tag| self.build_call(tag)).collect(), timeout: Some(timeout) };
            let pause = handle.sleep_for(BATCH_INTERVAL);
            async move {
                pause.await;
                Ok(batch)
            }
        });
        let mut exchange = Exchange::new(service.clone(), session, batches.boxed(), service.shutdown.clone());
        let mut results = vec![None; call_count as usize];
        while let Some(batch) = exchange.next().await {
            for reply in batch.unwrap().replies {
                assert!(
                    results[reply.client_tag as usize].replace(reply.result).is_none(),
                    "a call has two replies"
                );
            }
        }
        results.into_iter().map(|result| result.expect("each call has a reply")).collect()
    }

    /// Requires that each committed call has taken effect once, and no refused one at all. Returns the number of each kind.
    fn check_effects(&self, simulation: &mut Simulation, results: &[OperationResult]) -> (usize, usize) {
        let (mut committed_count, mut refused_count) = (0, 0);
        for (first_tag, results) in (0_u32..).step_by(500).zip(results.chunks(500)) {
            let keys = (first_tag..).take(results.len()).map(|tag| key![tag]).collect();
            let (handle, route) = (simulation.get_handle(), self.route);
            let read = Operation::Read(ReadRequest { keys, ..ReadRequest::default() });
            let response = simulation
                .block_on(async move { handle.call_operation(GATEWAY, route, &read, 10 * SECOND).await });
            for (count, result) in get_counters(&expect_read(response)).into_iter().zip(results) {
                let expected_counts = match result {
                    Ok(Response::Outcome(Outcome::Committed(_))) => 1..=1,
                    Err(RequestError::Unknown(cause)) if cause.reason.excludes_effect() => 0..=0,
                    Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => 0..=1,
                    other => panic!("the result is {other:?}, expected a commit or a retryable error"),
                };
                assert!(expected_counts.contains(&count), "the counter is {count} after {result:?}");
                committed_count += usize::from(result.is_ok());
                refused_count += usize::from(expected_counts == (0..=0));
            }
        }
        (committed_count, refused_count)
    }
}

/// Returns the digest of the run, and the number of the heavy tenant's calls that were refused without an effect.
fn run_burst(seed: u64) -> ((u64, u64), usize) {
    let mut config = SimulationConfig::new(&[5], 0.0);
    config.add_placement(build_fast_placement());
    let mut simulation = Simulation::new(config, seed);
    simulation.wait_until_placed();
    let limits = GatewayLimits { memory: GatewayMemory::new(2 << 20), ..GatewayLimits::default() };
    let service = simulation.start_service(GATEWAY, &limits);
    let tenants = [("heavy", 100), ("light", 1)]
        .map(|(name, count)| Tenant::create(&mut simulation, &service, name, count));
    let mut random = simulation.get_handle().fork_random();
    let timeouts = [random.random_range(200..3000) * MILLISECOND, 10 * SECOND];
    let tasks = [0, 1].map(|index| {
        let calls =
            tenants[index].clone().send_batches(service.clone(), simulation.get_handle(), timeouts[index]);
        simulation.spawn_task(Some(GATEWAY), calls)
    });

    simulation.run_for(random.random_range(100..800) * MILLISECOND);
    let shard = tenants[0].route.shard;
    let mut members = simulation.list_nodes();
    members.retain(|&node| node != GATEWAY && simulation.get_status(shard, node).is_some());
    members.sort_by_key(|&node| simulation.find_leader(shard) != Some(node));
    members.iter().for_each(|&node| simulation.pause_node(node, false));
    simulation.run_for(random.random_range(600..1200) * MILLISECOND);
    if random.random() {
        simulation.kill_node(members.remove(0));
    }
    members.iter().for_each(|&node| simulation.resume_node(node));

    let results = tasks.map(|task| simulation.wait_for_task(task));
    // A copy of a refused call would arrive within this time.
    simulation.run_for(12 * SECOND);
    let [(committed_count, refused_count), (light_count, _)] =
        [0, 1].map(|index| tenants[index].check_effects(&mut simulation, &results[index]));
    assert!(committed_count > 0, "seed {seed}: no call of the heavy tenant has committed");
    assert_eq!(
        light_count as u64,
        BATCH_COUNT,
        "seed {seed}: {:?}",
        results[1].iter().find(|result| result.is_err())
    );
    assert_eq!(limits.memory.get_reserved_bytes(), 0, "seed {seed}: the streams have left a reservation");
    (simulation.get_digest(), refused_count)
}

#[test]
fn refused_calls_of_a_burst_have_no_effect_and_another_token_commits_all() {
    let refused_count: usize = (0..12).map(|seed| run_burst(seed).1).sum();
    assert!(refused_count > 0, "no burst has exceeded the gateway's memory");
}

#[test]
fn run_with_a_service_replays_exactly() {
    assert_eq!(run_burst(100), run_burst(100));
}
