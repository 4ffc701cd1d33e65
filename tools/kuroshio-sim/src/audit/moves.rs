//! Checks the committed steps of all moves against each other, across shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::{DatabaseId, MoveCursor, MoveStatus, Residence, Route, ShardId};
use kuroshio_state::{DatabaseDigest, compute_database_digest};
use kuroshio_storage::StoreSnapshot;

use crate::RarePath;

/// A committed batch of a database that has taken part in a move, with the state after its entry.
#[derive(Clone)]
pub(crate) struct MoveBatch {
    pub route: Route,
    pub status: MoveStatus,
    pub state: Arc<dyn StoreSnapshot>,
}

impl MoveBatch {
    fn compute_digest(&self) -> DatabaseDigest {
        compute_database_digest(self.route, &*self.state).expect("the reference store has no fault")
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum MovePhase {
    Exporting,
    Aborted,
    Sealed { target: ShardId, checksum: u64 },
    Activated,
}

#[derive(Default)]
pub(crate) struct MoveAudit {
    /// The latest generation and residence of each database on each shard.
    residences: BTreeMap<(DatabaseId, ShardId), (u64, Residence)>,
    /// By database and generation.
    phases: BTreeMap<(DatabaseId, u64), MovePhase>,
    /// The batches of each unfinished export, and the latest one of each import, by database and shard.
    copy_batches: BTreeMap<(DatabaseId, ShardId), Vec<MoveBatch>>,
    /// The committed steps, in order.
    pub steps: Vec<RarePath>,
    /// The shards on which each database was activated, in order.
    activations: BTreeMap<DatabaseId, Vec<ShardId>>,
    lost_shards: Vec<ShardId>,
}

impl MoveAudit {
    /// Checks `batch`, and returns its step if it is one.
    pub fn record_batch(&mut self, batch: MoveBatch) -> Option<RarePath> {
        let (route, generation, residence) =
            (batch.route, batch.status.move_generation, batch.status.residence.clone());
        let previous_batch = self.store_copy_batch(&batch);
        let (previous_generation, previous) = (self.residences)
            .insert((route.database, route.shard), (generation, residence.clone()))
            .unwrap_or_default();
        if (previous_generation, &previous) == (generation, &residence) {
            return None;
        }
        let phase = self.phases.get(&(route.database, generation)).copied();
        let is_new = previous_generation < generation;
        let (step, next_phase) = match (&previous, &residence, phase) {
            (Residence::Resident, Residence::Exporting { .. }, None) if is_new => {
                (RarePath::ExportBegun, MovePhase::Exporting)
            }
            (Residence::Exporting { .. }, Residence::Resident, Some(MovePhase::Exporting)) => {
                (RarePath::MoveAborted, MovePhase::Aborted)
            }
            (Residence::Exporting { .. }, &Residence::Sealed { target }, Some(MovePhase::Exporting)) => (
                RarePath::SourceSealed,
                MovePhase::Sealed { target, checksum: batch.compute_digest().checksum },
            ),
            (Residence::Importing { .. }, Residence::Importing { .. }, Some(phase)) if !is_new => {
                (RarePath::MoveChunkWritten, phase)
            }
            (
                Residence::Importing { .. },
                Residence::Resident,
                Some(MovePhase::Sealed { target, checksum }),
            ) => {
                assert_eq!(
                    (route.shard, batch.compute_digest().checksum),
                    (target, checksum),
                    "exact move: move {generation} activates {route:?} with a state other than the sealed one"
                );
                self.activations.entry(route.database).or_default().push(route.shard);
                (RarePath::TargetActivated, MovePhase::Activated)
            }
            (Residence::Importing { source, cursor }, Residence::Resident, Some(MovePhase::Aborted))
                if self.lost_shards.contains(source) =>
            {
                assert!(
                    matches!(**cursor, MoveCursor::Log(_))
                        && previous_batch
                            .is_some_and(|import| self.is_exported_state(*source, &import, &batch)),
                    "exact move: move {generation} activates {route:?} at {cursor:?}, before it has caught up with {source}"
                );
                self.activations.entry(route.database).or_default().push(route.shard);
                (RarePath::TargetActivated, MovePhase::Activated)
            }
            (Residence::Sealed { .. }, Residence::Departed { .. }, Some(phase @ MovePhase::Activated)) => {
                (RarePath::SourceReleased, phase)
            }
            (Residence::Sealed { target }, Residence::Resident, None)
                if is_new && self.lost_shards.contains(target) =>
            {
                (RarePath::MoveAborted, MovePhase::Aborted)
            }
            (Residence::Importing { .. }, Residence::Departed { .. }, Some(phase @ MovePhase::Aborted)) => {
                (RarePath::ImportDiscarded, phase)
            }
            (_, Residence::Importing { .. }, Some(phase @ (MovePhase::Exporting | MovePhase::Aborted)))
                if is_new =>
            {
                let replaced_phase = self.phases.get(&(route.database, previous_generation));
                let is_replaceable = match previous {
                    Residence::Resident => previous_generation == 0,
                    Residence::Exporting { .. } => false,
                    _ => matches!(replaced_phase, Some(MovePhase::Aborted | MovePhase::Activated)),
                };
                assert!(is_replaceable, "exact move: move {generation} overwrites {previous:?} at {route:?}");
                (RarePath::ImportBegun, phase)
            }
            _ => panic!(
                "exact move: {route:?} went from {previous:?} to {residence:?} in {phase:?} move {generation}"
            ),
        };
        if matches!(residence, Residence::Departed { .. }) {
            let digest = batch.compute_digest();
            assert_eq!(
                digest.record_count + digest.logged_batch_count,
                0,
                "exact move: {route:?} keeps records"
            );
        }
        if step == RarePath::MoveAborted {
            assert_eq!(
                batch.compute_digest().logged_batch_count,
                0,
                "exact move: {route:?} keeps its move log"
            );
        }
        tracing::info!(?route, generation, ?step, ?residence, "a step of a move is committed");
        self.phases.insert((route.database, generation), next_phase);
        self.steps.push(step);
        Some(step)
    }

    /// Updates `copy_batches`, and returns the previous batch of a copy that is not exported.
    fn store_copy_batch(&mut self, batch: &MoveBatch) -> Option<MoveBatch> {
        let key = (batch.route.database, batch.route.shard);
        match batch.status.residence {
            Residence::Exporting { .. } | Residence::Sealed { .. } => {
                self.copy_batches.entry(key).or_default().push(batch.clone());
                None
            }
            Residence::Importing { .. } => self.copy_batches.insert(key, vec![batch.clone()])?.pop(),
            _ => self.copy_batches.remove(&key)?.pop(),
        }
    }

    /// Returns whether `source` has committed a state with the records of `import` and the last event of `activation`.
    fn is_exported_state(&self, source: ShardId, import: &MoveBatch, activation: &MoveBatch) -> bool {
        let record_checksum = import.compute_digest().record_checksum;
        self.copy_batches.get(&(import.route.database, source)).into_iter().flatten().any(|export| {
            (export.status.move_generation, export.status.last_event)
                == (activation.status.move_generation, activation.status.last_event)
                && export.compute_digest().record_checksum == record_checksum
        })
    }

    /// Ends the moves of a destroyed `shard`, so that their other side may free its copy or serve again.
    pub fn record_lost_shard(&mut self, shard: ShardId) {
        self.lost_shards.push(shard);
        for ((database, _), (generation, residence)) in
            self.residences.extract_if(.., |key, _| key.1 == shard)
        {
            let Some(phase) = self.phases.get_mut(&(database, generation)) else { continue };
            match (residence, *phase) {
                (Residence::Importing { .. }, MovePhase::Sealed { .. }) => *phase = MovePhase::Activated,
                (_, MovePhase::Activated) | (Residence::Importing { .. }, _) => {}
                _ => *phase = MovePhase::Aborted,
            }
        }
    }

    /// Returns whether `shard` has no copy of `database` that could serve.
    pub fn has_left(&self, database: DatabaseId, shard: ShardId) -> bool {
        self.residences.get(&(database, shard)).is_some_and(|(generation, residence)| match residence {
            Residence::Resident | Residence::Exporting { .. } => false,
            Residence::Sealed { .. } => self.phases[&(database, *generation)] == MovePhase::Activated,
            Residence::Importing { .. } => self.phases[&(database, *generation)] == MovePhase::Aborted,
            Residence::Departed { .. } => true,
        })
    }

    pub fn get_activations(&self) -> &BTreeMap<DatabaseId, Vec<ShardId>> {
        &self.activations
    }

    pub fn list_activations(&self, database: DatabaseId) -> &[ShardId] {
        self.activations.get(&database).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the current shards of the databases that have moved.
    pub fn iter_last_activations(&self) -> impl Iterator<Item = ShardId> {
        self.activations.values().filter_map(|shards| shards.last().copied())
    }

    /// Fails if a shard still holds a move log or a partial copy.
    pub fn check_finished(&self) -> Result<(), String> {
        let mut residences = self.residences.iter();
        match residences.find(|(_, (_, residence))| {
            !matches!(residence, Residence::Resident | Residence::Departed { .. })
        }) {
            Some(unfinished) => Err(format!("a move is unfinished: {unfinished:?}")),
            None => Ok(()),
        }
    }
}
