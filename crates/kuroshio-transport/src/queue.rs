//! The bounded queue of messages that wait for a connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::MAX_MESSAGE_BYTES;
use crate::peer::QueueKind;

/// The limit of a queue whose messages are sensitive to delay. Any other may take all of `max_bytes`. A queue at or
/// above its limit refuses messages, so it holds at most the limit plus one message.
const MAX_LOW_LATENCY_QUEUE_BYTES: usize = 32 << 20;

/// The limit of each queue while all of them together hold `max_bytes`. The memory then grows slowly with the number of
/// peers, and a peer that keeps up still gets its messages.
const REDUCED_QUEUE_LIMIT_BYTES: usize = 1 << 20;

/// Returns the bytes that a queue adds to a write of `target_bytes`, of which higher priorities have taken `taken_bytes`.
/// It always gets a fifth of the total, so that the catch-up of one replica cannot starve the requests for other shards.
pub(crate) fn compute_share_bytes(target_bytes: usize, taken_bytes: usize) -> usize {
    target_bytes.saturating_sub(taken_bytes).max(taken_bytes / 4)
}

/// The memory of all queues of a node.
pub(crate) struct QueueUsage {
    size_bytes: AtomicUsize,
    /// The sent messages that connections between regions retain.
    retained_bytes: AtomicUsize,
    max_bytes: usize,
}

impl QueueUsage {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { size_bytes: AtomicUsize::new(0), retained_bytes: AtomicUsize::new(0), max_bytes })
    }

    pub fn add_retained_bytes(&self, size_bytes: usize) {
        self.retained_bytes.fetch_add(size_bytes, Ordering::Relaxed);
    }

    pub fn release_retained_bytes(&self, size_bytes: usize) {
        self.retained_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
    }

    /// Returns whether the retained messages exceed their memory. They keep half of `max_bytes` beside full queues, because
    /// the backlog to one peer must not end the retransmissions to all.
    pub fn has_excess_retention(&self) -> bool {
        let queued_bytes = self.size_bytes.load(Ordering::Relaxed).min(self.max_bytes / 2);
        self.retained_bytes.load(Ordering::Relaxed) > self.max_bytes - queued_bytes
    }
}

/// The memory accounted for a message in addition to its length, which also bounds empty messages.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// A FIFO queue of messages with their enqueue times.
pub(crate) struct MessageQueue {
    messages: VecDeque<(Instant, Bytes)>,
    size_bytes: usize,
    node_usage: Arc<QueueUsage>,
    limit_bytes: usize,
    dropped_count: u64,
}

impl Drop for MessageQueue {
    fn drop(&mut self) {
        self.node_usage.size_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

impl MessageQueue {
    pub fn new(kind: QueueKind, node_usage: Arc<QueueUsage>) -> Self {
        let limit_bytes = match kind {
            QueueKind::Control | QueueKind::Replication | QueueKind::Normal | QueueKind::Medium => {
                MAX_LOW_LATENCY_QUEUE_BYTES.min(node_usage.max_bytes)
            }
            QueueKind::Retransmission | QueueKind::LargeReplication | QueueKind::Large | QueueKind::Bulk => {
                node_usage.max_bytes
            }
        };
        Self { messages: VecDeque::new(), size_bytes: 0, node_usage, limit_bytes, dropped_count: 0 }
    }

    fn get_limit_bytes(&self) -> usize {
        let is_node_full = self.node_usage.size_bytes.load(Ordering::Relaxed) >= self.node_usage.max_bytes;
        if is_node_full { REDUCED_QUEUE_LIMIT_BYTES } else { self.limit_bytes }
    }

    /// Appends `message`, or drops it if it is too large or the queue is full.
    pub fn push_message(&mut self, now: Instant, message: Bytes) {
        if message.len() > MAX_MESSAGE_BYTES {
            tracing::error!(
                "dropped a message of {} bytes, expected at most {MAX_MESSAGE_BYTES}",
                message.len()
            );
            self.dropped_count += 1;
        } else if self.size_bytes >= self.get_limit_bytes() {
            self.dropped_count += 1;
        } else {
            self.size_bytes += message.len() + MESSAGE_OVERHEAD_BYTES;
            self.node_usage.size_bytes.fetch_add(message.len() + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
            self.messages.push_back((now, message));
        }
    }

    fn pop_message(&mut self) -> Option<Bytes> {
        let (_, message) = self.messages.pop_front()?;
        self.release_memory(&message);
        Some(message)
    }

    fn release_memory(&mut self, message: &[u8]) {
        self.size_bytes -= message.len() + MESSAGE_OVERHEAD_BYTES;
        self.node_usage.size_bytes.fetch_sub(message.len() + MESSAGE_OVERHEAD_BYTES, Ordering::Relaxed);
    }

    /// Removes the messages that satisfy `predicate`. They do not count as dropped.
    pub fn remove_messages(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        while let Some(index) = self.messages.iter().position(|(_, message)| predicate(message))
            && let Some((_, message)) = self.messages.remove(index)
        {
            self.release_memory(&message);
        }
    }

    /// Moves the oldest messages to `batch` until `target_bytes` are reached or the queue is empty.
    pub fn pop_batch(&mut self, target_bytes: usize, batch: &mut impl Extend<Bytes>) {
        let remaining_bytes = self.size_bytes.saturating_sub(target_bytes);
        while self.size_bytes > remaining_bytes {
            batch.extend(self.pop_message());
        }
    }

    /// Drops the messages that were enqueued more than `max_age` before `now`.
    pub fn drop_expired(&mut self, now: Instant, max_age: Duration) {
        while self.messages.front().is_some_and(|(enqueued_at, _)| *enqueued_at + max_age < now) {
            self.pop_message();
            self.dropped_count += 1;
        }
    }

    pub fn get_first_message_bytes(&self) -> Option<usize> {
        self.messages.front().map(|(_, message)| message.len())
    }

    pub fn get_message_count(&self) -> usize {
        self.messages.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_dropped_count(&self) -> u64 {
        self.dropped_count
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn bounds_the_sum_over_many_peers() {
        let usage = QueueUsage::new(128 << 20);
        let message = Bytes::from(vec![0; REDUCED_QUEUE_LIMIT_BYTES]);
        let mut queues: Vec<_> =
            (0..50).map(|_| MessageQueue::new(QueueKind::Normal, usage.clone())).collect();
        for queue in &mut queues {
            (0..40).for_each(|_| queue.push_message(Instant::now(), message.clone()));
        }
        let message_counts: Vec<_> = queues.iter().map(|queue| queue.messages.len()).collect();
        assert_eq!(message_counts, [[32; 4].as_slice(), &[1; 46]].concat());

        queues[0].pop_batch(usize::MAX, &mut Vec::new());
        drop(queues);
        assert_eq!(usage.size_bytes.load(Ordering::Relaxed), 0);
    }

    #[test]
    fn bounds_empty_messages_and_expires_only_old_ones() {
        let start = Instant::now();
        let capacity = MAX_LOW_LATENCY_QUEUE_BYTES / MESSAGE_OVERHEAD_BYTES;
        let mut queue = MessageQueue::new(QueueKind::Normal, QueueUsage::new(128 << 20));
        (1..capacity).for_each(|_| queue.push_message(start, Bytes::new()));
        queue.push_message(start + Duration::from_secs(2), "last accepted".into());
        queue.push_message(start + Duration::from_secs(2), "refused".into());
        assert_eq!(queue.get_dropped_count(), 1);

        queue.drop_expired(start + Duration::from_secs(3), Duration::from_secs(2));
        let mut batch = Vec::new();
        queue.pop_batch(usize::MAX, &mut batch);
        assert_eq!(batch, ["last accepted"]);
        assert_eq!((queue.get_size_bytes(), queue.get_dropped_count()), (0, capacity as u64));
    }
}
