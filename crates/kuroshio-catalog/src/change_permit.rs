//! Orders the changes that a secret has started before the confirmation of its revocation.
//!
//! A request can wait for seconds between its last authentication and its effect, for example in a router while a shard
//! has no leader. It holds a [`ChangePermit`] during that time, and a node confirms only when no invalid secret has one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dashmap::DashMap;
use foldhash::fast::RandomState;
use kuroshio_proto::Unknown;

use crate::catalog_client::WINDOW_TIMEOUT;
use crate::{Catalog, Credential};

/// The references to it, besides that of the table, are the permits of one secret.
#[derive(Default)]
pub(crate) struct PermitState {
    /// The monotonic time until which a router may repeat a write of a cancelled [`Catalog::run_change`].
    cancellation_end_us: AtomicU64,
}

pub(crate) type PermitTable = DashMap<Credential, Arc<PermitState>, RandomState>;

/// Delays this node's confirmations while its secret is invalid.
pub struct ChangePermit(Arc<PermitState>);

/// Extends a permit if its change is dropped before it has completed.
struct CancellationGuard<'a> {
    catalog: &'a Catalog,
    permit: Option<ChangePermit>,
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if let Some(ChangePermit(state)) = &self.permit {
            let now_us = self.catalog.client.cluster.read_clock().monotonic_us;
            state
                .cancellation_end_us
                .fetch_max(now_us + WINDOW_TIMEOUT.as_micros() as u64, Ordering::Relaxed);
        }
    }
}

impl Catalog {
    /// Returns a permit for `credential`. The caller must authenticate it afterwards: a concurrent revocation then
    /// either refuses the caller or finds the permit.
    pub fn acquire_change_permit(&self, credential: &Credential) -> ChangePermit {
        let state = self.change_permits.get(credential).map(|state| state.clone());
        ChangePermit(state.unwrap_or_else(|| self.change_permits.entry(*credential).or_default().clone()))
    }

    /// Runs an administrative `change` under a permit, unless `credential` is invalid.
    pub async fn run_change<T>(
        &self,
        credential: &Credential,
        change: impl Future<Output = T>,
    ) -> Result<T, Unknown> {
        let permit = self.acquire_change_permit(credential);
        self.authenticate_credential(credential)?;
        let mut guard = CancellationGuard { catalog: self, permit: Some(permit) };
        let output = change.await;
        guard.permit.take();
        Ok(output)
    }

    /// Removes the secrets without a permit from the table, and returns whether an invalid secret remains.
    pub(crate) fn has_revoked_permits(&self) -> bool {
        let (now_us, mut credentials) = (self.client.cluster.read_clock().monotonic_us, Vec::new());
        self.change_permits.retain(|&credential, state| {
            let is_held =
                Arc::get_mut(state).is_none_or(|state| now_us < *state.cancellation_end_us.get_mut());
            credentials.extend(is_held.then_some(credential));
            is_held
        });
        credentials.iter().any(|credential| self.authenticate_credential(credential).is_err())
    }
}
