//! Fills a new database, which refuses every other client until the load has finished.
//!
//! Mutations are packed into bundles, and many bundles are in flight in no particular order. A caller that writes
//! a key twice calls [`Load::flush_writes`] in between.

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::{
    BundleBuilder, Client, CommitOutcome, Database, DatabaseDefinition, DatabaseDescription, NotCommitted,
    SettingsUpdate,
};
use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::transfer::build_load_key;
use kuroshio_proto::{
    Bundle, Commit, DatabaseSettings, Expiry, Key, KeyRange, Mutation, RangeRead, RangeResult, ReadRequest,
    RejectionReason, RequestError, RequestId, UnknownReason, Value,
};
use tokio::task::JoinSet;

use crate::read_clock_us;

/// The unit by which sequence numbers lead the clock if the source's do: 8.9 years in microseconds.
const SEQUENCE_LEAD_UNIT: u64 = 1 << 48;
/// With one more mutation, a bundle stays below the protocol's limit.
const BUNDLE_COST_BYTES: usize = 512 << 10;
const MAX_IN_FLIGHT_BYTES: usize = 16 << 20;
/// What a mutation costs the leader's memory besides its key and value.
const MUTATION_COST_BYTES: usize = 200;
const REQUEST_COST_BYTES: usize = 4096;
/// No client can read the feed of a load.
const LOAD_FEED_BYTES: u64 = 16 << 20;

pub(crate) struct Load {
    client: Client,
    database: Database,
    definition: DatabaseDefinition,
    load_id: u64,
    /// Every versionstamp of the new database has a higher sequence number.
    pub initial_sequence: u64,
    mutations: Vec<Mutation>,
    pending_bytes: usize,
    /// Each returns its cost.
    commits: JoinSet<Result<usize>>,
    in_flight_bytes: usize,
}

async fn find_settings(client: &Client, name: &str) -> Result<Option<DatabaseSettings>> {
    Ok(find_description(client, name).await?.map(|description| description.record.settings))
}

async fn find_description(client: &Client, name: &str) -> Result<Option<DatabaseDescription>> {
    match client.describe_database(name).await {
        Ok(description) => Ok(Some(description)),
        Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Deletes the database `name` if it has an unfinished load whose id `is_selected`. The deletion names the inspected
/// revision, so it spares a database whose load finishes meanwhile.
async fn delete_incomplete_database(
    client: &Client,
    name: &str,
    is_selected: impl Fn(u64) -> bool,
) -> Result<()> {
    if let Some(description) = find_description(client, name).await?
        && description.record.settings.load_id.is_some_and(is_selected)
    {
        client.delete_database_at_revision(name, description.revision).await?;
    }
    Ok(())
}

/// Returns the Unix time in microseconds, plus as many [`SEQUENCE_LEAD_UNIT`]s as it takes to reach `source_sequence`.
///
/// The numbers that the source issued after its backup, and those of earlier restores, may be on a lost cluster, so
/// only the clock orders them. A database issues less than one number per microsecond, and so never overtakes the
/// start of a later load with the same lead.
fn compute_initial_sequence(source_sequence: u64, time_us: u64) -> u64 {
    let unit_count = source_sequence.saturating_sub(time_us).div_ceil(SEQUENCE_LEAD_UNIT);
    time_us.saturating_add(unit_count.saturating_mul(SEQUENCE_LEAD_UNIT))
}

fn require_commit(outcome: CommitOutcome) -> Result<Commit> {
    match outcome {
        CommitOutcome::Committed(commit) => Ok(commit),
        CommitOutcome::NotCommitted(cause) => Err(cause).context("the database refused a bundle"),
        CommitOutcome::Unknown { cause, .. } => Err(cause).context("a bundle has no outcome"),
    }
}

impl Load {
    /// Returns the unfinished load `load_id`, if the database has it. Refuses a complete database.
    pub async fn resume_load(
        client: &Client,
        definition: &DatabaseDefinition,
        load_id: u64,
    ) -> Result<Option<Self>> {
        let name = &definition.name;
        let Some(settings) = find_settings(client, name).await? else { return Ok(None) };
        ensure!(settings.load_id.is_some(), "database {name:?} exists; choose another name or delete it");
        Ok((settings.load_id == Some(load_id)).then(|| Self {
            client: client.clone(),
            database: client.get_database(name),
            definition: definition.clone(),
            load_id,
            initial_sequence: settings.initial_sequence,
            mutations: Vec::new(),
            pending_bytes: 0,
            commits: JoinSet::new(),
            in_flight_bytes: 0,
        }))
    }

    /// Creates the database, in place of an incomplete one. Its sequence numbers lie above `source_sequence`.
    pub async fn begin_load(
        client: &Client,
        definition: &DatabaseDefinition,
        load_id: u64,
        source_sequence: u64,
    ) -> Result<Self> {
        let name = &definition.name;
        delete_incomplete_database(client, name, |_| true).await?;
        // The request does not change a database that exists with another load or none.
        let settings = SettingsUpdate {
            load_id: Some(load_id),
            initial_sequence: Some(compute_initial_sequence(source_sequence, read_clock_us())),
            max_size_bytes: Some(u64::MAX),
            max_feed_bytes: Some(LOAD_FEED_BYTES),
            ..SettingsUpdate::default()
        };
        client.create_database(DatabaseDefinition { settings, ..definition.clone() }).await?;
        let load = Self::resume_load(client, definition, load_id).await?;
        load.with_context(|| format!("another process is loading database {name:?}"))
    }

    fn start_bundle(&self) -> BundleBuilder {
        BundleBuilder::new().check_absent(build_load_key(self.load_id))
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
        if self.mutations.len() == MAX_MUTATION_COUNT || self.pending_bytes >= BUNDLE_COST_BYTES {
            self.send_mutations().await?;
        }
        Ok(())
    }

    /// Queues a bundle without mutations that occupies `request_id`, and that commits only if `is_committed`.
    pub async fn occupy_request_id(&mut self, request_id: RequestId, is_committed: bool) -> Result<()> {
        let bundle = self.start_bundle().check_at_least(build_load_key(self.load_id), (!is_committed).into());
        let database = self.database.clone();
        self.spawn_commit(REQUEST_COST_BYTES, async move {
            match database.commit_with_id(request_id, bundle).await {
                CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
                    if matches!(
                        rejection.reason,
                        RejectionReason::CheckFailed | RejectionReason::Cancelled
                    ) =>
                {
                    Ok(())
                }
                // The UUIDv7 is behind the horizon, so it is never executed.
                CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::RequestIdExpired => {
                    Ok(())
                }
                outcome => require_commit(outcome).map(drop),
            }
        })
        .await
    }

    async fn send_mutations(&mut self) -> Result<()> {
        let bundle = Bundle { mutations: std::mem::take(&mut self.mutations), ..self.start_bundle().into() };
        let (database, cost_bytes) = (self.database.clone(), std::mem::take(&mut self.pending_bytes));
        self.spawn_commit(cost_bytes, async move { require_commit(database.commit(bundle).await).map(drop) })
            .await
    }

    async fn spawn_commit(
        &mut self,
        cost_bytes: usize,
        commit: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        self.in_flight_bytes += cost_bytes;
        self.commits.spawn(async move { commit.await.map(|()| cost_bytes) });
        self.wait_for_commits(MAX_IN_FLIGHT_BYTES).await
    }

    async fn wait_for_commits(&mut self, max_in_flight_bytes: usize) -> Result<()> {
        while self.in_flight_bytes > max_in_flight_bytes
            && let Some(result) = self.commits.join_next().await
        {
            self.in_flight_bytes -= result??;
        }
        Ok(())
    }

    /// Waits until all queued writes are committed.
    pub async fn flush_writes(&mut self) -> Result<()> {
        if !self.mutations.is_empty() {
            self.send_mutations().await?;
        }
        self.wait_for_commits(0).await
    }

    /// Advances the database's commit time to the cluster's time, and returns it.
    pub async fn advance_time(&self) -> Result<u64> {
        Ok(require_commit(self.database.commit(self.start_bundle()).await)?.time_ms)
    }

    /// Returns the first page of `range`, and the commit time that it saw.
    pub async fn read_page(&self, range: KeyRange, limit: u32, reverse: bool) -> Result<(RangeResult, u64)> {
        let ranges = vec![RangeRead { range, limit, reverse, count_only: false }];
        let request =
            ReadRequest { keys: vec![build_load_key(self.load_id)], ranges, ..ReadRequest::default() };
        let mut response = self.database.read(request).await?;
        Ok((response.ranges.remove(0), response.time_ms))
    }

    /// Applies the definition's settings, and opens the database to all clients.
    pub async fn finish_load(mut self) -> Result<()> {
        self.flush_writes().await?;
        let (defaults, requested) = (DatabaseSettings::default(), self.definition.settings);
        let settings = SettingsUpdate {
            load_id: Some(self.load_id),
            finishes_load: true,
            max_size_bytes: requested.max_size_bytes.or(Some(defaults.max_size_bytes)),
            max_feed_bytes: requested.max_feed_bytes.or(Some(defaults.max_feed_bytes)),
            ..requested
        };
        self.client.create_database(DatabaseDefinition { settings, ..self.definition }).await?;
        let name = self.database.get_name();
        match find_settings(&self.client, name).await? {
            Some(settings)
                if (settings.load_id, settings.initial_sequence) == (None, self.initial_sequence) =>
            {
                Ok(())
            }
            _ => bail!("another process has replaced database {name:?}"),
        }
    }

    /// Deletes the incomplete database, unless another process has replaced it.
    pub async fn abort_load(mut self) -> Result<()> {
        self.commits.shutdown().await;
        delete_incomplete_database(&self.client, self.database.get_name(), |load_id| load_id == self.load_id)
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_load_starts_above_every_number_of_earlier_loads_from_any_generation() {
        const START_US: u64 = 1_800_000_000_000_000;
        const ISSUED_COUNT: u64 = 900_000;
        for first_sequence in [0, 3 << 40, START_US - 1, START_US + (1 << 40), 1 << 52] {
            let mut last_sequences = vec![first_sequence];
            for time_us in (0..200).map(|second| START_US + second * 1_000_000) {
                let initial_sequence = compute_initial_sequence(first_sequence, time_us);
                for &sequence in &last_sequences {
                    assert_eq!(compute_initial_sequence(sequence, time_us), initial_sequence);
                    assert!((sequence..1 << 53).contains(&initial_sequence));
                }
                last_sequences.push(initial_sequence + ISSUED_COUNT);
            }
        }
    }
}
