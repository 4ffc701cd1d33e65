//! Delivery of messages over both protocols.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kuroshio_transport::{
    Emulation, MAX_MESSAGE_BYTES, MAX_REDUNDANT_MESSAGE_BYTES, Priority, RedundancyMode,
};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::harness::*;

fn generate_message(seed: usize, length: usize) -> Bytes {
    let mut message = vec![0; length];
    SmallRng::seed_from_u64(seed as u64).fill_bytes(&mut message);
    message.into()
}

fn build_emulation(rtt_ms: f64, loss_percent: f64) -> Option<Emulation> {
    Some(Emulation { rtt_ms: vec![rtt_ms; 2], loss_percent, ..Emulation::default() })
}

#[tokio::test]
async fn delivers_every_size_once_with_the_sender_id() {
    let limit = MAX_REDUNDANT_MESSAGE_BYTES;
    let lengths = [0, 1, 2, 300, 5000, 65_536, 131_072, 131_073, limit, limit + 1, 3 << 20]
        .into_iter()
        .chain(1290..1330);
    let mut expected: Vec<_> = lengths.map(|length| (LOCAL, generate_message(length, length))).collect();
    expected.sort();
    for peer in PEERS {
        for priority in
            [Priority::Control, Priority::Replication, Priority::Normal, Priority::Bulk, Priority::Large]
        {
            let (local, remote) = start_pair(peer, |_| {});
            local.transport.send_messages(
                peer,
                priority,
                expected.iter().map(|(_, message)| message.clone()).collect(),
            );
            wait_until("all messages", async || remote.get_message_count() >= expected.len()).await;
            // Any copy is sent within this time.
            tokio::time::sleep(Duration::from_millis(100)).await;
            let mut received = remote.recorder.messages.lock().clone();
            received.sort();
            assert!(received == expected, "peer {peer}, priority {priority:?}: messages differ");
        }
    }
}

#[tokio::test]
async fn delivers_the_largest_message_and_drops_a_larger_one() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        let oversized = generate_message(0, MAX_MESSAGE_BYTES + 1);
        let largest = oversized.slice(1..);
        local.deliver_text(&remote, "connected").await;
        local.transport.send_messages(peer, Priority::Bulk, vec![oversized, largest.clone()]);
        // The normal message is queued later, but does not wait for the bulk message.
        local.send_text(peer, "normal");
        let get_last_message = || remote.recorder.messages.lock().last().unwrap().1.clone();
        wait_until("the largest message", async || get_last_message().len() == largest.len()).await;
        assert!(get_last_message() == largest);
        assert!(remote.has_received("normal"));
        assert_eq!(local.get_status(peer).dropped_message_count, 1);
    }
}

#[tokio::test]
async fn normal_message_overtakes_large_ones() {
    let (local, remote) = start_pair(SAME_REGION, |_| {});
    local.transport.send_messages(SAME_REGION, Priority::Large, vec![Bytes::from("first")]);
    local.send_text(SAME_REGION, "first");
    wait_until("both connections", async || local.get_status(SAME_REGION).connection_count == 2).await;
    local.transport.send_messages(SAME_REGION, Priority::Large, vec![generate_message(0, 1 << 20); 16]);
    local.send_text(SAME_REGION, "normal");
    wait_until("all messages", async || remote.get_message_count() == 19).await;
    assert_eq!(remote.recorder.messages.lock().last().unwrap().1.len(), 1 << 20);
}

#[tokio::test]
async fn replies_on_the_inbound_connection() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.deliver_text(&remote, "request").await;
        remote.send_text(LOCAL, "reply");
        remote.transport.send_messages(LOCAL, Priority::Bulk, vec![Bytes::from("bulk reply")]);
        wait_until("both replies", async || local.has_received("reply") && local.has_received("bulk reply"))
            .await;
    }
}

#[tokio::test]
async fn loses_nothing_in_a_simultaneous_open() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |config| config.emulation = build_emulation(20.0, 0.0));
        remote.add_peer(&local);
        for _ in 0..100 {
            local.send_text(peer, "message");
            remote.send_text(LOCAL, "message");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        wait_until("all messages", async || {
            local.get_message_count() == 100 && remote.get_message_count() == 100
        })
        .await;
    }
}

#[tokio::test]
async fn copies_and_parity_repair_packet_loss() {
    let (local, remote) = start_pair(OTHER_REGION, |config| {
        config.emulation = build_emulation(40.0, 5.0);
        config.redundancy.mode = RedundancyMode::Fixed;
    });
    local.deliver_text(&remote, "connected").await;
    let sent: BTreeSet<_> =
        (0..1000).map(|index| generate_message(index, [1100, 1100, 4000, 20_000][index % 4])).collect();
    for message in &sent {
        local.transport.send_messages(OTHER_REGION, Priority::Normal, vec![message.clone()]);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let list_received = || -> Vec<Bytes> {
        let messages = remote.recorder.messages.lock();
        messages.iter().map(|(_, message)| message.clone()).filter(|message| message != "connected").collect()
    };
    // Without redundancy, about 200 messages are lost; with it, fewer than one on average.
    wait_until("97% of the messages", async || list_received().len() >= 970).await;
    wait_until("measured loss", async || local.get_status(OTHER_REGION).lost_packet_count > 0).await;
    let received = list_received();
    assert_eq!(received.iter().collect::<BTreeSet<_>>().len(), received.len(), "a message was duplicated");
    assert!(received.iter().all(|message| sent.contains(message)));
}

#[tokio::test]
async fn streams_are_reliable_under_packet_loss() {
    let (local, remote) = start_pair(OTHER_REGION, |config| config.emulation = build_emulation(60.0, 3.0));
    local.deliver_text(&remote, "connected").await;
    let message = generate_message(0, 24 << 20);
    local.transport.send_messages(OTHER_REGION, Priority::Bulk, vec![message.clone()]);
    wait_until("the bulk message", async || {
        remote.recorder.messages.lock().contains(&(LOCAL, message.clone()))
    })
    .await;
}

#[tokio::test]
async fn emulated_delay_is_never_early() {
    let (local, remote) = start_pair(OTHER_REGION, |config| config.emulation = build_emulation(200.0, 0.0));
    local.deliver_text(&remote, "connected").await;
    let sent_at = Instant::now();
    local.deliver_text(&remote, "delayed").await;
    assert!(sent_at.elapsed() >= Duration::from_millis(100));
    assert!(local.get_status(OTHER_REGION).rtt >= Duration::from_millis(195));
}

#[tokio::test]
async fn drops_messages_to_blocked_peers() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.deliver_text(&remote, "before").await;
        local.transport.set_blocked_peers(BTreeSet::from([peer]));
        local.send_text(peer, "blocked");
        remote.deliver_text(&local, "opposite direction").await;
        local.transport.set_blocked_peers(BTreeSet::new());
        local.deliver_text(&remote, "after").await;
        assert!(!remote.has_received("blocked"));
    }
}

#[tokio::test]
async fn bounds_the_queue_of_an_unreachable_peer() {
    let (local, _remote) = start_pair(SAME_REGION, |_| {});
    local.transport.send_messages(OTHER_REGION, Priority::Normal, vec![generate_message(0, 1 << 16); 2000]);
    let status = local.get_status(OTHER_REGION);
    assert!(status.queued_bytes <= 33 << 20, "queued_bytes is {}", status.queued_bytes);
    assert_eq!(status.dropped_message_count, 2000 - 512);
}

#[tokio::test]
async fn reports_congestion_on_a_capped_link_and_recovers() {
    let (local, remote) = start_pair(OTHER_REGION, |config| {
        config.emulation = Some(Emulation {
            rtt_ms: vec![40.0; 2],
            bandwidth_mbit_per_s: Some(10.0),
            ..Emulation::default()
        });
    });
    wait_until("congestion", async || {
        local.transport.send_messages(OTHER_REGION, Priority::Normal, vec![generate_message(0, 1000); 50]);
        let status = local.get_status(OTHER_REGION);
        status.is_congested && status.copy_count == 0
    })
    .await;
    wait_until("recovery", async || {
        let status = local.get_status(OTHER_REGION);
        !status.is_congested && status.copy_count > 0
    })
    .await;
    local.deliver_text(&remote, "after congestion").await;
}

#[tokio::test]
async fn repeated_large_message_crosses_a_link_that_drops_most_of_its_burst() {
    let emulation = Emulation { bandwidth_mbit_per_s: Some(4.0), ..build_emulation(40.0, 0.0).unwrap() };
    let (local, remote) = start_pair(OTHER_REGION, |config| config.emulation = Some(emulation.clone()));
    local.deliver_text(&remote, "connected").await;
    let message = generate_message(0, 500_000);
    local.transport.send_messages(OTHER_REGION, Priority::Large, vec![message.clone()]);
    wait_until("the loss is detected", async || local.get_status(OTHER_REGION).lost_packet_count > 100).await;
    local.transport.send_messages(OTHER_REGION, Priority::Large, vec![message.clone()]);
    wait_until("the message arrives", async || remote.recorder.messages.lock().last().unwrap().1 == message)
        .await;
}

/// Sends `messages` once over a link of `bandwidth_mbit_per_s`, whose queue holds 100 ms, and waits for all of them.
async fn expect_delivery_over_short_queue(
    bandwidth_mbit_per_s: f64,
    priority: Priority,
    messages: Vec<Bytes>,
) {
    let bandwidth_mbit_per_s = Some(bandwidth_mbit_per_s);
    let emulation = Emulation { bandwidth_mbit_per_s, ..build_emulation(40.0, 0.0).unwrap() };
    let (local, remote) = start_pair(OTHER_REGION, |config| config.emulation = Some(emulation.clone()));
    local.deliver_text(&remote, "connected").await;
    local.transport.send_messages(OTHER_REGION, priority, messages.clone());
    let list_received = || {
        let received = remote.recorder.messages.lock().clone().into_iter().map(|(_, message)| message);
        Vec::from_iter(received.filter(|message| message != "connected"))
    };
    wait_until("all messages", async || list_received().len() >= messages.len()).await;
    let [mut received, mut expected] = [list_received(), messages];
    received.sort();
    expected.sort();
    assert!(received == expected, "priority {priority:?}: messages differ");
}

#[tokio::test]
async fn message_of_any_priority_crosses_a_link_whose_queue_is_smaller() {
    // The queues hold 2.5 kB, 25 kB and 100 kB.
    for (bandwidth_mbit_per_s, length) in [(0.2, 6_000), (2.0, 40_000), (8.0, 131_072), (8.0, 300_000)] {
        let deliveries = [Priority::Control, Priority::Replication, Priority::Normal].map(|priority| {
            expect_delivery_over_short_queue(
                bandwidth_mbit_per_s,
                priority,
                vec![generate_message(0, length)],
            )
        });
        futures::future::join_all(deliveries).await;
    }
}

#[tokio::test]
async fn burst_of_small_messages_crosses_a_link_whose_queue_is_smaller() {
    let messages = Vec::from_iter((0..2_000).map(|index| generate_message(index, 500)));
    expect_delivery_over_short_queue(10.0, Priority::Normal, messages).await;
}
