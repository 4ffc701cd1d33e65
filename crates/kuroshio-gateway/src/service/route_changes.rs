//! Repeats a feed request at the new home of a moved database.
//!
//! The router follows a move only if the former home answers, and that region may stop as soon as the move has ended.

use std::time::Duration;

use kuroshio_catalog::AuthorizedDatabase;
use kuroshio_proto::Route;
use tokio::time::sleep;

use super::Service;

/// The interval at which an unanswered request compares its route with the node's copy of the catalog.
const ROUTE_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Service {
    pub(super) fn get_cached_route(&self, name: &str) -> Option<Route> {
        self.catalog.get_cached_database(name).map(|record| record.route)
    }
}

/// Runs `send_query`, and restarts it whenever `get_route` names another shard for `database`.
pub(super) async fn follow_route_changes<F: Future>(
    mut database: AuthorizedDatabase,
    get_route: impl Fn() -> Option<Route>,
    send_query: impl Fn(AuthorizedDatabase) -> F,
) -> F::Output {
    // Boxed, so that the future of an idle stream stays small.
    let mut query = Box::pin(send_query(database));
    loop {
        tokio::select! {
            biased;
            result = &mut query => return result,
            () = sleep(ROUTE_POLL_INTERVAL) => {}
        }
        if let Some(route) = get_route()
            && route.database == database.route.route.database
            && route.shard != database.route.route.shard
        {
            database.route.route = route;
            query.set(send_query(database));
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_catalog::get_control_shard;
    use kuroshio_proto::{DatabaseId, FencedRoute, RegionId};

    use super::*;

    #[tokio::test]
    async fn unanswered_query_follows_only_its_own_database_and_keeps_its_fences() {
        let old_route = Route { shard: get_control_shard(RegionId(0)), database: DatabaseId::FIRST_TENANT };
        let new_route = Route { shard: get_control_shard(RegionId(1)), ..old_route };
        let unrelated_route = Route { database: DatabaseId(old_route.database.0 + 1), ..new_route };
        let build_fenced_route = |route| FencedRoute { route, max_revision: Some(1), authentication: None };
        let database = AuthorizedDatabase { route: build_fenced_route(old_route), min_revision: 1 };
        let send_query = |database: AuthorizedDatabase| async move {
            if database.route.route == old_route {
                // Consecutive timers, so that a stalled test process still polls the route first.
                for _ in 0..3 {
                    sleep(ROUTE_POLL_INTERVAL).await;
                }
            }
            database.route
        };
        for (cached_route, expected) in [(new_route, new_route), (unrelated_route, old_route)] {
            let route = follow_route_changes(database, || Some(cached_route), send_query).await;
            assert_eq!(route, build_fenced_route(expected));
        }
    }
}
