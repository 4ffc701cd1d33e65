//! Revocation, rotation and deletion while a region is cut off, a node is dead or a node runs twice.

use std::fs;
use std::net::SocketAddr;

use futures::future::join_all;
use kuroshio_testing::wait_until;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::common::{PEER_PORT_OFFSET, PROGRAM, TestCluster, assert_failure, reserve_base_port, send_signal};
use crate::program::{build_command, parse_lines, wait_for_output};

async fn create_token(cluster: &TestCluster) -> Json {
    let definition = json!({"databases": ["*"], "access": "write"});
    let (status, issued) =
        cluster.send_request(&cluster.file.nodes[0].name, "POST", "/v1/tokens", Some(definition)).await;
    assert_eq!(status, 201, "{issued}");
    issued
}

async fn revoke_token(cluster: &TestCluster, node_name: &str, issued: &Json) -> u16 {
    let path = format!("/v1/tokens/{}", issued["id"].as_str().unwrap());
    cluster.send_request(node_name, "DELETE", &path, None).await.0
}

/// Returns the HTTP status of `/v1/node/status`, which no leader checks, or `None` if the node does not answer.
async fn fetch_leased_status(cluster: &TestCluster, url: &str, issued: &Json) -> Option<u16> {
    let request =
        cluster.http.get(format!("{url}/v1/node/status")).bearer_auth(issued["token"].as_str().unwrap());
    Some(request.send().await.ok()?.status().as_u16())
}

async fn fetch_commit_status(cluster: &TestCluster, url: &str, issued: &Json) -> u16 {
    let request = cluster
        .http
        .post(format!("{url}/v1/databases/game/commit"))
        .bearer_auth(issued["token"].as_str().unwrap());
    let bundle = json!({"request_id": kuroshio_client::generate_request_id().to_string()});
    request.json(&bundle).send().await.unwrap().status().as_u16()
}

async fn set_blocked_peers(cluster: &TestCluster, node_name: &str, peer_names: &[&String]) {
    let faults = json!({"blocked_peers": peer_names});
    assert_eq!(cluster.send_request(node_name, "PUT", "/v1/node/faults", Some(faults)).await.0, 200);
}

#[tokio::test]
async fn revocation_is_confirmed_beside_a_dead_node_and_its_id_is_never_issued_again() {
    let cluster = TestCluster::start(&["--regions", "1"]).await;
    let (gateway, issued) = (&cluster.file.nodes[0].name, create_token(&cluster).await);
    cluster.kill_node(&cluster.file.nodes[2].name).await;
    for expected in [200, 404] {
        assert_eq!(revoke_token(&cluster, gateway, &issued).await, expected);
    }
    let delayed_creation = json!({"id": issued["id"], "databases": ["*"], "access": "write"});
    assert_eq!(cluster.send_request(gateway, "POST", "/v1/tokens", Some(delayed_creation)).await.0, 409);
}

#[tokio::test]
async fn region_on_images_learns_a_revocation_from_a_region_without_the_catalog() {
    let mut cluster = TestCluster::start(&["--regions", "3", "--rtt-ms", "10"]).await;
    let nodes = cluster.file.nodes.clone();
    let (catalog_nodes, imaged_nodes) = (&nodes[..3], &nodes[3..6]);
    cluster.create_database("game", &imaged_nodes[0].region).await;
    let (revoked, valid) = (create_token(&cluster).await, create_token(&cluster).await);
    let confirmation = cluster.send_request(&nodes[0].name, "POST", "/v1/cluster/confirm", None).await;
    assert_eq!(confirmation.0, 200, "{confirmation:?}");
    let directories = Vec::from_iter(imaged_nodes.iter().map(|node| {
        let directory = cluster.get_data_directory(&node.name).parent().unwrap().to_owned();
        (directory, cluster.directory.path().join(format!("image-{}", node.name)))
    }));
    join_all(imaged_nodes.iter().map(|node| cluster.kill_node(&node.name))).await;
    for (node, (directory, image)) in imaged_nodes.iter().zip(&directories) {
        assert!(
            std::process::Command::new("cp").arg("-a").args([directory, image]).status().unwrap().success()
        );
        cluster.restart_node(&node.name);
    }
    cluster.wait_until_ready().await;
    assert_eq!(revoke_token(&cluster, &nodes[0].name, &revoked).await, 200);
    join_all(catalog_nodes.iter().chain(imaged_nodes).map(|node| cluster.kill_node(&node.name))).await;
    for (node, (directory, image)) in imaged_nodes.iter().zip(&directories) {
        fs::remove_dir_all(directory).unwrap();
        fs::rename(image, directory).unwrap();
        cluster.restart_node(&node.name);
    }

    for node in imaged_nodes {
        wait_until("the node serves the valid token and refuses the revoked one", async || {
            cluster.http.get(format!("{}/healthz", node.url)).send().await.is_ok()
                && fetch_commit_status(&cluster, &node.url, &valid).await == 200
                && fetch_commit_status(&cluster, &node.url, &revoked).await == 401
        })
        .await;
    }
}

#[tokio::test]
async fn revocation_inside_a_cut_off_region_fences_its_shards_and_reaches_the_catalog_later() {
    let cluster = TestCluster::start(&["--regions", "2", "--rtt-ms", "10"]).await;
    let (home_nodes, remote_nodes) = cluster.file.nodes.split_at(3);
    cluster.create_database("game", &remote_nodes[0].region).await;
    let (revoked, valid) = (create_token(&cluster).await, create_token(&cluster).await);
    for node in remote_nodes {
        assert_eq!(fetch_commit_status(&cluster, &node.url, &valid).await, 200);
    }
    for (nodes, peers) in [(home_nodes, remote_nodes), (remote_nodes, home_nodes)] {
        for node in nodes {
            set_blocked_peers(&cluster, &node.name, &Vec::from_iter(peers.iter().map(|peer| &peer.name)))
                .await;
        }
    }

    assert_eq!(revoke_token(&cluster, &remote_nodes[0].name, &revoked).await, 202);
    for node in remote_nodes {
        for (issued, expected) in [(&revoked, 401), (&valid, 200)] {
            assert_eq!(fetch_commit_status(&cluster, &node.url, issued).await, expected);
            assert_eq!(fetch_leased_status(&cluster, &node.url, issued).await, Some(expected));
        }
    }

    for node in &cluster.file.nodes {
        set_blocked_peers(&cluster, &node.name, &[]).await;
    }
    let is_refused = async || fetch_leased_status(&cluster, &home_nodes[0].url, &revoked).await == Some(401);
    wait_until("the other region refuses the token", is_refused).await;
    assert_eq!(revoke_token(&cluster, &home_nodes[0].name, &revoked).await, 200);
}

/// Forwards each connection of `listener` to the current `target`, like a name whose address changes.
async fn forward_connections(listener: TcpListener, target: watch::Receiver<u16>) {
    while let Ok((mut socket, _)) = listener.accept().await {
        let port = *target.borrow();
        tokio::spawn(async move {
            let mut upstream = TcpStream::connect(("127.0.0.1", port)).await?;
            tokio::io::copy_bidirectional(&mut socket, &mut upstream).await
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_off_process_refuses_a_revoked_token_although_its_peers_accept_another_process_of_its_node() {
    let cluster = TestCluster::start(&["--regions", "1"]).await;
    let [peer, other_peer, node] = &cluster.file.nodes[..] else { panic!("expected 3 nodes") };
    let issued = create_token(&cluster).await;
    cluster.kill_node(&node.name).await;
    let node_port = node.url.trim_start_matches("http://").parse::<SocketAddr>().unwrap().port();
    let listener = TcpListener::bind(("127.0.0.1", node_port + PEER_PORT_OFFSET)).await.unwrap();
    let ((base_port, _reservation), (target, receiver)) = (reserve_base_port(), watch::channel(0));
    tokio::spawn(forward_connections(listener, receiver));
    let start_replacement = async |port: u16| {
        let source = cluster.get_data_directory(&node.name).parent().unwrap();
        let directory = source.with_file_name(port.to_string());
        fs::create_dir(&directory).unwrap();
        for entry in fs::read_dir(source).unwrap().flatten().filter(|entry| entry.path().is_file()) {
            fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
        }
        let config_path = directory.join("node.toml");
        let mut config = fs::read_to_string(&config_path)
            .unwrap()
            .replace(source.to_str().unwrap(), directory.to_str().unwrap());
        for offset in [0, PEER_PORT_OFFSET] {
            config = config.replace(&format!(":{}", node_port + offset), &format!(":{}", port + offset));
        }
        fs::write(&config_path, config).unwrap();
        target.send_replace(port + PEER_PORT_OFFSET);
        let mut command = tokio::process::Command::new(PROGRAM);
        let arguments = node.command.as_ref().unwrap();
        command.args(&arguments[1..arguments.len() - 1]).arg(config_path).kill_on_drop(true);
        let process = command.stderr(fs::File::create(directory.join("node.log")).unwrap()).spawn().unwrap();
        let url = format!("http://127.0.0.1:{port}");
        let is_accepted = async || fetch_leased_status(&cluster, &url, &issued).await == Some(200);
        wait_until("the process accepts the token", is_accepted).await;
        (url, process)
    };

    let (cut_off_url, cut_off_process) = start_replacement(base_port).await;
    let request =
        cluster.http.put(format!("{cut_off_url}/v1/node/faults")).bearer_auth(&cluster.file.admin_token);
    let request = request.json(&json!({"blocked_peers": [peer.name, other_peer.name]}));
    assert_eq!(request.send().await.unwrap().status(), 200);
    // A running process would learn of its replacement in its next handshake.
    let cut_off_pid = cut_off_process.id().unwrap();
    send_signal(cut_off_pid, Signal::STOP);
    let (connected_url, _process) = start_replacement(base_port + 1).await;
    assert_eq!(revoke_token(&cluster, &peer.name, &issued).await, 200);
    let mut socket = TcpStream::connect(("127.0.0.1", base_port)).await.unwrap();
    let token = issued["token"].as_str().unwrap();
    let head = format!("GET /v1/node/status HTTP/1.1\r\nhost: node\r\nauthorization: Bearer {token}\r\n\r\n");
    socket.write_all(head.as_bytes()).await.unwrap();
    send_signal(cut_off_pid, Signal::CONT);
    let status_line = BufReader::new(socket).lines().next_line().await.unwrap();
    assert_eq!(status_line.as_deref(), Some("HTTP/1.1 503 Service Unavailable"));
    assert_eq!(fetch_leased_status(&cluster, &connected_url, &issued).await, Some(401));
}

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
    // In both directions, because a fence takes effect without its reply.
    let set_partitioned = async |is_partitioned: bool| {
        for node in &cluster.file.nodes {
            let peers = cluster
                .file
                .nodes
                .iter()
                .filter(|peer| is_partitioned && (*peer == remote) != (node == remote));
            set_blocked_peers(&cluster, &node.name, &Vec::from_iter(peers.map(|peer| &peer.name))).await;
        }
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

    set_partitioned(true).await;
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

    set_partitioned(false).await;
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
            set_blocked_peers(&cluster, &member.name, names).await;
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
