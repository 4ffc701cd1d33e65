//! Selects the connection to close when a new one arrives at `max_connection_count`.
//!
//! A connection is evictable unless it has presented a secret that is still valid, and the oldest evictable one is closed
//! first. So clients without a token can neither lock out nor disconnect a client that has one. A token other than the
//! admin token protects at most twice as many connections as can still be protected, and its further ones stay evictable.
//!
//! Each HTTP/1.1 call to a silent shard holds a connection, so its client's pool grows until every new connection ends a call
//! in flight. Such a connection exceeds its share. Its calls to silent shards are refused, so that the pool reuses it and stops growing.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use axum::http::Extensions;
use futures::future::{AbortHandle, Abortable};
use kuroshio_catalog::{Catalog, Credential, Grant};
use parking_lot::Mutex;

/// 1/16 of the connections is never protected, so that a new connection has time to authenticate.
const EVICTABLE_DIVISOR: usize = 16;

/// By slot id, which is the order of arrival.
type Connections = BTreeMap<u64, AbortHandle>;

/// The open connections of a gateway.
pub struct SlotTable {
    catalog: Arc<Catalog>,
    max_connection_count: usize,
    max_protected_count: usize,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    next_slot_id: u64,
    evictable_connections: Connections,
    /// The slot ids of the evictable connections with an [`OpenCall`].
    busy_connections: HashSet<u64>,
    /// Has no empty values.
    protected_connections: HashMap<Credential, Connections>,
    protected_count: usize,
    /// A token revision at which all keys of `protected_connections` were valid.
    token_revision: u64,
    /// Expires no later than any key of `protected_connections`, which is empty if this is `None`.
    first_expiring_grant: Option<Grant>,
}

/// One connection's entry in the table, which is removed on drop.
pub struct ConnectionSlot {
    table: Arc<SlotTable>,
    id: u64,
    /// Whether the connection has replaced one with an [`OpenCall`].
    has_evicted_call: bool,
    /// The secret that has last protected the connection, with its grant and a token revision at which it had that.
    protection: Mutex<Option<(Credential, Grant, u64)>>,
}

/// An unanswered HTTP/1.1 request, other than a feed request.
pub struct OpenCall(Arc<ConnectionSlot>);

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.0.table.state.lock().busy_connections.remove(&self.0.id);
    }
}

impl SlotState {
    /// Makes the connections of invalid secrets evictable.
    fn release_invalid_credentials(&mut self, catalog: &Catalog) {
        let Some(grant) = &self.first_expiring_grant else { return };
        if catalog.is_grant_current(grant, self.token_revision) {
            return;
        }
        self.token_revision = catalog.get_token_revision();
        let mut grants = Vec::new();
        let is_invalid = |credential: &_, _: &mut _| {
            catalog.authenticate_credential(credential).map(|grant| grants.push(grant)).is_err()
        };
        for (_, connections) in self.protected_connections.extract_if(is_invalid) {
            self.protected_count -= connections.len();
            self.evictable_connections.extend(connections);
        }
        self.first_expiring_grant = grants.into_iter().min_by_key(Grant::get_expiry_ms);
    }

    /// Makes the connection `slot_id` evictable if `credential` protects it.
    fn release_connection(&mut self, credential: &Credential, slot_id: u64) {
        let Some(connections) = self.protected_connections.get_mut(credential) else { return };
        let Some(handle) = connections.remove(&slot_id) else { return };
        if connections.is_empty() {
            self.protected_connections.remove(credential);
        }
        self.protected_count -= 1;
        self.evictable_connections.insert(slot_id, handle);
    }
}

impl SlotTable {
    /// Creates an empty table.
    pub fn new(catalog: Arc<Catalog>, max_connection_count: usize) -> Arc<Self> {
        let max_protected_count = max_connection_count - max_connection_count.div_ceil(EVICTABLE_DIVISOR);
        Arc::new(Self { catalog, max_connection_count, max_protected_count, state: Mutex::default() })
    }

    /// Returns the future that `serve_connection` builds, which ends early if the connection is evicted.
    pub fn add_connection<F>(
        self: &Arc<Self>,
        has_evicted_call: bool,
        serve_connection: impl FnOnce(Arc<ConnectionSlot>) -> F,
    ) -> Abortable<F> {
        let (handle, registration) = AbortHandle::new_pair();
        let mut state = self.state.lock();
        let id = state.next_slot_id;
        state.next_slot_id += 1;
        state.evictable_connections.insert(id, handle);
        drop(state);
        let slot = ConnectionSlot { table: self.clone(), id, has_evicted_call, protection: Mutex::default() };
        Abortable::new(serve_connection(Arc::new(slot)), registration)
    }

    /// Ends the oldest evictable connection if there is one, and returns whether it had an [`OpenCall`].
    pub fn evict_connection(&self) -> Option<bool> {
        let mut state = self.state.lock();
        state.release_invalid_credentials(&self.catalog);
        let (slot_id, handle) = state.evictable_connections.pop_first()?;
        let had_open_call = state.busy_connections.remove(&slot_id);
        drop(state);
        handle.abort();
        Some(had_open_call)
    }
}

impl ConnectionSlot {
    /// Adds the slot to the `extensions` of a request for its authentication, unless the connection is protected and
    /// that grant is still current.
    pub fn attach_to_request(self: &Arc<Self>, extensions: &mut Extensions) {
        let is_current =
            |(_, grant, revision): &(_, Grant, u64)| self.table.catalog.is_grant_current(grant, *revision);
        if !self.protection.lock().as_ref().is_some_and(is_current) {
            extensions.insert(self.clone());
        }
    }

    /// Counts an evictable connection as busy until the result is dropped.
    pub fn track_call(self: &Arc<Self>) -> Option<OpenCall> {
        let mut state = self.table.state.lock();
        (state.evictable_connections.contains_key(&self.id) && state.busy_connections.insert(self.id))
            .then(|| OpenCall(self.clone()))
    }

    /// Returns whether the current call must not wait for a silent shard. That ends once most evictable connections are idle.
    pub fn exceeds_share(&self) -> bool {
        self.has_evicted_call && {
            let SlotState { busy_connections, protected_count, .. } = &*self.table.state.lock();
            busy_connections.contains(&self.id)
                && protected_count + 2 * busy_connections.len() > self.table.max_connection_count
        }
    }

    /// Exempts the connection from eviction, if the share of `credential` permits it. That secret had `grant` at
    /// `token_revision`.
    pub fn protect_connection(&self, credential: &Credential, grant: &Grant, token_revision: u64) {
        let SlotTable { catalog, max_protected_count, state, .. } = &*self.table;
        let (mut protection, mut state) = (self.protection.lock(), state.lock());
        if let Some((current, _, revision)) = &mut *protection {
            if state
                .protected_connections
                .get(current)
                .is_some_and(|connections| connections.contains_key(&self.id))
                && catalog.authenticate_credential(current).is_ok()
            {
                *revision = token_revision;
                return;
            }
            state.release_connection(current, self.id);
        }
        let has_share = |state: &SlotState| {
            let connections =
                state.protected_connections.get(credential).filter(|_| !grant.is_cluster_admin());
            state.protected_count + connections.map_or(0, |connections| connections.len() / 2)
                < *max_protected_count
        };
        if !has_share(&state) {
            state.release_invalid_credentials(catalog);
        }
        if has_share(&state)
            && let Some(handle) = state.evictable_connections.remove(&self.id)
        {
            state.busy_connections.remove(&self.id);
            state.protected_count += 1;
            state.protected_connections.entry(*credential).or_default().insert(self.id, handle);
            state.token_revision = state.token_revision.min(token_revision);
            let grants = state.first_expiring_grant.take().into_iter().chain([grant.clone()]);
            state.first_expiring_grant = grants.min_by_key(Grant::get_expiry_ms);
            *protection = Some((*credential, grant.clone(), token_revision));
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut state = self.table.state.lock();
        if let Some((credential, ..)) = self.protection.get_mut() {
            state.release_connection(credential, self.id);
        }
        state.evictable_connections.remove(&self.id);
    }
}
