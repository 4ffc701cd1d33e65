//! Keeps the databases of a failed region from taking all of `max_pending_call_count`.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_proto::{Unknown, UnknownReason};

/// Stalled databases leave 1/4 of the limit to the others.
const RESERVE_DIVISOR: usize = 4;
/// The table starts again at this size.
const MAX_DATABASE_COUNT: usize = 100_000;

/// The databases that have answered nothing since one of their calls was found older than the attempt timeout.
#[derive(Default)]
pub(super) struct StalledDatabases {
    /// The deadline of the latest such call.
    deadlines_ms: HashMap<Arc<str>, u64>,
}

impl StalledDatabases {
    pub fn record_overdue_call(&mut self, database: &Arc<str>, deadline_ms: u64) {
        if self.deadlines_ms.len() >= MAX_DATABASE_COUNT {
            self.deadlines_ms.clear();
        }
        self.deadlines_ms.insert(database.clone(), deadline_ms);
    }

    pub fn record_answer(&mut self, database: &str) {
        if !self.deadlines_ms.is_empty() {
            self.deadlines_ms.remove(database);
        }
    }

    /// Refuses a new call to a stalled `database` if only the reserve of `max_count` is left beside `pending_count` calls.
    pub fn admit_call(
        &self,
        now_ms: u64,
        database: &str,
        pending_count: usize,
        max_count: usize,
    ) -> Result<(), Unknown> {
        if pending_count < max_count - max_count / RESERVE_DIVISOR
            || self.deadlines_ms.get(database).is_none_or(|&deadline_ms| deadline_ms <= now_ms)
        {
            return Ok(());
        }
        let message = format!(
            "database `{database}` is stalled, and the client has {pending_count} of its max_pending_call_count of {max_count}"
        );
        Err(Unknown::new(UnknownReason::Overloaded, message))
    }
}
