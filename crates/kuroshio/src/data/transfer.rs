//! `kuroshio import`, `backup` and `restore`: the flags and the reports. `kuroshio-backup` does the work.

use std::time::Duration;

use anyhow::{Context, Result};
use chrono::DateTime;
use kuroshio_backup::{
    AcceptedLoss, Backup, ImportSource, Location, Manifest, RestorePoint, import_database, restore_database,
};
use kuroshio_client::{DatabaseDefinition, Survive};
use kuroshio_progress::print_notice;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::connection::CommonArguments;
use super::database::{PlacementArguments, parse_survive};
use super::output::{Record, print_record};

#[derive(clap::Args)]
pub struct ImportArguments {
    /// The database to create.
    name: String,
    /// A KV Connect URL, or the SQLite file of `Deno.openKv(path)` or `denokv`.
    #[arg(long, value_name = "URL|FILE")]
    from: String,
    /// The access token of the KV Connect URL.
    #[arg(long, value_name = "TOKEN", env = "DENO_KV_ACCESS_TOKEN", hide_env_values = true)]
    source_token: Option<String>,
    /// Accept that expiring keys become permanent. A KV Connect URL requires it, because it exposes no expiry.
    #[arg(long)]
    discard_expiry: bool,
    /// Accept that queued messages are lost. A KV Connect URL requires it, because it does not expose the queue.
    #[arg(long)]
    discard_queue: bool,
    /// Accept that the copy keeps the keys that a KV Connect URL removes during the last comparison. Pass it only if all
    /// writers are stopped, so that those keys expired: otherwise the copy can hold a part of a transaction.
    #[arg(long)]
    accept_removed_keys: bool,
    #[command(flatten)]
    placement: PlacementArguments,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct BackupArguments {
    name: String,
    /// A directory, or s3://BUCKET/PREFIX. It holds one backup.
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// Keep extending the backup until SIGINT or SIGTERM.
    #[arg(long)]
    follow: bool,
    /// The pause between two extensions.
    #[arg(long, value_name = "MS", default_value_t = 1000, requires = "follow")]
    interval_ms: u64,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The database to create.
    name: String,
    /// A directory, or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION")]
    from: String,
    /// Restore the transactions up to this sequence number [default: all]
    #[arg(long, conflicts_with = "time")]
    sequence: Option<u64>,
    /// Restore the transactions up to this commit time: RFC 3339 with a time zone, or Unix milliseconds.
    #[arg(long, value_parser = parse_time_ms)]
    time: Option<u64>,
    /// The region in which the database commits [default: that of the source]
    #[arg(long, value_name = "REGION")]
    home_region: Option<String>,
    /// The loss that the database survives [default: that of the source]
    #[arg(long, value_name = "zone|region", value_parser = parse_survive)]
    survive: Option<Survive>,
    #[command(flatten)]
    common: CommonArguments,
}

fn parse_time_ms(text: &str) -> Result<u64> {
    let parse_date = || u64::try_from(DateTime::parse_from_rfc3339(text).ok()?.timestamp_millis()).ok();
    text.parse()
        .ok()
        .or_else(parse_date)
        .context("expected a time such as 2027-01-06T10:30:00Z or 1799231400000")
}

pub async fn run_import(arguments: ImportArguments) -> Result<()> {
    let ImportArguments {
        name,
        from,
        source_token,
        discard_expiry,
        discard_queue,
        accept_removed_keys,
        placement,
        common,
    } = arguments;
    let accepted_loss = AcceptedLoss {
        discards_expiry: discard_expiry,
        discards_queue: discard_queue,
        accepts_removed_keys: accept_removed_keys,
    };
    let source = ImportSource::open(
        &from,
        source_token,
        common.allow_plaintext,
        accepted_loss,
        common.get_bulk_timeout(),
    )?;
    let connection = common.connect_for_transfer(&name, Some(&placement.home_region)).await?;
    let definition = DatabaseDefinition::new(&name, placement.home_region);
    let definition = DatabaseDefinition { survive: placement.survive, ..definition };
    let summary = import_database(&connection, source, definition).await?;
    let mut record = vec![
        ("name", json!(name)),
        ("verified_key_count", json!(summary.verified_key_count)),
        ("written_key_count", json!(summary.written_key_count)),
    ];
    if let key_count @ 1.. = summary.unverified_key_count {
        print_notice!(
            "warning: the source removed keys during each comparison, and the copy still has the last {key_count} of \
             them. KV Connect does not tell an expiry from a deletion. If a writer still runs, stop it, delete database \
             {name:?} and import again"
        );
        record.push(("unverified_key_count", json!(key_count)));
    }
    print_record(&record, common.json)
}

fn convert_manifest(manifest: &Manifest) -> Record {
    vec![
        ("name", json!(manifest.database)),
        ("size_bytes", json!(manifest.snapshot.size_bytes + manifest.feed.size_bytes)),
        ("first_sequence", json!(manifest.first_point.sequence)),
        ("first_time_ms", json!(manifest.first_point.time_ms)),
        ("last_sequence", json!(manifest.last_point.sequence)),
        ("last_time_ms", json!(manifest.last_point.time_ms)),
    ]
}

pub async fn run_backup(
    BackupArguments { name, to, follow, interval_ms, common }: BackupArguments,
) -> Result<()> {
    let connection = common.connect_for_transfer(&name, None).await?;
    // A wrong name must not create a directory.
    connection.describe_source(&mut false).await?;
    let retry_timeout = if follow { Duration::MAX } else { common.get_bulk_timeout() };
    let location = Location::create(&to)?.with_retry_timeout(retry_timeout);
    let mut backup = Backup::create_or_extend(connection, location, follow).await?;
    if follow {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        print_record(&convert_manifest(backup.get_manifest()), common.json)?;
        let stop_signal = async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        };
        backup.follow_feed(Duration::from_millis(interval_ms), stop_signal).await?;
    }
    print_record(&convert_manifest(backup.get_manifest()), common.json)?;
    backup.get_manifest().require_restorable_end()
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments { name, from, sequence, time, home_region, survive, common } = arguments;
    let location = Location::open(&from)?.with_retry_timeout(common.get_bulk_timeout());
    let point = sequence.map(RestorePoint::Sequence).or(time.map(RestorePoint::TimeMs));
    let manifest = Manifest::load(&location, point)
        .await?
        .with_context(|| format!("{from} holds no complete backup"))?;
    let mut definition = manifest.build_definition(&name, point);
    definition.home_region = home_region.unwrap_or(definition.home_region);
    definition.survive = survive.or(definition.survive);
    let connection = common.connect_for_transfer(&name, Some(&definition.home_region)).await?;
    let point = restore_database(&connection, &location, &manifest, point, definition).await?;
    let record = vec![
        ("name", json!(name)),
        ("source", json!(manifest.database)),
        ("source_sequence", json!(point.sequence)),
        ("source_time_ms", json!(point.time_ms)),
    ];
    print_record(&record, common.json)
}
