//! Records the creation and the commits of each batch in the [`Lineage`](kuroshio_proto::Lineage) of a tenant's database.

use kuroshio_proto::FeedPosition;

use super::{Cut, FinalEffect, Sequencer};

impl Sequencer {
    /// `previous_event` is the last one before the batch of `cut`.
    pub(super) fn record_lineage(&mut self, previous_event: FeedPosition, cut: &Cut<'_>) {
        let (last_event, lineage) = (self.header.get_last_event(), &mut self.header.lineage);
        if cut.database.is_system() {
            // A descriptor without a lineage cannot store it.
            self.header.last_deletion = None;
            return;
        }
        if matches!(cut.batch.final_effect, FinalEffect::Creation) {
            lineage.creation_id = cut.context.wide_epoch_id;
        } else if lineage.commits.is_empty() && last_event != previous_event {
            lineage.commits.push(previous_event);
        }
        if matches!(cut.batch.final_effect, FinalEffect::Deletion) {
            lineage.record_commit(last_event);
        } else if let Some(bundle) = cut.batch.bundles.iter().rfind(|bundle| bundle.request.is_some()) {
            lineage.record_commit(FeedPosition::from_event(bundle.versionstamp, cut.batch.time.commit_ms));
        }
    }
}
