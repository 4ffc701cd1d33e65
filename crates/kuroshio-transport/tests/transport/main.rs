//! Tests of the public API over loopback sockets.

mod authentication;
mod delivery;
mod harness;
mod liveness;
mod paths;
mod pending_handshakes;
mod priorities;
mod reconnection;
mod streams;
