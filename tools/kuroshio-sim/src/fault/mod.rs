//! Faults: the operations that inject them, the model that bounds the destructive ones, and their random schedule.

mod injection;
mod model;
mod operator;
mod schedule;

pub use self::injection::IoFault;
pub(crate) use self::model::FaultModel;
pub use self::schedule::FaultKind;
pub(crate) use self::schedule::FaultSchedule;
