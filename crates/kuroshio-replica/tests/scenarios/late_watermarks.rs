//! A remote watermark that answers only after the voters have resumed on images.

use kuroshio_proto::{EntryPosition, Operation, ShardOperation};
use kuroshio_replica::{CatalogView, RemoteWatermarkPolicy};

use crate::cluster::*;

/// The cluster version of the view is the first.
fn fail_watermark_read(cluster: &mut Cluster, index: usize) {
    cluster.call_replica(index, |replica, _| {
        replica.set_catalog_view(CatalogView {
            remote_watermark_policy: RemoteWatermarkPolicy::Attempted,
            ..CatalogView::default()
        });
        replica.handle_remote_watermark(None, false);
    });
}

/// Starts the voters, whose one read of the remote watermark fails, and returns the committed position after 5 commits.
fn resume_without_watermark(cluster: &mut Cluster) -> EntryPosition {
    (0..3).for_each(|index| cluster.kill_node(index));
    for index in 0..3 {
        cluster.start_node(index);
        fail_watermark_read(cluster, index);
    }
    cluster.commit_many(5);
    get_led_position(cluster)
}

fn get_led_position(cluster: &Cluster) -> EntryPosition {
    cluster.get_status(cluster.find_leader().unwrap()).led_position.unwrap()
}

/// Answers the leaders' reads with `watermark`, and returns whether the last leader reports a loss.
fn is_loss_reported(cluster: &mut Cluster, watermark: EntryPosition) -> bool {
    let (sender, verdicts) = std::sync::mpsc::channel();
    for sender in std::iter::repeat_n(sender, 3) {
        let leader = cluster.find_leader().unwrap();
        cluster.call_replica(leader, move |replica, _| {
            sender.send(replica.verify_remote_watermark(watermark)).unwrap()
        });
        cluster.run_for(2 * SECOND);
    }
    let is_reported = cluster.get_status(cluster.find_leader().unwrap()).lacks_commits;
    assert_eq!(Vec::from_iter(verdicts), [!is_reported; 3], "the permissions to overwrite {watermark:?}");
    is_reported
}

/// Returns a shard that has resumed on images, their committed position, and the position that `extend_history` returns.
fn resume_on_images(extend_history: fn(&mut Cluster) -> EntryPosition) -> (Cluster, [EntryPosition; 2]) {
    let mut cluster = Cluster::start(3, shorten_log);
    cluster.is_checking_history = false;
    cluster.commit_many(5);
    let (images, image_position) =
        ([0, 1, 2].map(|index| cluster.copy_disk(index)), get_led_position(&cluster));
    let lost_position = extend_history(&mut cluster);
    (0..3).zip(images).for_each(|(index, image)| cluster.restore_disk(index, image));
    resume_without_watermark(&mut cluster);
    (cluster, [image_position, lost_position])
}

#[test]
fn loss_is_reported_although_the_lost_history_has_skipped_more_terms() {
    let (mut cluster, [_, lost_position]) =
        resume_on_images(|cluster| (0..5).map(|_| resume_without_watermark(cluster)).max().unwrap());
    assert!(get_led_position(&cluster).term < lost_position.term);
    assert!(is_loss_reported(&mut cluster, lost_position));
    assert!(get_led_position(&cluster) > lost_position);
}

#[test]
fn loss_is_reported_after_a_truncation_and_a_restart() {
    for (has_loss, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, positions) = resume_on_images(|cluster| {
            cluster.commit_many(5);
            get_led_position(cluster)
        });
        let resumed_index = get_led_position(&cluster).index;
        cluster.wait_until(|cluster| {
            (0..3).all(|index| cluster.get_status(index).compacted_index >= resumed_index)
        });
        if is_restarted {
            cluster.run_for(SECOND);
            resume_without_watermark(&mut cluster);
        }
        let is_reported = is_loss_reported(&mut cluster, positions[usize::from(has_loss)]);
        assert_eq!(is_reported, has_loss, "is_restarted is {is_restarted}");
    }
}

#[test]
fn loss_is_reported_by_a_leader_that_has_installed_a_snapshot() {
    for has_loss in [false, true] {
        let (mut cluster, positions) = resume_on_images(|cluster| {
            cluster.commit_many(5);
            get_led_position(cluster)
        });
        cluster.commit_many(100);
        cluster.run_for(SECOND);
        cluster.set_members(1, &[3, 0, 1]).unwrap();
        cluster.wait_until_ready(&[3, 0, 1]);
        assert_eq!(cluster.get_metrics(3).installed_snapshot_count, 1);
        fail_watermark_read(&mut cluster, 3);
        cluster.call_leader(&Operation::Shard(ShardOperation::TransferLeadership(get_node_id(3)))).unwrap();
        cluster.wait_until(|cluster| cluster.find_leader() == Some(3));
        assert_eq!(is_loss_reported(&mut cluster, positions[usize::from(has_loss)]), has_loss);
    }
}
