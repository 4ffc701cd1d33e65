//! Scans a database into snapshot objects, one per page, in no particular order.
//!
//! The pages of one range are sequential round trips. So while there are idle scanners, a scanner splits the rest
//! of its range halfway between its next and its last key. That needs no knowledge of the key distribution.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use kuroshio_proto::limits::{MAX_BOUND_BYTES, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::transfer::{REQUEST_KEY_RANGE, parse_request_key};
use kuroshio_proto::{FeedPosition, Key, KeyRange, RangeRead, ReadRequest};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::chain::ChainId;
use crate::object::{ObjectDirectory, ObjectName};
use crate::stall::StallFlag;
use crate::{Connection, ObjectSeries};

/// Each holds one page of at most 4 MiB.
const MAX_SCANNER_COUNT: usize = 8;
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

struct Scan {
    connection: Connection,
    directory: ObjectDirectory,
    chain: ChainId,
    start_sequence: u64,
    page_permits: Arc<Semaphore>,
    stall_flag: StallFlag,
    next_index: AtomicU64,
}

struct ScannedPage {
    position: FeedPosition,
    /// `None` if the page is empty and was not stored.
    size_bytes: Option<u64>,
    remainder: Option<KeyRange>,
    /// The last key of the range, if it was requested.
    last_key: Option<Key>,
    /// That of a page of request ids, or 0.
    horizon_ms: u64,
}

pub(crate) struct Snapshot {
    pub series: ObjectSeries,
    /// The positions that the pages have seen.
    pub positions: BTreeSet<FeedPosition>,
    /// See [`crate::Chain::snapshot_horizon_ms`].
    pub horizon_ms: u64,
    pub end_time: Instant,
}

impl Snapshot {
    /// Returns that of the first database of a name, which was created empty at `creation_time_ms`.
    pub fn before_first_commit(creation_time_ms: u64) -> Self {
        let (series, positions) = (ObjectSeries::default(), [FeedPosition::default()].into());
        Self { series, positions, horizon_ms: creation_time_ms, end_time: Instant::now() }
    }
}

/// Stores every key and exported request id as of `start_sequence` or later. Each page takes one of `page_permits`,
/// except while `stall_flag` is set.
pub(crate) async fn write_snapshot(
    connection: Connection,
    directory: ObjectDirectory,
    chain: ChainId,
    start_sequence: u64,
    page_permits: Arc<Semaphore>,
    stall_flag: StallFlag,
) -> Result<Snapshot> {
    let scan = Arc::new(Scan {
        connection,
        directory,
        chain,
        start_sequence,
        page_permits,
        stall_flag,
        next_index: AtomicU64::new(0),
    });
    let (mut series, mut positions, mut horizon_ms) = (ObjectSeries::default(), BTreeSet::new(), 0);
    let mut scanners = JoinSet::new();
    for range in [KeyRange::from_prefix(&Key::default()), REQUEST_KEY_RANGE] {
        scanners.spawn(scan.clone().copy_page(range));
    }
    while let Some(result) = scanners.join_next().await {
        let page = result??;
        horizon_ms = horizon_ms.max(page.horizon_ms);
        positions.insert(page.position);
        page.size_bytes.inspect(|&size_bytes| series.add_object(size_bytes));
        let Some(mut range) = page.remainder else { continue };
        if scanners.len() + 2 <= MAX_SCANNER_COUNT
            && let Some(middle) = page.last_key.and_then(|last_key| find_middle_key(&range.start, &last_key))
        {
            let end = std::mem::replace(&mut range.end, middle.clone());
            scanners.spawn(scan.clone().copy_page(KeyRange { start: middle, end }));
        }
        scanners.spawn(scan.clone().copy_page(range));
    }
    Ok(Snapshot { series, positions, horizon_ms, end_time: Instant::now() })
}

/// Returns once the scan of `chain`, which another process has begun, has stored no page for `idle_timeout`.
pub(crate) async fn wait_for_idle_scan(
    directory: ObjectDirectory,
    chain: ChainId,
    idle_timeout: Duration,
) -> Result<()> {
    let (mut page_count, mut previous_count) = (0, None);
    loop {
        let mut step = 1;
        while step > 0 {
            let path = directory.build_path(ObjectName::Snapshot(chain, page_count + step - 1));
            match directory.location.is_object_served(&path).await? {
                true => (page_count, step) = (page_count + step, step * 2),
                false => step /= 2,
            }
        }
        if previous_count.replace(page_count) == Some(page_count) {
            return Ok(());
        }
        tokio::time::sleep(idle_timeout).await;
    }
}

impl Scan {
    async fn copy_page(self: Arc<Self>, range: KeyRange) -> Result<ScannedPage> {
        loop {
            self.stall_flag.wait_for_state(false).await;
            let permit = self.page_permits.acquire().await?;
            if !self.stall_flag.is_stalled() {
                return self
                    .stall_flag
                    .run_with_permit(&self.page_permits, permit, || async {}, self.transfer_page(range))
                    .await;
            }
        }
    }

    async fn transfer_page(&self, range: KeyRange) -> Result<ScannedPage> {
        let page_read = RangeRead { range, limit: MAX_READ_ENTRY_COUNT, reverse: false, count_only: false };
        let mut request = ReadRequest { ranges: vec![page_read.clone()], ..ReadRequest::default() };
        let has_request_ids = parse_request_key(&page_read.range.start).is_some();
        if !has_request_ids {
            request.ranges.push(RangeRead { limit: 1, reverse: true, count_only: true, ..page_read });
        }
        let mut response = self.connection.send_read(&request).await?;
        // Request ids are read from the applied state.
        while response.sequence < self.start_sequence {
            tokio::time::sleep(APPLY_POLL_INTERVAL).await;
            response = self.connection.send_read(&request).await?;
        }
        let page = response.ranges.remove(0);
        let mut size_bytes = None;
        if !page.entries.is_empty() {
            let index = self.next_index.fetch_add(1, Ordering::Relaxed);
            size_bytes =
                Some(self.directory.write_page(ObjectName::Snapshot(self.chain, index), page.entries).await?);
        }
        Ok(ScannedPage {
            position: response.position,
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
