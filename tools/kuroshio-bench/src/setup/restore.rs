//! Returns the databases of a dataset to their preloaded state, in time that grows with the keys that the last run wrote.
//!
//! A run's transactions are a pure function of its [`RunDescription`], which the dataset stores before the run starts. So
//! this needs nothing from the run itself, which may have been killed.

use anyhow::{Context, Result};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_proto::limits::MAX_MUTATION_COUNT;
use kuroshio_proto::{Key, KeyPart, KeyRange, Member, Mutation, key};
use rayon::prelude::*;

use super::row_writer::write_ranges;
use super::rows::SortedRows;
use super::{CONCURRENT_DATABASE_COUNT, RunDescription, commit_mutations, read_last_entries};
use crate::assignment::Assignment;
use crate::keys::{BOARD_PREFIX, CLAIM_PREFIX, KeySpace};
use crate::load::schedule::Arrivals;
use crate::plan::{DatabaseIndex, Plan, WrittenKeys};
use crate::progress::start_progress;
use crate::run::RunContext;
use crate::workload::MutationStep;

/// Reverts the changes of `run` to the sorted `databases`. Returns the bytes that it wrote.
pub async fn restore_databases(
    context: &RunContext,
    run: &RunDescription,
    databases: &[DatabaseIndex],
    window_bytes: u64,
) -> Result<u64> {
    // The names of the databases come from `context`.
    let plan = &Plan::new(run.workload.clone(), context.plan.topology.clone(), &run.run_id, Some(""))?;
    let mut ranges = Vec::new();
    for (database, mut written) in tokio::task::block_in_place(|| list_written_keys(plan, run, databases))? {
        let tenant = plan.get_tenant(database);
        written.compact_lists();
        for range in std::mem::take(&mut written.ranges) {
            written.keys.extend(tenant.list_preloaded_keys(database, range.start.get_space(), &range));
        }
        written.compact_lists();
        ranges.extend(SortedRows::from_keys(tenant, database, written.keys).split_ranges());
    }
    let written_bytes = write_ranges("restoring", context, ranges, window_bytes).await?;

    let clearings = stream::iter(databases).map(async |&database| {
        let delete_key = |key| Some(Mutation::Delete { key });
        if plan.get_tenant(database).has_mutation(|step| matches!(step, MutationStep::Push)) {
            clear_prefix(context, database, KeySpace::Queue.get_prefix(), delete_key).await?;
            clear_prefix(context, database, &CLAIM_PREFIX, delete_key).await?;
        }
        if plan.get_tenant(database).has_mutation(|step| matches!(step, MutationStep::Score { .. })) {
            clear_prefix(context, database, &BOARD_PREFIX.append_bytes(&key!["$member"]), remove_member)
                .await?;
        }
        anyhow::Ok(())
    });
    clearings.buffer_unordered(CONCURRENT_DATABASE_COUNT).try_collect::<()>().await?;
    Ok(written_bytes)
}

fn list_written_keys(
    plan: &Plan,
    run: &RunDescription,
    databases: &[DatabaseIndex],
) -> Result<HashMap<DatabaseIndex, WrittenKeys>> {
    let mut shares = Vec::new();
    for worker in 0..run.workers.len() {
        shares.extend(Assignment::new(plan, &run.workers, worker)?.generators);
    }
    let progress = start_progress("listing written keys", shares.len() as u64);
    let mut is_listed = vec![false; plan.list_databases().len()];
    databases.iter().for_each(|&database| is_listed[database as usize] = true);
    let lists = shares.par_iter().map(|share| {
        let mut lists: HashMap<_, WrittenKeys> = HashMap::default();
        for arrival in
            Arrivals::new(plan, share).filter(|arrival| is_listed[arrival.target.database as usize])
        {
            let database = arrival.target.database;
            lists
                .entry(database)
                .or_default()
                .add_transaction(&plan.get_tenant(database).derive_transaction(database, arrival.id));
        }
        progress.inc(1);
        lists
    });
    Ok(lists.reduce(HashMap::default, |mut left, right| {
        right.into_iter().for_each(|(database, keys)| left.entry(database).or_default().merge_from(keys));
        left
    }))
}

fn remove_member(key: Key) -> Option<Mutation> {
    let KeyPart::Number(index) = key.decode_parts().ok()?.pop()? else { return None };
    Some(Mutation::RemoveScore { prefix: BOARD_PREFIX.clone(), member: Member::new(index as u32) })
}

/// Removes every key under `prefix`. A purge would still remove rows after the base sequence is read, which the model does not expect.
async fn clear_prefix(
    context: &RunContext,
    database: DatabaseIndex,
    prefix: &Key,
    build_removal: impl Fn(Key) -> Option<Mutation>,
) -> Result<()> {
    let mut range = KeyRange::from_prefix(prefix);
    loop {
        let entries = read_last_entries(context, database, range.clone(), MAX_MUTATION_COUNT as u32).await?;
        let Some(lowest_entry) = entries.last() else { return Ok(()) };
        range.end = lowest_entry.key.clone();
        let mutations = entries.into_iter().map(|entry| build_removal(entry.key)).collect::<Option<_>>();
        let name = context.plan.get_database_name(database);
        commit_mutations(
            context,
            database,
            mutations.with_context(|| format!("{name} has a foreign key under {prefix:?}"))?,
        )
        .await?;
    }
}
