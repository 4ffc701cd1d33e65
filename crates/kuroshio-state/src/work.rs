//! Counts the work of the event loop, so that a turn ends without a clock.
//!
//! Work is an estimate in nanoseconds of one core. It follows the stored rows and bytes that a request processes, whatever its
//! outcome. A *step*, such as the evaluation of a bundle, cannot be divided. A *slice* is the steps that one stage of a database
//! performs in one visit, and it ends with the step that spends it.

/// The work of a small bundle, a query or an access to a key, without their bytes.
pub const OPERATION_NS: u64 = 250;
/// The work of a row of a range, which also changes ordered indexes, without its key.
pub const RANGE_ROW_NS: u64 = 4 * OPERATION_NS;
/// The work above which an evaluation is rejected. The other limits keep a bundle below it, unless its range operations
/// pass its own writes hundreds of times.
pub const MAX_BUNDLE_WORK_NS: u64 = 250_000_000;

/// Returns the work of copying or encoding `size_bytes`.
pub fn estimate_copy_ns(size_bytes: usize) -> u64 {
    size_bytes as u64 / 4
}

/// The work of one visit of a database.
#[derive(Default)]
pub struct WorkMeter {
    slice_ns: u64,
    /// A larger step is deferred to a visit that permits it.
    pub max_step_ns: u64,
    pub spent_ns: u64,
    /// The value of `spent_ns` at which the current slice ends.
    slice_end_ns: u64,
    /// The largest step that was performed or deferred.
    pub largest_step_ns: u64,
}

impl WorkMeter {
    pub fn new(slice_ns: u64, max_step_ns: u64) -> Self {
        Self { slice_ns: slice_ns.max(1), max_step_ns, spent_ns: OPERATION_NS, ..Self::default() }
    }

    pub fn start_slice(&mut self) {
        self.slice_end_ns = self.spent_ns + self.slice_ns;
    }

    pub fn is_slice_spent(&self) -> bool {
        self.spent_ns >= self.slice_end_ns
    }

    pub fn charge_work(&mut self, work_ns: u64) {
        self.spent_ns += work_ns;
    }

    /// Returns whether this visit permits a step of `work_ns`, and otherwise ends the slice. It charges nothing.
    pub fn admit_step(&mut self, work_ns: u64) -> bool {
        self.largest_step_ns = self.largest_step_ns.max(work_ns);
        if work_ns > self.max_step_ns {
            self.slice_end_ns = 0;
        }
        work_ns <= self.max_step_ns
    }
}
