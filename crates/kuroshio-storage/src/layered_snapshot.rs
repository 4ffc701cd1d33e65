//! A snapshot that consists of rows in memory, over an optional snapshot of the store.

use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use smallvec::SmallVec;

use crate::{
    Direction, LiveScan, LookupStep, ReadError, ReadMode, ScanEnd, ScanVisitor, StoreSnapshot, Table,
};

/// The deleted and expired rows of a layer that a `CachedOnly` scan passes at most.
const MAX_CACHED_PASS_COUNT: usize = 1024;

/// Most keys are inline, so that a search follows no pointer per comparison.
type LayerKey = SmallVec<[u8; 48]>;

/// Rows of [`Table::Data`], by their store keys. Cloning it takes constant time.
#[derive(Clone, Default)]
pub struct RowLayer {
    rows: OrdMap<LayerKey, Option<Bytes>>,
}

impl RowLayer {
    /// An upper bound on the memory of a row besides its key and its value.
    pub const ROW_OVERHEAD_BYTES: usize = 2 * size_of::<(LayerKey, Option<Bytes>)>();

    /// Sets the row at `key`, and returns its previous value. A `value` of `None` hides the row of the base.
    pub fn insert_row(&mut self, key: &[u8], value: Option<Bytes>) -> Option<Bytes> {
        self.rows.insert(LayerKey::from_slice(key), value).flatten()
    }

    /// Removes the row at `key` from the layer, and returns its value.
    pub fn remove_row(&mut self, key: &[u8]) -> Option<Bytes> {
        self.rows.remove(key).flatten()
    }

    fn iter_range<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
        direction: Direction,
    ) -> impl Iterator<Item = LayerRow<'a>> {
        let bounds = (Bound::Included(start), Bound::Excluded(end));
        let mut rows = (start < end).then(|| self.rows.range::<_, [u8]>(bounds));
        std::iter::from_fn(move || match direction {
            Direction::Forward => rows.as_mut()?.next(),
            Direction::Reverse => rows.as_mut()?.next_back(),
        })
        .map(|(key, value)| (&key[..], value.as_deref()))
    }
}

/// The state of `base` after the writes of `layer`. Without a base, it has no other row.
#[derive(Clone, Default)]
pub struct LayeredSnapshot {
    /// The rows that take precedence.
    pub layer: RowLayer,
    /// The source of all other rows, and of the other tables.
    pub base: Option<Arc<dyn StoreSnapshot>>,
}

/// A key, with its value unless the scan must skip it.
type LayerRow<'a> = (&'a [u8], Option<&'a [u8]>);

/// Inserts the rows of a layer into a scan of its base.
struct Merge<'a, 'b, I: Iterator> {
    rows: std::iter::Peekable<I>,
    direction: Direction,
    visitor: &'a mut ScanVisitor<'b>,
    remaining_pass_count: usize,
    /// Set once the visitor has broken, or `remaining_pass_count` is used.
    result: Option<Result<(), ReadError>>,
}

impl<'a, 'b, 'c, I: Iterator<Item = LayerRow<'c>>> Merge<'a, 'b, I> {
    fn new(rows: I, direction: Direction, mode: ReadMode, visitor: &'a mut ScanVisitor<'b>) -> Self {
        let remaining_pass_count =
            if mode == ReadMode::CachedOnly { MAX_CACHED_PASS_COUNT } else { usize::MAX };
        Self { rows: rows.peekable(), direction, visitor, remaining_pass_count, result: None }
    }

    fn visit_row(&mut self, key: &[u8], value: Option<&[u8]>) -> ControlFlow<()> {
        match value {
            Some(value) => (self.visitor)(key, value).map_break(|()| self.result = Some(Ok(()))),
            None if self.remaining_pass_count == 0 => {
                self.result = Some(Err(ReadError::NotCached));
                ControlFlow::Break(())
            }
            None => {
                self.remaining_pass_count -= 1;
                ControlFlow::Continue(())
            }
        }
    }

    fn visit_layer_rows(&mut self, is_reached: impl Fn(&[u8]) -> bool) -> ControlFlow<()> {
        while let Some((key, value)) = self.rows.next_if(|(key, _)| is_reached(key)) {
            self.visit_row(key, value)?;
        }
        ControlFlow::Continue(())
    }

    fn visit_base_row(&mut self, base_key: &[u8], base_value: &[u8]) -> ControlFlow<()> {
        let is_forward = self.direction == Direction::Forward;
        self.visit_layer_rows(|key| if is_forward { key < base_key } else { key > base_key })?;
        let value =
            self.rows.next_if(|(key, _)| *key == base_key).map_or(Some(base_value), |(_, value)| value);
        self.visit_row(base_key, value)
    }

    /// Visits the remaining rows of the part that the scan of the base has covered.
    fn finish_scan(mut self, base_end: ScanEnd) -> Result<ScanEnd, ReadError> {
        let is_forward = self.direction == Direction::Forward;
        if self.result.is_none() {
            let _ = self.visit_layer_rows(|key| match &base_end {
                ScanEnd::Finished => true,
                ScanEnd::Interrupted(bound) => (key < &bound[..]) == is_forward,
            });
        }
        self.result.map_or(Ok(base_end), |result| result.map(|()| ScanEnd::Finished))
    }
}

impl StoreSnapshot for LayeredSnapshot {
    fn get_value(&self, table: Table, key: &[u8], mode: ReadMode) -> Result<Option<Bytes>, ReadError> {
        if table == Table::Data
            && let Some(value) = self.layer.rows.get(key)
        {
            return Ok(value.clone());
        }
        self.base.as_ref().map_or(Ok(None), |base| base.get_value(table, key, mode))
    }

    fn advance_lookup(&self, key: &[u8], step: LookupStep) -> Result<Option<Bytes>, ReadError> {
        match (self.layer.rows.get(key), &self.base) {
            (None, Some(base)) => base.advance_lookup(key, step),
            (value, _) => Ok(value.cloned().flatten()),
        }
    }

    fn scan_range(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        direction: Direction,
        mode: ReadMode,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<(), ReadError> {
        let layer_end = if table == Table::Data { end } else { start };
        let mut merge =
            Merge::new(self.layer.iter_range(start, layer_end, direction), direction, mode, visitor);
        if let Some(base) = &self.base {
            base.scan_range(table, start, end, direction, mode, &mut |key, value| {
                merge.visit_base_row(key, value)
            })?;
        }
        merge.finish_scan(ScanEnd::Finished).map(drop)
    }

    fn scan_live_rows(
        &self,
        scan: LiveScan<'_>,
        visitor: &mut ScanVisitor<'_>,
    ) -> Result<ScanEnd, ReadError> {
        let is_live = |value: &&[u8]| {
            (scan.get_deadline_ms)(value).is_none_or(|deadline_ms| deadline_ms > scan.time_ms)
        };
        let rows = self.layer.iter_range(scan.start, scan.end, scan.direction);
        let rows = rows.map(|(key, value)| (key, value.filter(is_live)));
        let mut merge = Merge::new(rows, scan.direction, scan.mode, visitor);
        let base_end = match &self.base {
            Some(base) => base.scan_live_rows(scan, &mut |key, value| merge.visit_base_row(key, value))?,
            None => ScanEnd::Finished,
        };
        merge.finish_scan(base_end)
    }
}
