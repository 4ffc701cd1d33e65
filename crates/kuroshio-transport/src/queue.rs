//! The bounded queue of messages that wait for a connection.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::MAX_MESSAGE_BYTES;

/// A queue at or above this size refuses messages, so it holds at most this plus one message.
const QUEUE_LIMIT_BYTES: usize = 32 << 20;

/// The memory accounted for a message in addition to its length, which also bounds empty messages.
const MESSAGE_OVERHEAD_BYTES: usize = 64;

/// A FIFO queue of messages with their enqueue times.
#[derive(Default)]
pub(crate) struct MessageQueue {
    messages: VecDeque<(Instant, Bytes)>,
    size_bytes: usize,
    dropped_count: u64,
}

impl MessageQueue {
    /// Appends `message`, or drops it if it is too large or the queue is full.
    pub fn push_message(&mut self, now: Instant, message: Bytes) {
        if message.len() > MAX_MESSAGE_BYTES {
            tracing::error!(
                "dropped a message of {} bytes, expected at most {MAX_MESSAGE_BYTES}",
                message.len()
            );
            self.dropped_count += 1;
        } else if self.size_bytes >= QUEUE_LIMIT_BYTES {
            self.dropped_count += 1;
        } else {
            self.size_bytes += message.len() + MESSAGE_OVERHEAD_BYTES;
            self.messages.push_back((now, message));
        }
    }

    fn pop_message(&mut self) -> Option<Bytes> {
        let (_, message) = self.messages.pop_front()?;
        self.size_bytes -= message.len() + MESSAGE_OVERHEAD_BYTES;
        Some(message)
    }

    /// Moves the oldest messages to `batch` until `target_bytes` are reached or the queue is empty.
    pub fn pop_batch(&mut self, target_bytes: usize, batch: &mut Vec<Bytes>) {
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
    fn bounds_empty_messages_and_expires_only_old_ones() {
        let start = Instant::now();
        let capacity = QUEUE_LIMIT_BYTES / MESSAGE_OVERHEAD_BYTES;
        let mut queue = MessageQueue::default();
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
