//! CPU starvation by affinity masks.

use std::process::Command;

/// Runs `taskset` with `flags` to restrict `id` to the last `core_count` cores that the test may use.
fn set_affinity(flags: &str, id: &str, core_count: usize) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    let cores = list.trim().split(',').flat_map(|range| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        first.parse::<u32>().unwrap()..=last.parse().unwrap()
    });
    let cores = Vec::from_iter(cores.rev().take(core_count).map(|core| core.to_string())).join(",");
    // It fails if one of the threads ends meanwhile.
    let run_taskset = || Command::new("taskset").args([flags, &cores, id]).output().unwrap().status.success();
    assert!((0..10).any(|_| run_taskset()), "taskset {flags} {cores} {id} failed");
}

/// Restricts one thread to one core, which is the same in each call.
pub fn pin_thread(thread_id: &str) {
    set_affinity("-cp", thread_id, 1);
}

/// Restricts all threads of a process to `core_count` cores.
pub fn pin_process(pid: u32, core_count: usize) {
    set_affinity("-acp", &pid.to_string(), core_count);
}
