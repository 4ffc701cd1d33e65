//! Shards without a quorum: when they resume unaided, when they need the operator, and why some must wait.

use kuroshio_proto::{Consistency, NodeId, UnknownReason};
use kuroshio_replica::Role;
use kuroshio_sim::{LinkFault, RollbackScope, Simulation};

use crate::old_disks::{assert_no_leader, kill_nodes, start_nodes};
use crate::restarts::{assert_unavailable, start_with_two_voters};
use crate::scenario::*;

/// Asserts that the shard has its 5 commits, and accepts another once the `lost_nodes` have started with empty disks.
fn assert_resumed(mut scenario: Scenario, lost_nodes: &[NodeId]) {
    assert_eq!(scenario.read_gold(), 5);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    for &node in lost_nodes {
        simulation.erase_disk(node);
        simulation.start_node(node);
    }
    let has_second_voter = |simulation: &Simulation| {
        simulation
            .find_leader(shard)
            .is_some_and(|node| simulation.get_status(shard, node).unwrap().voters.len() > 1)
    };
    assert!(simulation.run_until(3 * SECOND, has_second_voter));
    scenario.commit_increments(1);
    assert_eq!(scenario.read_gold(), 6);
    scenario.finish();
}

/// Like [`assert_resumed`], for survivors that cannot know that they have every commit. They refuse later feed positions.
fn assert_resumed_after_gap(mut scenario: Scenario, lost_nodes: &[NodeId]) {
    scenario.client.record_accepted_loss();
    assert_eq!(scenario.read_gold(), 5);
    for after in [6, 5, 6] {
        let result = scenario.call_operation(SPARE, &build_changes(after, 1, 1000));
        assert_eq!(expect_unknown(result), UnknownReason::FeedTrimmed);
    }
    let read = expect_read(scenario.call_operation(SPARE, &build_gold_read(Consistency::Strong)));
    assert_eq!(read.sequence, 5 + (1 << 32), "expected exactly one gap");
    assert_resumed(scenario, lost_nodes);
}

/// Returns a shard with 5 commits, the leader A, the follower B, and the learner C, which is down.
fn start_with_dead_learner() -> Scenario {
    let mut scenario = start_with_two_voters();
    scenario.simulation.start_node(C);
    scenario.wait_for_status(A, |status| status.members.contains(&C));
    scenario.simulation.cut_power(C);
    scenario.simulation.run_for(SECOND);
    let status = scenario.get_status(B);
    assert_eq!((status.voters, status.members), (vec![A, B], vec![A, B, C]));
    scenario
}

/// Returns a shard with 5 commits and the voters A and B. B has lost its power just after the commit of C's removal, and with
/// about one `seed` in three its unsynced record of that commit. C has left with an empty disk, and A has then lost its disk.
fn start_with_unconfirmed_removal(seed: u64) -> Scenario {
    let mut scenario = Scenario::start(|setup| setup.seed = seed);
    scenario.commit_increments(5);
    scenario.simulation.kill_node(SPARE);
    scenario.simulation.set_members(scenario.shard, vec![A, B, SPARE]);
    scenario.simulation.wait_until("SetMembers is acknowledged", Simulation::are_members_acknowledged);
    scenario.simulation.erase_disk(C);
    scenario.wait_for_status(A, |status| status.voters == [A, B] && status.commit_index == status.last_index);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    simulation.cut_power(B);
    simulation.start_node(C);
    simulation.run_for(5 * SECOND);
    assert!(simulation.get_status(shard, C).is_none() && simulation.permits_damage(A));
    simulation.erase_disk(A);
    simulation.kill_node(C);
    start_nodes(simulation, &[A, B, C, SPARE]);
    assert_unavailable(&mut scenario);
    scenario
}

#[test]
fn survivor_that_restarts_during_the_removal_of_a_lost_voter_resumes_after_a_confirmation() {
    for seed in 0..16 {
        let mut scenario = start_with_unconfirmed_removal(seed);
        scenario.simulation.force_recovery(scenario.shard, B, Vec::new());
        assert_resumed(scenario, &[]);
    }
}

#[test]
fn last_leader_of_two_voters_needs_no_answer_from_a_learner() {
    for is_forced in [true, false] {
        let mut scenario = start_with_dead_learner();
        scenario.simulation.erase_disk(B);
        assert_unavailable(&mut scenario);
        match is_forced {
            true => scenario.simulation.force_recovery(scenario.shard, A, vec![B, C]),
            false => scenario.simulation.start_node(B),
        }
        assert_resumed(scenario, is_forced.then_some(B).as_slice());
    }
}

#[test]
fn follower_of_two_voters_continues_without_a_learner_only_if_the_operator_accepts_data_loss() {
    for absent in [vec![A, C], vec![C]] {
        let mut scenario = start_with_dead_learner();
        scenario.simulation.erase_disk(A);
        if !absent.contains(&A) {
            scenario.simulation.start_node(A);
        }
        assert_unavailable(&mut scenario);
        scenario.simulation.force_recovery(scenario.shard, B, absent.clone());
        assert_unavailable(&mut scenario);
        scenario.simulation.accept_data_loss(scenario.shard, B, absent);
        assert_resumed_after_gap(scenario, &[C]);
    }
}

#[test]
fn minority_continues_from_its_newest_log_only_if_the_operator_accepts_data_loss() {
    let cases = [
        (vec![A, B], vec![C], None),
        (vec![A, B, C], vec![GATEWAY, SPARE], None),
        (vec![A, B, C], vec![GATEWAY, SPARE], Some(GATEWAY)),
        (vec![A, B, SPARE], vec![C, GATEWAY], Some(GATEWAY)),
    ];
    for (absent, survivors, lagging_node) in cases {
        let mut scenario = Scenario::start(|setup| setup.founders = [&absent[..], &survivors].concat());
        scenario.simulation.disrupt_links(&[A], lagging_node.as_slice(), LinkFault::Drop);
        scenario.commit_increments(5);
        absent.iter().for_each(|&node| scenario.simulation.erase_disk(node));
        scenario.simulation.heal_network();
        let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
        simulation.run_for(5 * SECOND);
        survivors.iter().for_each(|&node| simulation.force_recovery(shard, node, absent.clone()));
        assert!(!simulation.run_until(10 * SECOND, |simulation| simulation.find_leader(shard).is_some()));
        survivors.iter().for_each(|&node| simulation.accept_data_loss(shard, node, absent.clone()));
        survivors.iter().for_each(|&node| scenario.wait_for_status(node, |status| status.is_ready));
        scenario.simulation.start_node(SPARE);
        assert_resumed_after_gap(scenario, &[A]);
    }
}

#[test]
fn acceptance_of_data_loss_expires_unless_it_takes_effect() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.cut_power(C);
    scenario.commit_increments(5);
    scenario.simulation.cut_power(A);
    scenario.simulation.erase_disk(B);
    scenario.simulation.start_node(C);
    scenario.simulation.run_for(SECOND);
    scenario.simulation.accept_data_loss(scenario.shard, C, vec![A]);
    for node in [B, A] {
        scenario.simulation.run_for(8 * SECOND);
        scenario.simulation.start_node(node);
    }
    assert_resumed(scenario, &[]);
}

/// The survivor cannot tell its disk from an image of its machine, after which the voters used further terms.
#[test]
fn override_skips_terms_but_no_sequence_numbers() {
    let mut scenario = start_with_two_voters();
    let term = scenario.get_status(B).term;
    scenario.simulation.erase_disk(A);
    assert_unavailable(&mut scenario);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    scenario.wait_for_leader_after(term + 1024);
    assert_resumed(scenario, &[A]);
}

#[test]
fn override_expires_unless_it_takes_effect() {
    let mut scenario = start_with_dead_learner();
    scenario.simulation.cut_power(A);
    assert_unavailable(&mut scenario);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    assert_unavailable(&mut scenario);
    scenario.simulation.start_node(C);
    assert_unavailable(&mut scenario);
    scenario.simulation.start_node(A);
    assert_resumed(scenario, &[]);
}

/// B completes its round without any answer. Its vote would later elect C, which lacks the commits too.
#[test]
fn override_that_elects_no_leader_restores_the_restart_rule() {
    let mut scenario = Scenario::start(|_| {});
    let image = scenario.simulation.take_disk_image(B);
    scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
    scenario.commit_increments(5);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    simulation.cut_power(A);
    simulation.roll_back_disk(B, image, RollbackScope::Directory);
    simulation.start_node(B);
    simulation.run_for(SECOND);
    simulation.force_recovery(shard, B, vec![A, C]);
    assert_no_leader(simulation, shard);
    simulation.heal_network();
    assert_no_leader(simulation, shard);
    simulation.start_node(A);
    assert_resumed(scenario, &[]);
}

#[test]
fn sole_survivor_serves_reads_and_commits_only_with_a_second_voter() {
    let mut scenario = start_with_two_voters();
    scenario.simulation.erase_disk(A);
    assert_unavailable(&mut scenario);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    assert_eq!(scenario.read_gold(), 5);
    let increment = scenario.build_increment();
    assert_eq!(expect_unknown(scenario.call_operation(SPARE, &increment)), UnknownReason::Unavailable);
    scenario.simulation.start_node(C);
    scenario.wait_for_status(C, |status| status.is_ready);
    expect_commit(scenario.call_operation(SPARE, &increment));
    scenario.finish();
}

#[test]
fn override_lets_one_of_two_voters_elect_the_learner_whose_promotion_it_lacks() {
    let mut scenario = start_with_two_voters();
    scenario.simulation.start_node(C);
    scenario.wait_for_status(B, |status| status.members.contains(&C));
    scenario.simulation.disrupt_links(&[A], &[B], LinkFault::Drop);
    scenario.commit_increments(5);
    [A, B].into_iter().for_each(|node| scenario.simulation.cut_power(node));
    scenario.simulation.start_node(B);
    assert_unavailable(&mut scenario);
    assert_eq!(scenario.get_status(B).waiting_for, [A]);
    scenario.simulation.force_recovery(scenario.shard, B, vec![A]);
    assert_eq!(scenario.read_gold(), 10);
    scenario.finish();
}

/// Returns a shard of five with 5 commits that has removed a dead voter, and then lost the disks of two others.
fn lose_half_of_four_voters() -> Scenario {
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B, C, GATEWAY, SPARE]);
    scenario.simulation.kill_node(C);
    scenario.simulation.run_for(2 * SECOND);
    scenario.simulation.disrupt_links(&[A], &[GATEWAY], LinkFault::Drop);
    scenario.commit_increments(5);
    [A, B].into_iter().for_each(|node| scenario.simulation.erase_disk(node));
    scenario.simulation.end_faults();
    scenario
}

#[test]
fn half_of_four_voters_resumes_with_every_commit_after_the_override() {
    let mut scenario = lose_half_of_four_voters();
    assert_unavailable(&mut scenario);
    for node in [GATEWAY, SPARE] {
        scenario.simulation.accept_data_loss(scenario.shard, node, Vec::new());
    }
    assert_resumed_after_gap(scenario, &[]);
}

#[test]
fn survivor_does_not_wait_for_a_lost_member_whose_removal_it_has_synced() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(5);
    scenario.simulation.erase_disk(C);
    scenario.wait_for_status(B, |status| status.voters == [A, B]);
    scenario.simulation.erase_disk(A);
    scenario.simulation.end_faults();
    scenario.simulation.wait_until_settled();
    assert_resumed(scenario, &[]);
}

#[test]
fn survivor_that_crashed_before_it_knew_a_removal_to_be_committed_needs_a_watermark_or_an_accepted_loss() {
    for has_watermark in [true, false] {
        let mut scenario = Scenario::start(|_| {});
        scenario.commit_increments(5);
        scenario.simulation.erase_disk(C);
        scenario
            .wait_for_status(A, |status| status.voters == [A, B] && status.commit_index == status.last_index);
        // The image lacks the writes that are not synced, as after a power loss.
        let image = scenario.simulation.take_disk_image(B);
        scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory);
        scenario.simulation.run_for(2 * SECOND);
        match has_watermark {
            true => scenario.simulation.erase_data_disk(A),
            false => scenario.simulation.erase_disk(A),
        }
        scenario.simulation.end_faults();
        assert_unavailable(&mut scenario);
        scenario.simulation.force_recovery(scenario.shard, B, Vec::new());
        if has_watermark {
            assert_resumed(scenario, &[]);
        } else {
            assert_unavailable(&mut scenario);
            scenario.simulation.accept_data_loss(scenario.shard, B, Vec::new());
            assert_resumed_after_gap(scenario, &[]);
        }
    }
}

#[test]
fn images_from_before_the_move_of_a_replica_resume_only_if_the_operator_accepts_data_loss() {
    for absent in [vec![], vec![GATEWAY]] {
        let mut scenario = Scenario::start(|_| {});
        scenario.commit_increments(5);
        let images = [A, B, C, GATEWAY].map(|node| (node, scenario.simulation.take_disk_image(node)));
        scenario.change_members(&[A, B, GATEWAY]);
        let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
        simulation.run_for(SECOND);
        for (node, image) in images {
            simulation.roll_back_disk(node, image, RollbackScope::Directory);
        }
        [A, B, C, GATEWAY]
            .into_iter()
            .filter(|node| !absent.contains(node))
            .for_each(|node| simulation.start_node(node));
        simulation.run_for(SECOND);
        [A, B, C].into_iter().for_each(|node| simulation.force_recovery(shard, node, absent.clone()));
        assert_no_leader(simulation, shard);
        assert!(simulation.get_status(shard, A).unwrap().lacks_commits);
        [A, B, C].into_iter().for_each(|node| simulation.accept_data_loss(shard, node, absent.clone()));
        assert!(simulation.run_until(3 * SECOND, |simulation| simulation.find_leader(shard).is_some()));
    }
}

#[test]
fn lost_voters_are_not_replaced_while_one_answers_or_is_not_absent() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(5);
    let (shard, simulation) = (scenario.shard, &mut scenario.simulation);
    kill_nodes(simulation, &[A, B, C]);
    [A, B].into_iter().for_each(|node| simulation.erase_disk(node));
    for nodes in [&[A, B][..], &[C]] {
        start_nodes(simulation, nodes);
        simulation.run_for(SECOND);
        simulation.replace_lost_voters(shard, A, Vec::new());
        assert_no_leader(simulation, shard);
        assert_eq!(simulation.get_status(shard, A).unwrap().role, Role::Joining);
    }
    simulation.accept_data_loss(shard, C, Vec::new());
    assert_resumed_after_gap(scenario, &[]);
}

// Each of the following runs has one damaged disk, and ends in a state that the running nodes cannot tell from one in
// which they hold every commit. The override stands for any rule that would resume unaided in that state.

/// A and B see what they would see if C had died and B had crashed, both during A's pause.
#[test]
#[should_panic(expected = "committed prefix:")]
fn resuming_after_a_crash_without_the_third_voter_would_lose_commits() {
    let mut scenario = Scenario::start(|_| {});
    let image = scenario.simulation.take_disk_image(B);
    scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
    scenario.simulation.pause_node(A, true);
    scenario.commit_increments(5);
    scenario.simulation.cut_power(C);
    scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory);
    scenario.simulation.heal_network();
    scenario.simulation.resume_node(A);
    resume_without(&mut scenario, [A, B], C);
}

/// A and B have the disks that the graceful stop left, whatever it stored on them.
#[test]
#[should_panic(expected = "committed prefix:")]
fn resuming_after_a_graceful_stop_with_any_two_voters_would_fork_the_log() {
    let mut scenario = Scenario::start(|_| {});
    [A, B, C].into_iter().for_each(|node| scenario.simulation.begin_handover(node));
    [A, B, C].into_iter().for_each(|node| scenario.wait_for_status(node, |status| status.can_stop));
    [A, B, C].into_iter().for_each(|node| scenario.simulation.kill_node(node));
    let image = scenario.simulation.take_disk_image(B);
    resume_without(&mut scenario, [B, C], A);
    scenario.simulation.cut_power(C);
    scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory);
    resume_without(&mut scenario, [A, B], C);
}

/// B sees what it would see if C had died and A had lost its disk 13 s later, after which it must resume unaided.
#[test]
#[should_panic(expected = "committed prefix:")]
fn removed_member_as_a_tie_breaker_of_two_voters_would_lose_commits() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.pause_node(C, false);
    scenario.simulation.run_for(13 * SECOND);
    scenario.simulation.partition_nodes(&[B], LinkFault::Drop);
    scenario.simulation.resume_node(C);
    resume_without(&mut scenario, [A, C], B);
    scenario.wait_for_status(C, |status| status.is_ready);
    scenario.simulation.cut_power(C);
    scenario.simulation.erase_disk(A);
    scenario.simulation.heal_network();
    scenario.simulation.start_node(A);
    scenario.simulation.run_for(10 * SECOND);
}

/// Starts `nodes`, asserts that they wait, and commits after an override.
fn resume_without(scenario: &mut Scenario, nodes: [NodeId; 2], absent: NodeId) {
    nodes.into_iter().for_each(|node| scenario.simulation.start_node(node));
    assert_unavailable(scenario);
    nodes.into_iter().for_each(|node| scenario.simulation.force_recovery(scenario.shard, node, vec![absent]));
    scenario.commit_increments(1);
}
