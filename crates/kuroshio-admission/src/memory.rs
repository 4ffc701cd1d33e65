//! A bound on the memory of buffers that pass between threads. It performs no I/O.
//!
//! A holder may reserve at most twice the memory that is still free. One holder can therefore use two thirds of the
//! limit, and `n` overloaded holders leave `1 / (2n + 1)` of it to the others. Each [`MemoryPriority`] leaves a part
//! to the higher ones, so large reservations never exclude small ones, not even those of the same holder.

mod partition;
mod wait_queue;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{Shortage, Unknown, UnknownReason};

pub use self::partition::PartitionCharge;
pub use self::wait_queue::MemoryClaim;
use self::wait_queue::WaitQueue;
use crate::ShareTable;

/// A holder of less than 1/16 of a limit may add a buffer that exceeds its share.
const SMALL_HOLDER_DIVISOR: usize = 16;

/// Returns the size by which a holder of `holder_bytes` may grow while all holders together have `total_bytes` of `max_bytes`.
/// This is the rule of every memory share of a node.
pub fn compute_free_bytes(max_bytes: usize, total_bytes: usize, holder_bytes: usize) -> usize {
    max_bytes.saturating_sub(total_bytes + holder_bytes / 2)
}

/// The part of a budget up to which a reservation may grow.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPriority {
    /// 3/4.
    Bulk,
    /// 9/10.
    Medium,
    /// The whole budget.
    Small,
    /// Any size while the holder's share is not full, for work that can be neither refused nor divided.
    Overcommit,
}

impl MemoryPriority {
    /// Returns `Bulk` above [`SMALL_RESULT_BYTES`], and otherwise `Small`.
    pub fn from_size(size_bytes: usize) -> Self {
        if size_bytes > SMALL_RESULT_BYTES { Self::Bulk } else { Self::Small }
    }
}

/// The bytes that are reserved, and their limit.
pub struct ByteBudget {
    /// Names the budget in refusals.
    name: &'static str,
    max_bytes: usize,
    reserved_bytes: AtomicUsize,
    holder_bytes: ShareTable<u64>,
    /// The bytes of each [`PartitionCharge`], by holder and partition.
    partition_bytes: ShareTable<(Option<u64>, u64)>,
    /// No claim fits unless `reserved_bytes` is below this. It is 0 without claims, so a release then takes no lock.
    wake_threshold_bytes: AtomicUsize,
    wait_queue: Mutex<WaitQueue>,
}

impl std::fmt::Debug for ByteBudget {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} hold {} of {} bytes", self.name, self.get_reserved_bytes(), self.max_bytes)
    }
}

impl ByteBudget {
    /// Creates a budget of `max_bytes`.
    pub fn new(name: &'static str, max_bytes: usize) -> Arc<Self> {
        let (reserved_bytes, holder_bytes, partition_bytes, wake_threshold_bytes, wait_queue) =
            Default::default();
        Arc::new(Self {
            name,
            max_bytes,
            reserved_bytes,
            holder_bytes,
            partition_bytes,
            wake_threshold_bytes,
            wait_queue,
        })
    }

    /// Returns an empty reservation of `holder`. With `None`, only the limit of the whole budget applies.
    pub fn create_reservation(self: &Arc<Self>, holder: Option<u64>) -> Reservation {
        Reservation { budget: self.clone(), holder, size_bytes: 0 }
    }

    /// Returns the sum of all reservations.
    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(SeqCst)
    }

    /// Returns [`compute_free_bytes`] for `holder`.
    pub fn get_free_bytes(&self, holder: Option<u64>) -> usize {
        self.get_free_bytes_within(holder, MemoryPriority::Small)
    }

    /// Like [`Self::get_free_bytes`], within the limit of `priority`.
    pub fn get_free_bytes_within(&self, holder: Option<u64>, priority: MemoryPriority) -> usize {
        compute_free_bytes(
            self.get_limit_bytes(priority),
            self.get_reserved_bytes(),
            self.get_holder_bytes(holder),
        )
    }

    /// Returns the error for `size_bytes` that do not fit.
    pub fn build_refusal(&self, size_bytes: usize) -> Unknown {
        let message = format!("{self:?}, and {size_bytes} more exceed the requester's share");
        Unknown::new(UnknownReason::Overloaded, message).mark_shortage(Shortage::Buffers)
    }

    /// Returns the limit.
    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Returns the size with which a buffer counts: half of the budget at most, so that an idle node can hold any buffer.
    pub fn measure_buffer(&self, buffer_bytes: usize) -> usize {
        buffer_bytes.min(self.max_bytes / 2)
    }

    fn get_limit_bytes(&self, priority: MemoryPriority) -> usize {
        match priority {
            MemoryPriority::Bulk => self.max_bytes / 4 * 3,
            MemoryPriority::Medium => self.max_bytes - self.max_bytes / 10,
            MemoryPriority::Small | MemoryPriority::Overcommit => self.max_bytes,
        }
    }

    fn get_holder_bytes(&self, holder: Option<u64>) -> usize {
        holder.map_or(0, |holder| self.holder_bytes.get_bytes(holder))
    }

    fn get_max_addition(&self, holder: Option<u64>, priority: MemoryPriority) -> usize {
        self.compute_max_addition(self.get_reserved_bytes(), holder, priority)
    }

    /// Like [`compute_free_bytes`], for an addition that is itself large enough to count toward the holder's share.
    fn compute_max_addition(
        &self,
        total_bytes: usize,
        holder: Option<u64>,
        priority: MemoryPriority,
    ) -> usize {
        let (limit_bytes, holder_bytes) = (self.get_limit_bytes(priority), self.get_holder_bytes(holder));
        match compute_free_bytes(limit_bytes, total_bytes, holder_bytes) {
            1.. if priority == MemoryPriority::Overcommit => usize::MAX,
            free_bytes if holder_bytes < limit_bytes / SMALL_HOLDER_DIVISOR => free_bytes,
            free_bytes => free_bytes - free_bytes / 3,
        }
    }

    fn try_add_bytes(&self, holder: Option<u64>, size_bytes: usize, priority: MemoryPriority) -> bool {
        let add_within_limit = |total_bytes: usize| {
            (size_bytes <= self.compute_max_addition(total_bytes, holder, priority))
                .then(|| total_bytes + size_bytes)
        };
        let is_added = self.reserved_bytes.fetch_update(SeqCst, SeqCst, add_within_limit).is_ok();
        if is_added && let Some(holder) = holder {
            self.holder_bytes.add_bytes(holder, size_bytes);
        }
        is_added
    }
}

/// A part of a [`ByteBudget`], which is released on drop.
#[derive(Debug)]
pub struct Reservation {
    budget: Arc<ByteBudget>,
    holder: Option<u64>,
    size_bytes: usize,
}

impl Reservation {
    /// Returns the reserved size.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the `holder` of [`ByteBudget::create_reservation`].
    pub fn get_holder(&self) -> Option<u64> {
        self.holder
    }

    /// Returns the budget of which this is a part.
    pub fn get_budget(&self) -> &Arc<ByteBudget> {
        &self.budget
    }

    /// Returns an empty reservation of the same budget and holder.
    pub fn create_sibling(&self) -> Self {
        Self { budget: self.budget.clone(), holder: self.holder, size_bytes: 0 }
    }

    /// Returns the largest `size_bytes` that [`Self::add_bulk_bytes`] accepts now.
    pub fn get_free_bulk_bytes(&self) -> usize {
        self.budget.get_max_addition(self.holder, MemoryPriority::Bulk)
    }

    /// Grows by `size_bytes`, or refuses with `Overloaded` and stays unchanged.
    pub fn add_bytes(&mut self, size_bytes: usize) -> Result<(), Unknown> {
        self.add_bytes_within(size_bytes, MemoryPriority::Small)
    }

    /// Like [`Self::add_bytes`], and leaves a quarter of the budget free.
    pub fn add_bulk_bytes(&mut self, size_bytes: usize) -> Result<(), Unknown> {
        self.add_bytes_within(size_bytes, MemoryPriority::Bulk)
    }

    /// Grows or shrinks to [`ByteBudget::measure_buffer`], or refuses with `Overloaded` and stays unchanged.
    pub fn resize_to(&mut self, buffer_bytes: usize) -> Result<(), Unknown> {
        self.resize_within(buffer_bytes, MemoryPriority::Small)
    }

    /// Like [`Self::resize_to`], and leaves a quarter of the budget free.
    pub fn resize_to_bulk(&mut self, buffer_bytes: usize) -> Result<(), Unknown> {
        self.resize_within(buffer_bytes, MemoryPriority::Bulk)
    }

    /// Like [`Self::resize_to`], or like [`Self::resize_to_bulk`] for a buffer above [`SMALL_RESULT_BYTES`].
    pub fn resize_by_size_class(&mut self, buffer_bytes: usize) -> Result<(), Unknown> {
        self.resize_within(buffer_bytes, MemoryPriority::from_size(buffer_bytes))
    }

    /// Grows by `size_bytes` even beyond the limit, for memory that is already in use and cannot be discarded.
    pub fn force_bytes(&mut self, size_bytes: usize) {
        self.budget.reserved_bytes.fetch_add(size_bytes, SeqCst);
        if let Some(holder) = self.holder {
            self.budget.holder_bytes.add_bytes(holder, size_bytes);
        }
        self.size_bytes += size_bytes;
    }

    /// Shrinks by `size_bytes`, which the reservation must hold.
    pub fn release_bytes(&mut self, size_bytes: usize) {
        if size_bytes == 0 {
            return;
        }
        self.subtract_bytes(size_bytes);
        if let Some(holder) = self.holder {
            self.budget.holder_bytes.release_bytes(holder, size_bytes);
        }
        let total_bytes = self.budget.reserved_bytes.fetch_sub(size_bytes, SeqCst) - size_bytes;
        if total_bytes < self.budget.wake_threshold_bytes.load(SeqCst) {
            self.budget.update_queue(|_| ());
        }
    }

    /// Moves `size_bytes`, which the reservation must hold, to a new reservation.
    pub fn split_off(&mut self, size_bytes: usize) -> Self {
        self.subtract_bytes(size_bytes);
        Self { budget: self.budget.clone(), holder: self.holder, size_bytes }
    }

    /// Moves all bytes to a new reservation.
    pub fn take_all(&mut self) -> Self {
        self.split_off(self.size_bytes)
    }

    /// Takes over the bytes of `other`, which has the same budget and holder.
    pub fn merge_from(&mut self, mut other: Self) {
        assert!(
            Arc::ptr_eq(&self.budget, &other.budget) && self.holder == other.holder,
            "other has holder {:?} of {}, expected {:?} of {}",
            other.holder,
            other.budget.name,
            self.holder,
            self.budget.name
        );
        self.size_bytes += std::mem::take(&mut other.size_bytes);
    }

    /// Returns `buffer` in a form that holds this reservation until its last clone or slice is dropped.
    pub fn attach_to(self, buffer: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(ReservedBuffer { buffer, _reservation: self })
    }

    /// Like [`Self::attach_to`], and first takes the size of `buffer` as [`Self::resize_to`] counts it, even beyond the limit.
    /// The reservation must cover about that size already, or else its holder can exclude all others.
    pub fn hold_buffer(mut self, mut buffer: Vec<u8>) -> Bytes {
        buffer.shrink_to_fit();
        let target_bytes = self.budget.measure_buffer(buffer.len());
        match target_bytes.checked_sub(self.size_bytes) {
            Some(missing_bytes) => self.force_bytes(missing_bytes),
            None => self.release_bytes(self.size_bytes - target_bytes),
        }
        self.attach_to(buffer)
    }

    fn resize_within(&mut self, buffer_bytes: usize, priority: MemoryPriority) -> Result<(), Unknown> {
        let target_bytes = self.budget.measure_buffer(buffer_bytes);
        if target_bytes > self.size_bytes {
            return self.add_bytes_within(target_bytes - self.size_bytes, priority);
        }
        self.release_bytes(self.size_bytes - target_bytes);
        Ok(())
    }

    /// Like [`Self::add_bytes`], within the limit of `priority`. It does not queue behind claims.
    pub fn add_bytes_within(&mut self, size_bytes: usize, priority: MemoryPriority) -> Result<(), Unknown> {
        if !self.budget.try_add_bytes(self.holder, size_bytes, priority) {
            return Err(self.budget.build_refusal(size_bytes));
        }
        self.size_bytes += size_bytes;
        Ok(())
    }

    fn subtract_bytes(&mut self, size_bytes: usize) {
        assert!(
            size_bytes <= self.size_bytes,
            "size_bytes {size_bytes} exceeds the reserved {}",
            self.size_bytes
        );
        self.size_bytes -= size_bytes;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_bytes(self.size_bytes);
    }
}

struct ReservedBuffer<B> {
    buffer: B,
    _reservation: Reservation,
}

impl<B: AsRef<[u8]>> AsRef<[u8]> for ReservedBuffer<B> {
    fn as_ref(&self) -> &[u8] {
        self.buffer.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reserve_all_bulk(budget: &Arc<ByteBudget>, holder: Option<u64>) -> Vec<Reservation> {
        let reserve_bulk = || {
            let mut reservation = budget.create_reservation(holder);
            reservation.resize_to_bulk(10).ok().map(|()| reservation)
        };
        std::iter::from_fn(reserve_bulk).collect()
    }

    #[test]
    fn bulk_reservations_leave_memory_to_other_holders_and_to_small_reservations() {
        let budget = ByteBudget::new("tests", 1200);
        let reservations = [Some(1), Some(2), None].map(|holder| reserve_all_bulk(&budget, holder));
        assert_eq!(reservations.each_ref().map(Vec::len), [60, 20, 10]);
        let mut small_reservation = budget.create_reservation(Some(2));
        assert_eq!(small_reservation.add_bytes(135).unwrap_err().reason, UnknownReason::Overloaded);
        assert_eq!(small_reservation.add_bytes(134), Ok(()));
        drop((reservations, small_reservation));
        assert_eq!(budget.get_reserved_bytes(), 0);
    }

    #[test]
    fn full_share_refuses_no_other_holder_or_partition() {
        let budget = ByteBudget::new("tests", 1200);
        let reservations = reserve_all_bulk(&budget, Some(0));
        let _charge = reservations[0].charge_partition(0, 600, MemoryPriority::Bulk).unwrap();
        assert!(reservations[0].charge_partition(0, 10, MemoryPriority::Bulk).is_err());
        for number in 1..=20_000 {
            let mut reservation = budget.create_reservation(Some(number));
            assert_eq!(reservation.add_bulk_bytes(10), Ok(()), "holder {number}");
            assert!(
                reservations[0].charge_partition(number, 10, MemoryPriority::Bulk).is_ok(),
                "partition {number}"
            );
        }
    }

    #[test]
    fn second_buffer_of_a_holder_stays_within_its_share() {
        let budget = ByteBudget::new("tests", 1200);
        let mut reservation = budget.create_reservation(Some(1));
        assert_eq!(reservation.add_bulk_bytes(350), Ok(()));
        assert!(reservation.add_bulk_bytes(251).is_err());
        assert_eq!(reservation.add_bulk_bytes(250), Ok(()));
    }

    #[test]
    fn buffer_beyond_the_limit_excludes_no_other_holder() {
        let budget = ByteBudget::new("tests", 1000);
        let _buffer = budget.create_reservation(Some(1)).hold_buffer(vec![7; 5000]);
        assert_eq!(budget.create_reservation(Some(2)).add_bytes(100), Ok(()));
    }

    #[test]
    fn idle_budget_holds_one_buffer_of_any_size() {
        let budget = ByteBudget::new("tests", 1000);
        let [mut first, mut second] = [None; 2].map(|holder| budget.create_reservation(holder));
        assert_eq!(first.resize_to_bulk(5000), Ok(()));
        assert!(second.resize_to_bulk(5000).is_err());
        assert_eq!(first.resize_to(100), Ok(()));
        assert_eq!(second.resize_to_bulk(5000), Ok(()));
        assert_eq!(budget.get_reserved_bytes(), 600);
    }

    #[test]
    fn reservation_lasts_as_long_as_any_slice_of_its_buffer() {
        let budget = ByteBudget::new("tests", 10);
        let mut reservation = budget.create_reservation(Some(1));
        reservation.force_bytes(30);
        let mut part = reservation.split_off(5);
        part.merge_from(reservation.split_off(15));
        let slice = part.attach_to(vec![7; 20]).slice(18..);
        drop(reservation);
        assert_eq!((&slice[..], budget.get_reserved_bytes()), (&[7, 7][..], 20));
        drop(slice);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}
