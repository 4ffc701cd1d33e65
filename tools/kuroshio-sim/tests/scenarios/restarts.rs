//! A second failure beside a dead node: the early removal, and the survivor of two voters.

use std::time::Duration;

use kuroshio_proto::{Consistency, NodeId, RegionId};
use kuroshio_replica::Role;
use kuroshio_sim::{LinkFault, RollbackScope, SimulationConfig};

use crate::scenario::*;

const REMOTE_VOTERS: [NodeId; 3] = [A, NodeId::new(RegionId(1), 0), NodeId::new(RegionId(2), 0)];

/// Runs `test` on a shard with 5 commits, for each layout, activity, dead voter and second voter.
fn run_variants(test: impl Fn(&mut Scenario, NodeId, NodeId)) {
    for voters in [[A, B, C], REMOTE_VOTERS] {
        for idle_ms in [0, 5000, 5700, 6400] {
            for (dead_index, second_index) in [(0, 1), (0, 2), (2, 0), (2, 1), (1, 0)] {
                let (dead, second) = (voters[dead_index], voters[second_index]);
                println!("idle_ms {idle_ms}, dead {dead}, second {second}");
                let mut scenario = Scenario::start(|setup| {
                    (setup.config, setup.founders) =
                        (SimulationConfig::new(&[5, 1, 1], 80.0), voters.to_vec());
                });
                scenario.commit_increments(5);
                scenario.simulation.run_for(idle_ms * MILLISECOND);
                test(&mut scenario, dead, second);
                assert_eq!(scenario.read_gold(), 6);
                scenario.finish();
            }
        }
    }
}

/// Starts the stopped `node` after `downtime`, and asserts that the shard commits within 2 s.
fn assert_prompt_commit(scenario: &mut Scenario, node: NodeId, downtime: Duration) {
    scenario.simulation.run_for(downtime);
    for other in scenario.simulation.list_nodes() {
        let status = scenario.simulation.get_status(scenario.shard, other);
        assert!(status.is_none_or(|status| status.voters.len() >= 2), "{status:?}");
    }
    scenario.simulation.start_node(node);
    let increment = scenario.build_increment();
    let task = scenario.send_operation(SPARE, &increment, 2 * SECOND);
    expect_commit(scenario.simulation.wait_for_task(task));
}

pub fn assert_unavailable(scenario: &mut Scenario) {
    scenario.simulation.run_for(20 * SECOND);
    expect_unknown(scenario.call_operation(SPARE, &build_gold_read(Consistency::Strong)));
}

/// Returns a shard with 5 commits, whose voters are A and B because C is dead.
pub fn start_with_two_voters() -> Scenario {
    remove_third_voter(Scenario::start(|_| {}))
}

fn remove_third_voter(mut scenario: Scenario) -> Scenario {
    scenario.simulation.kill_node(C);
    scenario.simulation.run_for(2 * SECOND);
    scenario.commit_increments(5);
    assert_eq!(scenario.get_status(B).voters, [A, B]);
    scenario
}

#[test]
fn restart_5_s_after_a_death_needs_no_operator() {
    for downtime_ms in [0, 700, 30_000] {
        run_variants(|scenario, dead, second| {
            scenario.simulation.kill_node(dead);
            // Between regions, the transport reports the failure once heartbeats or votes are unacknowledged.
            scenario.simulation.run_for(4 * SECOND);
            for node in scenario.simulation.list_nodes() {
                if node.get_region() != dead.get_region() {
                    scenario.simulation.report_disconnect(node, dead);
                }
            }
            scenario.simulation.run_for(SECOND);
            scenario.simulation.kill_node(second);
            assert_prompt_commit(scenario, second, downtime_ms * MILLISECOND);
        });
    }
}

#[test]
fn restart_13_s_after_a_node_fell_silent_needs_no_operator() {
    run_variants(|scenario, dead, second| {
        scenario.simulation.cut_power(dead);
        scenario.simulation.run_for(7 * SECOND);
        assert_eq!(scenario.get_status(second).voters.len(), 3);
        scenario.simulation.run_for(6 * SECOND);
        scenario.simulation.cut_power(second);
        assert_prompt_commit(scenario, second, SECOND);
    });
}

#[test]
fn graceful_restart_immediately_after_a_death_needs_no_operator() {
    for is_silent in [false, true] {
        run_variants(|scenario, dead, second| {
            match is_silent {
                true => scenario.simulation.cut_power(dead),
                false => scenario.simulation.kill_node(dead),
            }
            let start_us = scenario.simulation.get_time_us();
            scenario.simulation.begin_handover(second);
            scenario.wait_for_status(second, |status| status.can_stop && status.role != Role::Leader);
            assert!(scenario.simulation.get_time_us() - start_us < 4_000_000);
            scenario.simulation.kill_node(second);
            assert_prompt_commit(scenario, second, SECOND);
        });
    }
}

#[test]
fn leader_changes_do_not_delay_the_removal_of_a_silent_member() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.pause_node(C, false);
    for successor in [B, A, B, A] {
        scenario.commit_increments(1);
        scenario.simulation.run_for(2 * SECOND);
        scenario.simulation.transfer_leadership(scenario.shard, successor);
        scenario.wait_for_status(successor, |status| status.role == Role::Leader);
    }
    assert_eq!(scenario.get_status(B).voters, [A, B, C]);
    scenario.simulation.run_for(3 * SECOND);
    assert_eq!(scenario.get_status(B).voters, [A, B]);
    scenario.finish();
}

#[test]
fn graceful_restart_immediately_after_a_disk_stalled_needs_no_operator() {
    run_variants(|scenario, stalled, second| {
        scenario.simulation.stall_log(stalled, 15 * SECOND);
        let start_us = scenario.simulation.get_time_us();
        scenario.simulation.begin_handover(second);
        scenario.wait_for_status(second, |status| status.can_stop && status.role != Role::Leader);
        assert!(scenario.simulation.get_time_us() - start_us < 6_000_000);
        scenario.simulation.kill_node(second);
        assert_prompt_commit(scenario, second, SECOND);
    });
}

#[test]
fn stopping_voter_with_the_only_complete_log_removes_its_dead_leader() {
    let mut scenario = Scenario::start(|_| {});
    scenario.simulation.disrupt_links(&[A], &[C], LinkFault::Drop);
    scenario.commit_increments(5);
    scenario.simulation.cut_power(A);
    scenario.simulation.begin_handover(B);
    scenario.wait_for_status(B, |status| status.can_stop);
    scenario.simulation.kill_node(B);
    assert_prompt_commit(&mut scenario, B, SECOND);
    scenario.finish();
}

#[test]
fn removed_voter_returns_with_its_data_under_a_new_id() {
    let mut scenario = Scenario::start(|setup| setup.config.replica.flush_interval_us = 50_000);
    let old_id = scenario.get_status(C).replica_id;
    scenario.simulation.kill_node(C);
    for _ in 0..10 {
        scenario.commit_increments(5);
        scenario.simulation.run_for(SECOND);
    }
    let status = scenario.get_status(A);
    assert_eq!((status.members, status.unhealthy_members), (vec![A, B], vec![C]));
    scenario.simulation.start_node(C);
    scenario.simulation.wait_until_settled();
    assert_ne!(scenario.get_status(C).replica_id, old_id);
    assert_eq!(scenario.get_metrics(C).installed_snapshot_count, 0);
    scenario.finish();
}

#[test]
fn one_of_two_voters_returns_with_an_empty_or_old_disk() {
    for scope in [None, Some(RollbackScope::Directory), Some(RollbackScope::Log)] {
        run_variants(|scenario, dead, second| {
            let old_image = scenario.simulation.take_disk_image(second);
            scenario.simulation.cut_power(dead);
            scenario.simulation.run_for(13 * SECOND);
            scenario.commit_increments(1);
            match scope {
                Some(scope) => scenario.simulation.roll_back_disk(second, old_image, scope),
                None => scenario.simulation.erase_disk(second),
            }
            scenario.simulation.start_node(second);
            scenario.wait_for_status(second, |status| status.is_ready);
        });
    }
}

#[test]
fn removed_voter_and_an_old_disk_form_no_quorum() {
    let mut scenario = Scenario::start(|_| {});
    let old_image = scenario.simulation.take_disk_image(B);
    scenario.simulation.pause_node(C, false);
    scenario.simulation.run_for(13 * SECOND);
    scenario.commit_increments(5);
    scenario.simulation.cut_power(A);
    scenario.simulation.roll_back_disk(B, old_image, RollbackScope::Directory);
    scenario.simulation.start_node(B);
    scenario.simulation.resume_node(C);
    assert_unavailable(&mut scenario);
    scenario.finish();
}

#[test]
fn survivor_keeps_what_the_lost_voter_committed_with_a_learner() {
    for event_count in (0..400).step_by(4) {
        let mut scenario = start_with_two_voters();
        scenario.start_load();
        scenario.simulation.start_node(C);
        scenario.wait_for_status(B, |status| status.members.contains(&C));
        scenario.simulation.disrupt_links(&[A], &[B], LinkFault::Drop);
        scenario.run_events(event_count);
        scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
        scenario.simulation.erase_disk(A);
        scenario.simulation.restore_links(&[A], &[B]);
        scenario.simulation.start_node(A);
        scenario.simulation.run_for(4 * SECOND);
        assert!(scenario.get_status(B).waiting_for.contains(&C));
        scenario.finish();
    }
}

#[test]
fn operator_continues_with_one_survivor_of_two() {
    for (survivor, absent, is_restarted) in [(A, B, false), (B, A, false), (B, A, true)] {
        let mut scenario = start_with_two_voters();
        scenario.simulation.cut_power(absent);
        if is_restarted {
            scenario.simulation.kill_node(survivor);
            scenario.simulation.start_node(survivor);
        }
        // The removed voter cannot help: this is the availability that its removal costs.
        scenario.simulation.start_node(C);
        assert_unavailable(&mut scenario);
        assert_eq!(scenario.get_status(survivor).waiting_for, [absent]);

        scenario.simulation.force_recovery(scenario.shard, survivor, vec![absent]);
        scenario.wait_for_status(C, |status| status.is_ready);
        scenario.commit_increments(1);
        assert_eq!(scenario.read_gold(), 6);
        scenario.finish();
    }
}

#[test]
fn lost_disk_returns_or_is_lost_again_at_every_step_of_its_replacement() {
    for (event_count, does_return) in (0..150).step_by(3).zip([false, true].into_iter().cycle()) {
        let mut scenario = start_with_two_voters();
        let image = scenario.simulation.take_disk_image(B);
        scenario.simulation.erase_disk(B);
        scenario.wait_for_status(A, |status| status.waiting_for == [B]);
        scenario.simulation.start_node(B);
        scenario.run_events(event_count);
        match does_return {
            true => scenario.simulation.roll_back_disk(B, image, RollbackScope::Directory),
            false => scenario.simulation.erase_disk(B),
        }
        scenario.simulation.start_node(B);
        scenario.wait_for_status(B, |status| status.is_ready);
        assert_eq!(scenario.read_gold(), 5);
        scenario.finish();
    }
}

#[test]
fn learner_that_lacks_its_promotion_commits_nothing() {
    let mut scenario = start_with_two_voters();
    scenario.simulation.start_node(C);
    scenario.wait_for_status(A, |status| status.members.contains(&C));
    scenario.simulation.disrupt_links(&[C], &[A], LinkFault::Hold);
    scenario.wait_for_status(B, |status| status.members.contains(&C));
    scenario.simulation.disrupt_links(&[A], &[B], LinkFault::Drop);
    let (increment, index) = (scenario.build_increment(), scenario.get_status(A).last_index + 1);
    let task = scenario.send_operation(A, &increment, SECOND);
    scenario.wait_for_status(A, |status| status.last_index == index);

    // The promotion follows the increment. C acknowledges the increment, and never receives the promotion.
    scenario.simulation.run_for(50 * MILLISECOND);
    scenario.simulation.stall_log(A, 150 * MILLISECOND);
    scenario.simulation.restore_links(&[C], &[A]);
    scenario.wait_for_status(C, |status| status.last_index == index);
    scenario.simulation.disrupt_links(&[A], &[C], LinkFault::Drop);
    scenario.wait_for_status(A, |status| status.voters.contains(&C));
    expect_unknown(scenario.simulation.wait_for_task(task));
    scenario.simulation.erase_disk(A);
    scenario.finish();
}

/// Returns a shard whose survivor B has 5 commits. The promoted learner C has 10, and has restarted without a link to A.
fn restart_promoted_learner() -> Scenario {
    let mut scenario = remove_third_voter(Scenario::start(|_| {}));
    scenario.simulation.start_node(C);
    scenario.wait_for_status(B, |status| status.members.contains(&C));
    scenario.simulation.disrupt_links(&[A], &[B], LinkFault::Drop);
    scenario.commit_increments(5);
    // C answers the survivor, but cannot campaign while its own recovery waits for A.
    scenario.simulation.erase_disk(A);
    scenario.simulation.kill_node(C);
    scenario.simulation.heal_network();
    scenario.simulation.disrupt_links(&[C], &[A], LinkFault::Drop);
    [A, C].into_iter().for_each(|node| scenario.simulation.start_node(node));
    scenario
}

fn assert_survivor_yields(mut scenario: Scenario) {
    assert_unavailable(&mut scenario);
    scenario.simulation.heal_network();
    scenario.simulation.wait_until_settled();
    assert_eq!(scenario.read_gold(), 10);
    scenario.finish();
}

#[test]
fn survivor_yields_to_a_promoted_learner_whose_relay_is_cut() {
    let mut scenario = restart_promoted_learner();
    // B learns of the promotion from C, just before it would relay the recovery of C.
    scenario.wait_for_status(B, |status| status.voters.contains(&C));
    scenario.simulation.disrupt_links(&[C], &[B], LinkFault::Drop);
    assert_survivor_yields(scenario);
}

#[test]
fn learner_is_promoted_only_after_its_graceful_restart() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(5);
    scenario.simulation.cut_power(C);
    scenario.simulation.set_members(scenario.shard, vec![A, C, GATEWAY]);
    scenario.wait_for_status(A, |status| status.members.contains(&GATEWAY));
    // The learner catches up during its stop.
    scenario.simulation.stall_log(GATEWAY, SECOND);
    scenario.simulation.begin_handover(GATEWAY);
    scenario.simulation.run_for(4 * SECOND);
    let status = scenario.get_status(GATEWAY);
    assert_eq!((status.role, status.can_stop, status.voters), (Role::Learner, true, vec![A, B, C]));
    scenario.simulation.kill_node(GATEWAY);
    scenario.commit_increments(1);
    scenario.simulation.start_node(GATEWAY);
    scenario.wait_for_status(A, |status| status.voters.contains(&GATEWAY));
    scenario.finish();
}

#[test]
fn voter_whose_replies_are_delayed_is_not_ready_just_before_its_removal() {
    let mut scenario = Scenario::start(|_| {});
    scenario.commit_increments(1);
    scenario.simulation.disrupt_links(&[C], &[A], LinkFault::Hold);
    scenario.simulation.run_for(9 * SECOND);
    let status = scenario.get_status(C);
    assert_eq!((status.is_ready, status.voters), (false, vec![A, B, C]));
    scenario.simulation.heal_network();
    scenario.simulation.run_for(200 * MILLISECOND);
    assert!(scenario.get_status(C).is_ready);
    scenario.finish();
}

#[test]
fn survivor_replaces_the_lost_voter_after_it_loses_an_unsynced_membership() {
    let mut scenario = start_with_two_voters();
    scenario.simulation.hang_disk(B, false);
    scenario.simulation.start_node(C);
    scenario.wait_for_status(B, |status| status.members.contains(&C));
    let last_term = scenario.get_status(B).last_term;
    scenario.simulation.erase_disk(A);
    scenario.simulation.start_node(A);
    // Once B has appended a replacement, its campaign would tell the others of the unsynced membership.
    for _ in 0..10_000 {
        if scenario.get_status(B).last_term == last_term {
            scenario.simulation.run_for(Duration::from_millis(1));
        }
    }
    scenario.simulation.cut_power(B);
    scenario.simulation.start_node(B);
    scenario.simulation.run_for(2 * SECOND);
    scenario.simulation.force_recovery(scenario.shard, B, Vec::new());
    scenario.wait_for_status(A, |status| status.is_ready);
    scenario.commit_increments(1);
    scenario.finish();
}
