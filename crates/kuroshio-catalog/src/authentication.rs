//! Authentication, and the administration of tokens.
//!
//! A token is checked against the node's copy of the catalog. A creation or rotation may not have reached that
//! copy, so a well-formed token that fails there is checked again by a rate-limited strong read. If it is valid,
//! the request waits for the copy. The copy may also lack a revocation, so a request then passes either the fences of a
//! leader ([`crate::token_fences`]) or this node's lease ([`crate::token_lease`]).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Authentication, Bundle, Check, FenceSubject, RequestError, SecretId, ShardId, Unknown, UnknownReason,
    build_invalid_token_error,
};

use crate::catalog_client::{LOOKUP_TIMEOUT, Stored};
use crate::coalesced_reader::Requester;
use crate::lifecycle::{MAX_ROUND_COUNT, build_contention_error};
use crate::membership::build_conflict;
use crate::record::{Record, Table};
use crate::token::{TOKEN_ID_BYTES, parse_token_id, validate_token_id};
use crate::token_fences::build_fence_mutations;
use crate::{Catalog, ClusterSpec, Credential, Grant, IssuedToken, TokenDefinition, TokenHash, TokenRecord};

const COPY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The admin tokens of the specification that the node has loaded last.
pub(crate) struct AdminTokens {
    pub(crate) valid_hashes: [Option<TokenHash>; 2],
    /// Whether a release up to `08ba9a9b` wrote the specification. Its tokens may have been retired without a tombstone.
    pub(crate) is_legacy: bool,
    pub(crate) retired_secrets: Vec<SecretId>,
}

impl AdminTokens {
    pub(crate) fn from_spec(spec: &ClusterSpec) -> Self {
        Self {
            valid_hashes: [Some(spec.admin_token_hash), spec.standby_admin_token_hash],
            is_legacy: spec.retired_admin_token_hashes.is_none(),
            retired_secrets: spec
                .retired_admin_token_hashes
                .iter()
                .flatten()
                .map(TokenHash::get_secret_id)
                .collect(),
        }
    }
}

/// The result of [`Catalog::record_revocation`].
#[derive(PartialEq, Eq)]
pub(crate) enum Revocation {
    /// No token has the id, or its revocation is confirmed.
    NotFound,
    /// An earlier call has recorded it.
    Unconfirmed,
    /// This call has recorded it, with a fence for the secret.
    Recorded(SecretId),
}

impl Catalog {
    /// Checks `token` against this node's copy. It may refuse a token that was issued a moment ago, so use
    /// [`Self::resolve_token`] before refusing a client.
    pub fn authenticate_token(&self, token: &str) -> Result<Grant, Unknown> {
        self.authenticate_credential(&Credential::from_token(token))
    }

    /// Like [`Self::authenticate_token`]. The error is retryable if this node cannot rule out that the token is invalid.
    pub fn authenticate_credential(&self, credential: &Credential) -> Result<Grant, Unknown> {
        let secret = credential.hash.get_secret_id();
        if self.cache.is_secret_fenced(secret) {
            return Err(build_invalid_token_error());
        }
        let AdminTokens { valid_hashes, is_legacy, .. } = *self.admin_tokens.read();
        if valid_hashes.contains(&Some(credential.hash)) {
            let is_unlisted =
                || self.cache.get_legacy_admin_secrets().is_some_and(|secrets| !secrets.contains(&secret));
            let is_retired = self.cache.is_admin_token_retired(secret) || is_legacy && is_unlisted();
            return if is_retired { Err(build_invalid_token_error()) } else { Ok(Grant::ClusterAdmin) };
        }
        self.require_membership()?;
        let record = credential.token_id.and_then(|id| self.cache.get_token(id));
        let record =
            record.filter(|record| record.hash == credential.hash).ok_or_else(build_invalid_token_error)?;
        self.require_legacy_revocations()?;
        if self.is_binding_undecided(&record) {
            let message = "the token is from before the upgrade, and the catalog has not migrated it yet";
            return Err(Unknown::new(UnknownReason::Unavailable, message));
        }
        let grant = Grant::Scoped(self.rebind_admin_names(&record).unwrap_or(record));
        self.require_unexpired_grant(&grant).map(|()| grant)
    }

    /// Returns the secrets of the tokens in this node's copy, expired or not, and of its admin tokens.
    pub(crate) fn list_valid_secrets(&self) -> BTreeSet<SecretId> {
        let admin_hashes = self.admin_tokens.read().valid_hashes.into_iter().flatten();
        let hashes = self.cache.list_tokens().into_iter().map(|token| token.hash).chain(admin_hashes);
        let secrets = hashes.map(|hash| hash.get_secret_id());
        secrets.filter(|&secret| !self.cache.is_admin_token_retired(secret)).collect()
    }

    /// Returns what the requests of `credential` carry. It is valid if [`Self::authenticate_credential`] succeeds afterwards.
    pub fn build_authentication(&self, credential: &Credential) -> Authentication {
        Authentication {
            secret: credential.hash.get_secret_id(),
            sequence: self.cache.get_sequence().unwrap_or(0),
        }
    }

    /// Refuses if this node's time has reached the `expires_at_ms` of `grant`. The error is retryable if the time may
    /// have reached it. Without `expires_at_ms`, it reads no clock.
    fn require_unexpired_grant(&self, grant: &Grant) -> Result<(), Unknown> {
        let Grant::Scoped(record) = grant else { return Ok(()) };
        let Some(expires_at_ms) = record.definition.expires_at_ms else { return Ok(()) };
        let now = self.client.cluster.read_clock();
        if now.max_lag_ms < u64::MAX {
            if self.client.estimate_compared_time_ms(now) >= expires_at_ms {
                let message = format!("the bearer token has passed its expires_at_ms {expires_at_ms}");
                return Err(Unknown::new(UnknownReason::Unauthenticated, message));
            }
            if now.wall_ms.saturating_add(now.max_lag_ms) < expires_at_ms {
                return Ok(());
            }
        }
        let message = format!(
            "other nodes have not confirmed this node's time, so the bearer token may have passed its expires_at_ms \
             {expires_at_ms}"
        );
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Refuses if this node was removed from the cluster, or this process was replaced.
    pub fn require_membership(&self) -> Result<(), Unknown> {
        let message = if self.is_removed.load(Ordering::Acquire) {
            "the node was removed from the cluster"
        } else if self.is_replaced.load(Ordering::Acquire) {
            "another process answers at this node's peer address"
        } else if self.is_unlisted.load(Ordering::Acquire) {
            "the catalog has no record of this node"
        } else {
            return Ok(());
        };
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Verifies the copy. While that then lacks this node, the node refuses what a removed one does. It never returns.
    pub(crate) async fn watch_own_record(&self) {
        self.verify_freshness().await;
        let mut topologies = self.subscribe_topology();
        while let Some(topology) = topologies.next().await {
            let is_unlisted = !topology.nodes.contains_key(&self.node);
            if self.is_unlisted.swap(is_unlisted, Ordering::AcqRel) != is_unlisted {
                self.cache.advance_token_revision();
            }
        }
    }

    /// While `is_replaced` holds, this process refuses what a removed node does.
    pub fn set_replaced(&self, is_replaced: bool) {
        if is_replaced {
            tracing::warn!(
                "another process answers at this node's peer address, so this one serves no database"
            );
        }
        self.is_replaced.store(is_replaced, Ordering::Release);
        self.cache.advance_token_revision();
    }

    /// Makes this node refuse all scoped tokens and databases, because it receives no further revocation or deletion.
    pub fn record_own_removal(&self) {
        if !self.is_removed.swap(true, Ordering::AcqRel) {
            tracing::warn!("the node was removed from the cluster, and serves no database");
            self.cache.advance_token_revision();
        }
    }

    /// Checks `token` against this node's copy, and then against the catalog itself. The error is retryable if
    /// the catalog could not be asked, or if the copy does not reach a valid token in time.
    pub async fn resolve_token(&self, token: &str) -> Result<Grant, Unknown> {
        let credential = Credential::from_token(token);
        match self.wait_for_authentication(&credential).await {
            Err(error) if error.reason == UnknownReason::Unauthenticated => {}
            result => return result,
        }
        let id = parse_token_id(token).ok_or_else(build_invalid_token_error)?;
        // The refusal of a secret that is fenced or in the copy is final, also without the catalog.
        if self.cache.is_secret_fenced(credential.hash.get_secret_id())
            || self.cache.get_token(id).is_some_and(|record| record.hash == credential.hash)
        {
            return self.authenticate_credential(&credential);
        }
        let stored =
            self.token_reader.read_record(Requester::Client(None), Table::Token.build_key(id)).await?;
        let Stored { record, versionstamp } = stored.ok_or_else(build_invalid_token_error)?;
        let stored_hash = record.into_token().map(|record| record.hash);
        // A wrong secret must not end the streams of a token whose binding alone has changed.
        if stored_hash != self.cache.find_token_hash(id) {
            self.cache.suspend_token(id, versionstamp.sequence);
        }
        if stored_hash == Some(credential.hash) {
            self.wait_for_copy(versionstamp.sequence).await?;
        }
        self.wait_for_authentication(&credential).await
    }

    /// Repeats [`Self::authenticate_credential`] while its error is retryable, for at most `LOOKUP_TIMEOUT`.
    async fn wait_for_authentication(&self, credential: &Credential) -> Result<Grant, Unknown> {
        self.require_membership()?;
        self.poll_until(|| {
            !self.authenticate_credential(credential).is_err_and(|error| error.reason.is_retryable())
        })
        .await;
        self.authenticate_credential(credential)
    }

    pub(crate) async fn wait_for_copy(&self, sequence: u64) -> Result<(), Unknown> {
        if self.poll_until(|| self.cache.get_sequence() >= Some(sequence)).await {
            return Ok(());
        }
        let message = format!("this node's copy of the catalog has not reached sequence number {sequence}");
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Returns whether `condition` holds within `LOOKUP_TIMEOUT`.
    async fn poll_until(&self, condition: impl Fn() -> bool) -> bool {
        let cluster = &self.client.cluster;
        let deadline_us = cluster.read_clock().monotonic_us + LOOKUP_TIMEOUT.as_micros() as u64;
        while !condition() {
            if cluster.read_clock().monotonic_us >= deadline_us {
                return false;
            }
            cluster.sleep_for(COPY_POLL_INTERVAL).await;
        }
        true
    }

    /// Accepts the admin tokens of `spec` in place of the current ones, on this node.
    pub fn set_admin_tokens(&self, spec: &ClusterSpec) {
        *self.admin_tokens.write() = AdminTokens::from_spec(spec);
        self.cache.advance_token_revision();
    }

    /// Returns a number that changes whenever a token does. Read it before authenticating, for [`Self::is_grant_current`].
    pub fn get_token_revision(&self) -> u64 {
        self.cache.get_token_revision()
    }

    /// Returns whether [`Self::authenticate_credential`] would still return the `grant` that it did at `token_revision`.
    /// Whatever keeps a grant, such as a stream or a connection, must authenticate again once this is false.
    pub fn is_grant_current(&self, grant: &Grant, token_revision: u64) -> bool {
        self.get_token_revision() == token_revision && self.require_unexpired_grant(grant).is_ok()
    }

    /// Issues a token, which is then valid on every node. With `requested_id`, a second copy of the request is a `Conflict`.
    pub async fn create_token(
        &self,
        requested_id: Option<&str>,
        mut definition: TokenDefinition,
    ) -> Result<IssuedToken, RequestError> {
        requested_id.map(validate_token_id).transpose()?;
        definition.validate_definition(self.estimate_time_ms())?;
        // An error after the write would lose the only copy of the secret.
        self.require_second_voter(ShardId::CATALOG).await?;
        self.bind_scopes(&mut definition.scopes).await?;
        for _ in 0..MAX_ROUND_COUNT {
            let generate_id = || hex::encode(self.client.generate_random_bytes::<TOKEN_ID_BYTES>());
            let id = requested_id.map_or_else(generate_id, String::from);
            let issued = self.generate_token(&id, definition.clone(), None);
            if self.swap_token(&id, None, Record::Token(issued.record.clone())).await? {
                return Ok(issued);
            }
            if requested_id.is_some() {
                return Err(build_conflict(format!("id is {id}, expected an id that no token has had")));
            }
        }
        Err(build_contention_error().into())
    }

    /// Returns all tokens in id order, from the catalog itself.
    pub async fn list_tokens(&self) -> Result<Vec<Arc<TokenRecord>>, RequestError> {
        let (mut tokens, mut remainder) = (Vec::new(), Some(Table::Token.get_range()));
        while let Some(range) = remainder {
            let page = self.client.read_page(range, MAX_READ_ENTRY_COUNT).await?;
            for entry in &page.entries {
                tokens.extend(Record::decode_value(&entry.value)?.and_then(Record::into_token));
            }
            remainder = page.remainder;
        }
        Ok(tokens)
    }

    /// Returns the token with the given id, from the catalog itself.
    pub async fn describe_token(&self, id: &str) -> Result<Option<Arc<TokenRecord>>, RequestError> {
        Ok(self.read_token(id).await?.map(|stored| stored.record))
    }

    /// Replaces the token with the given id by one with the same id and permissions. Returns it with the result of
    /// [`Self::confirm_fences`], or `None` if there is no such token.
    /// Every rotation raises `issued_at_ms`, so at most one copy of a request with `expected_issued_at_ms` applies.
    /// Only a token's first rotation may omit it.
    pub async fn rotate_token(
        &self,
        id: &str,
        expected_issued_at_ms: Option<u64>,
    ) -> Result<Option<(IssuedToken, Vec<String>)>, RequestError> {
        for _ in 0..MAX_ROUND_COUNT {
            let Some(current) = self.read_token(id).await? else { return Ok(None) };
            let issued_at_ms = current.record.issued_at_ms;
            if let Some(expected) = expected_issued_at_ms.filter(|&expected| expected != issued_at_ms) {
                return Err(build_conflict(format!(
                    "token {id} has issued_at_ms {issued_at_ms}, expected {expected}"
                )));
            }
            if expected_issued_at_ms.is_none() && current.record.is_rotated {
                return Err(build_conflict(format!(
                    "issued_at_ms is missing, expected {issued_at_ms}: token {id} was rotated before, so this \
                     request may be a delayed copy of that rotation"
                )));
            }
            if let Err(error) = self.require_unexpired_grant(&Grant::Scoped(current.record.clone())) {
                return Err(match error.reason.is_retryable() {
                    true => error.into(),
                    false => build_conflict(format!("token {id} has expired; create a new token")),
                });
            }
            let mut issued = self.generate_token(id, current.record.definition.clone(), Some(issued_at_ms));
            Arc::make_mut(&mut issued.record).former_bindings = current.record.former_bindings.clone();
            if self.swap_token(id, Some(&current), Record::Token(issued.record.clone())).await? {
                // An error would lose the only copy of the new secret.
                let unconfirmed_nodes = self.confirm_fences().await.unwrap_or_else(|_| {
                    self.get_topology().nodes.values().map(|node| node.spec.name.clone()).collect()
                });
                return Ok(Some((issued, unconfirmed_nodes)));
            }
        }
        Err(build_contention_error().into())
    }

    /// Revokes the token with the given id, and returns the result of [`Self::confirm_fences`]. The id is known until that
    /// is empty; afterwards the result is `None`. Without the catalog, it still fences the reachable shards.
    pub async fn revoke_token(&self, id: &str) -> Result<Option<Vec<String>>, RequestError> {
        match self.record_revocation(id).await {
            Ok(Revocation::NotFound) => return Ok(None),
            Ok(_) => {}
            Err(error) => {
                let hash = self.cache.find_token_hash(id).ok_or(error)?;
                return Ok(Some(self.fence_without_catalog(hash.get_secret_id()).await?));
            }
        }
        let unconfirmed_nodes = self.confirm_fences().await?;
        let mutations = vec![Record::RetiredToken(id.into()).build_mutation()];
        if unconfirmed_nodes.is_empty()
            && let Err(error) = self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await
        {
            tracing::warn!(%error, id, "cannot record the confirmation of a revocation");
        }
        Ok(Some(unconfirmed_nodes))
    }

    /// Replaces the token with the given id by its tombstone.
    pub(crate) async fn record_revocation(&self, id: &str) -> Result<Revocation, RequestError> {
        for _ in 0..MAX_ROUND_COUNT {
            let current = match self.read_token_record(id).await? {
                Some(Stored { record: Record::Token(record), versionstamp }) => {
                    Stored { record, versionstamp }
                }
                Some(Stored { record: Record::RevokedToken(_), .. }) => return Ok(Revocation::Unconfirmed),
                _ => return Ok(Revocation::NotFound),
            };
            if self.swap_token(id, Some(&current), Record::RevokedToken(id.into())).await? {
                return Ok(Revocation::Recorded(current.record.hash.get_secret_id()));
            }
        }
        Err(build_contention_error().into())
    }

    /// Replaces the secret of `token` by one that nobody knows, if the catalog still has it. A fence does not show whether
    /// the token was revoked or rotated, and this way the operator can repeat either.
    pub(crate) async fn discard_secret(&self, token: &TokenRecord) -> Result<(), RequestError> {
        let Some(current) =
            self.read_token(&token.id).await?.filter(|current| current.record.hash == token.hash)
        else {
            return Ok(());
        };
        let hash = TokenHash::from_token(&hex::encode(self.client.generate_random_bytes::<32>()));
        let record = Record::Token(Arc::new(TokenRecord { hash, ..TokenRecord::clone(&current.record) }));
        if self.swap_token(&token.id, Some(&current), record).await? {
            tracing::warn!(
                token.id,
                "the catalog has lost the revocation or rotation of a token; its secret stays invalid"
            );
        }
        Ok(())
    }

    /// In a rotation, `previous_time_ms` is the `issued_at_ms` of the replaced secret.
    fn generate_token(
        &self,
        id: &str,
        definition: TokenDefinition,
        previous_time_ms: Option<u64>,
    ) -> IssuedToken {
        let issued_at_ms = self.estimate_time_ms().max(previous_time_ms.map_or(0, |time_ms| time_ms + 1));
        let secret = self.client.generate_random_bytes();
        IssuedToken::new(id, &secret, definition, issued_at_ms, previous_time_ms.is_some())
    }

    pub(crate) async fn read_token(
        &self,
        id: &str,
    ) -> Result<Option<Stored<Arc<TokenRecord>>>, RequestError> {
        Ok(self.read_token_record(id).await?.and_then(|stored| stored.convert_record(Record::into_token)))
    }

    /// Reads a token or its tombstone.
    pub(crate) async fn read_token_record(&self, id: &str) -> Result<Option<Stored<Record>>, RequestError> {
        validate_token_id(id)?;
        Ok(self.client.read_records(&[Table::Token.build_key(id)]).await?.remove(0))
    }

    /// Replaces the `current` token by `record`, unless it has changed, and fences a secret that ends. Returns whether it did.
    pub(crate) async fn swap_token(
        &self,
        id: &str,
        current: Option<&Stored<Arc<TokenRecord>>>,
        record: Record,
    ) -> Result<bool, Unknown> {
        let expected = current.map(|current| current.versionstamp);
        let next_hash = record.clone().into_token().map(|token| token.hash);
        let hash = current.map(|current| current.record.hash).filter(|&hash| Some(hash) != next_hash);
        let secret = hash.map(|hash| hash.get_secret_id());
        let mut mutations = build_fence_mutations(secret.map(FenceSubject::InvalidSecret));
        mutations.push(record.build_mutation());
        let mut checks = vec![Check::Versionstamp { key: record.build_key(), expected }];
        let is_creation = current.is_none() && next_hash.is_some();
        checks.extend(is_creation.then(Check::for_catalog_growth));
        let bundle = Bundle { checks, mutations };
        let Some(commit) = self.client.commit_bundle(bundle).await? else { return Ok(false) };
        // A suspension ends the token's streams, which a change of its bindings alone must not.
        if current.map(|current| current.record.hash) != next_hash {
            self.cache.suspend_token(id, commit.versionstamp.sequence);
        }
        Ok(true)
    }
}
