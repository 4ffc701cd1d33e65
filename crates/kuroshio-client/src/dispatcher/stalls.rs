//! Keeps the databases of a failed region from taking all of `max_pending_call_count`.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_proto::{Unknown, UnknownReason};

use super::call::Call;

/// Stalled databases leave 1/4 of the limit to the others.
const RESERVE_DIVISOR: usize = 4;
/// The table starts again at this size.
const MAX_DATABASE_COUNT: usize = 100_000;

/// The databases that have answered nothing since one of their calls was found older than the attempt timeout.
#[derive(Default)]
pub(super) struct StalledDatabases {
    /// The tag of the latest such call.
    overdue_tags: HashMap<Arc<str>, u64>,
}

impl StalledDatabases {
    pub fn record_overdue_call(&mut self, database: &Arc<str>, tag: u64) {
        if self.overdue_tags.len() >= MAX_DATABASE_COUNT {
            self.overdue_tags.clear();
        }
        self.overdue_tags.insert(database.clone(), tag);
    }

    pub fn record_answer(&mut self, database: &str) {
        if !self.overdue_tags.is_empty() {
            self.overdue_tags.remove(database);
        }
    }

    /// Refuses a new call to a stalled `database` if only the reserve of `max_count` is left beside the pending `calls`.
    /// Only an answer ends a stall, so a database whose overdue call has ended or was dropped is not refused.
    pub fn admit_call(
        &self,
        database: &str,
        calls: &HashMap<u64, Call>,
        max_count: usize,
    ) -> Result<(), Unknown> {
        let pending_count = calls.len();
        if pending_count < max_count - max_count / RESERVE_DIVISOR
            || self
                .overdue_tags
                .get(database)
                .and_then(|tag| calls.get(tag))
                .is_none_or(|call| call.sender.is_closed())
        {
            return Ok(());
        }
        let message = format!(
            "database `{database}` is stalled, and the client has {pending_count} of its max_pending_call_count of {max_count}"
        );
        Err(Unknown::new(UnknownReason::Overloaded, message))
    }
}
