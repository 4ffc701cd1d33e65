//! Stops the databases of a shard that has lost commits, until the catalog confirms that it routes them to this shard.
//!
//! The lost commits may include the move of a database, whose target now serves it. The batch that skips the lost sequence numbers
//! therefore also sets [`Header::has_unconfirmed_route`]. The host asks the catalog, and a further batch clears it.
//!
//! A cluster version below 8 has no such flag, but it may be outdated, because it is from the same disks as the lost state. So the
//! database then has no batch at all until the catalog has confirmed its route or that version.

use std::collections::BTreeSet;

use bytes::Bytes;
use kuroshio_proto::{DatabaseId, ShardId, UnknownReason};
use kuroshio_state::format::descriptor::Header;

use crate::context::Context;
use crate::gate::encode_unknown;

/// The time without an answer of the catalog from which the leader reports that.
const ANSWER_TIMEOUT_US: u64 = 3_000_000;

/// How a leader that has lost commits treats its databases while the catalog does not answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnconfirmedAccess {
    /// They refuse all requests.
    Refused,
    /// They serve reads, because the operator has declared the catalog lost.
    ReadOnly,
}

#[derive(Default)]
pub(crate) struct RouteConfirmations {
    /// The databases for which the host has yet to ask the catalog.
    pub requested: BTreeSet<DatabaseId>,
    /// The databases that the catalog has confirmed, and whose sequencers have yet to record that.
    pub confirmed: BTreeSet<DatabaseId>,
    /// The databases that serve reads until the catalog answers, if the operator has declared it lost.
    pub readable: Option<BTreeSet<DatabaseId>>,
    /// The time of the first request since the catalog's last answer.
    pub first_request_us: Option<u64>,
}

impl RouteConfirmations {
    pub fn is_readable(&self, database: DatabaseId) -> bool {
        self.readable.as_ref().is_some_and(|databases| databases.contains(&database))
    }

    pub fn get_access(&self, now_us: u64) -> Option<UnconfirmedAccess> {
        let is_overdue = self.first_request_us.is_some_and(|time_us| now_us >= time_us + ANSWER_TIMEOUT_US);
        match self.readable {
            Some(_) => Some(UnconfirmedAccess::ReadOnly),
            None => is_overdue.then_some(UnconfirmedAccess::Refused),
        }
    }
}

impl Context {
    /// Returns whether `database` needs the confirmation in the state of `header`, which may precede the batch that sets the flag.
    pub fn is_route_unconfirmed(&self, database: DatabaseId, header: &Header) -> bool {
        header.has_unconfirmed_route
            || (header.loss_count < self.get_loss_count()
                && header.is_active()
                && !database.is_system()
                && self.config.has_route_confirmation)
    }

    /// Returns whether the flag of `database` may be cleared. Otherwise it requests the confirmation.
    pub fn poll_route_confirmation(&mut self, database: DatabaseId) -> bool {
        let is_confirmed = self.routes.confirmed.remove(&database);
        if !is_confirmed {
            self.routes.requested.insert(database);
            self.routes.first_request_us.get_or_insert(self.now.monotonic_us);
        }
        is_confirmed
    }
}

pub(crate) fn encode_unconfirmed_route(shard: ShardId) -> Bytes {
    let message = format!(
        "shard {shard} has lost commits, and the catalog has not confirmed that the database is still on it"
    );
    encode_unknown(UnknownReason::Unavailable, message)
}
