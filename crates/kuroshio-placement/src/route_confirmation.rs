//! Tells a shard that has lost commits which of its databases the catalog still routes to it.

use std::time::Duration;

use super::Placement;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Placement<'_> {
    pub(super) async fn run_route_confirmation(&self) {
        loop {
            self.catalog.get_client().get_cluster().sleep_for(POLL_INTERVAL).await;
            let routes = self.host.list_unconfirmed_routes().await;
            if routes.is_empty() {
                continue;
            }
            match self.catalog.fetch_foreign_routes(&routes).await {
                Ok(foreign_routes) => {
                    for (shard, ids) in routes {
                        let results = ids.into_iter().map(|id| (id, !foreign_routes.contains(&(id, shard))));
                        self.host.confirm_routes(shard, results.collect());
                    }
                }
                Err(error) => tracing::debug!(%error, "cannot confirm the routes of databases"),
            }
        }
    }
}
