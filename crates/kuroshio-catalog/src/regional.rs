//! The system databases that each region keeps on its control shard. They hold only state that is soon rewritten.

use std::time::Duration;

use kuroshio_proto::{DatabaseId, DatabaseSettings, Operation, RegionId, RequestError, Route};

use crate::catalog_client::CatalogClient;
use crate::{MAX_REGION_COUNT, get_control_shard};

/// A system database on the control shard of each region.
#[derive(Debug, Clone, Copy)]
pub enum RegionalDatabase {
    /// The latest report of each node.
    Reports = 1,
    // The value 2 is reserved: an existing control shard may hold an unused database with that id.
}

impl RegionalDatabase {
    /// Returns the location of the database of `region`.
    pub fn get_route(self, region: RegionId) -> Route {
        let database = DatabaseId(self as u64 * MAX_REGION_COUNT as u64 + u64::from(region.0));
        Route { shard: get_control_shard(region), database }
    }

    /// Creates the database unless it exists.
    pub async fn create_database(
        self,
        client: &CatalogClient,
        region: RegionId,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let settings = DatabaseSettings { feed_retention_ms: 60_000, ..DatabaseSettings::default() };
        let configure = Operation::Configure { revision: 1, settings };
        client.cluster.call_operation(self.get_route(region), &configure, timeout).await.map(drop)
    }
}
