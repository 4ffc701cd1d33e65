//! Records token fences in the catalog, and commits them on every shard.
//!
//! The bundle that revokes a secret or removes a node also appends a fence to a log in the catalog, which nodes do not
//! copy. A confirmation sends the end of that log to every founded shard, and waits until the leases that each has granted
//! before have expired ([`crate::token_lease`]). It hears from no other process, so a dead or duplicated node has no effect.
//!
//! A shard counts as founded only with all fences ([`CatalogClient::fence_new_shards`]). A node that cannot reach the
//! catalog sends a revocation directly to the shards, and the first node that reaches both records it later.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future;
use kuroshio_proto::{
    Bundle, Check, CounterOperation, DatabaseId, Entry, FenceSet, FenceSubject, Key, KeyRange,
    MAX_FENCE_COUNT, Mutation, Operation, RangeRead, ReadRequest, RequestError, Response, Route, SecretId,
    ShardId, ShardRequest, UNRECORDED_SEQUENCE, Unknown, UnknownReason, Value, codec,
};

use crate::authentication::Revocation;
use crate::catalog_client::{CatalogClient, build_catalog_error, build_response_type_error};
use crate::change_scope::get_current_authentication;
use crate::record::{Record, Table};
use crate::token_lease::LEASE_EXPIRY_DELAY;
use crate::{Catalog, Topology};

/// Covers a failover, a new link between regions, and the latency of a commit to an overloaded database.
pub(crate) const FENCE_TIMEOUT: Duration = Duration::from_secs(7);
/// The interval between the attempts to pass on fences that a shard or the catalog lacks.
const REPAIR_INTERVAL: Duration = Duration::from_secs(5);

fn build_log_prefix() -> Key {
    Table::TokenFence.build_key("log")
}

/// Returns the key that every append to the log writes.
fn build_version_key() -> Key {
    Table::TokenFence.build_key("version")
}

pub(crate) fn build_version_mutation() -> Mutation {
    Mutation::Set { key: build_version_key(), value: Value::Int(0), expiry: None }
}

/// Returns the key of the sequence number from which the log is complete. Releases up to `08ba9a9b` kept no log.
fn build_start_key() -> Key {
    Table::TokenFence.build_key("start")
}

/// Returns the key of the number of removed nodes whose fences are confirmed. Removals are permanent, so a count identifies them.
fn build_removal_count_key() -> Key {
    Table::TokenFence.build_key("removals")
}

/// Returns the mutation that starts the log after `sequence`.
pub(crate) fn build_log_start(sequence: u64) -> Mutation {
    Mutation::Set { key: build_start_key(), value: Value::Int(sequence as i64), expiry: None }
}

/// Returns the mutations that append a fence for each of `subjects` to the log.
pub(crate) fn build_fence_mutations(subjects: impl IntoIterator<Item = FenceSubject>) -> Vec<Mutation> {
    let build_push = |subject| Mutation::Push {
        prefix: build_log_prefix(),
        value: Value::Bytes(codec::encode(&subject)),
        expiry: None,
    };
    let mut mutations: Vec<_> = subjects.into_iter().map(build_push).collect();
    if !mutations.is_empty() {
        mutations.push(build_version_mutation());
    }
    mutations
}

fn decode_fence(entry: &Entry) -> Result<(FenceSubject, u64), Unknown> {
    let Value::Bytes(bytes) = &entry.value else { return Err(build_response_type_error()) };
    Ok((codec::decode(bytes).map_err(build_catalog_error)?, entry.versionstamp.sequence))
}

/// The end of the log at `sequence`.
pub(crate) struct RecordedFences {
    fences: FenceSet,
    pub sequence: u64,
    /// Fails after the next append.
    version_check: Check,
    /// Whether the log lacks the fences of an earlier release.
    pub is_incomplete: bool,
}

/// The result of sending fences to every shard.
#[derive(Default)]
struct FenceRound {
    unfenced_shards: Vec<ShardId>,
    /// The revocations that only shards have.
    unrecorded_secrets: BTreeSet<SecretId>,
}

fn list_member_names(topology: &Topology, shards: &[ShardId]) -> Vec<String> {
    let records = shards.iter().filter_map(|shard| topology.shards.get(shard));
    let nodes: BTreeSet<_> = records.flat_map(|shard| &shard.members).collect();
    nodes.into_iter().map(|&node| topology.get_node_name(node)).collect()
}

impl CatalogClient {
    pub(crate) async fn read_fences(&self) -> Result<RecordedFences, Unknown> {
        let range = KeyRange::from_prefix(&build_log_prefix());
        let ranges =
            vec![RangeRead { range, limit: MAX_FENCE_COUNT as u32 + 1, reverse: true, count_only: false }];
        let keys = vec![build_start_key(), build_version_key(), Record::build_legacy_admin_key()];
        let request = ReadRequest { keys, ranges, ..ReadRequest::default() };
        loop {
            let response = self.read_catalog(request.clone()).await?;
            let ([start, version, admin_list], [log]) = (&response.entries[..], &response.ranges[..]) else {
                return Err(build_response_type_error());
            };
            let &Some(Entry { value: Value::Int(start_sequence), .. }) = start else {
                let checks = vec![Check::Versionstamp { key: build_start_key(), expected: None }];
                self.commit_bundle(Bundle { checks, mutations: vec![build_log_start(response.sequence)] })
                    .await?;
                continue;
            };
            let fences: Vec<_> = log.entries.iter().map(decode_fence).collect::<Result<_, _>>()?;
            let floor = fences.get(MAX_FENCE_COUNT).map_or(0, |fence| fence.1).max(start_sequence as u64);
            // A copy without the list accepts the admin tokens that it excludes.
            let floor = floor.max(admin_list.as_ref().map_or(0, |entry| entry.versionstamp.sequence));
            let expected = version.as_ref().map(|entry| entry.versionstamp);
            return Ok(RecordedFences {
                fences: FenceSet::new(floor, fences),
                sequence: response.sequence,
                version_check: Check::Versionstamp { key: build_version_key(), expected },
                is_incomplete: start_sequence > 0,
            });
        }
    }

    /// Performs [`Operation::MergeFences`] on `shard`, with retries until `timeout`.
    pub(crate) async fn merge_shard_fences(
        &self,
        shard: ShardId,
        fences: &FenceSet,
        known_checksum: u64,
        timeout: Duration,
    ) -> Result<FenceSet, Unknown> {
        let route = Route { shard, database: DatabaseId::TOKEN_FENCES };
        let request =
            ShardRequest::new(route, &Operation::MergeFences { fences: fences.clone(), known_checksum });
        let cause = match self.call_window(&[request], timeout).await.remove(0) {
            Ok(Response::Fences(fences)) => return Ok(fences),
            Ok(_) => "its response does not match the operation".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(Unknown::new(
            UnknownReason::Unavailable,
            format!("shard {shard} has not confirmed its token fences: {cause}"),
        ))
    }

    /// Commits all fences on `shards`, and returns the check under which the catalog may record them as founded. So a
    /// confirmation either finds a shard in the topology, or has a fence that the shard got here.
    pub(crate) async fn fence_new_shards(&self, shards: &[ShardId]) -> Result<Check, Unknown> {
        let RecordedFences { fences, version_check, .. } = self.read_fences().await?;
        if fences != FenceSet::default() {
            let checksum = fences.compute_checksum();
            let merges =
                shards.iter().map(|&shard| self.merge_shard_fences(shard, &fences, checksum, FENCE_TIMEOUT));
            future::try_join_all(merges).await?;
        }
        Ok(version_check)
    }
}

impl Catalog {
    /// Waits until no request can be answered or take effect for a secret that was invalidated, or through a node that was
    /// removed, before this call. Returns the names of the members of the shards that have not confirmed that in time.
    pub async fn confirm_fences(&self) -> Result<Vec<String>, RequestError> {
        self.retire_admin_tokens().await?;
        let removal_count = self.fetch_topology().await?.removed_nodes.len();
        let mut recorded_secrets = BTreeSet::new();
        loop {
            let RecordedFences { fences, sequence, .. } = self.client.read_fences().await?;
            let topology = self.wait_for_sequence(sequence).await?;
            let mut round = self.fence_shards(&topology, &fences).await;
            if round.unrecorded_secrets.is_subset(&recorded_secrets) {
                if round.unfenced_shards.is_empty() && removal_count > 0 {
                    self.record_confirmed_removals(removal_count).await;
                }
                if !round.unfenced_shards.contains(&ShardId::CATALOG) {
                    round.unfenced_shards.extend(self.end_revoked_moves().await?);
                }
                return Ok(list_member_names(&topology, &round.unfenced_shards));
            }
            for secret in round.unrecorded_secrets {
                if recorded_secrets.insert(secret) && !self.revoke_secret(secret).await? {
                    let mutations = build_fence_mutations([FenceSubject::InvalidSecret(secret)]);
                    self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await?;
                }
            }
        }
    }

    /// A failure only delays deletions until the next confirmation.
    async fn record_confirmed_removals(&self, removal_count: usize) {
        let operation = CounterOperation::UnsignedMax(removal_count as u64);
        let mutations = vec![Mutation::Counter { key: build_removal_count_key(), operation, expiry: None }];
        if let Err(error) = self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await {
            tracing::warn!(%error, removal_count, "cannot record the confirmation of the removed nodes");
        }
    }

    /// Returns whether no node that this node's copy lists as removed can have a token lease.
    pub(crate) async fn are_removals_confirmed(&self) -> Result<bool, Unknown> {
        let removal_count = self.get_topology().removed_nodes.len() as i64;
        if removal_count == 0 {
            return Ok(true);
        }
        let request = ReadRequest { keys: vec![build_removal_count_key()], ..ReadRequest::default() };
        let entries = self.client.read_catalog(request).await?.entries;
        Ok(matches!(entries[..], [Some(Entry { value: Value::Int(count), .. })] if count >= removal_count))
    }

    /// Sends `fences` to every founded shard, and waits for the end of the earlier leases of those that commit them.
    /// A shard that has them on the disk of a sole voter counts as unfenced.
    async fn fence_shards(&self, topology: &Topology, fences: &FenceSet) -> FenceRound {
        self.cache.merge_fences(fences);
        let checksum = fences.compute_checksum();
        let merges = topology.iter_founded_shards().map(|shard| async move {
            let result = self.client.merge_shard_fences(shard, fences, checksum, FENCE_TIMEOUT).await;
            if result.is_err() {
                return (shard, result);
            }
            let lease_expiry = self.client.cluster.sleep_for(LEASE_EXPIRY_DELAY);
            let (replication, ()) = future::join(self.require_second_voter(shard), lease_expiry).await;
            (shard, replication.and(result))
        });
        let mut round = FenceRound::default();
        for (shard, result) in future::join_all(merges).await {
            match result {
                Ok(fences) => round.unrecorded_secrets.extend(fences.iter_unrecorded_secrets()),
                Err(_) => round.unfenced_shards.push(shard),
            }
        }
        round
    }

    /// Makes the reachable shards refuse `secret`, although the catalog has not recorded its revocation. Returns the names
    /// of the members of the other shards and of the catalog's.
    pub(crate) async fn fence_without_catalog(&self, secret: SecretId) -> Result<Vec<String>, Unknown> {
        // The catalog may have refused the caller's own token.
        self.acquire_token_lease(get_current_authentication(), None).await?;
        let fences = FenceSet::new(0, [(FenceSubject::InvalidSecret(secret), UNRECORDED_SEQUENCE)]);
        let topology = self.get_topology();
        let mut shards = self.fence_shards(&topology, &fences).await.unfenced_shards;
        shards.push(ShardId::CATALOG);
        Ok(list_member_names(&topology, &shards))
    }

    /// Revokes the token that has `secret` in this node's copy. Returns whether this call has recorded that fence.
    async fn revoke_secret(&self, secret: SecretId) -> Result<bool, RequestError> {
        match self.cache.list_tokens().iter().find(|token| token.hash.get_secret_id() == secret) {
            Some(token) => Ok(self.record_revocation(&token.id).await? == Revocation::Recorded(secret)),
            None => Ok(false),
        }
    }

    /// Records a tombstone and a fence for each admin token that this node's specification lists as retired.
    async fn retire_admin_tokens(&self) -> Result<(), Unknown> {
        let secrets = self.admin_tokens.read().retired_secrets.clone();
        for secret in secrets.into_iter().filter(|&secret| !self.cache.is_admin_token_retired(secret)) {
            let tombstone = Record::RetiredAdminToken(secret);
            let checks = vec![Check::Versionstamp { key: tombstone.build_key(), expected: None }];
            let mut mutations = build_fence_mutations([FenceSubject::InvalidSecret(secret)]);
            mutations.push(tombstone.build_mutation());
            self.client.commit_bundle(Bundle { checks, mutations }).await?;
        }
        Ok(())
    }

    /// Returns once every shard has the floor that stands for the revocations of an earlier release.
    pub(crate) async fn distribute_floor(&self) {
        let recorded = loop {
            match self.client.read_fences().await {
                Ok(recorded) => break recorded,
                Err(_) => self.client.cluster.sleep_for(REPAIR_INTERVAL).await,
            }
        };
        if recorded.fences.get_floor() > 0 {
            let (fences, topology) = (&recorded.fences, self.get_topology());
            let checksum = fences.compute_checksum();
            let merges = topology.iter_founded_shards().map(|shard| async move {
                while !self.get_topology().is_shard_lost(shard)
                    && self.client.merge_shard_fences(shard, fences, checksum, FENCE_TIMEOUT).await.is_err()
                {
                    self.client.cluster.sleep_for(REPAIR_INTERVAL).await;
                }
            });
            future::join_all(merges).await;
        }
    }

    /// Gives the catalog what only the fences from this node's leases show. It never returns.
    pub(crate) async fn run_fence_reconciliation(&self) {
        let mut compared_revision = None;
        loop {
            self.client.cluster.sleep_for(REPAIR_INTERVAL).await;
            if let Err(error) = self.reconcile_fences(&mut compared_revision).await {
                tracing::debug!(%error, "cannot compare the token fences with the catalog");
            }
        }
    }

    /// `compared_revision` is a token revision at which no token of the copy had a fenced secret.
    async fn reconcile_fences(&self, compared_revision: &mut Option<u64>) -> Result<(), RequestError> {
        let (floor, secrets) = self
            .cache
            .inspect_fences(|fences| (fences.get_floor(), Vec::from_iter(fences.iter_unrecorded_secrets())));
        for secret in secrets {
            self.revoke_secret(secret).await?;
        }
        // The catalog has lost the revocation or rotation of such a token, unless the copy only lags.
        let token_revision = Some(self.get_token_revision());
        if *compared_revision != token_revision {
            for token in self.cache.list_tokens() {
                if self.cache.is_secret_fenced(token.hash.get_secret_id()) {
                    self.discard_secret(&token).await?;
                }
            }
            *compared_revision = token_revision;
        }
        // Shards would refuse every token of a catalog that has resumed below their floor.
        if self.get_replicated_sequence().is_some_and(|sequence| sequence < floor)
            && self.verify_history().await? < floor
        {
            return Err(self.abandon_history(floor).await.into());
        }
        Ok(())
    }
}
