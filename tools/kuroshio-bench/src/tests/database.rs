//! A correct in-memory database on the checker's model, which shares no code with the verifier's.

use std::collections::HashMap;

use kuroshio_checker::SerialDatabase;
use kuroshio_proto::*;

use crate::history::get_unix_time;

pub const TERM: u16 = 7;
/// Far below the real page size, so that small tests page.
const PAGE_ENTRY_COUNT: usize = 30;

#[derive(Debug, Clone)]
pub struct MemoryDatabase {
    pub serial: SerialDatabase,
    pub outcomes: HashMap<RequestId, Outcome>,
    /// The commit time of the next sequence number.
    pub time_ms: u64,
}

impl Default for MemoryDatabase {
    fn default() -> Self {
        Self { serial: SerialDatabase::new(TERM), outcomes: HashMap::new(), time_ms: 0 }
    }
}

impl MemoryDatabase {
    pub fn get_sequence(&self) -> u64 {
        self.serial.get_sequence()
    }

    pub fn advance_time(&mut self) {
        self.time_ms = self.time_ms.max(get_unix_time().as_millis() as u64);
    }

    /// Removes, in a system bundle, the keys that expire within `early_ms` of the commit time.
    pub fn expire_keys(&mut self, early_ms: u64) {
        let is_expired =
            |entry: &&Entry| entry.expires_at_ms.is_some_and(|time| time <= self.time_ms + early_ms);
        let expired_entries = self.serial.model.entries.values().filter(is_expired);
        let keys: Vec<_> = expired_entries.map(|entry| entry.key.clone()).collect();
        if !keys.is_empty() {
            self.serial.remove_keys(keys, self.time_ms);
        }
    }

    pub fn apply_cancellation(&mut self) -> Outcome {
        self.advance_time();
        self.serial.execute_request(None, self.time_ms)
    }

    pub fn apply_bundle(&mut self, bundle: &Bundle) -> Outcome {
        self.serial.execute_request(Some(bundle), self.time_ms)
    }

    pub fn read_keys(&mut self, request: &ReadRequest) -> ReadResponse {
        self.serial.serve_read(request, Some(PAGE_ENTRY_COUNT))
    }
}
