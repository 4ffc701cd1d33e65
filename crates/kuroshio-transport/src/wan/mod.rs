//! Links between regions: redundant QUIC datagrams.
//!
//! Retransmission costs a round trip, so the sender does not wait for evidence of loss. It packs
//! messages into numbered *units*, and sends each unit again at fixed delays, preferably inside packets
//! that are sent anyway. A message larger than a packet is one unit of several fragments, protected by
//! Reed-Solomon parity. The receiver delivers the first complete transmission of each unit, measures how
//! many transmissions were necessary, and returns that number in the header of its own datagrams. A unit that
//! no transmission has delivered is sent again on a stream (`retransmission`).
//!
//! One task ([`Driver`]) owns the UDP socket, one timer and all connections.

mod congestion;
mod copy_limiter;
mod datagram;
mod driver;
mod emulation;
mod endpoint;
mod failure_detector;
mod feedback;
mod large_messages;
mod link;
mod loss_estimator;
mod parity;
mod receiver;
mod retransmission;
mod sender;
mod session;
mod socket;
mod streams;
mod timer;

pub(crate) use driver::{ConnectRequest, Driver, connect_to_peer};
