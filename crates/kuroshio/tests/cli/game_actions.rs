//! The operations that make a game action one round trip, through the Rust SDK and the program.

use std::time::{Duration, Instant};

use kuroshio_client::*;
use serde_json::json;

use crate::common::{expect_commit, wait_until};
use crate::program::*;

#[tokio::test]
async fn commit_carries_a_read() {
    let cluster = start_cluster().await;
    let game = cluster.create_database("game", REGION).await;
    let read = ReadRequest { keys: vec![key!["gold"]], ..ReadRequest::default() };
    let deposit = BundleBuilder::new().check_at_most(key!["gold"], 0).add_to_counter(key!["gold"], 5);
    let (outcome, response) = game.commit_and_read(deposit.clone(), read.clone()).await;
    let entry = response.unwrap().entries.remove(0).unwrap();
    assert_eq!(entry.versionstamp, expect_commit(outcome).versionstamp);
    let (outcome, response) = game.commit_and_read(deposit.clone(), read).await;
    assert!(matches!(outcome, CommitOutcome::NotCommitted(NotCommitted::Rejected(_))), "{outcome:?}");
    assert_eq!(response.unwrap().entries, [Some(entry)]);

    // Only the gateway finds that this key is no tuple.
    let invalid_read = ReadRequest { keys: vec![Key::copy_from_slice(&[0x7f])], ..ReadRequest::default() };
    let (outcome, _) = game.commit_and_read(deposit, invalid_read).await;
    let CommitOutcome::Unknown { cause, .. } = outcome else {
        panic!("outcome is {outcome:?}, expected Unknown")
    };
    assert!(
        cause.reason == UnknownReason::InvalidRequest && cause.message.starts_with("read.keys[0]"),
        "{cause:?}"
    );

    let bundle =
        r#"{"mutations":[{"op":"add","key":["gold"],"amount":1}],"read":{"ranges":[{"prefix":[]}]}}"#;
    let reply = run_json_command(&cluster, &format!("commit game {bundle}")).await;
    assert_eq!(reply["read"]["ranges"][0]["entries"][0]["value"], json!({"int": 6}));
}

#[tokio::test]
async fn restored_database_continues_its_ranked_set_and_its_patched_document() {
    let cluster = start_cluster().await;
    let game = cluster.create_database("game", REGION).await;
    let document = Value::from_json_text("[]").unwrap();
    expect_commit(game.commit(BundleBuilder::new().set_value(key!["log"], document)).await);
    let build_submission = |member: i32| {
        let append = PatchOperation::new("/-", PatchAction::Add(i64::from(member).into()));
        BundleBuilder::new()
            .set_score(key!["board"], member, 5, ScoreMode::Max)
            .patch_document(key!["log"], [append])
    };
    let location = build_path(&cluster, "backup");
    for member in [3, 2] {
        expect_commit(game.commit(build_submission(member)).await);
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    expect_commit(open_database(&cluster, "copy").await.commit(build_submission(1)).await);

    assert_eq!(run_json_command(&cluster, r#"get copy ["log"]"#).await["value"]["json"], json!([3, 2, 1]));
    let table = expect_exit_code(&run_command(&cluster, r#"ranks copy ["board"]"#).await, 0);
    assert_eq!(Vec::from_iter(table.split_whitespace()).join(" "), "RANK SCORE MEMBER 1 5 3 2 5 2 3 5 1");
    assert_eq!(
        run_json_command(&cluster, r#"ranks copy ["board"] 1 --around 1"#).await["members"][0]["member"],
        2
    );
    expect_exit_code(&run_command(&cluster, r#"ranks copy ["board"] "ann""#).await, 5);
}

#[tokio::test]
async fn lease_survives_a_failover_and_then_passes_to_the_next_claim() {
    const LEASE: Duration = Duration::from_secs(2);
    let cluster = start_cluster().await;
    let game = cluster.create_database("game", REGION).await;
    expect_commit(game.commit(BundleBuilder::new().push_value(key!["jobs"], "first")).await);
    let claim_entry =
        async || match game.commit(BundleBuilder::new().claim_entries(key!["jobs"], 1, LEASE)).await {
            CommitOutcome::Committed(Commit { mut results, .. }) => match results.remove(0) {
                MutationResult::Entries(mut entries) => entries.pop(),
                result => panic!("result is {result:?}, expected entries"),
            },
            _ => None,
        };
    let start_time = Instant::now();
    let abandoned_entry = claim_entry().await.unwrap();
    cluster.kill_node(&cluster.find_leader("game").await).await;
    let entry = wait_until("the lease ends", claim_entry).await;
    // Deadlines are whole milliseconds.
    assert!(start_time.elapsed() + Duration::from_millis(1) >= LEASE);
    assert_eq!(entry.value, abandoned_entry.value);
    let outcome = game.commit(BundleBuilder::new().acknowledge_entry(&abandoned_entry)).await;
    assert!(matches!(outcome, CommitOutcome::NotCommitted(_)), "{outcome:?}");
    expect_commit(game.commit(BundleBuilder::new().acknowledge_entry(&entry)).await);
}

#[tokio::test]
async fn worker_waits_for_a_delayed_entry_without_commits() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", REGION).await;
    let (jobs, lease, delay) = (key!["jobs"], Duration::from_secs(3600), Duration::from_secs(2));
    let push_job = async |value: i64, delay| {
        let push = BundleBuilder::new().push_delayed_value(jobs.clone(), value, delay);
        expect_commit(database.commit(push).await)
    };
    push_job(0, lease).await;
    for (value, delay) in [(1, delay), (2, Duration::ZERO)] {
        let push_later = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            push_job(value, delay).await
        };
        let (outcome, push) = tokio::join!(database.claim_when_due(jobs.clone(), 10, lease), push_later);
        let Ok(CommitOutcome::Committed(claim)) = outcome else { panic!("the claim has {outcome:?}") };
        let [MutationResult::Entries(entries)] = &claim.results[..] else { panic!("the claim is {claim:?}") };
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry.value)), [&Value::Int(value)]);
        assert!(claim.time_ms >= push.time_ms + delay.as_millis() as u64);
        // The leader's confirmed time may lag, which costs a few empty claims.
        assert!(claim.versionstamp.sequence - push.versionstamp.sequence <= 6, "{push:?} and {claim:?}");
    }
}
