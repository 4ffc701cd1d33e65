//! The settings of a client.

use std::time::Duration;

/// The settings of a [`Client`](crate::Client). Start from [`ClientConfig::new`].
#[derive(Clone)]
pub struct ClientConfig {
    /// The `http` or `https` URLs of nodes, normally those of the client's own region.
    pub gateway_urls: Vec<String>,
    /// The bearer token.
    pub token: String,
    /// The certificate authority of `https` gateways, in PEM form. `None` uses the system's root certificates.
    pub authority_pem: Option<String>,
    /// Whether an `http` URL may name another machine, so that the token and the data cross the network unencrypted.
    pub allow_plaintext: bool,
    /// The time without a reply after which a call's gateway is checked. If that is not ready, the call also goes to another.
    /// An administrative request is sent again in any case.
    pub attempt_timeout: Duration,
    /// The time after which a call ends with the unknown reason `Timeout`, or with that of its last refusal.
    pub total_timeout: Duration,
    /// The longest time for which a call waits in the client while its database answers earlier calls. It then ends with
    /// `Overloaded`, or at once if the queue cannot drain in this time.
    pub overload_timeout: Duration,
    /// The time to open a stream to one gateway.
    pub connect_timeout: Duration,
    /// The time, beyond one round trip, for which a gateway with pending calls may send nothing before its calls
    /// move to other gateways. It should be a few times the gateways' heartbeat interval of 100 ms.
    pub silence_timeout: Duration,
    /// The retries per second, after refusals and attempt timeouts, that are permitted while no call succeeds.
    /// Successful calls add to the budget. `u32::MAX` in effect disables it.
    pub min_retries_per_s: u32,
    /// The number of unfinished calls at which a new call, or the newest one of a longer queue, fails with `Overloaded`.
    pub max_pending_call_count: usize,
    /// The capacity of the cache of [`Database::transact`](crate::Database::transact), over all databases. Every read and
    /// commit updates it, which 0 disables.
    pub transaction_cache_bytes: u64,
    /// The number of conflicting runs after which `transact` fails. Conflicts between the client's own transactions do not count.
    pub max_transaction_run_count: u32,
    /// Whether the client probes its gateways continuously, and leaves a paused one whatever `silence_timeout` is.
    #[doc(hidden)]
    pub detects_pauses: bool,
    /// If set, the cluster traces this client's commits and small reads. Before each returns, its task calls this function with the
    /// times, in the form of a `Server-Timing` header.
    pub handle_server_timing: Option<fn(&str)>,
}

impl ClientConfig {
    /// Returns the default settings for `gateway_urls` and `token`.
    pub fn new(gateway_urls: impl IntoIterator<Item = impl Into<String>>, token: impl Into<String>) -> Self {
        Self {
            gateway_urls: gateway_urls.into_iter().map(Into::into).collect(),
            token: token.into(),
            authority_pem: None,
            allow_plaintext: false,
            attempt_timeout: Duration::from_secs(2),
            total_timeout: Duration::from_secs(30),
            overload_timeout: Duration::from_secs(30),
            connect_timeout: Duration::from_secs(5),
            silence_timeout: Duration::from_millis(300),
            min_retries_per_s: 1000,
            max_pending_call_count: 1_000_000,
            transaction_cache_bytes: 64 << 20,
            max_transaction_run_count: 20,
            detects_pauses: false,
            handle_server_timing: None,
        }
    }
}
