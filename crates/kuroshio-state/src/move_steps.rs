//! The steps of a move that a [`Header`] permits, and their effects on it.

use kuroshio_proto::{FeedPosition, MoveCursor, MoveStep, Residence, ShardId};

use crate::format::descriptor::{DatabaseState, Header};
use crate::format::entry::BatchKind;

impl Header {
    pub fn is_exporting(&self, generation: u64) -> bool {
        self.move_generation == generation && matches!(self.residence, Residence::Exporting { .. })
    }

    pub fn has_log_of(&self, generation: u64) -> bool {
        self.move_generation == generation && self.has_move_log()
    }

    pub fn get_import_cursor(&self, generation: u64) -> Option<&MoveCursor> {
        match &self.residence {
            Residence::Importing { cursor, .. } if self.move_generation == generation => Some(cursor),
            _ => None,
        }
    }

    pub fn can_begin_export(&self, generation: u64) -> bool {
        self.move_generation < generation
            && self.residence == Residence::Resident
            && self.state != DatabaseState::Absent
    }

    /// A sealed source waits for its release, because only its driver knows whether another shard has its commits.
    pub fn can_begin_import(&self, generation: u64) -> bool {
        self.move_generation < generation && self.state != DatabaseState::Active && !self.has_move_log()
    }

    pub fn can_reclaim(&self, generation: u64, step: &MoveStep) -> bool {
        let MoveStep::Reclaim { previous_generation, previous_residence, .. } = step else { return false };
        (self.move_generation, &self.residence) == (*previous_generation, previous_residence)
            && self.move_generation < generation
            && !matches!(self.residence, Residence::Exporting { .. } | Residence::Importing { .. })
    }

    pub fn can_yield(&self, generation: u64, last_event: FeedPosition) -> bool {
        self.is_active()
            && self.residence == Residence::Resident
            && self.generation < generation
            && self.move_generation <= generation
            && self.conflicting_shard.is_none()
            && self.get_last_event() == last_event
    }

    pub fn can_set_conflict(&self, generation: u64, shard: Option<ShardId>) -> bool {
        self.state != DatabaseState::Absent
            && self.get_forwarding().is_none()
            && self.generation <= generation
            && self.conflicting_shard != shard
    }

    /// Performs a `step` that the sequencer orders, if it is possible, and returns the kind of its batch.
    pub fn apply_export_step(&mut self, generation: u64, step: &MoveStep) -> BatchKind {
        match (step, &self.residence) {
            (&MoveStep::BeginExport { target }, _) if self.can_begin_export(generation) => {
                (self.move_generation, self.residence) = (generation, Residence::Exporting { target });
            }
            (MoveStep::Seal, &Residence::Exporting { target }) if self.move_generation == generation => {
                self.residence = Residence::Sealed { target };
            }
            (&MoveStep::Yield { target, last_event }, _) if self.can_yield(generation, last_event) => {
                (self.move_generation, self.residence) = (generation, Residence::Sealed { target });
            }
            (&MoveStep::SetConflict(shard), _) if self.can_set_conflict(generation, shard) => {
                self.conflicting_shard = shard;
            }
            (&MoveStep::Reclaim { min_revision, .. }, Residence::Resident)
                if self.can_reclaim(generation, step) =>
            {
                (self.generation, self.move_generation) = (generation, generation);
                self.revision = self.revision.max(min_revision);
            }
            (MoveStep::Abort, _) if self.is_exporting(generation) => {
                self.residence = Residence::Resident;
                return BatchKind::LogRemoval;
            }
            _ => {}
        }
        BatchKind::Ordinary
    }
}
