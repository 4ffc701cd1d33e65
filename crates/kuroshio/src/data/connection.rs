//! The flags that every data command shares: the cluster to connect to, and the form of the output.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::builder::BoolishValueParser;
use kuroshio_backup::Connection;
use kuroshio_client::{Client, ClientConfig};

const DEFAULT_CLUSTER_PATH: &str = ".kuroshio/cluster.json";
/// The time for which a transfer waits for one request, unless `--timeout-s` is given. It is below the default
/// `request_retention_ms`, after which the request ids of a load expire.
const BULK_TOTAL_TIMEOUT: Duration = Duration::from_secs(1800);
/// A transfer keeps megabytes in flight, which a slow link must not receive twice.
const BULK_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct CommonArguments {
    /// The cluster file that `init` or `dev` wrote [env: KUROSHIO_CLUSTER] [default: .kuroshio/cluster.json]
    #[arg(long, global = true, value_name = "FILE", conflicts_with = "url")]
    cluster: Option<PathBuf>,
    /// The region of the cluster file whose nodes to use [default: the first that answers]
    #[arg(long, global = true, conflicts_with = "url")]
    region: Option<String>,
    /// The URLs of nodes, separated by commas, in place of a cluster file [env: KUROSHIO_URL]
    #[arg(long, global = true)]
    url: Option<String>,
    /// The bearer token [default: the admin token of the cluster file]
    #[arg(long, global = true, env = "KUROSHIO_TOKEN", hide_env_values = true, allow_hyphen_values = true)]
    token: Option<String>,
    /// The PEM file of the authority that signed the nodes' TLS certificates.
    #[arg(long, global = true, value_name = "FILE", env = "KUROSHIO_AUTHORITY")]
    authority: Option<PathBuf>,
    /// Send tokens unencrypted to http:// URLs of other machines.
    #[arg(long, global = true, env = "KUROSHIO_ALLOW_PLAINTEXT", value_parser = BoolishValueParser::new())]
    pub allow_plaintext: bool,
    /// The time for which one request is retried [default: 30; 1800 for import, backup and restore]
    #[arg(long, global = true, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    timeout_s: Option<u32>,
    /// Print one JSON object per line instead of a table.
    #[arg(long, global = true)]
    pub json: bool,
}

impl CommonArguments {
    pub async fn connect_client(&self) -> Result<Client> {
        let mut first_error = None;
        for config in self.list_configs(None)? {
            match Client::connect(config).await {
                Ok(client) => return Ok(client),
                Err(error) => first_error = first_error.or(Some(error.into())),
            }
        }
        Err(first_error.expect("there is at least 1 configuration"))
    }

    /// Connects for a command that has no end, and that must therefore outlast the loss of a region.
    pub async fn connect_with_failover(&self, name: &str) -> Result<Connection> {
        let (arguments, request_timeout) = (self.clone(), self.list_configs(None)?[0].total_timeout);
        Connection::connect(name, None, request_timeout, move |_| arguments.list_configs(None)).await
    }

    /// Returns the time for which a transfer retries one request.
    pub fn get_bulk_timeout(&self) -> Duration {
        self.timeout_s.map_or(BULK_TOTAL_TIMEOUT, |seconds| Duration::from_secs(seconds.into()))
    }

    /// Connects for a transfer of the database `name`, if possible through its home region.
    pub async fn connect_for_transfer(&self, name: &str, home_region: Option<&str>) -> Result<Connection> {
        self.connect_with_bulk_timeouts(name, home_region, false).await
    }

    /// Connects for a backup of the database `name`. A deletion waits for a follower for less than [`BULK_ATTEMPT_TIMEOUT`],
    /// so with `will_follow` the connection also detects paused nodes.
    pub async fn connect_for_backup(&self, name: &str, will_follow: bool) -> Result<Connection> {
        self.connect_with_bulk_timeouts(name, None, will_follow).await
    }

    async fn connect_with_bulk_timeouts(
        &self,
        name: &str,
        home_region: Option<&str>,
        detects_pauses: bool,
    ) -> Result<Connection> {
        let (arguments, total_timeout) = (self.clone(), self.get_bulk_timeout());
        let adapt_config = move |config| ClientConfig {
            total_timeout,
            overload_timeout: Duration::MAX,
            attempt_timeout: BULK_ATTEMPT_TIMEOUT,
            silence_timeout: BULK_ATTEMPT_TIMEOUT,
            detects_pauses,
            ..config
        };
        Connection::connect(name, home_region.map(Into::into), total_timeout, move |preferred_region| {
            Ok(arguments.list_configs(preferred_region)?.into_iter().map(adapt_config).collect())
        })
        .await
    }

    /// Returns the gateways to try, in order. A flag overrides the environment.
    fn list_gateway_configs(&self, preferred_region: Option<&str>) -> Result<Vec<ClientConfig>> {
        let read_variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let has_cluster_flag = self.cluster.is_some() || self.region.is_some();
        // The parser misses the conflict if a subcommand separates the flags.
        ensure!(!has_cluster_flag || self.url.is_none(), "--url cannot be used with --cluster or --region");
        if let Some(urls) = self.url.clone().or(read_variable("KUROSHIO_URL").filter(|_| !has_cluster_flag)) {
            let token = self.token.as_ref().context("a URL requires --token or KUROSHIO_TOKEN")?;
            return Ok(vec![ClientConfig::new(urls.split(',').map(str::trim), token)]);
        }
        let path = self.cluster.clone().or(read_variable("KUROSHIO_CLUSTER").map(PathBuf::from));
        let cluster = crate::admin_client::load_cluster_file(path.unwrap_or(DEFAULT_CLUSTER_PATH.into()))
            .context("expected --cluster FILE, or --url and --token")?;
        // A retired region stays in the file.
        let mut regions = cluster.regions.clone();
        regions.retain(|region| cluster.nodes.iter().any(|node| node.region == *region));
        if let Some(region) = &self.region {
            ensure!(regions.contains(region), "--region is {region:?}, expected one of {regions:?}");
            regions = vec![region.clone()];
        }
        ensure!(!regions.is_empty(), "the cluster file has 0 regions, expected at least 1");
        regions.sort_by_key(|region| Some(region.as_str()) != preferred_region);
        Ok(regions.iter().map(|region| cluster.build_client_config(region)).collect())
    }

    /// Returns the configurations to try, in order. There is at least 1.
    fn list_configs(&self, preferred_region: Option<&str>) -> Result<Vec<ClientConfig>> {
        let read_authority = |path: &PathBuf| {
            kuroshio_node::files::read_pem_file(path)
                .with_context(|| format!("cannot read --authority {path:?}"))
        };
        let authority_pem = self.authority.as_ref().map(read_authority).transpose()?;
        let total_timeout = self.timeout_s.map(|seconds| Duration::from_secs(seconds.into()));
        let apply_flags = |config: ClientConfig| ClientConfig {
            token: self.token.clone().unwrap_or(config.token),
            authority_pem: authority_pem.clone().or(config.authority_pem),
            allow_plaintext: self.allow_plaintext || config.allow_plaintext,
            total_timeout: total_timeout.unwrap_or(config.total_timeout),
            ..config
        };
        Ok(self.list_gateway_configs(preferred_region)?.into_iter().map(apply_flags).collect())
    }
}
