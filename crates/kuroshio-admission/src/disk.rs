//! The disk space of one node. Every writer reserves from it before it writes. It performs no I/O and takes no lock.
//!
//! The host reports measurements. The unreserved space is the measured free space, less what a flush of the store would
//! write, less all reservations. Space that a holder has used counts until a measurement that began later has ended. Each
//! byte is thus always in a reservation, in the size of the flush, or on the disk, and a flush needs no reservation.
//!
//! Each [`DiskPriority`] leaves a part of the unreserved space to the later ones (`journal/decisions/disk-budget.md`).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};

/// The disk space of a log entry, as a multiple of its size: the log, the history, the rows, and their overhead.
pub const ENTRY_SPACE_FACTOR: u64 = 4;
/// The space that priorities leave to each other is a fraction of [`DiskSpace::margin_bytes`], or of this if it is less.
const MAX_FLOOR_BYTES: u64 = 128 << 20;
/// The credit of entries that a leader needs for the changes of the control plane. The smallest margin leaves them twice this.
const MIN_LEADER_CREDIT_BYTES: u64 = 128 << 10;

/// The purpose of a write. As a disk fills, the priorities are refused in about this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskPriority {
    /// Bundles that can grow a database, moves, and the catch-up of a replica that no commit needs.
    Growth,
    /// The removal of expired keys, which causes compactions.
    Expiry,
    /// Writes that only gain speed: automatic compactions, and the preallocation of log segments.
    Compaction,
    /// The snapshot of a voter, and a backlog that commits wait for.
    Repair,
    /// Pops and conditional deletions, whose records hold values.
    Pop,
    /// Unconditional deletions, cancellations, and the last chunks of a move.
    Delete,
    /// The entry that a strong read of a newly expired key needs. No request leaves less space than this priority does.
    Read,
    /// A copy that frees its source: a range compaction, a rewrite of blobs or history, or a relocation in the log.
    Reclamation,
    /// Entries that a leader has accepted. Small ones, such as the deletion of a database, fit even if a flush does not.
    Log,
    /// Each write to the log, which may be a vote or a truncation. It may use the space that entries have reserved, because
    /// only a leader commits those and thus ends their reservations.
    LogWrite,
}

impl DiskPriority {
    /// All priorities, in order.
    pub const ALL: [Self; 10] = {
        use DiskPriority::*;
        [Growth, Expiry, Compaction, Repair, Pop, Delete, Read, Reclamation, Log, LogWrite]
    };
}

/// The bytes that each priority may still reserve on one disk, or on each of several.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskCredit([u64; DiskPriority::ALL.len()]);

impl DiskCredit {
    /// The credit of a disk that has not been measured.
    pub const UNLIMITED: Self = Self([u64::MAX; DiskPriority::ALL.len()]);

    /// Takes the credit of each priority from `get_bytes`.
    pub fn from_priorities(get_bytes: impl FnMut(DiskPriority) -> u64) -> Self {
        Self(DiskPriority::ALL.map(get_bytes))
    }

    /// Returns whether the disk accepts no request, and too few entries for a leader.
    pub fn is_exhausted(&self) -> bool {
        !self.has_space(DiskPriority::Read) && self.get_bytes(DiskPriority::Log) < MIN_LEADER_CREDIT_BYTES
    }

    /// Returns the credit of `priority`.
    pub fn get_bytes(&self, priority: DiskPriority) -> u64 {
        self.0[priority as usize]
    }

    /// Returns whether `priority` has any credit.
    pub fn has_space(&self, priority: DiskPriority) -> bool {
        self.get_bytes(priority) > 0
    }

    /// Returns whether `size_bytes` may be reserved. The last request of a priority may exceed its credit, so that a disk
    /// that refuses one request refuses those of every size, and reports that it is full.
    pub fn permits_write(&self, priority: DiskPriority, size_bytes: u64) -> bool {
        use DiskPriority::*;
        match priority {
            Growth | Expiry | Pop | Delete | Read => {
                self.has_space(priority) && size_bytes <= self.get_bytes(Read)
            }
            Compaction | Repair | Reclamation | Log | LogWrite => size_bytes <= self.get_bytes(priority),
        }
    }

    /// Returns the credit after a reservation of `size_bytes`.
    pub fn subtract_bytes(self, size_bytes: u64) -> Self {
        Self(self.0.map(|credit_bytes| credit_bytes.saturating_sub(size_bytes)))
    }

    /// Returns the credit for writes that go to both disks.
    pub fn intersect_credit(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].min(other.0[index])))
    }
}

/// One measurement of a disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DiskSpace<Size = u64> {
    /// The available space of the file system.
    pub free_bytes: Size,
    /// What a flush of the store would write. It is measured before `free_bytes`, so a concurrent flush is not missed.
    pub flush_bytes: Size,
    /// What running flushes and compactions have already written.
    pub partial_output_bytes: Size,
    /// What all flushes, compactions and rewrites together may still need.
    pub compaction_bytes: Size,
    /// The files of deleted databases and replicas that a view of the store retains.
    pub pinned_bytes: Size,
    /// The space that growth leaves free beyond `compaction_bytes`.
    pub fixed_reserve_bytes: Size,
    /// The space that the priorities other than growth divide among themselves.
    pub margin_bytes: Size,
}

impl DiskSpace {
    /// Describes a disk with an empty store, whose margin is its whole reserve.
    pub fn new(free_bytes: u64, fixed_reserve_bytes: u64) -> Self {
        Self { free_bytes, fixed_reserve_bytes, margin_bytes: fixed_reserve_bytes, ..Self::default() }
    }

    /// Returns the free space below which growth is refused.
    pub fn get_reserve_bytes(&self) -> u64 {
        self.fixed_reserve_bytes + self.compaction_bytes
    }

    fn can_flush(&self) -> bool {
        self.flush_bytes <= self.free_bytes
    }

    fn get_floor_bytes(&self) -> u64 {
        self.margin_bytes.min(MAX_FLOOR_BYTES)
    }

    /// `removal_bytes` is the space that was charged for removals since the disk reached its reserve.
    fn compute_credit(&self, reserved_sizes: KindSizes, removal_bytes: u64) -> DiskCredit {
        let [data_bytes, temporary_bytes, log_write_bytes] = reserved_sizes;
        let (margin_bytes, floor_bytes) = (self.margin_bytes, self.get_floor_bytes());
        // `compaction_bytes` includes the flush and the copies, so the priorities that leave it free do not count them again.
        let free_bytes = self.free_bytes.saturating_sub(data_bytes);
        let unreserved_bytes = free_bytes
            .saturating_sub((self.flush_bytes + temporary_bytes).saturating_sub(self.partial_output_bytes));
        let subtract_floor = |size_bytes: u64| unreserved_bytes.saturating_sub(size_bytes);
        let subtract_reserve =
            |size_bytes: u64| free_bytes.saturating_sub(self.compaction_bytes + size_bytes);
        // Removals leave the space of compactions free. If something else has taken it, they get a part of what is left.
        let compute_removal_bytes = |quarter_count: u64| {
            let allowance_bytes = margin_bytes.min(self.free_bytes) / 4 * quarter_count;
            subtract_reserve(margin_bytes / 4 * (4 - quarter_count))
                .max(allowance_bytes.saturating_sub(removal_bytes))
        };
        DiskCredit::from_priorities(|priority| match priority {
            DiskPriority::Growth => {
                subtract_floor(floor_bytes / 4).min(subtract_reserve(self.fixed_reserve_bytes))
            }
            DiskPriority::Expiry => subtract_floor(floor_bytes / 4).min(subtract_reserve(margin_bytes / 2)),
            DiskPriority::Compaction => {
                subtract_floor(floor_bytes / 2).max(subtract_floor(floor_bytes / 8) / 4)
            }
            DiskPriority::Repair => subtract_floor(floor_bytes / 4),
            DiskPriority::Pop => subtract_floor(floor_bytes / 8).min(compute_removal_bytes(2)),
            DiskPriority::Delete => subtract_floor(floor_bytes / 16).min(compute_removal_bytes(3)),
            DiskPriority::Read => subtract_floor(floor_bytes / 16),
            DiskPriority::Reclamation => {
                subtract_floor(floor_bytes / 4).max(subtract_floor(floor_bytes / 32) / 2)
            }
            DiskPriority::Log => {
                let small_bytes = floor_bytes / 128;
                // They never take the space of a flush that still fits, because only a flush frees the log.
                let free_bytes = if self.can_flush() { unreserved_bytes } else { free_bytes };
                subtract_floor(floor_bytes / 32).max(small_bytes.min(free_bytes.saturating_sub(small_bytes)))
            }
            DiskPriority::LogWrite => {
                let flush_bytes = if self.can_flush() { self.flush_bytes } else { 0 };
                self.free_bytes.saturating_sub(flush_bytes + log_write_bytes + floor_bytes / 256)
            }
        })
    }
}

/// How long the space of a reservation stays in use.
#[derive(Debug, Clone, Copy)]
pub enum SpaceKind {
    /// Entries and snapshots, which add data to the node.
    Data,
    /// Copies, which free their sources, and upper bounds, which a smaller reservation replaces.
    Temporary,
    /// Writes to the log. Their entries are also `Data`, so only [`DiskPriority::LogWrite`] counts them.
    LogWrite,
}

/// A size for each [`SpaceKind`].
type KindSizes<Size = u64> = [Size; 3];

/// The disk space of one node. It is unlimited until the first measurement.
#[derive(Debug)]
pub struct DiskBudget {
    space: DiskSpace<AtomicU64>,
    /// The size of the reservations, plus `used_bytes`.
    reserved_bytes: KindSizes<AtomicU64>,
    /// The space that holders have used, and that no completed measurement covers.
    used_bytes: KindSizes<AtomicU64>,
    removal_bytes: AtomicU64,
}

impl Default for DiskBudget {
    fn default() -> Self {
        let (reserved_bytes, used_bytes, removal_bytes) = Default::default();
        let space = DiskSpace { free_bytes: u64::MAX.into(), ..DiskSpace::default() };
        Self { space, reserved_bytes, used_bytes, removal_bytes }
    }
}

impl DiskBudget {
    /// Takes the result of `measure_space`, which covers all writes that ended before this call. Calls must not overlap.
    pub fn update_space<Error>(
        &self,
        measure_space: impl FnOnce() -> Result<DiskSpace, Error>,
    ) -> Result<DiskSpace, Error> {
        let used_sizes = self.used_bytes.each_ref().map(|size_bytes| size_bytes.load(SeqCst));
        let space = measure_space()?;
        // `get_space` loads in the opposite order, so it combines no earlier free space with a later size of the flush.
        self.space.free_bytes.store(space.free_bytes, SeqCst);
        self.space.partial_output_bytes.store(space.partial_output_bytes, SeqCst);
        self.space.flush_bytes.store(space.flush_bytes, SeqCst);
        self.space.compaction_bytes.store(space.compaction_bytes, SeqCst);
        self.space.pinned_bytes.store(space.pinned_bytes, SeqCst);
        self.space.fixed_reserve_bytes.store(space.fixed_reserve_bytes, SeqCst);
        self.space.margin_bytes.store(space.margin_bytes, SeqCst);
        for (index, size_bytes) in used_sizes.into_iter().enumerate() {
            self.used_bytes[index].fetch_sub(size_bytes, SeqCst);
            self.reserved_bytes[index].fetch_sub(size_bytes, SeqCst);
        }
        if !self.is_full() {
            self.removal_bytes.store(0, SeqCst);
        }
        Ok(space)
    }

    /// Like [`Self::update_space`], for a host that writes nothing while it measures.
    pub fn set_space(&self, space: DiskSpace) {
        let Ok(_) = self.update_space(|| Ok::<_, std::convert::Infallible>(space));
    }

    fn get_space(&self) -> DiskSpace {
        DiskSpace {
            margin_bytes: self.space.margin_bytes.load(SeqCst),
            fixed_reserve_bytes: self.space.fixed_reserve_bytes.load(SeqCst),
            pinned_bytes: self.space.pinned_bytes.load(SeqCst),
            compaction_bytes: self.space.compaction_bytes.load(SeqCst),
            flush_bytes: self.space.flush_bytes.load(SeqCst),
            partial_output_bytes: self.space.partial_output_bytes.load(SeqCst),
            free_bytes: self.space.free_bytes.load(SeqCst),
        }
    }

    /// Returns what each priority may reserve now.
    pub fn get_credit(&self) -> DiskCredit {
        self.compute_credit(self.get_reserved_sizes())
    }

    fn get_reserved_sizes(&self) -> KindSizes {
        self.reserved_bytes.each_ref().map(|size_bytes| size_bytes.load(SeqCst))
    }

    fn compute_credit(&self, reserved_sizes: KindSizes) -> DiskCredit {
        self.get_space().compute_credit(reserved_sizes, self.removal_bytes.load(SeqCst))
    }

    /// Returns the space of all reservations, and of the writes that no measurement covers yet.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.get_reserved_sizes().iter().sum()
    }

    /// Returns whether the free space is below the reserve. The node then frees all that it can.
    pub fn is_full(&self) -> bool {
        let space = self.get_space();
        space.free_bytes < space.get_reserve_bytes()
    }

    /// Returns whether the disk is full, and views of the store retain enough deleted data to matter.
    pub fn needs_pinned_space(&self) -> bool {
        let space = self.get_space();
        space.pinned_bytes > space.get_floor_bytes() / 8 && self.is_full()
    }

    /// Returns `false` if something else has taken the space of the next flush, which would then stall the store.
    pub fn can_flush(&self) -> bool {
        self.get_space().can_flush()
    }

    /// Charges `size_bytes` to the removals. They are the space of entries of a shard that refuses growth.
    pub fn record_removal(&self, size_bytes: u64) {
        self.removal_bytes.fetch_add(size_bytes, SeqCst);
    }

    /// Returns an empty reservation.
    pub fn create_reservation(self: &Arc<Self>, kind: SpaceKind) -> DiskReservation {
        DiskReservation { budget: self.clone(), kind_index: kind as usize, size_bytes: 0 }
    }

    /// Reserves `size_bytes`, if the credit of `priority` permits it.
    pub fn try_reserve(
        self: &Arc<Self>,
        kind: SpaceKind,
        priority: DiskPriority,
        size_bytes: u64,
    ) -> Option<DiskReservation> {
        let mut reservation = self.create_reservation(kind);
        reservation.try_grow(priority, size_bytes).then_some(reservation)
    }
}

/// Space that its holder may write to. Dropping it reports all of it as used.
#[derive(Debug)]
pub struct DiskReservation {
    budget: Arc<DiskBudget>,
    kind_index: usize,
    size_bytes: u64,
}

impl DiskReservation {
    /// Returns the reserved size.
    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns the credit that the budget would have without this reservation.
    pub fn get_total_credit(&self) -> DiskCredit {
        let mut reserved_sizes = self.budget.get_reserved_sizes();
        reserved_sizes[self.kind_index] -= self.size_bytes;
        self.budget.compute_credit(reserved_sizes)
    }

    /// Adds `added_bytes`, if the credit of `priority` permits it. Returns whether it did.
    pub fn try_grow(&mut self, priority: DiskPriority, added_bytes: u64) -> bool {
        let add_size = |reserved_bytes: u64| {
            let mut reserved_sizes = self.budget.get_reserved_sizes();
            reserved_sizes[self.kind_index] = reserved_bytes;
            let credit = self.budget.compute_credit(reserved_sizes);
            credit.permits_write(priority, added_bytes).then(|| reserved_bytes + added_bytes)
        };
        let is_reserved =
            self.budget.reserved_bytes[self.kind_index].fetch_update(SeqCst, SeqCst, add_size).is_ok();
        self.size_bytes += if is_reserved { added_bytes } else { 0 };
        is_reserved
    }

    /// Sets the size regardless of the credit. Space that this releases must be unused.
    pub fn set_size(&mut self, size_bytes: u64) {
        if size_bytes != self.size_bytes {
            self.budget.reserved_bytes[self.kind_index]
                .fetch_add(size_bytes.wrapping_sub(self.size_bytes), SeqCst);
            self.size_bytes = size_bytes;
        }
    }

    /// Sets the size regardless of the credit, and reports the space that this releases as used.
    pub fn set_remaining_size(&mut self, size_bytes: u64) {
        if size_bytes < self.size_bytes {
            self.budget.used_bytes[self.kind_index].fetch_add(self.size_bytes - size_bytes, SeqCst);
            self.size_bytes = size_bytes;
        }
        self.set_size(size_bytes);
    }
}

impl Drop for DiskReservation {
    fn drop(&mut self) {
        self.set_remaining_size(0);
    }
}

#[cfg(test)]
mod tests {
    use super::DiskPriority::*;
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The reserve is 5 GiB, of which compactions need 1 GiB.
    fn build_space(free_mib: u64) -> DiskSpace {
        DiskSpace { compaction_bytes: 1024 * MIB, ..DiskSpace::new(free_mib * MIB, 4096 * MIB) }
    }

    fn create_budget(space: DiskSpace) -> Arc<DiskBudget> {
        let budget = Arc::new(DiskBudget::default());
        budget.set_space(space);
        budget
    }

    #[test]
    fn removals_are_limited_once_they_have_written_much_or_almost_no_space_is_left() {
        for (free_mib, written_mib, expected) in [
            (6000, 9000, Growth),
            (3500, 600, Expiry),
            (3000, 600, Delete),
            (2000, 600, Read),
            (500, 0, Pop),
            (500, 70, Delete),
            (500, 100, Read),
            (17, 0, Pop),
            (10, 0, Delete),
            (2, 0, Log),
        ] {
            let budget = create_budget(build_space(free_mib));
            budget.record_removal(ENTRY_SPACE_FACTOR * written_mib * MIB);
            for priority in [Growth, Expiry, Pop, Delete, Read, Log] {
                let is_permitted = budget.get_credit().permits_write(priority, 1000);
                assert_eq!(
                    is_permitted,
                    priority >= expected,
                    "{priority:?}, {free_mib} MiB free, {written_mib} written"
                );
            }
        }
    }

    #[test]
    fn used_space_counts_until_a_measurement_that_began_after_the_write() {
        let budget = create_budget(build_space(132));
        let reservation = budget.try_reserve(SpaceKind::Data, Repair, 70 * MIB).unwrap();
        let measure_during_write = || {
            drop(reservation);
            Ok::<_, ()>(build_space(132))
        };
        budget.update_space(measure_during_write).unwrap();
        budget.update_space(|| Err(())).unwrap_err();
        assert_eq!(budget.get_credit().get_bytes(Repair), 30 * MIB);
        budget.set_space(DiskSpace { flush_bytes: 20 * MIB, ..build_space(122) });
        assert_eq!(budget.get_credit().get_bytes(Repair), 70 * MIB);
    }

    #[test]
    fn concurrent_repairs_leave_space_for_removals() {
        let budget = create_budget(build_space(1032));
        let reserve_all = || std::iter::from_fn(|| budget.try_reserve(SpaceKind::Data, Repair, MIB)).count();
        let counts = std::thread::scope(|scope| {
            [(); 4].map(|()| scope.spawn(reserve_all)).map(|thread| thread.join().unwrap())
        });
        assert_eq!(counts.iter().sum::<usize>(), 1000);
        assert!(
            [Pop, Delete, Reclamation]
                .iter()
                .all(|&priority| budget.get_credit().permits_write(priority, MIB))
        );
    }

    #[test]
    fn copy_within_the_reserve_does_not_refuse_growth() {
        let budget = create_budget(build_space(5121));
        let _reservation = budget.try_reserve(SpaceKind::Temporary, Compaction, 1024 * MIB).unwrap();
        assert_eq!(budget.get_credit().get_bytes(Growth), MIB);
    }

    #[test]
    fn only_small_entries_may_use_the_space_of_a_flush() {
        let budget = create_budget(DiskSpace { flush_bytes: 60 * MIB, ..build_space(30) });
        assert!(!budget.can_flush());
        for priority in DiskPriority::ALL.into_iter().filter(|&priority| priority != LogWrite) {
            assert_eq!(budget.get_credit().get_bytes(priority), if priority == Log { MIB } else { 0 });
        }
    }

    #[test]
    fn log_writes_may_use_the_space_of_unapplied_entries_but_not_that_of_a_flush() {
        let budget = create_budget(DiskSpace { flush_bytes: 20 * MIB, ..build_space(30) });
        budget.create_reservation(SpaceKind::Data).set_size(100 * MIB);
        let writes = std::iter::from_fn(|| budget.try_reserve(SpaceKind::LogWrite, LogWrite, MIB));
        assert_eq!(writes.count(), 9);
    }
}
