//! Scans a database into snapshot objects, one per page, in no particular order.
//!
//! The pages of one range are sequential round trips. So while there are idle scanners, a scanner splits the rest
//! of its range halfway between its next and its last key. That needs no knowledge of the key distribution.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, bail};
use kuroshio_progress::ProgressBar;
use kuroshio_proto::limits::{MAX_BOUND_BYTES, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::transfer::{REQUEST_KEY_RANGE, parse_request_key};
use kuroshio_proto::{FeedEvent, Key, KeyRange, RangeRead, ReadRequest};
use object_store::PutMode;
use tokio::task::JoinSet;

use crate::object::ObjectDirectory;
use crate::{Connection, ObjectSeries, Point};

/// Each holds one page of at most 4 MiB.
const MAX_SCANNER_COUNT: usize = 8;
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Scan {
    connection: Connection,
    directory: ObjectDirectory,
    start: Point,
    next_index: AtomicU64,
}

struct ScannedPage {
    point: Point,
    /// `None` if the page is empty and was not stored.
    size_bytes: Option<u64>,
    remainder: Option<KeyRange>,
    /// The last key of the range, if it was requested.
    last_key: Option<Key>,
    /// That of a page of request ids, or 0.
    horizon_ms: u64,
}

#[derive(Default)]
pub(crate) struct Snapshot {
    pub series: ObjectSeries,
    /// The points of the pages, except that of the start.
    pub points: BTreeSet<Point>,
    /// See [`crate::Manifest::snapshot_horizon_ms`].
    pub horizon_ms: u64,
}

/// Stores every key and exported request id as of `start` or later.
pub(crate) async fn write_snapshot(
    connection: Connection,
    directory: ObjectDirectory,
    start: Point,
    progress: ProgressBar,
) -> Result<Snapshot> {
    let scan = Arc::new(Scan { connection, directory, start, next_index: AtomicU64::new(0) });
    let mut snapshot = Snapshot::default();
    let mut scanners = JoinSet::new();
    for range in [KeyRange::from_prefix(&Key::default()), REQUEST_KEY_RANGE] {
        scanners.spawn(scan.clone().copy_page(range));
    }
    while let Some(result) = scanners.join_next().await {
        let page = result??;
        snapshot.horizon_ms = snapshot.horizon_ms.max(page.horizon_ms);
        snapshot.points.extend((page.point != start).then_some(page.point));
        if let Some(size_bytes) = page.size_bytes {
            snapshot.series.add_object(size_bytes);
            progress.inc(size_bytes);
        }
        let Some(mut range) = page.remainder else { continue };
        if scanners.len() + 2 <= MAX_SCANNER_COUNT
            && let Some(middle) = page.last_key.and_then(|last_key| find_middle_key(&range.start, &last_key))
        {
            let end = std::mem::replace(&mut range.end, middle.clone());
            scanners.spawn(scan.clone().copy_page(KeyRange { start: middle, end }));
        }
        scanners.spawn(scan.clone().copy_page(range));
    }
    Ok(snapshot)
}

/// Fails unless each of `points` is that of an event in `feed`. Otherwise a page has commits that the source has lost.
pub(crate) async fn validate_page_points(
    directory: &ObjectDirectory,
    feed: ObjectSeries,
    mut points: BTreeSet<Point>,
) -> Result<()> {
    let mut indexes = 0..feed.object_count;
    while let Some(&Point { sequence, time_ms }) = points.first() {
        let Some(index) = indexes.next() else {
            bail!(
                "the source has lost commits during the scan: it lacks the event {sequence} with time_ms {time_ms}; run \
                 the command again"
            )
        };
        for event in directory.read_object::<FeedEvent>(index).await?.elements {
            points.remove(&Point::from(&event));
        }
    }
    Ok(())
}

impl Scan {
    async fn copy_page(self: Arc<Self>, range: KeyRange) -> Result<ScannedPage> {
        let page_read = RangeRead { range, limit: MAX_READ_ENTRY_COUNT, reverse: false, count_only: false };
        let mut request = ReadRequest { ranges: vec![page_read.clone()], ..ReadRequest::default() };
        let has_request_ids = parse_request_key(&page_read.range.start).is_some();
        if !has_request_ids {
            request.ranges.push(RangeRead { limit: 1, reverse: true, count_only: true, ..page_read });
        }
        let mut response = self.connection.send_read(&request).await?;
        // Request ids are read from the applied state.
        while response.sequence < self.start.sequence {
            tokio::time::sleep(APPLY_POLL_INTERVAL).await;
            response = self.connection.send_read(&request).await?;
        }
        let page = response.ranges.remove(0);
        let mut size_bytes = None;
        if !page.entries.is_empty() {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            size_bytes = self.directory.write_object(index, page.entries, None, PutMode::Overwrite).await?;
        }
        Ok(ScannedPage {
            point: Point { sequence: response.sequence, time_ms: response.time_ms },
            size_bytes,
            remainder: page.remainder,
            horizon_ms: if has_request_ids { u128::from_be_bytes(page.token.digest).try_into()? } else { 0 },
            last_key: response.ranges.pop().and_then(|result| Some(result.remainder?.end)),
        })
    }
}

/// Returns a key in `low < key <= high` near their mean as fractions in base 256, if it finds one.
fn find_middle_key(low: &Key, high: &Key) -> Option<Key> {
    let prefix_length = low.iter().zip(high.iter()).take_while(|(first, second)| first == second).count();
    let read_digits = |key: &Key| {
        let digits = key[prefix_length..].iter().copied().chain(std::iter::repeat(0)).take(8);
        digits.fold(0, |number, digit| number << 8 | u64::from(digit))
    };
    let digits = read_digits(low).midpoint(read_digits(high)).to_be_bytes();
    let middle = Key([&low[..prefix_length], &digits].concat().into());
    (*low < middle && middle <= *high && middle.len() <= MAX_BOUND_BYTES).then_some(middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn middle_key_lies_between_its_bounds() {
        let find_middle = |low: &[u8], high: &[u8]| {
            find_middle_key(&Key(low.to_vec().into()), &Key(high.to_vec().into())).map(|key| key.to_vec())
        };
        assert_eq!(find_middle(b"user1", b"user9").unwrap(), b"user5\0\0\0\0\0\0\0");
        assert_eq!(find_middle(b"a", b"b").unwrap(), b"a\x80\0\0\0\0\0\0");
        assert_eq!(find_middle(b"a", b"a"), None);
        assert_eq!(find_middle(b"b", b"a"), None);
        let long_prefix = [7; MAX_BOUND_BYTES - 2];
        assert_eq!(find_middle(&long_prefix, &[&long_prefix[..], b"z"].concat()), None);
    }
}
