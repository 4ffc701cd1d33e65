//! `kuroshio db`: the administration of databases.

use anyhow::{Result, ensure};
use kuroshio_client::{DatabaseDefinition, DatabaseDescription, DatabaseRecord, SettingsUpdate, Survive};
use serde_json::json;

use super::connection::CommonArguments;
use super::output::{Record, print_record, print_records};

const LIST_PAGE_LENGTH: u32 = 10_000;

#[derive(clap::Args)]
pub struct DatabaseArguments {
    #[command(subcommand)]
    command: DatabaseCommand,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Subcommand)]
enum DatabaseCommand {
    /// Create a database. If it exists with the same placement, only the given settings change.
    Create {
        name: String,
        #[command(flatten)]
        placement: PlacementArguments,
        #[command(flatten)]
        settings: SettingsArguments,
    },
    /// Show the settings, replicas and size of a database.
    Show { name: String },
    /// List the databases that the token reaches.
    List,
    /// Change the given settings of a database.
    Update {
        name: String,
        #[command(flatten)]
        settings: SettingsArguments,
    },
    /// Move a database while it stays online, and wait for the move to end.
    Move {
        name: String,
        #[command(flatten)]
        placement: PlacementArguments,
        /// Return once the move is recorded.
        #[arg(long)]
        no_wait: bool,
    },
    /// Delete a database with all its keys.
    Delete {
        name: String,
        /// Confirm the deletion, which cannot be undone.
        #[arg(long, required = true)]
        yes: bool,
        /// Delete the database only if it has this revision. By default, its current one is used.
        #[arg(long)]
        revision: Option<u64>,
    },
}

#[derive(clap::Args)]
pub struct PlacementArguments {
    /// The region in which the database commits.
    #[arg(long, value_name = "REGION")]
    pub home_region: String,
    /// The loss that the database survives.
    #[arg(long, value_name = "zone|region", value_parser = parse_survive)]
    pub survive: Option<Survive>,
}

#[derive(clap::Args)]
struct SettingsArguments {
    /// The size at which bundles that grow the database are rejected.
    #[arg(long, value_name = "BYTES")]
    max_size_bytes: Option<u64>,
    /// The rate above which commits are refused; 0 removes the limit.
    #[arg(long, value_name = "COUNT")]
    max_commits_per_s: Option<u32>,
    /// The time for which the record of a UUIDv7 request id is kept.
    #[arg(long, value_name = "MS")]
    request_retention_ms: Option<u64>,
    /// The time for which feed events are kept.
    #[arg(long, value_name = "MS")]
    feed_retention_ms: Option<u64>,
    /// The size above which the oldest feed events are trimmed early.
    #[arg(long, value_name = "BYTES")]
    max_feed_bytes: Option<u64>,
}

impl From<SettingsArguments> for SettingsUpdate {
    fn from(arguments: SettingsArguments) -> Self {
        Self {
            max_size_bytes: arguments.max_size_bytes,
            max_commits_per_s: arguments.max_commits_per_s,
            request_retention_ms: arguments.request_retention_ms,
            feed_retention_ms: arguments.feed_retention_ms,
            max_feed_bytes: arguments.max_feed_bytes,
            ..Self::default()
        }
    }
}

pub fn parse_survive(text: &str) -> Result<Survive, &'static str> {
    match text {
        "zone" => Ok(Survive::Zone),
        "region" => Ok(Survive::Region),
        _ => Err("expected zone or region"),
    }
}

fn convert_record(DatabaseRecord { name, home_region, survive, settings }: DatabaseRecord) -> Record {
    vec![
        ("name", json!(name)),
        ("home_region", json!(home_region)),
        ("survive", json!(if survive == Survive::Zone { "zone" } else { "region" })),
        ("state", json!(if settings.load_id.is_some() { "incomplete" } else { "ready" })),
        ("max_size_bytes", json!(settings.max_size_bytes)),
        ("max_commits_per_s", json!(settings.max_commits_per_s)),
        ("request_retention_ms", json!(settings.request_retention_ms)),
        ("feed_retention_ms", json!(settings.feed_retention_ms)),
        ("max_feed_bytes", json!(settings.max_feed_bytes)),
    ]
}

fn convert_description(description: DatabaseDescription) -> Record {
    let mut record = convert_record(description.record);
    record.extend([
        ("moving_to", json!(description.moving_to)),
        ("move_count", json!(description.move_count)),
        ("revision", json!(description.revision)),
        ("incarnation", json!(description.incarnation)),
        ("leader", json!(description.leader)),
        ("replicas", json!(description.replicas)),
        ("read_replicas", json!(description.read_replicas)),
        ("sequence", json!(description.sequence)),
        ("size_bytes", json!(description.size_bytes)),
        ("request_bytes", json!(description.request_bytes)),
        ("max_request_bytes", json!(description.max_request_bytes)),
        ("feed_bytes", json!(description.feed_bytes)),
        ("purge_count", json!(description.purge_count)),
        ("erasure_count", json!(description.erasure_count)),
        ("partition_count", json!(description.partition_count)),
        ("buffer_bytes", json!(description.buffer_bytes)),
        ("checkpoint_age_ms", json!(description.checkpoint_age_ms)),
        ("effective_feed_retention_ms", json!(description.effective_feed_retention_ms)),
    ]);
    record
}

pub async fn run_database(DatabaseArguments { command, common }: DatabaseArguments) -> Result<()> {
    let client = common.connect_client().await?;
    let record = match command {
        DatabaseCommand::Create {
            name,
            placement: PlacementArguments { home_region, survive },
            settings,
        } => {
            let mut record = vec![("name", json!(name)), ("home_region", json!(home_region))];
            let definition = DatabaseDefinition { name, home_region, survive, settings: settings.into() };
            record.push(("created", json!(client.create_database(definition).await?)));
            record
        }
        DatabaseCommand::Show { name } => convert_description(client.describe_database(&name).await?),
        DatabaseCommand::List => {
            let (mut databases, mut next_after) = client.list_databases(None, LIST_PAGE_LENGTH).await?;
            while let Some(after) = next_after {
                let page = client.list_databases(Some(&after), LIST_PAGE_LENGTH).await?;
                databases.extend(page.0);
                next_after = page.1;
            }
            let records: Vec<_> = databases.into_iter().map(convert_record).collect();
            return print_records(&records, &["name", "home_region", "survive", "state"], common.json);
        }
        DatabaseCommand::Update { name, settings } => {
            client.update_database(&client.describe_database(&name).await?, settings.into()).await?;
            convert_description(client.describe_database(&name).await?)
        }
        DatabaseCommand::Move { name, placement: PlacementArguments { home_region, survive }, no_wait } => {
            client.move_database(&name, &home_region, survive).await?;
            if no_wait {
                vec![("name", json!(name)), ("moving_to", json!(home_region))]
            } else {
                let description = client.wait_for_move(&name).await?;
                let record = &description.record;
                ensure!(
                    record.home_region == home_region
                        && survive.is_none_or(|survive| survive == record.survive),
                    "the move was aborted, and database {name:?} remains in {}",
                    record.home_region
                );
                convert_description(description)
            }
        }
        DatabaseCommand::Delete { name, revision, .. } => {
            match revision {
                Some(revision) => client.delete_database_at_revision(&name, revision).await?,
                None => client.delete_database(&name).await?,
            }
            vec![("name", json!(name)), ("deleted", json!(true))]
        }
    };
    print_record(&record, common.json)
}
