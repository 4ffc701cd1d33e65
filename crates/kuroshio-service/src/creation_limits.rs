//! The memory of bulk creations, and of the catalog, which every node holds.

use kuroshio_admission::compute_free_bytes;
use kuroshio_catalog::{CREATION_GROUP_LENGTH, DatabaseDefinition, Grant};
use kuroshio_proto::{Unknown, UnknownReason};

use super::{Reservation, Service, Session, convert_result};

/// The memory of a decoded definition.
const DEFINITION_BYTES: usize = 512;
/// The records, bundles and requests of a definition while its group is applied.
const APPLIED_DEFINITION_BYTES: usize = 1536;

impl Service {
    /// Returns the reservation to hold during a creation of `definition_count` databases. That of its body covers one.
    pub(crate) fn reserve_creation(
        &self,
        session: &Session,
        definition_count: usize,
    ) -> Result<Reservation, Unknown> {
        let count = definition_count.saturating_sub(1);
        let mut reservation = self.create_request_reservation(session);
        reservation.resize_by_size_class(
            count * DEFINITION_BYTES + count.min(CREATION_GROUP_LENGTH) * APPLIED_DEFINITION_BYTES,
        )?;
        Ok(reservation)
    }

    /// Refuses `definitions` if their new names would give the scopes of the token more than twice the names that are
    /// still free. Otherwise returns a number of names, at least theirs, that the token may add to those in the copy of
    /// the catalog. The admin token has no limit.
    pub(crate) async fn count_free_names(
        &self,
        session: &Session,
        definitions: &[DatabaseDefinition],
    ) -> Result<usize, Unknown> {
        let Grant::Scoped(token) = &session.grant else { return Ok(usize::MAX) };
        let (max_count, total_count) = (self.max_database_count, self.catalog.count_database_names());
        let new_count =
            definitions.iter().filter(|definition| !self.catalog.has_database_name(&definition.name)).count();
        // Each new name also adds a half to the token's share, which leaves two thirds of the free names.
        let compute_free_count = |own_count| {
            (new_count <= compute_free_bytes(max_count, total_count, own_count + new_count))
                .then(|| new_count.max(compute_free_bytes(max_count, total_count, own_count) * 2 / 3))
        };
        if let Some(free_count) = compute_free_count(total_count) {
            return Ok(free_count);
        }
        let (catalog, token) = (self.catalog.clone(), token.clone());
        let count_own_names = move || {
            let mut own_count = 0;
            catalog.visit_databases(|record| {
                own_count += usize::from(
                    token.definition.scopes.iter().any(|scope| scope.contains_name(&record.name)),
                );
            });
            own_count
        };
        // One scan at a time, so that the conversions of other tokens wait for at most one.
        let _guard = self.name_scan_lock.lock().await;
        let own_count = convert_result(usize::MAX, count_own_names).await;
        if let Some(free_count) = compute_free_count(own_count) {
            return Ok(free_count);
        }
        let message = format!(
            "the token cannot add {new_count} database names: its scopes have {own_count}, and the cluster has \
             {total_count} of {max_count}, including deleted ones; reuse names, raise memory_mib or use the admin token"
        );
        Err(Unknown::new(UnknownReason::PermissionDenied, message))
    }
}
