//! Corrects the tokens that earlier releases have stored.
//!
//! - A token from before incarnations names a database by its name alone, and a revision of that time does not show
//!   whether the name was deleted and created again. The token keeps the name only if it cannot precede such a deletion.
//! - A deletion that failed could leave `may_recreate` set. It is cleared if the database still exists.
//! - An `admin` token that had created its own database again was not marked. Below cluster version 8, every such token of a
//!   later incarnation therefore counts as rebound, and [`crate::migration`] stores that.
//! - No fences were recorded, so the shards get a floor in their place.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::limits::MAX_READ_KEY_COUNT;
use kuroshio_proto::{ProtocolVersion, ShardId, Unknown, Versionstamp};

use crate::catalog_client::Stored;
use crate::record::{Record, Table};
use crate::{Access, Catalog, DatabaseRecord, DatabaseScope, Incarnation, TokenRecord};

/// Before incarnations, a creation, a deletion and the next creation took one revision each.
const MIN_RECREATED_REVISION: u64 = 3;

type StoredDatabase = Stored<Arc<DatabaseRecord>>;

fn can_have_unrecorded_predecessor(database: &DatabaseRecord) -> bool {
    database.get_current_or_next_incarnation() == Incarnation::default()
        && database.revision >= MIN_RECREATED_REVISION
}

/// Returns the binding that replaces `scope`, if it needs one. `issued_at` is the write of the token's current secret.
fn plan_binding(
    scope: &DatabaseScope,
    issued_at: Option<Versionstamp>,
    database: Option<&StoredDatabase>,
) -> Option<Incarnation> {
    if !requires_migration(scope, || database.map(|stored| stored.record.clone())) {
        return None;
    }
    let is_ambiguous = matches!(scope, DatabaseScope::Name(_))
        && database.is_some_and(|stored| {
            can_have_unrecorded_predecessor(&stored.record) && issued_at < Some(stored.versionstamp)
        });
    if is_ambiguous { Some(Incarnation::UNKNOWN) } else { scope.get_incarnation() }
}

fn requires_migration(
    scope: &DatabaseScope,
    find_database: impl FnOnce() -> Option<Arc<DatabaseRecord>>,
) -> bool {
    match scope {
        DatabaseScope::Name(_) => true,
        DatabaseScope::BoundName { incarnation, may_recreate: true, .. } => {
            find_database().is_some_and(|database| database.get_current_or_next_incarnation() == *incarnation)
        }
        _ => false,
    }
}

impl Catalog {
    /// Returns `token` with each name rebound that it may have created again under an earlier release, if there is one.
    pub(crate) fn rebind_admin_names(&self, token: &TokenRecord) -> Option<Arc<TokenRecord>> {
        let may_be_rebound = |scope: &DatabaseScope| {
            matches!(scope, DatabaseScope::BoundName { incarnation, .. }
                if ![Incarnation::default(), Incarnation::UNKNOWN].contains(incarnation))
        };
        if token.definition.access != Access::Admin
            || !token.definition.scopes.iter().any(may_be_rebound)
            || self.get_cluster_version() >= ProtocolVersion::V8
        {
            return None;
        }
        let mut token = token.clone();
        for scope in token.definition.scopes.iter_mut().filter(|scope| may_be_rebound(scope)) {
            if let DatabaseScope::BoundName { name, incarnation, may_recreate } = scope.clone() {
                *scope = DatabaseScope::ReboundName { name, incarnation, may_recreate };
            }
        }
        Some(Arc::new(token))
    }

    /// Returns whether the migration may still take a name from `token`.
    pub(crate) fn is_binding_undecided(&self, token: &TokenRecord) -> bool {
        token.definition.scopes.iter().any(|scope| {
            matches!(scope, DatabaseScope::Name(name)
                if self.get_cached_database(name).is_some_and(|database| can_have_unrecorded_predecessor(&database)))
        })
    }

    /// Returns whether this node's copy lists the node as a member of the catalog's shard.
    pub(crate) fn is_catalog_member(&self) -> bool {
        let topology = self.get_topology();
        topology.shards.get(&ShardId::CATALOG).is_some_and(|shard| shard.members.contains(&self.node))
    }

    /// Returns once all tokens are migrated, or at once if this node has no replica of the catalog.
    pub(crate) async fn migrate_tokens(&self) {
        self.wait_for_version(0).await;
        if !self.is_catalog_member() {
            return;
        }
        for attempt_index in 0.. {
            match self.run_migration_round(false).await {
                Ok(0) => return self.distribute_floor().await,
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot migrate the tokens"),
            }
            self.client.sleep_backoff(attempt_index).await;
        }
    }

    /// Returns the number of tokens whose migration it has attempted. With `rebinds_admin_names`, it also stores the result of
    /// [`Self::rebind_admin_names`].
    pub(crate) async fn run_migration_round(&self, rebinds_admin_names: bool) -> Result<usize, Unknown> {
        self.wait_for_copy(self.client.read_page(Table::Token.get_range(), 1).await?.sequence).await?;
        let mut tokens = self.cache.list_tokens();
        tokens.retain(|token| {
            let mut scopes = token.definition.scopes.iter();
            scopes.any(|scope| requires_migration(scope, || self.get_cached_database(scope.get_first_name())))
                || (rebinds_admin_names && self.rebind_admin_names(token).is_some())
        });
        for chunk in tokens.chunks(MAX_READ_KEY_COUNT) {
            self.migrate_chunk(chunk, rebinds_admin_names).await?;
        }
        Ok(tokens.len())
    }

    async fn migrate_chunk(
        &self,
        tokens: &[Arc<TokenRecord>],
        rebinds_admin_names: bool,
    ) -> Result<(), Unknown> {
        let token_keys: Vec<_> = tokens.iter().map(|token| Table::Token.build_key(&token.id)).collect();
        let database_keys: Vec<_> = (tokens.iter().flat_map(|token| &token.definition.scopes))
            .map(|scope| Table::Database.build_key(scope.get_first_name()))
            .collect();
        // In this order, a token with a new `may_recreate` is never compared with the database before its deletion.
        let tokens = self.client.read_records(&token_keys).await?;
        let databases: BTreeMap<_, _> = (self.client.read_records(&database_keys).await?.into_iter())
            .filter_map(|stored| stored?.convert_record(Record::into_database))
            .map(|stored| (stored.record.name.clone(), stored))
            .collect();
        let mut writes = Vec::new();
        for Stored { record, versionstamp } in
            tokens.into_iter().filter_map(|stored| stored?.convert_record(Record::into_token))
        {
            let scopes = &record.definition.scopes;
            // The binding of another name has rewritten the record since its secret was issued.
            let is_rewritten = scopes.iter().any(|scope| {
                matches!(scope, DatabaseScope::BoundName { .. } | DatabaseScope::ReboundName { .. })
            });
            let (issued_at, mut token) = ((!is_rewritten).then_some(versionstamp), record.clone());
            for scope in scopes {
                let name = scope.get_first_name();
                let Some(incarnation) = plan_binding(scope, issued_at, databases.get(name)) else { continue };
                if incarnation == Incarnation::UNKNOWN {
                    tracing::warn!(
                        token_id = record.id,
                        name,
                        "a token loses a name that may have been reused; issue a new token"
                    );
                }
                token = token.rebind_name(name, incarnation, false);
            }
            if rebinds_admin_names {
                token = self.rebind_admin_names(&token).unwrap_or(token);
            }
            if token != record {
                writes.push((Some(versionstamp), Record::Token(token)));
            }
        }
        self.client.swap_records(&writes).await.into_iter().try_for_each(|result| result.map(drop))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DatabaseState::{self, *};
    use crate::fixtures::build_record;

    fn build_versionstamp(sequence: u64) -> Versionstamp {
        Versionstamp { sequence, term: 0 }
    }

    fn build_database(revision: u64, state: DatabaseState) -> StoredDatabase {
        Stored { record: Arc::new(build_record(revision, state)), versionstamp: build_versionstamp(10) }
    }

    #[test]
    fn unbound_name_is_kept_only_if_the_token_cannot_precede_a_deletion() {
        let (scope, first) = (DatabaseScope::Name("game".into()), Incarnation::default());
        for (revision, state, token_sequence, expected) in [
            (2, Active, Some(9), first),
            (3, Active, Some(9), Incarnation::UNKNOWN),
            (3, Creating, Some(9), Incarnation::UNKNOWN),
            (3, Active, None, Incarnation::UNKNOWN),
            (3, Active, Some(11), first),
            (first.get_successor().get_first_revision(), Active, Some(11), first),
        ] {
            let database = build_database(revision, state);
            let binding = plan_binding(&scope, token_sequence.map(build_versionstamp), Some(&database));
            assert_eq!(binding, Some(expected), "revision {revision}, token_sequence {token_sequence:?}");
        }
        assert_eq!(plan_binding(&scope, None, None), Some(first));
    }

    #[test]
    fn may_recreate_is_cleared_only_if_the_database_exists() {
        let incarnation = Incarnation::default();
        let scope = DatabaseScope::BoundName { name: "game".into(), incarnation, may_recreate: true };
        for (state, expected) in [(Active, Some(incarnation)), (Deleting, None), (Deleted, None)] {
            assert_eq!(plan_binding(&scope, None, Some(&build_database(5, state))), expected);
        }
    }
}
