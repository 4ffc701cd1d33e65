//! Finds a write's type or quota error before its response headers are sent, after which the protocol has no field for a cause.
//!
//! A check that crosses regions would double the latency of the write, so it runs only after a rejection of that database.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::OptionFuture;
use kuroshio_catalog::{AuthorizedDatabase, Survive};
use kuroshio_proto::limits::ROW_OVERHEAD_BYTES;
use kuroshio_proto::{
    Check, Consistency, DatabaseId, Entry, InvalidRequest, Key, Mutation, Operation, ReadRequest,
    ReadResponse, Response, Value,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::bundle::KvWrite;
use crate::service::{Service, Session};

/// The time for which the quota of a database with `AMPLE_FREE_BYTES` is not checked again.
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// More than a database grows in that time.
const AMPLE_FREE_BYTES: u64 = 256 << 20;
/// The table of hints starts again at this size.
const MAX_DATABASE_COUNT: usize = 10_000;
/// The key part that `SetVersionstamped` appends: 20 digits, a type code and a terminator.
const VERSIONSTAMP_PART_BYTES: usize = 22;

#[derive(Clone, Copy, PartialEq)]
enum Hint {
    /// The database had ample free space at this time and revision.
    AmpleSpace(Instant, u64),
    /// A write was rejected after its headers, and no check has passed since.
    Rejection,
}

/// Decides which writes are checked.
#[derive(Default)]
pub(crate) struct RejectionHints(Mutex<HashMap<DatabaseId, Hint>>);

impl RejectionHints {
    pub fn record_rejection(&self, database: &AuthorizedDatabase) {
        self.set_hint(database, Hint::Rejection);
    }

    fn set_hint(&self, database: &AuthorizedDatabase, hint: Hint) {
        let mut hints = self.0.lock();
        if hints.len() >= MAX_DATABASE_COUNT {
            hints.clear();
        }
        hints.insert(database.route.route.database, hint);
    }
}

/// Returns the error that `write` has at a strong read at which its checks pass. It returns `None` if a read fails.
pub async fn find_rejection(
    service: &Service,
    session: &Session,
    name: &str,
    database: &AuthorizedDatabase,
    write: &KvWrite,
) -> Option<InvalidRequest> {
    let (hints, route) = (&service.rejection_hints.0, database.route.route);
    let hint = hints.lock().get(&route.database).copied();
    let has_rejection = hint == Some(Hint::Rejection);
    if !has_rejection && route.shard.get_region() != service.catalog.get_own_region() {
        return None;
    }
    let spans_regions =
        service.catalog.get_cached_database(name).is_some_and(|record| record.survive == Survive::Region);
    let has_ample_space = matches!(hint, Some(Hint::AmpleSpace(time, revision))
        if time.elapsed() < QUOTA_CHECK_INTERVAL && revision == database.min_revision);
    let free_bytes = match has_rejection || !(spans_regions || has_ample_space) {
        true => fetch_free_bytes(service, database).await.map(|(free_bytes, _)| free_bytes),
        false => None,
    };
    // With replicas in several regions, a strong read also crosses the WAN, so it only confirms an error.
    let consistency = if spans_regions { Consistency::Eventual } else { Consistency::Strong };
    let error = evaluate_write(service, session, database, write, free_bytes, consistency).await;
    if has_rejection && error.is_some() {
        service.rejection_hints.record_rejection(database);
    } else if has_rejection {
        hints.lock().remove(&route.database);
    }
    error
}

/// Returns the size by which `database` may grow, and the sequence number of that state. It is unknown during a purge, whose
/// rows count although no read shows them.
async fn fetch_free_bytes(service: &Service, database: &AuthorizedDatabase) -> Option<(u64, u64)> {
    let result =
        service.cluster.call_operation(database.route, &Operation::Describe, service.request_timeout).await;
    let Ok(Response::Database(status)) = result else { return None };
    let free_bytes = status.settings.max_size_bytes.saturating_sub(status.size_bytes);
    if free_bytes > AMPLE_FREE_BYTES {
        service.rejection_hints.set_hint(database, Hint::AmpleSpace(Instant::now(), database.min_revision));
    }
    (status.purge_count == 0).then_some((free_bytes, status.sequence))
}

async fn evaluate_write(
    service: &Service,
    session: &Session,
    database: &AuthorizedDatabase,
    write: &KvWrite,
    free_bytes: Option<u64>,
    consistency: Consistency,
) -> Option<InvalidRequest> {
    // The stored values matter to the quota only if the write would exceed it without them.
    let free_bytes =
        free_bytes.filter(|&free_bytes| measure_growth(&write.bundle.mutations, &[]) > free_bytes);
    let written_keys = write.bundle.mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Counter { key, .. } => Some(key),
        Mutation::Set { key, .. } | Mutation::Delete { key } if free_bytes.is_some() => Some(key),
        _ => None,
    });
    let keys: Vec<Key> = write.v8_sums.keys.iter().chain(written_keys).cloned().collect();
    if keys.is_empty() && free_bytes.is_none() {
        return None;
    }
    let read_keys = |keys, consistency| async move {
        let (read, mut reservation) = (
            ReadRequest { keys, consistency, ..ReadRequest::default() },
            service.create_reservation(session),
        );
        service.read_entries(session, database, read, &mut reservation).await.ok()
    };
    // The checked keys, whose values can be large, are read only after an error.
    check_entries(write, &read_keys(keys.clone(), consistency).await?.entries, free_bytes).err()?;
    let checks = write.bundle.checks.iter().map(|check| match check {
        Check::Versionstamp { key, expected } => Some((key.clone(), *expected)),
        _ => None,
    });
    let (checked_keys, expected_versionstamps): (Vec<_>, Vec<_>) = checks.collect::<Option<_>>()?;
    // The free space counts only if it is that of the state that the read saw. Concurrent requests most often see one state.
    let (read, free_space) = tokio::join!(
        read_keys([&keys[..], &checked_keys].concat(), Consistency::Strong),
        OptionFuture::from(free_bytes.map(|_| fetch_free_bytes(service, database)))
    );
    let ReadResponse { entries, sequence, .. } = read?;
    let free_bytes = free_space
        .flatten()
        .filter(|&(_, size_sequence)| size_sequence == sequence)
        .map(|(free_bytes, _)| free_bytes);
    let versionstamps = entries[keys.len()..].iter().map(|entry| Some(entry.as_ref()?.versionstamp));
    check_entries(write, &entries, free_bytes).err().filter(|_| versionstamps.eq(expected_versionstamps))
}

/// Evaluates the types in `write` on `entries`, which begin with those of its V8 sums. With `free_bytes`, they include all
/// of its keys, and it checks the quota.
fn check_entries(
    write: &KvWrite,
    entries: &[Option<Entry>],
    free_bytes: Option<u64>,
) -> Result<(), InvalidRequest> {
    let mutations = write.v8_sums.build_mutations(&write.bundle, &entries[..write.v8_sums.keys.len()])?;
    let mut values: BTreeMap<_, _> =
        entries.iter().flatten().map(|entry| (&entry.key, &entry.value)).collect();
    for (index, mutation) in mutations.iter().enumerate() {
        match mutation {
            Mutation::Set { key, value, .. } => _ = values.insert(key, value),
            Mutation::Delete { key } => _ = values.remove(key),
            Mutation::Counter { key, .. } if !matches!(values.get(key), None | Some(Value::Int(_))) => {
                return Err(InvalidRequest::new(format!(
                    "the reason is \"type_mismatch\" at mutations[{index}], expected a stored KvU64"
                )));
            }
            _ => {}
        }
    }
    match free_bytes.map(|free_bytes| (measure_growth(&mutations, entries), free_bytes)) {
        Some((growth_bytes, free_bytes)) if growth_bytes > free_bytes => Err(InvalidRequest::new(format!(
            "the reason is \"quota_exceeded\": it adds {growth_bytes} bytes, and max_size_bytes leaves {free_bytes}"
        ))),
        _ => Ok(()),
    }
}

/// Returns the size that `mutations` add to a database that has only `entries` under their keys.
fn measure_growth(mutations: &[Mutation], entries: &[Option<Entry>]) -> u64 {
    let measure_row = |key: &Key, value: &Value| ROW_OVERHEAD_BYTES + key.len() + value.get_size_bytes();
    let mut row_sizes: BTreeMap<_, _> = entries
        .iter()
        .flatten()
        .map(|entry| ((&entry.key, false), measure_row(&entry.key, &entry.value)))
        .collect();
    let initial_bytes: usize = row_sizes.values().sum();
    for mutation in mutations {
        match mutation {
            Mutation::Set { key, value, .. } => row_sizes.insert((key, false), measure_row(key, value)),
            Mutation::Counter { key, .. } => row_sizes.insert((key, false), measure_row(key, &Value::Int(0))),
            Mutation::Delete { key } => row_sizes.remove(&(key, false)),
            Mutation::SetVersionstamped { prefix, value, .. } => {
                row_sizes.insert((prefix, true), measure_row(prefix, value) + VERSIONSTAMP_PART_BYTES)
            }
            _ => None,
        };
    }
    row_sizes.values().sum::<usize>().saturating_sub(initial_bytes) as u64
}
