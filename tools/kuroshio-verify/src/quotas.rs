//! The size quota and the database list, which the checker's model omits, on one small database after another.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kuroshio_client::{BundleBuilder, DatabaseDefinition, generate_request_id, key};
use kuroshio_proto::{Bundle, Operation, Outcome, RejectionReason, Response, Value};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::moves::Move;
use crate::recorder::send_operation;
use crate::run::Run;

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
const VALUE_BYTES: usize = 8 << 10;
/// The values that fit in the quota, which has half a value's size to spare for the keys.
const VALUE_COUNT: u32 = 4;

/// Checks databases until the run stops.
pub(crate) async fn run_quota_checks(run: &Run) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(run.seed);
    for (index, region) in run.regions.iter().cycle().enumerate() {
        if run.stop.run_until_cancelled(tokio::time::sleep(CHECK_INTERVAL)).await.is_none() {
            break;
        }
        let name = format!("{}-quota-{index}", run.database_prefix);
        check_database(run, &name, region, &mut random).await.with_context(|| format!("database {name}"))?;
        run.count_event("quota checks");
    }
    Ok(())
}

async fn check_database(run: &Run, name: &str, region: &str, random: &mut SmallRng) -> Result<()> {
    let mut definition = DatabaseDefinition::new(name, region);
    definition.settings.max_size_bytes = Some((VALUE_COUNT as usize * VALUE_BYTES + VALUE_BYTES / 2) as u64);
    run.create_databases(vec![definition]).await?;
    check_listing(run, name, true).await?;
    let build_write =
        |index: u32| BundleBuilder::new().set_value(key![index], Value::Bytes(vec![7; VALUE_BYTES].into()));
    for index in 0..VALUE_COUNT {
        check_commit(run, name, build_write(index), None).await?;
    }
    let planned = Move::plan_move(run, name, random);
    planned.start_move(run).await?;
    planned.wait_for_completion(run).await?;
    check_commit(run, name, build_write(VALUE_COUNT), Some(RejectionReason::QuotaExceeded)).await?;
    check_commit(run, name, BundleBuilder::new().delete_key(key![0u32]), None).await?;
    check_commit(run, name, build_write(VALUE_COUNT), None).await?;
    run.delete_database(name).await?;
    check_listing(run, name, false).await
}

async fn check_commit(
    run: &Run,
    name: &str,
    bundle: BundleBuilder,
    expected: Option<RejectionReason>,
) -> Result<()> {
    let commit = Operation::new_commit(generate_request_id(), Bundle::from(bundle));
    let response =
        run.retry_until_recovered(|client| send_operation(client.get_database(name), commit.clone())).await?;
    let reason = match response {
        Response::Outcome(Outcome::NotCommitted(rejection)) => Some(rejection.reason),
        _ => None,
    };
    ensure!(reason == expected, "the rejection reason of a bundle is {reason:?}, expected {expected:?}");
    Ok(())
}

async fn check_listing(run: &Run, name: &str, expected: bool) -> Result<()> {
    // The earlier databases with this prefix are deleted, so `name` is on the first page.
    let after = &name[..name.len() - 1];
    let (records, _) = run.retry_until_recovered(|client| client.list_databases(Some(after), 1000)).await?;
    let is_listed = records.iter().any(|record| record.name == name);
    ensure!(is_listed == expected, "is_listed is {is_listed}, expected {expected}");
    Ok(())
}
