//! Admission: the budgets of memory and disk space, and the overload control of all stages at which requests wait. It
//! performs no I/O and takes the time as a parameter.
//!
//! A [`ByteBudget`] bounds buffers that pass between threads, a [`NodeBudget`] the memory of a node's shards, and a
//! [`DiskBudget`] the disk space.
//!
//! A *flow* is the requests of one class to one database. In a [`FairQueue`], flows take turns by cost, so only a flow
//! above its share waits for long. A [`CreditWindow`] bounds what a sender has in flight, so that the backlog waits in the
//! sender's queue. See `docs/internals/overload.md`.
//!
//! Snapshots and moves take what the requests leave, at the [`BulkRate`]. So do refusals, through a [`RefusalQueue`].

mod bulk_rate;
mod credit_window;
mod disk;
mod lanes;
mod memory;
mod node_budget;
mod queue;
mod refusal_queue;
mod share_table;
mod turn_budget;

pub use bulk_rate::BulkRate;
pub use credit_window::{CreditReturn, CreditWindow, WindowBounds};
pub use disk::{
    DiskBudget, DiskCredit, DiskPriority, DiskReservation, DiskSpace, ENTRY_SPACE_FACTOR, SpaceKind,
};
pub use memory::{ByteBudget, MemoryClaim, MemoryPriority, PartitionCharge, Reservation, compute_free_bytes};
pub use node_budget::{BudgetShare, NodeBudget, ResultLimit, Usage, release_bytes};
pub use queue::{DequeueDecision, FairQueue, ItemLimits};
pub use refusal_queue::RefusalQueue;
pub use share_table::{ShareCharge, ShareTable, TokenCharge, TokenShares, compute_holder_bytes};
pub use turn_budget::TurnBudget;

/// A hash map whose iteration order depends only on its history, as the simulator requires.
type DeterministicMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
