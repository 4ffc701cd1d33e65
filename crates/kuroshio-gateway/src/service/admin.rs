//! The administration of databases, within the scopes of the caller's token.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_catalog::{
    Access, DatabaseDefinition, DatabaseDescription, DatabaseRecord, DatabaseScope, Grant, Survive,
    build_not_found_error, validate_list_limit,
};
use kuroshio_proto::{InvalidRequest, RequestError, UnknownReason};

use super::{Service, Session};

const DEFAULT_LIST_LIMIT: usize = 1000;

/// Databases in name order, and the `after` of the next page if there is one.
type DatabasePage = (Vec<Arc<DatabaseRecord>>, Option<String>);

impl Service {
    /// Creates or updates databases, and returns for each whether it was created.
    pub async fn create_databases(
        &self,
        session: &Session,
        definitions: Vec<DatabaseDefinition>,
    ) -> Result<Vec<bool>, RequestError> {
        definitions
            .iter()
            .try_for_each(|definition| session.authorize_access(&definition.name, Access::Admin))?;
        let creation = self.catalog.create_databases_as(&session.grant, session.received_us, definitions);
        self.perform_change(session, creation).await
    }

    /// Returns the definition, placement and size of the database `name`.
    pub async fn describe_database(
        &self,
        session: &Session,
        name: &str,
    ) -> Result<DatabaseDescription, RequestError> {
        session.authorize_access(name, Access::Read)?;
        self.authorize_result(session, self.catalog.describe_database_as(&session.grant, name).await)
    }

    /// Deletes the database `name`, unless it has another `revision`, which is required.
    pub async fn delete_database(
        &self,
        session: &Session,
        name: &str,
        revision: Option<u64>,
    ) -> Result<(), RequestError> {
        session.authorize_access(name, Access::Admin)?;
        let revision = revision.ok_or_else(|| {
            InvalidRequest::new(
                "revision is missing, expected the revision in the database's description, so that a delayed \
                 request cannot delete a later database of this name",
            )
        })?;
        self.perform_change(session, self.catalog.delete_database_as(&session.grant, name, revision)).await
    }

    /// Starts a move of the database `name`, unless it is another database than the one that had `revision`.
    pub async fn move_database(
        &self,
        session: &Session,
        name: &str,
        home_region: &str,
        survive: Option<Survive>,
        revision: Option<u64>,
    ) -> Result<(), RequestError> {
        session.authorize_access(name, Access::Admin)?;
        let revision = match revision {
            Some(revision) => revision,
            None => {
                let record =
                    self.catalog.fetch_database(name).await?.ok_or_else(|| build_not_found_error(name))?;
                self.authorize_database(session, &record, Access::Admin)?.min_revision
            }
        };
        let change =
            self.catalog.move_database_as(&session.grant, name, home_region, survive, Some(revision));
        self.perform_change(session, change).await
    }

    /// Lists the databases that the token may read. Neither the page nor its continuation names any other.
    pub async fn list_databases(
        &self,
        session: &Session,
        after: Option<&str>,
        limit: Option<usize>,
    ) -> Result<DatabasePage, RequestError> {
        let limit = limit.unwrap_or(DEFAULT_LIST_LIMIT);
        let Grant::Scoped(token) = &session.grant else {
            return self.authorize_result(session, self.catalog.list_databases(after, limit).await);
        };
        validate_list_limit(limit)?;
        let (mut records, mut has_more) = (BTreeMap::new(), false);
        for scope in token.definition.scopes.iter().filter(|_| token.definition.access >= Access::Read) {
            let (mut scope_records, next_after) =
                self.list_scope(scope, after.unwrap_or_default(), limit).await?;
            scope_records.retain(|record| self.authorize_database(session, record, Access::Read).is_ok());
            records.extend(scope_records.into_iter().map(|record| (record.name.clone(), record)));
            has_more |= next_after.is_some() || records.len() > limit;
            while records.len() > limit {
                records.pop_last();
            }
        }
        let next_after = records.keys().next_back().filter(|_| has_more).cloned();
        self.authorize_result(session, Ok((records.into_values().collect(), next_after)))
    }

    /// Returns the first `limit` or `limit + 1` databases of `scope` that follow `after`.
    async fn list_scope(
        &self,
        scope: &DatabaseScope,
        after: &str,
        limit: usize,
    ) -> Result<DatabasePage, RequestError> {
        let first_name = scope.get_first_name();
        let (mut records, mut next_after) = (Vec::new(), None);
        if matches!(scope, DatabaseScope::Prefix(_)) {
            (records, next_after) = self.catalog.list_databases(Some(after.max(first_name)), limit).await?;
            records.retain(|record| scope.contains_name(&record.name));
        }
        if after < first_name {
            match self.catalog.resolve_database(first_name).await {
                Ok(record) => records.insert(0, record),
                Err(RequestError::Unknown(unknown)) if unknown.reason == UnknownReason::DatabaseNotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok((records, next_after.filter(|name| scope.contains_name(name))))
    }
}
