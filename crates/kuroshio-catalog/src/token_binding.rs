//! Binds each exact name in a token's scopes to one incarnation of that name.
//!
//! A new token is bound to the database that has the name, or else to the next one. The binding changes in one case:
//! a token that deleted its database, and then creates the name again, is bound to the new database in the
//! transaction that creates it. So a token never reaches a later database that anyone else created. But its delayed
//! requests could reach the new one, so from then on it implies no incarnation.

use std::sync::Arc;

use futures::future::try_join;
use kuroshio_proto::{RegionId, RequestError, Unknown, Versionstamp, build_invalid_token_error};

use crate::catalog_client::Stored;
use crate::database::PlannedChange;
use crate::lifecycle::{ChangePlanner, MAX_ROUND_COUNT, build_contention_error};
use crate::record::{Record, Table};
use crate::{
    Catalog, DatabaseDefinition, DatabaseRecord, DatabaseScope, DatabaseState, Grant, Incarnation,
    TokenRecord,
};

impl TokenRecord {
    pub(crate) fn rebind_name(&self, name: &str, incarnation: Incarnation, may_recreate: bool) -> Arc<Self> {
        let mut record = self.clone();
        for scope in &mut record.definition.scopes {
            let Some(previous) = scope.get_incarnation().filter(|_| scope.contains_name(name)) else {
                continue;
            };
            let is_rebound = match scope {
                DatabaseScope::BoundName { .. } => previous != incarnation,
                _ => matches!(scope, DatabaseScope::ReboundName { .. }),
            };
            *scope = match is_rebound {
                true => DatabaseScope::ReboundName { name: name.into(), incarnation, may_recreate },
                false => DatabaseScope::BoundName { name: name.into(), incarnation, may_recreate },
            };
        }
        Arc::new(record)
    }

    fn permits_recreation(&self, name: &str, incarnation: Incarnation) -> bool {
        use DatabaseScope::{BoundName, ReboundName};
        self.definition.scopes.iter().any(|scope| {
            matches!(scope, BoundName { may_recreate: true, .. } | ReboundName { may_recreate: true, .. })
                && scope.contains_name(name)
                && scope.get_incarnation() == Some(incarnation)
        })
    }
}

impl Grant {
    /// Returns whether the caller's token reaches one database named `name`, and has never reached another.
    pub(crate) fn implies_incarnation(&self, name: &str) -> bool {
        let Self::Scoped(token) = self else { return false };
        let mut scopes = token.definition.scopes.iter().filter(|scope| scope.contains_name(name));
        scopes.all(|scope| matches!(scope, DatabaseScope::BoundName { .. }))
    }
}

impl Catalog {
    /// Binds the exact names in the `scopes` of a new token.
    pub(crate) async fn bind_scopes(&self, scopes: &mut [DatabaseScope]) -> Result<(), RequestError> {
        let scopes: Vec<_> = scopes.iter_mut().filter(|scope| scope.get_incarnation().is_some()).collect();
        let keys: Vec<_> =
            scopes.iter().map(|scope| Table::Database.build_key(scope.get_first_name())).collect();
        let refresh_loss_count =
            async { if keys.is_empty() { Ok(()) } else { self.lifecycle.refresh_loss_count().await } };
        let (records, ()) = try_join(self.client.read_records(&keys), refresh_loss_count).await?;
        for (scope, stored) in scopes.into_iter().zip(records) {
            let mut record = stored.and_then(|stored| stored.record.into_database());
            if self.lifecycle.has_catalog_lost_commits()
                && let Some(record) = &mut record
                && record.state == DatabaseState::Deleted
            {
                *record = self.lifecycle.read_compared_database(&record.name, None).await?.record;
            }
            *scope = DatabaseScope::BoundName {
                name: scope.get_first_name().into(),
                incarnation: self.lifecycle.select_incarnation(record.as_deref()),
                may_recreate: false,
            };
        }
        Ok(())
    }

    /// If `grant` is bound to `name`, begins the deletion that `plan_deletion` decides and returns true. The same
    /// transaction lets the token create the name again.
    pub(crate) async fn begin_own_deletion(
        &self,
        grant: &Grant,
        name: &str,
        plan_deletion: ChangePlanner<'_>,
    ) -> Result<bool, RequestError> {
        let (Grant::Scoped(token), Some(incarnation)) = (grant, grant.get_incarnation(name)) else {
            return Ok(false);
        };
        for round_index in 0..MAX_ROUND_COUNT {
            let current = self.lifecycle.read_database(name).await?;
            if current.record.state.is_pending() {
                self.lifecycle.finish_changes(&[name]).await?;
                continue;
            }
            let PlannedChange::Replace(database) = plan_deletion(0, Some(&current.record))? else {
                return Ok(false);
            };
            let stored = self.read_own_token(token).await?;
            let token = stored.record.rebind_name(name, incarnation, true);
            // The token is not suspended, because no node's copy is consulted for `may_recreate`.
            if self.swap_binding((stored.versionstamp, token), (current.versionstamp, database)).await? {
                return Ok(true);
            }
            self.client.sleep_backoff(round_index).await;
        }
        Err(build_contention_error().into())
    }

    /// Reads the record of a caller's `token`, and refuses if its secret has been replaced or revoked.
    async fn read_own_token(&self, token: &TokenRecord) -> Result<Stored<Arc<TokenRecord>>, RequestError> {
        let stored = self.read_token(&token.id).await?.filter(|stored| stored.record.hash == token.hash);
        Ok(stored.ok_or_else(build_invalid_token_error)?)
    }

    /// Writes both records in one bundle if each key has the given versionstamp, and returns whether it did.
    async fn swap_binding(
        &self,
        token: (Versionstamp, Arc<TokenRecord>),
        database: (Versionstamp, DatabaseRecord),
    ) -> Result<bool, Unknown> {
        let writes = [
            (Some(token.0), Record::Token(token.1)),
            (Some(database.0), Record::Database(Arc::new(database.1))),
        ];
        Ok(self.client.swap_records(&writes).await.remove(0)?.is_some())
    }

    /// If `grant` has deleted the database of `definition`, begins to create it again and returns true. It also
    /// updates `grant`, because an earlier attempt through another node may have changed the binding.
    pub(crate) async fn begin_own_recreation(
        &self,
        grant: &mut Grant,
        received_us: u64,
        definition: &DatabaseDefinition,
        home_region: RegionId,
    ) -> Result<bool, RequestError> {
        let name = definition.name.as_str();
        let (Grant::Scoped(token), Some(incarnation)) = (grant.clone(), grant.get_incarnation(name)) else {
            return Ok(false);
        };
        for round_index in 0..MAX_ROUND_COUNT {
            let stored = self.read_own_token(&token).await?;
            *grant = Grant::Scoped(stored.record.clone());
            if !stored.record.permits_recreation(name, incarnation) {
                return Ok(false);
            }
            self.lifecycle.finish_changes(&[name]).await?;
            self.lifecycle.refresh_loss_count().await?;
            let tombstone = self.lifecycle.read_compared_database(name, None).await?;
            if (tombstone.record.state, tombstone.record.get_incarnation())
                != (DatabaseState::Deleted, incarnation)
            {
                return Ok(false);
            }
            let next_incarnation = self.lifecycle.select_incarnation(Some(&tombstone.record));
            definition.get_creation_binding(next_incarnation).require_match(grant, name, next_incarnation)?;
            self.require_receipt_after_deletion(definition, &tombstone.record, received_us)?;
            let PlannedChange::Replace(database) =
                definition.plan_change(home_region, Some(&tombstone.record))?
            else {
                self.move_tombstone(name, home_region, definition.survive.unwrap_or_default()).await?;
                continue;
            };
            let mut records = vec![(0, database)];
            if let Err(error) = self.lifecycle.adopt_lost_recreations(&mut records).await {
                self.lifecycle.wait_for_recreation_retry(round_index, error).await?;
                continue;
            }
            let (_, database) = records.remove(0);
            if !database.state.is_pending() {
                // The catalog has lost the creation of this database, which another token may have made.
                self.lifecycle.swap_database(&tombstone, database).await?;
                continue;
            }
            let token = stored.record.rebind_name(name, database.get_incarnation(), false);
            if self
                .swap_binding((stored.versionstamp, token.clone()), (tombstone.versionstamp, database))
                .await?
            {
                *grant = Grant::Scoped(token);
                return Ok(true);
            }
        }
        Err(build_contention_error().into())
    }
}
