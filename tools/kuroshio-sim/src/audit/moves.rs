//! Checks the committed steps of all moves against each other, across shards.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_pipeline::compute_database_digest;
use kuroshio_proto::{DatabaseId, MoveStatus, Residence, Route, ShardId};
use kuroshio_storage::StoreSnapshot;

use crate::RarePath;

/// A committed batch of a database that has taken part in a move, with the state after its entry.
pub(crate) struct MoveBatch {
    pub route: Route,
    pub status: MoveStatus,
    pub state: Arc<dyn StoreSnapshot>,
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
    /// The committed steps, in order.
    pub steps: Vec<RarePath>,
    /// The shards on which each database was activated, in order.
    activations: BTreeMap<DatabaseId, Vec<ShardId>>,
    lost_shards: Vec<ShardId>,
}

impl MoveAudit {
    /// Checks `batch`, and returns its step if it is one.
    pub fn record_batch(&mut self, MoveBatch { route, status, state }: MoveBatch) -> Option<RarePath> {
        let (generation, residence) = (status.move_generation, status.residence);
        let (previous_generation, previous) = (self.residences)
            .insert((route.database, route.shard), (generation, residence.clone()))
            .unwrap_or_default();
        if (previous_generation, &previous) == (generation, &residence) {
            return None;
        }
        let compute_digest =
            || compute_database_digest(route, &*state).expect("the reference store has no fault");
        let phase = self.phases.get(&(route.database, generation)).copied();
        let is_new = previous_generation < generation;
        let (step, next_phase) = match (&previous, &residence, phase) {
            (Residence::Resident, Residence::Exporting { .. }, None) if is_new => {
                (RarePath::ExportBegun, MovePhase::Exporting)
            }
            (Residence::Exporting { .. }, Residence::Resident, Some(MovePhase::Exporting)) => {
                (RarePath::MoveAborted, MovePhase::Aborted)
            }
            (Residence::Exporting { .. }, &Residence::Sealed { target }, Some(MovePhase::Exporting)) => {
                (RarePath::SourceSealed, MovePhase::Sealed { target, checksum: compute_digest().checksum })
            }
            (Residence::Importing { .. }, Residence::Importing { .. }, Some(phase)) if !is_new => {
                (RarePath::MoveChunkWritten, phase)
            }
            (
                Residence::Importing { .. },
                Residence::Resident,
                Some(MovePhase::Sealed { target, checksum }),
            ) => {
                assert_eq!(
                    (route.shard, compute_digest().checksum),
                    (target, checksum),
                    "exact move: move {generation} activates {route:?} with a state other than the sealed one"
                );
                self.activations.entry(route.database).or_default().push(route.shard);
                (RarePath::TargetActivated, MovePhase::Activated)
            }
            (Residence::Importing { source, .. }, Residence::Resident, Some(MovePhase::Aborted))
                if self.lost_shards.contains(source) =>
            {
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
            let digest = compute_digest();
            assert_eq!(
                digest.record_count + digest.logged_batch_count,
                0,
                "exact move: {route:?} keeps records"
            );
        }
        if step == RarePath::MoveAborted {
            assert_eq!(compute_digest().logged_batch_count, 0, "exact move: {route:?} keeps its move log");
        }
        tracing::info!(?route, generation, ?step, ?residence, "a step of a move is committed");
        self.phases.insert((route.database, generation), next_phase);
        self.steps.push(step);
        Some(step)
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
