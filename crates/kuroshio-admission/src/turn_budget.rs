//! Bounds the requests of one turn of an event loop, so that a backlog does not delay acknowledgments, heartbeats and replies.
//!
//! Costs are estimates for a core of nominal speed. On a much slower one, a full turn would outlast the timeouts of all its
//! requests, so the measured durations scale the budget.
//!
//! The other tasks of a busy loop read all their input in each pass. With a fixed budget, a shard's throughput would therefore
//! fall as the passes get longer, so a backlog may also use a fraction of the time between two turns.

const NOMINAL_COST_US: u64 = 1000;
/// The time between two turns, divided by this, replaces the nominal budget if it is larger, up to `MAX_COST_US`.
const WAIT_DIVISOR: u64 = 4;
const MAX_COST_US: u64 = 4000;
/// A smaller turn would consist mostly of its fixed costs.
const MIN_COST_US: u64 = 32;
/// A turn may take `WAIT_DIVISOR` times the time since the previous one, within these bounds. A longer turn lowers the budget, and one that
/// takes less than half doubles it. A commit needs several turns, so long ones would delay the databases without a backlog.
const MIN_DURATION_US: u64 = 15_000;
const MAX_DURATION_US: u64 = 100_000;

/// See the module documentation.
#[derive(Default)]
pub struct TurnBudget {
    /// `None` without measurements. With them it starts at the minimum, because the speed of the core is unknown.
    max_cost_us: Option<u64>,
    cost_us: u64,
    previous_cost_us: u64,
    previous_end_us: u64,
}

impl TurnBudget {
    /// Adds a request to the current turn.
    pub fn charge_cost(&mut self, cost_us: u32) {
        self.cost_us += u64::from(cost_us);
    }

    /// Returns whether the current turn takes no further request.
    pub fn is_spent(&self) -> bool {
        self.cost_us >= self.max_cost_us.unwrap_or(NOMINAL_COST_US)
    }

    /// Returns whether the current turn has used half of the budget.
    pub fn is_half_spent(&self) -> bool {
        self.cost_us >= self.max_cost_us.unwrap_or(NOMINAL_COST_US) / 2
    }

    /// Starts the next turn.
    pub fn finish_turn(&mut self) {
        self.previous_cost_us = std::mem::take(&mut self.cost_us);
    }

    /// Records that the finished turn began at `start_us` and took `duration_us`.
    pub fn record_duration(&mut self, start_us: u64, duration_us: u64) {
        let wait_us =
            start_us.saturating_sub(std::mem::replace(&mut self.previous_end_us, start_us + duration_us));
        let max_cost_us = self.max_cost_us.get_or_insert(MIN_COST_US);
        let max_duration_us = (WAIT_DIVISOR * wait_us).clamp(MIN_DURATION_US, MAX_DURATION_US);
        if duration_us > max_duration_us && self.previous_cost_us >= MIN_COST_US {
            let scaled_cost_us = self.previous_cost_us * max_duration_us / duration_us;
            *max_cost_us = scaled_cost_us.clamp(MIN_COST_US, *max_cost_us);
        } else if duration_us < max_duration_us / 2 {
            *max_cost_us = (2 * self.previous_cost_us).max(*max_cost_us);
        }
        *max_cost_us = (wait_us / WAIT_DIVISOR).clamp(NOMINAL_COST_US, MAX_COST_US).min(*max_cost_us);
    }
}
