//! The data model that every Kuroshio crate shares: identifiers, keys, values, bundles, outcomes,
//! limits and the operations that a shard serves. This crate performs no I/O.
//!
//! The types derive their internal wire and disk form with `postcard` (see [`codec`]), which encodes
//! an enum variant by its index. Add variants at the end of an enum, and never reorder fields.

mod bundle;
mod class;
pub mod codec;
mod commit_read;
mod counter;
mod decimal;
mod erasure;
mod error;
mod feed;
mod feed_filter;
mod footprint;
mod freshness;
mod identifier;
mod incoming_request;
mod json;
mod key;
pub mod limits;
mod lineage;
mod liveness;
mod moves;
mod operation;
mod ordered_slab;
mod outcome;
mod patch;
mod position;
mod prefetch;
mod protocol_version;
pub mod rank_tree;
mod ranked_set;
mod read;
mod request_id;
mod subscriber_index;
mod time;
mod token_fence;
pub mod transfer;
mod transit;
mod tuple;
mod validation;
mod value;

pub use bundle::*;
pub use class::{Flow, RequestClass};
pub use commit_read::*;
pub use decimal::{add_json_numbers, are_json_numbers_ordered};
pub use erasure::Erasure;
pub use error::*;
pub use feed::*;
pub use feed_filter::FeedFilter;
pub use footprint::*;
pub use freshness::*;
pub use identifier::*;
pub use incoming_request::IncomingRequest;
pub use json::*;
pub use key::*;
pub use lineage::*;
pub use liveness::{LivenessProbe, PeerLiveness};
pub use moves::*;
pub use operation::*;
pub use ordered_slab::OrderedSlab;
pub use outcome::*;
pub use patch::*;
pub use position::*;
pub use prefetch::{prefetch_later_element, prefetch_memory};
pub use protocol_version::ProtocolVersion;
pub use ranked_set::*;
pub use read::*;
pub use request_id::*;
pub use subscriber_index::SubscriberIndex;
pub use time::*;
pub use token_fence::*;
pub use transit::*;
pub use tuple::*;
pub use value::*;
