//! Tells the Linux scheduler which threads a commit waits for. A thread with a shorter time slice preempts one
//! with a longer slice when it wakes, and gets no larger share of the CPU, so this needs no privilege and
//! starves nothing. Kernels before 6.12 ignore the slice.

/// The class of a thread. New threads inherit it.
#[derive(Clone, Copy)]
pub(crate) enum ThreadClass {
    /// Log writers, which run for microseconds between waits for the disk.
    Log,
    /// Event loops and evaluators.
    Latency,
    /// Apply, flush, compaction and snapshots.
    Throughput,
    /// The writers of history segments, at the priority of RocksDB's flushes.
    Maintenance,
    /// Applies with slack, and the reads of a database that uses much CPU. Eight of these threads have the weight of one other.
    Demoted,
}

pub(crate) fn set_thread_class(class: ThreadClass) {
    let (policy, slice_ns) = match class {
        ThreadClass::Log => (libc::SCHED_OTHER, 100_000),
        ThreadClass::Latency => (libc::SCHED_OTHER, 500_000),
        ThreadClass::Throughput | ThreadClass::Maintenance | ThreadClass::Demoted => {
            (libc::SCHED_BATCH, 3_000_000)
        }
    };
    let nice_increment = match class {
        ThreadClass::Log | ThreadClass::Latency | ThreadClass::Throughput => 0,
        ThreadClass::Maintenance => 5,
        ThreadClass::Demoted => 10,
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        // The base is that of the main thread, because a demoted thread may start another.
        sched_nice: rustix::process::getpriority_process(Some(rustix::process::getpid())).unwrap_or(0)
            + nice_increment,
        sched_priority: 0,
        sched_runtime: slice_ns,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` is valid for the call, and its `size` field is its size.
    if unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } != 0 {
        tracing::debug!(error = %std::io::Error::last_os_error(), "cannot set the time slice");
    }
}
