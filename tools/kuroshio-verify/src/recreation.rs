//! The creation of a database under the name of one that an earlier round has deleted.

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kuroshio_checker::Call;
use kuroshio_proto::{Operation, Outcome, ReadRequest, RequestError, RequestId, UnknownReason};

use crate::recorder::{RecordedDatabase, send_operation};
use crate::run::Run;

/// What remains known of a deleted database.
pub(crate) struct DeletedDatabase {
    pub(crate) name: String,
    last_sequence: u64,
    /// Commits under UUIDv7s.
    recorded_commits: Vec<Call>,
    /// Commits under string ids.
    string_id_commits: Vec<Call>,
    incarnation: u64,
}

impl DeletedDatabase {
    /// Deletes `database`.
    pub(crate) async fn delete_database(
        run: &Run,
        database: &RecordedDatabase,
        incarnation: u64,
    ) -> Result<Self> {
        let name = database.get_name().to_owned();
        let last_sequence = database.lock_history().find_last_sequence();
        let (recorded_commits, string_id_commits): (_, Vec<_>) =
            database.sample_recorded_commits(last_sequence).into_iter().partition(has_timed_id);
        run.delete_database(&name).await?;
        Ok(Self { name, last_sequence, recorded_commits, string_id_commits, incarnation })
    }

    /// Checks the database that was just created under this name, and returns its initial sequence number.
    pub(crate) async fn check_successor(self, run: &Run) -> Result<u64> {
        let Self { ref name, last_sequence, recorded_commits, string_id_commits, incarnation } = self;
        let check_late_copy = async |commit: &Operation, incarnation| {
            let Some(call) = run.http_client.prepare_call(name, incarnation, commit) else { return Ok(()) };
            match call.send_request(commit).await? {
                Ok(response) => bail!(
                    "the recreated database {name} answered the old {commit:?} with {response:?}, expected a refusal"
                ),
                Err(RequestError::Unknown(cause)) if cause.incarnation.is_some() => {
                    run.count_event("refused delayed retries")
                }
                Err(_) => {}
            }
            Ok(())
        };
        for incarnation in [None, Some(incarnation)] {
            let checks: Vec<_> = string_id_commits
                .iter()
                .map(|commit| check_late_copy(&commit.operation, incarnation))
                .collect();
            try_join_all(checks).await?;
        }
        if let Some((commit, outcome)) = retry_commits(run, name, &recorded_commits).await?.first() {
            bail!("database {name} answered the retry of {commit:?} with {outcome:?}");
        }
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

fn has_timed_id(commit: &Call) -> bool {
    matches!(commit.operation, Operation::Commit { request_id: RequestId::Timed(_), .. })
}

/// Retries `commits` of another database on the database `name`, and returns each with its outcome. It omits the UUIDv7s
/// that are refused as expired.
pub(crate) async fn retry_commits<'a>(
    run: &Run,
    name: &str,
    commits: &'a [Call],
) -> Result<Vec<(&'a Call, Outcome)>> {
    let retry_commit = async |commit: &'a Call| {
        let retry = run.retry_until_recovered(|client| async {
            match send_operation(client.get_database(name), commit.operation.clone()).await {
                Err(RequestError::Unknown(cause))
                    if cause.reason == UnknownReason::RequestIdExpired && has_timed_id(commit) =>
                {
                    Ok(None)
                }
                result => result.map(Some),
            }
        });
        let Some(response) = retry.await? else { return anyhow::Ok(None) };
        Ok(Some((
            commit,
            response.into_outcome_reply().context("the reply to a commit has no outcome")?.outcome,
        )))
    };
    Ok(try_join_all(commits.iter().map(retry_commit)).await?.into_iter().flatten().collect())
}
