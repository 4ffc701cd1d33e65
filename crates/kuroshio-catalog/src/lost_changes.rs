//! Gives a record the changes that its shard has and the catalog has lost, before a request relies on that record.
//!
//! The [comparison](crate::shard_comparison) reaches a name only after all earlier ones, and leaves a record whose shard lacks
//! the database. So after a loss of the catalog, a request asks the shard itself before it reports a name as deleted, or
//! changes it. So does a request that names a revision which the catalog has not issued.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::try_join;
use futures::{StreamExt, stream};
use kuroshio_proto::{RequestError, Unknown, UnknownReason};

use crate::catalog_client::Stored;
use crate::history::SEQUENCE_GAP;
use crate::lifecycle::{Lifecycle, MAX_ROUND_COUNT, build_contention_error};
use crate::shard_comparison::{Presence, WINDOW_DATABASE_COUNT};
use crate::{DatabaseRecord, DatabaseState};

/// The age up to which a probe counts. The catalog needs longer to stop and to resume from old disks.
const PROBE_LIFETIME_US: u64 = 1_000_000;

/// What the catalog itself has told this node about its losses. The node's copy shows a loss only after a snapshot.
#[derive(Default)]
pub(crate) struct LossProbe {
    has_found_loss: AtomicBool,
    /// The monotonic time at which the latest probe ended. It is locked during a probe.
    end_us: futures::lock::Mutex<Option<u64>>,
}

pub(crate) fn build_silent_shard_error(record: &DatabaseRecord) -> Unknown {
    let message = format!("shard {} has not described database {:?}", record.route.shard, record.name);
    Unknown::new(UnknownReason::Unavailable, message)
}

impl Lifecycle {
    /// Returns whether this node knows that the catalog has ever lost commits.
    pub(crate) fn has_catalog_lost_commits(&self) -> bool {
        self.cache.get_sequence() >= Some(SEQUENCE_GAP)
            || self.cache.loss_count.load(Ordering::Relaxed) > 0
            || self.cache.loss_probe.has_found_loss.load(Ordering::Relaxed)
    }

    /// Like [`Self::has_catalog_lost_commits`], after asking the catalog at most once per [`PROBE_LIFETIME_US`].
    pub(crate) async fn probe_catalog_loss(&self) -> Result<bool, RequestError> {
        let LossProbe { has_found_loss, end_us } = &self.cache.loss_probe;
        let read_time_us = || self.client.cluster.read_clock().monotonic_us;
        let (call_us, mut end_us) = (read_time_us(), end_us.lock().await);
        if !self.has_catalog_lost_commits()
            && end_us.is_none_or(|end_us| end_us + PROBE_LIFETIME_US < call_us)
        {
            has_found_loss.store(self.fetch_total_loss_count().await? > 0, Ordering::Relaxed);
            *end_us = Some(read_time_us());
        }
        Ok(self.has_catalog_lost_commits())
    }

    /// Like [`Self::read_database`], with the lost changes, for a request that names `revision`. If the shard is silent, it
    /// fails only for a tombstone or a later `revision`.
    pub(crate) async fn read_compared_database(
        &self,
        name: &str,
        revision: Option<u64>,
    ) -> Result<Stored<Arc<DatabaseRecord>>, RequestError> {
        for _ in 0..MAX_ROUND_COUNT {
            let (stored, has_loss) = try_join(self.read_database(name), self.probe_catalog_loss()).await?;
            let record = &*stored.record;
            let is_outdated = revision > Some(record.revision);
            if !is_outdated && !has_loss {
                return Ok(stored);
            }
            if record.state.is_pending() {
                self.finish_changes(&[name]).await?;
                continue;
            }
            match self.adopt_lost_changes(&[record]).await.remove(0) {
                Ok(true) => {}
                Err(error) if is_outdated || record.state == DatabaseState::Deleted => return Err(error),
                _ => return Ok(stored),
            }
        }
        Err(build_contention_error().into())
    }

    /// Performs [`Self::adopt_lost_change`] for each of the confirmed `records`.
    pub(crate) async fn adopt_lost_changes(
        &self,
        records: &[&DatabaseRecord],
    ) -> Vec<Result<bool, RequestError>> {
        let topology = self.cache.get_topology();
        let is_reachable = |record: &DatabaseRecord| !topology.is_shard_lost(record.route.shard);
        let routes: Vec<_> =
            records.iter().filter_map(|record| is_reachable(record).then_some(record.route)).collect();
        let mut presences = self.client.fetch_presences(routes).await.into_iter();
        let mut adoptions = Vec::new();
        for &record in records {
            let presence = is_reachable(record).then(|| presences.next()).flatten();
            adoptions.push(async move {
                self.adopt_lost_change(record, &presence.unwrap_or(Presence::Missing)).await
            });
        }
        stream::iter(adoptions).buffered(WINDOW_DATABASE_COUNT).collect().await
    }

    /// Replaces the confirmed `record` if its shard, which has since reported `presence`, has a later revision or move.
    /// Returns whether the caller must read the record again.
    pub(crate) async fn adopt_lost_change(
        &self,
        record: &DatabaseRecord,
        presence: &Presence,
    ) -> Result<bool, RequestError> {
        let (mut corrected, has_moved) = match presence {
            Presence::Unknown => return Err(build_silent_shard_error(record).into()),
            Presence::Active(status) => {
                let is_later = status.revision > record.revision;
                let corrected = if is_later { record.adopt_status(status) } else { record.clone() };
                (corrected, status.move_count > record.move_count)
            }
            Presence::Missing => {
                let (shard, copy) = self.follow_pointers(record.route).await?;
                let mut corrected = record.clone();
                if copy.revision > record.revision {
                    if !copy.is_deleted {
                        // The name was created after `presence`, or a removed shard could not forward that request.
                        if shard != record.route.shard {
                            self.correct_route(record).await?;
                        }
                        return Ok(true);
                    }
                    (corrected.revision, corrected.state) = (copy.revision, DatabaseState::Deleted);
                }
                (corrected, shard != record.route.shard || copy.moves.move_generation > record.move_count)
            }
        };
        // The end of a move that the catalog knows follows the pointers itself.
        if has_moved && record.move_target.is_none() {
            corrected = self.locate_database(&corrected).await?;
        }
        let is_outdated = corrected != *record;
        self.replace_record(record, corrected).await?;
        Ok(is_outdated)
    }
}
