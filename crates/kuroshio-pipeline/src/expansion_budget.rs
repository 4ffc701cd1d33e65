//! A budget for the bundles that need far more memory than their size, which serves the databases of all shards in order.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use kuroshio_budget::{ByteBudget, Reservation, compute_free_bytes};

#[derive(Debug)]
pub(crate) struct ExpansionBudget {
    pub bytes: Arc<ByteBudget>,
    /// The size that each ticket waits for, by its number.
    awaited_sizes: Mutex<BTreeMap<u64, usize>>,
}

/// A position in the queue of an [`ExpansionBudget`], which is given up on drop.
pub(crate) struct QueueTicket {
    budget: Arc<ExpansionBudget>,
    number: u64,
}

impl Drop for QueueTicket {
    fn drop(&mut self) {
        self.budget.lock_queue().remove(&self.number);
    }
}

impl ExpansionBudget {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        let bytes = ByteBudget::new("the expanded bundles of the leader's node", max_bytes);
        Arc::new(Self { bytes, awaited_sizes: Mutex::default() })
    }

    fn lock_queue(&self) -> MutexGuard<'_, BTreeMap<u64, usize>> {
        self.awaited_sizes.lock().expect("a panic ends the process")
    }

    pub fn is_full(&self) -> bool {
        self.bytes.get_reserved_bytes() >= self.bytes.get_max_bytes()
    }

    /// Adds `size_bytes` to `reservation`, or returns the ticket for the next attempt. The first of the queue may exceed the
    /// whole budget. Any other proceeds only if it fits together with all earlier ones.
    pub fn reserve_bytes(
        self: &Arc<Self>,
        reservation: &mut Reservation,
        size_bytes: usize,
        ticket: Option<QueueTicket>,
    ) -> Result<(), QueueTicket> {
        let mut queue = self.lock_queue();
        let next_number = queue.last_key_value().map_or(0, |(number, _)| number + 1);
        let number = ticket.as_ref().map_or(next_number, |ticket| ticket.number);
        let earlier_bytes: usize = queue.range(..number).map(|(_, size_bytes)| size_bytes).sum();
        let required_bytes = if earlier_bytes == 0 { 1 } else { earlier_bytes + size_bytes };
        let (max_bytes, total_bytes) = (self.bytes.get_max_bytes(), self.bytes.get_reserved_bytes());
        if required_bytes <= compute_free_bytes(max_bytes, total_bytes, reservation.get_size_bytes()) {
            reservation.force_bytes(size_bytes);
            // The drop of `ticket` takes the lock.
            drop(queue);
            return Ok(());
        }
        queue.insert(number, size_bytes);
        Err(ticket.unwrap_or_else(|| QueueTicket { budget: self.clone(), number }))
    }
}
