//! Answers a query of a ranked set from a snapshot. It descends the levels of [`crate::format::ranked_set`], and sums about 32
//! counts in each.

use std::ops::ControlFlow;

use foldhash::HashMap;
use kuroshio_proto::{Key, Member, RankRead, RankResult, RankSelector, Standing, Value};
use kuroshio_storage::{Direction, ReadError};

use crate::format::layout::{ScanAllowance, StoreView};
use crate::format::purge::PurgeSet;
use crate::format::ranked_set::{
    Level, Position, TOP_LEVEL, build_member_key, decode_leaf_member, decode_member_count,
};
use crate::format::row::Row;

/// The rows that a typical descent visits.
pub(super) const DESCENT_ROW_COUNT: usize = 128;
/// The rows that one query visits. An intact set of a billion members needs a tenth of it for the longest list.
const MAX_ROW_COUNT: usize = 120_000;

pub(super) enum RankError {
    Read(ReadError),
    /// Other mutations have written or removed some of the set's rows.
    DamagedSet,
}

impl From<ReadError> for RankError {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

/// Answers the queries of one slice of a read.
pub(super) struct RankReader<'a> {
    view: StoreView<'a>,
    time_ms: u64,
    purges: &'a PurgeSet,
    /// The rows that the latest query scanned.
    pub row_count: usize,
    /// The suffixes and counts that earlier descents scanned, by the start of their scan. Descents share the upper levels,
    /// whose rows are the slowest to scan, because the store passes their many old versions.
    scanned_counts: HashMap<Key, Vec<(Vec<u8>, u64)>>,
}

/// A row of a level, as a descent visits it.
struct RankRow<'a> {
    level: u8,
    suffix: &'a [u8],
    value: Option<&'a Value>,
    /// The rank of the last member that the row counts.
    rank: u64,
}

impl<'a> RankReader<'a> {
    pub fn new(view: StoreView<'a>, time_ms: u64, purges: &'a PurgeSet) -> Self {
        Self { view, time_ms, purges, row_count: 0, scanned_counts: HashMap::default() }
    }

    pub fn read_selection(
        &mut self,
        RankRead { prefix, selector }: &RankRead,
    ) -> Result<RankResult, RankError> {
        self.row_count = 0;
        let (standing, ranks) = match selector {
            RankSelector::Member { member, around } => {
                let Some(standing) = self.find_standing(prefix, member)? else {
                    return Ok(RankResult::default());
                };
                let build_bounds =
                    |around: u64| (standing.rank.saturating_sub(around), standing.rank + around);
                (Some(standing), around.map(u64::from).map(build_bounds))
            }
            &RankSelector::Ranks { start_rank, limit } => {
                (None, Some((start_rank, start_rank.saturating_add(limit.into()).saturating_sub(1))))
            }
        };
        let members = ranks
            .map(|(first_rank, last_rank)| self.list_members(prefix, first_rank, last_rank))
            .transpose()?;
        Ok(RankResult { standing, members })
    }

    fn find_standing(&mut self, prefix: &Key, member: &Member) -> Result<Option<Standing>, RankError> {
        let key = build_member_key(prefix, member);
        let row = Row::load_record(self.view, &key)?.filter(|row| !self.purges.contains_row(&key, row));
        let Some(row) = row.filter(|row| row.is_live_at(self.time_ms)) else { return Ok(None) };
        let position = row.get_value().and_then(Position::from_value).ok_or(RankError::DamagedSet)?;
        let (suffix, mut rank) = (position.encode_suffix(), None);
        self.descend_levels(prefix, |row| {
            rank = row.suffix.starts_with(&suffix).then_some(row.rank).filter(|_| row.level == 0);
            row.suffix < &suffix[..]
        })?;
        Ok(Some(Standing { score: position.score, rank: rank.ok_or(RankError::DamagedSet)? }))
    }

    fn list_members(
        &mut self,
        prefix: &Key,
        first_rank: u64,
        last_rank: u64,
    ) -> Result<Vec<(Member, Standing)>, RankError> {
        let mut members = Vec::new();
        self.descend_levels(prefix, |RankRow { level, suffix, value, rank }| {
            if level > 0 || rank < first_rank {
                return rank < first_rank;
            }
            if let Some(&Value::Int(score)) = value {
                members.push(decode_leaf_member(suffix).map(|member| (member, Standing { score, rank })));
            }
            rank < last_rank
        })?;
        members.into_iter().collect::<Option<_>>().ok_or(RankError::DamagedSet)
    }

    /// In each level from the top, passes the rows for which `should_pass` holds, from the last row passed above.
    fn descend_levels(
        &mut self,
        prefix: &Key,
        mut should_pass: impl FnMut(RankRow<'_>) -> bool,
    ) -> Result<(), RankError> {
        let (mut passed_suffix, mut passed_rank) = (Vec::new(), 0);
        let allowance = ScanAllowance::new(self.time_ms, self.purges, 1);
        for level in (0..=TOP_LEVEL).rev() {
            let keys = Level::new(prefix, level);
            let mut range = keys.build_range((passed_rank > 0).then_some(&passed_suffix), None);
            let mut visit_row = |suffix: &[u8], count: u64, value: Option<&Value>| {
                if !should_pass(RankRow { level, suffix, value, rank: passed_rank + count }) {
                    return ControlFlow::Break(());
                }
                suffix.clone_into(&mut passed_suffix);
                passed_rank += count;
                ControlFlow::Continue(())
            };
            let counts = self.scanned_counts.entry(range.start.clone()).or_default();
            if counts.iter().try_for_each(|(suffix, count)| visit_row(suffix, *count, None)).is_break() {
                continue;
            }
            if let Some((suffix, _)) = counts.last() {
                range = keys.build_range(Some(suffix), None);
            }
            let mut is_damaged = false;
            let interrupted_end =
                self.view.scan_live_rows(&range, Direction::Forward, &allowance, |key, record| {
                    let (suffix, row) = (keys.get_suffix(key), Row::decode_record(record)?);
                    self.row_count += 1;
                    let count = decode_member_count(level, row.get_value());
                    let Some(count) = count.filter(|_| self.row_count <= MAX_ROW_COUNT) else {
                        is_damaged = true;
                        return Ok(ControlFlow::Break(()));
                    };
                    counts.extend((level > 1).then(|| (suffix.to_vec(), count as u64)));
                    Ok(visit_row(suffix, count as u64, row.get_value()))
                })?;
            if is_damaged || interrupted_end.is_some() {
                return Err(RankError::DamagedSet);
            }
        }
        Ok(())
    }
}
