//! The identities by which two shards compare their copies of a database.
//!
//! A shard that resumes from old disks repeats its generations, batch numbers and sequence numbers, but not the random ids
//! of its epochs. So no copy is continued or removed on the evidence of a number alone.

use serde::{Deserialize, Serialize};

use crate::{FeedPosition, MoveStatus, Residence};

/// The epochs that a lineage or an export remembers. Every descriptor that is written has them.
const MAX_EPOCH_COUNT: usize = 8;

/// Replaces the last of `epochs` by `latest` if that `is_same_epoch`, and otherwise appends it.
fn record_epoch<T>(epochs: &mut Vec<T>, latest: T, is_same_epoch: impl FnOnce(&mut T) -> bool) {
    if epochs.pop_if(is_same_epoch).is_none() && epochs.len() == MAX_EPOCH_COUNT {
        epochs.remove(0);
    }
    epochs.push(latest);
}

/// The origin of a database and of its commits. It is empty until cluster version 8, and moves carry it along.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The random id of the latest creation, or 0.
    pub creation_id: u64,
    /// The last commit of each of the latest epochs that had one, in order. A deletion counts as a commit, and an expiry or
    /// a seal does not. The first element may be the event at which the lineage began.
    pub commits: Vec<FeedPosition>,
}

impl Lineage {
    /// Records the latest commit.
    pub fn record_commit(&mut self, position: FeedPosition) {
        let epoch_id = position.history_id.epoch_id;
        record_epoch(&mut self.commits, position, |last| last.history_id.epoch_id == epoch_id);
    }

    /// Ends the lineage of a batch at `sequence`, for the part of that batch that is written on its own.
    pub fn limit_sequence(&mut self, sequence: u64) {
        if let Some(last) = self.commits.last_mut() {
            last.sequence = last.sequence.min(sequence);
        }
    }

    /// Returns whether the history has the commit at `position`, or `None` if that precedes the remembered epochs.
    pub fn contains_commit(&self, position: FeedPosition) -> Option<bool> {
        let index = self.commits.partition_point(|commit| commit.sequence < position.sequence);
        let is_in_epoch = |&end: &FeedPosition| {
            let [end_id, id] = [end.history_id, position.history_id];
            end == position
                || (id.epoch_id != 0 && id.epoch_id == end_id.epoch_id && id.time_ms <= end_id.time_ms)
        };
        if self.commits.get(index).is_some_and(is_in_epoch) {
            Some(true)
        } else {
            (index > 0).then_some(false)
        }
    }
}

/// The batches of an export, as the last batch number of each of its latest epochs. An epoch has a random 64-bit id.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportHistory(Vec<(u64, u64)>);

impl ExportHistory {
    /// Returns whether it has no batch, as before cluster version 8.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Records the latest batch.
    pub fn record_batch(&mut self, epoch_id: u64, batch_number: u64) {
        record_epoch(&mut self.0, (epoch_id, batch_number), |(last_id, _)| *last_id == epoch_id);
    }

    /// Returns whether it has the last batch of `earlier`, and therefore all of them.
    pub fn continues_history(&self, earlier: &Self) -> bool {
        earlier.0.last().is_none_or(|&(epoch_id, batch_number)| {
            self.0.iter().any(|&(id, last_number)| id == epoch_id && last_number >= batch_number)
        })
    }
}

/// The latest deletion under the id of a database. It outlasts the next creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastDeletion {
    /// The revision of the `Delete`.
    pub revision: u64,
    /// Its commit time.
    pub time_ms: u64,
}

/// The committed state of one shard's copy of a database.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The state of its moves.
    pub moves: MoveStatus,
    /// The revision of the latest `Configure` or `Delete`, or 0 if the shard has neither the database nor its tombstone.
    pub revision: u64,
    /// Whether `revision` is a deletion.
    pub is_deleted: bool,
    /// After a departure, it is that of the departed copy. It has a commit unless `revision` is 0.
    pub lineage: Lineage,
    /// On a source, its export. On a target, the export from which the written chunks were read.
    pub export_history: ExportHistory,
    /// It is unknown if the shard has lost the deleted database, or the deletion preceded cluster version 8.
    pub last_deletion: Option<LastDeletion>,
}

/// What the target of an unfinished move is to its source.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TargetState {
    /// It can begin or continue the import.
    Importable,
    /// It was activated with every commit of the sealed source.
    Activated,
    /// It has a copy of its own, and has not taken part in the move.
    Occupied,
    /// It has taken part in the move with another history of the source, so it can never complete this one.
    Diverged,
}

impl CopyStatus {
    /// Returns whether the shard has rows of the database, which are complete.
    pub fn has_database(&self) -> bool {
        self.revision > 0 && !self.is_deleted
    }

    /// Returns the position of the latest commit.
    pub fn get_last_commit(&self) -> FeedPosition {
        self.lineage.commits.last().copied().unwrap_or_default()
    }

    /// Compares this source with its `target`, which was observed earlier.
    pub fn classify_target(&self, target: &Self) -> TargetState {
        let (generation, residence) = (self.moves.move_generation, &target.moves.residence);
        if target.moves.move_generation < generation {
            let is_occupied = target.has_database() || matches!(residence, Residence::Sealed { .. });
            return if is_occupied { TargetState::Occupied } else { TargetState::Importable };
        }
        if target.moves.move_generation == generation && matches!(residence, Residence::Importing { .. }) {
            let is_continued = self.export_history.continues_history(&target.export_history);
            return if is_continued { TargetState::Importable } else { TargetState::Diverged };
        }
        let is_absent = target.lineage.commits.is_empty() && *residence == Residence::Resident;
        // Only the generation can show an activation that is older than the target's lineage.
        let is_activated = matches!(self.moves.residence, Residence::Sealed { .. })
            && target.moves.generation >= generation
            && target.lineage.contains_commit(self.get_last_commit()).unwrap_or(!is_absent);
        if is_activated { TargetState::Activated } else { TargetState::Diverged }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Versionstamp;

    fn build_position(sequence: u64, epoch_id: u16) -> FeedPosition {
        FeedPosition::from_event(Versionstamp { sequence, term: epoch_id }, 1000 + sequence)
    }

    #[test]
    fn lineage_contains_exactly_the_commits_of_its_remembered_epochs() {
        let mut lineage = Lineage::default();
        assert_eq!(lineage.contains_commit(build_position(1, 1)), None);
        // Epoch E has the commits 10 E to 10 E + 9.
        (10..110).for_each(|sequence| lineage.record_commit(build_position(sequence, sequence as u16 / 10)));
        assert_eq!(lineage.commits.len(), MAX_EPOCH_COUNT);
        for (sequence, epoch_id, expected) in [
            (29, 2, None),
            (30, 3, Some(true)),
            (59, 5, Some(true)),
            (60, 5, Some(false)),
            (55, 6, Some(false)),
            (109, 10, Some(true)),
            (110, 10, Some(false)),
        ] {
            assert_eq!(lineage.contains_commit(build_position(sequence, epoch_id)), expected, "{sequence}");
        }
    }

    #[test]
    fn export_is_not_continued_by_a_source_that_has_lost_a_batch() {
        let build_history = |batches: &[(u64, u64)]| {
            let mut history = ExportHistory::default();
            batches.iter().for_each(|&(epoch_id, number)| history.record_batch(epoch_id, number));
            history
        };
        let imported = build_history(&[(7, 1), (7, 2)]);
        assert!(build_history(&[(7, 1), (7, 2), (8, 3)]).continues_history(&imported));
        for batches in [&[][..], &[(7, 1)], &[(7, 1), (8, 2), (8, 3)], &[(8, 1), (8, 2)]] {
            assert!(!build_history(batches).continues_history(&imported), "{batches:?}");
        }
    }
}
