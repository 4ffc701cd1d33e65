//! Revocation, rotation and deletion while a region is cut off.

use kuroshio_testing::wait_until;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::common::{TestCluster, assert_failure};
use crate::program::{build_command, parse_lines, wait_for_output};

#[tokio::test]
async fn commands_name_the_nodes_that_have_not_confirmed() {
    let cluster = TestCluster::start(&["--regions", "3", "--nodes-per-region", "1", "--rtt-ms", "10"]).await;
    let (home, remote) = (&cluster.file.nodes[0], &cluster.file.nodes[2]);
    let run_at_home = async |command_line: &str| {
        let mut command = build_command(&cluster, &format!("{command_line} --json"));
        command.env("KUROSHIO_URL", &home.url).env("KUROSHIO_TOKEN", &cluster.file.admin_token);
        wait_for_output(command.spawn().unwrap()).await
    };
    let expect_record = async |command_line: &str, exit_code| {
        parse_lines(&run_at_home(command_line).await, exit_code).remove(0)
    };
    let block_peers = async |names: &[&String]| {
        let request = cluster.http.request(Method::PUT, format!("{}/v1/node/faults", remote.url));
        let request = request.bearer_auth(&cluster.file.admin_token).json(&json!({"blocked_peers": names}));
        assert_eq!(request.send().await.unwrap().status(), 200);
    };
    let fetch_remote_status = async |issued: &Json| {
        let request = cluster.http.post(format!("{}/v1/databases/game/read", remote.url));
        let request = request.bearer_auth(issued["token"].as_str().unwrap()).json(&json!({"keys": [["a"]]}));
        request.send().await.unwrap().status()
    };
    expect_record(&format!("db create game --home-region {}", remote.region), 0).await;
    expect_record(&format!("db create global --home-region {} --survive region", home.region), 0).await;
    let revoked = expect_record("token create --database game --access read", 0).await;
    let replaced = expect_record("token create --database game --access read", 0).await;
    assert_eq!(fetch_remote_status(&revoked).await, 200);
    assert_eq!(fetch_remote_status(&replaced).await, 200);

    block_peers(&[&home.name, &cluster.file.nodes[1].name]).await;
    // The reply to a poll that is already waiting still reaches the node, so this change consumes it.
    expect_record("token create --database other --access read", 0).await;
    let run_cluster_command = async |arguments: &str| {
        let mut command = build_command(&cluster, &format!("cluster {arguments} --directory"));
        wait_for_output(command.arg(cluster.directory.path()).spawn().unwrap()).await
    };
    let (deletion, survey) =
        tokio::join!(run_at_home("db delete global --yes"), run_cluster_command("confirm"));
    assert_failure(&survey, &format!("a removed node or a revoked token: {};", remote.name));
    assert_eq!(parse_lines(&deletion, 0)[0]["deleted"], true);
    let revoke_line = format!("token revoke {}", revoked["id"].as_str().unwrap());
    let rotate_line = format!("token rotate {}", replaced["id"].as_str().unwrap());
    let (revocation, rotation) = tokio::join!(expect_record(&revoke_line, 1), expect_record(&rotate_line, 1));
    let (repetition, confirmation) =
        tokio::join!(expect_record(&revoke_line, 1), expect_record("token confirm", 1));
    for record in [&revocation, &rotation, &repetition, &confirmation] {
        assert_eq!(record["unconfirmed_nodes"], json!([remote.name]), "record {record}");
    }
    assert_eq!([&revocation["revoked"], &repetition["revoked"]], [false, false]);
    assert_eq!(fetch_remote_status(&revoked).await, 200);

    block_peers(&[]).await;
    wait_until("the revocation is confirmed", async || run_at_home(&revoke_line).await.status.success())
        .await;
    assert_eq!(fetch_remote_status(&revoked).await, 401);
    assert_eq!(fetch_remote_status(&replaced).await, 401);
    assert_eq!(expect_record("token confirm", 0).await["unconfirmed_nodes"], json!([]));
    assert_eq!(fetch_remote_status(&rotation).await, 200);
    assert_eq!(expect_record("db delete global --yes", 0).await["deleted"], true);
    assert!(run_cluster_command("confirm").await.status.success());
}

#[tokio::test]
async fn node_that_was_cut_off_during_its_removal_learns_of_it_from_its_peers() {
    let cluster = TestCluster::start(&["--regions", "1", "--nodes-per-region", "4"]).await;
    let (removed, members) = cluster.file.nodes.split_last().unwrap();
    let run_cluster_command = async |subcommand: &str| {
        let mut command =
            build_command(&cluster, &format!("cluster {subcommand} {} --directory", removed.name));
        let output = wait_for_output(command.arg(cluster.directory.path()).spawn().unwrap()).await;
        assert!(output.status.success(), "{output:?}");
    };
    let block_peers = async |names: &[&String]| {
        for member in members {
            let request = cluster.http.put(format!("{}/v1/node/faults", member.url));
            let request =
                request.bearer_auth(&cluster.file.admin_token).json(&json!({"blocked_peers": names}));
            assert_eq!(request.send().await.unwrap().status(), 200);
        }
    };
    let reports_removal = async || {
        let response = cluster.http.get(format!("{}/readyz", removed.url)).send().await.unwrap();
        response.status() == 503 && response.text().await.unwrap().contains("the node was removed")
    };
    run_cluster_command("drain").await;
    block_peers(&[&removed.name]).await;
    run_cluster_command("remove").await;
    block_peers(&[]).await;
    wait_until("the node reports its removal", reports_removal).await;
}

#[tokio::test]
async fn token_commands_fail_if_their_output_is_a_broken_pipe() {
    let cluster = TestCluster::start(&["--regions", "1", "--nodes-per-region", "1"]).await;
    for command_line in ["token create --database game --access read", "token confirm"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output =
            wait_for_output(build_command(&cluster, command_line).stdout(writer).spawn().unwrap()).await;
        assert_failure(&output, "Broken pipe");
    }
}
