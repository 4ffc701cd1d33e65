//! Keeps one partition of a holder, such as one database of a token, from taking the holder's whole share.

use kuroshio_proto::{Unknown, UnknownReason};

use crate::share_table::is_contended;
use crate::{ByteBudget, MemoryPriority, Reservation, ShareCharge};

/// A partition may hold this multiple of the memory that is still free for its holder.
const FREE_BYTES_FACTOR: usize = 8;

/// Reserved bytes that count toward a partition until this is dropped.
pub type PartitionCharge = ShareCharge<(Option<u64>, u64)>;

impl ByteBudget {
    /// Returns whether partitions are counted once the budget has `added_bytes` more.
    pub fn needs_partition_charge(&self, added_bytes: usize) -> bool {
        is_contended(self.max_bytes, self.get_reserved_bytes() + added_bytes)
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
        let key = (self.holder, partition);
        let free_bytes = budget.get_free_bytes_within(self.holder, priority);
        if budget.partition_bytes.get_bytes(key) / FREE_BYTES_FACTOR > free_bytes {
            let message = format!("{budget:?}, and {size_bytes} more exceed the database's share");
            return Err(Unknown::new(UnknownReason::Overloaded, message));
        }
        Ok(Some(budget.partition_bytes.charge_bytes(key, size_bytes)))
    }
}
