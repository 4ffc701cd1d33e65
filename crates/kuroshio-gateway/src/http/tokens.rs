//! The administration of tokens, which requires the admin token.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use kuroshio_catalog::{Access, IssuedToken, MAX_TOKEN_SCOPE_COUNT, TokenDefinition, TokenRecord};
use kuroshio_json::{Element, ErrorReply, FromJson, ObjectWriter, parse_json, write_array, write_object};
use kuroshio_proto::InvalidRequest;
use kuroshio_service::{ParsedBody, Service};

use super::extract::{Authenticated, PathParameters, read_json};
use super::reply::{HttpError, HttpResult, reply_with_confirmation, reply_with_object};

struct TokenRequest {
    id: Option<String>,
    definition: TokenDefinition,
}

impl FromJson for TokenRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["id", "databases", "access", "description", "expires_at_ms"])?;
        let scopes: Vec<String> = object.get_field("databases")?.parse_array(MAX_TOKEN_SCOPE_COUNT)?;
        let access = object.get_field("access")?;
        let definition = TokenDefinition {
            description: object.parse_nullable("description")?.unwrap_or_default(),
            scopes: scopes.iter().map(|scope| scope.parse()).collect::<Result<_, _>>()?,
            access: match &*access.parse_string()? {
                "monitor" => Access::Monitor,
                "read" => Access::Read,
                "write" => Access::Write,
                "admin" => Access::Admin,
                _ => return Err(access.describe_mismatch("monitor, read, write or admin")),
            },
            expires_at_ms: object.parse_optional("expires_at_ms")?,
        };
        Ok(Self { id: object.parse_optional("id")?, definition })
    }
}

/// The optional body of a rotation.
#[derive(Default)]
struct RotationRequest {
    issued_at_ms: Option<u64>,
}

impl FromJson for RotationRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        Ok(Self { issued_at_ms: element.parse_object(&["issued_at_ms"])?.parse_optional("issued_at_ms")? })
    }
}

fn add_token_fields(object: &mut ObjectWriter, record: &TokenRecord) {
    object.add_field("id", &record.id);
    object.add_field(
        "databases",
        &record.definition.scopes.iter().map(ToString::to_string).collect::<Vec<_>>(),
    );
    object.add_serialized_field("access", &record.definition.access);
    object.add_field("description", &record.definition.description);
    object.add_field("issued_at_ms", &record.issued_at_ms);
    object.add_optional_field("expires_at_ms", &record.definition.expires_at_ms);
}

fn add_issued_token_fields(object: &mut ObjectWriter, issued: &IssuedToken) {
    object.add_field("token", &issued.token);
    add_token_fields(object, &issued.record);
}

fn describe_missing_token(id: &str) -> HttpError {
    let message = format!("no token has the id {id}");
    HttpError(ErrorReply::Misdirected { status_code: 404, reason: "token_not_found", message })
}

pub async fn create_token(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    body: Body,
) -> HttpResult {
    session.authorize_cluster_admin()?;
    let ParsedBody {
        value: TokenRequest { id, definition },
        reservation: _reservation,
        excess_reservation: _excess,
    } = read_json(&service, &session, body).await?;
    let issued =
        service.perform_change(&session, service.catalog.create_token(id.as_deref(), definition)).await?;
    Ok((StatusCode::CREATED, reply_with_object(|object| add_issued_token_fields(object, &issued)))
        .into_response())
}

pub async fn list_tokens(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
) -> HttpResult {
    session.authorize_cluster_admin()?;
    let records = service.authorize_result(&session, service.catalog.list_tokens().await).await?;
    Ok(reply_with_object(|object| {
        write_array(object.begin_field("tokens"), &records, |record, output| {
            write_object(output, |object| add_token_fields(object, record));
        });
    }))
}

pub async fn describe_token(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(id): PathParameters<String>,
) -> HttpResult {
    session.authorize_cluster_admin()?;
    let record = service.authorize_result(&session, service.catalog.describe_token(&id).await).await?;
    let record = record.ok_or_else(|| describe_missing_token(&id))?;
    Ok(reply_with_object(|object| add_token_fields(object, &record)))
}

pub async fn rotate_token(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(id): PathParameters<String>,
    body: Body,
) -> HttpResult {
    session.authorize_cluster_admin()?;
    let (content, _reservation) = service.read_body(&session, body).await?;
    // A client that encodes every body writes an absent one as `null`.
    let RotationRequest { issued_at_ms } = match content.trim_ascii() {
        b"" | b"null" => RotationRequest::default(),
        _ => parse_json(&content)?,
    };
    let rotation = service.catalog.rotate_token(&id, issued_at_ms);
    let (issued, unconfirmed_nodes) =
        service.perform_change(&session, rotation).await?.ok_or_else(|| describe_missing_token(&id))?;
    Ok(reply_with_confirmation(unconfirmed_nodes, |object| add_issued_token_fields(object, &issued)))
}

pub async fn revoke_token(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
    PathParameters(id): PathParameters<String>,
) -> HttpResult {
    session.authorize_cluster_admin()?;
    let unconfirmed_nodes = service
        .perform_change(&session, service.catalog.revoke_token(&id))
        .await?
        .ok_or_else(|| describe_missing_token(&id))?;
    let is_revoked = unconfirmed_nodes.is_empty();
    Ok(reply_with_confirmation(unconfirmed_nodes, |object| object.add_field("revoked", &is_revoked)))
}

pub async fn confirm_tokens(
    State(service): State<Arc<Service>>,
    Authenticated(session): Authenticated,
) -> HttpResult {
    Ok(reply_with_confirmation(service.confirm_tokens(&session).await?, |_| ()))
}
