//! The sequencer of one database: it fixes the order of work, stamps it and cuts batches.
//!
//! A batch takes whatever is queued, up to its size limits, so batches grow with load and nothing waits for a
//! timer. Every refusal happens here or earlier, so each stamped number reaches the writer and there is no
//! gap. A change of settings, a deletion and a step of a move each form a batch of their own.

use std::collections::VecDeque;

use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{Bundle, DatabaseId, DatabaseSettings, Key, MoveStep, Mutation, Versionstamp};

use crate::context::Context;
use crate::evaluator::Work;
use crate::format::descriptor::{DatabaseState, Header};
use crate::format::entry::BatchKind;
use crate::gate::Query;
use crate::maintenance::{EXPIRY_BUNDLE_KEY_COUNT, TrimPlan};
use crate::record_limit::{RecordUsage, compute_max_record_bytes};
use crate::requests::{Request, RequestIndex, RequestTable};

/// The rate quota permits a burst of this duration's worth of commits.
const BURST_NS: u64 = 1_000_000_000;

/// An element of the sequencer's queue.
pub(crate) enum Input {
    /// A bundle or cancellation whose id has no record.
    Request(RequestIndex),
    /// Overdue keys, with the strong reads that wait for the commit time to pass their deadlines.
    Expiry(Vec<Key>, Vec<Query>),
    Trim(Box<TrimPlan>),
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
    DiskFull,
    /// The database's revision exceeds the `max_revision` of the request's first copy.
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
    pub bundles: Vec<StampedWork>,
    pub final_effect: FinalEffect,
    pub outputs: Vec<GatedOutput>,
    /// An upper bound of the request records of `bundles`.
    pub max_record_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Sequencer {
    /// The header after the newest batch.
    header: Header,
    queue: VecDeque<Input>,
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
        *self = Self { header, queue: self.take_inputs(), ..Self::default() };
    }

    pub fn push_input(&mut self, input: Input) {
        self.queue.push_back(input);
    }

    /// Queues a read that met `overdue_keys`. Consecutive reads share one system bundle.
    pub fn push_overdue_read(&mut self, overdue_keys: Vec<Key>, query: Query) {
        match self.queue.back_mut() {
            Some(Input::Expiry(keys, queries)) if keys.len() < MAX_MUTATION_COUNT => {
                keys.extend(overdue_keys);
                queries.push(query);
            }
            _ => self.queue.push_back(Input::Expiry(overdue_keys, vec![query])),
        }
    }

    pub fn take_inputs(&mut self) -> VecDeque<Input> {
        std::mem::take(&mut self.queue)
    }

    pub fn resume_after_deletion(&mut self) {
        self.is_paused = false;
    }

    pub fn count_queued_inputs(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns the next batch, and adds the requests that it refused to `refusals`.
    pub fn cut_batch(
        &mut self,
        database: DatabaseId,
        mut usage: RecordUsage<'_>,
        requests: &mut RequestTable,
        refusals: &mut Vec<(RequestIndex, Refusal)>,
        context: &Context,
    ) -> Option<SequencedBatch> {
        if self.is_paused || self.queue.is_empty() || self.header.is_sealed() {
            return None;
        }
        let config = &context.config;
        let time_ms = context.quorum_time_ms.max(self.header.time_ms);
        if self.header.state != DatabaseState::Absent {
            let horizon_ms = time_ms.saturating_sub(self.header.settings.request_retention_ms);
            self.header.horizon_ms = self.header.horizon_ms.max(horizon_ms);
        }
        let refuses_growth = context.budget.is_disk_full() && !database.is_system();
        let mut batch = SequencedBatch::default();
        batch.bundles.reserve_exact(self.queue.len().min(config.max_batch_bundle_count));
        let mut cost_bytes = 0;
        while batch.bundles.len() < config.max_batch_bundle_count
            && cost_bytes < config.max_entry_bytes
            && let Some(input) = self.queue.pop_front_if(|input| match input {
                Input::Control(control) if is_revision_obsolete(&self.header, control.0) => true,
                Input::Control(_) | Input::Move(..) => batch.bundles.is_empty(),
                _ => true,
            })
        {
            match input {
                Input::Request(index) => {
                    let request = &mut requests[index];
                    if context.gate.is_fenced(&request.waiters[0].0, self.header.revision) {
                        refusals.push((index, Refusal::Fenced));
                    } else if self.header.is_active() && self.header.is_behind_horizon(&request.id) {
                        batch.outputs.push(GatedOutput::Expired(index));
                    } else {
                        match self.admit_request(request, refuses_growth, &usage, time_ms, context) {
                            Ok(true) => {}
                            Ok(false) => {
                                self.queue.push_front(Input::Request(index));
                                break;
                            }
                            Err(refusal) => {
                                refusals.push((index, refusal));
                                continue;
                            }
                        }
                        let max_record_bytes = compute_max_record_bytes(request.get_bundle());
                        usage.reserved_bytes += max_record_bytes;
                        batch.max_record_bytes += max_record_bytes;
                        let id_time_limit_ms = request.id.get_time_ms().map_or(0, |time_ms| time_ms + 1);
                        self.header.id_time_limit_ms = self.header.id_time_limit_ms.max(id_time_limit_ms);
                        cost_bytes += request.cost_bytes;
                        let work = request.work.take().expect("a request is sequenced once");
                        let versionstamp = self.issue_versionstamp(time_ms, context.term);
                        batch.bundles.push(StampedWork { work, versionstamp, request: Some(index) });
                    }
                }
                Input::Expiry(keys, queries) => {
                    batch.outputs.extend(queries.into_iter().map(GatedOutput::RepeatedRead));
                    if self.header.is_active() {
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
                    let is_current = plan.revision == self.header.revision;
                    batch.final_effect = FinalEffect::Trim(is_current.then_some(plan));
                    break;
                }
                // Retries would otherwise take one batch each, and could arrive faster than batches commit.
                Input::Control(control) if is_revision_obsolete(&self.header, control.0) => {
                    batch.outputs.push(GatedOutput::Status(control.2));
                }
                Input::Control(control) => {
                    let (revision, settings, query) = *control;
                    batch.final_effect = self.change_state(revision, settings, time_ms, context.term);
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

    /// Returns `false` if the request has to wait for the evaluation or the commit of earlier ones.
    fn admit_request(
        &mut self,
        request: &Request,
        refuses_growth: bool,
        usage: &RecordUsage<'_>,
        time_ms: u64,
        context: &Context,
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
        let Some(bundle) = bundle else { return Ok(true) };
        if refuses_growth && !has_only_removals(bundle) {
            return Err(Refusal::DiskFull);
        }
        if let Some(max_commits_per_s) = self.header.settings.max_commits_per_s {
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

    fn change_state(
        &mut self,
        revision: u64,
        settings: Option<DatabaseSettings>,
        time_ms: u64,
        term: u64,
    ) -> FinalEffect {
        let was_active = self.header.is_active();
        self.header.revision = revision;
        self.header.state = if settings.is_some() { DatabaseState::Active } else { DatabaseState::Deleted };
        match settings {
            Some(settings) if was_active => {
                if self.header.settings.load_id.is_some() && settings.load_id.is_none() {
                    // The loaded data may hold the effects of any earlier UUIDv7, without its record.
                    self.header.horizon_ms = self.header.horizon_ms.max(time_ms);
                }
                let initial_sequence = self.header.settings.initial_sequence;
                self.header.settings = DatabaseSettings { initial_sequence, ..settings };
                FinalEffect::None
            }
            Some(settings) => {
                self.header.sequence = self.header.sequence.max(settings.initial_sequence);
                self.header.settings =
                    DatabaseSettings { initial_sequence: self.header.sequence, ..settings };
                FinalEffect::Creation
            }
            None if was_active => {
                self.issue_versionstamp(time_ms, term);
                self.is_paused = true;
                FinalEffect::Deletion
            }
            None => FinalEffect::None,
        }
    }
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
