//! The creation of a database under the name of one that an earlier round has deleted.

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kuroshio_checker::Call;
use kuroshio_proto::{
    Operation, OperationResult, Outcome, ReadRequest, RequestError, RequestId, Response, UnknownReason,
};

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
        check_retries(run, name, &recorded_commits, false).await?;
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

fn find_outcome(result: &OperationResult) -> Option<&Outcome> {
    match result {
        Ok(Response::Outcome(outcome) | Response::OutcomeWithRead(outcome, _)) => Some(outcome),
        _ => None,
    }
}

/// Retries `commits` of another database on the database `name`. A UUIDv7 may be refused as expired. If `name` `is_restored`
/// from that database, every other retry must return its original outcome.
pub(crate) async fn check_retries(run: &Run, name: &str, commits: &[Call], is_restored: bool) -> Result<()> {
    let check_retry = async |commit: &Call| {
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
        if let Some(result) = retry.await?.map(Ok) {
            ensure!(
                is_restored && find_outcome(&result) == find_outcome(&commit.result),
                "database {name} answered the retry of {commit:?} with {result:?}"
            );
            run.count_event("restored outcomes");
        }
        Ok(())
    };
    try_join_all(commits.iter().map(check_retry)).await.map(drop)
}
