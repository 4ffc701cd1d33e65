//! Remembers which deleted databases were unfinished restores or imports, so that a backup does not report them as lost.
//!
//! A tombstone shows that, but the next creation replaces it. The marks are counters, which no release copies or decodes.

use std::sync::Arc;

use kuroshio_proto::{Bundle, Check, Key, KeyRange, Mutation, RangeRead, ReadRequest, Unknown, Value};

use crate::catalog_client::{CatalogClient, Stored, build_response_type_error};
use crate::record::Table;
use crate::{DatabaseRecord, DatabaseState};

/// A backup takes the earlier ones for complete databases.
const MAX_COUNTED_LOAD_COUNT: u32 = 1000;

fn build_mark_key(record: &DatabaseRecord, incarnation: u64) -> Key {
    Table::IncompleteLoad
        .build_key([&record.route.database.0.to_be_bytes()[..], &incarnation.to_be_bytes()].concat())
}

impl CatalogClient {
    /// Marks the database of `stored` if that is the current tombstone of an unfinished load.
    pub(crate) async fn mark_incomplete_load(
        &self,
        stored: &Stored<Arc<DatabaseRecord>>,
    ) -> Result<(), Unknown> {
        let record = &stored.record;
        if !record.is_deleted_load() {
            return Ok(());
        }
        let check = Check::Versionstamp {
            key: Table::Database.build_key(&record.name),
            expected: Some(stored.versionstamp),
        };
        let key = build_mark_key(record, record.get_incarnation().0);
        let mutations = vec![Mutation::Set { key, value: Value::Int(1), expiry: None }];
        self.commit_bundle(Bundle { checks: vec![check], mutations }).await.map(drop)
    }

    /// Returns [`crate::DatabaseDeletion::incomplete_count`] for the name of `record`.
    pub(crate) async fn count_incomplete_loads(&self, record: &DatabaseRecord) -> Result<u64, Unknown> {
        let is_tombstone = record.state.get_confirmed_state() == DatabaseState::Deleted;
        if is_tombstone && record.settings.load_id.is_none() {
            return Ok(0);
        }
        let incarnation = record.get_incarnation().0;
        let range = KeyRange { start: build_mark_key(record, 0), end: build_mark_key(record, incarnation) };
        let ranges =
            vec![RangeRead { range, limit: MAX_COUNTED_LOAD_COUNT, reverse: true, count_only: false }];
        let mut response = self.read_catalog(ReadRequest { ranges, ..ReadRequest::default() }).await?;
        let entries = response.ranges.pop().ok_or_else(build_response_type_error)?.entries;
        let marks = entries.iter().zip((0..incarnation).rev());
        let mark_count =
            marks.take_while(|(entry, number)| entry.key == build_mark_key(record, *number)).count();
        Ok(mark_count as u64 + u64::from(is_tombstone))
    }
}
