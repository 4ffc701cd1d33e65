//! The control plane: the specification from which a cluster is founded.

mod plan;
mod spec;
mod token_hash;

pub use spec::*;
pub use token_hash::TokenHash;
