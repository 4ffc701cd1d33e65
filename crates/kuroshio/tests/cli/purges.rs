//! A large purge outlasts a failover, a move and a restore.

use kuroshio_client::*;
use serde_json::json;

use crate::common::{TestCluster, expect_commit, wait_until};
use crate::program::*;

/// Asserts that the season has only the key and the member that followed its purge.
async fn assert_new_season(database: &Database) {
    let range = KeyRange::from_prefix(&key!["season", "points"]);
    let request = ReadRequest {
        keys: vec![key!["season", "points", 299_998], key!["other"]],
        ranges: vec![RangeRead { range, limit: 10, reverse: false, count_only: false }],
        ranks: vec![RankRead::for_ranks(key!["season", "top"], 1, 10)],
        ..ReadRequest::default()
    };
    let response = database.read(request).await.unwrap();
    assert_eq!(Vec::from_iter(response.entries.iter().map(Option::is_some)), [false, true]);
    assert_eq!(Vec::from_iter(response.ranges[0].entries.iter().map(|entry| &entry.value)), [&Value::Int(1)]);
    assert_eq!(response.ranks[0].members, Some(vec![(Member::new(7), Standing { score: 1, rank: 1 })]));
}

#[tokio::test]
async fn purge_of_300_000_keys_spares_later_writes_through_a_failover_a_move_and_restores() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=20"]).await;
    let (game, client) =
        (cluster.create_database("game", REGION).await, cluster.connect_client(REGION).await);
    for start in (0..300_000).step_by(1000) {
        let add_key = |bundle: BundleBuilder, index| bundle.set_value(key!["season", "points", index], 5);
        expect_commit(game.commit((start..start + 1000).fold(BundleBuilder::new(), add_key)).await);
    }
    let add_member =
        |bundle: BundleBuilder, member| bundle.set_score(key!["season", "top"], member, 1, ScoreMode::Add);
    expect_commit(
        game.commit((0..999).fold(BundleBuilder::new().set_value(key!["other"], 5), add_member)).await,
    );
    let [early_location, late_location] = ["early", "late"].map(|name| build_path(&cluster, name));
    run_json_command(&cluster, &format!("backup game --to {early_location}")).await;

    let bundle = json!({"mutations": [
        {"op": "purge_range", "range": {"prefix": ["season"]}},
        {"op": "add", "key": ["season", "points", 299_999], "amount": 1},
        {"op": "set_score", "prefix": ["season", "top"], "member": 7, "score": 1, "mode": "add"},
        // This range has the counter of a restore.
        {"op": "purge_range", "range": {"start": [""], "end": ["a"]}},
    ]});
    let sequence = run_json_command(&cluster, &format!("commit game {bundle}")).await["sequence"].take();
    assert_ne!(client.describe_database("game").await.unwrap().purge_count, Some(0));
    assert_new_season(&game).await;
    for location in [&late_location, &early_location] {
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    cluster.kill_node(&cluster.find_leader("game").await).await;
    assert_new_season(&game).await;
    run_json_command(&cluster, "db move game --home-region us-west").await;
    for (name, location) in
        [("early", format!("{early_location} --sequence {sequence}")), ("late", late_location)]
    {
        run_json_command(&cluster, &format!("restore {name} --from {location}")).await;
        assert_new_season(&client.get_database(name)).await;
    }
    for name in ["game", "early", "late"] {
        let size_bytes = wait_until("the purge ends", async || {
            let description = client.describe_database(name).await.unwrap();
            description.size_bytes.filter(|_| description.purge_count == Some(0))
        })
        .await;
        assert!(size_bytes < 1000, "{name} has size_bytes {size_bytes}");
        assert_new_season(&client.get_database(name)).await;
    }
}
