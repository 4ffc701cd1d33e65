//! The fixed set of random runs, and their exact replay.

use kuroshio_sim::{Counter, RarePath, run_campaign, run_seed};

/// About 1,480 of them run the full fault schedule. The others are the special runs of `run.rs`, or fill a disk.
const SEED_COUNT: u64 = 1_920;
const MAX_THREAD_COUNT: usize = 8;

#[test]
fn fixed_seeds_pass_and_reach_every_fault_and_rare_path() {
    let thread_count =
        std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_THREAD_COUNT));
    let mut report = run_campaign(0..SEED_COUNT, thread_count, 1, |_, _| {});
    assert_eq!(report.passed_count, SEED_COUNT, "{report}");
    let (seed_count, _) = report.counters[&Counter::Path(RarePath::FollowerReadAfterReadIndex)];
    assert!(seed_count > SEED_COUNT / 5, "only {seed_count} seeds had a strong read on a follower");
    // This path belongs to the simulator, and is meant to be very rare.
    report.counters.remove(&Counter::Path(RarePath::ProposalOutsideFaultModel));
    let missed: Vec<_> = report.counters.iter().filter(|(_, (seed_count, _))| *seed_count == 0).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}\n{report}");
}

#[test]
fn seed_replays_exactly_on_another_thread() {
    let mut previous_digest = 0;
    for seed in 0..100 {
        let replay = std::thread::spawn(move || run_seed(seed));
        let report = run_seed(seed).unwrap();
        assert_eq!(replay.join().unwrap().unwrap(), report, "seed {seed}");
        assert_ne!(std::mem::replace(&mut previous_digest, report.digest), report.digest);
    }
}

/// Runs `seed_count` seeds of the same kind of run as `first_seed`, which repeats every `seed_interval`, up to the first failure.
/// Each count is over ten times the mean distance between the failures of a fixed bug, so that no single seed guards it.
fn assert_runs_pass(first_seed: u64, seed_interval: u64, seed_count: u64) {
    let seeds = (0..seed_count).map(|index| first_seed + index * seed_interval);
    let report = run_campaign(seeds, MAX_THREAD_COUNT, 1, |_, _| {});
    assert!(report.failures.is_empty(), "{:?}", report.failures);
}

/// The first tenth of each of the next two tests.
#[test]
fn saturated_leader_and_leader_in_a_slow_region_keep_their_shards_in_800_runs() {
    assert_runs_pass(1_049_111, 160, 800);
    assert_runs_pass(1_089_367, 160, 800);
}

#[test]
#[ignore = "the 8,000 runs take over 15 CPU minutes"]
fn leader_that_its_own_load_saturates_keeps_its_shards() {
    assert_runs_pass(1_049_111, 160, 8_000);
}

#[test]
#[ignore = "the 8,000 runs take over 15 CPU minutes"]
fn leader_in_a_slow_region_keeps_its_shards() {
    assert_runs_pass(1_089_367, 160, 8_000);
}

#[test]
#[ignore = "each of the 60,000 runs takes a second"]
fn placement_settles_with_loads_near_the_hot_threshold() {
    assert_runs_pass(1_109_791, 32, 60_000);
}

#[test]
#[ignore = "each of the 300 runs takes seconds"]
fn region_fills_and_empties_under_faults() {
    assert_runs_pass(78, 128, 300);
}
