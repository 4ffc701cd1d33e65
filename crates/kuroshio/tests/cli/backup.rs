//! What a restored database contains.

use std::process::Stdio;

use kuroshio_client::{
    BundleBuilder, CommitOutcome, NotCommitted, RequestId, UnknownReason, Value, generate_request_id, key,
};
use rustix::process::Signal;
use tokio::process::Command;

use crate::backup_outcomes::get_unknown_reason;
use crate::common::{
    assert_failure, install_test_tools, reserve_base_port, resolve_repository_path, send_signal, wait_until,
};
use crate::model::*;
use crate::program::*;

const FIXTURE_PATH: &str = "crates/kuroshio/tests/fixtures/backup-v1";

pub fn read_last_sequence(location: &str) -> Option<u64> {
    let manifest = std::fs::read(format!("{location}/manifest.json")).ok()?;
    serde_json::from_slice::<serde_json::Value>(&manifest).unwrap()["backup"]["chains"]["0"]["last_point"]["sequence"]
        .as_u64()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_restore_point_equals_the_model_under_concurrent_writes() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let mut history = History::fill_database(&database).await;
    let writers = Writers::start_writers(&database);

    // The first follower is killed, and the second resumes.
    let follow = format!("backup game --to {location} --follow --interval-ms 50 --json");
    let wait_for_progress = async || {
        let sequence = wait_until("the backup exists", async || read_last_sequence(&location)).await;
        let has_grown = async || read_last_sequence(&location).filter(|last| *last > sequence + 100);
        wait_until("the backup has grown", has_grown).await
    };
    let mut follower = build_command(&cluster, &follow).spawn().unwrap();
    let middle_sequence = wait_for_progress().await;
    follower.kill().await.unwrap();
    let follower = build_command(&cluster, &follow).spawn().unwrap();
    wait_for_progress().await;
    wait_for_progress().await;
    writers.stop_writers(&mut history).await;
    send_signal(follower.id().unwrap(), Signal::TERM);
    let summary = parse_lines(&wait_for_output(follower).await, 0).pop().unwrap();
    let (first_sequence, last_sequence) =
        (summary["first_sequence"].as_u64().unwrap(), *history.0.keys().last().unwrap());
    assert_eq!(summary["last_sequence"], last_sequence);

    let time_ms = history.0[&middle_sequence].1.time_ms;
    let sequence_at_time = *history.0.iter().rfind(|(_, (_, commit))| commit.time_ms <= time_ms).unwrap().0;
    for (name, flags, sequence) in [
        ("first", format!(" --sequence {first_sequence}"), first_sequence),
        ("middle", format!(" --sequence {}", middle_sequence - 7), middle_sequence - 7),
        ("timed", format!(" --time {time_ms}"), sequence_at_time),
        ("last", String::new(), last_sequence),
    ] {
        let summary = run_json_command(&cluster, &format!("restore {name} --from {location}{flags}")).await;
        assert_eq!(summary["source_sequence"], sequence);
        let restored = open_database(&cluster, name).await;
        assert_equal_states(&read_state(&restored).await, &history.compute_state(sequence));
        assert!(
            list_entries(&restored).await.iter().all(|entry| entry.versionstamp.sequence > last_sequence)
        );
        let commit = commit_bundle(&restored, BundleBuilder::new().push_value(key!["log"], 1)).await;
        assert!(commit.versionstamp.sequence > last_sequence);
    }
    for flags in [
        format!("--sequence {}", first_sequence - 1),
        format!("--sequence {}", last_sequence + 1),
        "--time 2001-01-01T00:00:00+02:00".to_owned(),
    ] {
        let output = run_command(&cluster, &format!("restore other --from {location} {flags}")).await;
        assert_failure(&output, "the backup covers");
    }
    assert_failure(&run_command(&cluster, &format!("restore game --from {location}")).await, "exists");
    assert_equal_states(&read_state(&database).await, &history.compute_state(last_sequence));
}

#[tokio::test]
async fn retry_of_a_restored_request_is_never_executed_again() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let deposit = BundleBuilder::new().check_absent(key!["lock"]).add_to_counter(key!["gold"], 1);
    let parse_id = |text: &str| text.parse::<RequestId>().unwrap();
    let mut commits = Vec::new();
    let fast_clock_ms = generate_request_id().get_time_ms().unwrap() + 86_400_000;
    // The first round reaches the snapshot, with more than one page of ids, and the second reaches the feed.
    for (round, id_count) in [("snapshot", 10_050), ("feed", 3)] {
        let ids =
            (0..id_count).map(|index| parse_id(&format!("{round}/{index}"))).chain([generate_request_id()]);
        let fast_clock_ids =
            (0..id_count).map(|index| RequestId::from_time(fast_clock_ms + index % 500, &rand::random()));
        let ids: Vec<_> = ids.chain(fast_clock_ids).collect();
        let calls = ids.iter().map(|id| database.commit_with_id(id.clone(), deposit.clone()));
        let outcomes = futures::future::join_all(calls).await;
        assert!(outcomes.iter().all(|outcome| matches!(outcome, CommitOutcome::Committed(_))));
        commits.extend(ids.into_iter().zip(outcomes));
        let cancellation = database.cancel(parse_id(&format!("{round}/cancelled"))).await;
        assert!(matches!(cancellation, CommitOutcome::NotCommitted(_)));
        run_json_command(&cluster, &format!("backup game --to {location}")).await;
    }
    run_json_command(&cluster, &format!("restore copy --from {location}")).await;

    let restored = open_database(&cluster, "copy").await;
    let retries = commits.iter().map(|(id, _)| restored.commit_with_id(id.clone(), deposit.clone()));
    for ((id, original), outcome) in commits.iter().zip(futures::future::join_all(retries).await) {
        match id.get_time_ms() {
            Some(time_ms) if time_ms < fast_clock_ms => {
                assert_eq!(get_unknown_reason(&outcome), Some(UnknownReason::RequestIdExpired))
            }
            _ => assert_eq!(outcome, *original),
        }
    }
    for round in ["snapshot", "feed"] {
        assert!(matches!(
            restored.lookup(parse_id(&format!("{round}/1"))).await,
            CommitOutcome::Committed(_)
        ));
        let outcome = restored.lookup(parse_id(&format!("{round}/cancelled"))).await;
        assert!(matches!(outcome, CommitOutcome::NotCommitted(NotCommitted::Rejected(_))));
    }
    for new_id in [parse_id("new"), generate_request_id()] {
        assert!(matches!(
            restored.commit_with_id(new_id, deposit.clone()).await,
            CommitOutcome::Committed(_)
        ));
    }
    let gold = restored.get_entry(key!["gold"]).await.unwrap().unwrap().value;
    assert_eq!(gold, Value::Int(commits.len() as i64 + 2));
}

#[tokio::test]
async fn restore_under_the_same_name_returns_no_outcome_whose_effects_are_gone() {
    let cluster = start_cluster().await;
    let (database, location) =
        (cluster.create_database("game", REGION).await, build_path(&cluster, "backup"));
    let deposit = |id: &RequestId| {
        database.commit_with_id(id.clone(), BundleBuilder::new().add_to_counter(key!["gold"], 1))
    };
    let get_reason = |outcome| match outcome {
        CommitOutcome::Committed(_) => None,
        CommitOutcome::Unknown { cause, .. } => Some(cause.reason),
        outcome => panic!("unexpected outcome {outcome:?}"),
    };
    let [restored_id, lost_id] = ["restored", "lost"].map(|text| text.parse::<RequestId>().unwrap());
    let original = deposit(&restored_id).await;
    assert_eq!(get_reason(original.clone()), None);
    run_json_command(&cluster, &format!("backup game --to {location}")).await;
    let lost_uuid = generate_request_id();
    for id in [&lost_id, &lost_uuid] {
        assert_eq!(get_reason(deposit(id).await), None);
    }
    cluster.connect_client(REGION).await.delete_database("game").await.unwrap();
    run_json_command(&cluster, &format!("restore game --from {location}")).await;

    assert_eq!(deposit(&restored_id).await, original);
    assert_eq!(get_reason(deposit(&lost_uuid).await), Some(UnknownReason::RequestIdExpired));
    assert_eq!(get_reason(deposit(&lost_id).await), None);
    assert_eq!(database.get_entry(key!["gold"]).await.unwrap().unwrap().value, Value::Int(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s3_compatible_storage_holds_a_backup() {
    let (cluster, (port, _port_reservation)) = (start_cluster().await, reserve_base_port());
    let mut server = Command::new(install_test_tools().join("python/bin/moto_server"));
    server
        .args(["--host", "127.0.0.1", "--port", &port.to_string()])
        .env("AWS_EC2_METADATA_DISABLED", "true");
    let _server = server.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let endpoint = format!("http://127.0.0.1:{port}");
    let create_bucket = async || cluster.http.put(format!("{endpoint}/backups")).send().await.ok();
    assert!(wait_until("the S3 server answers", create_bucket).await.status().is_success());
    let run_s3_command = async |command_line: &str| {
        let mut command = build_command(&cluster, command_line);
        command.envs([
            ("AWS_ENDPOINT", endpoint.as_str()),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "test"),
            ("AWS_SECRET_ACCESS_KEY", "test"),
        ]);
        wait_for_output(command.spawn().unwrap()).await
    };

    let database = cluster.create_database("game", REGION).await;
    let mut history = History::fill_database(&database).await;
    let writers = Writers::start_writers(&database);
    expect_exit_code(&run_s3_command("backup game --to s3://backups/daily/game").await, 0);
    expect_exit_code(&run_s3_command("backup --all --to s3://backups/all").await, 0);
    writers.stop_writers(&mut history).await;
    expect_exit_code(&run_s3_command("backup game --to s3://backups/daily/game").await, 0);
    expect_exit_code(&run_s3_command("backup --all --to s3://backups/all").await, 0);
    for (name, prefix) in [("copy", "daily/game"), ("second-copy", "all")] {
        expect_exit_code(
            &run_s3_command(&format!("restore {name} --source game --from s3://backups/{prefix}")).await,
            0,
        );
        assert_equal_states(
            &read_state(&open_database(&cluster, name).await).await,
            &history.compute_state(u64::MAX),
        );
    }
    assert_failure(&run_s3_command("restore other --from s3://backups/daily").await, "no complete backup");
    assert_failure(&run_s3_command("backup game --to s3://absent/game").await, "absent");
}

fn build_fixture_state() -> State {
    State::from([
        (key!["bytes"], (vec![0, 255].into(), None)),
        (key!["gold", 42], (Value::Int(-5), None)),
        (key!["json"], (Value::from_json_text(r#"{"level": 1}"#).unwrap(), None)),
        (key!["session"], ("open".into(), Some(32_503_680_000_000))),
        (key!["v8"], (Value::V8(vec![0xff, 0x0f, b'T'].into()), None)),
    ])
}

#[tokio::test]
async fn backup_in_format_version_1_is_restored() {
    let cluster = start_cluster().await;
    let location = resolve_repository_path(FIXTURE_PATH);
    let mut command = build_command(&cluster, "restore game --from");
    expect_exit_code(&wait_for_output(command.arg(location).spawn().unwrap()).await, 0);
    let database = open_database(&cluster, "game").await;
    assert_equal_states(&read_state(&database).await, &build_fixture_state());
    for id in ["snapshot", "feed"] {
        let outcome = database.lookup(id.parse().unwrap()).await;
        assert!(
            matches!(outcome, CommitOutcome::Unknown { cause, .. } if cause.message.contains("has committed"))
        );
    }
    assert_eq!(run_json_command(&cluster, "db show game").await["max_commits_per_s"], 1000);
}
