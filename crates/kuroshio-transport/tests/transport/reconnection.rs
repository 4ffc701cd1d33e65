//! Failure detection, reconnection and orderly closure.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kuroshio_transport::{Emulation, Priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::*;

#[tokio::test]
async fn reports_a_stopped_peer_once_and_reconnects_after_its_restart() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.transport.keep_link_warm(peer);
        wait_until("the warm connection", async || local.get_status(peer).is_connected).await;
        remote.transport.shut_down().await;
        wait_until("the disconnect", async || {
            local.send_text(peer, "lost");
            !local.recorder.disconnects.lock().is_empty()
        })
        .await;
        // Several further connection attempts fail in this time.
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(*local.recorder.disconnects.lock(), [peer]);
        assert!(!local.get_status(peer).is_connected);

        let restarted = TestNode::start(remote.config.clone());
        wait_until("the second connection", async || local.get_status(peer).connection_count == 2).await;
        local.deliver_text(&restarted, "after restart").await;
    }
}

#[tokio::test]
async fn reconnects_when_a_peer_restarts_before_its_failure_is_detected() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.deliver_text(&remote, "before restart").await;
        remote.transport.shut_down().await;
        let restarted = TestNode::start(remote.config.clone());
        local.deliver_text(&restarted, "after restart").await;
        restarted.deliver_text(&local, "reply").await;
    }
}

#[tokio::test]
async fn replaces_a_tcp_connection_that_stops_making_progress() {
    let (local, remote) = start_pair(SAME_REGION, |_| {});
    // The proxy stops reading, without closing, on the connections of an earlier generation.
    let generation = Arc::new(AtomicU64::new(0));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    local.transport.set_peer_address(SAME_REGION, proxy.local_addr().unwrap().to_string());
    let (target, proxy_generation) = (remote.config.listen_address, generation.clone());
    tokio::spawn(async move {
        loop {
            let (mut client_reader, mut client_writer) = proxy.accept().await.unwrap().0.into_split();
            let (mut server_reader, mut server_writer) =
                TcpStream::connect(target).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
            let (generation, own_generation) =
                (proxy_generation.clone(), proxy_generation.load(Ordering::SeqCst));
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = client_reader.read(&mut buffer).await {
                    if generation.load(Ordering::SeqCst) != own_generation {
                        std::future::pending::<()>().await;
                    }
                    server_writer.write_all(&buffer[..length]).await.unwrap();
                }
            });
        }
    });
    local.deliver_text(&remote, "before the stall").await;
    generation.fetch_add(1, Ordering::SeqCst);
    local.transport.send_messages(SAME_REGION, Priority::Normal, vec![Bytes::from(vec![0; 24 << 20])]);
    local.deliver_text(&remote, "after the stall").await;
    assert_eq!(*local.recorder.disconnects.lock(), [SAME_REGION]);
}

#[tokio::test]
async fn closes_the_connection_of_a_removed_peer_without_a_failure() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.deliver_text(&remote, "message").await;
        local.transport.remove_peer(peer);
        wait_until("the close", async || !remote.get_status(LOCAL).is_connected).await;
        assert_eq!(local.transport.list_links(), []);
        assert_eq!(*remote.recorder.disconnects.lock(), []);
        assert_eq!(*local.recorder.disconnects.lock(), []);
    }
}

#[tokio::test]
async fn stays_connected_while_a_duplicate_connection_is_closed() {
    let (local, remote) = start_pair(OTHER_REGION, |config| {
        config.emulation = Some(Emulation { rtt_ms: vec![100.0; 2], ..Emulation::default() });
    });
    remote.add_peer(&local);
    local.transport.keep_link_warm(OTHER_REGION);
    remote.transport.keep_link_warm(LOCAL);
    wait_until("both nodes have closed one of their two connections", async || {
        [local.get_status(OTHER_REGION), remote.get_status(LOCAL)]
            .iter()
            .all(|status| (status.connection_count, status.open_connection_count) == (2, 1))
    })
    .await;
    local.deliver_text(&remote, "request").await;
    remote.deliver_text(&local, "reply").await;
    assert_eq!(local.get_status(OTHER_REGION).connection_count, 2);
    assert_eq!(*local.recorder.disconnects.lock(), []);
    assert_eq!(*remote.recorder.disconnects.lock(), []);
}

#[tokio::test]
#[ignore = "waits 130 s for the idle timeout"]
async fn closes_idle_connections_unless_they_are_warm() {
    let mut pairs = Vec::new();
    for (peer, is_warm) in PEERS.into_iter().flat_map(|peer| [(peer, false), (peer, true)]) {
        let (local, remote) = start_pair(peer, |_| {});
        if is_warm {
            local.transport.keep_link_warm(peer);
        }
        local.deliver_text(&remote, "before").await;
        pairs.push((peer, is_warm, local, remote));
    }
    tokio::time::sleep(Duration::from_secs(130)).await;
    for (peer, is_warm, local, remote) in pairs {
        assert_eq!(local.get_status(peer).is_connected, is_warm);
        local.deliver_text(&remote, "after").await;
        assert_eq!(local.get_status(peer).connection_count, if is_warm { 1 } else { 2 });
        assert_eq!(*remote.recorder.disconnects.lock(), []);
    }
}

#[tokio::test]
async fn reports_a_restart_whose_new_process_connects_before_the_old_connection_fails() {
    let (local, remote) = start_pair(OTHER_REGION, |_| {});
    local.deliver_text(&remote, "before restart").await;
    remote.deliver_text(&local, "reply").await;
    remote.transport.shut_down().await;
    // At another port, the new process resets no connection.
    let mut config = remote.config.clone();
    config.listen_address.set_port(0);
    let restarted = TestNode::start(config);
    restarted.add_peer(&local);
    restarted.deliver_text(&local, "after restart").await;
    wait_until("the disconnect", async || !local.recorder.disconnects.lock().is_empty()).await;
    local.deliver_text(&restarted, "second reply").await;
    assert_eq!(*local.recorder.disconnects.lock(), [OTHER_REGION]);
}
