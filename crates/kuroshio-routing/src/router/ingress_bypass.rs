//! Bypasses an ingress that sends messages, but no results of one shard. It may be partitioned from its own region.

use super::{Pending, Router, Target};

/// The unanswered transmissions of a request, and the time without a result from the shard's leader, after which the
/// ingress is bypassed. An ordinary failover ends earlier, and an overloaded leader still returns results.
const MIN_SEND_COUNT: u32 = 3;
const RESULT_TIMEOUT_US: u64 = 1_000_000;
const BYPASS_DURATION_US: u64 = 60_000_000;

impl<C> Router<C> {
    /// Bypasses the ingress of the unanswered request `token` if its shard is silent.
    pub(super) fn update_ingress_bypass(&mut self, now_us: u64, token: u64) {
        let Pending { ref request, target, send_count, deadline_us, .. } = self.pending[&token];
        let Target::Ingress(ingress) = target else { return };
        // A long poll is retransmitted while it waits for an event.
        let is_overdue =
            if request.wait_ms > 0 { deadline_us <= now_us } else { send_count >= MIN_SEND_COUNT };
        let state = self.shards.entry(request.route.shard).or_default();
        if is_overdue && state.last_relayed_result_us + RESULT_TIMEOUT_US <= now_us {
            let ingresses = &mut state.bypassed_ingresses;
            ingresses.retain(|&(other, _)| other != ingress);
            // One ingress remains, so that an outage of the shard does not connect every gateway to its members.
            if ingresses.len() + 1 >= self.config.ingress_count.max(2) {
                ingresses.remove(0);
            }
            ingresses.push((ingress, now_us + BYPASS_DURATION_US));
        }
    }
}
