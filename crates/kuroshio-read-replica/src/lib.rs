//! A read replica holds all rows of one busy database in memory, on a node without a replica of its shard.
//!
//! It is soft state: it has no vote, no file and no record in the catalog. It starts when the leader's router names its node, and
//! ends when that stops. It answers `NotLeader` to every read that it cannot answer, and the router then asks the leader.
//!
//! | Module | Job |
//! |---|---|
//! | `registry` | The read replicas of one node, and their inboxes |
//! | `source` | Loads the pages of the database, and follows its feed |
//! | `page_plan` | Divides the keys among concurrent pages |
//! | `server` | Holds reads until a read index has confirmed the copy, and answers them |
//! | `history` | Detects that the leader's history is not that of the copy |
//! | `task` | The event loop |
//!
//! The crate reaches the cluster only through [`kuroshio_routing::ClusterClient`], so the simulator runs it too.

mod history;
mod page_plan;
mod registry;
mod server;
mod source;
mod task;

pub use registry::{ReadReplicaMetrics, ReadReplicas};
pub use task::{ReadReplicaOutput, ReadReplicaTask};
