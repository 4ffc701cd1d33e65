//! `kuroshio import`, `backup` and `restore`: the flags and the reports. `kuroshio-backup` does the work.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use kuroshio_backup::{
    AcceptedLoss, Backup, ImportSource, KeptTokens, Location, Manifest, RestorePoint, RestoreSummary,
    Restorer, import_database,
};
use kuroshio_client::{DatabaseDefinition, Survive};
use kuroshio_progress::print_notice;
use kuroshio_proto::RequestError;
use kuroshio_proto::transfer::Partition;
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
    /// The database to back up.
    #[arg(required_unless_present = "all")]
    name: Option<String>,
    /// Back up every database that the token reaches, and with the admin token also the tokens.
    #[arg(long, conflicts_with = "name")]
    all: bool,
    /// With --all, back up only one of COUNT disjoint sets of names. Each needs its own location [default: 1/1]
    #[arg(long, value_name = "NUMBER/COUNT", conflicts_with = "name")]
    partition: Option<Partition>,
    /// A directory, or s3://BUCKET/PREFIX. It holds one backup.
    #[arg(long, value_name = "LOCATION")]
    to: String,
    /// Keep extending the backup until SIGINT or SIGTERM.
    #[arg(long)]
    follow: bool,
    /// The time between two extensions [default: 1000; 4000 with --all]
    #[arg(long, value_name = "MS", requires = "follow", value_parser = clap::value_parser!(u64).range(..=86_400_000))]
    interval_ms: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The database to create.
    #[arg(required_unless_present = "all")]
    name: Option<String>,
    /// Restore every database of the backup whose name the cluster lacks.
    #[arg(long, conflicts_with_all = ["name", "source", "sequence"])]
    all: bool,
    /// The database of the backup to restore [default: its only one, or else NAME]
    #[arg(long, value_name = "NAME")]
    source: Option<String>,
    /// Let the source's tokens reach the restored databases, unless they are revoked. It requires the admin token.
    #[arg(long)]
    keep_tokens: bool,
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
    let Ok(time_ms) = text.parse() else {
        return parse_date().context("expected a time such as 2027-01-06T10:30:00Z or 1799231400000");
    };
    // A number in another unit would select a time before the first database, or after the last commit.
    ensure!(
        (10u64.pow(12)..10u64.pow(13)).contains(&time_ms),
        "expected Unix milliseconds, which have 13 digits, or a time such as 2027-01-06T10:30:00Z"
    );
    Ok(time_ms)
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
    let size_field = ("size_bytes", json!(manifest.measure_size_bytes()));
    let Some(chain) = manifest.get_sole_chain() else {
        return vec![
            ("database_count", json!(manifest.iter_open_chains().count())),
            ("lagging_count", json!(manifest.count_lagging_databases())),
            ("token_count", json!(manifest.count_tokens())),
            size_field,
            ("last_time_ms", json!(manifest.get_end_time_ms().map(|time_ms| time_ms.saturating_sub(1)))),
        ];
    };
    vec![
        ("name", json!(chain.database)),
        size_field,
        ("first_sequence", json!(chain.first_point.sequence)),
        ("first_time_ms", json!(chain.first_point.time_ms)),
        ("last_sequence", json!(chain.last_point.sequence)),
        ("last_time_ms", json!(chain.last_point.time_ms)),
    ]
}

pub async fn run_backup(arguments: BackupArguments) -> Result<()> {
    let BackupArguments { name, all, partition, to, follow, interval_ms, common } = arguments;
    let connection = common.connect_for_backup(&name.unwrap_or_default(), follow).await?;
    let description = if all { Ok(()) } else { connection.describe_source().await.map(drop) };
    let location = match description {
        Ok(()) => Location::create(&to)?,
        Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
            return Err(RequestError::from(cause).into());
        }
        // A wrong name must not create a directory. An existing backup records the deletion of its database.
        Err(error) => Location::open(&to).map_err(|_| error)?,
    };
    let location =
        location.with_retry_timeout(if follow { Duration::MAX } else { common.get_bulk_timeout() });
    let mut backup = if all {
        let partition = partition.unwrap_or(Partition { number: 1, count: 1 });
        Backup::create_or_extend_all(connection, location, partition, follow).await?
    } else {
        Backup::create_or_extend(connection, location, follow).await?
    };
    let print_report = |backup: &Backup| {
        backup.suspend_progress(|| print_record(&convert_manifest(backup.get_manifest()), common.json))
    };
    if follow {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        if !all {
            print_report(&backup)?;
        }
        let stop_signal = async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        };
        let report_extension = |backup: &Backup| if all { print_report(backup) } else { Ok(()) };
        backup.follow_feed(interval_ms.map(Duration::from_millis), stop_signal, report_extension).await?;
    }
    print_report(&backup)?;
    backup.require_restorable_end()
}

pub async fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let RestoreArguments {
        name,
        source,
        keep_tokens,
        from,
        sequence,
        time,
        home_region,
        survive,
        common,
        ..
    } = arguments;
    let location = Location::open(&from)?.with_retry_timeout(common.get_bulk_timeout());
    let point = sequence.map(RestorePoint::Sequence).or(time.map(RestorePoint::TimeMs));
    let manifest = Manifest::load(&location, point)
        .await?
        .with_context(|| format!("{from} holds no complete backup"))?;
    let override_placement = |definition: DatabaseDefinition| DatabaseDefinition {
        home_region: home_region.clone().unwrap_or(definition.home_region),
        survive: survive.or(definition.survive),
        ..definition
    };
    let connect_restorer = async |name: &str, home_region: Option<&str>| {
        let connection = common.connect_for_transfer(name, home_region).await?;
        let tokens =
            if keep_tokens { Some(KeptTokens::collect_tokens(&connection, &manifest).await?) } else { None };
        anyhow::Ok(Restorer::new(&connection, &location, &manifest, point, tokens))
    };
    let Some(name) = name else {
        let summary = connect_restorer("", None).await?.restore_all(&manifest, override_placement).await?;
        return report_summary(summary, common.json);
    };
    let source = source.as_ref().or(manifest.get_sole_chain().map(|chain| &chain.database)).unwrap_or(&name);
    let chain = manifest.require_chain(source, point)?;
    if point.is_none() {
        manifest.warn_of_chain_end(source);
    }
    let definition = override_placement(chain.build_definition(&name, point));
    let point = connect_restorer(&name, Some(&definition.home_region))
        .await?
        .restore_database(chain, definition.clone())
        .await?;
    let record = vec![
        ("name", json!(name)),
        ("source", json!(source)),
        ("source_sequence", json!(point.sequence)),
        ("source_time_ms", json!(point.time_ms)),
    ];
    print_record(&record, common.json)
}

fn report_summary(
    RestoreSummary { restored_count, existing_count, failed_count, listing_error }: RestoreSummary,
    is_json: bool,
) -> Result<()> {
    let record = vec![
        ("restored_count", json!(restored_count)),
        ("existing_count", json!(existing_count)),
        ("failed_count", json!(failed_count)),
    ];
    print_record(&record, is_json)?;
    if existing_count > 0 {
        print_notice!("warning: {existing_count} of the databases existed already, and were left unchanged");
    }
    listing_error.map_or(Ok(()), Err)?;
    ensure!(failed_count == 0, "{failed_count} of the databases could not be restored");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_in_another_unit_than_milliseconds_is_refused() {
        for text in ["1799231400000", "2027-01-06T10:30:00Z"] {
            assert_eq!(parse_time_ms(text).unwrap(), 1_799_231_400_000);
        }
        for text in ["1799231400", "1799231400000000", "20270106", "20270106103000"] {
            let message = parse_time_ms(text).unwrap_err().to_string();
            assert!(message.contains("expected Unix milliseconds"), "{message}");
        }
    }
}
