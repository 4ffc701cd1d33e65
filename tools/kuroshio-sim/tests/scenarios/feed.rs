//! The change feed under failovers, trimming and overload.

use std::time::Duration;

use kuroshio_feed::FeedId;
use kuroshio_proto::{
    ChangesRequest, FeedEvent, FeedFilter, Mutation, NodeId, Operation, RequestError, Response,
    UnknownReason, Value, key,
};
use kuroshio_sim::{LinkFault, Subscriber};

use crate::scenario::*;

fn list_sequences(events: &[FeedEvent]) -> Vec<u64> {
    events.iter().map(|event| event.versionstamp.sequence).collect()
}

#[test]
fn feed_resumes_on_a_lagging_replica_without_old_or_missing_events() {
    let mut scenario = Scenario::start(Setup::shorten_log);
    scenario.commit_increments(5);
    scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
    scenario.commit_increments(45);
    let expected = expect_page(scenario.call_operation(A, &build_changes(20, 100, 0)));
    assert_eq!(list_sequences(&expected.events), Vec::from_iter(21..=50));
    expect_unknown(scenario.call_operation(C, &build_changes(20, 100, 0)));

    scenario.simulation.heal_network();
    scenario.wait_for_status(C, |status| status.is_installing_snapshot);
    assert_eq!(expect_page(scenario.call_operation(C, &build_changes(20, 100, 0))), expected);
    scenario.make_leader(C);
    assert_eq!(expect_page(scenario.call_operation(C, &build_changes(20, 100, 0))), expected);
    scenario.finish();
}

#[test]
fn stalled_subscriber_receives_every_event_or_a_trimming_error() {
    let mut scenario = Scenario::start(|setup| setup.settings.feed_retention_ms = 2_000);
    scenario.commit_increments(10);
    scenario.simulation.run_for(1_500 * MILLISECOND);
    scenario.commit_mutations(vec![Mutation::Delete { key: key!["gold"] }]);
    scenario.commit_increments(1);
    scenario.simulation.run_for(SECOND);

    let Err(RequestError::Unknown(error)) = scenario.call_operation(GATEWAY, &build_changes(9, 100, 0))
    else {
        panic!("event 10 is retained, expected that it is trimmed");
    };
    assert_eq!((error.reason, error.oldest_sequence), (UnknownReason::FeedTrimmed, Some(11)));
    let events = expect_page(scenario.call_operation(GATEWAY, &build_changes(10, 100, 0))).events;
    assert_eq!((list_sequences(&events), &events[0].changes[0].value), (vec![11, 12], &None));
    assert_eq!(expect_page(scenario.call_operation(GATEWAY, &build_changes(11, 100, 0))).events, events[1..]);
    scenario.finish();
}

#[test]
fn no_event_at_or_below_a_position_follows_it_under_overload() {
    let mut scenario = Scenario::start(|setup| {
        let config = &mut setup.config;
        (config.max_job_delay_us, config.not_cached_probability, config.max_in_flight_bytes) =
            (40_000, 1.0, 16 << 10);
        config.network.jitter_us = 20_000;
    });
    scenario.start_load();
    let (mut after, mut events) = (0, Vec::new());
    while after < 300 {
        // Most events have no change under this prefix, so their only purpose is to advance the position.
        let request = ChangesRequest {
            after: Some(after),
            limit: 1 + after as u32 % 7,
            wait_ms: 5,
            prefix: Some(key!["queue"]),
            ..ChangesRequest::default()
        };
        if let Ok(Response::Changes(page)) = scenario.call_operation(GATEWAY, &Operation::Changes(request)) {
            after = page.next_after;
            events.extend(page.events);
            assert_eq!(list_sequences(&events), Vec::from_iter(1..=after));
        }
    }
    assert!(scenario.get_metrics(A).pipeline.unwrap().refused_count > 0);
    scenario.finish();
}

fn commit_large_value(scenario: &mut Scenario) {
    let value = Value::Bytes(vec![7; 10_000].into());
    scenario.commit_mutations(vec![Mutation::Set { key: key!["large"], value, expiry: None }]);
}

fn pause_node_for(scenario: &mut Scenario, node: NodeId, duration: Duration) {
    scenario.simulation.pause_node(node, false);
    scenario.simulation.schedule_action(duration, move |simulation| simulation.resume_node(node));
}

/// Returns the sequence numbers of the page after `after`, and the virtual time that its poll took.
fn poll_feed(scenario: &mut Scenario, gateway: NodeId, after: u64, is_busy: bool) -> (Vec<u64>, Duration) {
    let start_us = scenario.simulation.get_time_us();
    let request =
        ChangesRequest { after: Some(after), prefers_follower: is_busy, ..ChangesRequest::default() };
    let page = expect_page(scenario.call_operation(gateway, &Operation::Changes(request)));
    (list_sequences(&page.events), Duration::from_micros(scenario.simulation.get_time_us() - start_us))
}

#[test]
fn followers_serve_only_a_busy_feed() {
    for gateway in [GATEWAY, B] {
        let mut scenario = Scenario::start(|setup| setup.config.replica.apply_interval_us = 1_000_000);
        commit_large_value(&mut scenario);
        commit_large_value(&mut scenario);
        scenario.commit_increments(1);
        scenario.simulation.run_for(300 * MILLISECOND);
        assert_eq!(poll_feed(&mut scenario, gateway, 0, true).0, [1, 2, 3]);
        // The follower has no further event, so the leader confirms the end of the feed.
        assert!(poll_feed(&mut scenario, gateway, 3, true).0.is_empty());

        // A poll that reached the leader would wait for the end of its pause.
        pause_node_for(&mut scenario, A, 50 * MILLISECOND);
        for (after, expected) in [(0, &[1, 2, 3][..]), (1, &[2, 3])] {
            let (sequences, duration) = poll_feed(&mut scenario, gateway, after, true);
            assert_eq!(sequences, expected);
            assert!(duration < 20 * MILLISECOND, "the poll took {duration:?}");
        }

        scenario.simulation.run_for(2 * SECOND);
        pause_node_for(&mut scenario, A, 50 * MILLISECOND);
        let (sequences, duration) = poll_feed(&mut scenario, gateway, 2, false);
        assert_eq!(sequences, [3]);
        assert!(duration >= 50 * MILLISECOND, "the poll of a quiet feed took {duration:?}");
        scenario.finish();
    }
}

#[test]
fn node_reads_from_a_follower_only_while_it_measures_a_busy_feed() {
    let mut scenario = Scenario::start(|_| {});
    let Scenario { simulation, client, .. } = &mut scenario;
    let subscriber = Subscriber::start(simulation, client.clone(), GATEWAY, 0.into(), FeedFilter::default());
    let (hub, feed) =
        (simulation.get_feed_hub(GATEWAY).unwrap(), FeedId { route: client.get_route(), revision: 1 });
    // A feed is busy from 30 events/s.
    for (events_per_s, is_busy) in [(10, false), (100, true), (10, false)] {
        for _ in 0..6 * events_per_s {
            scenario.commit_increments(1);
            scenario.simulation.run_for(SECOND / events_per_s);
        }
        pause_node_for(&mut scenario, A, 50 * MILLISECOND);
        let (hub, start_us) = (hub.clone(), scenario.simulation.get_time_us());
        let read = async move {
            hub.read_backlog(None, feed, 0.into(), &FeedFilter::default(), 3, usize::MAX).await
        };
        assert_eq!(scenario.simulation.block_on(read).unwrap().0.events.len(), 3);
        let duration = Duration::from_micros(scenario.simulation.get_time_us() - start_us);
        assert_eq!(
            duration < 50 * MILLISECOND,
            is_busy,
            "the poll took {duration:?} at {events_per_s} events/s"
        );
    }
    drop(subscriber);
    scenario.finish();
}

#[test]
fn silent_follower_delays_one_poll_of_a_busy_feed() {
    let mut scenario = Scenario::start(|_| {});
    commit_large_value(&mut scenario);
    scenario.simulation.run_for(500 * MILLISECOND);
    pause_node_for(&mut scenario, C, 4 * SECOND);
    let polls: Vec<_> = (0..20).map(|_| poll_feed(&mut scenario, GATEWAY, 0, true)).collect();
    assert!(polls.iter().all(|(sequences, _)| sequences == &[1]));
    assert_eq!(polls.iter().filter(|(_, duration)| *duration > 100 * MILLISECOND).count(), 1);
    scenario.finish();
}
