//! Certificates, their rotation, and invalid configurations.

use std::sync::Arc;

use kuroshio_proto::NodeId;
use kuroshio_transport::{ClusterAuthority, Emulation, Transport, TransportConfig};

use crate::harness::*;

/// Returns the error with which a message of `local` to `peer` fails.
async fn wait_for_refusal(local: &TestNode, peer: NodeId) -> Arc<str> {
    let mut error = None;
    wait_until("the refusal", async || {
        local.send_text(peer, "message");
        error = local.get_status(peer).last_error;
        error.is_some()
    })
    .await;
    error.unwrap()
}

#[tokio::test]
async fn refuses_a_certificate_of_another_authority_on_either_side() {
    let [cluster, foreign] = [(); 2].map(|()| ClusterAuthority::generate().unwrap());
    for peer in PEERS {
        for foreign_node in [LOCAL, peer] {
            // The foreign node trusts both authorities, so only its peer can refuse.
            let [local, remote] = [LOCAL, peer].map(|node| {
                let mut config = build_config(&cluster, node);
                if node == foreign_node {
                    let cluster_pem = config.credentials.authority_pem;
                    config = build_config(&foreign, node);
                    config.credentials.authority_pem += &cluster_pem;
                }
                TestNode::start(config)
            });
            local.add_peer(&remote);
            let error = wait_for_refusal(&local, peer).await;
            assert!(error.contains("certificate") || error.contains("alert"), "{error}");
            assert_eq!(remote.get_message_count(), 0);
            assert_eq!(remote.transport.list_links(), []);
        }
    }
}

#[tokio::test]
async fn refuses_an_acceptor_with_another_node_id() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        let expected_node = NodeId::new(peer.get_region(), 9);
        local.transport.set_peer_address(expected_node, remote.config.listen_address.to_string());
        let error = wait_for_refusal(&local, expected_node).await;
        assert!(error.contains("not valid for name \"node-9."), "{error}");
        assert_eq!(remote.get_message_count(), 0);
    }
}

#[tokio::test]
async fn removed_node_learns_of_its_removal_only_from_a_current_member() {
    for peer in PEERS {
        for is_peer_revoked in [false, true] {
            let (local, remote) = start_pair(peer, |config| {
                config.revoked_peers.extend(if config.node == peer {
                    Some(LOCAL)
                } else {
                    is_peer_revoked.then_some(peer)
                });
            });
            wait_until("the refusal names a removal", async || {
                local.send_text(peer, "message");
                local.get_status(peer).last_error.is_some_and(|error| error.contains("was removed"))
            })
            .await;
            let reporter = local.recorder.removal_reporters.lock().first().copied();
            assert_eq!(reporter, (!is_peer_revoked).then_some(peer));
            assert_eq!(remote.get_message_count(), 0);
        }
    }
}

#[tokio::test]
async fn of_two_processes_of_a_node_only_the_one_at_its_address_is_accepted() {
    let authority = ClusterAuthority::generate().unwrap();
    let [local, current, replaced, remote] = [LOCAL, SAME_REGION, SAME_REGION, OTHER_REGION]
        .map(|node| TestNode::start(build_config(&authority, node)));
    let wait_for_replacement = async |node: &TestNode| {
        node.add_peer(&local);
        node.transport.keep_link_warm(LOCAL);
        wait_until("the process learns of its replacement", async || *node.recorder.is_replaced.lock()).await;
    };
    local.add_peer(&current);
    local.deliver_text(&current, "first").await;
    current.add_peer(&local);
    current.transport.keep_link_warm(LOCAL);
    replaced.add_peer(&remote);
    replaced.deliver_text(&remote, "first").await;

    wait_for_replacement(&replaced).await;
    local.deliver_text(&current, "second").await;
    wait_until("the link to the other region is closed", async || {
        replaced.send_text(OTHER_REGION, "second");
        !remote.get_status(SAME_REGION).is_connected
    })
    .await;

    local.add_peer(&replaced);
    wait_for_replacement(&current).await;
    replaced.deliver_text(&local, "third").await;
    assert!(!*replaced.recorder.is_replaced.lock());
}

#[tokio::test]
async fn earlier_process_of_a_node_is_refused_while_its_successor_is_unreachable() {
    let authority = ClusterAuthority::generate().unwrap();
    let [local, replaced, successor] =
        [LOCAL, SAME_REGION, SAME_REGION].map(|node| TestNode::start(build_config(&authority, node)));
    for (node, text) in [(&replaced, "first"), (&successor, "second")] {
        local.add_peer(node);
        node.add_peer(&local);
        node.deliver_text(&local, text).await;
    }
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    local.transport.set_peer_address(SAME_REGION, silent_listener.local_addr().unwrap().to_string());
    replaced.transport.keep_link_warm(LOCAL);
    wait_until("the process learns of its replacement", async || *replaced.recorder.is_replaced.lock()).await;
}

#[tokio::test]
async fn new_process_of_a_node_is_refused_while_its_address_is_silent() {
    for is_successor_known in [true, false] {
        let authority = ClusterAuthority::generate().unwrap();
        let [local, restarted, successor] =
            [LOCAL, SAME_REGION, SAME_REGION].map(|node| TestNode::start(build_config(&authority, node)));
        if is_successor_known {
            local.add_peer(&successor);
            local.deliver_text(&successor, "first").await;
        }
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        local.transport.set_peer_address(SAME_REGION, silent_listener.local_addr().unwrap().to_string());
        restarted.add_peer(&local);
        let message_count = local.get_message_count();
        wait_for_refusal(&restarted, LOCAL).await;
        assert_eq!(local.get_message_count(), message_count);

        local.add_peer(&restarted);
        restarted.transport.keep_link_warm(LOCAL);
        wait_until("the process is accepted", async || restarted.get_status(LOCAL).is_connected).await;
    }
}

#[tokio::test]
async fn new_process_of_a_node_is_refused_while_its_address_is_unresolved_or_resets_connections() {
    // A socket that does not listen resets connections.
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    // Without a port, the lookup fails before it sends a query.
    for address in ["unresolvable".to_string(), closed_socket.local_addr().unwrap().to_string()] {
        let authority = ClusterAuthority::generate().unwrap();
        let [local, remote] =
            [LOCAL, SAME_REGION].map(|node| TestNode::start(build_config(&authority, node)));
        local.transport.set_peer_address(SAME_REGION, address);
        remote.add_peer(&local);
        wait_until("the handshake has ended", async || {
            remote.send_text(LOCAL, "confirmation");
            local.get_message_count() > 0 || remote.get_status(LOCAL).last_error.is_some()
        })
        .await;
        assert_eq!(local.get_message_count(), 0, "an unverified process was accepted");
        assert!(!*remote.recorder.is_replaced.lock());

        local.add_peer(&remote);
        remote.transport.keep_link_warm(LOCAL);
        wait_until("the process is accepted", async || remote.get_status(LOCAL).is_connected).await;
    }
}

#[tokio::test]
async fn process_that_connected_before_its_address_was_known_is_verified_then() {
    let authority = ClusterAuthority::generate().unwrap();
    let [local, replaced] = [LOCAL, SAME_REGION].map(|node| TestNode::start(build_config(&authority, node)));
    replaced.add_peer(&local);
    replaced.deliver_text(&local, "first").await;
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    local.transport.set_peer_address(SAME_REGION, silent_listener.local_addr().unwrap().to_string());
    wait_for_refusal(&replaced, LOCAL).await;
}

#[tokio::test]
async fn uses_rotated_credentials_for_new_connections() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        let authority = ClusterAuthority::generate().unwrap();
        remote.transport.set_credentials(authority.issue_node_credentials(peer).unwrap()).unwrap();
        wait_for_refusal(&local, peer).await;
        local.transport.set_credentials(authority.issue_node_credentials(LOCAL).unwrap()).unwrap();
        local.deliver_text(&remote, "after rotation").await;
    }
}

#[tokio::test]
async fn closes_the_connections_of_a_retired_authority() {
    for (peer, is_peer_rotated) in PEERS.into_iter().flat_map(|peer| [(peer, false), (peer, true)]) {
        let (local, remote) = start_pair(peer, |_| {});
        remote.add_peer(&local);
        // An idle connection would close by itself.
        remote.transport.keep_link_warm(LOCAL);
        remote.deliver_text(&local, "before rotation").await;
        let authority = ClusterAuthority::generate().unwrap();
        if is_peer_rotated {
            let mut credentials = authority.issue_node_credentials(peer).unwrap();
            credentials.authority_pem += &remote.config.credentials.authority_pem;
            remote.transport.set_credentials(credentials).unwrap();
            remote.deliver_text(&local, "during rotation").await;
            assert_eq!(remote.get_status(LOCAL).connection_count, 1);
        }
        local.transport.set_credentials(authority.issue_node_credentials(LOCAL).unwrap()).unwrap();
        wait_until("the connection is closed", async || {
            remote.get_status(LOCAL).connection_count > 1
                || remote.get_status(LOCAL).open_connection_count == 0
        })
        .await;
        if is_peer_rotated {
            remote.deliver_text(&local, "after rotation").await;
        } else {
            wait_for_refusal(&remote, LOCAL).await;
        }
    }
}

#[tokio::test]
async fn a_reloaded_authority_issues_compatible_certificates() {
    let authority = ClusterAuthority::generate().unwrap();
    let reloaded = ClusterAuthority::from_pem(&authority.to_pem().replace('\n', "\r\n")).unwrap();
    assert_eq!(reloaded.to_pem(), authority.to_pem());
    let local = TestNode::start(build_config(&authority, LOCAL));
    let remote = TestNode::start(build_config(&reloaded, SAME_REGION));
    local.add_peer(&remote);
    local.deliver_text(&remote, "message").await;

    let error = ClusterAuthority::from_pem(&local.config.credentials.authority_pem).err().unwrap();
    assert_eq!(error.to_string(), "invalid authority_pem: no PRIVATE KEY section");
    assert!(!format!("{:?}", local.config.credentials).contains("PRIVATE KEY"));
}

#[tokio::test]
async fn names_the_invalid_field_of_a_configuration() {
    let authority = ClusterAuthority::generate().unwrap();
    let other = TestNode::start(build_config(&authority, SAME_REGION));
    let assert_refused = |modify: &dyn Fn(&mut TransportConfig), expected_prefix: &str| {
        let mut config = build_config(&authority, LOCAL);
        modify(&mut config);
        let error = Transport::start(config, Arc::new(Recorder::default())).err().unwrap().to_string();
        assert!(error.starts_with(expected_prefix), "{error}");
    };
    assert_refused(&|config| config.node = OTHER_REGION, "invalid certificate_pem");
    assert_refused(
        &|config| config.credentials.key_pem = other.config.credentials.key_pem.clone(),
        "invalid key_pem",
    );
    assert_refused(&|config| config.credentials.authority_pem.clear(), "invalid authority_pem");
    assert_refused(&|config| config.redundancy.copy_count = 4, "copy_count is 4, expected 0..=3");
    assert_refused(&|config| config.redundancy.copy_delays_ms = [9, 3, 20], "copy_delays_ms is [9, 3, 20]");
    let emulation = Emulation { rtt_ms: vec![f64::NAN], ..Emulation::default() };
    assert_refused(&|config| config.emulation = Some(emulation.clone()), "rtt_ms is NaN");
    assert_refused(&|config| config.listen_address = other.config.listen_address, "cannot listen on");
}
