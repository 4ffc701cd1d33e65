//! The start of the backup of one database, which must never continue with the feed of another.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kuroshio_client::DatabaseDescription;
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::transfer::FIRST_RELEASE_RESTORE_SEQUENCES;
use kuroshio_proto::{FeedEvent, RequestError, Unknown, UnknownReason};
use tokio::time::sleep;

use crate::connection::RETRY_DELAY;
use crate::reader::{Reader, RecordQueue, fetch_events};
use crate::{Chain, Connection, Location, Manifest, Scope};

/// The time without the manifest after which the whole retained feed is read, because the backup's end is unknown.
const PREFETCH_DELAY: Duration = Duration::from_millis(500);

/// Returns the manifest in `location`, or a new one. If that took long, it also returns a reader that started meanwhile.
pub(crate) async fn open_manifest(
    connection: &Connection,
    location: &Location,
    will_follow: bool,
) -> Result<(Manifest, Option<RecordQueue>)> {
    let (name, source) = (connection.get_name(), connection.describe_source().await?);
    ensure!(source.record.settings.load_id.is_none(), "database {name:?} is incomplete");
    let new_manifest = Manifest::new(Scope::Database(name.into()));
    let reader = Reader::new(connection, &new_manifest.open_objects(location), &new_manifest, will_follow);
    let mut loading = pin!(Manifest::load_for_extension(location));
    let (manifest, prefetch) = tokio::select! {
        manifest = &mut loading => (manifest?, None),
        prefetch = start_prefetch(connection, &source, reader) => (loading.await?, prefetch.ok()),
    };
    let Some(manifest) = manifest else { return Ok((new_manifest, None)) };
    let Some(chain) = manifest.get_sole_chain() else {
        bail!("{location} holds a backup of {}; use a new location", manifest.scope)
    };
    validate_source(connection, location, chain, &source).await?;
    // Otherwise the source's history is identified by the backup's last event.
    let is_identified = !chain.get_settings(None).instance_id.is_empty()
        && source.feed_trimmed_time_ms.is_none_or(|time_ms| time_ms == chain.last_point.time_ms);
    let prefetch = prefetch.filter(|&(start_sequence, _)| {
        (start_sequence + u64::from(!is_identified)..=source.sequence.unwrap_or(0))
            .contains(&chain.last_point.sequence)
    });
    Ok((manifest, prefetch.map(|(_, queue)| queue)))
}

/// Returns the manifest in `location` if its database was deleted in the cluster of `connection`.
pub(crate) async fn find_deleted_source(connection: &Connection, location: &Location) -> Option<Manifest> {
    let page = connection.list_deletions().await.ok()?;
    let deleted_incarnation = page.deletions.first()?.incarnation;
    let manifest = Manifest::load_for_extension(location).await.ok()??;
    let chain = manifest.get_sole_chain()?;
    let is_deleted = chain.database == connection.get_name()
        && chain.get_settings(None).instance_id.starts_with(&format!("{}-", page.cluster_id))
        && chain.get_incarnation()? <= deleted_incarnation;
    is_deleted.then_some(manifest)
}

/// Starts `reader` before the oldest retained event, and returns that sequence number.
async fn start_prefetch(
    connection: &Connection,
    source: &DatabaseDescription,
    mut reader: Reader,
) -> Result<(u64, RecordQueue)> {
    sleep(PREFETCH_DELAY).await;
    let mut start_sequence = 0;
    let events = loop {
        match fetch_events(connection, start_sequence.into(), MAX_FEED_EVENT_COUNT).await {
            Err(RequestError::Unknown(Unknown { oldest_sequence: Some(sequence), .. })) => {
                start_sequence = sequence - 1
            }
            Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => sleep(RETRY_DELAY).await,
            result => break result?,
        }
    };
    // A sequence number alone does not tell whose events these are.
    let current = connection.describe_source().await?;
    ensure!(current.instance_id == source.instance_id, "the name now belongs to another database");
    let position = events.last().map_or(start_sequence.into(), FeedEvent::get_position);
    reader.set_sole_start(current.into(), events, position);
    Ok((start_sequence, reader.spawn_reader()))
}

pub(crate) fn describe_foreign_backup(location: &Location, chain: &Chain) -> String {
    format!("{location} holds a backup of another database, named {:?}; use a new location", chain.database)
}

pub(crate) fn describe_deleted_source(name: &str) -> String {
    format!("database {name:?} was deleted; use a new location for another database of that name")
}

/// Refuses another database than that of `chain`.
async fn validate_source(
    connection: &Connection,
    location: &Location,
    chain: &Chain,
    source: &DatabaseDescription,
) -> Result<()> {
    let (instance_id, position) = (&chain.get_settings(None).instance_id, chain.get_last_position());
    let is_same = chain.database == source.record.name
        && source.record.settings.initial_sequence <= position.sequence
        && (instance_id.is_empty() || *instance_id == source.instance_id);
    ensure!(is_same, describe_foreign_backup(location, chain));
    ensure!(
        chain.snapshot_horizon_ms > 0
            || !FIRST_RELEASE_RESTORE_SEQUENCES.contains(&source.record.settings.initial_sequence),
        "an earlier release began the backup in {location}, so it may lack request ids from before a restore of database {:?}; \
         use a new location",
        chain.database
    );
    // An earlier release may have trimmed the last event without recording its time. The reader reports a refused position.
    if instance_id.is_empty() && (1..source.sequence.unwrap_or(0)).contains(&position.sequence) {
        let is_retained = async |position| match fetch_events(connection, position, 1).await {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => Ok(false),
            result => result.map(|_| true),
        };
        ensure!(
            !is_retained(position).await? || is_retained((position.sequence - 1).into()).await?,
            "the backup may be of another database: it has format_version 1, which identifies its source only by the event {}, \
             and the source has trimmed that event; use a new location",
            position.sequence
        );
    }
    Ok(())
}
