//! Serves eventual reads and pages of the change feed from the committed state of a replica that does not lead.

use std::sync::Arc;

use bytes::Bytes;
use kuroshio_pipeline::{ResultLimit, exceeds_revision, serve_eventual_read, serve_follower_changes};
use kuroshio_proto::{
    ChangesRequest, Consistency, FencedRoute, Operation, ReadRequest, ReplyAddress, ShardReply, ShardRequest,
    codec,
};

use crate::Replica;
use crate::entry_log::collect_entries;
use crate::job::{Completion, JobKind};

const MAX_READ_COUNT: usize = 1 << 13;
const READS_PER_JOB: usize = 64;

/// A request that a follower may answer.
enum FollowerRead {
    Keys(ReadRequest),
    Changes(ChangesRequest),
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
                Some((Self::Changes(changes), is_small_only))
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct FollowerReads {
    /// The reads that are not yet in a job.
    queued: Vec<(ReplyAddress, FencedRoute, FollowerRead, ResultLimit)>,
    unanswered_count: usize,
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
        if self.follower_reads.queued.is_empty() {
            return;
        }
        let mut reads = std::mem::take(&mut self.follower_reads.queued);
        if !self.context.is_caught_up() {
            return self
                .handle_reads_served(reads.into_iter().map(|(address, ..)| (address, None)).collect());
        }
        // The view is taken here, so that an install or a removal that begins later does not affect it.
        let (shard, view) = (self.context.config.shard, self.context.store.handle.take_snapshot());
        let has_feed_read = reads.iter().any(|(_, _, read, _)| matches!(read, FollowerRead::Changes(_)));
        let entries = if has_feed_read { self.list_unapplied_data() } else { Arc::default() };
        while !reads.is_empty() {
            let reads = reads.split_off(reads.len().saturating_sub(READS_PER_JOB));
            let (view, entries) = (view.clone(), entries.clone());
            self.context.outbox.start_job(JobKind::Read, move || {
                let replies = reads.into_iter().map(|(address, route, read, limit)| {
                    let database = route.route.database;
                    if let Some(max_revision) = route.max_revision
                        && exceeds_revision(shard, &*view, database, max_revision)?
                    {
                        // The leader sends the refusal.
                        return Ok((address, None));
                    }
                    let reply = match read {
                        FollowerRead::Keys(read) => {
                            serve_eventual_read(shard, &*view, database, &read, limit)
                        }
                        FollowerRead::Changes(changes) => {
                            serve_follower_changes(shard, &*view, &entries, database, &changes, limit)
                        }
                    };
                    reply.map(|reply| (address, reply))
                });
                replies.collect::<Result<_, _>>().map(Completion::ReadsServed)
            });
        }
    }

    /// Returns the terms and the data of the first committed entries that are not applied.
    fn list_unapplied_data(&self) -> Arc<[(u64, Bytes)]> {
        let applied_index = self.context.store.applied.index;
        let entries =
            self.context.raft.store().iter_cached(applied_index + 1).expect("unapplied entries are cached");
        let entries =
            entries.take(self.context.raft.raft_log.committed.saturating_sub(applied_index) as usize);
        let entries = collect_entries(entries, 2 * self.context.config.apply_threshold_bytes);
        entries.iter().filter_map(|entry| Some((entry.get_term(), entry.get_data()?))).collect()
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
