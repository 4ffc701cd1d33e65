//! The operations that make a game action one round trip, through the Rust SDK and the program.

use kuroshio_client::*;
use serde_json::json;

use crate::common::expect_commit;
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
