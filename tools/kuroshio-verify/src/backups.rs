//! The backup of a database under load, and its restore to a random point of the checked history.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kuroshio_backup::{Backup, Connection, Location, Manifest, RestorePoint, Restorer};
use kuroshio_checker::{build_full_read, check_restored_outcomes, check_restored_state};
use kuroshio_client::Client;
use kuroshio_proto::Response;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::recorder::{RecordedDatabase, send_operation};
use crate::recreation::retry_commits;
use crate::run::Run;

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The default of the SDK.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

fn get_backup_directory(run: &Run, source: &RecordedDatabase) -> PathBuf {
    run.directory.join("backups").join(source.get_name())
}

fn open_location(run: &Run, source: &RecordedDatabase) -> Result<Location> {
    Location::create(&get_backup_directory(run, source).to_string_lossy())
}

/// Repeats a command after any error, as an operator would, until the recovery timeout.
async fn repeat_command<'a, T, Attempt: Future<Output = Result<T>>>(
    run: &'a Run,
    attempt: impl Fn(&'a Client, usize) -> Attempt,
) -> Result<T> {
    let (start_time, mut attempt_index) = (Instant::now(), 0);
    loop {
        let client = run.clients.choose(&mut rand::rng()).expect("a cluster has a region");
        match attempt(client, attempt_index).await {
            Err(_) if !run.has_recovery_timed_out(start_time) => tokio::time::sleep(RETRY_DELAY).await,
            result => {
                return result.with_context(|| format!("no success within {:?}", run.get_recovery_timeout()));
            }
        }
        attempt_index += 1;
    }
}

/// Creates or extends the backup of `source`, which must then hold every number that an answer has shown.
pub(crate) async fn back_up_database(run: &Run, source: &RecordedDatabase) -> Result<Manifest> {
    let (name, shown_sequence) = (source.get_name(), source.lock_history().find_last_sequence());
    let backup = repeat_command(run, |client, _| async move {
        let connection = Connection::from_client(client.clone(), name, REQUEST_TIMEOUT);
        Backup::create_or_extend(connection, open_location(run, source)?, false).await
    });
    let manifest =
        backup.await.with_context(|| format!("cannot back up database {name}"))?.get_manifest().clone();
    let last_sequence = manifest.require_chain(name, None)?.last_point.sequence;
    ensure!(
        last_sequence >= shown_sequence,
        "the backup of {name} ends at sequence {last_sequence}, expected at least {shown_sequence}"
    );
    Ok(manifest)
}

/// Extends the backup of `source`, whose history has passed, restores it, and compares the result with that history.
pub(crate) async fn check_restore(run: &Run, source: &RecordedDatabase) -> Result<()> {
    let manifest = &back_up_database(run, source).await?;
    let chain = manifest.require_chain(source.get_name(), None)?;
    let last_sequence = source.lock_history().find_last_sequence();
    let sequence = rand::rng().random_range(chain.first_point.sequence..=last_sequence);
    // Each attempt has its own name, so that a delayed deletion cannot remove a later attempt's database.
    let restore = repeat_command(run, |client, attempt_index| async move {
        let name = format!("{}-restored-{attempt_index}", source.get_name());
        let (location, target) = (open_location(run, source)?, Some(RestorePoint::Sequence(sequence)));
        let connection = Connection::from_client(client.clone(), &name, REQUEST_TIMEOUT);
        let restorer = Restorer::new(&connection, &location, manifest, target, None);
        match restorer.restore_database(chain, chain.build_definition(&name, target)).await {
            Ok(_) => Ok(name),
            Err(error) => run.delete_database(&name).await.and(Err(error)),
        }
    });
    let name = &restore.await.with_context(|| format!("cannot restore database {}", source.get_name()))?;
    let commits = source.sample_recorded_commits(sequence);
    let retries = retry_commits(run, name, &commits).await?;
    tokio::task::block_in_place(|| check_restored_outcomes(&source.lock_history(), sequence, &retries))
        .with_context(|| format!("database {name}"))?;
    retries.iter().for_each(|_| run.count_event("restored outcomes"));
    let read =
        run.retry_until_recovered(|client| send_operation(client.get_database(name), build_full_read()));
    let Response::Read(state) = read.await? else { unreachable!("the SDK checks the type of a reply") };
    check_restored_state(&source.lock_history(), sequence, &state)
        .with_context(|| format!("database {name}"))?;
    run.count_event("restores");
    std::fs::remove_dir_all(get_backup_directory(run, source))?;
    run.delete_database(name).await
}
