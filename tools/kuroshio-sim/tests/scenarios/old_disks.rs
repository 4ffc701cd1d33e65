//! Old and empty disks beside nodes that know only an earlier membership or an earlier catalog.

use kuroshio_catalog::get_control_shard;
use kuroshio_proto::{NodeId, RegionId, ShardId};
use kuroshio_replica::{MissingEvidence, Role};
use kuroshio_sim::{DiskImage, LinkFault, RollbackScope, Simulation, SimulationConfig, build_fast_placement};

use crate::scenario::*;

const WEST: RegionId = RegionId(1);
const WEST_NODES: [NodeId; 3] = [NodeId::new(WEST, 0), NodeId::new(WEST, 1), NodeId::new(WEST, 2)];

pub fn kill_nodes(simulation: &mut Simulation, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| simulation.kill_node(node));
}

pub fn start_nodes(simulation: &mut Simulation, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| simulation.start_node(node));
}

#[track_caller]
pub fn assert_no_leader(simulation: &mut Simulation, shard: ShardId) {
    let has_leader = simulation.run_until(20 * SECOND, |simulation| simulation.find_leader(shard).is_some());
    assert!(!has_leader, "shard {shard} has a leader");
}

pub fn start_managed_cluster(node_counts: &[u16]) -> Simulation {
    let mut config = SimulationConfig::new(node_counts, 20.0);
    config.add_placement(build_fast_placement());
    let mut simulation = Simulation::new(config, 0);
    simulation.wait_until_placed();
    simulation.run_for(5 * SECOND);
    simulation
}

/// Returns a stopped shard with 10 commits and the voters A and B, and an image of B with 5 commits.
fn stop_with_two_voters() -> (Scenario, DiskImage) {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.kill_node(C);
    scenario.simulation.run_for(2 * SECOND);
    scenario.commit_increments(5);
    let image = scenario.simulation.take_disk_image(B);
    scenario.commit_increments(5);
    kill_nodes(&mut scenario.simulation, &[A, B]);
    (scenario, image)
}

/// Returns a cluster whose second region has founded a shard, and images of its first nodes from before that.
fn found_later_shard() -> (Simulation, ShardId, Vec<(NodeId, DiskImage)>) {
    let mut simulation = start_managed_cluster(&[3, 3]);
    let mut images = WEST_NODES.map(|node| (node, simulation.take_disk_image(node))).to_vec();
    let new_node = simulation.join_node(WEST, "zone-0");
    images.push((new_node, simulation.take_disk_image(new_node)));
    let record = simulation.wait_until_placed().iter_region_shards(WEST).last().unwrap().clone();
    simulation.run_for(5 * SECOND);
    images.retain(|(node, _)| record.members.contains(node));
    (simulation, record.id, images)
}

/// Leaves a stopped shard with 10 commits. C has missed its removal, A was erased after its own, and B has 5 commits.
fn replace_founders_and_roll_back(scenario: &mut Scenario) {
    scenario.commit_increments(5);
    let image = scenario.simulation.take_disk_image(B);
    scenario.simulation.kill_node(C);
    scenario.change_members(&[B, GATEWAY, SPARE]);
    scenario.simulation.erase_disk(A);
    scenario.commit_increments(5);

    kill_nodes(&mut scenario.simulation, &[GATEWAY, SPARE]);
    scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory);
}

#[test]
fn erased_former_voter_does_not_confirm_an_outdated_membership() {
    for order in [[A, B, C], [A, C, B], [B, A, C], [B, C, A], [C, A, B], [C, B, A]] {
        let mut scenario = Scenario::start(|_| {});
        replace_founders_and_roll_back(&mut scenario);
        for node in order {
            scenario.simulation.start_node(node);
            assert_no_leader(&mut scenario.simulation, scenario.shard);
        }
        scenario.simulation.end_faults();
        scenario.simulation.wait_until_settled();
        assert_eq!(scenario.read_gold(), 10);
        scenario.finish();
    }
}

#[test]
fn erased_former_voter_does_not_confirm_an_outdated_membership_whose_nodes_are_listed_again() {
    for founders in [vec![A, B, C], vec![A, B]] {
        let mut scenario = Scenario::start(|setup| setup.founders = founders.clone());
        replace_founders_and_roll_back(&mut scenario);
        scenario.simulation.set_members(scenario.shard, vec![A, B, C]);
        start_nodes(&mut scenario.simulation, &founders);
        assert_no_leader(&mut scenario.simulation, scenario.shard);
        scenario.simulation.end_faults();
        scenario.simulation.wait_until_settled();
        assert_eq!(scenario.read_gold(), 10);
        scenario.finish();
    }
}

/// Only the erased node's copy of the catalog names the later members.
#[test]
fn erased_former_voter_reports_the_members_in_its_copy_of_the_catalog() {
    let (mut simulation, shard) = (start_managed_cluster(&[6]), get_control_shard(RegionId(0)));
    let [erased, restored, stopped] =
        simulation.fetch_topology().shards[&shard].members[..].try_into().unwrap();
    let image = simulation.take_disk_image(restored);
    for node in [stopped, erased] {
        simulation.kill_node(node);
        simulation.run_for(20 * SECOND);
    }
    simulation.erase_disk(erased);
    simulation.start_node(erased);
    simulation.wait_until("the erased node is ready", |simulation| simulation.is_node_ready(erased));

    let nodes = simulation.list_nodes();
    kill_nodes(&mut simulation, &nodes);
    simulation.roll_back_disk(restored, image, RollbackScope::Directory);
    start_nodes(&mut simulation, &[erased, restored, stopped]);
    assert_no_leader(&mut simulation, shard);
    simulation.end_faults();
    simulation.wait_until_placed();
}

#[test]
fn first_node_of_a_region_does_not_lead_alone_on_an_image_from_that_time() {
    for is_initial_image in [false, true] {
        let mut simulation = start_managed_cluster(&[3]);
        let region = simulation.add_region(20.0);
        let first_node = simulation.join_node(region, "zone-0");
        let initial_image = simulation.take_disk_image(first_node);
        simulation.run_for(10 * SECOND);
        let image = if is_initial_image { initial_image } else { simulation.take_disk_image(first_node) };
        let later_nodes = ["zone-1", "zone-2"].map(|zone| simulation.join_node(region, zone));
        simulation.wait_until_placed();

        kill_nodes(&mut simulation, &later_nodes);
        simulation.partition_nodes(&[first_node], LinkFault::Drop);
        simulation.roll_back_disk(first_node, image, RollbackScope::Directory);
        simulation.start_node(first_node);
        assert_no_leader(&mut simulation, get_control_shard(region));
        simulation.heal_network();
        assert_no_leader(&mut simulation, get_control_shard(region));
        simulation.end_faults();
        simulation.wait_until_placed();
    }
}

#[test]
fn sole_voter_waits_on_an_old_data_disk_and_resumes_on_the_current_one() {
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A]);
    let old_image = scenario.simulation.take_disk_image(A);
    scenario.commit_increments(1);
    scenario.simulation.kill_node(A);
    let current_image = scenario.simulation.take_disk_image(A);
    scenario.simulation.roll_back_disk(A, old_image, RollbackScope::DataDisk);
    scenario.simulation.start_node(A);
    assert_no_leader(&mut scenario.simulation, scenario.shard);

    scenario.simulation.roll_back_disk(A, current_image, RollbackScope::DataDisk);
    scenario.simulation.start_node(A);
    assert_eq!(scenario.read_gold(), 1);
    scenario.finish();
}

#[test]
fn two_voters_with_an_empty_and_an_old_disk_wait_if_either_has_its_watermarks() {
    let erasures: [fn(&mut Simulation, NodeId); 2] = [Simulation::erase_disk, Simulation::erase_data_disk];
    for (erase_disk, scope) in erasures.into_iter().zip([RollbackScope::DataDisk, RollbackScope::Directory]) {
        let (mut scenario, image) = stop_with_two_voters();
        erase_disk(&mut scenario.simulation, A);
        scenario.simulation.roll_back_disk(B, image, scope);
        scenario.simulation.end_faults();
        assert_no_leader(&mut scenario.simulation, scenario.shard);
    }
}

/// `force-recovery` sends the override to the other voters only while all report the missing commits. Here each gets it only after
/// that of the previous one has expired.
#[test]
fn acceptance_of_data_loss_expires_without_a_leader() {
    let mut scenario = Scenario::start(|_| {});
    let images = [A, B, C].map(|node| (node, scenario.simulation.take_disk_image(node)));
    scenario.commit_increments(5);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    simulation.run_for(2 * SECOND);
    images
        .into_iter()
        .for_each(|(node, image)| simulation.roll_back_disk(node, image, RollbackScope::DataDisk));
    start_nodes(simulation, &[A, B, C]);
    simulation.run_for(SECOND);
    for node in [A, B, C] {
        simulation.accept_data_loss(shard, node, Vec::new());
        simulation.run_for(2 * SECOND);
        assert_eq!(
            [A, B, C].map(|node| simulation.get_status(shard, node).unwrap().lacks_commits),
            [true; 3]
        );
        assert_no_leader(simulation, shard);
    }
}

/// No running node has any evidence of the last 5 commits.
#[test]
fn new_machine_beside_an_image_of_a_whole_machine_waits() {
    let (mut scenario, image) = stop_with_two_voters();
    let current_image = scenario.simulation.take_disk_image(B);
    scenario.simulation.erase_disk(A);
    for image in [image, current_image] {
        scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory);
        scenario.simulation.end_faults();
        assert_no_leader(&mut scenario.simulation, scenario.shard);
        assert_eq!(scenario.get_status(B).missing_evidence, Some(MissingEvidence::Confirmation));
    }
    scenario.simulation.force_recovery(scenario.shard, B, Vec::new());
    assert_eq!(scenario.read_gold(), 10);
    scenario.finish();
}

#[test]
fn five_voters_keep_a_commit_of_which_two_of_three_copies_are_lost() {
    let scopes = [None, Some(RollbackScope::Directory), Some(RollbackScope::Log)];
    for scopes in scopes.into_iter().flat_map(|first| scopes.map(|second| [first, second])) {
        for [intact, damaged @ ..] in [[A, B, SPARE], [B, A, SPARE]] {
            let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B, C, GATEWAY, SPARE]);
            let images = damaged.map(|node| scenario.simulation.take_disk_image(node));
            scenario.simulation.partition_nodes(&[C, GATEWAY], LinkFault::Drop);
            scenario.commit_increments(5);
            scenario.simulation.cut_power(intact);
            for ((node, image), scope) in damaged.into_iter().zip(images).zip(scopes) {
                match scope {
                    Some(scope) => scenario.simulation.roll_back_disk(node, image, scope),
                    None => scenario.simulation.erase_disk(node),
                }
            }
            scenario.simulation.heal_network();
            start_nodes(&mut scenario.simulation, &damaged);
            assert_no_leader(&mut scenario.simulation, scenario.shard);
            scenario.simulation.start_node(intact);
            scenario.simulation.wait_until_settled();
            assert_eq!(scenario.read_gold(), 5);
            scenario.finish();
        }
    }
}

#[test]
fn override_does_not_resume_from_an_old_data_disk() {
    let (mut scenario, image) = stop_with_two_voters();
    scenario.simulation.roll_back_disk(B, image, RollbackScope::DataDisk);
    start_nodes(&mut scenario.simulation, &[B, C]);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    assert_no_leader(&mut scenario.simulation, scenario.shard);
    scenario.simulation.start_node(A);
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 10);
    scenario.finish();
}

#[test]
fn voter_that_missed_the_override_does_not_replace_the_erased_survivor() {
    let (mut scenario, _) = stop_with_two_voters();
    start_nodes(&mut scenario.simulation, &[B, C]);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    scenario.wait_for_status(C, |status| status.is_ready);
    scenario.commit_increments(5);
    kill_nodes(&mut scenario.simulation, &[B, C]);
    scenario.simulation.erase_data_disk(B);
    start_nodes(&mut scenario.simulation, &[A, B]);
    assert_no_leader(&mut scenario.simulation, scenario.shard);
    scenario.simulation.start_node(C);
    scenario.wait_for_status(C, |status| status.missing_evidence == Some(MissingEvidence::Confirmation));
    scenario.simulation.force_recovery(scenario.shard, C, Vec::new());
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 15);
    scenario.finish();
}

#[test]
fn erased_member_is_not_ready_while_the_other_members_are_silent() {
    let mut scenario = Scenario::start(|_| {});
    scenario.change_members(&[A, B, GATEWAY]);
    scenario.commit_increments(1);
    scenario.simulation.erase_disk(GATEWAY);
    scenario.simulation.partition_nodes(&[GATEWAY], LinkFault::Drop);
    scenario.simulation.run_for(SECOND);
    scenario.simulation.start_node(GATEWAY);
    assert!(!scenario.simulation.run_until(60 * SECOND, |simulation| simulation.is_node_ready(GATEWAY)));
    scenario.finish();
}

#[test]
fn node_on_an_image_from_before_a_founding_is_ready_only_with_that_replica() {
    for is_catalog_down in [false, true] {
        let (mut simulation, shard, images) = found_later_shard();
        if is_catalog_down {
            kill_nodes(&mut simulation, &[A, B, C]);
        }
        for (node, image) in images {
            // The leader of the later shard must not be the one who tells the node of it.
            for peer in simulation.list_nodes() {
                simulation.stall_replica(shard, peer, 15 * SECOND);
            }
            simulation.roll_back_disk(node, image, RollbackScope::Directory);
            simulation.start_node(node);
            simulation.wait_until("the node is ready", |simulation| simulation.is_node_ready(node));
            assert!(simulation.get_status(shard, node).is_some_and(|status| status.is_ready), "node {node}");
        }
    }
}

#[test]
fn founders_on_images_from_before_the_founding_do_not_found_the_shard_again() {
    let (mut simulation, shard, images) = found_later_shard();
    for (node, image) in images {
        simulation.roll_back_disk(node, image, RollbackScope::Directory);
        // Every other shard recovers before the next rollback.
        for peer in simulation.list_nodes() {
            simulation.stall_replica(shard, peer, 21 * SECOND);
        }
        simulation.start_node(node);
        simulation.run_for(20 * SECOND);
    }
    assert_no_leader(&mut simulation, shard);
}

#[test]
fn survivor_replaces_a_voter_whose_copy_of_the_catalog_lacks_the_shard() {
    let (mut simulation, shard, mut images) = found_later_shard();
    let ((restored, image), (survivor, _)) = (images.remove(0), images.remove(0));
    let mut other_nodes = simulation.list_nodes();
    other_nodes.retain(|node| ![restored, survivor].contains(node));
    kill_nodes(&mut simulation, &other_nodes);
    simulation.run_for(15 * SECOND);
    simulation.roll_back_disk(restored, image, RollbackScope::Directory);
    simulation.start_node(restored);
    simulation.wait_until("the replica is ready", |simulation| {
        simulation.get_status(shard, restored).is_some_and(|status| status.is_ready)
    });
}

#[test]
fn leader_without_a_copy_of_the_catalog_hands_over() {
    let mut scenario = Scenario::start(|setup| setup.config.add_catalog(vec![GATEWAY]));
    scenario.commit_increments(1);
    scenario.simulation.run_for(5 * SECOND);
    kill_nodes(&mut scenario.simulation, &[C, GATEWAY, SPARE]);
    scenario.simulation.run_for(5 * SECOND);
    scenario.simulation.erase_disk(A);
    scenario.simulation.start_node(A);
    scenario.wait_for_status(A, |status| status.is_ready);
    scenario.simulation.kill_node(B);
    scenario.simulation.start_node(B);
    scenario.simulation.run_for(5 * SECOND);
    assert!(!scenario.simulation.get_catalog(A).unwrap().is_ready());
    assert_eq!(scenario.get_status(B).role, Role::Leader);
    let increment = scenario.build_increment();
    expect_commit(scenario.call_operation(B, &increment));
    scenario.finish();
}
