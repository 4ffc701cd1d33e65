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

use std::collections::VecDeque;

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::transfer::LoadEnd;
use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseSettings, Key, MoveStep, Mutation, RequestId, Versionstamp,
};

use crate::context::Context;
use crate::disk_throttle::compute_max_expansion_bytes;
use crate::evaluator::Work;
use crate::format::descriptor::{DatabaseState, Header, select_earliest};
use crate::format::entry::BatchKind;
use crate::gate::Query;
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, TrimPlan, compute_trim_margin_ms};
use crate::quorum_time::BatchTime;
use crate::record_limit::{RecordUsage, compute_max_record_bytes, compute_max_row_bytes};
use crate::requests::{Request, RequestIndex, RequestTable};
use crate::{DiskState, PipelineConfig};

/// The rate quota permits a burst of this duration's worth of commits.
const BURST_NS: u64 = 1_000_000_000;
/// What a system bundle counts in the disk throttle while requests are refused. It is far more than its size, because strong
/// reads need these bundles without end: 16 MiB of free space permit 8 per second.
const EXHAUSTED_BUNDLE_COST_BYTES: u64 = 64 << 10;
/// The numbers that a database skips per accepted loss: those of almost 12 hours at 100,000 commits per second.
const SEQUENCES_PER_ACCEPTED_LOSS: u64 = 1 << 32;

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
    /// `BeginExport`, `Seal` or `Abort`, with the generation of the move.
    Move(u64, Box<MoveStep>),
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
    /// The database skips sequence numbers, and trims its whole feed.
    SequenceGap,
    /// Ends a maintenance run. The plan is `None` if the settings changed after it was made.
    Trim(Option<Box<TrimPlan>>),
    /// A step of a move.
    Move(BatchKind),
}

/// An output that waits for the commit of its batch, and is not the outcome of a bundle.
pub(crate) enum GatedOutput {
    /// The request is behind the horizon that the batch replicates.
    Expired(RequestIndex),
    Status(Query),
    RepeatedRead(Query),
}

/// The reason that a request takes no sequence number and leaves no record.
pub(crate) enum Refusal {
    DatabaseNotFound,
    DiskFull(DiskState),
    /// The `max_revision` of the request's first copy belongs to another database of this name.
    Fenced,
    /// The request does not belong to the load of the settings.
    LoadMismatch {
        is_loading: bool,
    },
    RateLimited {
        max_commits_per_s: u32,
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
    /// Their part of `DiskThrottle::reserved_bytes`.
    pub max_expansion_bytes: u64,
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
}

/// Returns whether a `Configure` or a `Delete` with `revision` has no effect on a database with `header`.
fn is_revision_obsolete(header: &Header, revision: u64) -> bool {
    revision <= header.revision && header.state != DatabaseState::Absent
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
        mut usage: RecordUsage<'_>,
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
            return Some(self.skip_lost_sequences(loss_count));
        }
        if self.queue.is_empty() {
            return None;
        }
        let PipelineConfig { max_batch_bundle_count, max_entry_bytes, .. } = context.config;
        let quorum_time = context.quorum_time;
        let time =
            quorum_time.select_batch_time(self.header.time_ms.max(self.min_time_ms), earliest_deadline_ms);
        let time_ms = time.commit_ms;
        self.advance_horizon(database, quorum_time.estimate_ms);
        let mut batch = SequencedBatch { time, ..SequencedBatch::default() };
        batch.bundles.reserve_exact(self.queue.len().min(max_batch_bundle_count));
        let mut cost_bytes = 0;
        while batch.bundles.len() < max_batch_bundle_count
            && cost_bytes < max_entry_bytes
            && let Some((round, input)) = self.queue.pop_front_if(|(_, input)| match input {
                Input::Control(control) if is_revision_obsolete(&self.header, control.0) => true,
                Input::Control(_) | Input::Move(..) => batch.bundles.is_empty(),
                // These horizons were computed earlier, and may exclude an id of this batch.
                Input::ExpiredLookup(..) => batch.bundles.is_empty(),
                Input::Trim(plan) if plan.horizon_ms > self.header.horizon_ms => batch.bundles.is_empty(),
                _ => true,
            })
        {
            let bundle = if let Input::Request(index) = input { requests[index].get_bundle() } else { None };
            if round > quorum_time.completed_round
                && !quorum_time.permits_stamp(time, bundle.into_iter().flat_map(Bundle::iter_expiries))
            {
                let last_round = self.queue.back().map_or(round, |(round, _)| *round);
                context.requested_round = context.requested_round.max(last_round);
                context.databases_awaiting_round.insert((round, database));
                if quorum_time.permits_stamp(time, std::iter::empty()) {
                    self.deferred_inputs.push_back((round, input));
                    continue;
                }
                self.awaits_round = true;
                self.queue.push_front((round, input));
                break;
            }
            match input {
                Input::Request(index) => {
                    let request = &mut requests[index];
                    let (gate, waiter) = (&context.gate, &request.waiters[0].0);
                    if gate.is_fenced(waiter, self.header.revision)
                        || gate.awaits_deletion(waiter, &self.header)
                    {
                        refusals.push((index, Refusal::Fenced));
                    } else if self.header.is_active()
                        && self.expire_request_id(&request.id, quorum_time.estimate_ms)
                    {
                        batch.outputs.push(GatedOutput::Expired(index));
                    } else {
                        let max_expansion_bytes = request.get_bundle().map_or(0, compute_max_expansion_bytes);
                        match self.admit_request(
                            database,
                            request,
                            max_expansion_bytes > 0,
                            &usage,
                            time_ms,
                            context,
                        ) {
                            Ok(true) => {}
                            Ok(false) => {
                                self.queue.push_front((round, Input::Request(index)));
                                break;
                            }
                            Err(refusal) => {
                                refusals.push((index, refusal));
                                continue;
                            }
                        }
                        context.disk_throttle.reserved_bytes += max_expansion_bytes;
                        batch.max_expansion_bytes += max_expansion_bytes;
                        let max_record_bytes = compute_max_record_bytes(request.get_bundle());
                        usage.reserved_bytes += max_record_bytes;
                        batch.max_record_bytes += max_record_bytes;
                        let max_row_bytes = compute_max_row_bytes(request);
                        usage.reserved_row_bytes += max_row_bytes;
                        batch.max_row_bytes += max_row_bytes;
                        let id_time_limit_ms = request.id.get_time_ms().map_or(0, |time_ms| time_ms + 1);
                        self.header.id_time_limit_ms = self.header.id_time_limit_ms.max(id_time_limit_ms);
                        let expiries = request.get_bundle().into_iter().flat_map(Bundle::iter_expiries);
                        let deadline_ms = expiries.map(|expiry| time.compute_deadline_ms(expiry)).min();
                        batch.earliest_deadline_ms = select_earliest(batch.earliest_deadline_ms, deadline_ms);
                        cost_bytes += request.cost_bytes;
                        let work = request.work.take().expect("a request is sequenced once");
                        let versionstamp = self.issue_versionstamp(time_ms, context.term);
                        batch.bundles.push(StampedWork { work, versionstamp, request: Some(index) });
                    }
                }
                Input::Expiry(keys, queries) => {
                    // Any bundle advances the commit time.
                    let needs_bundle =
                        self.header.is_active() && (!keys.is_empty() || batch.bundles.is_empty());
                    if needs_bundle && context.get_disk_state(database) == DiskState::Exhausted {
                        if !context.disk_throttle.admit_database(database, context.now.monotonic_us) {
                            self.queue.push_front((round, Input::Expiry(keys, queries)));
                            break;
                        }
                        context
                            .disk_throttle
                            .charge_bytes(EXHAUSTED_BUNDLE_COST_BYTES, context.now.monotonic_us);
                    }
                    batch.outputs.extend(queries.into_iter().map(GatedOutput::RepeatedRead));
                    if needs_bundle {
                        let is_full_bundle = keys.len() >= EXPIRY_BUNDLE_KEY_COUNT;
                        cost_bytes += keys.iter().map(|key| size_of::<Key>() + key.len()).sum::<usize>();
                        let versionstamp = self.issue_versionstamp(time_ms, context.term);
                        batch.bundles.push(StampedWork {
                            work: Work::Expiry(keys),
                            versionstamp,
                            request: None,
                        });
                        if is_full_bundle {
                            break;
                        }
                    }
                }
                Input::Trim(plan) => {
                    let is_current =
                        (plan.revision, plan.loss_count) == (self.header.revision, self.header.loss_count);
                    if is_current {
                        self.raise_horizon(plan.horizon_ms);
                    }
                    batch.final_effect = FinalEffect::Trim(is_current.then_some(plan));
                    break;
                }
                Input::ExpiredLookup(horizon_ms, query) => {
                    self.raise_horizon(horizon_ms);
                    batch.outputs.push(GatedOutput::RepeatedRead(*query));
                }
                // Retries would otherwise take one batch each, and could arrive faster than batches commit.
                Input::Control(control) if is_revision_obsolete(&self.header, control.0) => {
                    batch.outputs.push(GatedOutput::Status(control.2));
                }
                // The shard has lost the deletion, because it resumed from old disks.
                Input::Control(control)
                    if control.1.is_some() && self.header.is_active_predecessor(control.0) =>
                {
                    batch.final_effect =
                        self.change_state(self.header.revision + 1, None, time, context.term);
                    self.queue.push_front((round, Input::Control(control)));
                    break;
                }
                Input::Control(control) => {
                    let (revision, settings, query) = *control;
                    // With any later revision, the shard may have lost the creation and what followed it.
                    if revision == 1 {
                        self.header.loss_count = loss_count;
                    }
                    let min_sequence = settings.as_ref().map_or(0, |settings| settings.initial_sequence);
                    batch.final_effect = self.change_state(revision, settings, time, context.term);
                    if database == DatabaseId::CATALOG && min_sequence > self.header.sequence {
                        self.header.sequence = min_sequence;
                        batch.final_effect = FinalEffect::SequenceGap;
                    }
                    batch.outputs.push(GatedOutput::Status(query));
                    break;
                }
                Input::Move(generation, step) => {
                    let was_active = self.header.is_active();
                    batch.final_effect = FinalEffect::Move(self.header.apply_export_step(generation, &step));
                    if was_active && self.header.is_sealed() {
                        // The seal is a system bundle without changes.
                        let versionstamp = self.issue_versionstamp(time_ms, context.term);
                        batch.bundles.push(StampedWork {
                            work: Work::Expiry(Vec::new()),
                            versionstamp,
                            request: None,
                        });
                    }
                    break;
                }
            }
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(4);
        }
        batch.header = self.header.clone();
        let has_effect = !matches!(batch.final_effect, FinalEffect::None);
        (has_effect || !batch.bundles.is_empty() || !batch.outputs.is_empty()).then_some(batch)
    }

    /// Returns the batch after which every feed position of a lost history is trimmed.
    fn skip_lost_sequences(&mut self, loss_count: u64) -> SequencedBatch {
        self.header.sequence += (loss_count - self.header.loss_count) * SEQUENCES_PER_ACCEPTED_LOSS;
        self.header.loss_count = loss_count;
        SequencedBatch {
            header: self.header.clone(),
            final_effect: FinalEffect::SequenceGap,
            ..SequencedBatch::default()
        }
    }

    fn raise_horizon(&mut self, horizon_ms: u64) {
        self.header.horizon_ms = self.header.horizon_ms.max(horizon_ms);
    }

    /// Keeps the horizon one retention behind `now_ms`, in small steps only. A large step may be an error of the clocks,
    /// after whose correction the horizon would exclude every new id. It then passes only ids that are trimmed or refused.
    fn advance_horizon(&mut self, database: DatabaseId, now_ms: u64) {
        let retention_ms = self.header.settings.request_retention_ms;
        let horizon_ms = now_ms.saturating_sub(retention_ms);
        // Nodes test their clocks against the horizon of a system database, so that needs one from the start.
        let is_first_system_horizon =
            database.is_system() && self.header.is_active() && self.header.horizon_ms == 0;
        if is_first_system_horizon
            || horizon_ms <= self.header.horizon_ms + compute_trim_margin_ms(retention_ms)
        {
            self.raise_horizon(horizon_ms);
        }
    }

    /// Raises the horizon past `request_id` if it is older than the retention. Returns whether it is behind the horizon.
    fn expire_request_id(&mut self, request_id: &RequestId, now_ms: u64) -> bool {
        self.raise_horizon(self.header.find_expiring_horizon_ms(request_id, now_ms).unwrap_or(0));
        self.header.is_behind_horizon(request_id)
    }

    /// Returns `false` if the request has to wait for the evaluation or the commit of earlier ones, or for the disk throttle.
    fn admit_request(
        &mut self,
        database: DatabaseId,
        request: &Request,
        can_expand: bool,
        usage: &RecordUsage<'_>,
        time_ms: u64,
        context: &mut Context,
    ) -> Result<bool, Refusal> {
        if !self.header.is_active() {
            return Err(Refusal::DatabaseNotFound);
        }
        let bundle = request.get_bundle();
        let load_id = self.header.settings.load_id;
        if bundle.and_then(|bundle| bundle.get_load_id()) != load_id {
            return Err(Refusal::LoadMismatch { is_loading: load_id.is_some() });
        }
        if !usage.has_capacity(&request.id, bundle, &self.header.settings, time_ms)? {
            return Ok(false);
        }
        let disk_state = context.get_disk_state(database);
        if disk_state > DiskState::Available && disk_state > get_max_disk_state(bundle) {
            return Err(Refusal::DiskFull(disk_state));
        }
        if can_expand && !context.disk_throttle.admit_database(database, context.now.monotonic_us) {
            return Ok(false);
        }
        if let Some(max_commits_per_s) = self.header.settings.max_commits_per_s.filter(|_| bundle.is_some()) {
            let now_ns = context.now.monotonic_us.saturating_mul(1000);
            let interval_ns = BURST_NS.checked_div(max_commits_per_s.into()).unwrap_or(u64::MAX);
            let rate_time_ns = self.rate_time_ns.max(now_ns).saturating_add(interval_ns);
            if rate_time_ns - now_ns > BURST_NS {
                return Err(Refusal::RateLimited { max_commits_per_s });
            }
            self.rate_time_ns = rate_time_ns;
        }
        Ok(true)
    }

    fn issue_versionstamp(&mut self, time_ms: u64, term: u64) -> Versionstamp {
        self.header.sequence += 1;
        self.header.time_ms = time_ms;
        Versionstamp { sequence: self.header.sequence, term: term as u16 }
    }

    /// Returns the load id that results from a request for `requested_id`, and raises the horizon if that ends a load.
    fn change_load_id(
        &mut self,
        requested_id: Option<u64>,
        is_next_revision: bool,
        time: BatchTime,
        term: u64,
    ) -> Option<u64> {
        let current_id = self.header.settings.load_id;
        if current_id.is_none() || current_id == requested_id {
            return requested_id;
        }
        let horizon_ms = match requested_id.map(LoadEnd::from_load_id) {
            Some(Some(end)) if end.term == term as u16 => u64::from(end.horizon_s) * 1000,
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
        term: u64,
    ) -> FinalEffect {
        let was_active = self.header.is_active();
        let is_next_revision = revision == self.header.revision + 1;
        self.header.revision = revision;
        self.header.state = if settings.is_some() { DatabaseState::Active } else { DatabaseState::Deleted };
        match settings {
            Some(settings) if was_active => {
                let load_id = self.change_load_id(settings.load_id, is_next_revision, time, term);
                let initial_sequence = self.header.settings.initial_sequence;
                self.header.settings = DatabaseSettings { initial_sequence, load_id, ..settings };
                FinalEffect::None
            }
            Some(settings) => {
                self.header.sequence = self.header.sequence.max(settings.initial_sequence);
                self.header.settings =
                    DatabaseSettings { initial_sequence: self.header.sequence, ..settings };
                FinalEffect::Creation
            }
            None if was_active => {
                self.issue_versionstamp(time.commit_ms, term);
                self.is_paused = true;
                FinalEffect::Deletion
            }
            None => FinalEffect::None,
        }
    }
}

/// Returns the fullest state in which `bundle`, or a cancellation, is accepted.
fn get_max_disk_state(bundle: Option<&Bundle>) -> DiskState {
    let Some(Bundle { checks, mutations }) = bundle else { return DiskState::Low };
    let states = mutations.iter().map(|mutation| match mutation {
        Mutation::Delete { .. } | Mutation::DeleteRange { .. } if checks.is_empty() => DiskState::Low,
        Mutation::Delete { .. } | Mutation::DeleteRange { .. } | Mutation::Pop { .. } => {
            DiskState::WithoutCompactionSpace
        }
        _ => DiskState::Available,
    });
    states.min().unwrap_or(DiskState::Available)
}

pub(crate) fn has_only_removals(bundle: &Bundle) -> bool {
    let is_removal = |mutation: &Mutation| {
        matches!(
            mutation,
            Mutation::Delete { .. } | Mutation::DeleteRange { .. } | Mutation::Pop { into: None, .. }
        )
    };
    !bundle.mutations.is_empty() && bundle.mutations.iter().all(is_removal)
}
