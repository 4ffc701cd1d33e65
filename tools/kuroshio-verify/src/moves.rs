//! Online moves of databases under load. A move must be invisible in the history, and must end.

use std::time::Duration;

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use kuroshio_client::{DatabaseDescription, Survive};
use kuroshio_proto::{RequestError, Unknown, UnknownReason};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::run::Run;

/// A move of one database.
pub(crate) struct Move {
    pub(crate) database: String,
    home_region: String,
    survive: Survive,
}

/// Maps the error for a database that its round has deleted to `None`.
pub(crate) fn allow_deleted<T>(result: Result<T, RequestError>) -> Result<Option<T>, RequestError> {
    match result {
        Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Describes `database` once its shard's leader answers, which confirms the number of moves that have begun under the name.
pub(crate) async fn fetch_description(run: &Run, database: &str) -> Result<DatabaseDescription> {
    let description = run.retry_until_recovered(|client| async {
        let description = client.describe_database(database).await?;
        let build_error = || Unknown::new(UnknownReason::Unavailable, "no leader answers").into();
        description.sequence.map(|_| description).ok_or_else(build_error)
    });
    description.await.with_context(|| format!("cannot describe database {database}"))
}

impl Move {
    pub(crate) fn plan_move(run: &Run, database: &str, random: &mut impl Rng) -> Self {
        let database = database.to_owned();
        let home_region = run.regions.choose(random).expect("a cluster has a region").clone();
        let survives_region = run.can_survive_region() && random.random_ratio(1, 4);
        Self { database, home_region, survive: if survives_region { Survive::Region } else { Survive::Zone } }
    }

    pub(crate) async fn start_move(&self, run: &Run) -> Result<()> {
        let Self { database, home_region, survive } = self;
        let start = run.retry_until_recovered(|client| async {
            match allow_deleted(client.move_database(database, home_region, Some(*survive)).await) {
                // The placement controller is moving the database, or its round is deleting it.
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict => {
                    tokio::time::sleep(Duration::from_millis(200)).await;
                    Err(Unknown { reason: UnknownReason::Unavailable, ..cause }.into())
                }
                result => result.map(drop),
            }
        });
        start.await.with_context(|| format!("cannot move database {database} to {home_region}"))
    }

    /// Also succeeds if the move was aborted, or the database was deleted first.
    pub(crate) async fn wait_for_completion(&self, run: &Run) -> Result<()> {
        let Self { database, home_region, survive } = self;
        let (start_time, timeout) = (Instant::now(), run.get_recovery_timeout());
        let description = loop {
            let wait = run.retry_until_recovered(|client| async {
                allow_deleted(client.wait_for_move(database).await)
            });
            if let Ok(result) = tokio::time::timeout(timeout, wait).await {
                break result?;
            }
            ensure!(
                !run.has_recovery_timed_out(start_time),
                "the move of {database} to {home_region} did not end within {timeout:?}"
            );
        };
        if description
            .is_some_and(|moved| (&moved.record.home_region, &moved.record.survive) == (home_region, survive))
        {
            run.count_event("completed moves");
        }
        Ok(())
    }
}
