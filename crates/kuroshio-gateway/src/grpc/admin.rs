//! Conversions between the administrative messages and the catalog's types. They are not in `kuroshio-grpc`
//! because the SDK, which shares that crate, does not depend on the control plane.

use kuroshio_catalog::{
    Access, Catalog, DatabaseDefinition, DatabaseDescription, DatabaseRecord, Incarnation, IssuedToken,
    SettingsUpdate, Survive, TokenDefinition, TokenRecord,
};
use kuroshio_grpc::v1;
use kuroshio_proto::{DatabaseSettings, InvalidRequest};

fn parse_enumeration<T: TryFrom<i32>>(field: &str, number: i32) -> Result<T, InvalidRequest> {
    T::try_from(number).map_err(|_| InvalidRequest::new(format!("{field} has the unknown value {number}")))
}

pub fn parse_survive(number: Option<i32>) -> Result<Option<Survive>, InvalidRequest> {
    let survive = number.map(|number| parse_enumeration("survive", number)).transpose()?;
    Ok(survive.map(|survive| match survive {
        v1::Survive::Zone => Survive::Zone,
        v1::Survive::Region => Survive::Region,
    }))
}

pub fn parse_definition(definition: v1::DatabaseDefinition) -> Result<DatabaseDefinition, InvalidRequest> {
    let settings = definition.settings.unwrap_or_default();
    Ok(DatabaseDefinition {
        name: definition.name,
        home_region: definition.home_region,
        survive: parse_survive(definition.survive)?,
        revision: definition.revision,
        incarnation: definition.incarnation,
        settings: SettingsUpdate {
            max_size_bytes: settings.max_size_bytes,
            max_commits_per_s: settings.max_commits_per_s.map(|rate| (rate > 0).then_some(rate)),
            request_retention_ms: settings.request_retention_ms,
            feed_retention_ms: settings.feed_retention_ms,
            max_feed_bytes: settings.max_feed_bytes,
            initial_sequence: settings.initial_sequence,
            load_id: settings.load_id,
            finishes_load: settings.finishes_load,
            next_load_id: settings.next_load_id,
        },
    })
}

fn build_definition(
    name: String,
    home_region: String,
    survive: Survive,
    settings: DatabaseSettings,
) -> v1::DatabaseDefinition {
    let survive = match survive {
        Survive::Zone => v1::Survive::Zone,
        Survive::Region => v1::Survive::Region,
    };
    v1::DatabaseDefinition {
        name,
        home_region,
        survive: Some(survive.into()),
        settings: Some(settings.into()),
        revision: None,
        incarnation: None,
    }
}

pub fn convert_record(catalog: &Catalog, record: &DatabaseRecord) -> v1::DatabaseDefinition {
    let home_region = catalog.get_region_name(record.home_region);
    build_definition(record.name.clone(), home_region, record.survive, record.settings.clone())
}

/// Backups store the result, so its form must not change.
pub fn build_instance_id(cluster_id: &str, incarnation: Incarnation) -> String {
    format!("{cluster_id}-{}", incarnation.get_max_revision())
}

pub fn convert_description(description: DatabaseDescription, cluster_id: &str) -> v1::DatabaseDescription {
    let DatabaseDescription {
        name,
        home_region,
        survive,
        settings,
        leader,
        replicas,
        read_replicas,
        sequence,
        size_bytes,
        request_bytes,
        feed_bytes,
        purge_count,
        erasure_count,
        partition_count,
        buffer_bytes,
        checkpoint_age_ms,
        effective_feed_retention_ms,
        moving_to,
        move_count,
        revision,
        min_next_time_ms,
        feed_trimmed_time_ms,
    } = description;
    let incarnation = Incarnation::from_revision(revision);
    let max_request_bytes = settings.get_max_request_bytes();
    let definition = Some(build_definition(name, home_region, survive, settings));
    v1::DatabaseDescription {
        definition,
        leader,
        replicas,
        read_replicas,
        sequence,
        size_bytes,
        request_bytes,
        max_request_bytes,
        feed_bytes,
        purge_count,
        erasure_count,
        partition_count,
        buffer_bytes,
        checkpoint_age_ms,
        effective_feed_retention_ms,
        moving_to,
        move_count,
        revision,
        incarnation: incarnation.0,
        instance_id: build_instance_id(cluster_id, incarnation),
        min_next_time_ms,
        feed_trimmed_time_ms,
    }
}

pub fn parse_token_definition(definition: v1::TokenDefinition) -> Result<TokenDefinition, InvalidRequest> {
    Ok(TokenDefinition {
        description: definition.description,
        expires_at_ms: definition.expires_at_ms,
        scopes: definition.databases.iter().map(|scope| scope.parse()).collect::<Result<_, _>>()?,
        access: match parse_enumeration("access", definition.access)? {
            v1::Access::Monitor => Access::Monitor,
            v1::Access::Read => Access::Read,
            v1::Access::Write => Access::Write,
            v1::Access::Admin => Access::Admin,
        },
    })
}

pub fn convert_token(record: &TokenRecord) -> v1::TokenRecord {
    let access = match record.definition.access {
        Access::Monitor => v1::Access::Monitor,
        Access::Read => v1::Access::Read,
        Access::Write => v1::Access::Write,
        Access::Admin => v1::Access::Admin,
    };
    let definition = v1::TokenDefinition {
        databases: record.definition.scopes.iter().map(ToString::to_string).collect(),
        access: access.into(),
        description: record.definition.description.clone(),
        expires_at_ms: record.definition.expires_at_ms,
    };
    v1::TokenRecord { id: record.id.clone(), definition: Some(definition), issued_at_ms: record.issued_at_ms }
}

pub fn convert_issued_token(issued: IssuedToken) -> v1::IssuedToken {
    v1::IssuedToken { record: Some(convert_token(&issued.record)), token: issued.token }
}
