//! Images of whole machines on a majority of the voters, whose age only another shard knows.

use kuroshio_catalog::get_control_shard;
use kuroshio_proto::{NodeId, RegionId, ShardId};
use kuroshio_replica::MissingEvidence;
use kuroshio_sim::{DiskImage, LinkFault, RollbackScope, Simulation};

use crate::old_disks::{assert_no_leader, kill_nodes, start_managed_cluster, start_nodes};
use crate::scenario::*;

const WEST: RegionId = RegionId(1);

/// Stops the members of `shard`, and returns their images from before their last start.
fn stop_members(simulation: &mut Simulation, shard: ShardId) -> [(NodeId, DiskImage); 3] {
    let members: [_; 3] = simulation.fetch_topology().shards[&shard].members[..].try_into().unwrap();
    kill_nodes(simulation, &members);
    let images = members.map(|node| (node, simulation.take_disk_image(node)));
    start_nodes(simulation, &members);
    simulation.run_for(2 * SECOND);
    kill_nodes(simulation, &members);
    images
}

fn start_on_images<const N: usize>(
    simulation: &mut Simulation,
    images: [(NodeId, DiskImage); N],
) -> [NodeId; N] {
    images.map(|(node, image)| {
        simulation.roll_back_disk(node, image, RollbackScope::Directory);
        simulation.start_node(node);
        node
    })
}

#[test]
fn images_resume_neither_beside_a_new_machine_nor_after_an_override() {
    for shard in [get_control_shard(WEST), ShardId::new(WEST, 2)] {
        for is_forced in [false, true] {
            let mut simulation = start_managed_cluster(&[3, 3]);
            let [(lost_node, _), images @ ..] = stop_members(&mut simulation, shard);
            let nodes = start_on_images(&mut simulation, images);
            if is_forced {
                nodes.into_iter().for_each(|node| simulation.force_recovery(shard, node, vec![lost_node]));
            } else {
                simulation.erase_disk(lost_node);
                simulation.start_node(lost_node);
            }
            assert_no_leader(&mut simulation, shard);
            assert_eq!(
                nodes.map(|node| simulation.get_status(shard, node).unwrap().lacks_commits),
                [true; 2]
            );
        }
    }
}

#[test]
fn recovery_beside_a_lost_voter_waits_for_a_control_shard_or_the_operator() {
    for is_forced in [false, true] {
        let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), ShardId::new(WEST, 2));
        let members @ [lost_node, nodes @ ..] = stop_members(&mut simulation, shard).map(|(node, _)| node);
        simulation.erase_disk(lost_node);
        simulation.partition_nodes(&members, LinkFault::Drop);
        for node in members {
            simulation.start_node(node);
            simulation.stall_replica(get_control_shard(WEST), node, 60 * SECOND);
        }
        assert_no_leader(&mut simulation, shard);
        for node in nodes {
            let missing_evidence = simulation.get_status(shard, node).unwrap().missing_evidence;
            assert_eq!(missing_evidence, Some(MissingEvidence::RemoteWatermark));
        }
        match is_forced {
            true => nodes.into_iter().for_each(|node| simulation.force_recovery(shard, node, Vec::new())),
            false => simulation.heal_network(),
        }
        assert!(simulation.run_until(10 * SECOND, |simulation| simulation.find_leader(shard).is_some()));
    }
}

#[test]
fn isolated_region_recovers_beside_a_lost_voter() {
    let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), ShardId::new(WEST, 2));
    let members = stop_members(&mut simulation, shard).map(|(node, _)| node);
    simulation.erase_disk(members[0]);
    simulation.partition_nodes(&members, LinkFault::Drop);
    start_nodes(&mut simulation, &members);
    assert!(simulation.run_until(10 * SECOND, |simulation| simulation.find_leader(shard).is_some()));
}

/// That region refuses request ids from the leader's clock as expired.
#[test]
fn region_with_fast_clocks_keeps_current_watermarks() {
    let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), get_control_shard(WEST));
    [A, B, C].into_iter().for_each(|node| simulation.set_clock_offset(node, 2 * 3_600_000));
    simulation.run_for(2 * SECOND);
    let [(absent_node, _), images @ ..] = stop_members(&mut simulation, shard);
    for node in start_on_images(&mut simulation, images) {
        simulation.force_recovery(shard, node, vec![absent_node]);
    }
    assert_no_leader(&mut simulation, shard);
}

#[test]
fn voters_that_all_start_on_images_do_not_resume() {
    for shard in [get_control_shard(WEST), ShardId::new(WEST, 2)] {
        for is_cluster_stopped in [false, true] {
            let mut simulation = start_managed_cluster(&[3, 3]);
            let images = stop_members(&mut simulation, shard);
            if is_cluster_stopped {
                kill_nodes(&mut simulation, &[A, B, C]);
                start_nodes(&mut simulation, &[A, B, C]);
            }
            let nodes = start_on_images(&mut simulation, images);
            assert_no_leader(&mut simulation, shard);
            assert_eq!(
                nodes.map(|node| simulation.get_status(shard, node).unwrap().lacks_commits),
                [true; 3]
            );
        }
    }
}

/// The third voter has kept running, but has missed the commits.
#[test]
fn majority_on_images_does_not_resume_beside_a_voter_that_lags() {
    let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), get_control_shard(WEST));
    let [(lagging_node, _), images @ ..] = stop_members(&mut simulation, shard);
    let nodes = images.each_ref().map(|&(node, _)| node);
    start_nodes(&mut simulation, &[lagging_node, nodes[0], nodes[1]]);
    simulation.run_for(2 * SECOND);
    simulation.partition_nodes(&[lagging_node], LinkFault::Drop);
    simulation.run_for(6 * SECOND);
    kill_nodes(&mut simulation, &nodes);
    simulation.heal_network();
    simulation.run_for(3 * SECOND);
    start_on_images(&mut simulation, images);
    assert_no_leader(&mut simulation, shard);
}

#[test]
fn isolated_region_waits_for_the_other_only_after_the_restart_of_a_quorum() {
    let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), get_control_shard(WEST));
    let members = simulation.fetch_topology().shards[&shard].members.clone();
    simulation.partition_nodes(&members, LinkFault::Drop);
    // Each start first waits 2 s for the clocks of the other region. The second restart of one node is that of one of two voters.
    for (dead_count, restarted_count, timeout) in [(0, 1, 3 * SECOND), (0, 3, 8 * SECOND), (1, 1, 3 * SECOND)]
    {
        kill_nodes(&mut simulation, &members[3 - dead_count..]);
        simulation.run_for(3 * SECOND);
        kill_nodes(&mut simulation, &members[..restarted_count]);
        start_nodes(&mut simulation, &members[..restarted_count]);
        let is_ready = |simulation: &Simulation| {
            simulation.get_status(shard, members[0]).is_some_and(|status| status.is_ready)
        };
        assert!(simulation.run_until(timeout, is_ready), "{dead_count} dead, {restarted_count} restarted");
    }
}

/// An open bug: see `journal/bugs/open/images-resume-beside-silent-watermark.md`.
#[test]
#[should_panic(expected = "voters on images lead")]
fn voters_on_images_do_not_resume_while_the_region_of_their_watermark_is_silent() {
    let (mut simulation, shard) = (start_managed_cluster(&[3, 3]), ShardId::new(WEST, 2));
    let images = stop_members(&mut simulation, shard);
    simulation.partition_nodes(&images.each_ref().map(|(node, _)| *node), LinkFault::Drop);
    simulation.roll_back_shards(images.into(), RollbackScope::Directory);
    simulation.list_region_nodes(WEST).into_iter().for_each(|node| simulation.start_node(node));
    let has_led = simulation.run_until(30 * SECOND, |simulation| simulation.find_leader(shard).is_some());
    assert!(!has_led, "voters on images lead");
}
