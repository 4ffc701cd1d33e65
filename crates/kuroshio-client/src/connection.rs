//! The I/O around the [`Dispatcher`]: one task per gateway, which keeps its stream open, and one timer task.
//!
//! Callers put requests into the dispatcher directly. The HTTP/2 connection takes whatever is queued whenever
//! it can write, so batches grow with load. Only a busy client that follows gateway preferences pauses
//! between the batches of a stream.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::stream;
use kuroshio_grpc::{
    CLIENT_ADDRESS_HEADER, KuroshioClient, MAX_REPLY_MESSAGE_BYTES, TRACE_HEADER, parse_status,
};
use kuroshio_proto::{RequestError, Unknown, UnknownReason};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
use tonic::{Request, Status};

use crate::dispatcher::{Dispatcher, convert_to_ms};
use crate::retry::draw_backoff;
use crate::transport::{GatewayChannel, create_channel};
use crate::{ClientConfig, ConnectError, is_remote_plaintext_url};

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const MAX_FRAME_BYTES: u32 = 256 << 10;
/// Closes a dead connection. Calls leave it much earlier, after `silence_timeout`.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A stream that lasted this long resets the backoff between connection attempts.
const STABLE_STREAM_DURATION: Duration = Duration::from_secs(1);
const PROXY_CAUSE: &str = "a proxy may have sent another copy, and one was refused";

/// The generated client of one gateway.
pub(crate) type GatewayStub = KuroshioClient<InterceptedService<GatewayChannel, TokenInterceptor>>;

/// Adds the bearer token to each call.
#[derive(Clone)]
pub(crate) struct TokenInterceptor(AsciiMetadataValue);

impl Interceptor for TokenInterceptor {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert("authorization", self.0.clone());
        Ok(request)
    }
}

impl TokenInterceptor {
    fn new(token: &str) -> Result<Self, ConnectError> {
        let mut authorization = AsciiMetadataValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| ConnectError::InvalidConfig("token has a control character".into()))?;
        authorization.set_sensitive(true);
        Ok(Self(authorization))
    }
}

fn build_endpoint(url: &str, config: &ClientConfig) -> Result<Endpoint, ConnectError> {
    let describe_error = |error: tonic::transport::Error| {
        let cause = std::error::Error::source(&error).map_or_else(|| error.to_string(), ToString::to_string);
        ConnectError::InvalidConfig(format!("cannot use the gateway URL {url:?}: {cause}"))
    };
    let mut endpoint = Endpoint::from_shared(url.to_owned())
        .map_err(describe_error)?
        .tcp_nodelay(true)
        .connect_timeout(config.connect_timeout)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL)
        .keep_alive_while_idle(true);
    match endpoint.uri().scheme_str() {
        Some("http") if is_remote_plaintext_url(url) && !config.allow_plaintext => {
            return Err(ConnectError::InvalidConfig(format!(
                "the gateway URL {url:?} would send the token unencrypted, expected https, a loopback address or \
                 allow_plaintext (--allow-plaintext on the command line)"
            )));
        }
        Some("http") => {}
        Some("https") => {
            let tls_config = match &config.authority_pem {
                Some(pem) => {
                    ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem.replace('\u{feff}', "")))
                }
                None => ClientTlsConfig::new().with_native_roots(),
            };
            endpoint = endpoint.tls_config(tls_config).map_err(describe_error)?;
        }
        _ => {
            let message = format!("the gateway URL is {url:?}, expected the scheme http or https");
            return Err(ConnectError::InvalidConfig(message));
        }
    }
    Ok(endpoint)
}

/// The state that callers and background tasks share.
pub(crate) struct SharedState {
    pub(crate) dispatcher: Mutex<Dispatcher>,
    /// Notified when a call starts on an idle client.
    pub(crate) timer_signal: Notify,
    /// Notified when a stream opens, ends or fails to open.
    pub(crate) connection_signal: Notify,
    /// The channel of each gateway's active link. A channel refers to this state, so a strong reference would be a cycle.
    channels: Mutex<Vec<Weak<GatewayChannel>>>,
    /// The local address of the latest connection to each gateway.
    local_addresses: Mutex<Vec<Option<SocketAddr>>>,
    start_time: Instant,
}

impl SharedState {
    pub(crate) fn new(config: ClientConfig) -> Self {
        Self {
            channels: Mutex::new(config.gateway_urls.iter().map(|_| Weak::new()).collect()),
            local_addresses: Mutex::new(vec![None; config.gateway_urls.len()]),
            dispatcher: Mutex::new(Dispatcher::new(config)),
            timer_signal: Notify::new(),
            connection_signal: Notify::new(),
            start_time: Instant::now(),
        }
    }

    pub(crate) fn get_channel(&self, index: usize) -> Option<GatewayChannel> {
        self.channels.lock()[index].upgrade().map(Arc::unwrap_or_clone)
    }

    /// Returns the error of a unary call to gateway `index`. A refusal excludes an effect only if no proxy has relayed the call.
    pub(crate) fn parse_unary_status(&self, index: usize, status: &Status) -> RequestError {
        let Some(address) = status.metadata().get(CLIENT_ADDRESS_HEADER) else { return parse_status(status) };
        let is_direct = self.local_addresses.lock()[index].is_some_and(|local| *address == local.to_string());
        match parse_status(status) {
            RequestError::Unknown(cause) if !is_direct => cause.mark_possible_effect(PROXY_CAUSE).into(),
            error => error,
        }
    }

    pub(crate) fn read_clock_ms(&self) -> u64 {
        convert_to_ms(self.start_time.elapsed())
    }
}

pub(crate) async fn run_timers(shared: Arc<SharedState>) {
    loop {
        let delay = shared.dispatcher.lock().handle_timers(shared.read_clock_ms());
        match delay {
            Some(delay) => sleep(delay).await,
            None => shared.timer_signal.notified().await,
        }
    }
}

#[derive(Default)]
struct LinkState {
    read_count: AtomicU64,
    /// Whether the link carries the gateway's stream. The dispatcher gets the input of no other link.
    is_active: AtomicBool,
}

/// One HTTP/2 connection to a gateway's URL. It connects on first use, and again after a failure.
pub(crate) struct Link {
    pub(crate) channel: Arc<GatewayChannel>,
    state: Arc<LinkState>,
}

impl Link {
    fn new(endpoint: &Endpoint, shared: Arc<SharedState>, gateway_index: usize) -> Self {
        let state = Arc::<LinkState>::default();
        let reader_state = state.clone();
        let connector_state = shared.clone();
        let record_address = move |address| connector_state.local_addresses.lock()[gateway_index] = address;
        let channel = create_channel(endpoint, record_address, move |size_bytes| {
            reader_state.read_count.fetch_add(1, Ordering::Relaxed);
            if reader_state.is_active.load(Ordering::Relaxed) {
                shared.dispatcher.lock().record_input(shared.read_clock_ms(), gateway_index, size_bytes);
            }
        });
        Self { channel: channel.into(), state }
    }

    pub(crate) fn get_read_count(&self) -> u64 {
        self.state.read_count.load(Ordering::Relaxed)
    }

    fn build_stub(&self, interceptor: &TokenInterceptor) -> GatewayStub {
        KuroshioClient::with_interceptor(GatewayChannel::clone(&self.channel), interceptor.clone())
            .max_decoding_message_size(MAX_REPLY_MESSAGE_BYTES)
    }
}

/// The stream to one gateway.
pub(crate) struct Connection {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) gateway_index: usize,
    pub(crate) attempt_timeout: Duration,
    url: String,
    endpoint: Endpoint,
    interceptor: TokenInterceptor,
    is_traced: bool,
    stub_sender: watch::Sender<GatewayStub>,
    connect_timeout: Duration,
}

impl Connection {
    /// Returns the stub of the current link to the gateway at `gateway_index`, and the task that maintains that link.
    pub(crate) fn prepare_task(
        shared: Arc<SharedState>,
        config: &ClientConfig,
        gateway_index: usize,
    ) -> Result<(watch::Receiver<GatewayStub>, impl Future<Output = ()> + use<>), ConnectError> {
        let url = config.gateway_urls[gateway_index].clone();
        let (endpoint, interceptor) = (build_endpoint(&url, config)?, TokenInterceptor::new(&config.token)?);
        let link = Link::new(&endpoint, shared.clone(), gateway_index);
        let (stub_sender, stub_receiver) = watch::channel(link.build_stub(&interceptor));
        let ClientConfig { attempt_timeout, connect_timeout, .. } = *config;
        let connection = Self {
            shared,
            gateway_index,
            attempt_timeout,
            url,
            endpoint,
            interceptor,
            is_traced: config.handle_server_timing.is_some(),
            stub_sender,
            connect_timeout,
        };
        Ok((stub_receiver, connection.maintain_link(link)))
    }

    pub(crate) fn create_link(&self) -> Link {
        Link::new(&self.endpoint, self.shared.clone(), self.gateway_index)
    }

    /// Keeps a stream open on `link`, and then on each of its replacements.
    async fn maintain_link(self, mut link: Link) {
        loop {
            link.state.is_active.store(true, Ordering::Relaxed);
            self.shared.channels.lock()[self.gateway_index] = Arc::downgrade(&link.channel);
            let new_link = tokio::select! {
                never = self.maintain_stream() => match never {},
                new_link = self.find_replacement(&link) => new_link,
            };
            link.state.is_active.store(false, Ordering::Relaxed);
            link = new_link;
            self.stub_sender.send_replace(link.build_stub(&self.interceptor));
            self.report_failure(describe_replacement(&self.url));
        }
    }

    /// Opens the stream again whenever it ends.
    async fn maintain_stream(&self) -> Infallible {
        let mut failure_count = 0;
        loop {
            let start_time = Instant::now();
            let status =
                self.run_stream().await.err().unwrap_or_else(|| Status::unavailable("the stream ended"));
            let mut failure = parse_status(&status).into_unknown();
            // The error concerns the stream, and says nothing about the calls on it.
            if failure.reason == UnknownReason::InvalidRequest {
                failure.reason = UnknownReason::Unavailable;
            }
            failure.message = format!("{}: {}", self.url, failure.message);
            self.report_failure(failure);
            failure_count =
                if start_time.elapsed() >= STABLE_STREAM_DURATION { 0 } else { failure_count + 1 };
            sleep(draw_backoff(failure_count)).await;
        }
    }

    async fn run_stream(&self) -> Result<(), Status> {
        let (shared, index) = (&self.shared, self.gateway_index);
        let stream_number = shared.dispatcher.lock().get_stream_number(index);
        let sender_state = shared.clone();
        let requests = stream::poll_fn(move |context| {
            let now_ms = sender_state.read_clock_ms();
            sender_state.dispatcher.lock().poll_batch(now_ms, index, stream_number, context.waker())
        });
        let start_ms = shared.read_clock_ms();
        let mut stub = self.stub_sender.borrow().clone();
        let mut request = Request::new(requests);
        if self.is_traced {
            request.metadata_mut().insert(TRACE_HEADER, AsciiMetadataValue::from_static("true"));
        }
        let response = timeout(self.connect_timeout, stub.exchange(request)).await.map_err(|_| {
            Status::deadline_exceeded(format!(
                "no reply within the connect_timeout of {:?}",
                self.connect_timeout
            ))
        })?;
        let mut batches = response?.into_inner();
        let now_ms = shared.read_clock_ms();
        // No call precedes the head of the response, after which a proxy cannot repeat the request. So no call has unseen copies.
        shared.dispatcher.lock().handle_connected(now_ms, index, now_ms - start_ms);
        shared.connection_signal.notify_one();
        while let Some(batch) = batches.message().await? {
            let now_ms = shared.read_clock_ms();
            let completions = shared.dispatcher.lock().handle_replies(now_ms, index, batch);
            for (sender, reply) in completions {
                // The caller may have dropped its future.
                let _ = sender.send(Ok(reply));
            }
        }
        Ok(())
    }

    fn report_failure(&self, failure: Unknown) {
        let now_ms = self.shared.read_clock_ms();
        self.shared.dispatcher.lock().handle_disconnected(now_ms, self.gateway_index, failure);
        self.shared.connection_signal.notify_one();
    }
}

pub(crate) fn describe_replacement(url: &str) -> Unknown {
    Unknown::new(UnknownReason::Unavailable, format!("{url}: the connection failed a readiness probe"))
}

/// Ends the request stream, which the HTTP/2 connection owns and which would keep that connection open.
impl Drop for Connection {
    fn drop(&mut self) {
        self.report_failure(Unknown::new(UnknownReason::Unavailable, "the client was shut down"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_plaintext_url_requires_allow_plaintext() {
        let (url, config) = ("http://gateway.invalid:4500", ClientConfig::new([""], "token"));
        let message = build_endpoint(url, &config).map(drop).unwrap_err().to_string();
        assert!(message.contains(url) && message.contains("allow_plaintext"), "{message}");
        assert!(build_endpoint(url, &ClientConfig { allow_plaintext: true, ..config }).is_ok());
    }
}
