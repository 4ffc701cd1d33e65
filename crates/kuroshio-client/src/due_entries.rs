//! A worker's wait for the entries of a queue, which takes reads and polls of the feed, but no commits.

use std::time::Duration;

use kuroshio_proto::{
    ChangesRequest, FeedFilter, Key, KeyPart, KeyRange, Mutation, MutationResult, RangeRead, ReadRequest,
    ReadResponse, RequestError, key,
};
use tokio::time::Instant;

use crate::builder::round_up_to_ms;
use crate::{BundleBuilder, CommitOutcome, Database};

const MAX_POLL_WAIT_MS: u64 = 30_000;
/// The bounds of the wait for an entry that was overdue and not yet claimable, as while the clocks of the replicas disagree.
const MIN_BACKOFF_MS: u64 = 20;
const MAX_BACKOFF_MS: u64 = 1000;

/// The reads that show the next entry of one queue.
struct QueueQuery {
    /// Reads the first entry of the queue, and the first lease.
    read: ReadRequest,
    filter: FeedFilter,
    /// The index of the end of the lease among the parts of its key.
    deadline_index: usize,
}

impl QueueQuery {
    fn new(prefix: &Key) -> Self {
        let part_count = prefix.decode_parts().map_or(0, |parts| parts.len());
        let leases = key!["$claim", part_count as u32].append_bytes(prefix);
        let [start, end] = [0.0, u64::MAX as f64].map(|time_ms| leases.append_bytes(&key![time_ms]));
        let ranges = [KeyRange::from_prefix(prefix), KeyRange { start, end }].map(|range| RangeRead {
            range,
            limit: 1,
            reverse: false,
            count_only: false,
        });
        Self {
            read: ReadRequest { ranges: ranges.into(), ..ReadRequest::default() },
            filter: FeedFilter::new(Vec::new(), vec![prefix.clone(), leases], true),
            deadline_index: part_count + 2,
        }
    }

    /// Returns the time from which a claim finds an entry, or `u64::MAX` if there is none.
    fn find_due_time_ms(&self, response: &ReadResponse) -> u64 {
        if !response.ranges[0].entries.is_empty() {
            return 0;
        }
        let parts = response.ranges[1].entries.first().and_then(|lease| lease.key.decode_parts().ok());
        match parts.as_ref().and_then(|parts| parts.get(self.deadline_index)) {
            Some(KeyPart::Number(deadline_ms)) => *deadline_ms as u64,
            _ => u64::MAX,
        }
    }
}

impl Database {
    /// Claims 1 to `count` entries of the queue under `prefix`, and waits until one is pushed or due, or its lease ends.
    /// It commits once at the start, and then only when an entry is due.
    ///
    /// Returns the outcome of the first claim that has entries or has not committed, or the error of a read.
    pub async fn claim_when_due(
        &self,
        prefix: Key,
        count: u32,
        lease: Duration,
    ) -> Result<CommitOutcome, RequestError> {
        let query = QueueQuery::new(&prefix);
        let claim = Mutation::Claim { prefix, count, min_count: 0, lease_ms: round_up_to_ms(lease) };
        let mut backoff_ms = 0;
        loop {
            let bundle = BundleBuilder::new().append_mutation(claim.clone());
            let (outcome, response) = self.commit_and_read(bundle, query.read.clone()).await;
            let claim_time_ms = match &outcome {
                CommitOutcome::Committed(commit)
                    if commit.results == [MutationResult::Entries(Vec::new())] =>
                {
                    commit.time_ms
                }
                _ => return Ok(outcome),
            };
            // The database's clock decides, and this estimate is never ahead of it.
            let (reply_time, response) = (Instant::now(), response?);
            let estimate_time_ms = || claim_time_ms + reply_time.elapsed().as_millis() as u64;
            let (mut due_time_ms, mut position) = (query.find_due_time_ms(&response), response.position);
            let is_overdue = (1..=claim_time_ms).contains(&due_time_ms);
            backoff_ms = if is_overdue { (2 * backoff_ms).clamp(MIN_BACKOFF_MS, MAX_BACKOFF_MS) } else { 0 };
            if is_overdue {
                due_time_ms = claim_time_ms + backoff_ms;
            }
            while let wait_ms @ 1.. = due_time_ms.saturating_sub(estimate_time_ms()) {
                let (wait_ms, filter) = (wait_ms.min(MAX_POLL_WAIT_MS) as u32, query.filter.clone());
                let poll = ChangesRequest { wait_ms, filter, ..ChangesRequest::default() };
                let page = self.get_changes(poll.with_position(position)).await?;
                position = page.position;
                if !page.events.is_empty() {
                    let response = self.read(query.read.clone()).await?;
                    (due_time_ms, position) = (query.find_due_time_ms(&response), response.position);
                }
            }
        }
    }
}
