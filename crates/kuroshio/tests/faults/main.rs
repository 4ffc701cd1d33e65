//! The guarantees under faults, on real processes. Every test records its calls and has them checked by
//! `kuroshio-checker`. They assert exact results, and never a rate or a latency.

#[path = "../common/mod.rs"]
mod common;
mod failover;
mod ledger;
mod restart;
mod verify_command;
