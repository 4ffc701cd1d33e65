//! The change feed under failovers, trimming and overload.

use kuroshio_proto::{
    ChangesRequest, FeedEvent, Mutation, Operation, RequestError, Response, UnknownReason, key,
};
use kuroshio_sim::LinkFault;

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
