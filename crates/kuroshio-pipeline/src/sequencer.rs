//! The sequencer of one database: it fixes the order of work, stamps it and cuts batches.
//!
//! A batch takes whatever is queued, up to its size limits, so batches grow with load and nothing waits for a
//! timer. Every refusal happens here or earlier, so each stamped number reaches the writer and there is no
//! gap. A change of settings, a deletion and a step of a move each form a batch of their own.
//!
//! An input whose times are uncertain waits for a clock round that began after its arrival. If only its TTL needs
//! that round, later inputs overtake it.
//!
//! After an accepted loss of commits, a database first skips the numbers that the lost history may have issued.

mod disk_admission;
mod horizon;
mod lifecycle;
mod lineage;
mod request_admission;

use std::collections::VecDeque;

use kuroshio_admission::DiskPriority;
use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{Bundle, DatabaseId, DatabaseSettings, Key, MoveStep, ShardId, Versionstamp};
use kuroshio_state::format::descriptor::{DatabaseState, Header};
use kuroshio_state::format::entry::BatchKind;
use kuroshio_state::format::row_bounds::RowBounds;

use crate::PipelineConfig;
use crate::context::{Context, derive_epoch_id};
use crate::disk_share::DiskCharge;
use crate::evaluator::Work;
use crate::gate::{Query, Waiter};
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, TrimPlan};
use crate::quorum_time::BatchTime;
use crate::record_limit::RecordUsage;
use crate::requests::{RequestIndex, RequestTable};

/// An element of the sequencer's queue.
pub(crate) enum Input {
    /// A bundle or cancellation whose id has no record.
    Request(RequestIndex),
    /// Overdue keys, with the strong reads that wait for the commit time to pass their deadlines.
    Expiry(Vec<Key>, Vec<Query>),
    Trim(Box<TrimPlan>),
    /// A lookup that is repeated once this horizon is committed.
    ExpiredLookup(u64, Box<Query>),
    /// Replaces the settings, or deletes the database if there are none. The query then reports the status.
    Control(Box<(u64, Option<DatabaseSettings>, Query)>),
    /// A step of a serving database, with the generation of the move.
    Move(u64, Box<MoveStep>),
    /// A `Close` whose backups have stored this sequence number.
    Closure(u64, Waiter),
}

impl Input {
    /// Returns whether a batch that already has bundles may take this input.
    fn can_follow_bundles(&self, header: &Header) -> bool {
        match self {
            Self::Request(_) | Self::Expiry(..) | Self::Closure(..) => true,
            Self::Control(control) => lifecycle::is_revision_obsolete(header, control.0),
            Self::Move(..) => false,
            // These horizons were computed earlier, and may exclude an id of this batch.
            Self::ExpiredLookup(..) => false,
            Self::Trim(plan) => plan.horizon_ms <= header.horizon_ms,
        }
    }
}

/// Work with its position in the database's history.
pub(crate) struct StampedWork {
    pub work: Work,
    pub versionstamp: Versionstamp,
    /// `None` for a system bundle.
    pub request: Option<RequestIndex>,
}

/// What a batch does after its bundles.
#[derive(Default)]
pub(crate) enum FinalEffect {
    #[default]
    None,
    Creation,
    Deletion,
    /// The database trims its whole feed, because it skips sequence numbers or ends a load.
    SequenceGap,
    /// Ends a maintenance run. The plan is `None` if the settings changed after it was made.
    Trim(Option<Box<TrimPlan>>),
    /// A step of a move or of a checkpoint.
    Step(BatchKind),
}

/// An output that waits for the commit of its batch, and is not the outcome of a bundle.
pub(crate) enum GatedOutput {
    /// The request is behind the horizon that the batch replicates.
    Expired(RequestIndex),
    Status(Query),
    RepeatedRead(Query),
    /// The read needs a system bundle, but a deletion has closed the database.
    ClosedRead(Query),
    /// See [`Input::Closure`].
    Closure(u64, Waiter),
}

/// The reason that a request takes no sequence number and leaves no record.
pub(crate) enum Refusal {
    DatabaseNotFound,
    /// A fetch of its rows has failed with this message.
    UnavailablePartition(String),
    /// The active buffer has this size, and the frozen one is not dropped yet.
    FullBuffer(u64),
    /// A deletion waits for a backup.
    Closed,
    DiskFull {
        priority: DiskPriority,
        required_bytes: u64,
    },
    /// The bundle would add a database or a token to the catalog, most of whose voters refuse growth.
    CatalogFull,
    /// The `max_revision` of the request's first copy belongs to another database of this name.
    Fenced,
    /// The commit time is so far ahead of the clocks that a key of the bundle would outlive its TTL.
    LateExpiry {
        delay_ms: u64,
    },
    /// See [`QuorumTime::is_disputed`](crate::QuorumTime::is_disputed).
    DisputedClocks,
    /// The copy on this shard may have other commits.
    DivergedCopy(ShardId),
    /// See [`Header::has_unconfirmed_route`].
    UnconfirmedRoute,
    /// The request does not belong to the load of the settings.
    LoadMismatch {
        is_loading: bool,
    },
    /// The bundle of a load would record its own outcome under a restored id.
    SubstituteBundle,
    RateLimited {
        max_commits_per_s: u32,
    },
    /// With the purges and erasures of the bundle, the unfinished ones would have these totals.
    TooManyPurges {
        purge_count: usize,
        size_bytes: usize,
    },
    RequestIdQuotaExceeded {
        growth_bytes: u64,
        max_size_bytes: u64,
    },
    RequestBytesExceeded {
        request_bytes: u64,
        max_request_bytes: u64,
    },
}

/// A batch before evaluation.
#[derive(Default)]
pub(crate) struct SequencedBatch {
    /// The header after the batch.
    pub header: Header,
    pub time: BatchTime,
    /// A lower bound of the deadlines that `bundles` set.
    pub earliest_deadline_ms: Option<u64>,
    pub bundles: Vec<StampedWork>,
    pub final_effect: FinalEffect,
    pub outputs: Vec<GatedOutput>,
    /// An upper bound of the request records of `bundles`.
    pub max_record_bytes: u64,
    /// The same for the growth of their rows.
    pub max_row_bytes: u64,
    /// The bounds after `bundles`.
    pub row_bounds: RowBounds,
    pub disk_charge: DiskCharge,
}

/// The state of one call of `Sequencer::cut_batch`.
struct Cut<'a> {
    database: DatabaseId,
    batch: SequencedBatch,
    /// The size of the inputs in `batch`.
    cost_bytes: usize,
    usage: RecordUsage<'a>,
    requests: &'a mut RequestTable,
    refusals: &'a mut Vec<(RequestIndex, Refusal)>,
    context: &'a mut Context,
}

/// How a cut proceeds after one input.
enum CutStep {
    Continue,
    /// The batch takes no further input.
    End,
    /// The batch ends, and the input returns to the front of the queue.
    Requeue(Input),
}

#[derive(Default)]
pub(crate) struct Sequencer {
    /// The header after the newest batch.
    header: Header,
    /// Each with the first clock round that begins after its arrival.
    queue: VecDeque<(u64, Input)>,
    /// The bundles from `queue` whose TTLs wait for their rounds.
    deferred_inputs: VecDeque<(u64, Input)>,
    /// Whether the last cut ended at an input that waits for its round.
    awaits_round: bool,
    /// A lower bound of the next commit time.
    min_time_ms: u64,
    /// Set from a deletion until it is applied, so that no batch reads the deleted rows.
    is_paused: bool,
    /// The theoretical arrival time of the generic cell rate algorithm.
    rate_time_ns: u64,
    /// The sequence number and the size of each stamped purge or erasure that may not be evaluated yet.
    stamped_purges: Vec<(u64, usize)>,
}

impl Sequencer {
    /// Continues after `header`, with the inputs that are queued.
    pub fn restart_after_header(&mut self, header: Header) {
        let Self { queue, deferred_inputs, .. } = std::mem::take(self);
        *self = Self { header, queue, deferred_inputs, ..Self::default() };
    }

    pub fn push_input(&mut self, input: Input, context: &Context) {
        self.queue.push_back((context.quorum_time.next_round, input));
    }

    /// Keeps the keys that were overdue at the confirmed `time_ms` overdue, even if the clocks are corrected.
    pub fn raise_commit_time(&mut self, time_ms: u64) {
        self.min_time_ms = self.min_time_ms.max(time_ms);
    }

    /// Queues a read that met `overdue_keys`. Consecutive reads share one system bundle.
    pub fn push_overdue_read(&mut self, overdue_keys: Vec<Key>, query: Query, context: &Context) {
        match self.queue.back_mut() {
            Some((round, Input::Expiry(keys, queries)))
                if *round == context.quorum_time.next_round && keys.len() < MAX_MUTATION_COUNT =>
            {
                keys.extend(overdue_keys);
                queries.push(query);
            }
            _ => self.push_input(Input::Expiry(overdue_keys, vec![query]), context),
        }
    }

    pub fn take_inputs(&mut self) -> Vec<Input> {
        self.awaits_round = false;
        let queues = [&mut self.deferred_inputs, &mut self.queue];
        queues.into_iter().flat_map(std::mem::take).map(|(_, input)| input).collect()
    }

    pub fn resume_after_deletion(&mut self) {
        self.is_paused = false;
    }

    /// Inputs that wait for a clock round are no backlog: a round trip between regions can accumulate thousands.
    pub fn count_queued_inputs(&self) -> usize {
        if self.awaits_round { 0 } else { self.queue.len() }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.deferred_inputs.is_empty()
    }

    /// Returns the deferred inputs up to `completed_round` to the front of the queue.
    fn resume_deferred_inputs(&mut self, completed_round: u64) {
        let input_count =
            self.deferred_inputs.iter().take_while(|(round, _)| *round <= completed_round).count();
        self.deferred_inputs.drain(..input_count).rev().for_each(|input| self.queue.push_front(input));
        if self.deferred_inputs.is_empty() {
            self.deferred_inputs.shrink_to_fit();
        }
    }

    /// Returns the next batch, and adds the requests that it refused to `refusals`. No row that is stored or
    /// stamped has a deadline before `earliest_deadline_ms`.
    pub fn cut_batch(
        &mut self,
        database: DatabaseId,
        earliest_deadline_ms: Option<u64>,
        usage: RecordUsage<'_>,
        requests: &mut RequestTable,
        refusals: &mut Vec<(RequestIndex, Refusal)>,
        context: &mut Context,
    ) -> Option<SequencedBatch> {
        self.awaits_round = false;
        self.resume_deferred_inputs(context.quorum_time.completed_round);
        if self.is_paused || self.header.is_sealed() {
            return None;
        }
        let loss_count = context.get_loss_count();
        if self.header.loss_count < loss_count
            && self.header.state != DatabaseState::Absent
            && !database.is_system()
        {
            self.header.has_unconfirmed_route = context.is_route_unconfirmed(database, &self.header)
                && !context.poll_route_confirmation(database);
            return Some(self.skip_lost_sequences(loss_count));
        }
        if self.header.has_unconfirmed_route && context.poll_route_confirmation(database) {
            self.header.has_unconfirmed_route = false;
            return Some(SequencedBatch { header: self.header.clone(), ..SequencedBatch::default() });
        }
        if self.queue.is_empty() {
            return None;
        }
        let PipelineConfig { max_batch_bundle_count, max_entry_bytes, .. } = context.config;
        let min_time_ms = self.header.time_ms.max(self.min_time_ms);
        let time = context.quorum_time.select_batch_time(min_time_ms, earliest_deadline_ms);
        self.advance_horizon(database, context.quorum_time.estimate_ms);
        let mut batch = SequencedBatch { time, ..SequencedBatch::default() };
        batch.bundles.reserve_exact(self.queue.len().min(max_batch_bundle_count));
        let previous_event = self.header.get_last_event();
        let mut cut = Cut { database, batch, cost_bytes: 0, usage, requests, refusals, context };
        while cut.batch.bundles.len() < max_batch_bundle_count
            && cut.cost_bytes < max_entry_bytes
            && let Some((round, input)) = self.queue.pop_front_if(|(_, input)| {
                cut.batch.bundles.is_empty() || input.can_follow_bundles(&self.header)
            })
        {
            match self.sequence_input(round, input, &mut cut) {
                CutStep::Continue => {}
                CutStep::End => break,
                CutStep::Requeue(input) => {
                    self.queue.push_front((round, input));
                    break;
                }
            }
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(4);
        }
        self.record_lineage(previous_event, &cut);
        let batch = SequencedBatch { header: self.header.clone(), ..cut.batch };
        let has_effect = !matches!(batch.final_effect, FinalEffect::None);
        (has_effect || !batch.bundles.is_empty() || !batch.outputs.is_empty()).then_some(batch)
    }

    /// Adds `input` to the batch, unless its times need the clock round `round` and that is incomplete.
    fn sequence_input(&mut self, round: u64, input: Input, cut: &mut Cut<'_>) -> CutStep {
        let (quorum_time, time) = (cut.context.quorum_time, cut.batch.time);
        let bundle = if let Input::Request(index) = input { cut.requests[index].get_bundle() } else { None };
        if round > quorum_time.completed_round
            && !quorum_time.permits_stamp(time, bundle.into_iter().flat_map(Bundle::iter_expiries))
        {
            let last_round = self.queue.back().map_or(round, |(round, _)| *round);
            cut.context.requested_round = cut.context.requested_round.max(last_round);
            cut.context.databases_awaiting_round.insert((round, cut.database));
            if quorum_time.permits_stamp(time, std::iter::empty()) {
                self.deferred_inputs.push_back((round, input));
                return CutStep::Continue;
            }
            self.awaits_round = true;
            return CutStep::Requeue(input);
        }
        match input {
            Input::Request(index) => self.sequence_request(index, cut),
            Input::Expiry(keys, queries) => self.sequence_expiry(keys, queries, cut),
            Input::Trim(plan) => {
                let is_current =
                    (plan.revision, plan.loss_count) == (self.header.revision, self.header.loss_count);
                if is_current {
                    self.raise_horizon(plan.horizon_ms);
                    let charge = DiskCharge { input_bytes: plan.writes.len() as u64, max_expansion_bytes: 0 };
                    cut.context.disk.charge_input(DiskPriority::Delete, charge, &mut cut.batch.disk_charge);
                }
                cut.batch.final_effect = FinalEffect::Trim(is_current.then_some(plan));
                CutStep::End
            }
            Input::ExpiredLookup(horizon_ms, query) => {
                self.raise_horizon(horizon_ms);
                cut.batch.outputs.push(GatedOutput::RepeatedRead(*query));
                CutStep::Continue
            }
            Input::Control(control) => self.sequence_control(control, cut),
            Input::Move(generation, step) => self.sequence_move_step(generation, &step, cut),
            Input::Closure(sequence, waiter) => {
                if self.header.sequence == sequence {
                    self.header.closure_time_ms = Some(time.clock_ms);
                }
                cut.batch.outputs.push(GatedOutput::Closure(sequence, waiter));
                CutStep::Continue
            }
        }
    }

    fn sequence_expiry(&mut self, keys: Vec<Key>, queries: Vec<Query>, cut: &mut Cut<'_>) -> CutStep {
        // The keys of a maintenance run have no query. Such a run began before the closure, and no further one begins.
        if !queries.is_empty()
            && cut.context.backup_leases.is_closed(cut.database, cut.context.now.monotonic_us)
        {
            cut.batch.outputs.extend(queries.into_iter().map(GatedOutput::ClosedRead));
            return CutStep::Continue;
        }
        // Any bundle advances the commit time.
        let needs_bundle = self.header.is_active() && (!keys.is_empty() || cut.batch.bundles.is_empty());
        cut.batch.outputs.extend(queries.into_iter().map(GatedOutput::RepeatedRead));
        if !needs_bundle {
            return CutStep::Continue;
        }
        let is_full_bundle = keys.len() >= EXPIRY_BUNDLE_KEY_COUNT;
        let cost_bytes: usize = keys.iter().map(|key| size_of::<Key>() + key.len()).sum();
        cut.cost_bytes += cost_bytes;
        let charge = DiskCharge { input_bytes: cost_bytes as u64, max_expansion_bytes: 0 };
        cut.context.disk.charge_input(DiskPriority::Expiry, charge, &mut cut.batch.disk_charge);
        self.stamp_work(Work::Expiry(keys), None, cut);
        if is_full_bundle { CutStep::End } else { CutStep::Continue }
    }

    /// Appends `work` to the batch under the next sequence number.
    fn stamp_work(&mut self, work: Work, request: Option<RequestIndex>, cut: &mut Cut<'_>) {
        let versionstamp = self.issue_versionstamp(
            cut.batch.time.commit_ms,
            derive_epoch_id(cut.context.epoch_id, cut.database),
        );
        cut.batch.bundles.push(StampedWork { work, versionstamp, request });
    }

    fn issue_versionstamp(&mut self, time_ms: u64, epoch_id: u16) -> Versionstamp {
        self.header.sequence += 1;
        self.header.skipped_sequence_count = 0;
        (self.header.time_ms, self.header.epoch_id) = (time_ms, epoch_id);
        self.header.creation_time_ms = self.header.creation_time_ms.min(time_ms);
        Versionstamp { sequence: self.header.sequence, term: epoch_id }
    }
}
