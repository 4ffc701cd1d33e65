//! Request ids and versionstamps across chains of backups, deletions and restores.

use kuroshio_client::{
    BundleBuilder, ChangesRequest, CommitOutcome, Database, MutationResult, RequestError, RequestId,
    UnknownReason, Value, generate_request_id, key,
};

use crate::backup_outcomes::get_unknown_reason;
use crate::backup_points::create_database_at_sequence;
use crate::common::{assert_failure, expect_commit, resolve_repository_path};
use crate::model::*;
use crate::program::*;

/// In each backup, each of `FIXTURE_IDS` added 100 to `["gold"]`: two before the snapshot, and two in the feed. The first
/// is of a database that was itself restored with sequence numbers from 2^40.
const FIXTURE_NAMES: [&str; 8] = [
    "backup-v1-of-restored",
    "backup-v1-46e4bfa",
    "backup-v2",
    "backup-v2-08ba9a9b",
    "backup-v3",
    "backup-v3-3fea47d4",
    "backup-v4",
    "backup-v4-a86b05b0",
];
const FIXTURE_IDS: [&str; 4] =
    ["snapshot", "0f000000-0000-7000-8000-000000000001", "feed", "0f000000-0000-7000-8000-000000000002"];

pub async fn deposit_gold(database: &Database, id: &RequestId) -> CommitOutcome {
    database.commit_with_id(id.clone(), BundleBuilder::new().add_to_counter(key!["gold"], 100)).await
}

/// Retries the deposit of each of `ids`, which are all that `database` includes, in their original order.
pub async fn assert_deposits_apply_once(database: &Database, ids: &[RequestId]) {
    for (id, deposit_count) in ids.iter().zip(1..) {
        let outcome = deposit_gold(database, id).await;
        if get_unknown_reason(&outcome) != Some(UnknownReason::RequestIdExpired) {
            assert_eq!(
                expect_commit(outcome).results,
                [MutationResult::Value(Value::Int(100 * deposit_count))]
            );
        }
    }
    assert_eq!(
        database.get_entry(key!["gold"]).await.unwrap().unwrap().value,
        Value::Int(100 * ids.len() as i64)
    );
}

#[tokio::test]
async fn no_request_executes_again_through_a_chain_of_restores() {
    let cluster = start_cluster().await;
    let client = cluster.connect_client(REGION).await;
    let (mut database, mut ids, mut lost_ids) =
        (cluster.create_database("game", REGION).await, vec![], vec![]);
    let generate_id = |lead_ms: i64| {
        let time_ms = generate_request_id().get_time_ms().unwrap().strict_add_signed(lead_ms);
        RequestId::from_time(time_ms, &rand::random())
    };
    for (index, target) in ["game", "game", "copy", "game", "last"].into_iter().enumerate() {
        // A restored database refuses a new id that is dated before the restore.
        let past_lead_ms = if index == 0 { -600_000 } else { 0 };
        let timed_ids = [past_lead_ms, 0, 1500, 2500, 30_000, 1 << 40].map(generate_id);
        for id in timed_ids.into_iter().chain([format!("quest/{index}").parse().unwrap()]) {
            expect_commit(deposit_gold(&database, &id).await);
            ids.push(id);
        }
        let (source, location) = (database.get_name(), build_path(&cluster, &format!("backup-{index}")));
        run_json_command(&cluster, &format!("backup {source} --to {location}")).await;
        lost_ids.push(generate_id(1 << 40));
        expect_commit(deposit_gold(&database, &lost_ids[index]).await);
        client.delete_database(source).await.unwrap();
        run_json_command(&cluster, &format!("restore {target} --from {location}")).await;

        database = client.get_database(target);
        assert_deposits_apply_once(&database, &ids).await;
        expect_commit(database.lookup(ids[5].clone()).await);
        for id in &lost_ids {
            assert!(matches!(database.lookup(id.clone()).await, CommitOutcome::Unknown { .. }));
        }
        assert_failure(
            &run_command(&cluster, &format!("backup {target} --to {location}")).await,
            "another database",
        );
    }
    for id in &lost_ids {
        expect_commit(deposit_gold(&database, id).await);
    }
}

#[tokio::test]
async fn each_restore_of_a_backup_starts_above_all_earlier_ones_on_any_cluster() {
    let (cluster, new_cluster) = tokio::join!(start_cluster(), start_cluster());
    let database = cluster.create_database("game", REGION).await;
    let set_owner = |owner: &str| BundleBuilder::new().set_value(key!["owner"], owner);
    let mut stale_versionstamp = commit_bundle(&database, set_owner("source")).await.versionstamp;
    let [first, second] = ["first", "second"].map(|name| build_path(&cluster, name));
    run_json_command(&cluster, &format!("backup game --to {first}")).await;
    run_json_command(&cluster, &format!("restore copy --from {first}")).await;
    run_json_command(&cluster, &format!("backup copy --to {second}")).await;
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    for (cluster, name, location) in [
        (&cluster, "game", &first),
        (&new_cluster, "game", &first),
        (&cluster, "other", &second),
        (&new_cluster, "other", &second),
        (&cluster, "game", &first),
    ] {
        run_json_command(cluster, &format!("restore {name} --from {location}")).await;
        let database = open_database(cluster, name).await;
        let sequence = database.get_entry(key!["owner"]).await.unwrap().unwrap().versionstamp.sequence;
        assert!((stale_versionstamp.sequence + 1..1 << 53).contains(&sequence), "{sequence} of {name}");
        let after = Some(stale_versionstamp.sequence);
        let page = database
            .get_changes(ChangesRequest {
                after,
                limit: 1,
                wait_ms: 0,
                prefix: None,
                ..ChangesRequest::default()
            })
            .await;
        assert!(
            matches!(page, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed)
        );
        stale_versionstamp = commit_bundle(&database, set_owner(name)).await.versionstamp;
        cluster.connect_client(REGION).await.delete_database(name).await.unwrap();
    }
}

#[tokio::test]
async fn backup_of_each_release_keeps_its_request_ids() {
    let cluster = start_cluster().await;
    for name in FIXTURE_NAMES {
        let mut command = build_command(&cluster, &format!("restore {name} --source game --from"));
        command.arg(resolve_repository_path("crates/kuroshio/tests/fixtures").join(name));
        expect_exit_code(&wait_for_output(command.spawn().unwrap()).await, 0);
        let ids = FIXTURE_IDS.map(|text| text.parse().unwrap());
        let location = build_path(&cluster, name);
        run_json_command(&cluster, &format!("backup {name} --to {location}")).await;
        run_json_command(&cluster, &format!("restore {name}-copy --from {location}")).await;
        for suffix in ["", "-copy"] {
            let database = open_database(&cluster, &format!("{name}{suffix}")).await;
            assert_deposits_apply_once(&database, &ids).await;
            for id in &ids {
                match database.lookup(id.clone()).await {
                    CommitOutcome::Unknown { cause, .. } if name < "backup-v3" => assert!(
                        cause.message.ends_with("has committed, but the restored backup lacks its outcome"),
                        "{cause}"
                    ),
                    CommitOutcome::Committed(commit) if name >= "backup-v3" => {
                        assert!(commit.versionstamp.sequence <= 4)
                    }
                    outcome => panic!("the lookup of {id} in {name} returned {outcome:?}"),
                }
            }
        }
    }
    assert_eq!(run_json_command(&cluster, "db show backup-v2").await["max_commits_per_s"], 2000);
}

#[tokio::test]
#[ignore = "writes the fixture of a new format version; a released fixture never changes"]
async fn write_fixture() {
    let (cluster, name) = (start_cluster().await, FIXTURE_NAMES[FIXTURE_NAMES.len() - 1]);
    let database = cluster.create_database("game", REGION).await;
    let location = resolve_repository_path("crates/kuroshio/tests/fixtures").join(name);
    expect_commit(
        deposit_gold(&cluster.create_database("deleted", REGION).await, &generate_request_id()).await,
    );
    for ids in FIXTURE_IDS.chunks(2) {
        for id in ids {
            expect_commit(deposit_gold(&database, &id.parse().unwrap()).await);
        }
        run_json_command(&cluster, &format!("backup --all --to {}", location.display())).await;
        cluster.connect_client(REGION).await.delete_database("deleted").await.unwrap();
    }
}

#[tokio::test]
async fn future_id_stays_occupied_after_a_restore_by_the_first_release() {
    let cluster = start_cluster().await;
    let mut database = cluster.create_database("game", REGION).await;
    let ids = [FIXTURE_IDS[1].parse().unwrap()];
    let sequence = expect_commit(deposit_gold(&database, &ids[0]).await).versionstamp.sequence;
    // That release restored the effect 2^40 above the backup, and left the deleted database's record of the id.
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    create_database_at_sequence(&cluster, "game", sequence + (1 << 40)).await;
    commit_bundle(&database, BundleBuilder::new().set_value(key!["gold"], 100)).await;
    let expected_state = read_state(&database).await;
    for target in ["first", "second"] {
        let location = build_path(&cluster, target);
        run_json_command(&cluster, &format!("backup {} --to {location}", database.get_name())).await;
        run_json_command(&cluster, &format!("restore {target} --from {location}")).await;
        database = open_database(&cluster, target).await;
        assert_deposits_apply_once(&database, &ids).await;
        assert_equal_states(&read_state(&database).await, &expected_state);
        // The first restore may have ended before the request, so neither outcome may be claimed.
        let outcome = database.lookup(ids[0].clone()).await;
        assert!(
            matches!(outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::RequestIdExpired)
        );
    }
}
