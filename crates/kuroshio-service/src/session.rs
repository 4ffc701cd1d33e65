//! Authentication of a request or stream, and authorization of its operations.

use std::sync::Arc;

use axum::http::header::AUTHORIZATION;
use axum::http::{Extensions, HeaderMap};
use kuroshio_catalog::{Access, Credential, Grant};
use kuroshio_grpc::TRACE_HEADER;
use kuroshio_proto::{Authentication, Trace, Unknown, UnknownReason};
use parking_lot::Mutex;

use super::Service;
use crate::connection_slots::ConnectionSlot;
use crate::send_window::SendWindow;

/// An authenticated token.
#[derive(Clone)]
pub struct Session {
    token: Box<str>,
    pub(crate) credential: Credential,
    /// The permissions of the token.
    pub grant: Grant,
    pub(crate) authentication: Authentication,
    /// Identifies the shares of the token in the budgets.
    pub(crate) holder: Option<u64>,
    /// The catalog's token revision, read before `grant` was.
    token_revision: u64,
    /// The monotonic time at which the gateway began to handle the request.
    pub received_us: u64,
    /// See [`ConnectionSlot::exceeds_share`].
    pub(crate) exceeds_connection_share: bool,
    /// Whether the body belongs to one call, and can stay in its socket without delaying another.
    pub can_pause_upload: bool,
    /// `None` with HTTP/1.1.
    pub(crate) window: Option<Arc<SendWindow>>,
    /// If the client asks for traces, that of the latest result of a unary call.
    trace: Option<Arc<Mutex<Trace>>>,
}

impl Session {
    /// Makes the results of this session's commits and reads carry their times.
    pub fn enable_traces_if(&mut self, is_requested: bool) {
        if is_requested {
            self.trace.get_or_insert_default();
        }
    }

    pub(crate) fn is_traced(&self) -> bool {
        self.trace.is_some()
    }

    pub(crate) fn record_trace(&self, trace: Option<Box<Trace>>) {
        if let (Some(latest_trace), Some(trace)) = (&self.trace, trace) {
            *latest_trace.lock() = *trace;
        }
    }
}

pub(crate) fn parse_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

impl Service {
    /// Authenticates the bearer token in a request's `headers`, and protects the connection in its `extensions` from
    /// eviction. It waits only if this node does not know the token.
    pub async fn open_session(
        &self,
        headers: &HeaderMap,
        extensions: &Extensions,
    ) -> Result<Session, Unknown> {
        let Some(token) = parse_bearer_token(headers) else {
            let message = "the authorization header is missing or malformed, expected `Bearer TOKEN`";
            return Err(Unknown::new(UnknownReason::Unauthenticated, message));
        };
        let received_us = self.cluster.read_clock().monotonic_us;
        let session = match self.authenticate_token(token) {
            Ok(session) => session,
            // Boxed, so that the future of every request stays small.
            Err(_) => Box::pin(self.catalog.resolve_token(token))
                .await
                .and_then(|_| self.authenticate_token(token))?,
        };
        let slot = extensions.get::<Arc<ConnectionSlot>>();
        if let Some(slot) = slot {
            slot.protect_connection(&session.credential, &session.grant, session.token_revision);
        }
        Ok(Session {
            received_us,
            exceeds_connection_share: slot.is_some_and(|slot| slot.exceeds_share()),
            window: extensions.get().cloned(),
            trace: headers.get(TRACE_HEADER).is_some_and(|value| value == "true").then(Arc::default),
            ..session
        })
    }

    /// Returns the value of the `Server-Timing` header of a unary call, if its client asks for one.
    pub fn format_server_timing(&self, session: &Session) -> Option<String> {
        let trace = session.trace.as_ref()?.lock();
        Some(trace.format_server_timing(Some(
            self.cluster.read_clock().monotonic_us.saturating_sub(session.received_us),
        )))
    }

    /// Authenticates the token of an open stream again if any token has changed, or it has expired. It is cheap otherwise.
    pub fn refresh_session(&self, session: &mut Session) -> Result<(), Unknown> {
        if !self.catalog.is_grant_current(&session.grant, session.token_revision) {
            let (received_us, window, trace) =
                (session.received_us, session.window.clone(), session.trace.clone());
            *session = Session { received_us, window, trace, ..self.authenticate_token(&session.token)? };
        }
        Ok(())
    }

    /// Refuses if the token of a request has become invalid while the request waited.
    pub fn verify_session(&self, session: &Session) -> Result<(), Unknown> {
        if !self.catalog.is_grant_current(&session.grant, session.token_revision) {
            self.catalog.authenticate_credential(&session.credential)?;
        }
        Ok(())
    }

    fn authenticate_token(&self, token: &str) -> Result<Session, Unknown> {
        let (token_revision, credential) = (self.catalog.get_token_revision(), Credential::from_token(token));
        let authentication = self.catalog.build_authentication(&credential);
        let grant = self.catalog.authenticate_credential(&credential)?;
        Ok(Session {
            authentication,
            holder: self.identify_holder(&grant),
            grant,
            credential,
            token: token.into(),
            token_revision,
            received_us: 0,
            exceeds_connection_share: false,
            can_pause_upload: false,
            window: None,
            trace: None,
        })
    }
}

impl Session {
    /// Returns the token that the client presented.
    pub fn get_token(&self) -> &str {
        &self.token
    }

    /// Refuses with `PermissionDenied` unless the token permits `access` to the database `name`.
    pub fn authorize_access(&self, name: &str, access: Access) -> Result<(), Unknown> {
        if self.grant.permits_access(name, access) {
            return Ok(());
        }
        let access = format!("{access:?}").to_lowercase();
        let message = format!("the token does not permit {access} access to the database `{name:.128}`");
        Err(Unknown::new(UnknownReason::PermissionDenied, message))
    }

    /// Refuses with `PermissionDenied` unless the token is the admin token.
    pub fn authorize_cluster_admin(&self) -> Result<(), Unknown> {
        if self.grant.is_cluster_admin() {
            return Ok(());
        }
        Err(Unknown::new(UnknownReason::PermissionDenied, "the operation requires the admin token"))
    }
}
