//! The precedence among the priorities that share a connection. A test and its transports have one thread, so nothing is
//! sent between two calls of the test.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_transport::{MAX_REDUNDANT_MESSAGE_BYTES, Priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;

use crate::harness::*;

/// Each priority with one that it overtakes.
const PRIORITY_PAIRS: [(Priority, Priority); 3] = [
    (Priority::Control, Priority::Normal),
    (Priority::Control, Priority::Replication),
    (Priority::Replication, Priority::Normal),
];

fn build_backlog(message_bytes: usize, message_count: usize) -> Vec<Bytes> {
    vec![vec![0; message_bytes].into(); message_count]
}

/// Waits for `expected`, and returns the bytes of the messages that `receiver` got before it.
async fn measure_earlier_bytes(receiver: &TestNode, expected: &[u8]) -> usize {
    wait_until("the message", async || {
        let messages = receiver.recorder.messages.lock();
        let index = messages.iter().position(|(_, message)| message == expected)?;
        Some(messages[..index].iter().map(|(_, message)| message.len()).sum::<usize>())
    })
    .await
}

/// Routes the next connection of `local` through a proxy, which forwards nothing to `remote` while its mutex is locked.
fn start_proxy(local: &TestNode, remote: &TestNode) -> Arc<Mutex<()>> {
    let (socket, mutex) = (TcpSocket::new_v4().unwrap(), Arc::new(Mutex::new(())));
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (listener, remote_address, proxy_mutex) =
        (socket.listen(1).unwrap(), remote.config.listen_address, mutex.clone());
    local.transport.set_peer_address(remote.config.node, listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        let (mut local_reader, mut local_writer) = listener.accept().await?.0.into_split();
        let (mut remote_reader, mut remote_writer) = TcpStream::connect(remote_address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut remote_reader, &mut local_writer).await });
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = local_reader.read(&mut buffer).await? {
            drop(proxy_mutex.lock().await);
            remote_writer.write_all(&buffer[..length]).await?;
        }
        std::io::Result::Ok(())
    });
    mutex
}

#[tokio::test]
async fn message_overtakes_the_backlog_of_a_blocked_connection() {
    const BACKLOG_BYTES: usize = 16 << 20;
    for ((priority, backlog_priority), message_bytes) in
        PRIORITY_PAIRS.into_iter().zip([1 << 10, 8 << 20, 64 << 10])
    {
        let (local, remote) = start_pair(SAME_REGION, |_| {});
        let proxy_mutex = start_proxy(&local, &remote);
        local.send_text(SAME_REGION, "connected");
        wait_until("the connection", async || remote.has_received("connected")).await;

        let (guard, message_count) = (proxy_mutex.lock().await, BACKLOG_BYTES / message_bytes);
        local.transport.send_messages(
            SAME_REGION,
            backlog_priority,
            build_backlog(message_bytes, message_count),
        );
        let mut sent_bytes = 0;
        wait_until("the socket is full", async || {
            std::mem::replace(&mut sent_bytes, local.get_status(SAME_REGION).sent_bytes) == sent_bytes
        })
        .await;
        local.transport.send_messages(SAME_REGION, priority, vec!["later".into()]);
        drop(guard);

        let earlier_bytes = measure_earlier_bytes(&remote, b"later").await;
        assert!(
            earlier_bytes < 640 << 10,
            "{priority:?} follows {earlier_bytes} bytes of {backlog_priority:?}"
        );
        wait_until("the backlog", async || remote.get_message_count() == message_count + 2).await;
        assert_eq!(local.get_status(SAME_REGION).connection_count, 1);
    }
}

#[tokio::test]
async fn full_queue_does_not_drop_a_higher_priority() {
    for (priority, backlog_priority) in PRIORITY_PAIRS {
        let (local, remote) = start_pair(SAME_REGION, |_| {});
        local.transport.send_messages(SAME_REGION, backlog_priority, build_backlog(1 << 20, 40));
        local.transport.send_messages(SAME_REGION, priority, vec!["later".into()]);
        assert_eq!(local.get_status(SAME_REGION).dropped_message_count, 8);
        assert_eq!(measure_earlier_bytes(&remote, b"later").await, 0);
        wait_until("all accepted messages", async || remote.get_message_count() == 33).await;
    }
}

#[tokio::test]
async fn no_priority_waits_for_the_backlog_of_another() {
    let reversed_pairs = PRIORITY_PAIRS.map(|(higher, lower)| (lower, higher));
    for peer in PEERS {
        for (priority, backlog_priority) in PRIORITY_PAIRS.into_iter().chain(reversed_pairs) {
            let (local, remote) = start_pair(peer, |_| {});
            local.deliver_text(&remote, "connected").await;
            local.transport.send_messages(peer, backlog_priority, build_backlog(1_000, 1_000));
            local.transport.send_messages(peer, priority, vec!["later".into()]);
            let earlier_bytes = measure_earlier_bytes(&remote, b"later").await;
            assert!(
                earlier_bytes < 500_000,
                "{priority:?} follows {earlier_bytes} bytes of {backlog_priority:?} to {peer}"
            );
        }
    }
}

#[tokio::test]
async fn large_append_overtakes_large_requests_between_regions() {
    for append_bytes in [(128 << 10) + 1, MAX_REDUNDANT_MESSAGE_BYTES + 1] {
        let (local, remote) = start_pair(OTHER_REGION, |_| {});
        local.deliver_text(&remote, "connected").await;
        let append = Bytes::from(vec![1; append_bytes]);
        local.transport.send_messages(OTHER_REGION, Priority::Large, build_backlog(1 << 20, 8));
        local.transport.send_messages(OTHER_REGION, Priority::Replication, vec![append.clone()]);
        assert!(measure_earlier_bytes(&remote, &append).await < 1 << 20, "append_bytes is {append_bytes}");
    }
}

#[tokio::test]
async fn small_and_large_requests_do_not_wait_for_each_other() {
    for peer in PEERS {
        for (message_bytes, backlog_message_bytes) in [(300, 64_000), (64_000, 1_000)] {
            let (local, remote) = start_pair(peer, |_| {});
            local.deliver_text(&remote, "connected").await;
            let message = Bytes::from(vec![1; message_bytes]);
            let mut messages = build_backlog(backlog_message_bytes, 1_280_000 / backlog_message_bytes);
            messages.push(message.clone());
            local.transport.send_messages(peer, Priority::Normal, messages);
            let earlier_bytes = measure_earlier_bytes(&remote, &message).await;
            assert!(earlier_bytes < 640_000, "{message_bytes} bytes follow {earlier_bytes} bytes to {peer}");
        }
    }
}
