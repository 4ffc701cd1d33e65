//! All voters of a shard on machine images whose topology lacks the later nodes, or whose watermark answers late.

use kuroshio_catalog::{MembershipChange, get_control_shard};
use kuroshio_proto::{NodeId, RegionId, ShardId};
use kuroshio_sim::{DiskImage, LinkFault, RollbackScope, Simulation};

use crate::old_disks::{kill_nodes, start_managed_cluster, start_nodes};
use crate::scenario::*;

const EAST: RegionId = RegionId(0);
const ZONES: [&str; 3] = ["zone-0", "zone-1", "zone-2"];

type Images = Vec<(NodeId, DiskImage)>;

/// Returns images of the stopped `nodes`. Their next term commits an entry that the images lack.
pub fn take_images(simulation: &mut Simulation, nodes: &[NodeId]) -> Images {
    kill_nodes(simulation, nodes);
    let images = nodes.iter().map(|&node| (node, simulation.take_disk_image(node))).collect();
    start_nodes(simulation, nodes);
    simulation.run_for(8 * SECOND);
    images
}

pub fn start_on_images(simulation: &mut Simulation, images: Images) {
    let nodes = Vec::from_iter(images.iter().map(|&(node, _)| node));
    simulation.roll_back_shards(images, RollbackScope::Directory);
    start_nodes(simulation, &nodes);
}

/// Runs for 30 s, and returns whether one of the first three nodes has led one of `shards`.
fn has_founder_led(simulation: &mut Simulation, shards: &[ShardId]) -> bool {
    simulation.run_until(30 * SECOND, |simulation| {
        let statuses =
            shards.iter().flat_map(|&shard| [A, B, C].map(|node| simulation.get_status(shard, node)));
        statuses.flatten().any(|status| status.led_position.is_some())
    })
}

fn is_loss_reported(simulation: &Simulation, shard: ShardId, nodes: &[NodeId]) -> bool {
    let mut statuses = nodes.iter().flat_map(|&node| simulation.get_status(shard, node));
    statuses.any(|status| status.led_position.is_some() && status.lacks_commits)
}

/// Returns a cluster of two regions, the shards of the first, and its images from before the second.
fn add_region_after_images() -> (Simulation, Vec<ShardId>, Images) {
    let mut simulation = start_managed_cluster(&[3]);
    let shards = Vec::from_iter(simulation.fetch_topology().shards.keys().copied());
    let images = take_images(&mut simulation, &[A, B, C]);
    let region = simulation.add_region(20.0);
    ZONES.into_iter().for_each(|zone| _ = simulation.join_node(region, zone));
    simulation.wait_until_placed();
    simulation.run_for(5 * SECOND);
    (simulation, shards, images)
}

#[test]
fn images_from_before_a_region_do_not_resume_beside_it() {
    let (mut simulation, shards, images) = add_region_after_images();
    start_on_images(&mut simulation, images);
    assert!(!has_founder_led(&mut simulation, &shards));
    for shard in shards.into_iter().filter(|&shard| shard != ShardId::CATALOG) {
        assert!(simulation.get_status(shard, A).unwrap().lacks_commits, "shard {shard}");
    }
}

#[test]
fn images_from_before_a_region_report_their_loss_when_it_reconnects() {
    let (mut simulation, shards, images) = add_region_after_images();
    simulation.partition_nodes(&[A, B, C], LinkFault::Drop);
    start_on_images(&mut simulation, images);
    assert!(has_founder_led(&mut simulation, &shards));
    simulation.run_for(10 * SECOND);
    simulation.heal_network();
    for node in simulation.list_region_nodes(RegionId(1)) {
        let catalog = simulation.get_catalog(node).unwrap();
        // A gateway compares its copy with the catalog at each renewal.
        simulation.spawn_task(Some(node), async move { catalog.run_lease_renewal().await });
    }
    simulation.run_for(30 * SECOND);
    for shard in shards.into_iter().filter(|&shard| shard != ShardId::CATALOG) {
        assert!(is_loss_reported(&simulation, shard, &[A, B, C]), "shard {shard}");
    }
}

#[test]
fn drained_nodes_on_images_do_not_resume_beside_their_successors() {
    for (node_counts, drained_nodes) in [(&[3][..], &[A, B, C][..]), (&[3], &[A, B]), (&[3, 3], &[A, B])] {
        let mut simulation = start_managed_cluster(node_counts);
        let topology = simulation.fetch_topology();
        let images = take_images(&mut simulation, &[A, B, C]);
        ZONES.into_iter().for_each(|zone| _ = simulation.join_node(EAST, zone));
        for &node in drained_nodes {
            simulation.change_membership(MembershipChange::DrainNode(topology.get_node_name(node))).unwrap();
        }
        simulation.wait_until_placed();
        simulation.run_for(5 * SECOND);
        // The audits continue, because no shard has more than one of its voters on an image.
        kill_nodes(&mut simulation, &[A, B, C]);
        simulation.run_for(SECOND);
        for (node, image) in images {
            simulation.roll_back_disk(node, image, RollbackScope::Directory);
        }
        start_nodes(&mut simulation, &[A, B, C]);
        let has_led = simulation.run_until(30 * SECOND, |simulation| {
            let mut pairs = topology
                .shards
                .keys()
                .flat_map(|&shard| drained_nodes.iter().map(move |&node| (shard, node)));
            pairs.any(|(shard, node)| {
                simulation.get_status(shard, node).is_some_and(|status| status.led_position.is_some())
            })
        });
        assert!(!has_led, "one of the drained nodes {drained_nodes:?} leads");
        simulation.wait_until_placed();
    }
}

/// Returns a shard of the first region that shares no node with its control shard, and the members of both.
fn find_separate_shard(simulation: &mut Simulation) -> (ShardId, Vec<NodeId>, Vec<NodeId>) {
    let topology = simulation.fetch_topology();
    let keepers = topology.shards[&get_control_shard(EAST)].members.clone();
    let mut records = topology.iter_region_shards(EAST);
    let record = records.find(|record| !record.members.iter().any(|node| keepers.contains(node))).unwrap();
    (record.id, record.members.clone(), keepers)
}

/// With two regions, the other one misses the lost commits.
#[test]
fn late_watermark_of_the_home_region_is_compared_before_it_is_overwritten() {
    for node_counts in [&[6][..], &[6, 3]] {
        let mut simulation = start_managed_cluster(node_counts);
        let (shard, voters, keepers) = find_separate_shard(&mut simulation);
        let other_nodes = simulation.list_region_nodes(RegionId(1));
        kill_nodes(&mut simulation, &other_nodes);
        let images = take_images(&mut simulation, &voters);
        kill_nodes(&mut simulation, &keepers);
        start_on_images(&mut simulation, images);
        simulation.run_for(12 * SECOND);
        start_nodes(&mut simulation, &[keepers, other_nodes].concat());
        simulation.run_for(20 * SECOND);
        assert!(
            is_loss_reported(&simulation, shard, &simulation.list_nodes()),
            "regions of {node_counts:?} nodes"
        );
    }
}

#[test]
fn idle_shard_writes_its_watermark_again_after_the_keeper_has_lost_it() {
    let mut simulation = start_managed_cluster(&[6]);
    let (shard, voters, keepers) = find_separate_shard(&mut simulation);
    let keeper_images = take_images(&mut simulation, &keepers);
    let images = take_images(&mut simulation, &voters);
    start_on_images(&mut simulation, keeper_images);
    let position = |simulation: &Simulation| {
        voters.iter().find_map(|&node| simulation.get_status(shard, node)?.led_position)
    };
    let idle_position = position(&simulation);
    simulation.run_for(40 * SECOND);
    assert_eq!(position(&simulation), idle_position);
    start_on_images(&mut simulation, images);
    simulation.run_for(20 * SECOND);
    assert_eq!(position(&simulation), None);
    assert!(simulation.get_status(shard, voters[0]).unwrap().lacks_commits);
}

#[test]
fn restarted_cluster_waits_for_peers_only_briefly() {
    let mut simulation = start_managed_cluster(&[3]);
    let shards = Vec::from_iter(simulation.fetch_topology().shards.keys().copied());
    for (nodes, timeout) in [(&[A][..], SECOND), (&[A, B, C], 4 * SECOND)] {
        kill_nodes(&mut simulation, nodes);
        start_nodes(&mut simulation, nodes);
        let is_ready = simulation.run_until(timeout, |simulation| {
            shards.iter().all(|&shard| simulation.get_status(shard, A).is_some_and(|status| status.is_ready))
        });
        assert!(is_ready, "the restart of {nodes:?} takes over {timeout:?}");
        simulation.run_for(5 * SECOND);
    }
}

/// An open bug: see `journal/bugs/open/former-voters-on-images-serve.md`.
#[test]
#[should_panic(expected = "former voters on images lead")]
fn drained_nodes_on_images_do_not_resume_while_their_successors_are_unreachable() {
    let mut simulation = start_managed_cluster(&[3]);
    let topology = simulation.fetch_topology();
    let images = take_images(&mut simulation, &[A, B, C]);
    ZONES.into_iter().for_each(|zone| _ = simulation.join_node(EAST, zone));
    for node in [A, B, C] {
        simulation.change_membership(MembershipChange::DrainNode(topology.get_node_name(node))).unwrap();
    }
    simulation.wait_until_placed();
    simulation.partition_nodes(&[A, B, C], LinkFault::Drop);
    start_on_images(&mut simulation, images);
    let shards = Vec::from_iter(topology.shards.keys().copied());
    assert!(!has_founder_led(&mut simulation, &shards), "former voters on images lead");
}
