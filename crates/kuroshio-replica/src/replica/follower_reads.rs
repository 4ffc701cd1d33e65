//! Serves eventual reads and pages of the change feed from the committed state of a replica that does not lead.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_pipeline::{
    FeedIndex, ResultLimit, UnappliedFeed, build_prefetch, exceeds_revision, serve_eventual_read,
    serve_follower_changes,
};
use kuroshio_proto::{
    ChangesRequest, Consistency, FencedRoute, Flow, Key, Operation, ReadRequest, ReplyAddress, RequestClass,
    ShardReply, ShardRequest, codec,
};
use kuroshio_storage::StoreSnapshot;

use crate::Replica;
use crate::context::Context;
use crate::job::{Completion, JobKind};

const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;
/// The batches after which a turn indexes no further entry.
const INDEXED_BATCHES_PER_TURN: usize = 2048;

/// A request that a follower may answer.
enum FollowerRead {
    Keys(ReadRequest),
    Changes(ChangesRequest, Option<UnappliedFeed>),
}

impl FollowerRead {
    /// Returns the read in `operation`, with whether its result must be small.
    fn from_operation(operation: Operation) -> Option<(Self, bool)> {
        let is_small_only = matches!(operation, Operation::SmallRead(_) | Operation::SmallChanges(_));
        match operation {
            Operation::Read(read) | Operation::SmallRead(read)
                if read.consistency == Consistency::Eventual =>
            {
                Some((Self::Keys(read), is_small_only))
            }
            Operation::Changes(changes) | Operation::SmallChanges(changes) => {
                Some((Self::Changes(changes, None), is_small_only))
            }
            _ => None,
        }
    }

    /// Returns the keys of a read without ranges.
    fn get_point_keys(&self) -> &[Key] {
        match self {
            Self::Keys(read) if read.ranges.is_empty() => &read.keys,
            _ => &[],
        }
    }
}

type QueuedRead = (ReplyAddress, FencedRoute, FollowerRead, ResultLimit);

#[derive(Default)]
pub(super) struct FollowerReads {
    /// The reads that are not yet in a job.
    queued: Vec<QueuedRead>,
    unanswered_count: usize,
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
            && let Ok(operation) = codec::decode(&request.operation)
            && let Some((read, is_small_only)) = FollowerRead::from_operation(operation)
        {
            self.follower_reads.unanswered_count += 1;
            let limit = self.context.budget.build_result_limit(address.node, is_small_only);
            let route = FencedRoute { route: request.route, max_revision: request.max_revision };
            self.follower_reads.queued.push((address, route, read, limit));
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
        let mut reads = std::mem::take(&mut self.follower_reads.queued);
        if !self.context.is_caught_up() {
            return self
                .handle_reads_served(reads.into_iter().map(|(address, ..)| (address, None)).collect());
        }
        // The view is taken here, so that an install or a removal that begins later does not affect it.
        let view = self.context.store.handle.take_snapshot();
        let entries = &mut self.follower_reads.unapplied_entries;
        if reads.iter().any(|(_, _, read, _)| matches!(read, FollowerRead::Changes(..))) {
            entries.index_committed_entries(&self.context);
        }
        for (_, route, read, _) in &mut reads {
            if let FollowerRead::Changes(changes, feed) = read {
                *feed = entries.feed_index.select_feed(route.route.database, changes);
            }
        }
        // The rows of one database may be cold, so its reads share no job with those of another. Feed pages are recent.
        let mut groups: BTreeMap<_, Vec<QueuedRead>> = BTreeMap::new();
        for queued in reads {
            let (_, route, read, _) = &queued;
            let database = matches!(read, FollowerRead::Keys(_)).then_some(route.route.database);
            groups.entry((database, read.get_point_keys().is_empty())).or_default().push(queued);
        }
        for ((database, _), mut reads) in groups {
            let tenant = database.filter(|database| !database.is_system());
            let flow = tenant.map(|database| Flow { database, class: RequestClass::EventualRead });
            while !reads.is_empty() {
                self.start_read_job(
                    flow,
                    reads.split_off(reads.len().saturating_sub(READS_PER_JOB)),
                    view.clone(),
                );
            }
        }
    }

    fn start_read_job(&mut self, flow: Option<Flow>, reads: Vec<QueuedRead>, view: Arc<dyn StoreSnapshot>) {
        let shard = self.context.config.shard;
        let keys = reads.iter().flat_map(|(_, _, read, _)| read.get_point_keys());
        let prefetch = flow.and_then(|flow| build_prefetch(shard, &view, flow.database, keys));
        let view = prefetch.clone().map_or(view, |prefetch| prefetch);
        self.context.outbox.start_flow_job(JobKind::Read, flow, prefetch, move || {
            let replies = reads.into_iter().map(|(address, route, read, limit)| {
                let database = route.route.database;
                if let Some(max_revision) = route.max_revision
                    && exceeds_revision(shard, &*view, database, max_revision)?
                {
                    // The leader sends the refusal.
                    return Ok((address, None));
                }
                let reply = match read {
                    FollowerRead::Keys(read) => serve_eventual_read(shard, &*view, database, &read, limit),
                    FollowerRead::Changes(changes, feed) => {
                        serve_follower_changes(shard, &*view, feed, database, &changes, limit)
                    }
                };
                reply.map(|reply| (address, reply))
            });
            replies.collect::<Result<_, _>>().map(Completion::ReadsServed)
        });
    }

    pub(super) fn handle_reads_served(&mut self, replies: Vec<(ReplyAddress, Option<ShardReply>)>) {
        let (reply_count, unanswered_count) = (replies.len(), self.follower_reads.unanswered_count);
        assert!(reply_count <= unanswered_count, "{reply_count} replies answer {unanswered_count} reads");
        self.follower_reads.unanswered_count -= reply_count;
        for (address, reply) in replies {
            match reply {
                Some(reply) => self.context.outbox.replies.push((address, reply)),
                None => self.redirect_requests([address]),
            }
        }
    }
}
