//! Ends the unfinished moves that an invalid secret has requested.
//!
//! A move can take minutes, and its steps run as the nodes. So the bundle that records a client's move also stores the secret,
//! beside the log of fences, which nodes do not copy, and a repeated request adds its own. A confirmation aborts the move if
//! none of them is valid, or waits for it if its source is sealed. It also deletes the requests whose moves have ended.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    Bundle, Check, DatabaseId, Entry, Key, KeyRange, MoveStep, Mutation, ReadRequest, RequestError, SecretId,
    ShardId, Unknown, UnknownReason, Value, codec, key,
};

use crate::catalog_client::{Stored, build_catalog_error, build_response_type_error};
use crate::change_scope::get_current_authentication;
use crate::moves::{CONCURRENT_MOVE_COUNT, MoveSide, build_step_request};
use crate::record::{Record, Table};
use crate::token_fences::FENCE_TIMEOUT;
use crate::{Catalog, DatabaseRecord};

/// The requests for one move.
struct MoveRequest {
    database: DatabaseId,
    move_count: u64,
    /// The secrets that have requested it. It is empty once a confirmation has decided to abort the move.
    secrets: Vec<SecretId>,
}

fn build_request_prefix() -> Key {
    Table::TokenFence.build_key("moves")
}

fn build_request_key(database: DatabaseId) -> Key {
    build_request_prefix().append_bytes(&key![database.0.to_string()])
}

impl MoveRequest {
    fn decode_entry(entry: &Entry) -> Result<Self, Unknown> {
        let Value::Bytes(bytes) = &entry.value else { return Err(build_response_type_error()) };
        let ((database, move_count), remainder) = codec::decode_prefix(bytes).map_err(build_catalog_error)?;
        let secrets = remainder.chunks(size_of::<SecretId>()).map(codec::decode);
        Ok(Self {
            database,
            move_count,
            secrets: secrets.collect::<Result<_, _>>().map_err(build_catalog_error)?,
        })
    }

    fn build_mutation(&self) -> Mutation {
        let mut bytes = codec::encode(&(self.database, self.move_count)).to_vec();
        self.secrets.iter().for_each(|secret| codec::encode_into(secret, &mut bytes));
        Mutation::Set {
            key: build_request_key(self.database),
            value: Value::Bytes(bytes.into()),
            expiry: None,
        }
    }
}

fn build_entry_check(entry: &Entry) -> Check {
    Check::Versionstamp { key: entry.key.clone(), expected: Some(entry.versionstamp) }
}

impl Catalog {
    /// Replaces `stored` by `moving`, which begins a move, unless it is no longer current.
    pub(crate) async fn swap_moving_database(
        &self,
        stored: &Stored<Arc<DatabaseRecord>>,
        moving: DatabaseRecord,
    ) -> Result<Option<Arc<DatabaseRecord>>, Unknown> {
        let Some(authentication) = get_current_authentication() else {
            return self.lifecycle.swap_database(stored, moving).await;
        };
        let moving = Arc::new(moving);
        let request = MoveRequest {
            database: moving.route.database,
            move_count: moving.move_count,
            secrets: vec![authentication.secret],
        };
        let record = Record::Database(moving.clone());
        let checks =
            vec![Check::Versionstamp { key: record.build_key(), expected: Some(stored.versionstamp) }];
        let mutations = vec![record.build_mutation(), request.build_mutation()];
        let Some(commit) = self.client.commit_bundle(Bundle { checks, mutations }).await? else {
            return Ok(None);
        };
        self.cache.merge_database(&moving, commit.versionstamp.sequence);
        Ok(Some(moving))
    }

    /// Adds the caller's secret to those that have requested the move of `record`, if it has one. Returns false if the caller
    /// must read the record again.
    pub(crate) async fn join_move(&self, record: &DatabaseRecord) -> Result<bool, RequestError> {
        let Some(authentication) = get_current_authentication().filter(|_| record.move_target.is_some())
        else {
            return Ok(true);
        };
        // No revocation aborts a move that a node has begun.
        let Some((entry, mut request)) = self.read_request(record.route.database).await? else {
            return Ok(true);
        };
        if request.move_count != record.move_count || request.secrets.contains(&authentication.secret) {
            return Ok(request.move_count <= record.move_count);
        }
        if request.secrets.is_empty() {
            let abort = self.client.run_with_timeout(FENCE_TIMEOUT, self.abort_move(record)).await;
            let message =
                format!("database {:?} is aborting a move whose token is no longer valid", record.name);
            return abort
                .unwrap_or_else(|| Err(Unknown::new(UnknownReason::Unavailable, message).into()))
                .map(|()| false);
        }
        request.secrets.push(authentication.secret);
        Ok(self.swap_request(&entry, &request).await?)
    }

    /// Replaces `entry` by `request` unless it has changed, and returns whether it did.
    async fn swap_request(&self, entry: &Entry, request: &MoveRequest) -> Result<bool, Unknown> {
        let bundle =
            Bundle { checks: vec![build_entry_check(entry)], mutations: vec![request.build_mutation()] };
        Ok(self.client.commit_bundle(bundle).await?.is_some())
    }

    /// Must follow the fences of the catalog's shard. Returns the sources of the moves that have not ended in time.
    pub(crate) async fn end_revoked_moves(&self) -> Result<Vec<ShardId>, Unknown> {
        let (mut revoked_moves, mut remainder) =
            (Vec::new(), Some(KeyRange::from_prefix(&build_request_prefix())));
        while let Some(range) = remainder {
            let page = self.client.read_page(range, MAX_READ_ENTRY_COUNT).await?;
            self.wait_for_sequence(page.sequence).await?;
            let (mut ended_entries, valid_secrets) =
                (Vec::new(), std::sync::LazyLock::new(|| self.list_valid_secrets()));
            for entry in &page.entries {
                let MoveRequest { database, move_count, secrets } = MoveRequest::decode_entry(entry)?;
                match self
                    .cache
                    .get_moving_database(database)
                    .filter(|record| record.move_count == move_count)
                {
                    Some(_) if secrets.iter().any(|secret| valid_secrets.contains(secret)) => {}
                    Some(record) => revoked_moves.push((record, entry.clone())),
                    None => ended_entries.push(entry),
                }
            }
            // A later confirmation repeats what fails or remains.
            if let Some(entries) = ended_entries.chunks(MAX_CHECK_COUNT).next() {
                let build_deletion =
                    |entry: &&Entry| (build_entry_check(entry), Mutation::Delete { key: entry.key.clone() });
                let (checks, mutations) = entries.iter().map(build_deletion).unzip();
                _ = self.client.commit_bundle(Bundle { checks, mutations }).await;
            }
            remainder = page.remainder;
        }
        let end_move = |(record, entry): (Arc<DatabaseRecord>, Entry)| async move {
            let result =
                self.client.run_with_timeout(FENCE_TIMEOUT, self.end_revoked_move(&record, entry)).await;
            (!matches!(result, Some(Ok(())))).then_some(record.route.shard)
        };
        let shards: Vec<_> =
            stream::iter(revoked_moves).map(end_move).buffer_unordered(CONCURRENT_MOVE_COUNT).collect().await;
        Ok(shards.into_iter().flatten().collect())
    }

    /// Aborts the move of `record`, unless a request has joined it since `entry`, which has no valid secret.
    async fn end_revoked_move(&self, record: &DatabaseRecord, entry: Entry) -> Result<(), RequestError> {
        let request = MoveRequest {
            database: record.route.database,
            move_count: record.move_count,
            secrets: Vec::new(),
        };
        // The fences have refused every secret whose invalidation this confirmation covers, so a later one keeps the move.
        if !MoveRequest::decode_entry(&entry)?.secrets.is_empty()
            && !self.swap_request(&entry, &request).await?
        {
            let current = self.read_request(record.route.database).await?;
            if current.is_none_or(|(_, current)| !current.secrets.is_empty()) {
                return Ok(());
            }
        }
        self.abort_move(record).await
    }

    async fn read_request(&self, database: DatabaseId) -> Result<Option<(Entry, MoveRequest)>, Unknown> {
        let read = ReadRequest { keys: vec![build_request_key(database)], ..ReadRequest::default() };
        let entry = self.client.read_catalog(read).await?.entries.pop().flatten();
        entry.map(|entry| MoveRequest::decode_entry(&entry).map(|request| (entry, request))).transpose()
    }

    /// Returns once the catalog has recorded the end of the move of `moving`.
    async fn abort_move(&self, moving: &DatabaseRecord) -> Result<(), RequestError> {
        for attempt_index in 0.. {
            // This begins the export, so that no delayed request can begin it after the abort.
            let record = self.lifecycle.advance_move(&moving.name, MoveSide::Source).await?.record;
            if record.move_target.is_none() || record.move_count != moving.move_count {
                break;
            }
            tracing::info!(moving.name, "aborting a move whose token is no longer valid");
            self.client
                .call_step(build_step_request(record.route, record.move_count, MoveStep::Abort))
                .await?;
            self.client.sleep_backoff(attempt_index).await;
        }
        Ok(())
    }
}
