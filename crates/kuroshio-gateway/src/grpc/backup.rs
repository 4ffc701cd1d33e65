//! The calls that only `kuroshio backup` and `kuroshio restore` make.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{FutureExt, try_join_all};
use futures::stream::{self, Stream, StreamExt};
use kuroshio_catalog::{
    Access, Catalog, DatabaseDeletion, DatabaseIdentity, DatabaseRecord, DatabaseScope, ExportedToken, Grant,
    Incarnation, Rebinding, group_by_shard, validate_database_name,
};
use kuroshio_grpc::{convert_to_status, v1};
use kuroshio_proto::transfer::{DeletionChecksums, MAX_TOKEN_PAGE_LENGTH, Partition};
use kuroshio_proto::{BackupPass, DatabaseHead, DatabaseSettings, InvalidRequest, RequestError};
use kuroshio_service::{Service, Session, convert_result};
use prost::Message;
use tonic::Status;

use super::admin::{build_instance_id, convert_record};
use super::reply_body::encode_message;

/// The memory of one listed database until its page is built.
const LISTED_DATABASE_BYTES: usize = 32;
/// The memory of one exported token, besides its record.
const EXPORTED_TOKEN_BYTES: usize = 192;
/// The pause after each page, in which the event loop serves other requests.
const PAGE_INTERVAL: Duration = Duration::from_millis(1);
const GROUPS_PER_SHARD: usize = 4;
const MAX_CONCURRENT_GROUP_COUNT: usize = 1024;

type Records = Vec<Arc<DatabaseRecord>>;

/// Returns the databases and tombstones of `partition` whose names `grant` may read.
fn select_records(catalog: &Catalog, grant: &Grant, partition: Partition) -> Records {
    let mut records = Vec::new();
    let mut add_record = |record: &Arc<DatabaseRecord>| {
        if partition.contains_name(&record.name) && grant.permits_access(&record.name, Access::Read) {
            records.push(record.clone());
        }
    };
    let is_prefix = |scope: &DatabaseScope| matches!(scope, DatabaseScope::Prefix(_));
    match grant {
        Grant::Scoped(token) if !token.definition.scopes.iter().any(is_prefix) => {
            let names: std::collections::BTreeSet<_> =
                token.definition.scopes.iter().map(DatabaseScope::get_first_name).collect();
            names
                .iter()
                .filter_map(|name| catalog.get_cached_record(name))
                .for_each(|record| add_record(&record));
        }
        _ => catalog.visit_databases(add_record),
    }
    records
}

/// Returns those of `records` with a deletion that `grant` reaches, and that `known_deletions` may lack.
fn select_deletions(
    records: &[Arc<DatabaseRecord>],
    grant: &Grant,
    known_deletions: Option<DeletionChecksums>,
) -> Records {
    let Some(mut difference) = known_deletions else { return Vec::new() };
    let deletions = records.iter().filter_map(|record| {
        let incarnation = record.get_deleted_incarnation()?;
        grant.authorize_incarnation(&record.name, incarnation).is_ok().then_some((record, incarnation))
    });
    deletions
        .clone()
        .for_each(|(record, Incarnation(number))| difference.toggle_deletion(&record.name, number));
    deletions
        .map(|(record, _)| record)
        .filter(|record| difference.may_contain_name(&record.name))
        .cloned()
        .collect()
}

/// Returns the groups of the databases and of the deletions for a listing of `name`.
async fn select_named_groups(
    service: &Service,
    session: &Session,
    name: &str,
    known_deletions: Option<DeletionChecksums>,
) -> Result<[Vec<Records>; 2], RequestError> {
    let resolve_record = async {
        service.resolve_database(session, name, Access::Read).await?;
        let record = service.catalog.resolve_database_as(&session.grant, name).await?;
        session.grant.authorize_incarnation(name, record.get_incarnation())?;
        Ok(vec![record])
    };
    let result = resolve_record.await;
    let deletions =
        select_deletions(service.catalog.get_cached_record(name).as_slice(), &session.grant, known_deletions);
    let records = match result {
        Err(RequestError::Unknown(cause)) if !cause.reason.is_retryable() && !deletions.is_empty() => {
            Vec::new()
        }
        result => result?,
    };
    Ok([records, deletions].map(group_by_shard))
}

/// A skipped incarnation follows the deleted one as a database that has served no client, so that the backup's checksums have it.
fn convert_deletion(record: &DatabaseRecord, deletion: DatabaseDeletion) -> Vec<v1::DatabaseDeletion> {
    let DatabaseDeletion {
        creation_time_ms,
        deletion_time_ms,
        recreation_time_ms,
        last_sequence,
        earlier_incarnation,
        incomplete_count,
    } = deletion;
    let listed = v1::DatabaseDeletion {
        name: record.name.clone(),
        incarnation: record.get_deleted_incarnation().unwrap_or_default().0,
        creation_time_ms,
        deletion_time_ms,
        recreation_time_ms,
        last_sequence,
        is_incomplete: incomplete_count > 0 || record.is_deleted_load(),
        incomplete_count,
    };
    let Some(Incarnation(incarnation)) = earlier_incarnation else { return vec![listed] };
    vec![
        v1::DatabaseDeletion { incarnation, ..listed.clone() },
        v1::DatabaseDeletion { last_sequence: None, is_incomplete: true, ..listed },
    ]
}

fn convert_head(
    catalog: &Catalog,
    cluster_id: &str,
    record: &DatabaseRecord,
    head: Option<DatabaseHead>,
) -> v1::DatabaseHead {
    // The shard may have opened the database already, so a backup must wait for it like for one without a leader.
    if record.is_ending_load() {
        let settings = DatabaseSettings { load_id: None, ..record.settings.clone() };
        return convert_head(catalog, cluster_id, &DatabaseRecord { settings, ..record.clone() }, None);
    }
    v1::DatabaseHead {
        definition: Some(convert_record(catalog, record)),
        instance_id: build_instance_id(cluster_id, record.get_incarnation()),
        revision: record.revision,
        move_count: record.move_count,
        is_moving: record.move_target.is_some(),
        position: head.map(|head| head.position.to_string()),
        min_next_time_ms: head.map_or(0, |head| head.min_next_time_ms),
        creation_time_ms: head.map_or(0, |head| head.creation_time_ms),
        is_closed: false,
        unique_id: head.and_then(|head| record.find_unique_id(head.creation_time_ms)).map_or(0, |id| id.0),
    }
}

/// Returns the checksum of the tokens, and their pages unless it is `known_checksum`.
fn export_tokens(catalog: &Catalog, known_checksum: u64) -> (u64, Vec<v1::HeadPage>) {
    let (mut tokens, mut hasher) = (catalog.export_tokens(), DefaultHasher::new());
    tokens.hash(&mut hasher);
    if hasher.finish() == known_checksum {
        tokens.clear();
    }
    let convert_token = |ExportedToken { id, record, issued_at_ms, database_names }| v1::ExportedToken {
        id,
        record,
        issued_at_ms,
        database_names,
    };
    let build_page = |tokens: &[ExportedToken]| v1::HeadPage {
        tokens: tokens.iter().cloned().map(convert_token).collect(),
        ..v1::HeadPage::default()
    };
    (hasher.finish(), tokens.chunks(MAX_TOKEN_PAGE_LENGTH).map(build_page).collect())
}

/// Returns the encoded pages of a `ListHeads`.
pub async fn list_heads(
    service: Arc<Service>,
    cluster_id: Arc<str>,
    session: Session,
    request: v1::ListHeadsRequest,
) -> Result<impl Stream<Item = Result<Bytes, Status>>, RequestError> {
    let partition = Partition::new(request.partition_number, request.partition_count)?;
    request.name.as_ref().map(|name| session.authorize_access(name, Access::Read)).transpose()?;
    let known_deletions = Some(&request.deletion_checksums[..]).filter(|checksums| !checksums.is_empty());
    let known_deletions = known_deletions.map(DeletionChecksums::from_bytes).transpose()?;
    let catalog_time_ms = service.catalog.synchronize_copy().await;
    let mut reservation = service.create_reservation(&session);
    let known_deletions = known_deletions.filter(|_| catalog_time_ms.is_some());
    let has_deletions = known_deletions.is_some();
    let [head_groups, deletion_groups] = if let Some(name) = &request.name {
        select_named_groups(&service, &session, name, known_deletions).await?
    } else {
        reservation.add_bytes(service.catalog.count_database_names() * LISTED_DATABASE_BYTES)?;
        let (catalog, grant) = (service.catalog.clone(), session.grant.clone());
        let select_groups = move || {
            let mut records = select_records(&catalog, &grant, partition);
            let deletions = select_deletions(&records, &grant, known_deletions);
            records.retain(|record| {
                record.state.is_visible()
                    && grant.authorize_incarnation(&record.name, record.get_incarnation()).is_ok()
            });
            [records, deletions].map(group_by_shard)
        };
        convert_result(reservation.get_size_bytes(), select_groups).await
    };
    let pass = request.pass.map(|v1::BackupPass { backup_id, number, stored_number }| {
        // Only the empty prefix contains the empty name.
        let has_all_names = request.name.is_none() && session.grant.permits_access("", Access::Read);
        BackupPass { backup_id, number, stored_number, partition: has_all_names.then_some(partition) }
    });
    if let Some(pass) = pass.filter(|pass| pass.partition.is_some()) {
        // An unavailable shard without a listed database must not delay the listing.
        tokio::spawn(service.catalog.renew_partition_leases(pass, &head_groups));
    }
    let (mut token_checksum, mut last_pages) = (None, Vec::new());
    if let Some(known_checksum) = request.token_checksum.filter(|_| session.grant.is_cluster_admin()) {
        token_checksum = Some(known_checksum);
        if catalog_time_ms.is_some() {
            let catalog = service.catalog.clone();
            let (checksum, pages) =
                convert_result(usize::MAX, move || export_tokens(&catalog, known_checksum)).await;
            let tokens = pages.iter().flat_map(|page| &page.tokens);
            reservation.add_bytes(tokens.map(|token| EXPORTED_TOKEN_BYTES + token.encoded_len()).sum())?;
            (token_checksum, last_pages) = (Some(checksum), pages);
        }
    }
    last_pages.push(v1::HeadPage {
        catalog_time_ms,
        token_checksum,
        cluster_id: cluster_id.to_string(),
        has_deletions,
        ..v1::HeadPage::default()
    });

    let concurrency =
        (GROUPS_PER_SHARD * service.catalog.get_topology().shards.len()).clamp(1, MAX_CONCURRENT_GROUP_COUNT);
    let catalog = service.catalog.clone();
    let fetch_page = move |(records, are_deleted): (Records, bool)| {
        let (catalog, cluster_id) = (catalog.clone(), cluster_id.clone());
        async move {
            if are_deleted {
                let deletions = records.iter().zip(catalog.fetch_deletions(&records).await);
                let deletions =
                    deletions.flat_map(|(record, deletion)| convert_deletion(record, deletion)).collect();
                return v1::HeadPage { deletions, ..v1::HeadPage::default() };
            }
            let (heads, closed_databases) = catalog.fetch_heads(&records, pass).await;
            let build_head = |(head, record): (_, &Arc<DatabaseRecord>)| v1::DatabaseHead {
                is_closed: closed_databases.contains(&record.route.database),
                ..convert_head(&catalog, &cluster_id, record, head)
            };
            let databases = heads.into_iter().zip(&records).map(build_head).collect();
            v1::HeadPage { databases, ..v1::HeadPage::default() }
        }
    };
    let groups =
        head_groups.into_iter().zip(repeat(false)).chain(deletion_groups.into_iter().zip(repeat(true)));
    let pages = stream::iter(groups)
        .map(fetch_page)
        .buffer_unordered(concurrency)
        .then(|page| tokio::time::sleep(PAGE_INTERVAL).map(|()| page))
        .chain(stream::iter(last_pages));
    Ok(pages.then(move |page| {
        // The stream owns the reservation of its pending pages.
        let (_pending, service, session) = (&reservation, service.clone(), session.clone());
        async move {
            service.authorize_result(&session, Ok(())).await.map_err(convert_to_status)?;
            let mut reservation = service.create_reservation(&session);
            reservation.resize_to(page.encoded_len()).map_err(convert_to_status)?;
            Ok(encode_message(&page, reservation))
        }
    }))
}

pub async fn identify_database(
    service: &Service,
    session: Session,
    v1::IdentifyDatabaseRequest { name, incarnation }: v1::IdentifyDatabaseRequest,
) -> Result<v1::IdentifyDatabaseReply, RequestError> {
    session.authorize_cluster_admin()?;
    validate_database_name(&name)?;
    let fetch = service.catalog.identify_database(&name, Incarnation(incarnation));
    let (id, identity) = service.perform_change(&session, fetch).await?;
    let convert_identity = |DatabaseIdentity { creation_time_ms, initial_sequence, deletion_sequence }| {
        v1::DatabaseIdentity { creation_time_ms, initial_sequence, deletion_sequence }
    };
    Ok(v1::IdentifyDatabaseReply {
        identity: identity.map(convert_identity),
        database_id: id.map_or(0, |id| id.0),
    })
}

pub async fn import_tokens(
    service: &Service,
    session: Session,
    v1::ImportTokensRequest { tokens, rebinding }: v1::ImportTokensRequest,
) -> Result<v1::Confirmation, RequestError> {
    session.authorize_cluster_admin()?;
    if tokens.len() > MAX_TOKEN_PAGE_LENGTH {
        let message =
            format!("tokens has {} elements, expected at most {MAX_TOKEN_PAGE_LENGTH}", tokens.len());
        return Err(InvalidRequest::new_too_large(message).into());
    }
    let rebinding =
        rebinding.map(|v1::Rebinding { name, source_incarnation, incarnation, source_time_ms }| Rebinding {
            name,
            source: Incarnation(source_incarnation),
            source_time_ms,
            copy: Incarnation(incarnation),
        });
    let imports: Vec<_> = (tokens.iter())
        .map(|token| service.catalog.import_token(&token.id, token.record.as_deref(), rebinding.as_ref()))
        .collect();
    let change = async {
        let has_fence = try_join_all(imports).await?.contains(&true);
        let unconfirmed_nodes = if has_fence { service.catalog.confirm_fences().await? } else { Vec::new() };
        Ok(v1::Confirmation { unconfirmed_nodes })
    };
    service.perform_change(&session, change).await
}
