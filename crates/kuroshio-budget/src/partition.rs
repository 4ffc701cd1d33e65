//! Keeps one partition of a holder, such as one database of a token, from taking the holder's whole share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use kuroshio_proto::{Unknown, UnknownReason};

use crate::{ByteBudget, MemoryPriority, Reservation, SHARE_COUNT, compute_share_index};

/// A partition may hold this multiple of the memory that is still free for its holder.
const FREE_BYTES_FACTOR: usize = 8;
/// Partitions are not counted while at most 1/4 of the budget is reserved.
const UNCOUNTED_DIVISOR: usize = 4;

/// Reserved bytes that count toward a partition until this is dropped.
#[derive(Debug)]
pub struct PartitionCharge {
    budget: Arc<ByteBudget>,
    index: usize,
    size_bytes: usize,
}

impl ByteBudget {
    /// Returns whether partitions are counted once the budget has `added_bytes` more.
    pub fn needs_partition_charge(&self, added_bytes: usize) -> bool {
        self.get_reserved_bytes() + added_bytes > self.max_bytes / UNCOUNTED_DIVISOR
    }
}

impl Reservation {
    /// Counts `size_bytes` toward `partition`, or refuses with `Overloaded`. The holder must have reserved them already, with
    /// `priority`.
    pub fn charge_partition(
        &self,
        partition: u64,
        size_bytes: usize,
        priority: MemoryPriority,
    ) -> Result<Option<PartitionCharge>, Unknown> {
        if !self.budget.needs_partition_charge(0) {
            return Ok(None);
        }
        let budget = &self.budget;
        let index = (compute_share_index(partition) + self.share_index.unwrap_or(0)) % SHARE_COUNT;
        let free_bytes = budget.get_free_bytes_within(self.share_index, priority);
        if budget.partition_bytes[index].load(Relaxed) / FREE_BYTES_FACTOR > free_bytes {
            let message = format!("{budget:?}, and {size_bytes} more exceed the database's share");
            return Err(Unknown::new(UnknownReason::Overloaded, message));
        }
        budget.partition_bytes[index].fetch_add(size_bytes, Relaxed);
        Ok(Some(PartitionCharge { budget: budget.clone(), index, size_bytes }))
    }
}

impl Drop for PartitionCharge {
    fn drop(&mut self) {
        self.budget.partition_bytes[self.index].fetch_sub(self.size_bytes, Relaxed);
    }
}
