//! A stream of feed pages whose keep-alives and authentication do not wait for the shard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use kuroshio_proto::{FeedFilter, FeedPosition, RequestError, UnknownReason};
use tokio::sync::oneshot;

use super::subscription::Subscription;
use super::{FeedPage, Service, Session};

/// The time after which an idle stream yields an empty page and authenticates its token again.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The pause of a stream after a retryable failure.
const RETRY_DELAY: Duration = Duration::from_millis(500);

type FetchOutput = (Box<Subscription>, Result<FeedPage, RequestError>);

enum FetchState {
    Idle(Box<Subscription>),
    /// A fetch that has outlasted a keep-alive. It is a task because its reservation may be an upper bound, which
    /// must not wait for this stream's client. It ends with the receiver.
    Pending(oneshot::Receiver<FetchOutput>),
}

/// The pages of an event stream or a watch.
pub struct PageStream {
    service: Arc<Service>,
    session: Session,
    /// The end of the latest page.
    position: FeedPosition,
    /// `None` after the end.
    state: Option<FetchState>,
}

impl From<Subscription> for PageStream {
    fn from(subscription: Subscription) -> Self {
        Self {
            service: subscription.service.clone(),
            session: subscription.session.clone(),
            position: subscription.build_empty_page().position,
            state: Some(FetchState::Idle(Box::new(subscription))),
        }
    }
}

impl PageStream {
    /// Starts a stream of the changes of the database `name` at `after`.
    pub fn new(
        service: &Arc<Service>,
        session: Session,
        name: &str,
        after: FeedPosition,
        filter: FeedFilter,
    ) -> Self {
        Subscription::new_stream(service, session, name, after, filter).into()
    }

    /// Returns the next page. It is empty after `KEEP_ALIVE_INTERVAL` without an event and after a retryable
    /// failure. An error is final, and `None` means that the node is shutting down, was removed or is cut off.
    pub async fn receive_page(&mut self) -> Option<Result<FeedPage, RequestError>> {
        let deadline = self.service.host.read_time() + KEEP_ALIVE_INTERVAL;
        let result =
            self.service.clone().shutdown.run_until_cancelled(self.wait_for_page(deadline)).await??;
        if self.is_feed_unreachable() && self.service.retire_if_cut_off(self.session.window.as_deref()) {
            return None;
        }
        match self
            .service
            .catalog
            .require_membership()
            .and_then(|()| self.service.refresh_session(&mut self.session))
        {
            Ok(()) => Some(result.inspect(|page| self.position = page.position)),
            Err(error) => (!error.reason.is_retryable()).then(|| Err(error.into())),
        }
    }

    /// Returns whether the latest page followed a failure, and no fetch has reached a leader for the request timeout.
    fn is_feed_unreachable(&self) -> bool {
        let Some(FetchState::Idle(subscription)) = &self.state else { return false };
        subscription
            .outage_start_time
            .is_some_and(|time| self.service.host.measure_elapsed(time) >= self.service.request_timeout)
    }

    async fn wait_for_page(&mut self, deadline: Instant) -> Option<Result<FeedPage, RequestError>> {
        let output = match self.state.take()? {
            FetchState::Idle(subscription) => {
                let mut fetch = fetch_page(subscription, deadline).boxed();
                self.service.host.run_until(deadline, &mut fetch).await.ok_or_else(|| {
                    let (mut sender, receiver) = oneshot::channel();
                    self.service.host.spawn_task(Box::pin(async move {
                        tokio::select! {
                            biased;
                            () = sender.closed() => {}
                            output = fetch => drop(sender.send(output)),
                        }
                    }));
                    receiver
                })
            }
            FetchState::Pending(mut task) => match self.service.host.run_until(deadline, &mut task).await {
                Some(output) => Ok(output.ok()?),
                None => Err(task),
            },
        };
        let (state, result) = match output {
            Ok((subscription, result)) => (FetchState::Idle(subscription), result),
            Err(task) => {
                let reservation = self.service.create_stream_reservation(&self.session);
                (
                    FetchState::Pending(task),
                    Ok(FeedPage { events: Vec::new(), position: self.position, reservation }),
                )
            }
        };
        self.state = Some(state);
        Some(result)
    }
}

async fn fetch_page(mut subscription: Box<Subscription>, deadline: Instant) -> FetchOutput {
    let outage_start_time =
        subscription.outage_start_time.take().unwrap_or_else(|| subscription.service.host.read_time());
    let result = match subscription.wait_for_page(deadline).await {
        Err(RequestError::Unknown(unknown)) if unknown.reason.is_retryable() => {
            let is_outage = matches!(unknown.reason, UnknownReason::Unavailable | UnknownReason::Timeout);
            subscription.outage_start_time = is_outage.then_some(outage_start_time);
            let host = &subscription.service.host;
            host.sleep_until(host.read_time() + RETRY_DELAY).await;
            Ok(subscription.build_empty_page())
        }
        result => result,
    };
    (subscription, result)
}
