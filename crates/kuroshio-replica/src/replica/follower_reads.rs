//! Serves eventual reads and pages of the change feed from the committed state of a replica that does not lead.
//!
//! A long read takes one job per slice, so that other databases get their turns, and it ends at its deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Poll;

use kuroshio_pipeline::{FeedIndex, ResultLimit, SnapshotRead, build_prefetch};
use kuroshio_proto::{
    DatabaseId, Flow, Operation, ReplyAddress, RequestClass, ShardReply, ShardRequest, codec,
};
use kuroshio_storage::StoreSnapshot;

use crate::Replica;
use crate::context::Context;
use crate::job::{Completion, JobKind};

const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;
/// Each read of ranges may take a whole slice.
const RANGE_READS_PER_JOB: usize = 8;
/// The reads of one database that continue after their first slice. The leader, which has a queue, gets the others.
const MAX_LONG_READ_COUNT: usize = 16;
/// The batches after which a turn indexes no further entry.
const INDEXED_BATCHES_PER_TURN: usize = 2048;

struct QueuedRead {
    address: ReplyAddress,
    database: DatabaseId,
    read: SnapshotRead,
    limit: ResultLimit,
    deadline_us: u64,
    /// Whether it counts in `long_read_counts`.
    is_long: bool,
}

/// The reads of a job, each with the result of its slice.
pub(crate) struct ServedReads {
    flow: Option<Flow>,
    /// Set if a read has further slices.
    view: Option<Arc<dyn StoreSnapshot>>,
    results: Vec<(QueuedRead, Poll<Option<ShardReply>>)>,
}

#[derive(Default)]
pub(super) struct FollowerReads {
    /// The reads that are not yet in a job.
    queued: Vec<QueuedRead>,
    unanswered_count: usize,
    long_read_counts: BTreeMap<DatabaseId, usize>,
    unapplied_entries: UnappliedEntries,
}

/// The index of the first `entry_count` entries after `applied_index`. Only feed polls extend it.
#[derive(Default)]
struct UnappliedEntries {
    applied_index: u64,
    entry_count: u64,
    feed_index: FeedIndex,
}

impl UnappliedEntries {
    fn index_committed_entries(&mut self, context: &Context) {
        let last_index = self.applied_index + self.entry_count;
        let entries = context.raft.store().iter_cached(last_index + 1).expect("unapplied entries are cached");
        let mut batch_count = 0;
        for entry in entries.take(context.raft.raft_log.committed.saturating_sub(last_index) as usize) {
            match entry.get_data().map_or(Ok(0), |data| self.feed_index.add_entry(entry.get_term(), &data)) {
                Ok(added_count) => batch_count += added_count,
                // The applier reports the malformed entry.
                Err(_) => return *self = Self { applied_index: self.applied_index, ..Self::default() },
            }
            self.entry_count += 1;
            if batch_count >= INDEXED_BATCHES_PER_TURN {
                return;
            }
        }
    }
}

impl Replica {
    /// Queues `request` if a follower may answer it, and redirects it otherwise.
    pub(super) fn handle_follower_request(&mut self, address: ReplyAddress, request: &ShardRequest) {
        if request.allows_follower
            && self.follower_reads.unanswered_count < MAX_READ_COUNT
            && let Ok(operation) = codec::decode::<Operation>(&request.operation)
            && let max_result_bytes = operation.get_max_result_bytes()
            && let Some(read) = SnapshotRead::from_operation(operation, request.max_revision)
        {
            self.follower_reads.unanswered_count += 1;
            let limit = self.context.budget.build_result_limit(address.node, max_result_bytes);
            let database = request.route.database;
            let deadline_us = self.context.clock.now.monotonic_us + u64::from(request.timeout_ms) * 1000;
            self.follower_reads.queued.push(QueuedRead {
                address,
                database,
                read,
                limit,
                deadline_us,
                is_long: false,
            });
        } else {
            self.redirect_requests([address]);
        }
    }

    pub(super) fn start_follower_reads(&mut self) {
        let applied_index = self.context.store.applied.index;
        if self.follower_reads.unapplied_entries.applied_index != applied_index
            || !self.context.is_caught_up()
        {
            self.follower_reads.unapplied_entries = UnappliedEntries { applied_index, ..Default::default() };
        }
        if self.follower_reads.queued.is_empty() {
            return;
        }
        let reads = std::mem::take(&mut self.follower_reads.queued);
        if !self.context.is_caught_up() {
            return reads.into_iter().for_each(|read| self.finish_follower_read(&read, None));
        }
        // The view is taken here, so that an install or a removal that begins later does not affect it.
        let view = self.context.store.handle.take_snapshot();
        let entries = &mut self.follower_reads.unapplied_entries;
        if reads.iter().any(|queued| queued.read.is_feed_request()) {
            entries.index_committed_entries(&self.context);
        }
        // The rows of one database may be cold, so its reads share no job with those of another. Feed pages are recent.
        let mut groups: BTreeMap<_, Vec<QueuedRead>> = BTreeMap::new();
        for mut queued in reads {
            let read = &mut queued.read;
            read.capture_unapplied_events(&entries.feed_index, queued.database);
            let database = (!read.is_feed_request()).then_some(queued.database);
            groups.entry((database, read.get_point_keys().is_empty())).or_default().push(queued);
        }
        for ((database, is_scan), mut reads) in groups {
            let read_count = if database.is_some() && is_scan { RANGE_READS_PER_JOB } else { READS_PER_JOB };
            let tenant = database.filter(|database| !database.is_system());
            let flow = tenant.map(|database| Flow { database, class: RequestClass::EventualRead });
            while !reads.is_empty() {
                self.start_read_job(
                    flow,
                    reads.split_off(reads.len().saturating_sub(read_count)),
                    view.clone(),
                );
            }
        }
    }

    fn start_read_job(&mut self, flow: Option<Flow>, reads: Vec<QueuedRead>, view: Arc<dyn StoreSnapshot>) {
        let shard = self.context.config.shard;
        let keys = reads.iter().flat_map(|queued| queued.read.get_point_keys());
        let prefetch = flow.and_then(|flow| build_prefetch(shard, &view, flow.database, keys));
        let view = prefetch.clone().map_or(view, |prefetch| prefetch);
        self.context.outbox.start_flow_job(JobKind::Read, flow, prefetch, None, move || {
            let mut results = Vec::with_capacity(reads.len());
            for mut queued in reads {
                let result = queued.read.read_slice(shard, &*view, queued.database, queued.limit.clone())?;
                results.push((queued, result));
            }
            let view = results.iter().any(|(_, result)| result.is_pending()).then_some(view);
            Ok(Completion::ReadsServed(ServedReads { flow, view, results }))
        });
    }

    pub(super) fn handle_reads_served(&mut self, ServedReads { flow, view, results }: ServedReads) {
        for (mut read, result) in results {
            if let Poll::Ready(reply) = result {
                self.finish_follower_read(&read, reply);
            } else if self.context.clock.now.monotonic_us < read.deadline_us
                && self.admit_long_read(&mut read)
            {
                self.start_read_job(flow, vec![read], view.clone().expect("a pending read has a view"));
            } else {
                self.finish_follower_read(&read, None);
            }
        }
    }

    fn admit_long_read(&mut self, read: &mut QueuedRead) -> bool {
        let read_count = self.follower_reads.long_read_counts.entry(read.database).or_default();
        if !read.is_long && *read_count < MAX_LONG_READ_COUNT {
            *read_count += 1;
            read.is_long = true;
        }
        read.is_long
    }

    /// Sends `reply`, or else a redirection.
    fn finish_follower_read(&mut self, read: &QueuedRead, reply: Option<ShardReply>) {
        let FollowerReads { unanswered_count, long_read_counts, .. } = &mut self.follower_reads;
        *unanswered_count = unanswered_count.checked_sub(1).expect("each read is answered once");
        if read.is_long {
            long_read_counts.entry(read.database).and_modify(|read_count| *read_count -= 1);
            long_read_counts.retain(|_, read_count| *read_count > 0);
        }
        match reply {
            Some(reply) => self.context.outbox.replies.push((read.address, reply)),
            None => self.redirect_requests([read.address]),
        }
    }
}
