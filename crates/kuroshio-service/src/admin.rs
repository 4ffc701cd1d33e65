//! The administration of databases, within the scopes of the caller's token.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_catalog::{
    Access, Binding, DatabaseDefinition, DatabaseDescription, DatabaseRecord, DatabaseScope, Grant, Survive,
    validate_list_limit,
};
use kuroshio_proto::{InvalidRequest, RequestError, ShardId};

use super::{Reservation, Service, Session};

const DEFAULT_LIST_LIMIT: usize = 1000;
/// The memory of one record while a page is read and decoded.
const LISTED_DATABASE_BYTES: usize = 384;

/// Databases in name order, and the `after` of the next page if there is one.
type DatabasePage = (Vec<Arc<DatabaseRecord>>, Option<String>);

impl Service {
    /// Creates or updates databases, and returns for each whether it was created.
    pub async fn create_databases(
        &self,
        session: &Session,
        definitions: Vec<DatabaseDefinition>,
    ) -> Result<Vec<bool>, RequestError> {
        self.create_reserved_databases(session, self.create_request_reservation(session), definitions).await
    }

    /// Like [`Self::create_databases`], for `definitions` that `reservation` covers until the creation has its own.
    pub async fn create_reserved_databases(
        &self,
        session: &Session,
        mut reservation: Reservation,
        definitions: Vec<DatabaseDefinition>,
    ) -> Result<Vec<bool>, RequestError> {
        definitions
            .iter()
            .try_for_each(|definition| session.authorize_access(&definition.name, Access::Admin))?;
        drop(reservation.take_all());
        reservation.merge_from(self.reserve_creation(session, definitions.len())?);
        self.count_free_names(session, &definitions).await?;
        let count_free_names = |remaining| self.count_free_names(session, remaining);
        let creation = self.catalog.create_databases_as(
            &session.grant,
            session.received_us,
            &definitions,
            count_free_names,
        );
        self.change_databases(session, creation).await
    }

    /// Performs `change`, and reports its success only once the catalog has it on two disks.
    async fn change_databases<T>(
        &self,
        session: &Session,
        change: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let confirmed_change = async {
            let result = change.await?;
            self.catalog.require_second_voter(ShardId::CATALOG).await?;
            Ok(result)
        };
        self.catalog
            .confirm_refusal(&session.grant, self.perform_change(session, confirmed_change).await)
            .await
    }

    /// Returns the definition, placement and size of the database `name`.
    pub async fn describe_database(
        &self,
        session: &Session,
        name: &str,
        allows_stale_record: bool,
    ) -> Result<DatabaseDescription, RequestError> {
        session.authorize_access(name, Access::Read)?;
        let result = self.catalog.describe_database_as(&session.grant, name, allows_stale_record).await;
        self.authorize_result(session, self.catalog.confirm_refusal(&session.grant, result).await).await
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
        let deletion = async {
            self.catalog.wait_for_backups(&session.grant, name, revision).await?;
            self.catalog.delete_database_as(&session.grant, name, revision).await
        };
        self.change_databases(session, deletion).await
    }

    /// Starts a move of the database `name`, unless it has not had `revision`, or has another `incarnation`.
    pub async fn move_database(
        &self,
        session: &Session,
        name: &str,
        home_region: &str,
        survive: Option<Survive>,
        revision: Option<u64>,
        incarnation: Option<u64>,
    ) -> Result<(), RequestError> {
        session.authorize_access(name, Access::Admin)?;
        let binding = if revision.is_some() {
            Binding::for_query(incarnation)
        } else {
            Binding::for_change(incarnation)
        };
        let change =
            self.catalog.move_database_as(&session.grant, name, home_region, survive, revision, binding);
        self.change_databases(session, change).await
    }

    /// Lists the databases that the token may read. Neither the page nor its continuation names any other.
    pub async fn list_databases(
        &self,
        session: &Session,
        after: Option<&str>,
        limit: Option<usize>,
    ) -> Result<DatabasePage, RequestError> {
        let limit = limit.unwrap_or(DEFAULT_LIST_LIMIT);
        validate_list_limit(limit)?;
        let mut reservation = self.create_reservation(session);
        self.reserve_result(&mut reservation, limit * LISTED_DATABASE_BYTES).await?;
        let Grant::Scoped(token) = &session.grant else {
            return self.authorize_result(session, self.catalog.list_databases(after, limit).await).await;
        };
        let after = after.unwrap_or_default();
        let scopes = token.definition.scopes.iter().filter(|_| token.definition.access >= Access::Read);
        // A scan of a prefix begins after the name that equals it.
        let names: Vec<_> =
            scopes.clone().map(DatabaseScope::get_first_name).filter(|name| after < *name).collect();
        let mut records = self.list_named_databases(&session.grant, &names).await?;
        let mut has_more = false;
        for scope in scopes {
            if let DatabaseScope::Prefix(prefix) = scope {
                let (mut page, next_after) =
                    self.catalog.list_databases(Some(after.max(prefix)), limit).await?;
                page.retain(|record| scope.contains_name(&record.name));
                records.extend(page.into_iter().map(|record| (record.name.clone(), record)));
                has_more |= next_after.is_some_and(|name| scope.contains_name(&name));
            }
            has_more |= records.len() > limit;
            while records.len() > limit {
                records.pop_last();
            }
        }
        let next_after = records.keys().next_back().filter(|_| has_more).cloned();
        self.authorize_result(session, Ok((records.into_values().collect(), next_after))).await
    }

    /// Returns, by name, the databases of `names` whose incarnation `grant` reaches.
    async fn list_named_databases(
        &self,
        grant: &Grant,
        names: &[&str],
    ) -> Result<BTreeMap<String, Arc<DatabaseRecord>>, RequestError> {
        let mut records = self.catalog.list_named_databases(names).await?;
        let existing_count = records.len();
        records.retain(|record| grant.authorize_incarnation(&record.name, record.get_incarnation()).is_ok());
        if records.len() < existing_count {
            self.catalog.require_current_bindings(grant).await?;
        }
        Ok(records.into_iter().map(|record| (record.name.clone(), record)).collect())
    }
}
