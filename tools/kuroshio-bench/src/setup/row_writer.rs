//! Writes [`RowRange`]s through ordinary commits.
//!
//! A range has one group of bundles in flight, and its groups are written in key order. So its last stored key tells where an
//! interrupted load resumes, and a slow shard gets no growing backlog, in which the oldest bundles would time out.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::DecimalBytes;
use kuroshio_proto::Mutation;

use super::rows::{RowRange, SortedRows};
use super::{CONCURRENT_DATABASE_COUNT, commit_mutations, read_last_entries};
use crate::assignment::Assignment;
use crate::keys::KeyCode;
use crate::progress::start_progress;
use crate::run::RunContext;

const GROUP_BATCH_COUNT: u64 = 4;
/// The least share of the window that a group takes, which bounds the number of small ones.
const MIN_GROUP_BYTES: u64 = 16 << 10;
const RATE_INTERVAL: Duration = Duration::from_secs(5);

/// Writes this worker's ranges of preloaded rows, with at most `window_bytes` in flight. Returns the bytes that it wrote.
pub async fn preload_databases(
    context: &RunContext,
    assignment: &Assignment,
    window_bytes: u64,
    is_resumed: bool,
) -> Result<u64> {
    let plan = &context.plan;
    let mut ranges = Vec::new();
    for database in plan.list_databases() {
        let database_ranges =
            SortedRows::from_layout(plan.get_tenant(database), database).split_ranges().enumerate();
        let own_ranges = database_ranges
            .filter(|&(index, _)| assignment.get_loader(plan, database, index) == assignment.worker);
        ranges.extend(own_ranges.map(|(_, range)| range));
    }
    if is_resumed {
        let progress = start_progress("finding loaded rows", ranges.len() as u64);
        let remainders = stream::iter(ranges).map(|range| skip_written_groups(context, range));
        ranges =
            remainders.buffered(CONCURRENT_DATABASE_COUNT).inspect(|_| progress.inc(1)).try_collect().await?;
    }
    write_ranges("preloading", context, ranges, window_bytes).await
}

/// Removes the groups before the one that holds the last stored key of `range`. That one may be incomplete.
async fn skip_written_groups(context: &RunContext, mut range: RowRange) -> Result<RowRange> {
    let database = range.rows.database;
    if let Some(entry) = read_last_entries(context, database, range.get_key_range(), 1).await?.pop() {
        let name = context.plan.get_database_name(database);
        let last_key = KeyCode::decode_key(&entry.key)
            .with_context(|| format!("{name} has the foreign key {:?}", entry.key))?;
        let group_starts = range.batches.clone().step_by(GROUP_BATCH_COUNT as usize);
        let started_groups = group_starts.take_while(|&batch| range.rows.get_first_key(batch) <= last_key);
        range.batches.start = started_groups.last().unwrap_or(range.batches.start);
    }
    Ok(range)
}

/// Gives every key of `ranges` its preloaded value, or deletes it if it has none. Returns the bytes that it wrote.
///
/// The range with the most remaining bytes goes first, so that no large database is left to load alone at the end.
pub(super) async fn write_ranges(
    stage: &'static str,
    context: &RunContext,
    mut ranges: Vec<RowRange>,
    window_bytes: u64,
) -> Result<u64> {
    let estimate_bytes =
        |range: &RowRange| range.estimate_bytes(context.plan.get_tenant(range.rows.database));
    let total_bytes = ranges.iter().map(estimate_bytes).sum();
    let progress = start_progress(stage, total_bytes);
    let mut idle_ranges = BinaryHeap::from_iter(
        ranges.iter().enumerate().map(|(index, range)| (estimate_bytes(range), Reverse(index))),
    );
    let mut writes = FuturesUnordered::new();
    let (mut in_flight_bytes, mut interval_start, mut interval_bytes) = (0, Instant::now(), 0);
    loop {
        while in_flight_bytes < window_bytes
            && let Some((_, Reverse(index))) = idle_ranges.pop()
        {
            let RowRange { rows, batches } = &mut ranges[index];
            let group = RowRange {
                rows: rows.clone(),
                batches: batches.start..batches.end.min(batches.start + GROUP_BATCH_COUNT),
            };
            batches.start = group.batches.end;
            let group_bytes = estimate_bytes(&group);
            in_flight_bytes += group_bytes.max(MIN_GROUP_BYTES);
            writes.push(async move { write_group(context, group).await.map(|()| (index, group_bytes)) });
        }
        let Some((index, group_bytes)) = writes.try_next().await? else { return Ok(total_bytes) };
        in_flight_bytes -= group_bytes.max(MIN_GROUP_BYTES);
        if !ranges[index].batches.is_empty() {
            idle_ranges.push((estimate_bytes(&ranges[index]), Reverse(index)));
        }
        progress.inc(group_bytes);
        interval_bytes += group_bytes;
        if interval_start.elapsed() >= RATE_INTERVAL {
            let rate = (interval_bytes as f64 / interval_start.elapsed().as_secs_f64()) as u64;
            let [written, total, rate] = [progress.position(), total_bytes, rate].map(DecimalBytes);
            progress.set_message(format!("{written} of {total}, {rate}/s"));
            (interval_start, interval_bytes) = (Instant::now(), 0);
        }
    }
}

async fn write_group(context: &RunContext, group: RowRange) -> Result<()> {
    let commits = group.batches.map(async |batch| {
        let (context, rows) = (context.clone(), group.rows.clone());
        // Tasks generate the values on all threads of the runtime.
        let task = tokio::spawn(async move {
            let tenant = context.plan.get_tenant(rows.database);
            let mutations =
                rows.list_keys(batch).map(|key| match tenant.get_preloaded_value(rows.database, key) {
                    Some(value) => Mutation::Set {
                        key: key.encode_key(),
                        value: tenant.derive_value(value),
                        expiry: None,
                    },
                    None => Mutation::Delete { key: key.encode_key() },
                });
            commit_mutations(&context, rows.database, mutations.collect()).await.map(drop)
        });
        task.await?
    });
    try_join_all(commits).await.map(drop)
}
