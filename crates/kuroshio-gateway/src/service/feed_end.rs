//! The confirmation of empty pages.
//!
//! A tail that is cut off from the shard is as silent as one of an idle database. So a long poll returns an empty page only
//! after the leader has named the end of the feed, in reply to a request that started after the poll.

use kuroshio_catalog::AuthorizedDatabase;
use kuroshio_proto::{ChangesRequest, FeedPosition, RequestError, Unknown, UnknownReason};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::Service;
use super::route_changes::follow_route_changes;

/// The latest confirmation, which the long polls of one tail share.
#[derive(Default)]
pub struct FeedEnd(Mutex<Option<Confirmation>>);

#[derive(Clone, Copy)]
struct Confirmation {
    start_time: Instant,
    position: FeedPosition,
}

impl FeedEnd {
    /// Returns a position that was the latest of `database` at some time after `min_time`.
    pub async fn fetch_position(
        &self,
        service: &Service,
        name: &str,
        database: &AuthorizedDatabase,
        min_time: Instant,
    ) -> Result<FeedPosition, RequestError> {
        let fetch = async {
            let mut latest = self.0.lock().await;
            if let Some(confirmation) = latest.filter(|confirmation| confirmation.start_time > min_time) {
                return Ok(confirmation.position);
            }
            let start_time = Instant::now();
            let send_query = |database| async move {
                let request = ChangesRequest {
                    after: None,
                    limit: 1,
                    wait_ms: 0,
                    prefix: None,
                    ..ChangesRequest::default()
                };
                service.fetch_changes(&database, request, &mut service.budget.create_reservation(None)).await
            };
            let position = follow_route_changes(*database, || service.get_cached_route(name), send_query)
                .await?
                .position;
            *latest = Some(Confirmation { start_time, position });
            Ok(position)
        };
        timeout(service.request_timeout, fetch).await.map_err(|_| {
            let message =
                format!("no leader confirmed the end of the feed within {:?}", service.request_timeout);
            Unknown::new(UnknownReason::Timeout, message)
        })?
    }
}
