//! The clients of a run.

mod catalog;
mod database;
mod load;

pub(crate) use self::catalog::CatalogWorkload;
pub use self::database::DatabaseClient;
pub use self::load::{Load, LoadOptions};
