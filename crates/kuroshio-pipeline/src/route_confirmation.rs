//! Stops the databases of a shard that has lost commits, until the catalog confirms that it routes them to this shard.
//!
//! The lost commits may include the move of a database, whose target now serves it. The batch that skips the lost sequence numbers
//! therefore also sets [`Header::has_unconfirmed_route`]. The host asks the catalog, and a further batch clears it.

use std::collections::BTreeSet;

use bytes::Bytes;
use kuroshio_proto::{DatabaseId, ProtocolVersion, ShardId, UnknownReason};

use crate::context::Context;
use crate::format::descriptor::Header;
use crate::gate::encode_unknown;

#[derive(Default)]
pub(crate) struct RouteConfirmations {
    /// The databases for which the host has yet to ask the catalog.
    pub requested: BTreeSet<DatabaseId>,
    /// The databases that the catalog has confirmed, and whose sequencers have yet to record that.
    pub confirmed: BTreeSet<DatabaseId>,
}

impl Context {
    pub fn requires_route_confirmation(&self) -> bool {
        self.config.has_route_confirmation && self.config.cluster_version >= ProtocolVersion::V8
    }

    /// Returns whether `database` must refuse reads in the state of `header`, which may precede the batch that sets the flag.
    pub fn is_route_unconfirmed(&self, database: DatabaseId, header: &Header) -> bool {
        header.has_unconfirmed_route
            || (header.loss_count < self.get_loss_count()
                && header.is_active()
                && !database.is_system()
                && self.requires_route_confirmation())
    }

    /// Returns whether the flag of `database` may be cleared. Otherwise it requests the confirmation.
    pub fn poll_route_confirmation(&mut self, database: DatabaseId) -> bool {
        let is_confirmed = self.routes.confirmed.remove(&database);
        if !is_confirmed {
            self.routes.requested.insert(database);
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
