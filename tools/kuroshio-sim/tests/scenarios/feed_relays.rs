//! The relays of a busy feed, with subscribers on every node of two regions.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use kuroshio_feed::{FeedHub, FeedId, FeedMetrics, FeedReader};
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, Simulation, SimulationConfig, Subscriber};

use crate::scenario::*;

const RTT_MS: u64 = 200;
/// From the commit time, which precedes the fsync.
const MAX_DELAY_MS: u64 = RTT_MS / 2 + 40;
const REMOTE_REGION: RegionId = RegionId(1);

struct Fixture {
    scenario: Scenario,
    remote_shard: ShardId,
    subscribers: Vec<(NodeId, Rc<Subscriber>)>,
}

impl Fixture {
    fn start() -> Self {
        let mut remote_shard = None;
        let mut scenario = Scenario::start(|setup| {
            setup.config = SimulationConfig::new(&[5, 3], RTT_MS as f64);
            remote_shard =
                Some(setup.config.add_shard((0..3).map(|index| NodeId::new(REMOTE_REGION, index)).collect()));
        });
        let Scenario { simulation, client, .. } = &mut scenario;
        let subscribers = (simulation.list_nodes().into_iter())
            .map(|node| {
                (
                    node,
                    Subscriber::start(simulation, client.clone(), node, 0.into(), FeedFilter::default())
                        .unwrap(),
                )
            })
            .collect();
        let mut fixture = Self { scenario, remote_shard: remote_shard.unwrap(), subscribers };
        fixture.commit_for(2);
        fixture
    }

    fn commit_increments_for(&mut self, duration_s: u64) {
        let end_us = self.scenario.simulation.get_time_us() + duration_s * 1_000_000;
        while self.scenario.simulation.get_time_us() < end_us {
            let operation = self.scenario.build_increment();
            expect_commit(self.scenario.call_operation(B, &operation));
        }
    }

    /// Commits without a pause, and returns the longest delay of an event.
    fn commit_for(&mut self, duration_s: u64) -> u64 {
        self.commit_increments_for(duration_s);
        let delays_ms =
            self.subscribers.iter().map(|(_, subscriber)| subscriber.delays_ms.take().into_iter().max());
        delays_ms.map(|delay_ms| delay_ms.expect("each subscriber receives an event")).max().unwrap()
    }

    fn read_counters(&self, select: fn(&FeedMetrics) -> &AtomicU64) -> Vec<(u64, NodeId)> {
        let read_counter =
            |node| select(&self.scenario.simulation.get_feed_hub(node).unwrap().metrics).load(Relaxed);
        self.subscribers.iter().map(|&(node, _)| (read_counter(node), node)).collect()
    }

    /// Returns the node that relays most in `region`, and ends its subscriber.
    fn take_relay(&mut self, region: RegionId) -> NodeId {
        let counters = self.read_counters(|metrics| &metrics.pushed_bytes).into_iter();
        let (_, relay) = counters.filter(|(_, node)| node.get_region() == region).max().unwrap();
        self.subscribers.retain(|&(node, _)| node != relay);
        relay
    }

    /// Asserts that the remote region receives every event from a relay, after half a round trip.
    #[track_caller]
    fn assert_relayed(&mut self) {
        let list_remote_polls = |fixture: &Self| {
            let counters = fixture.read_counters(|metrics| &metrics.polled_event_count).into_iter();
            Vec::from_iter(counters.filter(|(_, node)| node.get_region() == REMOTE_REGION))
        };
        let expected = list_remote_polls(self);
        let delay_ms = self.commit_for(1);
        assert!(delay_ms <= MAX_DELAY_MS, "delay_ms is {delay_ms}, expected at most {MAX_DELAY_MS}");
        assert_eq!(list_remote_polls(self), expected);
    }

    fn wait_for_subscribers(&mut self, is_done: impl Fn(&Subscriber) -> bool) {
        let are_done = |_: &Simulation| self.subscribers.iter().all(|(_, subscriber)| is_done(subscriber));
        self.scenario.simulation.wait_until("every subscriber has the expected state", are_done);
    }

    fn wait_for_last_event(&mut self) -> u64 {
        let sequence =
            expect_read(self.scenario.call_operation(B, &build_gold_read(Consistency::Strong))).sequence;
        self.wait_for_subscribers(|subscriber| subscriber.position.get().sequence == sequence);
        sequence
    }

    fn finish(mut self) {
        self.wait_for_last_event();
        self.subscribers.clear();
        let simulation = &mut self.scenario.simulation;
        simulation.end_faults();
        simulation.wait_until("every feed without a reader has ended", |simulation| {
            simulation
                .list_nodes()
                .into_iter()
                .filter_map(|node| simulation.get_feed_hub(node))
                .all(|hub| hub.count_feeds() == 0)
        });
        self.scenario.finish();
    }
}

#[test]
fn busy_feed_has_one_relay_per_region_and_the_leader_is_none() {
    let mut fixture = Fixture::start();
    fixture.assert_relayed();
    let mut relays = fixture.read_counters(|metrics| &metrics.pushed_bytes);
    relays.retain(|&(size_bytes, _)| size_bytes > 0);
    assert!(
        matches!(relays[..], [(_, GATEWAY | SPARE), (_, node)] if node.get_region() == REMOTE_REGION),
        "{relays:?}"
    );
    fixture.finish();
}

#[test]
fn failed_relay_delays_its_children_briefly_and_is_replaced() {
    let faults: [fn(&mut Simulation, NodeId); 3] = [
        Simulation::kill_node,
        |simulation, relay| simulation.pause_node(relay, false),
        // The relay still reaches its children.
        |simulation, relay| simulation.disrupt_links(&[A, B, C, GATEWAY, SPARE], &[relay], LinkFault::Drop),
    ];
    for (region, inject_fault) in
        [RegionId(0), REMOTE_REGION].into_iter().flat_map(|region| faults.map(|fault| (region, fault)))
    {
        let mut fixture = Fixture::start();
        let relay = fixture.take_relay(region);
        inject_fault(&mut fixture.scenario.simulation, relay);
        let delay_ms = fixture.commit_for(5);
        assert!(delay_ms < 2000, "delay_ms is {delay_ms} after a fault of {relay}");
        fixture.assert_relayed();
        fixture.finish();
    }
}

#[test]
fn lost_pages_are_polled_from_the_shard() {
    let mut fixture = Fixture::start();
    let simulation = &mut fixture.scenario.simulation;
    simulation.disrupt_links(
        &[GATEWAY, SPARE],
        &simulation.list_region_nodes(REMOTE_REGION),
        LinkFault::DropPercent(20),
    );
    let delay_ms = fixture.commit_for(5);
    assert!(delay_ms < 4 * RTT_MS, "delay_ms is {delay_ms}");
    fixture.finish();
}

#[test]
fn relays_continue_through_a_failover_and_a_move() {
    let mut fixture = Fixture::start();
    fixture.subscribers.retain(|&(node, _)| node != A);
    fixture.scenario.simulation.kill_node(A);
    fixture.commit_for(3);
    fixture.assert_relayed();
    let Scenario { simulation, client, .. } = &mut fixture.scenario;
    let task = simulation.spawn_task(None, client.clone().move_database(1, fixture.remote_shard));
    fixture.commit_for(5);
    assert!(fixture.scenario.simulation.wait_for_task(task));
    fixture.finish();
}

#[test]
fn relays_carry_no_event_of_a_later_incarnation() {
    let mut fixture = Fixture::start();
    let sequence = fixture.wait_for_last_event();
    let Scenario { simulation, client, .. } = &mut fixture.scenario;
    // The remote nodes then see no moment without a database.
    simulation.partition_nodes(&simulation.list_region_nodes(REMOTE_REGION), LinkFault::Drop);
    for operation in [
        Operation::Delete { revision: 2 },
        Operation::Configure {
            revision: REVISIONS_PER_INCARNATION + 1,
            settings: DatabaseSettings::default(),
        },
        Operation::new_commit(RequestId::Permanent("successor".into()), Bundle::default()),
    ] {
        let (handle, route) = (simulation.get_handle(), client.get_route());
        simulation
            .block_on(async move { handle.call_operation(B, route, &operation, SECOND).await })
            .unwrap();
    }
    simulation.heal_network();
    fixture.wait_for_subscribers(|subscriber| {
        (subscriber.position.get().sequence, subscriber.failure.get())
            == (sequence, Some(UnknownReason::DatabaseNotFound))
    });
}

#[test]
fn accepted_loss_ends_every_window_of_the_lost_history() {
    let mut fixture = Fixture::start();
    let sequence = fixture.wait_for_last_event();
    fixture.subscribers.retain(|(node, _)| ![A, C].contains(node));
    let (shard, simulation) = (fixture.scenario.shard, &mut fixture.scenario.simulation);
    [A, C].into_iter().for_each(|node| simulation.erase_disk(node));
    simulation.run_for(5 * SECOND);
    simulation.accept_data_loss(shard, B, vec![A, C]);
    [A, C].into_iter().for_each(|node| simulation.start_node(node));
    fixture.wait_for_subscribers(|subscriber| {
        (subscriber.position.get().sequence, subscriber.failure.get())
            == (sequence, Some(UnknownReason::FeedTrimmed))
    });
}

#[test]
fn steadily_late_relay_is_replaced() {
    for (region, delay) in [(RegionId(0), SECOND), (REMOTE_REGION, SECOND), (RegionId(0), 3 * SECOND)] {
        let mut fixture = Fixture::start();
        let relay = fixture.take_relay(region);
        let children = Vec::from_iter(
            fixture
                .subscribers
                .iter()
                .map(|&(node, _)| node)
                .filter(|node| node.get_region() == REMOTE_REGION),
        );
        // The delay grows in steps that cause no pause of the pushes.
        for step in 1..=20 {
            fixture.scenario.simulation.disrupt_links(
                &[relay],
                &children,
                LinkFault::Delay(delay * step / 20),
            );
            fixture.commit_increments_for(1);
        }
        fixture.commit_for(8);
        fixture.assert_relayed();
        fixture.finish();
    }
}

#[test]
fn distant_backlog_has_several_pages_in_flight() {
    const PAGE_COUNT: u64 = 20;
    const EVENT_COUNT: u64 = 6 * PAGE_COUNT;
    let mut scenario = Scenario::start(|setup| {
        // The budget of a node with the default memory_mib.
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
    });
    for _ in 0..EVENT_COUNT {
        let value = Value::Bytes(vec![7; 60_000].into());
        let build_set = |index: i32| Mutation::Set { key: key![index], value: value.clone(), expiry: None };
        scenario.commit_mutations((0..12).map(build_set).collect());
    }
    let Scenario { simulation, client, .. } = &mut scenario;
    let hub = simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let (feed, start_us) = (FeedId { route: client.get_route(), revision: 1 }, simulation.get_time_us());
    let sequences = simulation.block_on(async move {
        let (mut after, mut sequences) = (FeedPosition::from(0), Vec::new());
        while after.sequence < EVENT_COUNT {
            let (page, _) =
                hub.read_backlog(None, feed, after, &FeedFilter::default(), 1000, 1).await.unwrap();
            sequences.extend(page.events.iter().map(|shared| shared.event.versionstamp.sequence));
            after = page.position;
        }
        sequences
    });
    assert_eq!(sequences, Vec::from_iter(1..=EVENT_COUNT));
    let trip_count = (simulation.get_time_us() - start_us) / (1000 * RTT_MS);
    assert!(trip_count <= PAGE_COUNT * 3 / 5, "{PAGE_COUNT} pages took {trip_count} round trips");
    scenario.finish();
}

#[test]
fn distant_poller_with_a_small_limit_waits_for_no_large_page() {
    let mut scenario = Scenario::start(|setup| {
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
    });
    for _ in 0..400 {
        let value = Value::Bytes(vec![7; 10_000].into());
        scenario.commit_mutations(vec![Mutation::Set { key: key!["save"], value, expiry: None }]);
    }
    let Scenario { simulation, client, .. } = &mut scenario;
    for node in simulation.list_nodes() {
        simulation.set_link_rate(node, Some(2 << 20));
    }
    let hub = simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let (feed, mut after) = (FeedId { route: client.get_route(), revision: 1 }, FeedPosition::from(0));
    for _ in 0..20 {
        let (hub, start_us) = (hub.clone(), simulation.get_time_us());
        let read =
            async move { hub.read_backlog(None, feed, after, &FeedFilter::default(), 2, usize::MAX).await };
        after = simulation.block_on(read).unwrap().0.position;
        let duration_ms = (simulation.get_time_us() - start_us) / 1000;
        assert!(duration_ms < RTT_MS + 200, "the poll up to {after:?} took {duration_ms} ms");
        simulation.run_for(SECOND / 2);
    }
    scenario.finish();
}

#[test]
fn distant_poller_with_a_small_limit_gets_several_pages_per_round_trip() {
    const POLL_COUNT: u64 = 40;
    let mut scenario = Scenario::start(|setup| {
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
    });
    scenario.commit_increments(400);
    let Scenario { simulation, client, .. } = &mut scenario;
    let hub = simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let (feed, start_us) = (FeedId { route: client.get_route(), revision: 1 }, simulation.get_time_us());
    let end = simulation.block_on(async move {
        let mut after = FeedPosition::from(0);
        for _ in 0..POLL_COUNT {
            after = hub
                .read_backlog(None, feed, after, &FeedFilter::default(), 5, usize::MAX)
                .await
                .unwrap()
                .0
                .position;
        }
        after
    });
    let trip_count = (simulation.get_time_us() - start_us) / (1000 * RTT_MS);
    assert!(
        end.sequence == 5 * POLL_COUNT && trip_count <= POLL_COUNT / 3,
        "{end:?} took {trip_count} round trips"
    );
    scenario.finish();
}

#[test]
fn distant_poller_with_a_small_limit_does_not_truncate_the_pages_of_another() {
    const EVENT_COUNT: usize = 400;
    const LARGE_LIMIT: u32 = 100;
    // The large polls start while the first small page is in flight, or after several have arrived.
    for head_start_count in [0, 10] {
        let mut scenario = Scenario::start(|setup| {
            setup.config = SimulationConfig {
                feed_page_bytes: 58 << 20,
                ..SimulationConfig::new(&[5, 3], RTT_MS as f64)
            };
        });
        scenario.commit_increments(EVENT_COUNT);
        let Scenario { simulation, client, .. } = &mut scenario;
        let hub = simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
        let feed = FeedId { route: client.get_route(), revision: 1 };
        let large_pages = simulation.block_on(async move {
            let poll_backlog = async |mut after: FeedPosition, limit: u32, poll_count: u64| {
                let mut pages = Vec::new();
                for _ in 0..poll_count {
                    let filter = FeedFilter::default();
                    let (page, _) =
                        hub.read_backlog(None, feed, after, &filter, limit, usize::MAX).await.unwrap();
                    pages.push(after.sequence + 1..=page.position.sequence);
                    assert_eq!(page.events.len() as u64, page.position.sequence - after.sequence);
                    after = page.position;
                }
                (after, pages)
            };
            let (small_start, _) = poll_backlog(0.into(), 1, head_start_count).await;
            let (small_polls, large_polls) =
                (poll_backlog(small_start, 1, 20), poll_backlog(0.into(), LARGE_LIMIT, 4));
            let ((small_end, _), (_, large_pages)) = futures::join!(small_polls, large_polls);
            assert_eq!(small_end.sequence, head_start_count + 20);
            large_pages
        });
        assert_eq!(large_pages, [1..=100, 101..=200, 201..=300, 301..=400]);
        scenario.finish();
    }
}

#[test]
fn small_pages_in_flight_do_not_exhaust_the_budget_for_read_ahead() {
    const EVENT_COUNT: usize = 400;
    let mut scenario = Scenario::start(|setup| {
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
    });
    scenario.commit_increments(EVENT_COUNT);
    let Scenario { simulation, client, .. } = &mut scenario;
    let hub = simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let feed = FeedId { route: client.get_route(), revision: 1 };
    let poller_hub = hub.clone();
    simulation.block_on(async move {
        let (page, _) = poller_hub
            .read_backlog(None, feed, 0.into(), &FeedFilter::default(), 2, usize::MAX)
            .await
            .unwrap();
        assert!(poller_hub.read_ahead(None, feed, page.position, 2));
    });
    simulation.run_for(Duration::from_millis(1));
    // No page covers this position, so it needs a free page of the budget.
    assert!(simulation.block_on(async move { hub.read_ahead(None, feed, 200.into(), 100) }));
    scenario.finish();
}

/// Commits `event_count` increments, and returns the hub of a node in another region that has the default budget.
fn start_distant_backlog(event_count: usize) -> (Scenario, Arc<FeedHub>, FeedId) {
    let mut scenario = Scenario::start(|setup| {
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
    });
    scenario.commit_increments(event_count);
    let hub = scenario.simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let feed = FeedId { route: scenario.client.get_route(), revision: 1 };
    (scenario, hub, feed)
}

#[test]
fn pollers_of_one_backlog_have_a_bounded_number_of_pages_and_exclude_no_larger_limit() {
    const POLLER_COUNT: u64 = 100;
    const POLL_COUNT: u64 = 10;
    let (mut scenario, hub, feed) = start_distant_backlog((POLLER_COUNT * POLL_COUNT) as usize);
    scenario.simulation.block_on(async move {
        let filter = FeedFilter::default();
        let poll_backlog = async |index: u64| {
            let mut after = FeedPosition::from(index * POLL_COUNT);
            for _ in 0..POLL_COUNT {
                let result = hub.read_backlog(None, feed, after, &filter, 1, usize::MAX).await;
                let page_count = hub.count_backlog_pages();
                assert!(page_count <= 64, "page_count is {page_count}, expected at most 64");
                // After an error, a gateway polls the shard for this subscriber.
                let Ok((page, _)) = result else { return };
                assert_eq!((page.events.len(), page.position.sequence), (1, after.sequence + 1));
                after = page.position;
            }
        };
        futures::future::join_all((0..POLLER_COUNT).map(poll_backlog)).await;
        assert!(hub.read_ahead(None, feed, 0.into(), 100));
    });
    scenario.finish();
}

#[test]
fn pollers_of_many_backlogs_have_a_bounded_number_of_pages() {
    let (mut scenario, hub, feed) = start_distant_backlog(1);
    let read_page = |revision| {
        let (hub, feed) = (hub.clone(), FeedId { revision, ..feed });
        async move { hub.read_backlog(None, feed, 0.into(), &FeedFilter::default(), 1, usize::MAX).await }
    };
    let reads = Vec::from_iter((1..=1500).map(read_page));
    // Each read is canceled after it has started its fetch.
    scenario
        .simulation
        .block_on(async { drop(Vec::from_iter(reads.into_iter().map(FutureExt::now_or_never))) });
    // One database gets two thirds of 1,024.
    assert_eq!(hub.count_backlog_pages(), 683);
    scenario.simulation.wait_until("every fetch has ended", |_| hub.count_backlog_pages() == 0);
    assert_eq!(scenario.simulation.block_on(read_page(1)).unwrap().0.events.len(), 1);
    scenario.finish();
}

#[test]
fn awaited_small_pages_do_not_exhaust_the_budget_for_read_ahead() {
    let (mut scenario, hub, feed) = start_distant_backlog(400);
    let poller_hub = hub.clone();
    scenario.simulation.block_on(async move {
        for sequence in (0..160).step_by(20) {
            let filter = FeedFilter::default();
            assert!(
                poller_hub
                    .read_backlog(None, feed, sequence.into(), &filter, 10, usize::MAX)
                    .now_or_never()
                    .is_none()
            );
        }
    });
    scenario.simulation.run_for(Duration::from_millis(1));
    assert!(scenario.simulation.block_on(async move { hub.read_ahead(None, feed, 200.into(), 100) }));
    scenario.finish();
}

#[test]
fn omitted_events_do_not_count_toward_the_limit_of_a_distant_poller() {
    const EVENT_COUNT: u64 = 1000;
    for (limit, selected_interval, max_trip_count) in [(1, 500, 8), (10, 5, 10)] {
        let (mut scenario, hub, feed) = start_distant_backlog(0);
        for sequence in 1..=EVENT_COUNT {
            let key = if sequence % selected_interval == 0 { key!["mail"] } else { key!["other"] };
            scenario.commit_mutations(vec![Mutation::Set { key, value: Value::Int(1), expiry: None }]);
        }
        let start_us = scenario.simulation.get_time_us();
        let sequences = scenario.simulation.block_on(async move {
            let filter = FeedFilter::new(vec![key!["mail"]], Vec::new(), true);
            let (mut after, mut sequences) = (FeedPosition::from(0), Vec::new());
            while after.sequence < EVENT_COUNT {
                let (page, _) =
                    hub.read_backlog(None, feed, after, &filter, limit, usize::MAX).await.unwrap();
                assert!(page.events.len() <= limit as usize);
                sequences.extend(page.events.iter().map(|shared| shared.event.versionstamp.sequence));
                after = page.position;
            }
            sequences
        });
        assert_eq!(
            sequences,
            Vec::from_iter((1..=EVENT_COUNT).filter(|sequence| sequence % selected_interval == 0))
        );
        let trip_count = (scenario.simulation.get_time_us() - start_us) / (1000 * RTT_MS);
        assert!(
            trip_count <= max_trip_count,
            "trip_count is {trip_count} with limit {limit}, expected at most {max_trip_count}"
        );
        scenario.finish();
    }
}

/// Starts fetches with `limit` 10 until one is refused, each for the next feed of `feeds`. They continue without their readers.
fn exhaust_fetches(hub: &Arc<FeedHub>, feeds: impl Iterator<Item = FeedId>) {
    let filter = FeedFilter::default();
    let is_started = |&feed: &FeedId| {
        hub.read_backlog(None, feed, 0.into(), &filter, 10, usize::MAX).now_or_never().is_none()
    };
    let fetch_count = feeds.take(2000).take_while(is_started).count();
    assert!((512..1024).contains(&fetch_count), "fetch_count is {fetch_count}");
}

fn iter_revisions(feed: FeedId) -> impl Iterator<Item = FeedId> {
    (2..).map(move |revision| FeedId { revision, ..feed })
}

#[test]
fn fetches_of_local_feeds_do_not_exhaust_the_count_of_distant_feeds() {
    let mut local_shard = None;
    let mut scenario = Scenario::start(|setup| {
        setup.config =
            SimulationConfig { feed_page_bytes: 58 << 20, ..SimulationConfig::new(&[5, 3], RTT_MS as f64) };
        local_shard =
            Some(setup.config.add_shard((0..3).map(|index| NodeId::new(REMOTE_REGION, index)).collect()));
    });
    scenario.commit_increments(1);
    let hub = scenario.simulation.get_feed_hub(NodeId::new(REMOTE_REGION, 0)).unwrap();
    let feed = FeedId { route: scenario.client.get_route(), revision: 1 };
    let local_feed = FeedId { route: Route { shard: local_shard.unwrap(), ..feed.route }, ..feed };
    let reader_hub = hub.clone();
    scenario.simulation.block_on(async move {
        let filter = FeedFilter::default();
        let read_page = |feed| reader_hub.read_backlog(None, feed, 0.into(), &filter, 50, usize::MAX);
        exhaust_fetches(&reader_hub, iter_revisions(local_feed));
        assert!(matches!(read_page(local_feed).now_or_never(), Some(Err(_))));
        assert!(reader_hub.read_ahead(None, feed, 0.into(), 50));
        assert_eq!(read_page(feed).await.unwrap().0.events.len(), 1);
    });
    scenario.simulation.wait_until("every fetch has ended", |_| hub.count_backlog_pages() == 0);
    scenario.simulation.block_on(async move { exhaust_fetches(&hub, iter_revisions(local_feed)) });
    scenario.finish();
}

#[test]
fn fetches_of_one_distant_database_or_token_do_not_stop_the_read_ahead_of_another() {
    for has_many_databases in [false, true] {
        let (mut scenario, hub, feed) = start_distant_backlog(1);
        scenario.simulation.block_on(async move {
            let build_feed = |other: FeedId| {
                let offset = if has_many_databases { other.revision } else { 1 };
                FeedId {
                    route: Route { database: DatabaseId(feed.route.database.0 + offset), ..feed.route },
                    ..other
                }
            };
            exhaust_fetches(&hub, iter_revisions(feed).map(build_feed));
            let holder = has_many_databases.then_some(7);
            assert!(hub.read_ahead(holder, feed, 0.into(), 50), "read_ahead started no fetch");
        });
    }
}

#[test]
fn filtered_pages_of_small_events_do_not_exhaust_the_budget_for_read_ahead() {
    let (mut scenario, hub, feed) = start_distant_backlog(0);
    for sequence in 1..=200 {
        let key = if sequence % 40 == 0 { key!["mail"] } else { key!["other"] };
        scenario.commit_mutations(vec![Mutation::Set { key, value: Value::Int(1), expiry: None }]);
    }
    let poller_hub = hub.clone();
    scenario.simulation.block_on(async move {
        let filter = FeedFilter::new(vec![key!["mail"]], Vec::new(), true);
        let (page, _) =
            poller_hub.read_backlog(None, feed, 0.into(), &filter, 128, usize::MAX).await.unwrap();
        let read = poller_hub.read_backlog(None, feed, page.position, &filter, 10, usize::MAX);
        assert!(read.now_or_never().is_none());
    });
    scenario.simulation.run_for(Duration::from_millis(1));
    scenario.simulation.block_on(async move {
        assert!(hub.read_ahead(None, feed, 0.into(), 10_000), "read_ahead started no fetch");
    });
}

type EndResult = Result<FeedPosition, RequestError>;

/// Polls a new confirmation once. If that starts its own request, the sender answers it.
fn start_confirmation(
    reader: &FeedReader,
    min_time_us: u64,
) -> (oneshot::Sender<EndResult>, BoxFuture<'_, EndResult>) {
    let (sender, receiver) = oneshot::channel();
    let mut future = reader.confirm_end(min_time_us, receiver.map(Result::unwrap)).boxed();
    assert_eq!((&mut future).now_or_never(), None);
    (sender, future)
}

#[test]
fn confirmed_end_is_returned_while_a_later_confirmation_runs() {
    let (mut scenario, hub, feed) = start_distant_backlog(1);
    scenario.simulation.block_on(async move {
        let (reader, start_us) = (hub.follow_feed(feed, 0.into()), hub.read_clock_us());
        let confirm_end = |min_time_us, sequence: u64| {
            reader.confirm_end(min_time_us, futures::future::ok(sequence.into())).now_or_never()
        };
        assert_eq!(confirm_end(start_us, 1), Some(Ok(1.into())));
        let (sender, running) = start_confirmation(&reader, start_us);
        assert_eq!(confirm_end(start_us - 1, 3), Some(Ok(1.into())));
        // The stored confirmation did not start after `start_us`.
        assert_eq!(confirm_end(start_us, 3), None);
        sender.send(Ok(2.into())).unwrap();
        assert_eq!(running.now_or_never(), Some(Ok(2.into())));
    });
    scenario.finish();
}

#[test]
fn later_confirmations_do_not_overtake_a_waiter() {
    let (mut scenario, hub, feed) = start_distant_backlog(1);
    scenario.simulation.block_on(async move {
        let (reader, start_us) = (hub.follow_feed(feed, 0.into()), hub.read_clock_us());
        let (first_sender, first) = start_confirmation(&reader, start_us);
        let (_waiter_sender, mut waiter) = start_confirmation(&reader, start_us);
        first_sender.send(Ok(1.into())).unwrap();
        assert_eq!(first.now_or_never(), Some(Ok(1.into())));
        // Its reader is never polled again, like a stream whose client does not read.
        let (later_sender, _later) = start_confirmation(&reader, start_us);
        assert_eq!((&mut waiter).now_or_never(), None, "the first request did not start after the waiter");
        later_sender.send(Ok(2.into())).unwrap();
        assert_eq!(waiter.now_or_never(), Some(Ok(2.into())));
    });
}

#[test]
fn waiters_share_a_retryable_error_of_a_confirmation_but_no_final_one() {
    for reason in [UnknownReason::Unavailable, UnknownReason::Unauthenticated] {
        let (mut scenario, hub, feed) = start_distant_backlog(1);
        scenario.simulation.block_on(async move {
            let reader = hub.follow_feed(feed, 0.into());
            let (first_sender, _first) = start_confirmation(&reader, 0);
            let (waiter_sender, waiter) = start_confirmation(&reader, 0);
            let error = RequestError::from(Unknown::new(reason, "refused"));
            first_sender.send(Err(error.clone())).unwrap();
            waiter_sender.send(Ok(1.into())).unwrap();
            assert_eq!(
                waiter.now_or_never(),
                Some(if reason.is_retryable() { Err(error) } else { Ok(1.into()) })
            );
        });
    }
}
