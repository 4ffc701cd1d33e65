//! Brings the copies back to a catalog that has resumed from old disks, and has lost changes that they have.
//!
//! Every commit adds a random increment to the catalog's **digest**, which therefore identifies its history. A node
//! compares the digest of its copy with each page of events, and with the catalog at each renewal of its lease. A
//! record from a strong read must arrive in the feed at its sequence number.
//!
//! On a mismatch, the node makes the catalog skip [`SEQUENCE_GAP`] sequence numbers. Every position in the lost history
//! is then before the feed's start, so every node takes a snapshot, and no earlier confirmation or suspension counts.
//!
//! The lost history may have created any name. So every later creation skips incarnations, which no earlier request or token names.

use std::sync::atomic::Ordering;

use kuroshio_proto::limits::MAX_CHECK_COUNT;
use kuroshio_proto::{
    Bundle, CounterOperation, DatabaseSettings, DatabaseStatus, Entry, Mutation, Operation, ProtocolVersion,
    ReadRequest, ShardId, ShardRequest, TERMS_PER_ACCEPTED_LOSS, Unknown, Value,
};

use crate::catalog_client::{CATALOG_ROUTE, CatalogClient, Stored, build_catalog_error};
use crate::coalesced_reader::Requester;
use crate::lifecycle::{Lifecycle, build_contention_error};
use crate::record::{Record, RecordChange, build_early_loss_key};
use crate::shard_comparison::Presence;
use crate::{Catalog, DatabaseRecord, DatabaseState, Incarnation, ShardState};

/// More than twice the number of commits that a catalog can lose.
pub(crate) const SEQUENCE_GAP: u64 = 1 << 32;

impl CatalogClient {
    /// Returns the mutations that every bundle for the catalog ends with.
    pub(crate) fn build_digest_mutations(&self) -> [Mutation; 2] {
        let increment = u64::from_le_bytes(self.generate_random_bytes());
        let (key, operation) = (Record::Digest(0).build_key(), CounterOperation::WrappingAdd(increment));
        [
            Record::DigestIncrement(increment).build_mutation(),
            Mutation::Counter { key, operation, expiry: None },
        ]
    }

    /// Returns the mutation that raises [`Record::MaxTime`] to the present.
    pub(crate) fn build_time_mutation(&self) -> Mutation {
        let operation = CounterOperation::UnsignedMax(self.estimate_time_ms());
        Mutation::Counter { key: Record::MaxTime(0).build_key(), operation, expiry: None }
    }
}

/// Returns the digest after `changes`, if they write one.
pub(crate) fn find_last_digest(changes: &[RecordChange]) -> Option<u64> {
    changes.iter().rev().find_map(|change| match change {
        &RecordChange::Put(Record::Digest(digest)) => Some(digest),
        _ => None,
    })
}

/// Returns whether the `changes` of consecutive events directly follow the state with `digest`.
pub(crate) fn continues_history(digest: u64, changes: &[RecordChange]) -> bool {
    let expected_digest = changes.iter().fold(digest, |digest, change| match change {
        &RecordChange::Put(Record::DigestIncrement(increment)) => digest.wrapping_add(increment),
        _ => digest,
    });
    find_last_digest(changes).unwrap_or(digest) == expected_digest
}

/// Returns whether a copy contradicts `latest`, which is the catalog's digest with the sequence number that wrote it.
fn is_history_lost(
    copy_sequence: u64,
    copy_digest: u64,
    undelivered_sequences: &[u64],
    latest: Option<&(u64, Record)>,
) -> bool {
    // Earlier releases wrote no digest, so the last sequence number is unknown until the first commit after an upgrade.
    let Some((sequence, record)) = latest else { return copy_digest != 0 };
    let later_sequences = copy_sequence + 1..=*sequence;
    (later_sequences.is_empty() && *record != Record::Digest(copy_digest))
        || !undelivered_sequences.iter().all(|sequence| later_sequences.contains(sequence))
}

/// Returns whether the `copied` record describes a node, shard or cluster version that the catalog's `current` one lacks.
fn is_record_lost(copied: &Record, current: Option<&Record>) -> bool {
    match (copied, current) {
        (_, None) => true,
        (Record::Shard(copied), Some(Record::Shard(current))) if copied.id != ShardId::CATALOG => {
            let [copied_version, current_version] =
                [copied, current].map(|shard| (shard.revision, shard.state != ShardState::Founding));
            copied.founders == current.founders && copied_version > current_version
        }
        (Record::ClusterVersion(copied), Some(Record::ClusterVersion(current))) => {
            copied.active > current.active
        }
        _ => false,
    }
}

impl Lifecycle {
    /// Returns how often the catalog has lost commits, by the operator's override or as its skipped sequence numbers show.
    pub(crate) async fn fetch_total_loss_count(&self) -> Result<u64, Unknown> {
        let moves = self.inspect_copy(CATALOG_ROUTE).await.map_err(build_catalog_error)?.moves;
        Ok(moves.term / TERMS_PER_ACCEPTED_LOSS + moves.last_event.sequence / SEQUENCE_GAP)
    }

    /// Records that `loss_count` losses preceded cluster version 8. They make no creation skip incarnations.
    pub(crate) async fn record_early_losses(&self, loss_count: u64) -> Result<(), Unknown> {
        if loss_count > 0 {
            let (key, operation) = (build_early_loss_key(), CounterOperation::UnsignedMax(loss_count));
            let mutations = vec![Mutation::Counter { key, operation, expiry: None }];
            self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await?;
        }
        Ok(())
    }

    /// Learns how often the catalog has lost commits from cluster version 8 on.
    pub(crate) async fn refresh_loss_count(&self) -> Result<(), Unknown> {
        if self.cache.get_topology().cluster_version.active >= ProtocolVersion::V8
            && let total_count @ 1.. = self.fetch_total_loss_count().await?
        {
            let request = ReadRequest { keys: vec![build_early_loss_key()], ..ReadRequest::default() };
            let early_count = match self.client.read_catalog(request).await?.entries[..] {
                [Some(Entry { value: Value::Int(count), .. })] => count as u64,
                _ => 0,
            };
            self.cache.loss_count.fetch_max(total_count.saturating_sub(early_count), Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns the incarnation that has the name of `record`, or that its next creation gets after the known losses.
    pub(crate) fn select_incarnation(&self, record: Option<&DatabaseRecord>) -> Incarnation {
        let incarnation = record.map(DatabaseRecord::get_current_or_next_incarnation).unwrap_or_default();
        match record.map(|record| record.state.get_confirmed_state()) {
            Some(DatabaseState::Active) => incarnation,
            _ => self.skip_lost_incarnations(incarnation),
        }
    }

    pub(crate) fn skip_lost_incarnations(&self, incarnation: Incarnation) -> Incarnation {
        incarnation.skip_losses(self.cache.loss_count.load(Ordering::Relaxed))
    }
}

impl Catalog {
    /// Fails if the catalog lacks a change in this node's copy. Returns the sequence number of its latest change.
    pub(crate) async fn verify_history(&self) -> Result<u64, Unknown> {
        let position = self.cache.get_sequence_and_digest();
        let undelivered_sequences = self.cache.list_undelivered_sequences();
        let stored =
            self.database_reader.read_record(Requester::LocalNode, Record::Digest(0).build_key()).await?;
        let latest = stored.map(|stored| (stored.versionstamp.sequence, stored.record));
        if let Some((copy_sequence, digest)) = position
            && is_history_lost(copy_sequence, digest, &undelivered_sequences, latest.as_ref())
        {
            return Err(self.abandon_history(copy_sequence).await);
        }
        Ok(latest.map_or(0, |(sequence, _)| sequence))
    }

    /// Attempts to make all nodes replace their copies, because the one at `copy_sequence` contradicts the catalog or a
    /// peer. Returns the error for the caller, which must compare again.
    pub(crate) async fn abandon_history(&self, copy_sequence: u64) -> Unknown {
        tracing::warn!(copy_sequence, "the catalog has lost changes, so all nodes replace their copies");
        let result = self.skip_lost_sequences(copy_sequence).await;
        result.err().unwrap_or_else(|| build_catalog_error("it has lost changes that a node's copy has"))
    }

    pub(crate) async fn fetch_own_status(&self) -> Result<DatabaseStatus, Unknown> {
        match self.client.fetch_presences([CATALOG_ROUTE]).await.remove(0) {
            Presence::Active(status) => Ok(status),
            _ => Err(build_catalog_error("it has not described itself")),
        }
    }

    /// Returns a Unix time that the clocks of a majority of the catalog's voters have reached.
    pub async fn fetch_time_ms(&self) -> Result<u64, Unknown> {
        match self.fetch_own_status().await?.min_next_time_ms {
            0 => Err(build_catalog_error("its leader has not read a majority of the clocks")),
            time_ms => Ok(time_ms),
        }
    }

    async fn skip_lost_sequences(&self, copy_sequence: u64) -> Result<(), Unknown> {
        let status = self.fetch_own_status().await?;
        if status.sequence > copy_sequence + SEQUENCE_GAP / 2 {
            return Ok(());
        }
        self.restore_topology().await?;
        let initial_sequence = status.sequence.max(copy_sequence) + SEQUENCE_GAP;
        let settings = DatabaseSettings { initial_sequence, ..*status.settings };
        // Concurrent nodes use the same revision, so only one of them has an effect.
        let request = ShardRequest::new(
            CATALOG_ROUTE,
            &Operation::Configure { revision: status.revision + 1, settings },
        );
        self.client.call_requests(&[request]).await.remove(0).map(drop).map_err(build_catalog_error)
    }

    /// Writes back the nodes, shards and regions that only the copy has. They still run, so their ids are not free.
    async fn restore_topology(&self) -> Result<(), Unknown> {
        let (regions, records): (Vec<_>, Vec<_>) = self
            .cache
            .list_topology_records()
            .into_iter()
            .partition(|record| matches!(record, Record::Region(..)));
        // A record follows those that it refers to, because a large write takes several bundles.
        self.restore_regions(regions).await?;
        let keys: Vec<_> = records.iter().map(Record::build_key).collect();
        let (mut fence_writes, mut writes) = (Vec::new(), Vec::new());
        for (copied, stored) in records.into_iter().zip(self.client.read_records(&keys).await?) {
            let (expected, current) =
                stored.map(|Stored { record, versionstamp }| (versionstamp, record)).unzip();
            if let Record::Fence(scope, version) = copied {
                let current_version = if let Some(Record::Fence(_, version)) = current { version } else { 0 };
                fence_writes.push((expected, Record::Fence(scope, version.max(current_version) + 1)));
            } else if is_record_lost(&copied, current.as_ref()) {
                writes.push((expected, copied));
            }
        }
        writes.append(&mut fence_writes);
        for chunk in writes.chunks(MAX_CHECK_COUNT) {
            self.client.swap_records(chunk).await.remove(0)?.ok_or_else(build_contention_error)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strong_read_ahead_of_the_copy_is_no_loss_before_the_first_digest() {
        assert!(!is_history_lost(5, 0, &[9], None));
        assert!(is_history_lost(5, 77, &[], None));
        assert!(!is_history_lost(5, 0, &[9], Some(&(10, Record::Digest(77)))));
        assert!(is_history_lost(5, 0, &[9], Some(&(8, Record::Digest(77)))));
    }
}
