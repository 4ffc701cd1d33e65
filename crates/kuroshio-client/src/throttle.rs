//! The calls that wait for the credits of an overloaded database.
//!
//! A refusal costs a gateway almost as much as a commit, so the excess must not leave the client. From a refusal that
//! names credits until the backlog is empty, the calls of that database and class pass through a queue. Each reply
//! releases as many calls as it returns credits. A timer releases a few more, so that a client without credits gains some.
//!
//! Calls leave the queue in order until its head is half of `overload_timeout` old, and then newest first. A short backlog
//! thus completes whole. In a lasting overload the released calls are fast, and the others end after `overload_timeout`.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::{RequestClass, Unknown};

/// The calls that an answer releases if its gateway needs no credits.
pub(crate) const UNLIMITED_CREDIT_COUNT: u32 = 8;
/// The interval at which the timer releases a call.
const PROBE_INTERVAL_MS: u64 = 10;
/// The time without a refusal after which the overload has ended, and the timer releases all calls.
const EXPIRY_MS: u64 = 1000;

/// The calls that share a throttle.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ThrottleKey {
    pub(crate) database: Arc<str>,
    pub(crate) class: RequestClass,
}

pub(crate) struct Throttle {
    /// The tags of the waiting calls, which ascend with their start. Calls that have ended are skipped.
    pub(crate) tags: BTreeSet<u64>,
    pub(crate) first_refusal: Unknown,
    pub(crate) last_refusal_ms: u64,
    last_probe_ms: u64,
}

impl Throttle {
    pub(crate) fn new(now_ms: u64, first_refusal: Unknown) -> Self {
        Self { tags: BTreeSet::new(), first_refusal, last_refusal_ms: now_ms, last_probe_ms: now_ms }
    }

    pub(crate) fn is_expired(&self, now_ms: u64) -> bool {
        now_ms >= self.last_refusal_ms + EXPIRY_MS
    }

    /// Returns whether the timer releases a call without a credit now.
    pub(crate) fn take_probe(&mut self, now_ms: u64) -> bool {
        let is_due = now_ms >= self.last_probe_ms + PROBE_INTERVAL_MS;
        if is_due {
            self.last_probe_ms = now_ms;
        }
        is_due
    }
}
