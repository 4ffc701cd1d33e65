//! Tells the router how much of a token's shares is free, so that requests to silent shards do not fill them.

use kuroshio_budget::{ByteBudget, compute_share_index};
use kuroshio_routing::CallerMemory;

use super::body::REQUEST_OVERHEAD_BYTES;
use super::{Service, Session};

/// One part in this many of each budget is not reported as free. The router underestimates a request whose text or decoded
/// form is larger than its operation.
const HEADROOM_DIVISOR: usize = 32;

impl Service {
    /// Returns the memory of the token with `share_index`, for requests that hold `overhead_bytes` besides their operation.
    pub(super) fn measure_share_memory(
        &self,
        share_index: Option<usize>,
        overhead_bytes: usize,
        exceeds_connection_share: bool,
    ) -> CallerMemory {
        if exceeds_connection_share {
            return CallerMemory { overhead_bytes, free_bytes: 0, free_request_count: 0 };
        }
        let get_free_bytes = |budget: &ByteBudget| {
            budget.get_free_bytes(share_index).saturating_sub(budget.get_max_bytes() / HEADROOM_DIVISOR)
        };
        CallerMemory {
            overhead_bytes,
            free_bytes: get_free_bytes(&self.budget),
            // One unanswered call also keeps a whole batch open.
            free_request_count: get_free_bytes(&self.open_requests) / REQUEST_OVERHEAD_BYTES,
        }
    }

    /// Like [`Self::measure_share_memory`], for the token of `session`.
    pub(super) fn measure_session_memory(&self, session: &Session, overhead_bytes: usize) -> CallerMemory {
        let share_index = self.identify_holder(&session.grant).map(compute_share_index);
        self.measure_share_memory(share_index, overhead_bytes, session.exceeds_connection_share)
    }
}
