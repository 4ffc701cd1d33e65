//! Keeps the secrets invalid that releases up to `08ba9a9b` have revoked or retired, although those recorded no fences.
//!
//! - The catalog lists the valid admin tokens, and a node whose specification such a release wrote accepts no other. Any one
//!   node may have an outdated specification, so the list has only tokens on which all nodes agree.
//! - Such a node accepts scoped tokens only once its copy is known to have the revocations of those releases.

use std::sync::atomic::Ordering;

use kuroshio_proto::{Bundle, Check, RequestError, SecretId, Unknown, UnknownReason};

use crate::Catalog;
use crate::change_scope::run_change;
use crate::lifecycle::{MAX_ROUND_COUNT, build_contention_error};
use crate::record::Record;
use crate::token_fences::build_version_mutation;

impl Catalog {
    fn list_admin_secrets(&self) -> [SecretId; 2] {
        let [active, standby] = self.admin_tokens.read().valid_hashes;
        let mut secrets =
            [active, standby.or(active)].map(|hash| hash.map_or(SecretId(0), |hash| hash.get_secret_id()));
        secrets.sort_unstable();
        secrets
    }

    /// Returns whether this node's specification is of an earlier release, and its copy lists other admin tokens.
    pub fn is_admin_list_outdated(&self) -> bool {
        let is_legacy = self.admin_tokens.read().is_legacy;
        is_legacy
            && self
                .cache
                .get_legacy_admin_secrets()
                .is_some_and(|secrets| secrets != self.list_admin_secrets())
    }

    /// Makes this node's admin tokens the listed ones, if the cluster needs a list. `list_differing_nodes` returns the names of
    /// the nodes that have not shown the same tokens; they prevent the change, and are the result. After a change, the
    /// result is that of [`Self::confirm_fences`].
    pub async fn record_admin_tokens<F: Future<Output = Vec<String>>>(
        &self,
        list_differing_nodes: impl Fn() -> F,
    ) -> Result<Vec<String>, RequestError> {
        if !self.client.read_fences().await?.is_incomplete {
            return Ok(Vec::new());
        }
        for _ in 0..MAX_ROUND_COUNT {
            let (key, secrets) = (Record::build_legacy_admin_key(), self.list_admin_secrets());
            let list = Record::from_legacy_admin_secrets(secrets);
            let stored = self.client.read_records(std::slice::from_ref(&key)).await?.remove(0);
            if stored.as_ref().is_some_and(|stored| stored.record == list) {
                return Ok(Vec::new());
            }
            let names = list_differing_nodes().await;
            if !names.is_empty() {
                return Ok(names);
            }
            let checks =
                vec![Check::Versionstamp { key, expected: stored.map(|stored| stored.versionstamp) }];
            let mutations = vec![list.build_mutation(), build_version_mutation()];
            // This node may have reloaded its specification during the comparison.
            if secrets == self.list_admin_secrets()
                && self.client.commit_bundle(Bundle { checks, mutations }).await?.is_some()
            {
                // The list raises the floor above the caller's authentication.
                return run_change(None, self.confirm_fences()).await;
            }
        }
        Err(build_contention_error().into())
    }

    /// Refuses while the copy may lack a revocation that no shard would enforce. A floor from a lease rules that out, and so
    /// does the upgrade marker in a cluster without a floor. So only the first start after the upgrade needs the catalog.
    pub(crate) fn require_legacy_revocations(&self) -> Result<(), Unknown> {
        if self.has_legacy_revocations.load(Ordering::Acquire) {
            return Ok(());
        }
        let floor = self.cache.inspect_fences(|fences| fences.get_floor());
        if floor > 0 && self.cache.get_sequence() >= Some(floor) || self.cache.has_upgrade_marker() {
            self.has_legacy_revocations.store(true, Ordering::Release);
            return Ok(());
        }
        let message = "this node's copy of the catalog may lack a revocation from before the upgrade";
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Returns once [`Self::require_legacy_revocations`] succeeds, and will also after a restart without the catalog.
    pub(crate) async fn fetch_legacy_revocations(&self) {
        if self.require_legacy_revocations().is_ok() {
            return;
        }
        for attempt_index in 0.. {
            match self.record_upgrade().await {
                Ok(()) => return,
                Err(_) => self.client.sleep_backoff(attempt_index).await,
            }
        }
    }

    /// Brings the copy up to date, and writes the upgrade marker if the cluster has no floor.
    async fn record_upgrade(&self) -> Result<(), Unknown> {
        let recorded = self.client.read_fences().await?;
        self.wait_for_copy(recorded.sequence).await?;
        self.has_legacy_revocations.store(true, Ordering::Release);
        // The bootstrap resets the start of a log that was read before it.
        if !self.cache.has_upgrade_marker() && !self.client.read_fences().await?.is_incomplete {
            let marker = Record::build_upgrade_marker();
            let checks = vec![Check::Versionstamp { key: marker.build_key(), expected: None }];
            self.client.commit_bundle(Bundle { checks, mutations: vec![marker.build_mutation()] }).await?;
        }
        Ok(())
    }
}
