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
