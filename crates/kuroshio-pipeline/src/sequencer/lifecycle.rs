//! Sequences the creation, settings, moves and deletion of a database, and the gap after an accepted loss.

use kuroshio_proto::transfer::LoadEnd;
use kuroshio_proto::{
    DatabaseId, DatabaseSettings, LastDeletion, MoveStep, REVISIONS_PER_INCARNATION, is_first_revision,
};
use kuroshio_state::format::descriptor::{DatabaseState, Header};
use kuroshio_state::format::entry::BatchKind;

use super::{Cut, CutStep, FinalEffect, GatedOutput, Input, SequencedBatch, Sequencer};
use crate::context::derive_epoch_id;
use crate::evaluator::Work;
use crate::gate::Query;
use crate::quorum_time::BatchTime;

/// Returns whether a `Configure` or a `Delete` with `revision` has no effect on a database with `header`.
pub(super) fn is_revision_obsolete(header: &Header, revision: u64) -> bool {
    revision <= header.revision && header.state != DatabaseState::Absent
}

impl Sequencer {
    pub(super) fn sequence_control(
        &mut self,
        control: Box<(u64, Option<DatabaseSettings>, Query)>,
        cut: &mut Cut<'_>,
    ) -> CutStep {
        let (batch, epoch_id) = (&mut cut.batch, derive_epoch_id(cut.context.epoch_id, cut.database));
        // Retries would otherwise take one batch each, and could arrive faster than batches commit.
        if is_revision_obsolete(&self.header, control.0) {
            batch.outputs.push(GatedOutput::Status(control.2));
            return CutStep::Continue;
        }
        if control.1.is_none() || !self.header.is_active() {
            cut.context.backup_leases.remove_database(cut.database);
            self.header.closure_time_ms = None;
        }
        // The shard has lost the deletion, because it resumed from old disks.
        if control.1.is_some() && self.header.is_active_predecessor(control.0) {
            batch.final_effect = self.change_state(self.header.revision + 1, None, batch.time, epoch_id);
            return CutStep::Requeue(Input::Control(control));
        }
        let (revision, settings, query) = *control;
        // With any later revision, the shard may have lost the creation and what followed it.
        if is_first_revision(revision) {
            self.header.loss_count = cut.context.get_loss_count();
        }
        // The catalog sends a creation only to the shard of its record.
        if !self.header.is_active()
            && settings.is_some()
            && self.header.loss_count < cut.context.get_loss_count()
        {
            cut.context.routes.confirmed.insert(cut.database);
        }
        let min_sequence = settings.as_ref().map_or(0, |settings| settings.initial_sequence);
        batch.final_effect = self.change_state(revision, settings, batch.time, epoch_id);
        if cut.database == DatabaseId::CATALOG && min_sequence > self.header.sequence {
            self.header.sequence = min_sequence;
            batch.final_effect = FinalEffect::SequenceGap;
        }
        batch.outputs.push(GatedOutput::Status(query));
        CutStep::End
    }

    pub(super) fn sequence_move_step(
        &mut self,
        generation: u64,
        step: &MoveStep,
        cut: &mut Cut<'_>,
    ) -> CutStep {
        // The seal was queued before the closure. The end of this batch lets `advance_step` answer it.
        if *step == MoveStep::Seal
            && cut.context.backup_leases.is_closed(cut.database, cut.context.now.monotonic_us)
        {
            cut.batch.final_effect = FinalEffect::Step(BatchKind::Ordinary);
            return CutStep::End;
        }
        let was_active = self.header.is_active();
        cut.batch.final_effect = FinalEffect::Step(self.header.apply_export_step(generation, step));
        if was_active && self.header.is_sealed() && *step == MoveStep::Seal {
            cut.context.backup_leases.record_move(cut.database, cut.context.now.monotonic_us);
            // The seal is a system bundle without changes.
            self.stamp_work(Work::Expiry(Vec::new()), None, cut);
        }
        CutStep::End
    }

    /// Returns the batch after which every feed position of a lost history is trimmed.
    pub(super) fn skip_lost_sequences(&mut self, loss_count: u64) -> SequencedBatch {
        self.header.skip_sequences(loss_count - self.header.loss_count);
        self.header.loss_count = loss_count;
        SequencedBatch {
            header: self.header.clone(),
            final_effect: FinalEffect::SequenceGap,
            ..SequencedBatch::default()
        }
    }

    /// Returns the load id that results from a request for `requested_id`, and raises the horizon if that ends a load.
    fn change_load_id(
        &mut self,
        requested_id: Option<u64>,
        is_next_revision: bool,
        time: BatchTime,
        epoch_id: u16,
    ) -> Option<u64> {
        let current_id = self.header.settings.load_id;
        if current_id.is_none() || current_id == requested_id {
            return requested_id;
        }
        let horizon_ms = match requested_id.map(LoadEnd::from_load_id) {
            Some(Some(end)) if end.term == epoch_id => u64::from(end.horizon_s) * 1000,
            Some(_) => return requested_id,
            None if is_next_revision => time.commit_ms,
            // The shard has lost the revision that ended the load, and possibly a part of the load.
            None => return current_id,
        };
        // The loaded data may hold the effects of any earlier UUIDv7, without its record.
        self.raise_horizon(horizon_ms.max(time.clock_ms));
        None
    }

    fn change_state(
        &mut self,
        revision: u64,
        settings: Option<DatabaseSettings>,
        time: BatchTime,
        epoch_id: u16,
    ) -> FinalEffect {
        let was_active = self.header.is_active();
        let is_next_revision = revision == self.header.revision + 1;
        self.header.revision = revision;
        self.header.state = if settings.is_some() { DatabaseState::Active } else { DatabaseState::Deleted };
        match settings {
            Some(settings) if was_active => {
                let load_id = self.change_load_id(settings.load_id, is_next_revision, time, epoch_id);
                let ends_load = self.header.settings.load_id.is_some() && load_id.is_none();
                let initial_sequence = self.header.settings.initial_sequence;
                self.header.settings = DatabaseSettings { initial_sequence, load_id, ..settings };
                // The feed of a load has values that the loaded state has overwritten, purged or erased.
                if ends_load { FinalEffect::SequenceGap } else { FinalEffect::None }
            }
            Some(settings) => {
                // An update creates the database only if the shard has lost it, with the numbers that it had issued.
                let is_update = revision % REVISIONS_PER_INCARNATION > 1;
                let skipped_count = if is_update { self.header.skipped_sequence_count } else { 0 };
                self.header.sequence = self.header.sequence.max(settings.initial_sequence + skipped_count);
                self.header.creation_time_ms = time.clock_ms;
                self.header.settings =
                    DatabaseSettings { initial_sequence: self.header.sequence, ..settings };
                FinalEffect::Creation
            }
            None if was_active => {
                self.issue_versionstamp(time.commit_ms, epoch_id);
                (self.is_paused, self.header.conflicting_shard) = (true, None);
                self.header.has_unconfirmed_route = false;
                self.header.last_deletion = Some(LastDeletion { revision, time_ms: time.commit_ms });
                FinalEffect::Deletion
            }
            None => {
                self.header.last_deletion = None;
                FinalEffect::None
            }
        }
    }
}
