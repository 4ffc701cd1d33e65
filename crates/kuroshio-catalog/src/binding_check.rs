//! Keeps a stale copy of a token's bindings from causing a final refusal.
//!
//! An `admin` token that deletes and creates a name is bound to the new database ([`crate::token_binding`]). A node can
//! learn of that database, from its shard or from a strong read, before its copy has the new binding.

use kuroshio_proto::{RequestError, Unknown, UnknownReason, build_invalid_token_error};

use crate::coalesced_reader::Requester;
use crate::record::Table;
use crate::{Access, Catalog, DatabaseScope, Grant, Incarnation, TokenRecord};

fn iter_bindings(token: &TokenRecord) -> impl Iterator<Item = Option<Incarnation>> {
    token.definition.scopes.iter().map(DatabaseScope::get_incarnation)
}

impl Catalog {
    /// Fails with a retryable error unless the catalog confirms those bindings of `grant` that can change.
    pub async fn require_current_bindings(&self, grant: &Grant) -> Result<(), Unknown> {
        let token = match grant {
            Grant::Scoped(token) if token.definition.access == Access::Admin => token,
            _ => return Ok(()),
        };
        let stored = self
            .token_reader
            .read_record(Requester::from_grant(grant), Table::Token.build_key(&token.id))
            .await?;
        let current =
            stored.and_then(|stored| stored.record.into_token()).ok_or_else(build_invalid_token_error)?;
        if iter_bindings(&current).eq(iter_bindings(token)) {
            return Ok(());
        }
        let message =
            format!("token {} has created a database that this node's copy of the catalog lacked", token.id);
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Returns `result`, but a refusal by [`Grant::authorize_incarnation`] only if the bindings of `grant` are current.
    pub async fn confirm_refusal<T>(
        &self,
        grant: &Grant,
        result: Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        if matches!(&result, Err(RequestError::Unknown(error)) if error.reason == UnknownReason::PermissionDenied)
        {
            // Boxed, so that the future of every request on the hot path stays small.
            Box::pin(self.require_current_bindings(grant)).await?;
        }
        result
    }
}
