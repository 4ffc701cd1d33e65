//! Creation, description, listing, moving and deletion of databases.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use kuroshio_catalog::{DatabaseDefinition, Incarnation, SettingsUpdate, Survive};
use kuroshio_json::{Element, FromJson, Object, ObjectWriter, write_array, write_object};
use kuroshio_proto::limits::MAX_BULK_DATABASE_COUNT;
use kuroshio_proto::{DatabaseSettings, InvalidRequest};
use kuroshio_service::{ParsedBody, Service};
use serde::Deserialize;

use super::extract::{Authenticated, PathParameters, QueryParameters, read_json};
use super::reply::{HttpResult, reply_with_confirmation, reply_with_object};

/// The fields of a definition. The body of a `PUT` has all but the first three, which are in its URL.
const DEFINITION_FIELDS: &[&str] = &[
    "name",
    "revision",
    "incarnation",
    "home_region",
    "survive",
    "max_size_bytes",
    "max_commits_per_s",
    "request_retention_ms",
    "feed_retention_ms",
    "max_feed_bytes",
    "initial_sequence",
];

fn parse_definition(name: String, object: &Object) -> Result<DatabaseDefinition, InvalidRequest> {
    let parse_survive = |element: Element| match &*element.parse_string()? {
        "zone" => Ok(Survive::Zone),
        "region" => Ok(Survive::Region),
        _ => Err(element.describe_mismatch("zone or region")),
    };
    let has_rate_field = object.find_field("max_commits_per_s").is_some();
    Ok(DatabaseDefinition {
        name,
        home_region: object.parse_required("home_region")?,
        survive: object.find_field("survive").map(parse_survive).transpose()?,
        revision: object.parse_optional("revision")?,
        incarnation: object.parse_optional("incarnation")?,
        settings: SettingsUpdate {
            max_size_bytes: object.parse_optional("max_size_bytes")?,
            max_commits_per_s: has_rate_field.then_some(object.parse_nullable("max_commits_per_s")?),
            request_retention_ms: object.parse_optional("request_retention_ms")?,
            feed_retention_ms: object.parse_optional("feed_retention_ms")?,
            max_feed_bytes: object.parse_optional("max_feed_bytes")?,
            initial_sequence: object.parse_optional("initial_sequence")?,
            ..SettingsUpdate::default()
        },
    })
}

/// The body of a `PUT`, which takes the name from its path.
struct UnnamedDefinition(DatabaseDefinition);

impl FromJson for UnnamedDefinition {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        parse_definition(String::new(), &element.parse_object(&DEFINITION_FIELDS[3..])?).map(Self)
    }
}

/// The body of a move, whose only fields are `home_region` and `survive`.
struct Placement(DatabaseDefinition);

impl FromJson for Placement {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        parse_definition(String::new(), &element.parse_object(&["home_region", "survive"])?).map(Self)
    }
}

struct NamedDefinition(DatabaseDefinition);

impl FromJson for NamedDefinition {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(DEFINITION_FIELDS)?;
        parse_definition(object.parse_required("name")?, &object).map(Self)
    }
}

struct BulkDefinition(Vec<NamedDefinition>);

impl FromJson for BulkDefinition {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element
            .parse_object(&["databases"])?
            .get_field("databases")?
            .parse_array(MAX_BULK_DATABASE_COUNT)
            .map(Self)
    }
}

fn add_definition_fields(
    object: &mut ObjectWriter,
    name: &str,
    home_region: &str,
    survive: Survive,
    settings: &DatabaseSettings,
) {
    object.add_field("name", name);
    object.add_field("home_region", home_region);
    object.add_field("survive", &survive.to_string());
    object.add_field("max_size_bytes", &settings.max_size_bytes);
    object.add_field("max_commits_per_s", &settings.max_commits_per_s);
    object.add_field("request_retention_ms", &settings.request_retention_ms);
    object.add_field("feed_retention_ms", &settings.feed_retention_ms);
    object.add_field("max_feed_bytes", &settings.max_feed_bytes);
}

pub async fn put_database(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(name): PathParameters<String>,
    QueryParameters(ChangeParameters { revision, incarnation }): QueryParameters<ChangeParameters>,
    body: Body,
) -> HttpResult {
    let ParsedBody { value: UnnamedDefinition(definition), reservation: _reservation, .. } =
        read_json(&service, &session, body).await?;
    let definition = DatabaseDefinition { name, revision, incarnation, ..definition };
    let is_created = service.create_databases(&session, vec![definition.clone()]).await? == [true];
    let response = reply_with_object(|object| {
        object.add_field("name", &definition.name);
        object.add_field("home_region", &definition.home_region);
        object.add_field("created", &is_created);
    });
    Ok((if is_created { StatusCode::CREATED } else { StatusCode::OK }, response).into_response())
}

pub async fn create_databases(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    body: Body,
) -> HttpResult {
    let ParsedBody { value: BulkDefinition(definitions), reservation: _reservation, excess_reservation } =
        read_json(&service, &session, body).await?;
    let definitions = definitions.into_iter().map(|named| named.0).collect();
    let created = service.create_reserved_databases(&session, excess_reservation, definitions).await?;
    Ok(reply_with_object(|object| object.add_field("created", &created)))
}

pub async fn describe_database(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(name): PathParameters<String>,
) -> HttpResult {
    let database = service.describe_database(&session, &name, false).await?;
    Ok(reply_with_object(|object| {
        add_definition_fields(
            object,
            &database.name,
            &database.home_region,
            database.survive,
            &database.settings,
        );
        object.add_field("moving_to", &database.moving_to);
        object.add_field("move_count", &database.move_count);
        object.add_field("revision", &database.revision);
        object.add_field("incarnation", &Incarnation::from_revision(database.revision).0);
        object.add_field("leader", &database.leader);
        object.add_field("replicas", &database.replicas);
        object.add_field("read_replicas", &database.read_replicas);
        object.add_field("sequence", &database.sequence);
        object.add_field("size_bytes", &database.size_bytes);
        object.add_field("request_bytes", &database.request_bytes);
        object.add_field("max_request_bytes", &database.settings.get_max_request_bytes());
        object.add_field("feed_bytes", &database.feed_bytes);
        object.add_field("purge_count", &database.purge_count);
        object.add_field("erasure_count", &database.erasure_count);
        object.add_field("partition_count", &database.partition_count);
        object.add_field("buffer_bytes", &database.buffer_bytes);
        object.add_field("checkpoint_age_ms", &database.checkpoint_age_ms);
        object.add_field("effective_feed_retention_ms", &database.effective_feed_retention_ms);
    }))
}

pub async fn move_database(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(name): PathParameters<String>,
    QueryParameters(ChangeParameters { revision, incarnation }): QueryParameters<ChangeParameters>,
    body: Body,
) -> HttpResult {
    let ParsedBody { value: Placement(placement), reservation: _reservation, .. } =
        read_json(&service, &session, body).await?;
    service
        .move_database(&session, &name, &placement.home_region, placement.survive, revision, incarnation)
        .await?;
    let response = reply_with_object(|object| {
        object.add_field("name", &name);
        object.add_field("moving_to", &placement.home_region);
    });
    Ok((StatusCode::ACCEPTED, response).into_response())
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeParameters {
    revision: Option<u64>,
    incarnation: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RevisionParameters {
    revision: Option<u64>,
}

pub async fn delete_database(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(name): PathParameters<String>,
    QueryParameters(RevisionParameters { revision }): QueryParameters<RevisionParameters>,
) -> HttpResult {
    service.delete_database(&session, &name, revision).await?;
    Ok(reply_with_confirmation(Vec::new(), |object| object.add_field("deleted", &true)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListParameters {
    after: Option<String>,
    limit: Option<usize>,
}

pub async fn list_databases(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    QueryParameters(ListParameters { after, limit }): QueryParameters<ListParameters>,
) -> HttpResult {
    let (records, next_after) = service.list_databases(&session, after.as_deref(), limit).await?;
    Ok(reply_with_object(|object| {
        write_array(object.begin_field("databases"), &records, |record, output| {
            let home_region = service.catalog.get_region_name(record.home_region);
            write_object(output, |object| {
                add_definition_fields(object, &record.name, &home_region, record.survive, &record.settings);
            });
        });
        object.add_field("next_after", &next_after);
    }))
}
