//! The reads of a database's state after the run.
//!
//! A small dataset is scanned whole. Of a large one, the reads cover the queue, every key and range that a bundle of the run
//! may have written, and a random sample of the others.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_proto::limits::{MAX_READ_ENTRY_COUNT, MAX_READ_KEY_COUNT};
use kuroshio_proto::{KeyRange, RangeRead, ReadRequest, ReadResponse};

use super::evidence::EvidenceCollector;
use crate::digest::{digest_page, digest_read, list_scans};
use crate::history::{Record, RecordKind};
use crate::keys::{KeyCode, KeySpace};
use crate::plan::{DatabaseIndex, Plan, TransactionId, WrittenKeys};
use crate::workload::MutationStep;

/// The pages of each key space that all databases share by their sizes. Each database also has one of its own.
const SHARED_SAMPLE_PAGE_COUNT: f64 = 4096.0;
const SAMPLE_PAGE_ENTRY_COUNT: u32 = 8;
/// The expected size of the reply to one read of written keys.
const READ_BYTES: u64 = 512 << 10;
const CONCURRENT_READ_COUNT: usize = 8;

/// The part of a database that is read, if it is not the whole.
#[derive(Debug)]
pub struct FinalSample {
    pub written: WrittenKeys,
    random_page_count: usize,
}

impl FinalSample {
    /// Selects the sample of `database`, or `None` if a scan costs little more. `total_bytes` is the size of the whole preload.
    pub fn select_keys(
        plan: &Plan,
        database: DatabaseIndex,
        records: &[Record],
        total_bytes: u64,
    ) -> Option<Self> {
        let tenant = plan.get_tenant(database);
        if tenant.get_row_layout(database).preloaded_count <= 4 * SAMPLE_PAGE_ENTRY_COUNT {
            return None;
        }
        let mut written = WrittenKeys::default();
        // A rejected or cancelled bundle must have had no effect, so its keys are read too.
        let ids =
            records.iter().filter(|record| record.is_outcome()).map(|record| TransactionId(record.subject));
        for id in ids.filter(|id| id.get_preload_index().is_none()) {
            written.add_transaction(&tenant.derive_transaction(database, id));
        }
        written.compact_lists();
        let share = tenant.estimate_preloaded_bytes(database) as f64 / total_bytes as f64;
        Some(Self { written, random_page_count: 1 + (share * SHARED_SAMPLE_PAGE_COUNT) as usize })
    }
}

enum FinalRead {
    /// Indexes into the written keys.
    Keys(Range<usize>),
    /// Pages of `limit` entries from the start of `range`, until they have covered it.
    Pages { range: Range<KeyCode>, limit: u32 },
}

/// Returns the upper bound of the page that begins at `start`.
pub fn get_page_end(start: KeyCode, sample: Option<&FinalSample>) -> KeyCode {
    sample.map_or(KeySpace::Values, |_| start.get_space()).get_end_code()
}

impl EvidenceCollector<'_> {
    /// Returns the records of the final state, or `None` if a request failed.
    pub async fn read_final_state(&self, sample: Option<&FinalSample>) -> Option<Vec<Record>> {
        let all_keys = KeySpace::Counters.get_start_code()..KeySpace::Values.get_end_code();
        let reads = match sample {
            Some(sample) => self.list_sample_reads(sample),
            None => vec![FinalRead::Pages { range: all_keys, limit: MAX_READ_ENTRY_COUNT }],
        };
        let keys = sample.map_or(&[][..], |sample| &sample.written.keys);
        let pages = stream::iter(reads).map(|read| async move {
            let records = match read {
                FinalRead::Keys(indexes) => self.read_keys(&keys[indexes.clone()], indexes.start).await,
                FinalRead::Pages { range, limit } => self.read_pages(range, limit, sample).await,
            };
            records.ok_or(())
        });
        pages.buffer_unordered(CONCURRENT_READ_COUNT).try_concat().await.ok()
    }

    fn list_sample_reads(&self, sample: &FinalSample) -> Vec<FinalRead> {
        let tenant = self.context.plan.get_tenant(self.database);
        let values_per_read =
            (READ_BYTES / tenant.estimate_row_bytes(0, 1)).clamp(1, MAX_READ_KEY_COUNT as u64);
        let WrittenKeys { keys, ranges, .. } = &sample.written;
        let mut reads = Vec::new();
        let mut start = 0;
        while start < keys.len() {
            let is_counter =
                |index: usize| keys.get(index).is_some_and(|key| key.get_space() == KeySpace::Counters);
            let key_count = if is_counter(start + MAX_READ_KEY_COUNT - 1) {
                MAX_READ_KEY_COUNT
            } else {
                values_per_read as usize
            };
            reads.push(FinalRead::Keys(start..keys.len().min(start + key_count)));
            start += key_count;
        }
        reads.extend(ranges.iter().map(|range| {
            let limit = (range.end.0 - range.start.0).clamp(1, values_per_read) as u32;
            FinalRead::Pages { range: range.clone(), limit }
        }));
        if tenant.has_mutation(|step| matches!(step, MutationStep::Push)) {
            let range = KeySpace::Queue.get_start_code()..KeySpace::Queue.get_end_code();
            reads.push(FinalRead::Pages { range, limit: MAX_READ_ENTRY_COUNT });
        }
        let key_count = tenant.get_row_layout(self.database).key_count;
        for space in [KeySpace::Counters, KeySpace::Values].repeat(sample.random_page_count) {
            let start = KeyCode::from_index(space, rand::random_range(0..key_count));
            reads.push(FinalRead::Pages { range: start..start, limit: SAMPLE_PAGE_ENTRY_COUNT });
        }
        reads
    }

    async fn send_read(&self, request: ReadRequest) -> Option<ReadResponse> {
        let _permit = self.read_permits.acquire().await.ok()?;
        let name = self.context.plan.get_database_name(self.database);
        self.circuit_breaker
            .send_request(self.context.get_home_connection(self.database).read_keys(name, request))
            .await
    }

    async fn read_keys(&self, keys: &[KeyCode], first_index: usize) -> Option<Vec<Record>> {
        let request =
            ReadRequest { keys: keys.iter().map(|key| key.encode_key()).collect(), ..Default::default() };
        let response = self.send_read(request).await?;
        Some(vec![Record {
            detail: keys.len() as u16,
            digest: digest_read(
                &response.entries,
                std::iter::empty(),
                &[],
                self.context.get_base_sequence(self.database),
            ),
            ..Record::new(RecordKind::FinalKeys, first_index as u64, response.sequence, response.time_ms)
        }])
    }

    async fn read_pages(
        &self,
        codes: Range<KeyCode>,
        limit: u32,
        sample: Option<&FinalSample>,
    ) -> Option<Vec<Record>> {
        let mut pages = Vec::new();
        let mut start_code = codes.start;
        let end_code = get_page_end(start_code, sample);
        let last_space = KeyCode(end_code.0 - 1).get_space();
        let mut range = KeyRange { start: start_code.encode_bound(), end: last_space.get_range().end };
        loop {
            let ranges = vec![RangeRead { range, limit, reverse: false, count_only: false }];
            let response = self.send_read(ReadRequest { ranges, ..Default::default() }).await?;
            let page = list_scans(&response).next()?;
            pages.push(Record {
                detail: page.entries.len() as u16,
                digest: digest_page(&page, self.context.get_base_sequence(self.database)),
                ..Record::new(RecordKind::FinalPage, start_code.0, response.sequence, response.time_ms)
            });
            let Some(remainder) = &response.ranges[0].remainder else { return Some(pages) };
            // A key that has no code, or is out of order, fails the digest of its page.
            let last_code = KeyCode::decode_key(&page.entries.last()?.key);
            match last_code.filter(|code| *code >= start_code && code.0 + 1 < codes.end.0) {
                Some(last_code) => (start_code, range) = (KeyCode(last_code.0 + 1), remainder.clone()),
                None => return Some(pages),
            }
        }
    }
}
