//! Fills a new database, which refuses every other client until the load has finished.
//!
//! Mutations are packed into bundles, and many bundles are in flight in no particular order. A caller that writes
//! a key twice calls [`Load::flush_writes`] in between.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use kuroshio_client::{DatabaseDefinition, DatabaseDescription, DatabaseRecord, SettingsUpdate};
use kuroshio_proto::limits::{MAX_MUTATION_COUNT, MAX_PURGE_BYTES, MAX_PURGE_COUNT};
use kuroshio_proto::transfer::{ExportedOutcome, LoadEnd, build_bundle_count_key, build_load_key};
use kuroshio_proto::{
    Commit, DatabaseSettings, Erasure, Expiry, Key, KeyRange, Mutation, RangeRead, RangeResult, ReadRequest,
    RequestError, RequestId, UnknownReason, Value, codec,
};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::bundle_sender::{BundleSender, ClusterClock};
use crate::connection::is_retryable;
use crate::{Connection, Point};

/// The unit by which sequence numbers lead the clock if the source's do: 8.9 years in microseconds.
pub(crate) const SEQUENCE_LEAD_UNIT: u64 = 1 << 48;
/// The longest wait for the shard's clock to reach the catalog's, from which the sequence numbers were taken.
const MAX_CLOCK_SKEW_US: u64 = 2_000_000;
/// How often a load whose request is unanswered checks that the database is still its own.
const OWNER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// With one more mutation, a bundle stays below the protocol's limit.
const BUNDLE_COST_BYTES: usize = 512 << 10;
const MAX_IN_FLIGHT_BYTES: usize = 16 << 20;
/// What a mutation costs the leader's memory besides its key and value.
const MUTATION_COST_BYTES: usize = 200;
const REQUEST_COST_BYTES: usize = 4096;
/// No client can read the feed of a load.
const LOAD_FEED_BYTES: u64 = 16 << 20;

pub(crate) struct Load {
    sender: BundleSender,
    /// The settings of the complete database.
    settings: SettingsUpdate,
    /// Every versionstamp of the new database has a higher sequence number.
    pub initial_sequence: u64,
    mutations: Vec<Mutation>,
    /// Each with its encoded [`ExportedOutcome`].
    request_ids: Vec<(RequestId, Vec<u8>)>,
    pending_bytes: usize,
    /// Each returns its cost, and the amount that it added to the counter.
    commits: JoinSet<Result<(usize, i64)>>,
    in_flight_bytes: usize,
    /// The value of the counter after the joined `commits`.
    bundle_count: i64,
}

async fn find_description(connection: &Connection) -> Result<Option<DatabaseDescription>> {
    match connection.describe_database().await {
        Ok(description) => Ok(Some(description)),
        Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Describes the database if it has the unfinished load `load_id`.
async fn find_load(connection: &Connection, load_id: u64) -> Result<Option<DatabaseDescription>> {
    Ok(find_description(connection)
        .await?
        .filter(|description| description.record.settings.load_id == Some(load_id)))
}

fn build_replacement_error(connection: &Connection) -> anyhow::Error {
    anyhow!("another process has replaced, deleted or taken over database {:?}", connection.get_name())
}

/// Waits for `request`, unless the load `load_id` has ended. The cluster refuses its requests then, but as retryable.
async fn wait_for_request<T>(
    connection: &Connection,
    load_id: u64,
    request: impl Future<Output = Result<T>>,
) -> Result<T> {
    let has_ended = || async { matches!(find_load(connection, load_id).await, Ok(None)) };
    let wait_for_end = async {
        sleep(OWNER_POLL_INTERVAL).await;
        while !has_ended().await {
            sleep(OWNER_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = request => match result {
            Err(error) if !is_retryable(&error) && has_ended().await => Err(build_replacement_error(connection)),
            result => result,
        },
        () = wait_for_end => Err(build_replacement_error(connection)),
    }
}

/// Applies `settings` to the database if it has the unfinished load `load_id`, wherever it has moved. Describes the
/// result, which is that of another process if the load has ended meanwhile.
async fn update_load(
    connection: &Connection,
    load_id: u64,
    settings: SettingsUpdate,
) -> Result<DatabaseSettings> {
    let settings = SettingsUpdate { load_id: Some(load_id), ..settings };
    loop {
        let previous =
            &find_load(connection, load_id).await?.ok_or_else(|| build_replacement_error(connection))?;
        let result = connection
            .send_request(|client| async move { client.update_database(previous, settings).await })
            .await;
        let current =
            find_description(connection).await?.filter(|current| current.instance_id == previous.instance_id);
        let current = current.ok_or_else(|| build_replacement_error(connection))?.record;
        if result.is_ok() || current.home_region == previous.record.home_region {
            return Ok(result.map(|()| current.settings)?);
        }
    }
}

/// Deletes the database if it has an unfinished load whose id `is_selected`. The deletion names the inspected
/// revision, so it spares a database whose load finishes meanwhile.
async fn delete_incomplete_database(
    connection: &Connection,
    is_selected: impl Fn(u64) -> bool,
) -> Result<()> {
    if let Some(DatabaseDescription { record, revision, .. }) = &find_description(connection).await?
        && record.settings.load_id.is_some_and(is_selected)
    {
        connection
            .send_request(|client| async move {
                client.delete_database_at_revision(&record.name, *revision).await
            })
            .await?;
    }
    Ok(())
}

/// Returns the Unix time `time_us`, plus as many [`SEQUENCE_LEAD_UNIT`]s as the source's sequence numbers led the clock
/// at `source_point`. The result is at least `last_sequence`.
///
/// The numbers that the source issued after its backup, and those of earlier restores, may be on a lost cluster, so
/// only the clock orders them. A database issues less than one number per microsecond, and so never overtakes the
/// start of a later load with the same lead. `source_point` must therefore be the same for each load of a source.
fn compute_initial_sequence(source_point: Point, last_sequence: u64, time_us: u64) -> u64 {
    let lead = source_point.sequence.saturating_sub(source_point.time_ms.saturating_mul(1000));
    let unit_count = lead.max(last_sequence.saturating_sub(time_us)).div_ceil(SEQUENCE_LEAD_UNIT);
    time_us.saturating_add(unit_count.saturating_mul(SEQUENCE_LEAD_UNIT))
}

impl Load {
    fn new(
        connection: &Connection,
        definition: &DatabaseDefinition,
        load_id: u64,
        current: DatabaseSettings,
        clock: ClusterClock,
    ) -> Result<Self> {
        ensure!(
            current.load_id == Some(load_id),
            "another process is loading database {:?}",
            definition.name
        );
        let count_key = build_bundle_count_key(current.initial_sequence);
        Ok(Self {
            sender: BundleSender { connection: connection.clone(), load_id, clock, count_key },
            settings: definition.settings,
            initial_sequence: current.initial_sequence,
            mutations: Vec::new(),
            request_ids: Vec::new(),
            pending_bytes: 0,
            commits: JoinSet::new(),
            in_flight_bytes: 0,
            bundle_count: 0,
        })
    }

    /// Returns the database's record if it exists. Refuses a complete database.
    async fn find_incomplete_database(connection: &Connection) -> Result<Option<DatabaseRecord>> {
        let Some(DatabaseDescription { record, .. }) = find_description(connection).await? else {
            return Ok(None);
        };
        ensure!(
            record.settings.load_id.is_some(),
            "database {:?} exists; choose another name or delete it",
            record.name
        );
        Ok(Some(record))
    }

    /// Continues an unfinished load with the placement of `definition`, if its id `is_resumable`. The id becomes
    /// `load_id`, so no bundle of the earlier process commits after the call. Refuses a complete database.
    pub async fn resume_load(
        connection: &Connection,
        definition: &DatabaseDefinition,
        load_id: u64,
        is_resumable: impl Fn(&u64) -> bool,
    ) -> Result<Option<Self>> {
        let record = Self::find_incomplete_database(connection).await?.filter(|record| {
            record.home_region == definition.home_region
                && definition.survive.is_none_or(|survive| survive == record.survive)
        });
        let Some(previous_id) = record.and_then(|record| record.settings.load_id).filter(is_resumable) else {
            return Ok(None);
        };
        let settings = SettingsUpdate { next_load_id: Some(load_id), ..SettingsUpdate::default() };
        let current = update_load(connection, previous_id, settings).await?;
        let mut load = Self::new(
            connection,
            definition,
            load_id,
            current,
            ClusterClock::fetch_clock(connection).await?,
        )?;
        load.bundle_count = wait_for_request(connection, load_id, load.sender.read_bundle_count()).await?;
        Ok(Some(load))
    }

    /// Creates the database, in place of an incomplete one. See [`compute_initial_sequence`] for its sequence numbers,
    /// which are higher by `skipped_count`.
    pub async fn begin_load(
        connection: &Connection,
        definition: &DatabaseDefinition,
        load_id: u64,
        source_point: Point,
        last_sequence: u64,
        skipped_count: u64,
    ) -> Result<Self> {
        delete_incomplete_database(connection, |_| true).await?;
        let clock = ClusterClock::fetch_clock(connection).await?;
        // The request does not change a database that exists with another load or none.
        let settings = SettingsUpdate {
            load_id: Some(load_id),
            initial_sequence: Some(
                compute_initial_sequence(source_point, last_sequence, clock.start_time_ms * 1000)
                    .saturating_add(skipped_count),
            ),
            max_size_bytes: Some(u64::MAX),
            max_feed_bytes: Some(LOAD_FEED_BYTES),
            ..SettingsUpdate::default()
        };
        let creation = &DatabaseDefinition { settings, ..definition.clone() };
        connection
            .send_request(|client| async move { client.create_database(creation.clone()).await })
            .await?;
        let record = Self::find_incomplete_database(connection)
            .await?
            .ok_or_else(|| build_replacement_error(connection))?;
        Self::new(connection, definition, load_id, record.settings, clock)
    }

    /// Returns the cluster's time at the start of this run.
    pub fn get_start_time_ms(&self) -> u64 {
        self.sender.clock.start_time_ms
    }

    /// Queues a write of `value`, or a removal if it is `None`.
    pub async fn write_key(
        &mut self,
        key: Key,
        value: Option<Value>,
        expires_at_ms: Option<u64>,
    ) -> Result<()> {
        self.pending_bytes +=
            MUTATION_COST_BYTES + key.len() + value.as_ref().map_or(0, Value::get_size_bytes);
        self.mutations.push(match value {
            Some(value) => Mutation::Set { key, value, expiry: expires_at_ms.map(Expiry::AtMs) },
            None => Mutation::Delete { key },
        });
        self.send_full_batch().await
    }

    /// Purges the keys of `range` that earlier calls have written.
    pub async fn purge_range(&mut self, range: KeyRange) -> Result<()> {
        self.flush_writes().await?;
        self.pending_bytes = MUTATION_COST_BYTES + range.get_size_bytes();
        // The load's counter must remain.
        let (count_key, KeyRange { start, end }) = (&self.sender.count_key, range);
        let lower = KeyRange { start: start.clone(), end: count_key.min(&end).clone() };
        let upper = KeyRange { start: start.max(count_key.get_successor()), end };
        self.mutations.extend([lower, upper].map(|range| Mutation::PurgeRange { range }));
        self.flush_writes().await
    }

    /// Applies `erasures` to the request records that earlier calls have queued.
    pub async fn erase_ranges(&mut self, erasures: Vec<Erasure>) -> Result<()> {
        self.flush_writes().await?;
        for erasure in erasures {
            self.pending_bytes += erasure.range.get_size_bytes().max(MAX_PURGE_BYTES / MAX_PURGE_COUNT);
            self.mutations.push(erasure.into());
            // The database refuses the bundle until enough earlier erasures have finished.
            if self.pending_bytes >= MAX_PURGE_BYTES / 4 {
                self.flush_writes().await?;
            }
        }
        self.flush_writes().await
    }

    /// Queues a record of `request_id` with `outcome`.
    pub async fn restore_request(&mut self, request_id: RequestId, outcome: &ExportedOutcome) -> Result<()> {
        let record = Vec::from(codec::encode(outcome));
        self.pending_bytes += REQUEST_COST_BYTES + record.len();
        self.request_ids.push((request_id, record));
        self.send_full_batch().await
    }

    async fn send_full_batch(&mut self) -> Result<()> {
        // The counter takes one mutation.
        if self.mutations.len() + 1 == MAX_MUTATION_COUNT || self.pending_bytes >= BUNDLE_COST_BYTES {
            self.send_batch().await?;
        }
        Ok(())
    }

    async fn send_batch(&mut self) -> Result<()> {
        let (mutations, request_ids) =
            (std::mem::take(&mut self.mutations), std::mem::take(&mut self.request_ids));
        let (sender, cost_bytes) = (self.sender.clone(), std::mem::take(&mut self.pending_bytes));
        self.in_flight_bytes += cost_bytes;
        self.commits
            .spawn(async move { Ok((cost_bytes, sender.commit_batch(mutations, &request_ids).await?)) });
        self.wait_for_commits(MAX_IN_FLIGHT_BYTES).await
    }

    async fn wait_for_commits(&mut self, max_in_flight_bytes: usize) -> Result<()> {
        let join_commits = async {
            while self.in_flight_bytes > max_in_flight_bytes
                && let Some(result) = self.commits.join_next().await
            {
                let (cost_bytes, bundle_count) = result??;
                self.in_flight_bytes -= cost_bytes;
                self.bundle_count += bundle_count;
            }
            Ok(())
        };
        wait_for_request(&self.sender.connection, self.sender.load_id, join_commits).await
    }

    /// Waits until all queued writes are committed.
    pub async fn flush_writes(&mut self) -> Result<()> {
        if self.pending_bytes > 0 {
            self.send_batch().await?;
        }
        self.wait_for_commits(0).await
    }

    /// Returns a time that the clocks of a majority of the shard's voters have reached.
    pub async fn fetch_shard_time_ms(&self) -> Result<u64> {
        let BundleSender { connection, load_id, .. } = &self.sender;
        // A commit makes a new leader read the clocks.
        wait_for_request(connection, *load_id, self.sender.advance_time()).await?;
        Ok(find_load(connection, *load_id)
            .await?
            .ok_or_else(|| build_replacement_error(connection))?
            .min_next_time_ms)
    }

    /// Returns the incarnation of the database that this load fills.
    pub async fn fetch_incarnation(&self) -> Result<u64> {
        let BundleSender { connection, load_id, .. } = &self.sender;
        Ok(find_load(connection, *load_id)
            .await?
            .ok_or_else(|| build_replacement_error(connection))?
            .incarnation)
    }

    /// Returns the first page of `range` without the counter, and the commit time that it saw.
    pub async fn read_page(&self, range: KeyRange, limit: u32, reverse: bool) -> Result<(RangeResult, u64)> {
        let BundleSender { connection, load_id, count_key, .. } = &self.sender;
        let ranges = vec![RangeRead { range, limit, reverse, count_only: false }];
        let request = ReadRequest { keys: vec![build_load_key(*load_id)], ranges, ..ReadRequest::default() };
        let read = async { Ok(connection.send_read(&request).await?) };
        let mut response = wait_for_request(connection, *load_id, read).await?;
        let mut page = response.ranges.remove(0);
        page.entries.retain(|entry| entry.key != *count_key);
        Ok((page, response.time_ms))
    }

    /// Applies the definition's settings, and opens the database to all clients. Fails if it lacks a bundle. For
    /// `horizon_s`, see [`LoadEnd::horizon_s`].
    pub async fn finish_load(mut self, horizon_s: u32) -> Result<()> {
        self.flush_writes().await?;
        let &BundleSender { ref connection, load_id, clock, .. } = &self.sender;
        let (defaults, requested) = (DatabaseSettings::default(), self.settings);
        let request_id = clock.generate_request_id();
        loop {
            let term = wait_for_request(connection, load_id, self.verify_bundles(&request_id)).await?;
            let end_id = LoadEnd { term, horizon_s }.encode_load_id();
            let settings = SettingsUpdate {
                next_load_id: Some(end_id),
                max_size_bytes: requested.max_size_bytes.or(Some(defaults.max_size_bytes)),
                max_feed_bytes: requested.max_feed_bytes.or(Some(defaults.max_feed_bytes)),
                ..requested
            };
            let Some(current_id) = update_load(connection, load_id, settings).await?.load_id else {
                return Ok(());
            };
            if current_id == end_id {
                // The term has changed, through an election, a move or a loss of commits.
                let settings = SettingsUpdate {
                    next_load_id: Some(load_id),
                    max_size_bytes: Some(u64::MAX),
                    ..SettingsUpdate::default()
                };
                update_load(connection, end_id, settings).await?;
            }
        }
    }

    /// Removes the counter under `request_id`, and returns a term in which the shard has every bundle.
    async fn verify_bundles(&self, request_id: &RequestId) -> Result<u16> {
        let Commit { versionstamp, time_ms, .. } = self.sender.advance_time().await?;
        // A backup would take a small skew between the two clocks for a lead of one more unit.
        if let skew_us @ 0..=MAX_CLOCK_SKEW_US =
            versionstamp.sequence.wrapping_sub(time_ms * 1000) % SEQUENCE_LEAD_UNIT
        {
            sleep(Duration::from_micros(skew_us) + Duration::from_millis(2)).await;
        }
        ensure!(
            self.sender.remove_counter(request_id, self.bundle_count).await?,
            "database {:?} has lost commits of this run, and stays incomplete; run the command again",
            self.sender.connection.get_name()
        );
        Ok(versionstamp.term)
    }

    /// Deletes the incomplete database, unless another process has replaced it.
    pub async fn abort_load(mut self) -> Result<()> {
        self.commits.shutdown().await;
        delete_incomplete_database(&self.sender.connection, |load_id| load_id == self.sender.load_id).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_load_starts_above_every_number_of_earlier_loads_from_any_generation() {
        const START_US: u64 = 1_800_000_000_000_000;
        const ISSUED_COUNT: u64 = 900_000;
        for first_sequence in [0, 3 << 40, START_US - 1, START_US + 8_000_000, START_US + (1 << 40), 1 << 52]
        {
            let mut points = vec![Point { sequence: first_sequence, time_ms: START_US / 1000 }];
            for time_us in (0..200).map(|second| START_US + second * 1_000_000) {
                let initial_sequence = compute_initial_sequence(points[0], first_sequence, time_us);
                for &point in &points {
                    assert_eq!(compute_initial_sequence(point, point.sequence, time_us), initial_sequence);
                    assert!((point.sequence..1 << 53).contains(&initial_sequence));
                }
                points.push(Point {
                    sequence: initial_sequence + ISSUED_COUNT,
                    time_ms: time_us / 1000 + 1000,
                });
            }
        }
    }
}
