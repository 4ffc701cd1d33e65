//! Admission: the budgets of memory and disk space, and the overload control of all stages at which requests wait. It
//! performs no I/O and takes the time as a parameter.
//!
//! A [`ByteBudget`] bounds buffers that pass between threads, a [`NodeBudget`] the memory of a node's shards, and a
//! [`DiskBudget`] the disk space.
//!
//! A *flow* is the requests of one class to one database. In a [`FairQueue`], flows take turns by cost, so only a flow
//! above its share waits for long. An [`OverloadDetector`] decides when such a wait ends in a refusal. A gateway's
//! [`RequestWindow`] moves the backlog from the cluster to its own queue, and by credits to the clients. See `docs/internals/overload.md`.
//!
//! Snapshots and moves take what the requests leave, at the [`BulkRate`]. So do refusals, through a [`RefusalQueue`].

mod bulk_rate;
mod detector;
mod disk;
mod lanes;
mod memory;
mod node_budget;
mod queue;
mod refusal_queue;
mod share_table;
mod turn_budget;
mod window;

pub use bulk_rate::BulkRate;
pub use detector::{GrowthTracker, MIN_START_DELAY_US, OverloadDetector, StallDetector, TARGET_DELAY_US};
pub use disk::{
    DiskBudget, DiskCredit, DiskPriority, DiskReservation, DiskSpace, ENTRY_SPACE_FACTOR, SpaceKind,
};
pub use memory::{ByteBudget, MemoryClaim, MemoryPriority, PartitionCharge, Reservation, compute_free_bytes};
pub use node_budget::{BudgetShare, NodeBudget, ResultLimit, Usage, release_bytes};
pub use queue::{DequeueDecision, FairQueue, ItemLimits};
pub use refusal_queue::RefusalQueue;
pub use share_table::{ShareCharge, ShareTable, TokenCharge, TokenShares, compute_holder_bytes};
pub use turn_budget::TurnBudget;
pub use window::{Permit, RequestWindow, ResultKind, WindowPolicy};

/// The time without a sign of an overload after which it has ended.
const OVERLOAD_TIMEOUT_US: u64 = 1_000_000;

/// A hash map whose iteration order depends only on its history, as the simulator requires.
type DeterministicMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
