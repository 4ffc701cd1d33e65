//! The pipeline equals the serial oracle under any schedule.
//!
//! Each seed draws a configuration and a random interleaving of requests, jobs, commits, applies, barriers,
//! clock steps and epoch changes. When an entry commits, the oracle takes from it only what the sequencer is
//! free to choose (order, times and the keys of system bundles), and computes everything else. Each reply is
//! compared with the oracle at the moment that it appears, so a reply before its commit fails too.
//!
//! Half of the seeds give their databases [partitions](super::partitions), and a third of those fail some fetches.
//!
//! `KUROSHIO_PIPELINE_SEEDS=START..END` selects other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use kuroshio_admission::{NodeBudget, ResultLimit};
use kuroshio_proto::*;
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::entry::{BatchRecord, decode_entry};
use kuroshio_state::format::feed_record::FeedRecordReader;
use kuroshio_state::format::layout::Section;
use kuroshio_state::format::row::Row;
use kuroshio_state::{CommittedView, ReadProgress, ShardBaseCache, SnapshotRead, UnappliedIndex};
use kuroshio_storage::{MemoryStore, MemoryStoreOptions, ScanLimits, StateStore, StoreSnapshot, Table};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::generator::Generator;
use super::host::{Host, Record, Replica, SHARD, START_MS};
use super::oracle::{State, compute_size_bytes, defer_deadlines, execute_within_quota};
use super::partitions::Partitions;
use super::scenarios::get_unknown_reason;
use crate::{BufferConfig, PipelineConfig};

const STEP_COUNT: u64 = 1500;

/// The committed history of one database.
#[derive(Default)]
struct Model {
    descriptor: Descriptor,
    state: State,
    states: BTreeMap<u64, State>,
    events: BTreeMap<u64, FeedEvent>,
    /// The hash, the outcome, and the earliest time at which the record may be trimmed.
    records: BTreeMap<RequestId, (Option<BundleHash>, Outcome, u64)>,
    /// The records that each deletion removed or hid, with the step of the deletion.
    deleted_records: Vec<(u64, RequestId, Option<BundleHash>, Outcome)>,
    creation_steps: Vec<u64>,
    permanent_record_bytes: u64,
    expired_ids: BTreeSet<RequestId>,
    /// The last step at which the database was not active.
    inactive_step: u64,
    tokens: Vec<RangeToken>,
    sent_commits: Vec<(RequestId, Bundle)>,
    revision: u64,
    /// The clock at which the current epoch had first stamped all bundles up to each sequence number. It can be behind the commit
    /// time after an epoch change.
    stamp_times_ms: BTreeMap<u64, u64>,
    /// The ids of the records of UUIDv7s that are in the store, by their key suffix.
    stored_ids: BTreeSet<(Vec<u8>, RequestId)>,
}

/// A request without a reply, and what was committed when it was sent.
struct Pending {
    database: DatabaseId,
    operation: Operation,
    step: u64,
    sequence: u64,
    time_ms: u64,
}

/// Returns whether `pending` is a commit that had joined another bundle with its id, which one of `replies` refuses.
fn has_joined_refused_bundle(pending: &Pending, replies: &[(Pending, OperationResult)]) -> bool {
    let Operation::Commit { request_id: id, .. } = &pending.operation else { return false };
    replies.iter().any(|(other, result)| {
        other.database == pending.database
            && other.step <= pending.step
            && other.operation != pending.operation
            && matches!(&other.operation, Operation::Commit { request_id, .. } if request_id == id)
            && matches!(
                get_unknown_reason(result),
                Some(UnknownReason::RateLimited | UnknownReason::Overloaded)
            )
    })
}

struct Simulation {
    host: Host,
    /// Applies each entry by itself, as soon as it commits.
    follower: Replica,
    /// An earlier snapshot of `follower`, and the entries since.
    unapplied: Option<(Arc<dyn StoreSnapshot>, UnappliedIndex)>,
    base_cache: Arc<ShardBaseCache>,
    generator: Generator,
    models: BTreeMap<DatabaseId, Model>,
    /// By term and database, the epoch id of its first commit.
    epoch_ids: BTreeMap<(u64, DatabaseId), u16>,
    pending: BTreeMap<u64, Pending>,
    step: u64,
    barrier_steps: BTreeMap<u64, u64>,
    /// The step at which the newest confirmed barrier was polled.
    confirmed_step: u64,
    path_counts: BTreeMap<String, u64>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        let mut generator = Generator { random, key_count: 0, range_probability: 0.0, time_ms: START_MS };
        generator.key_count = generator.choose_value(&[2, 10, 100]);
        generator.range_probability = generator.choose_value(&[0.0, 0.02, 0.25]);
        let is_offloaded = seed / 4 % 2 == 1;
        let config = PipelineConfig {
            slice_work_ns: [1_024_000, 1_024_000, 4000, 1][seed as usize % 4],
            cluster_version: kuroshio_proto::ProtocolVersion::LATEST,
            has_route_confirmation: false,
            speculation: generator.random.random_bool(0.9),
            max_batch_bundle_count: generator.choose_value(&[1, 5, 1024]),
            max_entry_bytes: generator.choose_value(&[200, 5000, 1 << 20]),
            max_unresolved_batch_count: generator.choose_value(&[1, 4, 32]),
            max_unapplied_bytes: generator.choose_value(&[2000, 1 << 20, 1 << 20]),
            max_database_job_count: generator.choose_value(&[1, 8]),
            job_read_count: generator.choose_value(&[1, 32]),
            slice_row_count: generator.choose_value(&[1, 4, 2048]),
            max_small_row_count: generator.choose_value(&[0, 0, 8, 1000]),
            parallel_bundle_count: generator.choose_value(&[2, usize::MAX]),
            buffers: BufferConfig {
                max_local_database_bytes: if is_offloaded {
                    generator.choose_value(&[0, 0, 500])
                } else {
                    u64::MAX
                },
                freeze_bytes: generator.choose_value(&[0, 300, 5000]),
                freeze_age_ms: 2000,
                max_buffer_bytes: generator.choose_value(&[5000, u64::MAX, u64::MAX]),
            },
        };
        let not_cached_probability = generator.choose_value(&[0.0, 0.2, 1.0]);
        let store = MemoryStore::with_options(MemoryStoreOptions {
            seed,
            not_cached_probability,
            tombstone_run_probability: generator.choose_value(&[0.0, 0.2]),
            scan_limits: ScanLimits {
                run_row_count: generator.choose_value(&[0, 1, 128]),
                slice_row_count: generator.choose_value(&[1, 3, 16_384]),
            },
        });
        let budget = NodeBudget::with_limits(1 << 30, generator.choose_value(&[0, 20_000, 1 << 30]));
        let database_count = generator.choose_value(&[1, 3]);
        let ids = (0..database_count).map(|index| DatabaseId(DatabaseId::FIRST_TENANT.0 + index));
        let mut host = Host::new(store, budget, config);
        host.partitions.random = StdRng::seed_from_u64(seed);
        let failure_probability = generator.choose_value(&[0.0, 0.0, 0.1]);
        host.partitions.failure_probability = if is_offloaded { failure_probability } else { 0.0 };
        Self {
            host,
            follower: Replica::new(MemoryStore::new()),
            unapplied: None,
            base_cache: Arc::default(),
            generator,
            models: ids.map(|id| (id, Model::default())).collect(),
            epoch_ids: BTreeMap::new(),
            pending: BTreeMap::new(),
            step: 0,
            barrier_steps: BTreeMap::new(),
            confirmed_step: 0,
            path_counts: BTreeMap::new(),
        }
    }

    fn count_path(&mut self, name: &str, count: u64) {
        *self.path_counts.entry(name.to_owned()).or_default() += count;
    }

    fn run_steps(&mut self) {
        // Unequal speeds let requests, jobs, entries or applies pile up.
        let speeds: [f64; 4] = std::array::from_fn(|_| self.generator.choose_value(&[0.1, 0.5, 0.9]));
        for _ in 0..STEP_COUNT {
            self.step += 1;
            let random = &mut self.generator.random;
            let [runs_job, commits, applies, confirms] = speeds.map(|speed| random.random_bool(speed));
            match random.random_range(0..1000) {
                0..150 => {
                    (0..self.generator.choose_value(&[1, 1, 2, 12])).for_each(|_| self.send_random_request())
                }
                150..400 => self.advance_pipeline(),
                400..600 if runs_job => self.run_random_jobs(),
                600..750 if commits => (0..random.random_range(1..8)).for_each(|_| self.commit_entry()),
                750..800 if applies => {
                    self.host.write_entries(random.random_range(0..=self.host.committed.len()))
                }
                800..850 => self.host.report_applied_entries(),
                850..920 if confirms => self.confirm_barrier(),
                920..980 => self.host.advance_time(self.generator.choose_value(&[1, 20, 100, 700])),
                980..997 => self.read_follower(),
                997.. => self.change_epoch(),
                _ => {}
            }
            if self.step.is_multiple_of(3) {
                self.host.advance_checkpoints();
            }
            self.check_replies();
        }
    }

    fn run_until_idle(&mut self) {
        for _ in 0..100_000 {
            self.step += 1;
            self.advance_pipeline();
            self.check_replies();
            if self.host.is_idle() {
                return;
            }
            self.host.advance_checkpoints();
            self.host.finish_jobs();
            (0..self.host.proposed.len()).for_each(|_| self.commit_entry());
            (0..self.host.barriers.len()).for_each(|_| self.confirm_barrier());
            self.host.write_entries(self.host.committed.len());
            self.host.report_applied_entries();
        }
        panic!("the pipeline does not become idle");
    }

    /// Checks that every request is answered, and that maintenance removes all that it should.
    fn check_final_state(&mut self) {
        self.run_until_idle();
        self.host.partitions.failure_probability = 0.0;
        let has_purges = |model: &Model| !model.descriptor.contents.purges.is_empty();
        for _ in 0..1000 {
            self.run_until_idle();
            self.host.advance_time(if self.models.values().any(has_purges) { 100 } else { break });
        }
        for _ in 0..5 {
            self.run_until_idle();
            self.host.advance_time(4_000_000);
        }
        self.run_until_idle();
        assert_eq!(self.pending.len(), 0, "requests without a reply");
        assert_eq!(self.host.budget.get_in_flight_bytes(), 0);
        assert_eq!(self.host.pipeline.get_next_deadline_us(), None);
        for table in Table::ALL {
            assert_eq!(self.host.replica.list_records(table), self.follower.list_records(table), "{table:?}");
        }
        let stored_rows = self.host.list_all_records(Table::Data);
        let entries: Vec<&Entry> =
            self.models.values().flat_map(|model| model.state.entries.values()).collect();
        assert_eq!(stored_rows.len(), entries.len());
        for ((key, record), entry) in stored_rows.iter().zip(entries) {
            assert_eq!((&key[13..], Row::decode_record(record).unwrap()), (&entry.key[..], entry.into()));
            assert_eq!(entry.expires_at_ms, None, "an overdue key was not removed");
        }
        assert_eq!(self.follower.list_records(Table::History), []);
        let ids = self.models.values().flat_map(|model| model.records.keys());
        let permanent_count = ids.filter(|id| id.get_time_ms().is_none()).count();
        assert_eq!(self.host.list_all_records(Table::Requests).len(), permanent_count);
        let Partitions { checkpoint_count, partial_fetch_count, mismatch_count, .. } = self.host.partitions;
        self.count_path("checkpoint", checkpoint_count);
        self.count_path("partial_fetch", partial_fetch_count);
        self.count_path("outdated_fetch", mismatch_count);
        self.change_epoch();
        assert_eq!(self.host.budget.get_cache_bytes(), 0);
    }

    fn choose_database(&mut self) -> DatabaseId {
        self.generator.choose_value(&self.models.keys().copied().collect::<Vec<_>>())
    }

    fn send_random_request(&mut self) {
        let database = self.choose_database();
        let (generator, model) = (&mut self.generator, self.models.get_mut(&database).unwrap());
        generator.time_ms = self.host.now.wall_ms;
        let mut id = generator.generate_request_id();
        let mut bundle = generator.generate_bundle(&model.state, &model.tokens);
        let distance = generator.choose_value(&[10, usize::MAX]).min(model.sent_commits.len());
        let earlier = generator.generate_optional(if distance == 0 { 0.0 } else { 0.25 }, |generator| {
            model.sent_commits.iter().rev().nth(generator.random.random_range(0..distance)).unwrap().clone()
        });
        if let Some((earlier_id, earlier_bundle)) = earlier {
            id = earlier_id;
            bundle = generator.generate_optional(0.85, |_| earlier_bundle).unwrap_or(bundle);
        }
        let is_active = model.descriptor.header.is_active();
        let operation = match generator.random.random_range(0..if is_active { 1000 } else { 1500 }) {
            0..700 => {
                model.sent_commits.push((id.clone(), bundle.clone()));
                Operation::new_commit(id, bundle)
            }
            700..730 => {
                model.sent_commits.push((id.clone(), bundle));
                Operation::Cancel(id)
            }
            730..780 => Operation::Lookup(id),
            780..920 => Operation::Read(generator.generate_read()),
            920..985 => {
                let head = model.descriptor.header.sequence;
                let after = generator.generate_optional(0.9, |generator| {
                    (head + 1).saturating_sub(generator.choose_value(&[0, 1, 1, 1, 2, 8, 61]))
                });
                let event = after.and_then(|after| model.events.get(&after));
                let own_id = event.map_or(HistoryId::UNKNOWN, |event| event.get_position().history_id);
                let foreign_ids = [
                    HistoryId { time_ms: own_id.time_ms * 2, ..own_id },
                    HistoryId { epoch_id: own_id.epoch_id * 2, ..own_id },
                ];
                let valid_ids = [HistoryId::UNKNOWN, own_id];
                let history_ids = generator.choose_value(&[valid_ids, valid_ids, valid_ids, foreign_ids]);
                Operation::Changes(ChangesRequest {
                    after,
                    history_id: generator.choose_value(&history_ids),
                    limit: generator.choose_value(&[1, 5, 1000]),
                    wait_ms: generator.choose_value(&[0, 300, 60_000]),
                    prefix: generator.generate_optional(0.3, Generator::generate_prefix),
                    ..ChangesRequest::default()
                })
            }
            985..993 => Operation::Describe,
            choice => {
                model.revision += u64::from(generator.random.random_bool(0.8));
                match choice {
                    993..995 => Operation::Delete { revision: model.revision },
                    _ => Operation::Configure {
                        revision: model.revision,
                        settings: generator.generate_settings(),
                    },
                }
            }
        };
        self.send_request(database, operation);
    }

    fn send_request(&mut self, database: DatabaseId, operation: Operation) {
        let token = self.host.send_request(database, operation.clone());
        let (sequence, time_ms) = (self.models[&database].descriptor.header.sequence, self.host.now.wall_ms);
        self.pending.insert(token, Pending { database, operation, step: self.step, sequence, time_ms });
    }

    fn advance_pipeline(&mut self) {
        self.host.advance_pipeline();
        for (&database, model) in &mut self.models {
            let sequence = self.host.pipeline.get_stamped_sequence(database);
            model.stamp_times_ms.entry(sequence).or_insert(self.host.now.wall_ms);
        }
        for &barrier in &self.host.barriers {
            self.barrier_steps.entry(barrier).or_insert(self.step);
        }
    }

    fn confirm_barrier(&mut self) {
        if let Some(barrier) = self.host.confirm_barrier() {
            self.confirmed_step = self.barrier_steps[&barrier];
        }
    }

    fn run_random_jobs(&mut self) {
        let (host, random) = (&mut self.host, &mut self.generator.random);
        for _ in 0..random.random_range(1..10) {
            if !host.jobs.is_empty() {
                host.job_results
                    .push(host.jobs.swap_remove(random.random_range(0..host.jobs.len())).perform_work());
            }
            if !host.job_results.is_empty() {
                let result = host.job_results.swap_remove(random.random_range(0..host.job_results.len()));
                host.pipeline.handle_job_result(host.now, result).unwrap();
            }
            host.answer_fetch();
        }
    }

    fn commit_entry(&mut self) {
        if let Some(entry) = self.host.commit_entry() {
            self.replay_entry(&entry);
        }
    }

    fn change_epoch(&mut self) {
        self.check_replies();
        let metrics = self.host.pipeline.get_metrics();
        self.count_path("parallel_batch", metrics.parallel_batch_count);
        self.count_path("failed_task", metrics.failed_task_count);
        self.count_path("expired_key", metrics.expired_key_count);
        let surviving_count = self.generator.random.random_range(0..=self.host.proposed.len());
        self.count_path("discarded_entry", (self.host.proposed.len() - surviving_count) as u64);
        for index in 0..surviving_count {
            self.replay_entry(&self.host.proposed[index].clone());
        }
        // The next leader's quorum time may be lower.
        self.host.now.wall_ms -= self.generator.choose_value(&[0, 0, 1500]);
        self.models.values_mut().for_each(|model| model.stamp_times_ms.clear());
        let tokens = self.host.change_epoch(surviving_count);
        assert_eq!(tokens, self.pending.keys().copied().collect::<Vec<_>>());
        self.barrier_steps.clear();
        for Pending { database, operation, .. } in std::mem::take(&mut self.pending).into_values() {
            self.send_request(database, operation);
        }
    }

    fn replay_entry(&mut self, entry: &Bytes) {
        let (_, index) = self
            .unapplied
            .get_or_insert_with(|| (self.follower.store.take_snapshot(), UnappliedIndex::default()));
        index.add_entry(self.host.term, entry, drop).unwrap();
        self.follower.apply_entries(&[(self.host.term, entry.clone())]);
        for batch in decode_entry(entry).unwrap().1 {
            let batch = batch.unwrap();
            let model = self.models.get_mut(&batch.database).unwrap();
            let (term, database) = (self.host.term, batch.database);
            let verify_epoch_id = |epoch_id: u16| {
                assert_ne!(epoch_id, 0);
                assert_eq!(*self.epoch_ids.entry((term, database)).or_insert(epoch_id), epoch_id);
                // Only another database in another epoch may have the same one.
                for (other, _) in self.epoch_ids.iter().filter(|&(_, &other_id)| other_id == epoch_id) {
                    assert_eq!(other.0 == term, other.1 == database, "{other:?} has epoch_id {epoch_id} too");
                }
            };
            model.replay_batch(&batch, verify_epoch_id, self.step, self.host.now.wall_ms);
        }
    }

    /// Returns the committed state, from an earlier snapshot and the entries since if that is possible.
    fn build_follower_view(&mut self, database: DatabaseId, limit: &ResultLimit) -> CommittedView {
        self.unapplied.take_if(|_| self.step.is_multiple_of(4));
        while let Some((base, index)) = &mut self.unapplied {
            match index.build_view(Route { shard: SHARD, database }, base, &limit.budget, &mut 3).unwrap() {
                Poll::Pending => self.count_path("partial_layer", 1),
                Poll::Ready(Some(view)) => return view,
                Poll::Ready(None) => break,
            }
        }
        CommittedView::from_snapshot(SHARD, database, self.follower.store.take_snapshot())
    }

    fn read_follower(&mut self) {
        let (database, request) = (self.choose_database(), self.generator.generate_read());
        let limit = NodeBudget::new(1 << 30).build_result_limit(NodeId(0), None);
        let mut read = SnapshotRead::from(request.clone());
        read.confirm_state(0);
        read.attach_base_cache(&self.base_cache);
        let view = self.build_follower_view(database, &limit);
        let mut progress = read.read_slice(&view, &limit).unwrap();
        while progress == ReadProgress::NeedsBase {
            self.count_path("follower_fetch", 1);
            for fetch in read.plan_fetches(0, 0).0 {
                match self.host.partitions.read_base(&fetch) {
                    Ok(page) => read.insert_page(fetch.id as usize, page),
                    Err(error) => {
                        return assert_ne!(error, BaseError::Mismatch, "the committed state is refused");
                    }
                }
            }
            progress = read.read_slice(&view, &limit).unwrap();
        }
        let model = self.models.get_mut(&database).unwrap();
        assert_eq!(matches!(progress, ReadProgress::Answered(_)), model.descriptor.header.is_active());
        if let ReadProgress::Answered(ShardReply::Done(reply)) = progress {
            let Ok(Response::Read(response)) = codec::decode::<OperationResult>(&reply).unwrap() else {
                panic!("the reply is not a read")
            };
            assert_eq!(response.sequence, model.descriptor.header.sequence);
            model.check_read(&request, &response);
        }
    }

    fn check_replies(&mut self) {
        self.host.collect_replies();
        let replies: Vec<_> = (std::mem::take(&mut self.host.replies).into_iter())
            .map(|(token, result)| (self.pending.remove(&token).expect("each request has one reply"), result))
            .collect();
        for (pending, result) in &replies {
            let model = self.models.get_mut(&pending.database).unwrap();
            if get_unknown_reason(result) == Some(UnknownReason::Unavailable) {
                let has_failed = self.host.partitions.failure_probability > 0.0;
                assert!(
                    has_failed || has_joined_refused_bundle(pending, &replies),
                    "unexpected reply {result:?}"
                );
            } else if model.check_reply(pending, result, self.host.now.wall_ms) {
                assert!(self.confirmed_step > pending.step, "{result:?} was sent without a read barrier");
            }
            let path = match result {
                Ok(Response::Outcome(Outcome::NotCommitted(rejection))) => format!("{:?}", rejection.reason),
                Ok(response) => format!("{response:?}"),
                Err(RequestError::Unknown(unknown)) => format!("{:?}", unknown.reason),
                Err(error) => panic!("unexpected error {error}"),
            };
            self.count_path(path.split('(').next().unwrap(), 1);
        }
    }
}

impl Model {
    fn replay_batch(
        &mut self,
        batch: &BatchRecord<'_>,
        mut verify_epoch_id: impl FnMut(u16),
        step: u64,
        wall_ms: u64,
    ) {
        let descriptor = Descriptor::decode_record(batch.descriptor).unwrap();
        let (old, new) = (self.descriptor.header.clone(), &descriptor.header);
        assert!(
            new.horizon_ms >= old.horizon_ms && new.time_ms >= old.time_ms && new.revision >= old.revision
        );
        let mut owners = BTreeMap::new();
        let mut feed_record = None;
        let mut add_owner = |id, (hash, reply): (Option<BundleHash>, &[u8])| {
            let result = kuroshio_state::format::recorded_reply::find_result(reply).unwrap();
            let Ok(Response::Outcome(outcome)) = codec::decode::<OperationResult>(result).unwrap() else {
                panic!("the record of {id} is not an outcome")
            };
            owners.insert(outcome.get_sequence(), (id, hash, outcome, reply.len()));
        };
        for write in kuroshio_state::format::entry::iter_writes(batch.writes) {
            match write.unwrap() {
                (Section::Feed, _, Some(record)) => feed_record = Some(record),
                (Section::PermanentRequests, id, Some(record)) => {
                    add_owner(str::from_utf8(id).unwrap().parse().unwrap(), codec::decode(record).unwrap());
                }
                (Section::RequestTrim, start, Some(end)) => {
                    for (_, id) in
                        self.stored_ids.extract_if(.., |(suffix, _)| (start..end).contains(&&suffix[..]))
                    {
                        let record = self.records.get(&id);
                        assert!(record.is_none_or(|record| record.2 <= wall_ms), "{id} was trimmed early");
                    }
                }
                (Section::TimedRequests, suffix, Some(value)) => {
                    let mut remainder = codec::decode_prefix::<u64>(value).unwrap().1;
                    while !remainder.is_empty() {
                        let (uuid, record): (&[u8], _);
                        ((uuid, record), remainder) = codec::decode_prefix(remainder).unwrap();
                        let id = RequestId::Timed(uuid.try_into().unwrap());
                        if record == (None, &[][..]) {
                            let is_deleted = self.deleted_records.iter().any(|deleted| deleted.1 == id);
                            assert!(is_deleted, "the outcome of {id} is purged before a deletion");
                        } else {
                            self.stored_ids.insert((suffix.to_vec(), id.clone()));
                            add_owner(id, record);
                        }
                    }
                }
                _ => {}
            }
        }

        let mut sequence = old.sequence;
        let mut reader = feed_record.map(|record| FeedRecordReader::new(record).unwrap());
        while let Some(reader) = reader.as_mut().filter(|reader| reader.peek_versionstamp().is_some()) {
            assert!(old.is_active());
            sequence += 1;
            let versionstamp = reader.peek_versionstamp().unwrap();
            assert_eq!(versionstamp.sequence, sequence);
            verify_epoch_id(versionstamp.term);
            let (mut keys, mut deadlines_ms) = (Vec::new(), Vec::new());
            let collect_key = |key: &[u8], row: Option<&[u8]>| {
                deadlines_ms.extend(row.and_then(Row::decode_deadline_ms));
                keys.push(Key(Bytes::copy_from_slice(key)));
                Ok(())
            };
            reader.read_event(collect_key).unwrap();
            self.state.time_ms = new.time_ms;
            let changes = match owners.remove(&sequence) {
                Some((id, hash, outcome, outcome_bytes)) => {
                    assert!(
                        !self.expired_ids.contains(&id) && !new.is_behind_horizon(&id),
                        "{id} had expired"
                    );
                    let changes = self.replay_request(&id, hash, &outcome, versionstamp);
                    assert!(changes.iter().flat_map(|change| change.expires_at_ms).eq(deadlines_ms));
                    if let RequestId::Permanent(text) = id {
                        self.permanent_record_bytes += (32 + text.len() + outcome_bytes) as u64;
                    }
                    changes
                }
                None => keys.into_iter().map(|key| self.remove_overdue_key(key)).collect(),
            };
            self.events.insert(sequence, FeedEvent { versionstamp, time_ms: new.time_ms, changes });
            self.states.insert(sequence, self.state.clone());
        }
        assert!(owners.is_empty());

        if old.is_active() != new.is_active() {
            sequence =
                if new.is_active() { sequence.max(new.settings.initial_sequence) } else { sequence + 1 };
            self.state.entries.clear();
            self.state.time_ms = new.time_ms;
            self.states.insert(sequence, self.state.clone());
            self.permanent_record_bytes = 0;
            self.inactive_step = step;
            self.creation_steps.extend(new.is_active().then_some(step));
            let records = std::mem::take(&mut self.records).into_iter();
            self.deleted_records.extend(records.map(|(id, (hash, outcome, _))| (step, id, hash, outcome)));
        }
        assert_eq!((new.sequence, new.time_ms), (sequence, self.state.time_ms));
        assert_eq!(
            descriptor.contents.size_bytes,
            compute_size_bytes(&self.state) + self.permanent_record_bytes
        );
        for (_, _, trim_time_ms) in self.records.values_mut().filter(|_| new.settings != old.settings) {
            // The retention that applies to a record is the one at the time of trimming.
            *trim_time_ms = trim_time_ms.saturating_sub(
                old.settings.request_retention_ms.saturating_sub(new.settings.request_retention_ms),
            );
        }
        self.descriptor = descriptor;
    }

    fn replay_request(
        &mut self,
        id: &RequestId,
        hash: Option<BundleHash>,
        outcome: &Outcome,
        versionstamp: Versionstamp,
    ) -> Vec<Change> {
        let settings = &self.descriptor.header.settings;
        let mut bundles = self.sent_commits.iter().filter(|sent| sent.0 == *id).map(|sent| &sent.1);
        let bundle = hash.map(|hash| bundles.find(|bundle| bundle.compute_hash() == hash).unwrap());
        let max_size_bytes = settings.max_size_bytes.saturating_sub(self.permanent_record_bytes);
        let (_, &wall_ms) = self.stamp_times_ms.range(versionstamp.sequence..).next().unwrap();
        let bundle = bundle.map(|bundle| defer_deadlines(bundle, wall_ms, self.state.time_ms));
        let (expected, changes) =
            execute_within_quota(&mut self.state, bundle.as_ref(), versionstamp, max_size_bytes);
        assert_eq!(*outcome, expected, "{bundle:?}");
        let trim_time_ms = id
            .get_time_ms()
            .map_or(u64::MAX, |time_ms| time_ms.max(self.state.time_ms) + settings.request_retention_ms);
        let previous = self.records.insert(id.clone(), (hash, expected, trim_time_ms));
        assert!(previous.is_none() && !self.is_deleted_uuid(id), "{id} was sequenced twice");
        changes
    }

    fn is_deleted_uuid(&self, id: &RequestId) -> bool {
        id.get_time_ms().is_some() && self.deleted_records.iter().any(|record| record.1 == *id)
    }

    /// Returns whether `result` is from a record of a database whose name was not created again before the request.
    fn matches_deleted_record(
        &self,
        pending: &Pending,
        id: &RequestId,
        hash: Option<BundleHash>,
        result: &OperationResult,
    ) -> bool {
        self.deleted_records.iter().filter(|record| record.1 == *id).any(
            |(step, _, recorded_hash, outcome)| {
                let is_conflict = recorded_hash.zip(hash).is_some_and(|(recorded, sent)| recorded != sent);
                let is_match = match result {
                    Ok(Response::Outcome(actual)) => !is_conflict && actual == outcome,
                    Err(RequestError::Unknown(unknown)) => {
                        is_conflict && unknown.reason == UnknownReason::RequestIdConflict
                    }
                    _ => false,
                };
                is_match
                    && !self
                        .creation_steps
                        .iter()
                        .any(|creation_step| (*step + 1..pending.step).contains(creation_step))
            },
        )
    }

    fn remove_overdue_key(&mut self, key: Key) -> Change {
        assert_eq!(self.state.get_entry(&key), None, "a system bundle removed a live key");
        self.state.entries.remove(&key).expect("a system bundle removes only stored keys");
        Change { key, value: None, expires_at_ms: None }
    }

    /// Returns whether the reply is valid only after a read barrier.
    fn check_reply(&mut self, pending: &Pending, result: &OperationResult, time_ms: u64) -> bool {
        let (id, hash) = match &pending.operation {
            Operation::Commit { request_id, bundle, .. } => (Some(request_id), Some(bundle.compute_hash())),
            Operation::Cancel(id) | Operation::Lookup(id) => (Some(id), None),
            _ => (None, None),
        };
        if id.is_some_and(|id| self.matches_deleted_record(pending, id, hash, result)) {
            return false;
        }
        let record = id.and_then(|id| self.records.get(id));
        let is_conflict =
            matches!((record, hash), (Some((Some(recorded), ..)), Some(sent)) if *recorded != sent);
        let header = &self.descriptor.header;
        match (&pending.operation, result) {
            (_, Ok(Response::Outcome(outcome))) => {
                assert!(!is_conflict);
                assert_eq!(Some(outcome), record.map(|record| &record.1));
                false
            }
            (Operation::Read(request), Ok(Response::Read(response))) => {
                assert!(response.sequence >= pending.sequence);
                self.check_read(request, response);
                let is_strong = request.consistency == Consistency::Strong;
                let range_entries = response.ranges.iter().flat_map(|range| &range.entries);
                for entry in response.entries.iter().flatten().chain(range_entries).filter(|_| is_strong) {
                    assert!(entry.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > pending.time_ms));
                }
                is_strong
            }
            (Operation::Changes(request), Ok(Response::Changes(response))) => {
                let positions = request.get_position().into_iter().chain([response.position]);
                for position in positions {
                    assert!(
                        position.sequence <= header.sequence && !self.is_position_foreign(position),
                        "position is {position}"
                    );
                }
                self.check_changes(pending, request, response, time_ms);
                response.events.is_empty()
            }
            (operation, Ok(Response::Database(status))) => {
                assert!((pending.sequence..=header.sequence).contains(&status.sequence));
                if let Operation::Configure { revision, .. } | Operation::Delete { revision } = operation {
                    assert!((*revision..=header.revision).contains(&status.revision));
                }
                *operation == Operation::Describe
            }
            (operation, Err(RequestError::Unknown(unknown))) => match (unknown.reason, operation) {
                (UnknownReason::Overloaded, _) | (UnknownReason::RateLimited, Operation::Commit { .. }) => {
                    false
                }
                (UnknownReason::RequestIdConflict, _) if is_conflict => false,
                (UnknownReason::DatabaseNotFound, _)
                    if !header.is_active() || self.inactive_step >= pending.step =>
                {
                    true
                }
                (UnknownReason::NotSeen, Operation::Lookup(_)) => {
                    assert!(record.is_none_or(|record| record.1.get_sequence() > pending.sequence));
                    true
                }
                (UnknownReason::RequestIdExpired, _) if self.is_deleted_uuid(id.unwrap()) => false,
                (UnknownReason::RequestIdExpired, _) if header.is_behind_horizon(id.unwrap()) => {
                    let is_stored = self.stored_ids.iter().any(|(_, stored_id)| Some(stored_id) == id);
                    assert!(!is_stored, "{id:?} has expired although its record is not trimmed");
                    self.expired_ids.insert(id.unwrap().clone());
                    false
                }
                (UnknownReason::FeedTrimmed, Operation::Changes(request)) => {
                    let trimmed_sequence = unknown.oldest_sequence.unwrap() - 1;
                    let after = request.get_position().unwrap();
                    let is_absent = after.sequence < trimmed_sequence || self.is_position_foreign(after);
                    assert!(is_absent || after.sequence > pending.sequence, "after is {after}");
                    assert!(trimmed_sequence <= self.descriptor.contents.feed_trimmed_sequence);
                    !is_absent
                }
                _ => panic!("unexpected reply {unknown:?} to {operation:?}"),
            },
            (operation, _) => panic!("unexpected reply {result:?} to {operation:?}"),
        }
    }

    fn is_position_foreign(&self, position: FeedPosition) -> bool {
        position.history_id != HistoryId::UNKNOWN
            && self.events.get(&position.sequence).is_some_and(|event| event.get_position() != position)
    }

    fn check_read(&mut self, request: &ReadRequest, response: &ReadResponse) {
        let state = &self.states[&response.sequence];
        assert_eq!(response.time_ms, state.time_ms);
        if let Some(event) = self.events.get(&response.sequence) {
            assert_eq!(response.position, event.get_position());
        }
        assert_eq!(
            response.entries,
            request.keys.iter().map(|key| state.get_entry(key).cloned()).collect::<Vec<_>>()
        );
        assert_eq!(response.ranges.len(), request.ranges.len());
        for (read, result) in request.ranges.iter().zip(&response.ranges) {
            let list_in_direction = |range| {
                let entries: Vec<_> = state.list_entries(range).into_iter().cloned().collect();
                if read.reverse { entries.into_iter().rev().collect() } else { entries }
            };
            let entries = list_in_direction(&read.range);
            let (page, remainder) = entries.split_at(entries.len().min(read.limit as usize));
            assert_eq!(result.count as usize, page.len());
            assert_eq!(result.entries, if read.count_only { &[] } else { page });
            assert_eq!(
                result.remainder.as_ref().map(list_in_direction).as_deref(),
                Some(remainder).filter(|entries| !entries.is_empty())
            );
            assert_eq!(list_in_direction(&result.token.range), page);
            assert!(result.remainder.is_some() || result.token.range == read.range);
            let token = &result.token;
            let is_consistent = self.state.register_token(token, state.compute_content_hash(&token.range));
            assert!(is_consistent, "{token:?} was also returned for other keys or versionstamps");
            self.tokens.push(token.clone());
        }
    }

    fn check_changes(
        &self,
        pending: &Pending,
        request: &ChangesRequest,
        response: &ChangesResponse,
        time_ms: u64,
    ) {
        let Some(after) = request.after else {
            assert!((pending.sequence..=self.descriptor.header.sequence).contains(&response.next_after));
            return assert_eq!(response.events, []);
        };
        let key_range = request.prefix.as_ref().map(KeyRange::from_prefix);
        let get_event = |sequence| {
            let mut event: FeedEvent = self.events[&sequence].clone();
            event
                .changes
                .retain(|change| key_range.as_ref().is_none_or(|range| range.contains_key(&change.key)));
            event
        };
        assert_eq!(response.events, (after + 1..=response.next_after).map(get_event).collect::<Vec<_>>());
        let max_sequence = after + u64::from(request.limit);
        assert!(
            (pending.sequence.min(max_sequence).max(after)..=max_sequence).contains(&response.next_after)
        );
        assert!(!response.events.is_empty() || time_ms >= pending.time_ms + u64::from(request.wait_ms));
    }
}

/// Returns the rare paths that the seed reached, and the final descriptors.
fn run_seed(seed: u64) -> (BTreeMap<String, u64>, Vec<Record>) {
    let result = std::panic::catch_unwind(|| {
        let mut simulation = Simulation::new(seed);
        simulation.run_steps();
        simulation.check_final_state();
        (simulation.path_counts, simulation.follower.list_records(Table::Metadata))
    });
    result.unwrap_or_else(|_| panic!("seed {seed} failed"))
}

#[test]
fn pipeline_equals_serial_oracle_under_random_schedules() {
    let seeds = std::env::var("KUROSHIO_PIPELINE_SEEDS").unwrap_or_else(|_| "0..400".to_owned());
    let (start, end) = seeds.split_once("..").expect("KUROSHIO_PIPELINE_SEEDS has the form START..END");
    let mut path_counts: BTreeMap<String, u64> = BTreeMap::new();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        for (path, count) in run_seed(seed).0 {
            *path_counts.entry(path).or_default() += count;
        }
    }
    println!("{path_counts:#?}");
    let expected_paths = "Outcome Read Changes Database CheckFailed Cancelled TypeMismatch Overflow OutOfBounds \
        TooFewEntries KeyExists QuotaExceeded Overloaded RateLimited NotSeen DatabaseNotFound RequestIdConflict \
        RequestIdExpired FeedTrimmed parallel_batch expired_key discarded_entry checkpoint partial_fetch outdated_fetch \
        failed_task follower_fetch ExpressionFailed";
    for path in expected_paths.split_whitespace() {
        assert!(path_counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..20 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}
