//! Resolves the names of peers, and keeps their last addresses for an outage of DNS.
//!
//! An outdated address is harmless, because every connection verifies the peer's certificate.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

/// The age of a lookup after which the earlier addresses of its name are used.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);
const MAX_LOOKUP_THREAD_COUNT: usize = 128;
const MAX_PREFETCH_COUNT: usize = 4;

type LookupFunction = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

struct NameState {
    /// The result of the last successful lookup, or else the last error.
    result: Result<Vec<SocketAddr>, String>,
    /// Set while a lookup runs.
    lookup_started_at: Option<Instant>,
}

pub(crate) struct Resolver {
    lookup_function: LookupFunction,
    names: Mutex<HashMap<String, watch::Sender<NameState>>>,
    thread_permits: Arc<Semaphore>,
    prefetch_permits: Semaphore,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(|host_and_port| Ok(host_and_port.to_socket_addrs()?.collect())))
    }
}

fn finish_lookup(name: &watch::Sender<NameState>, result: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|state| {
        state.lookup_started_at = None;
        if result.is_ok() || state.result.is_err() {
            state.result = result.map_err(|error| error.to_string());
        }
    });
}

impl Resolver {
    fn new(lookup_function: LookupFunction) -> Self {
        Self {
            lookup_function,
            names: Mutex::default(),
            thread_permits: Arc::new(Semaphore::new(MAX_LOOKUP_THREAD_COUNT)),
            prefetch_permits: Semaphore::new(MAX_PREFETCH_COUNT),
        }
    }

    /// Returns the current addresses of `host_and_port`, or its earlier ones if the lookup fails or is slow.
    pub async fn resolve_host(&self, host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host_and_port.parse() {
            return Ok(vec![address]);
        }
        let (mut name, started_at) = self.ensure_lookup(host_and_port);
        _ = timeout_at(started_at + FALLBACK_DELAY, name.wait_for(|state| state.lookup_started_at.is_none()))
            .await;
        let state = name.wait_for(|state| state.lookup_started_at.is_none() || state.result.is_ok()).await;
        state.expect("names holds the sender").result.clone().map_err(io::Error::other)
    }

    /// Resolves a name before its first use, which may fall into an outage.
    pub async fn prefetch_host(&self, host_and_port: &str) {
        let _permit = self.prefetch_permits.acquire().await;
        if !self.names.lock().contains_key(host_and_port) {
            _ = self.resolve_host(host_and_port).await;
        }
    }

    /// Makes `addresses` the last result of a name whose lookup never ends.
    #[cfg(test)]
    pub fn pin_addresses(&self, host_and_port: &str, addresses: Vec<SocketAddr>) {
        let state = NameState { result: Ok(addresses), lookup_started_at: Some(Instant::now()) };
        self.names.lock().insert(host_and_port.into(), watch::Sender::new(state));
    }

    /// Starts a lookup unless one runs, and returns its start time.
    fn ensure_lookup(&self, host_and_port: &str) -> (watch::Receiver<NameState>, Instant) {
        let mut names = self.names.lock();
        let create_name =
            || watch::Sender::new(NameState { result: Err(String::new()), lookup_started_at: None });
        let name = names.entry(host_and_port.into()).or_insert_with(create_name).clone();
        let (receiver, now) = (name.subscribe(), Instant::now());
        if let Some(started_at) = name.borrow().lookup_started_at {
            return (receiver, started_at);
        }
        name.send_modify(|state| state.lookup_started_at = Some(now));
        let (host_and_port, lookup_function, permits) =
            (host_and_port.to_owned(), self.lookup_function.clone(), self.thread_permits.clone());
        tokio::spawn(async move {
            let (permit, thread_name_state) = (permits.acquire_owned().await, name.clone());
            // A lookup can block for 10 s, and the runtime's blocking threads also evaluate bundles.
            let result = thread::Builder::new().name("dns-lookup".into()).spawn(move || {
                finish_lookup(&thread_name_state, lookup_function(&host_and_port));
                drop(permit);
            });
            if let Err(error) = result {
                finish_lookup(&name, Err(error));
            }
        });
        (receiver, now)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use kuroshio_testing::{WAIT_TIMEOUT, wait_until};
    use tokio::time::timeout;

    use super::*;

    const HOST: &str = "node.test:1";

    /// Each lookup waits for an answer from the returned sender, and fails once that is dropped.
    fn create_resolver() -> (Resolver, mpsc::Sender<SocketAddr>) {
        let (sender, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        (
            Resolver::new(Arc::new(move |_| Ok(vec![receiver.lock().recv().map_err(io::Error::other)?]))),
            sender,
        )
    }

    #[tokio::test]
    async fn slow_or_failed_lookup_returns_the_last_address() {
        let (resolver, answers) = create_resolver();
        let [first, second] = [1, 2].map(|index| SocketAddr::from(([127, 0, 0, index], 1)));
        let resolve_host =
            async || timeout(WAIT_TIMEOUT, resolver.resolve_host(HOST)).await.unwrap().unwrap();
        answers.send(first).unwrap();
        resolver.prefetch_host(HOST).await;
        assert_eq!(resolve_host().await, [first]);
        answers.send(second).unwrap();
        wait_until("the late answer is used", async || resolve_host().await == [second]).await;
        drop(answers);
        assert!(resolver.resolve_host("other.test:1").await.is_err());
        for _ in 0..3 {
            assert_eq!(resolve_host().await, [second]);
        }
    }

    #[test]
    fn silent_lookup_occupies_no_blocking_thread() {
        let (resolver, answers) = create_resolver();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(1)
            .enable_time()
            .build()
            .unwrap();
        runtime.block_on(async {
            let _answers = answers;
            assert!(timeout(2 * FALLBACK_DELAY, resolver.resolve_host(HOST)).await.is_err());
            timeout(WAIT_TIMEOUT, tokio::task::spawn_blocking(|| ())).await.unwrap().unwrap();
        });
    }
}
