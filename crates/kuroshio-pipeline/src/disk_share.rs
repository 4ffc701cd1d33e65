//! One pipeline's part of the disk budgets of its shard's replicas.
//!
//! A bundle cannot be refused once it is stamped. So it counts against the credit of every replica from its stamp until its
//! entry is proposed, when the replicas take over. A pop, a failed check or a range deletion can write thousands of times its
//! own size, and counts with an upper bound until it is evaluated. Such a bound makes other bundles wait, and refuses none.
//!
//! Trims, deletions and changes of settings are never refused, and a foreign file can take the space of a stamped bundle.
//! So an entry is proposed only once it fits on the leader's disk.

use std::sync::Arc;

use indexmap::IndexSet;
use kuroshio_admission::{
    DiskBudget, DiskCredit, DiskPriority, DiskReservation, ENTRY_SPACE_FACTOR, SpaceKind,
};
use kuroshio_proto::DatabaseId;

/// The upper bounds of a shard may reach 1/2 of the credit of pops, and those of one batch 1/32.
const SHARD_BOUND_DIVISOR: u64 = 2;
const BATCH_BOUND_DIVISOR: u64 = 32;
/// Up to 1/256 of the unreserved space is not published to the node's budget, so most bundles write no shared memory.
const UNPUBLISHED_DIVISOR: u64 = 256;

/// The sizes with which stamped inputs count until they are evaluated.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct DiskCharge {
    pub input_bytes: u64,
    /// An upper bound of the stored keys and values that they copy to their records and feed events.
    pub max_expansion_bytes: u64,
}

impl DiskCharge {
    pub fn get_space_bytes(&self) -> u64 {
        ENTRY_SPACE_FACTOR * (self.input_bytes + self.max_expansion_bytes)
    }
}

pub(crate) struct DiskShare {
    /// The least credit among the reachable followers.
    pub follower_credit: DiskCredit,
    /// The credit that a quorum of the voters has. It admits creations, which one full disk must not stop.
    pub quorum_credit: DiskCredit,
    /// The least credit among all replicas at the start of this iteration, and the same less the space of `unproposed_bytes`.
    total_credit: DiskCredit,
    credit: DiskCredit,
    /// The space on this node's disk that the entries of this iteration may still take.
    proposal_credit_bytes: u64,
    /// The size of the stamped inputs of unevaluated batches, and of the evaluated batches that are not proposed.
    unproposed_bytes: u64,
    /// The part of `unproposed_bytes` that can grow a database.
    growth_bytes: u64,
    /// The sum of [`DiskCharge::max_expansion_bytes`] over the unevaluated batches.
    max_expansion_bytes: u64,
    reservation: DiskReservation,
    waiting_databases: IndexSet<DatabaseId, foldhash::fast::RandomState>,
    /// Whether a bundle has had to wait since the last bound was released.
    is_blocked: bool,
}

impl DiskShare {
    pub fn new(budget: &Arc<DiskBudget>) -> Self {
        Self {
            follower_credit: DiskCredit::UNLIMITED,
            quorum_credit: DiskCredit::UNLIMITED,
            total_credit: budget.get_credit(),
            credit: budget.get_credit(),
            proposal_credit_bytes: budget.get_credit().get_bytes(DiskPriority::Log),
            unproposed_bytes: 0,
            growth_bytes: 0,
            max_expansion_bytes: 0,
            reservation: budget.create_reservation(SpaceKind::Temporary),
            waiting_databases: IndexSet::default(),
            is_blocked: false,
        }
    }

    fn get_space_bytes(&self) -> u64 {
        ENTRY_SPACE_FACTOR * (self.unproposed_bytes + self.max_expansion_bytes)
    }

    /// Begins an iteration of the event loop.
    pub fn update_credit(&mut self) {
        self.reservation.set_size(self.reservation.get_size_bytes().min(self.get_space_bytes()));
        let own_credit = self.reservation.get_total_credit();
        self.proposal_credit_bytes = own_credit.get_bytes(DiskPriority::Log);
        self.total_credit = own_credit.intersect_credit(self.follower_credit);
        self.add_unproposed_bytes(0);
    }

    pub fn get_credit(&self) -> &DiskCredit {
        &self.credit
    }

    pub fn refuses_growth(&self) -> bool {
        !self.credit.has_space(DiskPriority::Growth)
    }

    pub fn can_propose_growth(&self) -> bool {
        self.growth_bytes > 0 || !self.refuses_growth()
    }

    fn exceeds_credit_fraction(&self, max_expansion_bytes: u64, divisor: u64) -> bool {
        ENTRY_SPACE_FACTOR * max_expansion_bytes > self.credit.get_bytes(DiskPriority::Pop) / divisor
    }

    /// Returns whether a batch with `charge` must end, so that its bounds do not make other databases wait.
    pub fn is_batch_full(&self, charge: DiskCharge) -> bool {
        self.exceeds_credit_fraction(charge.max_expansion_bytes, BATCH_BOUND_DIVISOR)
    }

    /// Returns whether a bundle can be stamped or has to wait for an evaluation, or `None` if it does not fit.
    pub fn try_reserve(
        &mut self,
        database: DatabaseId,
        priority: DiskPriority,
        charge: DiskCharge,
    ) -> Option<bool> {
        if database.is_system() {
            // A full follower must not stop the control plane, which moves its replicas away.
            let size_bytes = ENTRY_SPACE_FACTOR * (self.unproposed_bytes + charge.input_bytes);
            return self
                .reservation
                .get_total_credit()
                .permits_write(DiskPriority::Log, size_bytes)
                .then_some(true);
        }
        if !self.credit.permits_write(priority, charge.get_space_bytes()) {
            return None;
        }
        let can_expand = charge.max_expansion_bytes > 0;
        if can_expand && self.waiting_databases.contains(&database) {
            return Some(false);
        }
        let added_bytes = (self.get_space_bytes() + charge.get_space_bytes())
            .saturating_sub(self.reservation.get_size_bytes());
        let total_bytes = ENTRY_SPACE_FACTOR * self.max_expansion_bytes + charge.get_space_bytes();
        if !(can_expand && self.exceeds_credit_fraction(self.max_expansion_bytes, SHARD_BOUND_DIVISOR))
            && self.credit.permits_write(priority, total_bytes)
            && (added_bytes <= self.credit.get_bytes(DiskPriority::Read) / UNPUBLISHED_DIVISOR
                || self.reservation.try_grow(DiskPriority::Read, added_bytes))
        {
            return Some(true);
        }
        (self.max_expansion_bytes > 0).then(|| {
            self.is_blocked = true;
            self.waiting_databases.insert(database);
            false
        })
    }

    /// Adds the `charge` of a stamped input to that of its batch.
    pub fn charge_input(
        &mut self,
        priority: DiskPriority,
        charge: DiskCharge,
        batch_charge: &mut DiskCharge,
    ) {
        batch_charge.input_bytes += charge.input_bytes;
        batch_charge.max_expansion_bytes += charge.max_expansion_bytes;
        self.max_expansion_bytes += charge.max_expansion_bytes;
        self.add_unproposed_bytes(charge.input_bytes);
        if priority == DiskPriority::Growth {
            self.growth_bytes += charge.input_bytes;
        }
    }

    /// Ends the `charge` of an evaluated batch, whose actual size is added next.
    pub fn release_charge(&mut self, charge: DiskCharge) {
        self.max_expansion_bytes -= charge.max_expansion_bytes;
        self.is_blocked &= charge.max_expansion_bytes == 0;
        self.unproposed_bytes -= charge.input_bytes;
    }

    pub fn add_unproposed_bytes(&mut self, size_bytes: u64) {
        self.unproposed_bytes += size_bytes;
        self.credit = self.total_credit.subtract_bytes(ENTRY_SPACE_FACTOR * self.unproposed_bytes);
    }

    /// Returns the size of the largest entry that may be proposed now.
    pub fn get_max_entry_bytes(&self) -> u64 {
        self.proposal_credit_bytes / ENTRY_SPACE_FACTOR
    }

    pub fn record_proposal(&mut self, size_bytes: u64) {
        self.proposal_credit_bytes =
            self.proposal_credit_bytes.saturating_sub(ENTRY_SPACE_FACTOR * size_bytes);
        self.unproposed_bytes -= size_bytes;
        self.growth_bytes = self.growth_bytes.saturating_sub(size_bytes).min(self.unproposed_bytes);
    }

    /// Returns whether [`Self::pop_ready_database`] has a result.
    pub fn has_ready_database(&self) -> bool {
        !self.is_blocked && !self.waiting_databases.is_empty()
    }

    /// Returns the database that has waited longest, once a batch has been evaluated.
    pub fn pop_ready_database(&mut self) -> Option<DatabaseId> {
        self.has_ready_database().then(|| self.waiting_databases.shift_remove_index(0)).flatten()
    }
}
