//! The commands that use a running cluster through the SDK.

mod commit;
mod connection;
mod database;
mod output;
mod ranks;
mod read;
mod token;
mod transfer;

use std::io::ErrorKind;
use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum DataCommand {
    /// Create, show, list, update, move and delete databases.
    Db(database::DatabaseArguments),
    /// Create, list, rotate and revoke tokens.
    Token(token::TokenArguments),
    /// Read keys from one snapshot. The exit code is 5 if one is absent.
    Get(read::GetArguments),
    /// List the entries of a key range.
    List(read::ListArguments),
    /// List members of a ranked set. The exit code is 5 if the given member is absent.
    Ranks(ranks::RanksArguments),
    /// Commit a bundle. The exit code is 0 if it committed, 3 if it did not, and 4 if that is unknown.
    Commit(commit::CommitArguments),
    /// Remove the values of a key range from the recorded outcomes. The exit codes are those of `commit`.
    Erase(commit::EraseArguments),
    /// Print the change feed.
    Watch(read::WatchArguments),
    /// Copy a Deno KV database, from a URL or a SQLite file, into a new database.
    Import(transfer::ImportArguments),
    /// Write a consistent backup of a database, or extend an existing backup from the change feed.
    Backup(transfer::BackupArguments),
    /// Create a database from a backup.
    Restore(transfer::RestoreArguments),
}

impl DataCommand {
    async fn execute_command(self) -> Result<ExitCode> {
        match self {
            Self::Get(arguments) => return read::run_get(arguments).await,
            Self::Ranks(arguments) => return ranks::run_ranks(arguments).await,
            Self::Commit(arguments) => return commit::run_commit(arguments).await,
            Self::Erase(arguments) => return commit::run_erase(arguments).await,
            Self::Db(arguments) => database::run_database(arguments).await?,
            Self::Token(arguments) => token::run_token(arguments).await?,
            Self::List(arguments) => read::run_list(arguments).await?,
            Self::Watch(arguments) => read::run_watch(arguments).await?,
            Self::Import(arguments) => transfer::run_import(arguments).await?,
            Self::Backup(arguments) => transfer::run_backup(arguments).await?,
            Self::Restore(arguments) => transfer::run_restore(arguments).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub fn run_data_command(command: DataCommand) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    runtime.block_on(command.execute_command()).or_else(|error| match error.downcast_ref() {
        // The reader, such as `head`, has all that it needs.
        Some(output::OutputError(cause)) if cause.kind() == ErrorKind::BrokenPipe => Ok(ExitCode::SUCCESS),
        _ => anyhow::bail!(output::escape_text(&format!("{error:#}"))),
    })
}
