//! Links over paths that differ from plain loopback.

use std::net::SocketAddr;

use bytes::Bytes;
use kuroshio_transport::Priority;
use tokio::net::UdpSocket;

use crate::harness::{OTHER_REGION, PEERS, TestNode, start_pair, wait_until};

/// Delivers a message of many full packets in each direction.
async fn exchange_large_messages(local: &TestNode, remote: &TestNode) {
    let text = "x".repeat(50_000);
    for (sender, receiver) in [(local, remote), (remote, local)] {
        wait_until("the message arrives", async || {
            sender.transport.send_messages(
                receiver.config.node,
                Priority::Normal,
                vec![Bytes::from(text.clone())],
            );
            receiver.has_received(&text)
        })
        .await;
    }
}

#[tokio::test]
async fn node_is_reachable_on_a_secondary_address() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |config| config.listen_address = ([0, 0, 0, 0], 0).into());
        local.transport.set_peer_address(peer, format!("127.0.0.2:{}", remote.config.listen_address.port()));
        exchange_large_messages(&local, &remote).await;
    }
}

/// Forwards the packets between `server` and one client that fit an IPv6 path with an MTU of 1,280.
async fn forward_small_packets(socket: UdpSocket, server: SocketAddr) {
    let (mut buffer, mut client) = ([0; 2000], server);
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await.unwrap();
        if source != server {
            client = source;
        }
        if length <= 1280 - 48 {
            socket.send_to(&buffer[..length], if source == server { client } else { server }).await.unwrap();
        }
    }
}

#[tokio::test]
async fn default_packets_fit_an_mtu_of_1280() {
    let (local, remote) = start_pair(OTHER_REGION, |_| {});
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    local.transport.set_peer_address(OTHER_REGION, socket.local_addr().unwrap().to_string());
    tokio::spawn(forward_small_packets(socket, remote.config.listen_address));
    exchange_large_messages(&local, &remote).await;
}
