//! Generates the history of one name and the log that a backup writes of it, and compares every selection with that history.

use std::collections::BTreeMap;

use kuroshio_grpc::v1::{DatabaseDeletion, DatabaseHead};
use kuroshio_proto::transfer::Partition;
use kuroshio_proto::{FeedEvent, REVISIONS_PER_INCARNATION, SEQUENCES_PER_ACCEPTED_LOSS, Versionstamp};
use proptest::prelude::*;

use crate::chain::{ChainId, ChainState};
use crate::deletion::Deletion;
use crate::record::{ChainStart, Progress, Record};
use crate::settings::SourceSettings;
use crate::{Chain, Manifest, ObjectSeries, Point, RestorePoint, Scope};

const NAME: &str = "game";
const STEP_MS: u64 = 10;

#[derive(Debug, Clone, Copy)]
enum Step {
    Create,
    Commit,
    Delete,
    TrimFeed,
    LoseCommits { commit_count: usize, skips_sequences: bool },
    RunPass { finishes_scan: bool, has_deletion_evidence: bool },
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => Just(Step::Create),
        5 => Just(Step::Commit),
        2 => Just(Step::Delete),
        1 => Just(Step::TrimFeed),
        2 => (1..4usize, any::<bool>())
            .prop_map(|(commit_count, skips_sequences)| Step::LoseCommits { commit_count, skips_sequences }),
        6 => (prop::bool::weighted(0.8), prop::bool::weighted(0.9))
            .prop_map(|(finishes_scan, has_deletion_evidence)| Step::RunPass { finishes_scan, has_deletion_evidence }),
    ]
}

/// An incarnation, and the time of its last commit or 0. No two commits have the same time.
type State = (u64, u64);

struct Database {
    incarnation: u64,
    creation_time_ms: u64,
    /// The position at the creation, and after each commit.
    points: Vec<Point>,
    /// The index in `points` after which the feed has the events.
    trimmed_index: usize,
    deletion_time_ms: Option<u64>,
}

impl Database {
    fn get_head(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    fn get_state_at(&self, point: Point) -> State {
        (self.incarnation, if point.time_ms > self.creation_time_ms { point.time_ms } else { 0 })
    }
}

#[derive(Default)]
struct Model {
    time_ms: u64,
    databases: Vec<Database>,
    /// The state of the name from each time on.
    states: BTreeMap<u64, Option<State>>,
    records: Vec<Record>,
    /// The chain that the passes extend, with its last point and whether its scan has finished.
    open_chain: Option<(ChainId, Point, bool)>,
    /// The database that the passes have listed last, until its deletion.
    listed_incarnation: Option<u64>,
    known_deletion: Option<Deletion>,
    listed_at_ms: u64,
    /// The states that each chain holds.
    stored_states: BTreeMap<ChainId, Vec<(Point, State)>>,
    /// The passes that have reported the name as current, each with its incarnation.
    reports: Vec<(u64, u64)>,
}

fn build_settings(incarnation: u64) -> SourceSettings {
    let head = DatabaseHead {
        instance_id: format!("cluster-{incarnation}"),
        revision: incarnation * REVISIONS_PER_INCARNATION + 1,
        ..DatabaseHead::default()
    };
    SourceSettings::from_head(head).1
}

fn build_event(Point { sequence, time_ms }: Point) -> FeedEvent {
    FeedEvent { versionstamp: Versionstamp { sequence, term: 1 }, time_ms, changes: Vec::new() }
}

impl Model {
    fn find_live_database(&mut self) -> Option<&mut Database> {
        self.databases.last_mut().filter(|database| database.deletion_time_ms.is_none())
    }

    fn run_step(&mut self, step: Step) {
        self.time_ms += STEP_MS;
        let time_ms = self.time_ms;
        match (step, self.find_live_database()) {
            (Step::Create, None) => {
                let start =
                    self.databases.last().map_or(Point { sequence: 0, time_ms: 0 }, |deleted| Point {
                        sequence: deleted.get_head().sequence + 1,
                        time_ms: deleted.deletion_time_ms.unwrap(),
                    });
                self.databases.push(Database {
                    incarnation: self.databases.len() as u64,
                    creation_time_ms: time_ms,
                    points: vec![start],
                    trimmed_index: 0,
                    deletion_time_ms: None,
                });
            }
            (Step::Commit, Some(database)) => {
                database.points.push(Point { sequence: database.get_head().sequence + 1, time_ms })
            }
            (Step::Delete, Some(database)) => database.deletion_time_ms = Some(time_ms),
            (Step::TrimFeed, Some(database)) => database.trimmed_index = database.points.len() - 1,
            (Step::LoseCommits { commit_count, skips_sequences }, Some(_)) => {
                self.lose_commits(commit_count, skips_sequences)
            }
            (Step::RunPass { finishes_scan, has_deletion_evidence }, _) => {
                self.run_pass(finishes_scan, has_deletion_evidence)
            }
            _ => {}
        }
        let state = self.find_live_database().map(|database| database.get_state_at(database.get_head()));
        self.states.insert(time_ms, state);
    }

    /// A backup can notice only the loss of a database that it holds. Without a skip, it must hold the lost commits, and list
    /// the database before the numbers are issued again.
    fn lose_commits(&mut self, commit_count: usize, skips_sequences: bool) {
        let database = self.databases.last_mut().unwrap();
        let is_noticed = match skips_sequences {
            true => self.reports.iter().any(|report| report.1 == database.incarnation),
            false => self
                .open_chain
                .is_some_and(|(_, last, is_complete)| is_complete && last == database.get_head()),
        };
        if !is_noticed || database.points.len() <= commit_count {
            return;
        }
        database.points.truncate(database.points.len() - commit_count);
        if skips_sequences {
            let head = database.get_head();
            database.points = vec![Point { sequence: head.sequence + SEQUENCES_PER_ACCEPTED_LOSS, ..head }];
        }
        database.trimmed_index = database.trimmed_index.min(database.points.len() - 1);
        if !skips_sequences {
            self.time_ms += STEP_MS;
            self.run_pass(false, true);
        }
    }

    fn list_deletion(&mut self, has_evidence: bool) {
        let Some(deleted) = self.databases.iter().rfind(|database| database.deletion_time_ms.is_some())
        else {
            return;
        };
        let successor = self.databases.get(deleted.incarnation as usize + 1);
        let has_tombstone = has_evidence && successor.is_none();
        let listed = DatabaseDeletion {
            incarnation: deleted.incarnation,
            creation_time_ms: if has_tombstone { deleted.creation_time_ms } else { 0 },
            deletion_time_ms: deleted.deletion_time_ms.filter(|_| has_tombstone),
            recreation_time_ms: successor
                .filter(|_| has_evidence)
                .map(|successor| successor.creation_time_ms),
            last_sequence: has_evidence.then_some(deleted.get_head().sequence),
            ..DatabaseDeletion::default()
        };
        let listed_database =
            self.listed_incarnation.map(|incarnation| &self.databases[incarnation as usize]);
        let absent_at_ms =
            listed_database.map_or(u64::MAX, |database| database.creation_time_ms - 1).min(self.listed_at_ms);
        let deletion =
            Deletion::from_listing(&listed, self.known_deletion.as_ref(), absent_at_ms, self.time_ms);
        if self.listed_incarnation.take_if(|incarnation| *incarnation <= deletion.incarnation).is_some() {
            self.open_chain = None;
            self.records.push(Record::End { name: NAME.into(), deleted_at_ms: Some(deletion.deleted_at_ms) });
        }
        if self.known_deletion.is_none_or(|known| deletion.is_successor_of(&known)) {
            self.records.push(Record::Deletion(NAME.into(), deletion));
            self.known_deletion = Some(deletion);
        }
    }

    /// Returns whether the backup has the database up to its head.
    fn extend_chain(&mut self, finishes_scan: bool) -> bool {
        let (database, records) = (self.databases.last().unwrap(), &mut self.records);
        let head = database.get_head();
        self.listed_incarnation = Some(database.incarnation);
        let (id, last, is_complete) = *self.open_chain.get_or_insert_with(|| {
            let id = ChainId(ChainId::get_name_range(NAME).start().0 + self.stored_states.len() as u64);
            let start = ChainStart {
                name: NAME.into(),
                settings: build_settings(database.incarnation),
                position: build_event(head).get_position(),
                leading_time_ms: None,
                absent_at_ms: database.creation_time_ms - 1,
                unique_id: None,
            };
            records.push(Record::Begin(id, start.into()));
            (id, head, false)
        });
        let stored_states = self.stored_states.entry(id).or_default();
        let retained_points = &database.points[database.trimmed_index..];
        let Some(index) = retained_points.iter().position(|point| *point == last) else {
            self.open_chain = None;
            records.push(Record::End { name: NAME.into(), deleted_at_ms: None });
            return false;
        };
        let new_points = &retained_points[index + 1..];
        if !new_points.is_empty() {
            let events = new_points.iter().copied().map(build_event).collect();
            records.push(Record::Events { chain: id, events, min_next_time_ms: self.time_ms });
        }
        if is_complete {
            stored_states.extend(new_points.iter().map(|&point| (point, database.get_state_at(point))));
        } else if finishes_scan {
            stored_states.push((head, database.get_state_at(head)));
            records.push(Record::Complete {
                chain: id,
                snapshot: ObjectSeries::default(),
                first_point: head,
                horizon_ms: 1,
            });
        }
        self.open_chain = Some((id, head, is_complete || finishes_scan));
        is_complete || finishes_scan
    }

    fn run_pass(&mut self, finishes_scan: bool, has_deletion_evidence: bool) {
        self.list_deletion(has_deletion_evidence);
        let is_lagging = self.find_live_database().is_some() && !self.extend_chain(finishes_scan);
        self.reports.extend(
            self.listed_incarnation.filter(|_| !is_lagging).map(|incarnation| (self.time_ms, incarnation)),
        );
        let lagging_names = Vec::from_iter(is_lagging.then(|| NAME.into()));
        let progress =
            Progress { catalog_time_ms: self.time_ms, min_next_time_ms: self.time_ms, lagging_names };
        self.records.extend([Record::DeletionsListed, Record::Progress(progress)]);
        self.listed_at_ms = self.time_ms;
    }

    fn get_state_at(&self, time_ms: u64) -> Option<State> {
        *self.states.range(..=time_ms).next_back()?.1
    }

    /// Returns the state that a restore of `chain` has.
    fn restore_state(&self, chain: &Chain, target: Option<RestorePoint>) -> State {
        let is_included =
            |point: &Point| target.is_none_or(|target| target.has_reached(point.sequence, point.time_ms));
        self.stored_states[&chain.id]
            .iter()
            .rfind(|(point, _)| is_included(point))
            .expect("the chain covers the target")
            .1
    }

    /// Returns the result of `restore --all` and that of `restore NAME`. A failure is `None`.
    fn restore_both(
        &self,
        manifest: &Manifest,
        target: Option<RestorePoint>,
    ) -> (Option<Option<State>>, Option<State>) {
        let restore = |chain| self.restore_state(chain, target);
        let chain = manifest.require_all_names(target).and_then(|()| manifest.find_chain(NAME, target));
        (chain.ok().map(|chain| chain.map(restore)), manifest.require_chain(NAME, target).ok().map(restore))
    }
}

fn check_times(model: &Model, manifest: &Manifest) {
    for time_ms in (1..=model.time_ms + STEP_MS).filter(|time_ms| matches!(time_ms % STEP_MS, 0 | 1 | 9)) {
        let (all, named) = model.restore_both(manifest, Some(RestorePoint::TimeMs(time_ms)));
        let expected = model.get_state_at(time_ms);
        assert!(
            all.is_none_or(|state| state == expected),
            "--all --time {time_ms} has {all:?}, expected {expected:?}"
        );
        assert_eq!(named, all.flatten(), "NAME and --all differ at --time {time_ms}");
        let is_reported = model.reports.iter().any(|report| report.0 == time_ms + 1);
        assert!(all.is_some() || !is_reported, "the reported --time {time_ms} is refused");
    }
}

fn check_sequences(model: &Model, manifest: &Manifest) {
    for &(Point { sequence, .. }, state) in model.stored_states.values().flatten() {
        let named = model.restore_both(manifest, Some(RestorePoint::Sequence(sequence))).1;
        let stored_count =
            model.stored_states.values().flatten().filter(|(point, _)| point.sequence == sequence).count();
        assert!(
            named == Some(state) || named.is_none() && stored_count > 1,
            "--sequence {sequence} has {named:?}"
        );
    }
}

/// Checks the end of a backup whose last record is that of a pass at the model's time.
fn check_end(model: &Model, manifest: &Manifest) {
    let (all, named) = model.restore_both(manifest, None);
    let Some(last) = model.databases.last() else { return assert_eq!((all, named), (Some(None), None)) };
    let expected = last.get_state_at(last.get_head());
    if last.deletion_time_ms.is_some() {
        assert_eq!(all, Some(None));
        assert!(
            named.is_none_or(|state| state == expected),
            "the deleted database has {named:?}, expected {expected:?}"
        );
        let is_stored = |chain: &&Chain| {
            chain.last_point == last.get_head() && chain.get_incarnation() == Some(last.incarnation)
        };
        let is_whole =
            manifest.list_chains(NAME).pop().filter(is_stored).is_some_and(|chain| !chain.is_interrupted);
        assert!(named.is_some() || !is_whole || model.known_deletion.unwrap().last_sequence.is_none());
    } else if manifest.list_chains(NAME).pop().is_some_and(|chain| chain.state == ChainState::Open) {
        assert_eq!((all, named), (Some(Some(expected)), Some(expected)));
    } else {
        assert_eq!(all, named.map(Some));
        assert!(named.is_none_or(|state| state.0 == last.incarnation), "{named:?} is of a deleted database");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn both_commands_restore_the_state_of_the_source_or_fail(steps in prop::collection::vec(generate_step(), 0..30)) {
        let mut model = Model::default();
        steps.into_iter().for_each(|step| model.run_step(step));
        let partition = Partition { number: 1, count: 1 };
        let mut manifest = Manifest::new(Scope::All { cluster_id: "cluster".into(), partition, has_tokens: false });
        model.records.iter().for_each(|record| manifest.apply_record(record.clone()).unwrap());
        check_times(&model, &manifest);
        check_sequences(&model, &manifest);
        if model.records.is_empty() {
            assert_eq!(model.restore_both(&manifest, None), (None, None));
        } else if model.listed_at_ms == model.time_ms {
            check_end(&model, &manifest);
        }
    }
}

#[test]
fn time_between_a_backdated_commit_and_an_earlier_bound_is_refused() {
    let mut model = Model::default();
    let pass = Step::RunPass { finishes_scan: true, has_deletion_evidence: true };
    [Step::Create, Step::Commit, pass, pass, pass].into_iter().for_each(|step| model.run_step(step));
    let (chain, last_point, _) = model.open_chain.unwrap();
    let partition = Partition { number: 1, count: 1 };
    let mut manifest =
        Manifest::new(Scope::All { cluster_id: "cluster".into(), partition, has_tokens: false });
    model.records.iter().for_each(|record| manifest.apply_record(record.clone()).unwrap());
    let time_ms = last_point.time_ms + STEP_MS;
    let select_chain = |manifest: &Manifest, time_ms| {
        super::Timeline::new(manifest, NAME)
            .find_chain(Some(RestorePoint::TimeMs(time_ms)))
            .map(|chain| chain.is_some())
    };
    assert!(select_chain(&manifest, time_ms).unwrap());

    let events = vec![build_event(Point { sequence: last_point.sequence + 1, time_ms })];
    manifest.apply_record(Record::Events { chain, events, min_next_time_ms: 10 * model.time_ms }).unwrap();
    let error = select_chain(&manifest, time_ms).unwrap_err();
    assert!(error.to_string().contains("went back"), "error is {error}");
    assert!(select_chain(&manifest, time_ms - 1).unwrap());
    assert!(select_chain(&manifest, 2 * model.time_ms).unwrap());
}
