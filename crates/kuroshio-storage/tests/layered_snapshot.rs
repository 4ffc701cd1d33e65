//! Compares a `LayeredSnapshot` with an ordered map.

use std::cell::Cell;
use std::ops::ControlFlow;

use bytes::Bytes;
use kuroshio_storage::*;
use proptest::collection::btree_map;
use proptest::prelude::*;

/// A value is its own deadline, so most rows are expired.
const TIME_MS: u8 = 150;

/// Returns the first `limit` live rows, and continues after each interruption.
fn collect_live_rows(
    snapshot: &LayeredSnapshot,
    mut bounds: [Vec<u8>; 2],
    direction: Direction,
    mode: ReadMode,
    limit: usize,
) -> Result<Vec<(u8, u8)>, ReadError> {
    let mut rows = Vec::new();
    loop {
        let scan = LiveScan {
            start: &bounds[0],
            end: &bounds[1],
            direction,
            mode,
            time_ms: TIME_MS.into(),
            get_deadline_ms: |value| Some(value[0].into()),
            slice_count: 1,
            passed_row_count: &Cell::new(0),
        };
        let end = snapshot.scan_live_rows(scan, &mut |key, value| {
            rows.push((key[0], value[0]));
            if rows.len() == limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        match end {
            ScanEnd::Finished => return Ok(rows),
            ScanEnd::Interrupted(bound) => bounds[usize::from(direction == Direction::Reverse)] = bound,
        }
    }
}

proptest! {
    #[test]
    fn reads_equal_those_of_the_merged_rows(
        base_rows in proptest::option::weighted(0.8, btree_map(any::<u8>(), any::<u8>(), 0..200)),
        layer_rows in btree_map(any::<u8>(), any::<Option<u8>>(), 0..200),
        (start, end, is_reverse) in any::<(u8, u8, bool)>(),
        limit in 1..60_usize,
    ) {
        let scan_limits = ScanLimits { run_row_count: 1, slice_row_count: 1 };
        let store = MemoryStore::with_options(MemoryStoreOptions { scan_limits, ..Default::default() });
        let mut model = base_rows.clone().unwrap_or_default();
        let mut batch = WriteBatch::default();
        model.iter().for_each(|(&key, &value)| batch.put_key(Table::Data, &[key], &[value]));
        store.write_batch(&batch).unwrap();
        let mut layer = RowLayer::default();
        for (key, value) in layer_rows {
            layer.insert_row(&[key], value.map(|value| Bytes::from(vec![value])));
            model.remove(&key);
            model.extend(value.map(|value| (key, value)));
        }
        let snapshot = LayeredSnapshot { layer: layer.clone(), base: base_rows.map(|_| store.take_snapshot()) };
        for key in 0..=u8::MAX {
            layer.remove_row(&[key]);
            let expected = Ok(model.get(&key).map(|&value| Bytes::from(vec![value])));
            prop_assert_eq!(&snapshot.get_value(Table::Data, &[key], ReadMode::Blocking), &expected);
            prop_assert_eq!(&snapshot.advance_lookup(&[key], LookupStep::Start), &expected);
            prop_assert_eq!(snapshot.get_value(Table::Metadata, &[key], ReadMode::Blocking), Ok(None));
        }

        let mut expected: Vec<_> = model.into_iter().filter(|(key, _)| (start..end).contains(key)).collect();
        let direction = if is_reverse { Direction::Reverse } else { Direction::Forward };
        if is_reverse {
            expected.reverse();
        }
        let mut rows = Vec::new();
        snapshot.scan_range(Table::Data, &[start], &[end], direction, ReadMode::Blocking, &mut |key, value| {
            rows.push((key[0], value[0]));
            ControlFlow::Continue(())
        })?;
        prop_assert_eq!(&rows, &expected);
        expected.retain(|&(_, deadline_ms)| deadline_ms > TIME_MS);
        expected.truncate(limit);
        let rows = collect_live_rows(&snapshot, [vec![start], vec![end]], direction, ReadMode::Blocking, limit);
        prop_assert_eq!(rows, Ok(expected));
    }
}

#[test]
fn only_a_blocking_scan_passes_many_deletions() {
    let mut layer = RowLayer::default();
    for index in 0..5000_u16 {
        layer.insert_row(&index.to_be_bytes(), None);
    }
    layer.insert_row(&[200], Some(Bytes::from_static(&[255])));
    let snapshot = LayeredSnapshot { layer, base: None };
    let collect_rows = |mode| collect_live_rows(&snapshot, [vec![], vec![255]], Direction::Forward, mode, 1);
    assert_eq!(collect_rows(ReadMode::CachedOnly), Err(ReadError::NotCached));
    assert_eq!(collect_rows(ReadMode::Blocking), Ok(vec![(200, 255)]));
}
