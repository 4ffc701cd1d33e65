//! Reconciles the records of databases with their shards, after the catalog or a shard has resumed from old disks.
//!
//! A record is read before its shard is asked, and corrected only if it is still unchanged. Without a loss the two then
//! agree. With one, the later revision wins. A database that its shard lacks is neither created nor deleted unaided,
//! because the disks that have it may yet return.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use kuroshio_proto::{
    DatabaseSettings, DatabaseStatus, Operation, OperationResult, RegionId, RequestError, Response, Route,
    SEQUENCES_PER_ACCEPTED_LOSS, ShardId, ShardRequest, TERMS_PER_ACCEPTED_LOSS, Unknown, UnknownReason,
};
use parking_lot::Mutex;

use crate::catalog_client::CatalogClient;
use crate::database::PlannedChange;
use crate::history::SEQUENCE_GAP;
use crate::lifecycle::Lifecycle;
use crate::lost_changes::build_silent_shard_error;
use crate::membership::build_conflict;
use crate::{Catalog, DatabaseDefinition, DatabaseRecord, DatabaseState, Grant, Incarnation};

/// Covers a failover.
pub(crate) const PRESENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the round trips to a few shards and to the catalog.
const ROUTE_CORRECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The databases that are described at the same time.
pub(crate) const WINDOW_DATABASE_COUNT: usize = 1_000;
/// The databases of removed shards that are searched at the same time. Each search asks every shard.
const CONCURRENT_SEARCH_COUNT: usize = 16;
/// A node compares one window per interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// The time in which a node's copy receives a deletion that its shard has already performed.
const MISSING_REPORT_DELAY_US: u64 = 5_000_000;
/// The revisions that are skipped when a pending update is discarded. Its request recognizes that by the gap, which exceeds
/// the number of changes during one request.
pub(crate) const DISCARDED_UPDATE_GAP: u64 = 10_000;

/// By name, the records whose shards lacked the database, each with the monotonic time from which it is reported.
pub(crate) type MissingDatabases = Mutex<BTreeMap<String, (Arc<DatabaseRecord>, u64)>>;

/// What [`Lifecycle::correct_kept_records`] has done about one record.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Correction {
    None,
    /// The record must be read again.
    Record,
    /// In addition, the shard was told to create the missing database.
    Creation,
}

/// What a node has left to compare.
#[derive(Default)]
pub(crate) struct ComparisonProgress {
    /// The led shards whose databases were queued.
    queued_shards: BTreeSet<ShardId>,
    /// The latest sequence number of the copy at which the databases of all led shards were queued, or 0.
    queued_sequence: u64,
    queued_name_count: usize,
}

/// What a shard reports about a database.
#[derive(PartialEq)]
pub(crate) enum Presence {
    Active(DatabaseStatus),
    /// It is deleted, or was never created there.
    Missing,
    Unknown,
}

impl From<OperationResult> for Presence {
    fn from(result: OperationResult) -> Self {
        match result {
            Ok(Response::Database(status)) => Self::Active(status),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => {
                Self::Missing
            }
            _ => Self::Unknown,
        }
    }
}

impl CatalogClient {
    /// A shard that answers no request of a window gets no further ones, so it costs [`PRESENCE_TIMEOUT`] only once.
    pub(crate) async fn fetch_presences(&self, routes: impl AsRef<[Route]>) -> Vec<Presence> {
        let routes = routes.as_ref();
        let mut presences: Vec<_> = routes.iter().map(|_| Presence::Unknown).collect();
        let mut silent_shards = BTreeSet::new();
        for (routes, presences) in
            routes.chunks(WINDOW_DATABASE_COUNT).zip(presences.chunks_mut(WINDOW_DATABASE_COUNT))
        {
            let mut window: Vec<_> = routes.iter().copied().zip(presences).collect();
            window.retain(|(route, _)| !silent_shards.contains(&route.shard));
            let requests: Vec<_> =
                window.iter().map(|&(route, _)| ShardRequest::new(route, &Operation::Describe)).collect();
            let results = self.call_window(&requests, PRESENCE_TIMEOUT).await;
            silent_shards.extend(window.iter().map(|(route, _)| route.shard));
            for ((route, presence), result) in window.into_iter().zip(results) {
                *presence = result.into();
                if *presence != Presence::Unknown {
                    silent_shards.remove(&route.shard);
                }
            }
        }
        presences
    }
}

impl DatabaseRecord {
    /// Returns the record of the database that the shard has.
    pub(crate) fn adopt_status(&self, status: &DatabaseStatus) -> Self {
        let (revision, settings) = (status.revision, (*status.settings).clone());
        Self { revision, settings, state: DatabaseState::Active, ..self.clone() }
    }

    /// Makes the next creation skip the numbers of this database, if `status` is a tombstone whose shard has lost them.
    pub(crate) fn skip_lost_sequences(&mut self, status: Option<&DatabaseStatus>) {
        if status.is_some_and(|status| status.is_deleted && status.sequence < self.settings.initial_sequence)
        {
            self.settings.initial_sequence += SEQUENCES_PER_ACCEPTED_LOSS;
        }
    }

    /// Returns this creation for the incarnation after that of `revision`.
    fn skip_incarnation(&self, revision: u64) -> Self {
        Self {
            revision: Incarnation::from_revision(revision).get_successor().get_first_revision(),
            ..self.clone()
        }
    }

    /// Returns the successor of this confirmed record, if the shard's `status` contradicts it.
    fn correct_confirmed_record(&self, status: &DatabaseStatus) -> Option<Self> {
        if status.revision > self.revision {
            Some(self.adopt_status(status))
        } else if self.state == DatabaseState::Deleted {
            Some(self.build_next_revision(DatabaseState::Deleting, self.settings.clone()))
        } else {
            // A shard that has lost the end of a load may also have lost a part of it.
            let is_same_database = Incarnation::from_revision(status.revision) == self.get_incarnation();
            let load_id = status.settings.load_id.filter(|_| is_same_database).or(self.settings.load_id);
            let settings = DatabaseSettings { load_id, ..self.settings.clone() };
            (status.revision < self.revision)
                .then(|| self.build_next_revision(DatabaseState::Updating, settings))
        }
    }

    /// Returns the successor of this pending record, if the shard's `status` shows that it had used the revision before.
    pub(crate) fn correct_pending_record(&self, status: &DatabaseStatus) -> Option<Self> {
        let settings =
            DatabaseSettings { initial_sequence: status.settings.initial_sequence, ..self.settings.clone() };
        let is_confirmed = match self.state {
            DatabaseState::Deleting => status.is_deleted,
            _ => !status.is_deleted && status.revision == self.revision && *status.settings == settings,
        };
        if is_confirmed {
            None
        } else if self.state == DatabaseState::Creating && status.is_deleted {
            Some(self.skip_incarnation(status.revision))
        } else if status.is_deleted {
            Some(Self { revision: status.revision, state: DatabaseState::Deleted, ..self.clone() })
        } else if self.state == DatabaseState::Updating
            && Incarnation::from_revision(status.revision) <= self.get_incarnation()
        {
            // The update was planned from outdated settings, and would restore those that it does not name.
            let revision =
                (status.revision + DISCARDED_UPDATE_GAP).min(self.get_incarnation().get_max_revision() - 1);
            Some(Self { revision, settings: (*status.settings).clone(), ..self.clone() })
        } else {
            // The creation is complete, or the change was authorized for another database or an outdated revision.
            Some(self.adopt_status(status))
        }
    }
}

impl Lifecycle {
    /// Replaces each recreation among `records` by the database that its shard has, if the catalog has lost the creation
    /// of that. The request then plans its change again, as for any existing database. The other creations skip
    /// the incarnations that the catalog may have lost.
    ///
    /// It removes those whose shards do not answer, and then fails: once a creation is pending, a lost one with equal
    /// settings would count as its result.
    pub(crate) async fn adopt_lost_recreations(
        &self,
        records: &mut Vec<(usize, DatabaseRecord)>,
    ) -> Result<(), Unknown> {
        let is_recreation =
            |record: &DatabaseRecord| record.state == DatabaseState::Creating && !record.is_first_creation();
        let routes: Vec<_> =
            records.iter().filter_map(|(_, record)| is_recreation(record).then_some(record.route)).collect();
        let (mut presences, mut result) = (self.client.fetch_presences(routes).await.into_iter(), Ok(()));
        records.retain_mut(|(_, record)| {
            match is_recreation(record).then(|| presences.next()).flatten() {
                Some(Presence::Active(status)) if status.revision >= record.revision => {
                    *record = record.adopt_status(&status)
                }
                Some(Presence::Unknown) => {
                    result = Err(build_silent_shard_error(record));
                    return false;
                }
                _ if record.state == DatabaseState::Creating => {
                    record.revision =
                        self.skip_lost_incarnations(record.get_incarnation()).get_first_revision()
                }
                _ => {}
            }
            true
        });
        result
    }

    /// Corrects those visible `records` whose shards contradict them. A shard that lacks the database gets its settings
    /// again, unless `authorize_repair` refuses the index of its record. That creates a database whose creation the shard
    /// has lost.
    pub(crate) async fn correct_kept_records(
        &self,
        records: &[&DatabaseRecord],
        authorize_repair: impl Fn(usize) -> Result<(), RequestError>,
    ) -> Result<Vec<Correction>, RequestError> {
        let routes: Vec<_> = records.iter().map(|record| record.route).collect();
        let (mut replacements, mut corrections) = (Vec::new(), Vec::new());
        for (index, presence) in self.client.fetch_presences(routes).await.into_iter().enumerate() {
            let record = records[index];
            let (correction, corrected) = match presence {
                Presence::Active(status) => match record.correct_confirmed_record(&status) {
                    None => (Correction::None, None),
                    corrected => (Correction::Record, corrected),
                },
                Presence::Missing if self.adopt_lost_change(record, &presence).await? => {
                    (Correction::Record, None)
                }
                Presence::Missing => {
                    authorize_repair(index)?;
                    let corrected =
                        record.build_next_revision(DatabaseState::Updating, record.settings.clone());
                    (Correction::Creation, Some(corrected))
                }
                Presence::Unknown => (Correction::None, None),
            };
            corrections.push(correction);
            replacements.extend(corrected.map(|corrected| (record, corrected)));
        }
        self.correct_records(&replacements).await?;
        Ok(corrections)
    }

    /// Replaces the first record of each pair by the second, unless it has changed.
    pub(crate) async fn correct_records(
        &self,
        corrections: &[(&DatabaseRecord, DatabaseRecord)],
    ) -> Result<(), RequestError> {
        let names: Vec<_> = corrections.iter().map(|(record, _)| record.name.as_str()).collect();
        let plan_correction = |index: usize, current: Option<&DatabaseRecord>| {
            let (expected, corrected) = &corrections[index];
            if current != Some(expected) {
                return Ok(PlannedChange::Keep);
            }
            tracing::warn!(?expected, ?corrected, "the catalog or a shard has lost a change to a database");
            Ok(PlannedChange::Replace(corrected.clone()))
        };
        self.change_databases(&names, &plan_correction).await.map(drop)
    }

    /// Compares the records of `names` with their shards. Returns the names that need another comparison, and the databases
    /// that their shards lack.
    pub(crate) async fn compare_databases(
        &self,
        names: &[String],
    ) -> Result<(Vec<String>, Vec<Arc<DatabaseRecord>>), RequestError> {
        let mut records: Vec<Arc<DatabaseRecord>> =
            names.iter().filter_map(|name| self.cache.get_database(name)).collect();
        let topology = self.cache.get_topology();
        records.retain(|record| record.state != DatabaseState::Abandoned);
        let unrouted_records = Vec::from_iter(
            records.iter().filter(|record| topology.is_shard_removed(record.route.shard)).cloned(),
        );
        records.retain(|record| !topology.is_shard_lost(record.route.shard));
        let routes: Vec<_> = records.iter().map(|record| record.route).collect();
        let (mut corrections, mut open_names, mut missing_records) = (Vec::new(), Vec::new(), Vec::new());
        let mut route_corrections = Vec::new();
        for (record, presence) in records.iter().zip(self.client.fetch_presences(routes).await) {
            match presence {
                // The request may have been forwarded in a cycle, or to a target that has lost its activation.
                Presence::Unknown => {
                    open_names.push(record.name.clone());
                    route_corrections.push(self.correct_route(record));
                }
                Presence::Active(status) if status.move_count > record.move_count => {
                    open_names.push(record.name.clone());
                    route_corrections.push(self.correct_route(record));
                }
                _ if record.state.is_pending() => open_names.push(record.name.clone()),
                Presence::Active(status) => {
                    corrections.extend(record.correct_confirmed_record(&status).map(|next| (&**record, next)))
                }
                Presence::Missing => {
                    missing_records.extend(record.state.is_visible().then(|| record.clone()))
                }
            }
        }
        open_names.extend(unrouted_records.iter().map(|record| record.name.clone()));
        let searches = Vec::from_iter(unrouted_records.iter().map(|record| self.correct_route(record)));
        let searches = stream::iter(searches).buffer_unordered(CONCURRENT_SEARCH_COUNT).count();
        // Their names stay open, so a failed correction is repeated.
        self.client
            .run_with_timeout(ROUTE_CORRECTION_TIMEOUT, join(join_all(route_corrections), searches))
            .await;
        corrections.retain(|(record, corrected)| *record != corrected);
        self.correct_records(&corrections).await?;
        Ok((open_names, missing_records))
    }
}

impl Catalog {
    /// Refuses unless `definition` asks for the database of `record`, which its shard lacks, as an empty one. `home_region` is
    /// the id of the definition's region.
    pub(crate) fn authorize_repair(
        &self,
        grant: &Grant,
        definition: &DatabaseDefinition,
        home_region: RegionId,
        record: &DatabaseRecord,
    ) -> Result<(), RequestError> {
        let (name, incarnation) = (&record.name, record.get_incarnation());
        if definition.settings.load_id.is_some() && record.settings.load_id.is_none() {
            return Err(build_conflict(format!(
                "database {name:?} exists in the catalog, but its shard lacks it; choose another name or delete it"
            )));
        }
        // No description names a later incarnation than this one.
        let successor =
            self.authorize_database(&Grant::ClusterAdmin, record)?.get_incarnation().get_successor();
        if definition.presumes_deletion(record) && definition.incarnation > Some(successor.0) {
            definition.get_creation_binding(incarnation).require_match(grant, name, incarnation)?;
        }
        Ok(definition.require_same_placement(home_region, record)?)
    }

    /// Returns the names of the databases that the catalog lists, and that the shards which this node leads lack.
    pub fn list_missing_databases(&self) -> Vec<String> {
        let (now_us, databases) =
            (self.client.cluster.read_clock().monotonic_us, self.missing_databases.lock());
        let due_databases = databases.iter().filter(|(_, (_, report_us))| *report_us <= now_us);
        due_databases.map(|(name, _)| name.clone()).collect()
    }

    /// Records the result of a comparison of `names`. One of `open_names` stays missing until a later comparison finds it.
    fn update_missing_databases(
        &self,
        names: &[String],
        open_names: &[String],
        records: Vec<Arc<DatabaseRecord>>,
    ) {
        let report_us = self.client.cluster.read_clock().monotonic_us + MISSING_REPORT_DELAY_US;
        let mut databases = self.missing_databases.lock();
        let kept_names =
            BTreeSet::from_iter(open_names.iter().chain(records.iter().map(|record| &record.name)));
        for name in names.iter().filter(|name| !kept_names.contains(name)) {
            databases.remove(name);
        }
        for record in records {
            databases.entry(record.name.clone()).or_insert((record.clone(), report_us)).0 = record.clone();
        }
    }

    /// Returns the databases that this node has yet to compare, if the catalog or a shard that it leads has ever lost commits.
    /// It is at least 1 until they are queued. `leader_terms` has each led shard with its term.
    pub fn count_uncompared_databases(&self, leader_terms: &[(ShardId, u64)]) -> usize {
        let sequence = self.get_replicated_sequence().unwrap_or(0);
        if sequence < SEQUENCE_GAP && leader_terms.iter().all(|&(_, term)| term < TERMS_PER_ACCEPTED_LOSS) {
            return 0;
        }
        let progress = self.comparison_progress.lock();
        let is_queued = sequence < progress.queued_sequence + SEQUENCE_GAP / 2
            && (leader_terms.iter()).all(|(shard, _)| progress.queued_shards.contains(shard));
        progress.queued_name_count.max(usize::from(!is_queued))
    }

    /// Compares the databases of a shard whenever this node has become its leader, or the catalog has skipped its lost
    /// sequence numbers. Every resumption from old disks leads to one of the two. It also compares each database whose route
    /// changes later. It never returns.
    pub async fn run_shard_comparison(&self, is_leader: impl Fn(ShardId) -> bool) {
        // The sequence number of the copy at which the databases of each shard were queued.
        let (mut queued_sequences, mut names) = (BTreeMap::<ShardId, u64>::new(), Vec::new());
        let mut logged_names = BTreeSet::new();
        loop {
            self.client.cluster.sleep_for(COMPARISON_INTERVAL).await;
            self.missing_databases.lock().retain(|name, (record, _)| {
                is_leader(record.route.shard)
                    && self.cache.get_visible_database(name).is_some_and(|current| {
                        (current.route, current.revision) == (record.route, record.revision)
                    })
            });
            let missing_names = BTreeSet::from_iter(self.list_missing_databases());
            for name in missing_names.difference(&logged_names) {
                tracing::error!(name, "a database is missing from its shard");
            }
            logged_names = missing_names;
            let Some(sequence) = self.get_replicated_sequence() else { continue };
            queued_sequences
                .retain(|&shard, queued| is_leader(shard) && sequence < *queued + SEQUENCE_GAP / 2);
            let mut shards: Vec<_> = self.get_topology().shards.keys().copied().collect();
            shards.retain(|&shard| is_leader(shard) && !queued_sequences.contains_key(&shard));
            if !shards.is_empty() {
                self.comparison_progress.lock().queued_sequence = 0;
            }
            if !shards.is_empty()
                && let Ok(latest_sequence) = self.verify_history().await
                && self.wait_for_copy(latest_sequence).await.is_ok()
            {
                // A removed shard has no leader, so that of the catalog compares its records.
                let topology = self.get_topology();
                let select_shard =
                    |shard| if topology.is_shard_removed(shard) { ShardId::CATALOG } else { shard };
                self.visit_databases(|record| {
                    names.extend(
                        shards.contains(&select_shard(record.route.shard)).then(|| record.name.clone()),
                    )
                });
                names.sort_unstable();
                names.dedup();
                self.stray_copies.unsearched_shards.lock().extend(&shards);
                queued_sequences.extend(shards.drain(..).map(|shard| (shard, sequence)));
            }
            for (name, [previous_shard, shard]) in self.cache.take_route_changes() {
                if is_leader(previous_shard) {
                    self.stray_copies.add_copy(&name, previous_shard);
                }
                names.extend(is_leader(shard).then_some(name));
            }
            let window: Vec<_> = names.drain(..names.len().min(WINDOW_DATABASE_COUNT)).collect();
            let result = self.lifecycle.compare_databases(&window).await;
            let (open_names, missing_records) = result.unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot compare the records of databases with their shards");
                (window.clone(), Vec::new())
            });
            self.update_missing_databases(&window, &open_names, missing_records);
            names.extend(open_names);
            let queued_sequence = if shards.is_empty() { sequence } else { 0 };
            let queued_shards = queued_sequences.keys().copied().collect();
            *self.comparison_progress.lock() =
                ComparisonProgress { queued_shards, queued_sequence, queued_name_count: names.len() };
        }
    }
}
