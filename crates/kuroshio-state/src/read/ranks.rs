//! Answers the queries of ranked sets in a read.
//!
//! A query does not know its keys in advance, so the leader cannot copy their unapplied rows for a job. It answers from its
//! overlay instead. If that lacks rows, a task loads them into the overlay, and the read starts again.

use std::ops::ControlFlow;

use foldhash::HashMap;
use kuroshio_proto::limits::READ_PAGE_BYTES;
use kuroshio_proto::rank_tree::{DamagedSet, RankTree, build_root_key, build_row_ranges};
use kuroshio_proto::{Key, RankRead, RankResult, Value};
use kuroshio_storage::{Direction, ReadError};

use super::{LoadTicket, MAX_CONCURRENT_RANK_COUNT, ScanAllowance, UnappliedRows};
use crate::format::layout::{StoreView, ignore_missing_base};
use crate::format::purge::PurgeSet;
use crate::format::row::Row;

/// The point reads of a rank among millions of members.
const DESCENT_READ_COUNT: usize = 8;
const TYPICAL_LEAF_MEMBER_COUNT: usize = 12;

pub(super) fn estimate_read_count(read: &RankRead) -> usize {
    let member_count = read.count_max_members();
    DESCENT_READ_COUNT + member_count + member_count / TYPICAL_LEAF_MEMBER_COUNT
}

enum QueryError {
    Read(ReadError),
    DamagedSet,
}

impl From<DamagedSet> for QueryError {
    fn from(_: DamagedSet) -> Self {
        Self::DamagedSet
    }
}

pub(super) type QueryResult = Result<RankResult, DamagedSet>;

/// The commit time and the purges that decide which rows a state has.
#[derive(Clone, Copy)]
pub(super) struct RankReader<'a> {
    pub time_ms: u64,
    pub purges: &'a PurgeSet,
}

impl RankReader<'_> {
    fn get_live_value(self, key: &[u8], row: Option<&Row>) -> Option<Value> {
        row.filter(|row| row.is_live_at(self.time_ms) && !self.purges.contains_row(key, row))?
            .get_value()
            .cloned()
    }

    pub fn read_snapshot(self, read: &RankRead, view: StoreView<'_>) -> Result<QueryResult, ReadError> {
        execute_query(read, |key| Ok(self.get_live_value(key, Row::load_record(view, key)?.as_ref())))
    }

    /// Returns whether the set under `prefix` has lost its tree in `view`, which no point read can tell from an empty set.
    /// It returns `false` if `allowance` ends first.
    pub fn has_members_without_root(
        self,
        prefix: &Key,
        view: StoreView<'_>,
        allowance: &ScanAllowance<'_>,
    ) -> Result<bool, ReadError> {
        let root_key = build_root_key(prefix);
        if self.get_live_value(&root_key, Row::load_record(view, &root_key)?.as_ref()).is_some() {
            return Ok(false);
        }
        let ([member_range, _], mut has_member) = (build_row_ranges(prefix), false);
        view.scan_live_rows(&member_range, Direction::Forward, allowance, |key, record| {
            has_member = self.get_live_value(key, Some(&Row::decode_record(record)?)).is_some();
            Ok(if has_member { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(has_member)
    }

    /// Answers `reads` from the versions of `overlay` at `sequence`, or prepares the load of the rows that it lacks.
    pub fn read_overlay(
        self,
        reads: &[RankRead],
        overlay: &impl UnappliedRows,
        sequence: u64,
    ) -> CapturedRanks {
        let read_query = |read| {
            execute_query(read, |key| {
                Ok(self.get_live_value(
                    key,
                    overlay.get_committed_row(key, sequence).ok_or(ReadError::NotCached)?,
                ))
            })
        };
        if let Ok(results) = reads.iter().map(read_query).collect() {
            return CapturedRanks::Results(results);
        }
        let mut known_values = HashMap::default();
        for read in reads {
            let _ = execute_query(read, |key| {
                let value = self.get_live_value(
                    key,
                    overlay.get_committed_row(key, sequence).ok_or(ReadError::NotCached)?,
                );
                if !known_values.contains_key(key) {
                    known_values.insert(Key::copy_from_slice(key), value.clone());
                }
                Ok(value)
            });
        }
        let ticket = overlay.start_load();
        CapturedRanks::Load(Box::new(RankLoad {
            ticket,
            known_values,
            loaded_rows: Vec::new(),
            loaded_bytes: 0,
        }))
    }

    /// Follows `reads` through the known values, and beyond them through `view`. That may mix two states, so only the loaded
    /// rows are kept. The first of each query is one that it needs, and the others nearly always are.
    pub fn load_rows(
        self,
        reads: &[RankRead],
        load: &mut RankLoad,
        view: StoreView<'_>,
    ) -> Result<(), ReadError> {
        let mut waiting_count = 0;
        for read in reads {
            let result = execute_query(read, |key| {
                if load.loaded_bytes > READ_PAGE_BYTES {
                    return Ok(None);
                }
                if let Some(value) = load.known_values.get(key) {
                    return Ok(value.clone());
                }
                let (key, row) = (Key::copy_from_slice(key), Row::load_record(view, key)?);
                let value = self.get_live_value(&key, row.as_ref());
                load.loaded_bytes += key.len() + row.as_ref().map_or(0, Row::get_value_bytes);
                load.known_values.insert(key.clone(), value.clone());
                load.loaded_rows.push((key, row));
                Ok(value)
            });
            waiting_count += usize::from(matches!(result, Err(ReadError::NeedsBase)));
            ignore_missing_base(result)?;
            if waiting_count == MAX_CONCURRENT_RANK_COUNT {
                break;
            }
        }
        if waiting_count == 0 { Ok(()) } else { Err(ReadError::NeedsBase) }
    }
}

fn execute_query(
    read: &RankRead,
    mut get_value: impl FnMut(&[u8]) -> Result<Option<Value>, ReadError>,
) -> Result<QueryResult, ReadError> {
    match RankTree::new(&read.prefix, |key| get_value(key).map_err(QueryError::Read))
        .read_selection(&read.selector)
    {
        Ok(result) => Ok(Ok(result)),
        Err(QueryError::DamagedSet) => Ok(Err(DamagedSet)),
        Err(QueryError::Read(error)) => Err(error),
    }
}

/// The source of the results of a read's queries.
pub(super) enum CapturedRanks {
    Snapshot,
    Results(Vec<QueryResult>),
    /// The attempt has no result.
    Load(Box<RankLoad>),
}

/// The stored rows that the overlay lacks for a read.
pub struct RankLoad {
    ticket: LoadTicket,
    known_values: HashMap<Key, Option<Value>>,
    loaded_rows: Vec<(Key, Option<Row>)>,
    loaded_bytes: usize,
}

impl RankLoad {
    pub fn insert_rows(self, overlay: &mut impl UnappliedRows) {
        overlay.cache_loaded_rows(self.ticket, self.loaded_rows);
    }
}
