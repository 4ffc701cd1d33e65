//! The databases that have rows on a shard, although the catalog has lost their creation, and with it their name.
//!
//! The shard's leader reports each, and the operator gives it a name. A generated one could match another tenant's token.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::{DatabaseId, RequestError, Route, ShardId};

use crate::lifecycle::build_contention_error;
use crate::membership::build_conflict;
use crate::record::{Record, Table};
use crate::shard_comparison::Presence;
use crate::{Catalog, DatabaseRecord, DatabaseState, validate_database_name};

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
            if matches!(presence, Presence::Active(status) if status.size_bytes > 0) {
                unlisted.insert(candidate);
            }
        }
        *self.unlisted_databases.lock() = unlisted;
    }

    /// Gives the unused `name` to the database at `route`, which has no record. It is safe to repeat.
    pub async fn adopt_database(&self, name: &str, route: Route) -> Result<(), RequestError> {
        validate_database_name(name)?;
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
