//! Best-effort, authenticated messages between nodes. Requires Linux.
//!
//! Nodes of one region use framed TCP connections. Nodes of different regions use QUIC datagrams that
//! are sent redundantly, so that a lost packet costs a few milliseconds instead of a round trip. Both
//! use mutual TLS 1.3, and a node's certificate proves its [`kuroshio_proto::NodeId`].
//!
//! # Guarantees
//!
//! - A message is delivered at most once, unmodified, with the authenticated id of its sender.
//! - A message may be lost or reordered; the caller retries. Between regions, lost packets alone lose none unless their
//!   outage lasts for seconds.
//! - Sending never blocks, and every queue is bounded.
//! - A message's buffer is referenced until it is sent or lost, and on a stream between regions until it is acknowledged.
//!   [`kuroshio_proto::TransitTracker`] relies on that.
//! - A message does not wait for the backlog of a lower [`Priority`].

mod config;
mod connector;
mod context;
mod credentials;
mod error;
mod framing;
mod liveness;
mod multiplexer;
mod name_constraints;
mod peer;
mod pending_handshakes;
mod queue;
mod resolver;
mod send_faults;
mod tcp;
mod tls;
mod transport;
mod turn_quota;
mod wan;

pub use config::{Emulation, RedundancyConfig, RedundancyMode, TransportConfig};
pub use credentials::{ClusterAuthority, IssuedCertificate, NodeCredentials, list_external_authorities};
pub use error::TransportError;
pub use name_constraints::GATEWAY_ALIAS;
pub use peer::LinkStatus;
pub use transport::{MessageHandler, Priority, Transport};

/// The size limit of one message. It holds every log entry: release `3fea47d4`, which did not limit the output of a bundle,
/// could append up to 235 MB.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

// An entry holds a key up to three times, of which the output counts two, and at most 2 MiB of other bundles.
const _: () = assert!(2 * kuroshio_proto::limits::MAX_OUTPUT_BYTES <= MAX_MESSAGE_BYTES);

/// The size limit of a message that is sent redundantly between regions. It holds the largest bundle. A larger
/// message uses a QUIC stream, on which a lost packet costs a round trip.
pub const MAX_REDUNDANT_MESSAGE_BYTES: usize = 1088 << 10;
