//! Power loss, corruption, lost disks, fsync errors and stalls.

use std::collections::BTreeSet;

use kuroshio_proto::Consistency;
use kuroshio_replica::{JobKind, Role};
use kuroshio_sim::{
    IoFault, JobFault, LinkFault, RollbackScope, Simulation, SimulationConfig, build_fast_placement,
};
use kuroshio_storage::FileOperation;

use crate::scenario::*;

#[test]
fn acknowledged_commits_survive_power_loss_on_one_replica_and_on_all() {
    for (founders, failed_nodes) in [(&[A][..], &[A][..]), (&[A, B, C], &[A]), (&[A, B, C], &[A, B, C])] {
        let mut scenario = Scenario::start(|setup| setup.founders = founders.to_vec());
        scenario.start_load();
        for round in 1..=10 {
            scenario.commit_increments(5);
            failed_nodes.iter().for_each(|&node| scenario.simulation.cut_power(node));
            scenario.simulation.end_faults();
            assert_eq!(scenario.read_gold(), 5 * round);
        }
        scenario.finish();
    }
}

#[test]
fn replica_with_a_damaged_file_repairs_itself_and_harms_no_other() {
    let mut damaged_files = BTreeSet::new();
    for seed in 0..24 {
        let mut scenario = Scenario::start(|setup| setup.seed = seed);
        let old_image = scenario.simulation.take_disk_image(B);
        scenario.commit_increments(20);
        match seed {
            0 => {
                scenario.simulation.corrupt_store(B);
                scenario.simulation.run_for(SECOND);
            }
            1 => scenario.simulation.roll_back_disk(B, old_image, RollbackScope::Log),
            _ => damaged_files.extend(scenario.simulation.flip_log_bit(B)),
        }
        // B is the first to campaign when A fails.
        scenario.simulation.kill_node(B);
        scenario.simulation.start_node(B);
        scenario.simulation.kill_node(A);
        scenario.simulation.run_for(2 * SECOND);
        scenario.simulation.start_node(A);
        scenario.make_leader(B);
        assert_eq!(scenario.read_gold(), 20);
        scenario.finish();
    }
    assert!(damaged_files.contains("manifest") && damaged_files.len() > 1, "{damaged_files:?}");
}

#[test]
fn replica_that_lost_a_commit_forms_no_quorum_with_one_that_never_had_it() {
    for is_erased in [true, false] {
        let mut scenario = Scenario::start(|_| {});
        let old_image = scenario.simulation.take_disk_image(B);
        scenario.simulation.partition_nodes(&[C], LinkFault::Drop);
        scenario.commit_increments(3);
        scenario.simulation.heal_network();
        scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
        match is_erased {
            true => scenario.simulation.erase_disk(B),
            false => scenario.simulation.roll_back_disk(B, old_image, RollbackScope::Directory),
        }
        scenario.simulation.start_node(B);
        scenario.simulation.run_for(20 * SECOND);
        assert_eq!(scenario.simulation.find_leader(scenario.shard), None);
        expect_unknown(scenario.call_operation(SPARE, &build_gold_read(Consistency::Strong)));

        scenario.simulation.heal_network();
        scenario.simulation.wait_until_settled();
        assert_eq!(scenario.read_gold(), 3);
        scenario.finish();
    }
}

#[test]
fn nothing_acknowledged_depends_on_a_failed_write_or_fsync() {
    let faults = [IoFault::Log(FileOperation::Sync), IoFault::Log(FileOperation::Write), IoFault::NoSpace];
    for (seed, fault) in (0..30).zip(faults.into_iter().cycle()) {
        // With one replica, no other copy hides a loss.
        let mut scenario = Scenario::start(|setup| {
            (setup.founders, setup.seed, setup.config.log.segment_bytes) = (vec![A], seed, 1 << 10);
        });
        let shard = scenario.shard;
        scenario.simulation.inject_io_fault(A, fault);
        let mut tasks = Vec::new();
        while scenario.simulation.get_status(shard, A).is_some() {
            let operation = scenario.build_increment();
            tasks.push(scenario.send_operation(GATEWAY, &operation, 5 * SECOND));
            scenario
                .simulation
                .run_until(2 * MILLISECOND, |simulation| simulation.get_status(shard, A).is_none());
        }
        scenario.simulation.clear_io_faults(A);
        let commit_count = tasks.len() as i64;
        for task in tasks {
            expect_commit(scenario.simulation.wait_for_task(task));
        }
        scenario.simulation.cut_power(A);
        scenario.simulation.start_node(A);
        assert_eq!(scenario.read_gold(), commit_count);
        scenario.finish();
    }
}

#[test]
fn commits_resume_in_a_new_epoch_while_the_old_leader_has_a_stalled_disk() {
    for is_transferring in [false, true] {
        let mut scenario = Scenario::start(|_| {});
        scenario.start_load();
        let operation = scenario.build_increment();
        let term = expect_commit(scenario.call_operation(A, &operation)).versionstamp.term;
        scenario.simulation.stall_log(A, 6 * SECOND);
        if is_transferring {
            scenario.simulation.transfer_leadership(scenario.shard, C);
        }
        scenario.simulation.run_for(2 * SECOND);
        assert_ne!(scenario.get_status(A).role, Role::Leader);
        let operation = scenario.build_increment();
        assert_ne!(expect_commit(scenario.call_operation(A, &operation)).versionstamp.term, term);
        assert!(scenario.finish().term_change_count > 0);
    }
}

#[test]
fn fault_model_keeps_latent_damage_of_future_founders_to_a_minority() {
    for delay_ms in (0..1_000).step_by(100) {
        let mut config = SimulationConfig::new(&[3], 0.0);
        config.add_placement(build_fast_placement());
        let mut simulation = Simulation::new(config, 0);
        simulation.wait_until_placed();
        let new_nodes = ["zone-0", "zone-1"].map(|zone| simulation.join_node(A.get_region(), zone));
        simulation.run_for(delay_ms * MILLISECOND);
        for node in new_nodes {
            if simulation.permits_damage(node) {
                simulation.flip_log_bit(node);
            }
        }
        simulation.run_for(3 * SECOND);
        simulation.end_faults();
        simulation.wait_until_placed();
    }
}

/// The simulator fails a run in which a node uses the last of its space.
#[test]
fn elections_and_membership_changes_do_not_fill_a_disk() {
    for (run_seed, segment_bytes) in (0..).zip([1 << 10, 16 << 10].repeat(4)) {
        let mut scenario = Scenario::start(|Setup { config, seed, .. }| {
            *seed = run_seed;
            (config.disk_reserve_bytes, config.log.segment_bytes) = (128 << 10, segment_bytes);
        });
        scenario.commit_increments(3);
        // Without a flush, no segment of the log is reused.
        scenario.simulation.inject_job_fault(
            C,
            JobKind::Flush,
            JobFault::StallAll(scenario.simulation.get_time_us() + 300_000_000),
        );
        scenario.simulation.write_foreign_file(C, 4 << 10);
        for round in 0..600 {
            let (shard, leader) = (scenario.shard, scenario.wait_for_leader_after(0));
            let term = scenario.get_status(leader).term;
            if round % 100 == 0 {
                scenario.simulation.set_members(shard, vec![A, [SPARE, B][round / 100 % 2], C]);
            }
            scenario.simulation.run_for(50 * MILLISECOND);
            scenario.simulation.fail_pipeline(shard, leader);
            scenario.wait_for_leader_after(term);
        }
        assert_eq!(scenario.read_gold(), 3);
        scenario.simulation.end_faults();
        scenario.make_leader(C);
        scenario.commit_increments(1);
        scenario.finish();
    }
}
