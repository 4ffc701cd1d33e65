//! The databases that have rows on a shard, although the catalog has lost their creation, and with it their name.
//!
//! The shard's leader reports each, and the operator gives it a name. A generated one could match another tenant's token.
//! A partition stores its name, and so gets it back unaided.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::{DatabaseId, DatabaseStatus, PARTITION_LOAD_ID, RequestError, Route, ShardId};

use crate::lifecycle::build_contention_error;
use crate::membership::build_conflict;
use crate::record::{Record, Table};
use crate::shard_comparison::Presence;
use crate::{Catalog, DatabaseRecord, DatabaseState, is_partition_name, validate_database_name};

fn is_partition(status: &DatabaseStatus) -> bool {
    status.settings.load_id == Some(PARTITION_LOAD_ID)
}

impl Catalog {
    /// Returns the databases that wait for [`Self::adopt_database`], on the shards that this node leads.
    pub fn list_unlisted_databases(&self) -> Vec<Route> {
        self.unlisted_databases.lock().iter().map(|&(database, shard)| Route { shard, database }).collect()
    }

    /// Adds those of `candidates` that have rows and no record, and removes the databases that have got one.
    pub(crate) async fn update_unlisted_databases(&self, mut candidates: BTreeSet<(DatabaseId, ShardId)>) {
        // A record is written before its database, so a current copy has it.
        if !candidates.is_empty() && self.synchronize_copy().await.is_none() {
            return;
        }
        let mut unlisted = self.unlisted_databases.lock().clone();
        let mut ids = BTreeSet::from_iter(candidates.union(&unlisted).map(|&(id, _)| id));
        if ids.is_empty() {
            return;
        }
        self.visit_databases(|record| _ = ids.remove(&record.route.database));
        [&mut candidates, &mut unlisted].into_iter().for_each(|set| set.retain(|(id, _)| ids.contains(id)));
        let routes = Vec::from_iter(candidates.iter().map(|&(database, shard)| Route { shard, database }));
        for (candidate, presence) in candidates.into_iter().zip(self.client.fetch_presences(routes).await) {
            // An abandoned creation leaves an empty database.
            let Presence::Active(status) = presence else { continue };
            let route = Route { shard: candidate.1, database: candidate.0 };
            if status.size_bytes > 0 && !(is_partition(&status) && self.adopt_partition(route).await) {
                unlisted.insert(candidate);
            }
        }
        *self.unlisted_databases.lock() = unlisted;
    }

    /// Gives the unused `name` to the database at `route`, which has no record. It is safe to repeat.
    pub async fn adopt_database(&self, name: &str, route: Route) -> Result<(), RequestError> {
        validate_database_name(name)?;
        self.record_database(name, route).await
    }

    /// Returns whether the partition at `route` has its record again.
    async fn adopt_partition(&self, route: Route) -> bool {
        let adoption =
            async { self.record_database(&self.read_partition_name(route).await?.to_string(), route).await };
        adoption
            .await
            .inspect_err(|error| tracing::warn!(%error, ?route, "cannot record a partition again"))
            .is_ok()
    }

    async fn record_database(&self, name: &str, route: Route) -> Result<(), RequestError> {
        let Route { shard, database: DatabaseId(id) } = route;
        let presence = self.client.fetch_presences([route]).await.remove(0);
        let status = match presence {
            Presence::Active(status) if !route.database.is_system() => status,
            _ => {
                return Err(build_conflict(format!(
                    "shard {shard} has not described a tenant's database with the id {id}"
                )));
            }
        };
        if is_partition(&status) != is_partition_name(name) {
            return Err(build_conflict(format!(
                "the database with the id {id} is a partition of a large database, and only has the name that it stores"
            )));
        }
        // The version of the membership orders concurrent calls, so no database gets two names.
        let keys = [Record::Fence(None, 0).build_key(), Table::Database.build_key(name)];
        let mut records = self.client.read_records(&keys).await?;
        self.fetch_topology().await?;
        match self.find_database_names(&[route.database]).remove(&route.database) {
            Some(current_name) if current_name == name => return Ok(()),
            Some(current_name) => {
                return Err(build_conflict(format!(
                    "the database with the id {id} is named {current_name:?}, expected no name"
                )));
            }
            None if records[1].is_some() => {
                return Err(build_conflict(format!("the name {name:?} has been used, expected a new name")));
            }
            None => {}
        }
        let record = DatabaseRecord {
            name: name.into(),
            route,
            home_region: shard.get_region(),
            survive: self.lifecycle.build_move_target(shard)?.survive,
            settings: *status.settings,
            revision: status.revision,
            state: DatabaseState::Active,
            move_count: 0,
            move_target: None,
        };
        let record = Record::Database(Arc::new(self.lifecycle.locate_database(&record).await?));
        let (expected, fence) = records.remove(0).map(|stored| (stored.versionstamp, stored.record)).unzip();
        let version = if let Some(Record::Fence(_, version)) = fence { version } else { 0 };
        let writes = [(expected, Record::Fence(None, version + 1)), (None, record)];
        self.client.swap_records(&writes).await.remove(0)?.ok_or_else(build_contention_error)?;
        Ok(())
    }
}
