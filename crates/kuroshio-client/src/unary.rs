//! The attempts of unary calls. One whose gateway stalls stays open while the next gateway gets another.

use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt};
use kuroshio_grpc::HEARTBEAT_INTERVAL;
use kuroshio_proto::{RequestError, Unknown, UnknownReason};
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Response, Status};

use crate::Client;
use crate::connection::{GatewayStub, describe_replacement};
use crate::retry::{UNSETTLED_ATTEMPT_CAUSE, draw_backoff};

/// The time for which a working gateway may hold a change, such as for the confirmations of other nodes.
const CHANGE_WAIT: Duration = Duration::from_secs(10);
/// The slowest uplink on which the replacement of a connection aborts no upload.
const MIN_UPLOAD_BYTES_PER_S: f64 = 4000.0;

/// Returns `stub` once its gateway has answered a request that involves no shard.
async fn probe_gateway(mut stub: GatewayStub) -> Result<Response<GatewayStub>, Status> {
    Ok(stub.exchange(stream::empty()).await?.map(|_| stub))
}

impl Client {
    /// Calls `send` until it succeeds or fails for good. The request must be safe to repeat.
    pub(crate) async fn call_unary<Request: Clone + Message, Reply, Call>(
        &self,
        request: Request,
        send: impl Fn(GatewayStub, Request) -> Call,
    ) -> Result<Reply, RequestError>
    where
        Call: Future<Output = Result<Response<Reply>, Status>>,
    {
        self.run_attempts(CHANGE_WAIT, request, send).await
    }

    /// Calls `send` once, on a gateway that has just answered, for a request that is not safe to repeat.
    pub(crate) async fn call_unary_once<Reply, Call>(
        &self,
        send: impl FnOnce(GatewayStub) -> Call,
    ) -> Result<Reply, RequestError>
    where
        Call: Future<Output = Result<Response<Reply>, Status>>,
    {
        let start_time = Instant::now();
        let (index, stub) = self.find_reply(Duration::ZERO, (), |stub, ()| probe_gateway(stub)).await?;
        let remaining_time = self.0.config.total_timeout.saturating_sub(start_time.elapsed());
        timeout(remaining_time, self.monitor_attempt(index, send(stub)))
            .await
            .map_err(|_| self.describe_timeout())?
    }

    /// Like [`Self::call_unary`]. A responsive gateway has `wait` plus `attempt_timeout` for an attempt.
    pub(crate) async fn run_attempts<Request: Clone + Message, Reply, Call>(
        &self,
        wait: Duration,
        request: Request,
        send: impl Fn(GatewayStub, Request) -> Call,
    ) -> Result<Reply, RequestError>
    where
        Call: Future<Output = Result<Response<Reply>, Status>>,
    {
        Ok(self.find_reply(wait, request, send).await?.1)
    }

    /// Runs the attempts of [`Self::run_attempts`], and also returns the index of the gateway that answered.
    async fn find_reply<
        Request: Clone + Message,
        Reply,
        Call: Future<Output = Result<Response<Reply>, Status>>,
    >(
        &self,
        wait: Duration,
        request: Request,
        send: impl Fn(GatewayStub, Request) -> Call,
    ) -> Result<(usize, Reply), RequestError> {
        let (stubs, request_bytes) = (&self.0.stubs, request.encoded_len());
        let mut last_failure = self.describe_timeout();
        let mut unsettled_attempt_count = 0u32;
        let call = async {
            let (mut index, mut failure_count) = (rand::random_range(0..stubs.len()), 0);
            let (mut attempts, mut has_attempt) = (FuturesUnordered::new(), vec![false; stubs.len()]);
            let mut backoff = Some(Duration::ZERO);
            loop {
                let delay = async move {
                    match backoff {
                        Some(Duration::ZERO) => {}
                        Some(backoff) => sleep(backoff).await,
                        None => self.wait_for_stall(index, wait).await,
                    }
                };
                tokio::select! {
                    biased;
                    Some((attempt_index, result)) = attempts.next() => match result {
                        Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                            unsettled_attempt_count -= u32::from(cause.reason.excludes_effect());
                            (last_failure, has_attempt[attempt_index]) = (cause, false);
                            backoff = Some(draw_backoff(failure_count));
                            failure_count += 1;
                        }
                        result => return result.map(|reply| (attempt_index, reply)),
                    },
                    () = delay => {
                        let Some(next_index) = self.choose_idle_gateway(index + 1, &has_attempt) else {
                            backoff = Some(HEARTBEAT_INTERVAL);
                            continue;
                        };
                        (index, has_attempt[next_index], backoff) = (next_index, true, None);
                        unsettled_attempt_count += 1;
                        let mut stub_receiver = stubs[index].clone();
                        let stub = stub_receiver.borrow_and_update().clone();
                        let attempt = send(stub, request.clone());
                        attempts.push(async move { (index, self.await_attempt(index, request_bytes, stub_receiver, attempt).await) });
                    }
                }
            }
        };
        match timeout(self.0.config.total_timeout, call).await {
            Ok(result) => result,
            Err(_) if unsettled_attempt_count == 0 => Err(last_failure.into()),
            Err(_) => Err(last_failure.mark_possible_effect(UNSETTLED_ATTEMPT_CAUSE).into()),
        }
    }

    /// Like [`Self::monitor_attempt`], but fails if its connection is replaced. A probe waits behind an upload, which
    /// can thus cause the replacement itself, so the attempt first gets the time to send `request_bytes`.
    async fn await_attempt<Reply>(
        &self,
        index: usize,
        request_bytes: usize,
        mut stub_receiver: watch::Receiver<GatewayStub>,
        attempt: impl Future<Output = Result<Response<Reply>, Status>>,
    ) -> Result<Reply, RequestError> {
        let upload_timeout = Duration::from_secs_f64(request_bytes as f64 / MIN_UPLOAD_BYTES_PER_S);
        let replacement = async {
            sleep(upload_timeout.min(self.0.config.total_timeout / 3 * 2)).await;
            stub_receiver.changed().await
        };
        tokio::select! {
            biased;
            result = self.monitor_attempt(index, attempt) => result,
            Ok(()) = replacement => Err(describe_replacement(&self.0.config.gateway_urls[index]).into()),
        }
    }

    /// Awaits `attempt`, and requests checks of gateway `index` if it is slow or fails.
    async fn monitor_attempt<Reply>(
        &self,
        index: usize,
        attempt: impl Future<Output = Result<Response<Reply>, Status>>,
    ) -> Result<Reply, RequestError> {
        let (dispatcher, mut attempt) = (&self.0.shared.dispatcher, Box::pin(attempt));
        let result = loop {
            match timeout(HEARTBEAT_INTERVAL.max(self.0.config.attempt_timeout / 2), &mut attempt).await {
                Ok(result) => break result.map(Response::into_inner),
                Err(_) => dispatcher.lock().request_check(index),
            }
        };
        let result = result.map_err(|status| self.0.shared.parse_unary_status(index, &status));
        dispatcher.lock().record_unary_reply(index);
        if let Err(RequestError::Unknown(cause)) = &result {
            dispatcher.lock().request_check_after(index, cause);
        }
        result
    }

    fn describe_timeout(&self) -> Unknown {
        let message = format!("no reply within the total_timeout of {:?}", self.0.config.total_timeout);
        Unknown::new(UnknownReason::Timeout, message)
    }

    /// Returns a gateway without an open attempt. It is disconnected only if the call has no attempt at all.
    fn choose_idle_gateway(&self, first_index: usize, has_attempt: &[bool]) -> Option<usize> {
        let dispatcher = self.0.shared.dispatcher.lock();
        if has_attempt.contains(&true) {
            dispatcher.find_responsive_gateway(first_index, |index| !has_attempt[index])
        } else {
            (dispatcher.find_ready_gateway(first_index, |_| true))
                .or_else(|| dispatcher.choose_gateway(first_index))
                .or(Some(first_index % has_attempt.len()))
        }
    }

    /// Completes when the attempt on gateway `index` has timed out, or that gateway is silent.
    async fn wait_for_stall(&self, index: usize, wait: Duration) {
        let attempt_timeout = self.0.config.attempt_timeout;
        // A client without data calls would otherwise never notice the silence.
        let probes = async {
            loop {
                sleep(attempt_timeout / 2).await;
                let stub = self.0.stubs[index].borrow().clone();
                if timeout(attempt_timeout / 2, Box::pin(probe_gateway(stub))).await.is_err() {
                    break;
                }
            }
        };
        let silence = async {
            while !self.0.shared.dispatcher.lock().is_silent(index) {
                sleep(HEARTBEAT_INTERVAL).await;
            }
        };
        tokio::select! {
            () = probes => {}
            () = silence => {}
            () = sleep(attempt_timeout.saturating_add(wait)) => {}
        }
    }
}
