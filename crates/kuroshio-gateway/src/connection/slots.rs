//! Selects the connection to close when a new one arrives at `max_connection_count`.
//!
//! A connection is evictable until it presents a valid token, and the oldest evictable one is closed first. So
//! clients without a token can neither lock out nor disconnect a client that has one. A token other than the admin
//! token protects at most twice as many connections as can still be protected, and its further ones stay evictable.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use axum::http::Extensions;
use futures::future::{AbortHandle, Abortable};
use kuroshio_catalog::Grant;
use parking_lot::Mutex;

/// One in this many connections is never protected, so that a new connection has time to authenticate.
const EVICTABLE_DIVISOR: usize = 16;

/// The id of a token, or `None` for the admin token.
type TokenId = Option<String>;

/// The open connections of a gateway.
pub(super) struct SlotTable {
    max_protected_count: usize,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    next_slot_id: u64,
    /// By slot id, which is the order of arrival.
    evictable_connections: BTreeMap<u64, AbortHandle>,
    protected_count: usize,
    /// Has no zero counts.
    protected_counts: HashMap<TokenId, usize>,
}

/// One connection's entry in the table, which is removed on drop.
pub struct ConnectionSlot {
    table: Arc<SlotTable>,
    id: u64,
    /// Set once the connection is protected.
    token_id: OnceLock<TokenId>,
}

impl SlotTable {
    pub fn new(max_connection_count: usize) -> Arc<Self> {
        let max_protected_count = max_connection_count - max_connection_count.div_ceil(EVICTABLE_DIVISOR);
        Arc::new(Self { max_protected_count, state: Mutex::default() })
    }

    /// Returns the future that `serve_connection` builds, which ends early if the connection is evicted.
    pub fn add_connection<F>(
        self: &Arc<Self>,
        serve_connection: impl FnOnce(Arc<ConnectionSlot>) -> F,
    ) -> Abortable<F> {
        let (handle, registration) = AbortHandle::new_pair();
        let mut state = self.state.lock();
        let id = state.next_slot_id;
        state.next_slot_id += 1;
        state.evictable_connections.insert(id, handle);
        drop(state);
        let slot = ConnectionSlot { table: self.clone(), id, token_id: OnceLock::new() };
        Abortable::new(serve_connection(Arc::new(slot)), registration)
    }

    /// Ends the oldest evictable connection, and returns whether there was one.
    pub fn evict_connection(&self) -> bool {
        let oldest = self.state.lock().evictable_connections.pop_first();
        oldest.map(|(_, handle)| handle.abort()).is_some()
    }
}

impl ConnectionSlot {
    /// Adds the slot of an unprotected connection to the `extensions` of a request, for its authentication.
    pub(super) fn attach_to_request(self: &Arc<Self>, extensions: &mut Extensions) {
        if self.token_id.get().is_none() {
            extensions.insert(self.clone());
        }
    }

    /// Exempts the connection from eviction, if the share of `grant` permits it.
    pub fn protect_connection(&self, grant: &Grant) {
        let token_id = match grant {
            Grant::ClusterAdmin => None,
            Grant::Scoped(token) => Some(token.id.clone()),
        };
        let mut state = self.table.state.lock();
        let token_count = state.protected_counts.get(&token_id).filter(|_| token_id.is_some());
        if state.protected_count + token_count.map_or(0, |count| count / 2) < self.table.max_protected_count
            && state.evictable_connections.remove(&self.id).is_some()
        {
            state.protected_count += 1;
            *state.protected_counts.entry(self.token_id.get_or_init(|| token_id).clone()).or_default() += 1;
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut state = self.table.state.lock();
        state.evictable_connections.remove(&self.id);
        let Some(token_id) = self.token_id.get() else { return };
        state.protected_count -= 1;
        match state.protected_counts.get_mut(token_id) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = state.protected_counts.remove(token_id),
        }
    }
}
