//! Finds a write's type error before its response headers are sent, after which the protocol has no field for a cause.

use std::collections::BTreeMap;

use kuroshio_catalog::{AuthorizedDatabase, Survive};
use kuroshio_proto::{Check, Consistency, Entry, InvalidRequest, Key, Mutation, ReadRequest, Value};
use kuroshio_service::{Service, Session};

use super::bundle::KvWrite;

/// Returns the error that `write` has at a strong read at which its checks pass. It returns `None` if a read fails, and
/// for a database of another region, where the read would double the latency of the write.
pub async fn find_type_error(
    service: &Service,
    session: &Session,
    name: &str,
    database: &AuthorizedDatabase,
    write: &KvWrite,
) -> Option<InvalidRequest> {
    let counter_keys = write.bundle.mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Counter { key, .. } => Some(key),
        _ => None,
    });
    let keys: Vec<Key> = write.v8_sums.keys.iter().chain(counter_keys).cloned().collect();
    if keys.is_empty() || database.route.route.shard.get_region() != service.catalog.get_own_region() {
        return None;
    }
    let read_entries = |keys, consistency| async move {
        let (read, mut reservation) = (
            ReadRequest { keys, consistency, ..ReadRequest::default() },
            service.create_reservation(session),
        );
        Some(service.read_entries(session, database, read, &mut reservation).await.ok()?.entries)
    };
    // With replicas in several regions, a strong read also crosses the WAN, so it only confirms an error.
    let consistency = match service.catalog.get_cached_database(name) {
        Some(record) if record.survive == Survive::Region => Consistency::Eventual,
        _ => Consistency::Strong,
    };
    // The checked keys, whose values can be large, are read only after an error.
    check_types(write, &read_entries(keys.clone(), consistency).await?).err()?;
    let checks = write.bundle.checks.iter().map(|check| match check {
        Check::Versionstamp { key, expected } => Some((key.clone(), *expected)),
        _ => None,
    });
    let (checked_keys, expected_versionstamps): (Vec<_>, Vec<_>) = checks.collect::<Option<_>>()?;
    let entries = read_entries([&keys[..], &checked_keys].concat(), Consistency::Strong).await?;
    let versionstamps = entries[keys.len()..].iter().map(|entry| Some(entry.as_ref()?.versionstamp));
    check_types(write, &entries).err().filter(|_| versionstamps.eq(expected_versionstamps))
}

/// Evaluates the types in `write` on `entries`, which begin with those of its V8 sums.
fn check_types(write: &KvWrite, entries: &[Option<Entry>]) -> Result<(), InvalidRequest> {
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
    Ok(())
}
