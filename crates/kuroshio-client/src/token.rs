//! The administration of tokens, which requires the admin token.

use std::time::Duration;

use kuroshio_grpc::v1;
pub use kuroshio_grpc::v1::Access;
use kuroshio_proto::RequestError;

use crate::Client;
use crate::admin::require_confirmation;
use crate::connection::GatewayStub;

/// What a token permits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TokenDefinition {
    /// Each scope is a database name, or a prefix followed by `*`.
    pub databases: Vec<String>,
    /// The highest level of access to them.
    pub access: Access,
    /// Free text for operators.
    pub description: String,
}

/// What the catalog stores about a token.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TokenRecord {
    /// The public id, by which the token is rotated and revoked.
    pub id: String,
    /// What the token permits.
    pub definition: TokenDefinition,
    /// The Unix time of the creation or the latest rotation.
    pub issued_at_ms: u64,
    /// The Unix time from which the token is invalid.
    pub expires_at_ms: Option<u64>,
}

/// A token that was just created or rotated.
#[derive(Clone)]
pub struct IssuedToken {
    /// The bearer token. This is its only copy.
    pub token: String,
    /// The stored record.
    pub record: TokenRecord,
    /// After a rotation, the nodes that may still accept an earlier secret. See [`Client::confirm_tokens`].
    pub unconfirmed_nodes: Vec<String>,
}

impl From<v1::TokenRecord> for TokenRecord {
    fn from(v1::TokenRecord { id, definition, issued_at_ms }: v1::TokenRecord) -> Self {
        let definition = definition.unwrap_or_default();
        let (access, v1::TokenDefinition { databases, description, expires_at_ms, .. }) =
            (definition.access(), definition);
        Self {
            id,
            definition: TokenDefinition { databases, access, description },
            issued_at_ms,
            expires_at_ms,
        }
    }
}

impl From<v1::IssuedToken> for IssuedToken {
    fn from(issued: v1::IssuedToken) -> Self {
        Self {
            token: issued.token,
            record: issued.record.unwrap_or_default().into(),
            unconfirmed_nodes: Vec::new(),
        }
    }
}

impl Client {
    /// Issues a token. It is not retried, because each attempt would issue another token.
    pub async fn create_token(&self, definition: TokenDefinition) -> Result<IssuedToken, RequestError> {
        self.create_expiring_token(definition, None).await
    }

    /// Like [`Client::create_token`], for a token that is invalid from the Unix time `expires_at_ms`, if there is one.
    pub async fn create_expiring_token(
        &self,
        definition: TokenDefinition,
        expires_at_ms: impl Into<Option<u64>>,
    ) -> Result<IssuedToken, RequestError> {
        let (TokenDefinition { databases, access, description }, expires_at_ms) =
            (definition, expires_at_ms.into());
        let request = v1::TokenDefinition { databases, access: access.into(), description, expires_at_ms };
        Ok(self.call_unary_once(|mut stub| async move { stub.create_token(request).await }).await?.into())
    }

    /// Lists all tokens.
    pub async fn list_tokens(&self) -> Result<Vec<TokenRecord>, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.list_tokens(request).await };
        Ok(self
            .run_attempts(Duration::ZERO, v1::Empty {}, send)
            .await?
            .tokens
            .into_iter()
            .map(Into::into)
            .collect())
    }

    /// Replaces the secret of the token `id`, or returns `None` if there is no such token. It is not retried. The
    /// request names the token's current `issued_at_ms`, so a delayed copy cannot invalidate a later secret.
    pub async fn rotate_token(&self, id: &str) -> Result<Option<IssuedToken>, RequestError> {
        let request = v1::TokenId { id: id.into(), issued_at_ms: None };
        let send = |mut stub: GatewayStub, request| async move { stub.describe_token(request).await };
        let Some(record) = self.run_attempts(Duration::ZERO, request.clone(), send).await?.record else {
            return Ok(None);
        };
        let request = v1::TokenId { issued_at_ms: Some(record.issued_at_ms), ..request };
        let response =
            self.call_unary_once(|mut stub| async move { stub.rotate_token(request).await }).await?;
        let unconfirmed_nodes = response.unconfirmed_nodes;
        Ok(response.issued.map(|issued| IssuedToken { unconfirmed_nodes, ..issued.into() }))
    }

    /// Invalidates the token `id`. Returns false if there is no such token, which includes its revocation by an
    /// earlier attempt of this call. If a shard has not confirmed, the error is `Unavailable` and names its nodes, and the
    /// call can be repeated.
    pub async fn revoke_token(&self, id: &str) -> Result<bool, RequestError> {
        let Some(unconfirmed_nodes) = self.request_revocation(id).await? else { return Ok(false) };
        require_confirmation(&unconfirmed_nodes, "accept the token").map(|()| true)
    }

    /// Like [`Client::revoke_token`], but returns the nodes that may still accept the token, or `None` if there is no
    /// such token.
    pub async fn request_revocation(&self, id: &str) -> Result<Option<Vec<String>>, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.revoke_token(request).await };
        let v1::RevokeTokenResponse { revoked, unconfirmed_nodes } =
            self.call_unary(v1::TokenId { id: id.into(), issued_at_ms: None }, send).await?;
        Ok((revoked || !unconfirmed_nodes.is_empty()).then_some(unconfirmed_nodes))
    }

    /// Returns the members of the shards that have not confirmed every earlier rotation and revocation. It changes no token.
    pub async fn confirm_tokens(&self) -> Result<Vec<String>, RequestError> {
        let send = |mut stub: GatewayStub, request| async move { stub.confirm_tokens(request).await };
        Ok(self.call_unary(v1::Empty {}, send).await?.unconfirmed_nodes)
    }
}
