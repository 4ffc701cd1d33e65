//! Expressions on the command line, and their outcomes after a restore.

use serde_json::{Value as Json, json};

use crate::common::TestCluster;
use crate::program::*;

/// The JSON text of `bundle` has no spaces.
async fn commit_bundle(
    cluster: &TestCluster,
    name: &str,
    id: &str,
    bundle: &Json,
    expected_code: i32,
) -> Json {
    let output = run_command(cluster, &format!("commit {name} {bundle} --request-id {id} --json")).await;
    parse_lines(&output, expected_code).pop().unwrap()
}

#[tokio::test]
async fn outcomes_of_expressions_survive_a_restore_and_stay_erasable() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let profile = json!({"json": {"name": "Ann", "level": 3}});
    let creation = json!({"mutations": [{"op": "set", "key": ["player", 7], "value": profile}]});
    commit_bundle(&cluster, "game", "creation", &creation, 0).await;
    let build_reward = |amount: &str| {
        json!({"rows": {"player": ["player", 7]}, "mutations": [
            {"op": "delete", "key": ["a"], "if": "player.level>3"},
            {"op": "return", "compute": {"string": "player.name"}},
            {"op": "add", "key": ["gold"], "compute": {"key_suffix": "[player.level]", "amount": amount}}]})
    };
    let (reward, failing_reward) = (build_reward("player.level*10"), build_reward("player.rank"));
    let outcome = commit_bundle(&cluster, "game", "reward", &reward, 0).await;
    assert_eq!(
        outcome["results"],
        json!([{"skipped": true}, {"value": {"string": "Ann"}}, {"value": {"int": 30}}])
    );
    let rejection = commit_bundle(&cluster, "game", "failure", &failing_reward, 3).await;
    assert_eq!(
        (&rejection["expression"], &rejection["error"]),
        (&json!("mutations[2].compute.amount"), &json!("no_such_field"))
    );
    let refusal = commit_bundle(&cluster, "game", "typo", &build_reward("1+*2"), 4).await;
    assert!(
        refusal["message"].as_str().unwrap().contains("mutations[2].compute.amount is invalid at column 3"),
        "{refusal}"
    );

    let location = build_path(&cluster, "backup");
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;
    assert_eq!(commit_bundle(&cluster, "copy", "reward", &reward, 0).await, outcome);
    assert_eq!(commit_bundle(&cluster, "copy", "failure", &failing_reward, 3).await, rejection);
    run_json_command(&cluster, r#"erase copy ["player"]"#).await;
    let results = commit_bundle(&cluster, "copy", "reward", &reward, 0).await["results"].take();
    assert_eq!(results, json!([{"skipped": true}, {"erased": true}, {"value": {"int": 30}}]));
}
