//! The horizon of a database: the time before which a UUIDv7 without a record is never executed.

use kuroshio_proto::{DatabaseId, RequestId};

use super::Sequencer;
use kuroshio_state::maintenance_times::compute_trim_margin_ms;

impl Sequencer {
    pub(super) fn raise_horizon(&mut self, horizon_ms: u64) {
        self.header.horizon_ms = self.header.horizon_ms.max(horizon_ms);
    }

    /// Keeps the horizon one retention behind `now_ms`, in small steps only. A large step may be an error of the clocks,
    /// after whose correction the horizon would exclude every new id. It then passes only ids that are trimmed or refused.
    pub(super) fn advance_horizon(&mut self, database: DatabaseId, now_ms: u64) {
        let retention_ms = self.header.settings.request_retention_ms;
        let horizon_ms = now_ms.saturating_sub(retention_ms);
        // Nodes test their clocks against the horizon of a system database, so that needs one from the start.
        let is_first_system_horizon =
            database.is_system() && self.header.is_active() && self.header.horizon_ms == 0;
        if is_first_system_horizon
            || horizon_ms <= self.header.horizon_ms + compute_trim_margin_ms(retention_ms)
        {
            self.raise_horizon(horizon_ms);
        }
    }

    /// Raises the horizon past `request_id` if it is older than the retention. Returns whether it is behind the horizon.
    pub(super) fn expire_request_id(&mut self, request_id: &RequestId, now_ms: u64) -> bool {
        self.raise_horizon(self.header.find_expiring_horizon_ms(request_id, now_ms).unwrap_or(0));
        self.header.is_behind_horizon(request_id)
    }
}
