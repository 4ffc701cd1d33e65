//! `db`, `token`, `get`, `list`, `commit` and `watch`.

use std::process::Stdio;

use kuroshio_client::{BundleBuilder, DatabaseDefinition, RequestError, SettingsUpdate, UnknownReason, key};
use kuroshio_proto::DiskId;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::common::{TestCluster, assert_failure, wait_until};
use crate::model::{History, KEY_COUNT, commit_bundle};
use crate::program::*;

const DEPOSIT: &str = r#"{"mutations":[{"op":"add","key":["gold",42],"amount":100}]}"#;

#[tokio::test]
async fn databases_are_administered() {
    let cluster = TestCluster::start(&["--regions=2", "--rtt-ms=10"]).await;
    let creation = "db create game --home-region us-east --max-commits-per-s 50";
    assert_eq!(run_json_command(&cluster, creation).await["created"], true);
    assert_eq!(run_json_command(&cluster, creation).await["created"], false);
    let updated = run_json_command(&cluster, "db update game --max-size-bytes 5000").await;
    assert_eq!((&updated["max_size_bytes"], &updated["max_commits_per_s"]), (&json!(5000), &json!(50)));
    assert_failure(&run_command(&cluster, "db update other --max-size-bytes 1").await, "other");
    assert_failure(&run_command(&cluster, "db create other --home-region mars").await, "mars");

    let destination = &cluster.file.regions[1];
    run_json_command(&cluster, &format!("db move game --home-region {destination}")).await;
    assert_eq!(run_json_command(&cluster, "db show game").await["home_region"], *destination);
    let table = expect_exit_code(&run_command(&cluster, "db list").await, 0);
    let cells: Vec<_> = table.split_whitespace().collect();
    assert_eq!(cells, ["NAME", "HOME_REGION", "SURVIVE", "STATE", "game", destination, "zone", "ready"]);

    expect_exit_code(&run_command(&cluster, "db delete game").await, 2);
    assert_eq!(run_json_command(&cluster, "db delete game --yes").await["deleted"], true);
    assert_failure(&run_command(&cluster, "db show game").await, "game");
}

#[tokio::test]
async fn update_after_a_deletion_neither_creates_nor_changes_a_database() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let client = cluster.connect_client("us-east").await;
    cluster.create_database("game", "us-east").await;
    let description = client.describe_database("game").await.unwrap();
    assert_eq!(run_json_command(&cluster, "db show game").await["revision"], description.revision);
    let expect_conflict = async || {
        let settings = SettingsUpdate { max_size_bytes: Some(1), ..SettingsUpdate::default() };
        let error = client.update_database(&description, settings).await.unwrap_err();
        assert!(
            matches!(&error, RequestError::Unknown(cause) if cause.reason == UnknownReason::Conflict),
            "{error}"
        );
    };
    client.delete_database("game").await.unwrap();
    expect_conflict().await;
    assert!(client.create_database(DatabaseDefinition::new("game", "us-east")).await.unwrap());
    expect_conflict().await;
    assert_eq!(client.describe_database("game").await.unwrap().record, description.record);
}

#[tokio::test]
async fn tokens_work_through_a_url_until_rotated_or_revoked() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let expires_at_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 3_600_000;
    let creation = format!("token create --database ga* --access read --expires-at-ms {expires_at_ms}");
    let issued = run_json_command(&cluster, &creation).await;
    let id = issued["id"].as_str().unwrap();
    assert_eq!(run_json_command(&cluster, "token list").await["databases"], json!(["ga*"]));
    let run_with_token = async |command_line: &str, issued: &serde_json::Value| {
        let mut command = build_command(&cluster, command_line);
        command
            .env("KUROSHIO_URL", &cluster.file.nodes[1].url)
            .env("KUROSHIO_TOKEN", issued["token"].as_str().unwrap());
        wait_for_output(command.spawn().unwrap()).await
    };
    let wait_until_refused = async |issued| {
        let is_refused = async || run_with_token("list game", issued).await.status.code() == Some(1);
        wait_until("the token is refused", is_refused).await;
    };
    expect_exit_code(&run_with_token("list game", &issued).await, 0);
    let refusal = parse_lines(&run_with_token(&format!("commit game {DEPOSIT} --json"), &issued).await, 4);
    assert_eq!(refusal[0]["reason"], "permission_denied");

    let rotated = run_json_command(&cluster, &format!("token rotate {id}")).await;
    assert_eq!(rotated["expires_at_ms"], expires_at_ms);
    expect_exit_code(&run_with_token("list game", &rotated).await, 0);
    wait_until_refused(&issued).await;
    run_json_command(&cluster, &format!("token revoke {id}")).await;
    wait_until_refused(&rotated).await;
    assert_failure(&run_command(&cluster, &format!("token revoke {id}")).await, "no token has the id");
    let url_only = format!("list game --url {}", cluster.file.nodes[0].url);
    assert_failure(&run_command(&cluster, &url_only).await, "requires --token");
    let two_targets = format!("db --url {} --token a list --cluster absent.json", cluster.file.nodes[0].url);
    assert_failure(&run_command(&cluster, &two_targets).await, "--url cannot be used with --cluster");
}

#[tokio::test]
async fn exit_code_of_commit_is_the_outcome() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let first = run_json_command(&cluster, &format!("commit game {DEPOSIT}")).await;
    assert_eq!(first["results"], json!([{"value": {"int": 100}}]));

    let retry = format!("commit game --json --request-id {}", first["request_id"].as_str().unwrap());
    let mut child = build_command(&cluster, &retry).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(format!("\u{feff}{DEPOSIT}\r\n").as_bytes()).await.unwrap();
    assert_eq!(parse_lines(&wait_for_output(child).await, 0), [first]);
    for argument in ["", r#"{"mutations":[{"amount":1."#] {
        let child = build_command(&cluster, "commit game").arg(argument).spawn().unwrap();
        expect_exit_code(&wait_for_output(child).await, 1);
    }
    for malformed_retry in [r#"{"cheks":[]}"#, r#"{"incarnation":0}"#, r#"{"request_id":""}"#, "{}text"] {
        expect_exit_code(&run_command(&cluster, &format!("{retry} {malformed_retry}")).await, 1);
    }
    let child = build_command(&cluster, &retry).stdin(Stdio::null()).spawn().unwrap();
    expect_exit_code(&wait_for_output(child).await, 1);

    for (command_line, expected_code, expected_reason) in [
        (r#"commit game --json {"checks":[{"key":["gold",42],"at_least":101}]}"#, 3, "check_failed"),
        (r#"commit game --json {"mutations":[{"op":"delete","key":[]}]}"#, 3, "invalid_request"),
        (&format!("{retry} {{}}"), 4, "request_id_conflict"),
        ("commit other --json {}", 4, "database_not_found"),
    ] {
        let outcome = parse_lines(&run_command(&cluster, command_line).await, expected_code);
        assert_eq!(outcome[0]["reason"], expected_reason);
    }
    let entries = parse_lines(&run_command(&cluster, r#"get game ["gold",42] ["absent"] --json"#).await, 5);
    assert_eq!((&entries[0]["value"], &entries[1]), (&json!({"int": 100}), &json!(null)));
    expect_exit_code(&run_command(&cluster, "get game gold").await, 2);
}

#[tokio::test]
async fn commit_prints_a_document_with_the_field_name_that_serde_json_reserves() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let value = r#"{"json":{"$serde_json::private::RawValue":"1"}}"#;
    let mutations = format!(
        r#"[{{"op":"push","prefix":["a"],"value":{value}}},{{"op":"pop","prefix":["a"],"count":1}}]"#
    );
    for option in ["", " --json"] {
        let output =
            run_command(&cluster, &format!(r#"commit game {{"mutations":{mutations}}}{option}"#)).await;
        assert!(expect_exit_code(&output, 0).contains(value), "{output:?}");
    }
}

#[tokio::test]
async fn list_pages_and_stored_text_cannot_control_the_terminal() {
    let cluster = start_cluster().await;
    let database = cluster.create_database("game", REGION).await;
    History::fill_database(&database).await;
    let entries = parse_lines(&run_command(&cluster, r#"list game ["item"] --json"#).await, 0);
    assert!(entries.iter().map(|entry| entry["key"][1].as_u64().unwrap()).eq(0..KEY_COUNT.into()));
    let bounded = r#"list game ["item"] --end ["item",2000] --reverse --limit 1001 --json"#;
    let entries = parse_lines(&run_command(&cluster, bounded).await, 0);
    assert!(entries.iter().map(|entry| entry["key"][1].as_u64().unwrap()).eq((999..2000).rev()));

    let text = "a\u{1b}[2J\u{9b}\u{7f}\r\n\u{202e}z";
    let commit = commit_bundle(&database, BundleBuilder::new().set_value(key!["name", text], text)).await;
    let mut creation = build_command(&cluster, "token create --database game --access read --description");
    wait_for_output(creation.arg("a\u{202e}z").spawn().unwrap()).await;
    let watch = format!("watch game --after {} --limit 1", commit.versionstamp.sequence - 1);
    for command_line in [r#"list game ["name"]"#, &watch, &format!("{watch} --json"), "token list"] {
        let output = expect_exit_code(&run_command(&cluster, command_line).await, 0);
        assert!(output.contains(r"\u202ez"), "{output}");
        assert!(output.chars().all(|character| matches!(character, ' '..='~' | '\n')), "{output:?}");
    }
    let event = run_json_command(&cluster, &watch).await;
    assert_eq!(event["changes"], json!([{"key": ["name", text], "value": {"string": text}}]));
}

#[tokio::test]
async fn commit_prints_its_request_id_before_any_outcome() {
    let cluster = start_cluster().await;
    cluster.create_database("game", REGION).await;
    let set_writers_paused = async |is_paused: bool| {
        for node in &cluster.file.nodes {
            let request = cluster.http.put(format!("{}/v1/node/faults", node.url));
            let request =
                request.bearer_auth(&cluster.file.admin_token).json(&json!({"is_writer_paused": is_paused}));
            request.send().await.unwrap().error_for_status().unwrap();
        }
    };
    set_writers_paused(true).await;
    let mut child = build_command(&cluster, &format!("commit game {DEPOSIT}")).spawn().unwrap();
    let first_line = BufReader::new(child.stderr.take().unwrap()).lines().next_line().await.unwrap().unwrap();
    child.kill().await.unwrap();
    assert_eq!(wait_for_output(child).await.stdout, b"");
    set_writers_paused(false).await;

    let request_id = first_line.strip_prefix("request_id: ").unwrap();
    let outcome =
        run_json_command(&cluster, &format!("commit game {DEPOSIT} --request-id {request_id}")).await;
    assert_eq!(outcome["results"], json!([{"value": {"int": 100}}]));
}

#[tokio::test]
async fn large_integers_are_exact_and_listed_keys_read_back() {
    const LARGE_INTEGER: u64 = (1 << 53) + 1;
    let cluster = start_cluster().await;
    let mut definition = DatabaseDefinition::new("game", REGION);
    definition.settings.initial_sequence = Some(LARGE_INTEGER);
    definition.settings.max_size_bytes = Some(LARGE_INTEGER);
    cluster.connect_client(REGION).await.create_database(definition).await.unwrap();
    let (description, digits) = (run_json_command(&cluster, "db show game").await, LARGE_INTEGER.to_string());
    assert_eq!([&description["sequence"], &description["max_size_bytes"]], [&json!(digits); 2]);
    assert_eq!(expect_exit_code(&run_command(&cluster, "db show game").await, 0).matches(&digits).count(), 2);

    let request = cluster.http.get(format!("{}/v1/cluster", cluster.file.nodes[0].url));
    let response = request.bearer_auth(&cluster.file.admin_token).send().await.unwrap();
    let topology: serde_json::Value = response.json().await.unwrap();
    for node in topology["nodes"].as_object().unwrap().values() {
        let disk = &node["spec"]["disk"];
        assert_eq!(disk.is_string(), serde_json::from_value::<DiskId>(disk.clone()).unwrap().0 >= 1 << 53);
    }

    let numbers = [-f64::NAN, f64::NAN, f64::from_bits(u64::MAX), -0.0, 0.0, f64::INFINITY, 1e23, 5e-324];
    let set_number = |bundle: BundleBuilder, number: f64| {
        bundle.set_value(key![kuroshio_client::KeyPart::Number(number)], number.to_bits().cast_signed())
    };
    commit_bundle(
        &open_database(&cluster, "game").await,
        numbers.into_iter().fold(BundleBuilder::new(), set_number),
    )
    .await;
    let entries = parse_lines(&run_command(&cluster, "list game --json").await, 0);
    let keys: Vec<_> = entries.iter().map(|entry| entry["key"].to_string()).collect();
    assert_eq!(keys.len(), numbers.len());
    assert_eq!(
        parse_lines(&run_command(&cluster, &format!("get game --json {}", keys.join(" "))).await, 0),
        entries
    );
}
