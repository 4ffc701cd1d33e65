//! Ends the unfinished moves that an invalid secret has requested.
//!
//! A move can take minutes, and its steps run as the nodes. So the bundle that records a client's move also stores the secret,
//! beside the log of fences, which nodes do not copy. A confirmation aborts the move if that secret is no longer valid, or
//! waits for it if its source is sealed. It also deletes the requests whose moves have ended.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    Bundle, Check, DatabaseId, Entry, Key, KeyRange, MoveStep, Mutation, RequestError, SecretId, ShardId,
    Unknown, Value, codec, key,
};

use crate::catalog_client::{Stored, build_catalog_error, build_response_type_error};
use crate::change_scope::get_current_authentication;
use crate::moves::{CONCURRENT_MOVE_COUNT, MoveSide, build_step_request};
use crate::record::{Record, Table};
use crate::token_fences::FENCE_TIMEOUT;
use crate::{Catalog, DatabaseRecord};

/// The database, the number of its move, and the secret that has requested it.
type MoveRequest = (DatabaseId, u64, SecretId);

fn build_request_prefix() -> Key {
    Table::TokenFence.build_key("moves")
}

fn decode_request(entry: &Entry) -> Result<MoveRequest, Unknown> {
    let Value::Bytes(bytes) = &entry.value else { return Err(build_response_type_error()) };
    codec::decode(bytes).map_err(build_catalog_error)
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
        let (id, moving) = (moving.route.database, Arc::new(moving));
        let key = build_request_prefix().append_bytes(&key![id.0.to_string()]);
        let value =
            Value::Bytes(codec::encode::<MoveRequest>(&(id, moving.move_count, authentication.secret)));
        let record = Record::Database(moving.clone());
        let checks =
            vec![Check::Versionstamp { key: record.build_key(), expected: Some(stored.versionstamp) }];
        let mutations = vec![record.build_mutation(), Mutation::Set { key, value, expiry: None }];
        let Some(commit) = self.client.commit_bundle(Bundle { checks, mutations }).await? else {
            return Ok(None);
        };
        self.cache.merge_database(&moving, commit.versionstamp.sequence);
        Ok(Some(moving))
    }

    /// Must follow the fences of the catalog's shard. Returns the sources of the moves that have not ended in time.
    pub(crate) async fn end_revoked_moves(&self) -> Result<Vec<ShardId>, Unknown> {
        let (mut records, mut remainder) = (Vec::new(), Some(KeyRange::from_prefix(&build_request_prefix())));
        while let Some(range) = remainder {
            let page = self.client.read_page(range, MAX_READ_ENTRY_COUNT).await?;
            self.wait_for_sequence(page.sequence).await?;
            let (mut ended_entries, valid_secrets) =
                (Vec::new(), std::sync::LazyLock::new(|| self.list_valid_secrets()));
            for entry in &page.entries {
                let (id, move_count, secret) = decode_request(entry)?;
                match self.cache.get_moving_database(id).filter(|record| record.move_count == move_count) {
                    Some(record) if !valid_secrets.contains(&secret) => records.push(record),
                    Some(_) => {}
                    None => ended_entries.push(entry),
                }
            }
            // A later confirmation repeats what fails or remains.
            if let Some(entries) = ended_entries.chunks(MAX_CHECK_COUNT).next() {
                let build_deletion = |&&Entry { ref key, versionstamp, .. }: &&Entry| {
                    (
                        Check::Versionstamp { key: key.clone(), expected: Some(versionstamp) },
                        Mutation::Delete { key: key.clone() },
                    )
                };
                let (checks, mutations) = entries.iter().map(build_deletion).unzip();
                _ = self.client.commit_bundle(Bundle { checks, mutations }).await;
            }
            remainder = page.remainder;
        }
        let end_move = |record: Arc<DatabaseRecord>| async move {
            let result = self.client.run_with_timeout(FENCE_TIMEOUT, self.abort_move(&record)).await;
            (!matches!(result, Some(Ok(())))).then_some(record.route.shard)
        };
        let shards: Vec<_> =
            stream::iter(records).map(end_move).buffer_unordered(CONCURRENT_MOVE_COUNT).collect().await;
        Ok(shards.into_iter().flatten().collect())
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
