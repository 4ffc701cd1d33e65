//! The creation of a database under the name of one that an earlier round has deleted.

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use kuroshio_proto::{Operation, ReadRequest, RequestError, RequestId, UnknownReason};

use crate::http_client::DelayedRequest;
use crate::recorder::{RecordedDatabase, send_operation};
use crate::run::Run;

/// What remains known of a deleted database.
pub(crate) struct DeletedDatabase {
    pub(crate) name: String,
    last_sequence: u64,
    /// Commits under UUIDv7s.
    recorded_commits: Vec<Operation>,
    /// Retries of recorded commits under string ids, which began before the deletion.
    delayed_retries: Vec<DelayedRequest>,
}

impl DeletedDatabase {
    /// Deletes `database`.
    pub(crate) async fn delete_database(run: &Run, database: &RecordedDatabase) -> Result<Self> {
        let name = database.get_name().to_owned();
        let last_sequence = database.lock_history().find_last_sequence();
        let has_timed_id =
            |commit: &Operation| matches!(commit, Operation::Commit { request_id: RequestId::Timed(_), .. });
        let (recorded_commits, string_id_commits): (_, Vec<_>) =
            database.sample_recorded_commits(last_sequence).into_iter().partition(has_timed_id);
        let retries =
            string_id_commits.iter().map(|commit| run.http_client.start_delayed_commit(&name, commit));
        let delayed_retries = join_all(retries).await.into_iter().flatten().collect();
        run.delete_database(&name).await?;
        Ok(Self { name, last_sequence, recorded_commits, delayed_retries })
    }

    /// Checks the database that was just created under this name, and returns its initial sequence number.
    pub(crate) async fn check_successor(self, run: &Run) -> Result<u64> {
        let Self { ref name, last_sequence, recorded_commits, delayed_retries } = self;
        let statuses = join_all(delayed_retries.into_iter().map(DelayedRequest::send_body)).await;
        for status in statuses.into_iter().flatten() {
            ensure!(
                !status.is_success(),
                "the recreated database {name} executed a retry under a string id that was sent before the deletion"
            );
            run.count_event("refused delayed retries");
        }
        check_retries_are_refused(run, name, recorded_commits).await?;
        let read = run.retry_until_recovered(|client| async {
            client.get_database(name).read(ReadRequest::default()).await
        });
        let sequence = read.await?.sequence;
        ensure!(
            sequence > last_sequence,
            "the recreated database {name} starts at sequence {sequence}, expected more than {last_sequence}"
        );
        run.count_event("recreations");
        Ok(sequence)
    }
}

/// Retries `commits`, which a deleted database or the source of a restore has recorded, on the database `name`.
pub(crate) async fn check_retries_are_refused(run: &Run, name: &str, commits: Vec<Operation>) -> Result<()> {
    let check_retry = async |commit: &Operation| {
        let retry = run.retry_until_recovered(|client| async {
            use UnknownReason::{RequestIdConflict, RequestIdExpired};
            match send_operation(client.get_database(name), commit.clone()).await {
                Err(RequestError::Unknown(cause))
                    if matches!(cause.reason, RequestIdConflict | RequestIdExpired) =>
                {
                    Ok(None)
                }
                result => result.map(Some),
            }
        });
        match retry.await? {
            Some(response) => {
                bail!("database {name} answered the old {commit:?} with {response:?}, expected a refusal")
            }
            None => Ok(()),
        }
    };
    try_join_all(commits.iter().map(check_retry)).await.map(drop)
}
