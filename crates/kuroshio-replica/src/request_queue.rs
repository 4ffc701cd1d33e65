//! The requests that wait for the leader's pipeline, in one queue per database.
//!
//! Databases take turns, so a backlog in one delays the others by one turn at most. A database may hold twice
//! the memory that is still free. A request that has waited longer than its [`DelayLimit`] for the leader's CPU is
//! dropped at the head of its queue: an overloaded leader then serves at its capacity and refuses exactly the
//! excess, before it has decoded it.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use kuroshio_proto::{DatabaseId, ReplyAddress, ShardRequest};

const OVERLOAD_DELAY_US: u64 = 100_000;
const BURST_DELAY_US: u64 = 500_000;
/// The age at which a backlog is an overload, and the time for which a refusal indicates one.
const OVERLOAD_INTERVAL_US: u64 = 2_000_000;
const REQUEST_OVERHEAD_BYTES: usize = 256;
/// The size of the requests that a database dequeues before the next database's turn.
const TURN_BYTES: usize = 8 << 10;

pub(crate) struct QueuedRequest {
    pub address: ReplyAddress,
    pub request: ShardRequest,
    pub arrival_us: u64,
}

/// Returns the memory of a queued `request`, which also estimates the CPU time that it needs.
pub(crate) fn measure_request_bytes(request: &ShardRequest) -> usize {
    REQUEST_OVERHEAD_BYTES + request.operation.len()
}

/// The longest wait in the queue. It is short during an overload. Otherwise it is long enough for the burst that follows
/// a failover or a pause, which the leader serves without a refusal.
#[derive(Default)]
pub(crate) struct DelayLimit {
    /// The last time at which the leader had no backlog, or did not serve.
    pub idle_us: u64,
    overload_end_us: u64,
}

impl DelayLimit {
    /// Returns the limit if `delay_us` exceeds it, in which case the caller refuses the request.
    pub fn check_delay(&mut self, now_us: u64, delay_us: u64) -> Result<(), u64> {
        let is_overloaded = now_us < self.overload_end_us || now_us >= self.idle_us + OVERLOAD_INTERVAL_US;
        let max_delay_us = if is_overloaded { OVERLOAD_DELAY_US } else { BURST_DELAY_US };
        if delay_us <= max_delay_us {
            return Ok(());
        }
        self.overload_end_us = now_us + OVERLOAD_INTERVAL_US;
        Err(max_delay_us)
    }
}

#[derive(Default)]
struct DatabaseQueue {
    requests: VecDeque<QueuedRequest>,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct RequestQueue {
    /// No queue is empty.
    queues: HashMap<DatabaseId, DatabaseQueue>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<DatabaseId>,
    /// The size that the first database of `turns` has dequeued in its current turn.
    turn_bytes: usize,
    size_bytes: usize,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Queues `queued`, or returns the size of its database's queue if that is at its limit.
    pub fn push_request(&mut self, queued: QueuedRequest, max_queue_bytes: usize) -> Result<(), usize> {
        let database = queued.request.route.database;
        let database_bytes = self.queues.get(&database).map_or(0, |queue| queue.size_bytes);
        if database_bytes / 2 >= max_queue_bytes.saturating_sub(self.size_bytes) {
            return Err(database_bytes);
        }
        let queue = self.queues.entry(database).or_insert_with(|| {
            self.turns.push_back(database);
            DatabaseQueue::default()
        });
        let size_bytes = measure_request_bytes(&queued.request);
        self.size_bytes += size_bytes;
        queue.size_bytes += size_bytes;
        queue.requests.push_back(queued);
        Ok(())
    }

    /// Returns the oldest request of the database whose turn it is.
    pub fn pop_request(&mut self) -> Option<QueuedRequest> {
        let Entry::Occupied(mut entry) = self.queues.entry(*self.turns.front()?) else {
            unreachable!("each database in turns has a queue")
        };
        let queue = entry.get_mut();
        let queued = queue.requests.pop_front().expect("no queue is empty");
        if let Some(later) = queue.requests.get(ShardRequest::PREFETCH_DISTANCE) {
            later.request.prefetch_operation();
        }
        let size_bytes = measure_request_bytes(&queued.request);
        queue.size_bytes -= size_bytes;
        self.size_bytes -= size_bytes;
        self.turn_bytes += size_bytes;
        if queue.requests.is_empty() {
            entry.remove();
            self.turns.pop_front();
            self.turn_bytes = 0;
        } else if self.turn_bytes >= TURN_BYTES {
            self.turns.rotate_left(1);
            self.turn_bytes = 0;
        }
        Some(queued)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{NodeId, Route, ShardId};

    use super::*;

    const MAX_QUEUE_BYTES: usize = 64 << 20;

    fn build_request(database: u64, token: u64, operation_bytes: usize) -> QueuedRequest {
        let route = Route { shard: ShardId(1), database: DatabaseId(database) };
        let operation = vec![0; operation_bytes].into();
        QueuedRequest {
            address: ReplyAddress { node: NodeId(1), token },
            request: ShardRequest {
                route,
                max_revision: None,
                allows_follower: false,
                wait_ms: 0,
                operation,
            },
            arrival_us: 0,
        }
    }

    #[test]
    fn backlog_delays_another_database_by_one_turn() {
        let mut queue = RequestQueue::default();
        (0..1000).for_each(|token| queue.push_request(build_request(1, token, 0), MAX_QUEUE_BYTES).unwrap());
        queue.push_request(build_request(2, 1000, 0), MAX_QUEUE_BYTES).unwrap();
        let mut tokens: Vec<_> =
            std::iter::from_fn(|| queue.pop_request()).map(|queued| queued.address.token).collect();
        assert_eq!(tokens.remove(TURN_BYTES / REQUEST_OVERHEAD_BYTES), 1000);
        assert_eq!(tokens, Vec::from_iter(0..1000));
        assert!(queue.is_empty());
        assert_eq!(queue.size_bytes, 0);
    }

    #[test]
    fn delay_limit_is_short_after_a_lasting_backlog_or_a_recent_refusal() {
        let mut limit = DelayLimit::default();
        assert_eq!(limit.check_delay(1_900_000, 400_000), Ok(()));
        assert_eq!(limit.check_delay(2_000_000, 400_000), Err(OVERLOAD_DELAY_US));
        limit.idle_us = 3_000_000;
        assert_eq!(limit.check_delay(3_500_000, 400_000), Err(OVERLOAD_DELAY_US));
        limit.idle_us = 5_000_000;
        assert_eq!(limit.check_delay(5_500_000, 400_000), Ok(()));
        assert_eq!(limit.check_delay(5_600_000, 600_000), Err(BURST_DELAY_US));
    }

    #[test]
    fn full_database_leaves_memory_for_others() {
        let mut queue = RequestQueue::default();
        while queue.push_request(build_request(1, 0, 1 << 20), MAX_QUEUE_BYTES).is_ok() {}
        assert!((MAX_QUEUE_BYTES / 2..MAX_QUEUE_BYTES * 3 / 4).contains(&queue.size_bytes));
        assert_eq!(queue.push_request(build_request(2, 0, 1 << 20), MAX_QUEUE_BYTES), Ok(()));
    }
}
