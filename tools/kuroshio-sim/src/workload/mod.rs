//! The clients of a run.

mod catalog;
mod database;
mod fixed_rate;
mod incarnations;
mod lifecycle;
mod load;
mod moves;
mod revocations;
mod subscriber;
mod tokens;

pub(crate) use self::catalog::CatalogWorkload;
pub use self::database::DatabaseClient;
pub use self::fixed_rate::{FixedRateLoad, FixedRateOptions, LoadStatistics, OperationKind};
pub(crate) use self::lifecycle::LifecycleWorkload;
pub use self::load::{Load, LoadOptions};
pub(crate) use self::moves::MoveWorkload;
pub use self::subscriber::Subscriber;
