//! Large and bulk messages: when their sender sees them released, their withdrawal, and their shares of a link.

use bytes::Bytes;
use kuroshio_proto::TransitTracker;
use kuroshio_transport::Priority;

use crate::harness::*;

fn build_message(byte: u8) -> Bytes {
    vec![byte; kuroshio_transport::MAX_REDUNDANT_MESSAGE_BYTES + 1].into()
}

#[tokio::test]
async fn message_between_regions_is_in_transit_until_it_has_arrived() {
    let (local, remote) = start_pair(OTHER_REGION, |_| {});
    for (index, priority) in [Priority::Replication, Priority::Large, Priority::Bulk].into_iter().enumerate()
    {
        let tracker = TransitTracker::default();
        local.transport.send_messages(
            OTHER_REGION,
            priority,
            vec![tracker.create_guard().attach_to(build_message(0))],
        );
        let release = async {
            while tracker.is_in_transit() {
                tokio::task::yield_now().await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), release).await.unwrap();
        assert_eq!(remote.get_message_count(), index + 1);
    }
}

#[tokio::test]
async fn withdrawn_message_is_not_sent() {
    for peer in PEERS {
        let (local, remote) = start_pair(peer, |_| {});
        local.transport.send_messages(peer, Priority::Large, [1, 2, 3].map(build_message).into());
        local.transport.withdraw_messages(peer, |message| message[0] == 2);
        wait_until("two messages", async || remote.get_message_count() >= 2).await;
        let first_bytes =
            Vec::from_iter(remote.recorder.messages.lock().iter().map(|(_, message)| message[0]));
        assert_eq!((first_bytes, local.get_status(peer).queued_bytes), (vec![1, 3], 0));
    }
}

#[tokio::test]
async fn stream_gets_a_share_beside_the_backlog_of_a_higher_priority() {
    for (backlog_priority, priority) in
        [(Priority::Replication, Priority::Large), (Priority::Large, Priority::Bulk)]
    {
        let (local, remote) = start_pair(OTHER_REGION, |_| {});
        local.transport.send_messages(OTHER_REGION, backlog_priority, vec![build_message(0); 32]);
        local.transport.send_messages(OTHER_REGION, priority, vec![build_message(1)]);
        let find_index =
            async || remote.recorder.messages.lock().iter().position(|(_, message)| message[0] == 1);
        let index = wait_until("the message of the lower priority", find_index).await;
        assert!(index < 20, "{priority:?} arrived after {index} messages");
    }
}
