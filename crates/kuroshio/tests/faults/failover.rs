//! Failures of a leader or of one of its stages, under load.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use kuroshio_client::{Client, ClientConfig, generate_request_id};
use kuroshio_node::{Faults, Stage};
use kuroshio_proto::{Bundle, Commit, Consistency, Expiry, Mutation, Operation, Value, key};
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::affinity::pin_process;
use crate::common::{TestCluster, WAIT_TIMEOUT, wait_until};
use crate::ledger::{AMOUNT, DATABASE_NAME, Ledger};

/// Bundles whose entries are on their way to the followers when a stage fails.
const PROPOSED_COUNT: usize = 5000;
/// Bundles that are evaluated but in no log when a stage fails. They are certain to be discarded. The metric also
/// counts a few bundles of the placement controller, hence the margin over 40,000.
const UNPROPOSED_COUNT: usize = 42_500;
const STEP_COUNT: usize = 2500;

/// Fails four leaders under 30,000 additions/s. With `is_saturated`, the nodes share two cores, and may refuse calls.
async fn fail_leaders_of_hot_counter(is_saturated: bool) {
    let mut cluster = TestCluster::start(&["--regions=1", "--fsync-delay-ms=8"]).await;
    let ledger = Ledger::create(&cluster).await;
    ledger.repeats_refusals.store(is_saturated, Ordering::Relaxed);
    let load = ledger.start_load(30_000.0);
    for signal in [Signal::KILL, Signal::STOP, Signal::KILL, Signal::TERM] {
        if is_saturated {
            for name in cluster.list_node_names() {
                pin_process(cluster.get_node(&name).pid.unwrap(), 2);
            }
        }
        ledger.wait_for_commits(20_000).await;
        let leader = cluster.find_leader(DATABASE_NAME).await;
        if signal == Signal::STOP {
            cluster.signal_node(&leader, signal);
            ledger.commit_additions(1).await;
            ledger.wait_for_commits(20_000).await;
            cluster.signal_node(&leader, Signal::CONT);
        } else {
            cluster.stop_node(&leader, signal).await;
            ledger.commit_additions(1).await;
            cluster.restart_node(&leader);
        }
        cluster.wait_until_ready().await;
    }
    load.finish_load().await;
    let summary = ledger.check_ledger().await;
    assert!(summary.term_change_count >= 4, "{summary:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_counter_is_exact_through_repeated_failovers() {
    fail_leaders_of_hot_counter(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_counter_does_not_stall_through_failovers_on_saturated_cores() {
    fail_leaders_of_hot_counter(true).await;
}

/// Sends additions until `leader` has gone from `counts.start` to `counts.end` speculated bundles, and
/// returns false if it loses its term first. They go in steps, because the leader sheds a burst that waits too long.
async fn speculate_additions(
    cluster: &TestCluster,
    leader: &str,
    ledger: &Arc<Ledger>,
    tasks: &mut JoinSet<Commit>,
    counts: Range<usize>,
) -> bool {
    const CLIENT_CALL_COUNT: usize = 500;
    // No answer can arrive, and a client with a retry budget would hold back its calls after one refusal.
    let config = ClientConfig {
        attempt_timeout: WAIT_TIMEOUT / 10,
        total_timeout: 2 * WAIT_TIMEOUT,
        min_retries_per_s: u32::MAX,
        ..ClientConfig::new([&cluster.get_node(leader).url], &cluster.file.admin_token)
    };
    for count in counts.step_by(STEP_COUNT) {
        // A client without answers sends only its first window.
        for _ in 0..STEP_COUNT / CLIENT_CALL_COUNT {
            ledger.spawn_additions(&Client::connect(config.clone()).await.unwrap(), tasks, CLIENT_CALL_COUNT);
        }
        let deadline = Instant::now() + WAIT_TIMEOUT / 6;
        while cluster.read_metric(leader, "kuroshio_pipeline_speculated_bundles").await
            < (count + STEP_COUNT) as f64
        {
            if Instant::now() > deadline {
                return false;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    true
}

async fn fail_stage_with_speculated_bundles(stage: Stage) {
    let cluster = TestCluster::start(&[
        "--regions=1",
        "--fsync-delay-ms=8",
        "--set=testing.min_credit_allowance=50000",
    ])
    .await;
    let ledger = Ledger::create(&cluster).await;
    let _observers = ledger.start_observers(cluster.connect_each_gateway().await);
    // On a loaded machine a spontaneous election can end the epoch before enough bundles are in flight.
    for _ in 0..4 {
        let [leader, followers @ ..] = cluster.list_roles().await;
        let durable_commit = ledger.commit_additions(1).await.remove(0);
        for follower in &followers {
            cluster.inject_faults(follower, Faults { fsync_stall_ms: u32::MAX, ..Faults::default() }).await;
        }
        let (mut proposed, mut unproposed) = (JoinSet::new(), JoinSet::new());
        let mut is_in_flight =
            speculate_additions(&cluster, &leader, &ledger, &mut proposed, 0..PROPOSED_COUNT).await;
        cluster.inject_faults(&leader, Faults { is_writer_paused: true, ..Faults::default() }).await;
        let counts = PROPOSED_COUNT..PROPOSED_COUNT + UNPROPOSED_COUNT;
        is_in_flight &= speculate_additions(&cluster, &leader, &ledger, &mut unproposed, counts).await;
        assert_eq!(proposed.try_join_next().map(Result::unwrap), None, "a reply preceded a quorum's fsync");
        let total = ledger.read_total(&ledger.client, Consistency::Eventual).await.unwrap();
        let durable_total = AMOUNT * durable_commit.versionstamp.sequence as i64;
        assert!(matches!(total, Value::Int(total) if total <= durable_total), "{total:?} is not durable");

        cluster.inject_faults(&leader, Faults { failed_stage: Some(stage), ..Faults::default() }).await;
        for follower in &followers {
            cluster.inject_faults(follower, Faults::default()).await;
        }
        proposed.join_all().await;
        let commits = unproposed.join_all().await;
        cluster.inject_faults(&leader, Faults::default()).await;
        cluster.wait_until_ready().await;
        ledger.check_ledger().await;
        if is_in_flight {
            let discarded_term = durable_commit.versionstamp.term;
            let reused_stamp = commits.iter().find(|commit| commit.versionstamp.term == discarded_term);
            return assert_eq!(reused_stamp, None, "a stamp of the discarded epoch was returned");
        }
    }
    panic!("the leader never had {UNPROPOSED_COUNT} unproposed, speculated bundles");
}

#[tokio::test(flavor = "multi_thread")]
async fn sequencer_failure_exposes_none_of_40000_speculated_bundles() {
    fail_stage_with_speculated_bundles(Stage::Sequencer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writer_failure_exposes_none_of_40000_speculated_bundles() {
    fail_stage_with_speculated_bundles(Stage::Writer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_storm_applies_each_addition_once() {
    let mut cluster = TestCluster::start(&["--regions=2", "--rtt-ms=150", "--loss-percent=3"]).await;
    let ledger = Ledger::create(&cluster).await;
    let mut clients = Vec::new();
    for url in cluster.file.get_gateway_urls(&cluster.file.regions[1]) {
        let config = ClientConfig {
            total_timeout: WAIT_TIMEOUT,
            min_retries_per_s: u32::MAX,
            ..ClientConfig::new([url], &cluster.file.admin_token)
        };
        clients.push(Client::connect(config).await.unwrap());
    }
    let (leader, addition_count) = (cluster.find_leader(DATABASE_NAME).await, 2000);
    let mut calls = JoinSet::new();
    for index in 0..addition_count {
        let addition = ledger.build_addition();
        for (client, delay_ms) in
            clients.iter().cloned().cycle().zip([0, 30, 100, 40, 70, 140, 120, 150, 220])
        {
            let (ledger, addition) = (ledger.clone(), addition.clone());
            calls.spawn(async move {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                ledger.commit_operation(&client, addition).await
            });
        }
        if index == addition_count / 2 {
            // The first addition is answered, and the last ones are still in flight.
            calls.join_next().await.unwrap().unwrap();
            cluster.kill_node(&leader).await;
        } else if index == addition_count * 3 / 4 {
            cluster.restart_node(&leader);
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    calls.join_all().await;
    let summary = ledger.check_ledger().await;
    assert_eq!(
        (summary.committed_count, summary.repeated_outcome_count),
        (addition_count, 8 * addition_count)
    );
    assert!(summary.term_change_count >= 1, "{summary:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_with_a_stalled_disk_is_replaced() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let (load, leader) = (ledger.start_load(2000.0), cluster.find_leader(DATABASE_NAME).await);
    ledger.wait_for_commits(100).await;
    cluster.inject_faults(&leader, Faults { fsync_stall_ms: u32::MAX, ..Faults::default() }).await;
    let has_successor = async || cluster.find_leader(DATABASE_NAME).await != leader;
    wait_until("another node leads", has_successor).await;
    ledger.commit_additions(100).await;
    cluster.inject_faults(&leader, Faults::default()).await;
    cluster.wait_until_ready().await;
    load.finish_load().await;
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_leader_serves_no_stale_read() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    ledger.commit_additions(1).await;
    let [leader, followers @ ..] = cluster.list_roles().await;
    let leader_client = cluster.connect_gateway(&leader, Duration::from_secs(2)).await;
    cluster.signal_node(&leader, Signal::STOP);
    // The old leader cannot learn of its successor.
    for follower in &followers {
        cluster.block_peer(follower, &leader).await;
    }
    ledger.commit_additions(1).await;
    let resume_leader = async { cluster.signal_node(&leader, Signal::CONT) };
    let (result, ()) = tokio::join!(ledger.read_total(&leader_client, Consistency::Strong), resume_leader);
    assert!(result.is_err(), "the isolated node answered a strong read with {result:?}");
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_commits_while_only_its_link_to_the_leader_is_broken() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    ledger.commit_additions(1).await;
    let [leader, gateway, _] = cluster.list_roles().await;
    let client = cluster.connect_gateway(&gateway, WAIT_TIMEOUT).await;
    cluster.block_peer(&leader, &gateway).await;
    cluster.block_peer(&gateway, &leader).await;
    let mut additions = JoinSet::new();
    ledger.spawn_additions(&client, &mut additions, 100);
    let first_addition = tokio::time::timeout(Duration::from_secs(15), additions.join_next()).await;
    first_addition.expect("a commit succeeds within 15 s").unwrap().unwrap();
    additions.join_all().await;
    for name in [&leader, &gateway] {
        cluster.inject_faults(name, Faults::default()).await;
    }
    ledger.check_ledger().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_leader_clock_neither_expires_nor_retains_a_key() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let ledger = Ledger::create(&cluster).await;
    let database = ledger.client.get_database(DATABASE_NAME);
    let set_key = async |key, ttl_ms| {
        let mutations = vec![Mutation::Set { key, value: 1.into(), expiry: Some(Expiry::AfterMs(ttl_ms)) }];
        let bundle = Bundle { checks: Vec::new(), mutations };
        ledger.commit_operation(&ledger.client, Operation::new_commit(generate_request_id(), bundle)).await
    };
    let start_time = Instant::now();
    set_key(key!["long"], 1_800_000).await;
    let leader = cluster.find_leader(DATABASE_NAME).await;
    for clock_offset_ms in [3_600_000, -3_600_000] {
        cluster
            .inject_faults(&leader, Faults { clock_offset_ms, resets_time: true, ..Faults::default() })
            .await;
        let after = Some(set_key(key!["short"], 100).await.versionstamp.sequence);
        let mut events = database.watch_changes(after, None);
        let event = tokio::time::timeout(WAIT_TIMEOUT, futures::StreamExt::next(&mut events)).await;
        let changes = event.expect("the feed shows the expiry").unwrap().unwrap().changes;
        assert_eq!(
            Vec::from_iter(changes.into_iter().map(|change| (change.key, change.value))),
            [(key!["short"], None)]
        );
    }
    cluster.kill_node(&leader).await;
    assert_eq!(database.get_entry(key!["short"]).await, Ok(None));
    assert!(database.get_entry(key!["long"]).await.unwrap().is_some());
    // If a follower stalls, the leader's slow clock delays the commit time. That is still after `start_time`, and both
    // short TTLs have ended, so this bounds the skew more tightly than `clock_offset_ms`.
    ledger.database.add_clock_skew(start_time.elapsed().as_millis() as u64);
    ledger.check_ledger().await;
}
