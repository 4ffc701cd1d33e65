//! `kuroshio cluster add-node`.
//!
//! The data directory gets its disk id before the node is registered, and `node.toml` is written last. So an
//! interrupted command can be repeated, and no two directories ever carry the same disk id.

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::{MembershipChange, NodeDefinition};
use kuroshio_node::DataDirectory;
use kuroshio_node::files::{read_toml_file, write_private_file};
use kuroshio_progress::{print_message, print_notice};

use super::session::Session;
use crate::founding::{
    CONFIG_FILE, ClientCertificates, DATA_DIRECTORY, Founding, NodeSettings, build_client_tls_section,
    format_address, get_node_directory, merge_table, validate_host, validate_node_name,
};

/// The fields of `node.toml` that a new node does not inherit.
const INDIVIDUAL_FIELDS: [&str; 7] = [
    "name",
    "client_listen_address",
    "peer_listen_address",
    "memory_mib",
    "worker_thread_count",
    "data_directory",
    "watermark_directory",
];

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The name that operators see.
    name: String,
    /// The name of its region.
    #[arg(long)]
    region: String,
    /// Its failure domain within the region.
    #[arg(long)]
    zone: String,
    /// The name or address at which clients and other nodes reach it.
    #[arg(long)]
    host: String,
    /// The port for clients.
    #[arg(long, value_name = "PORT", default_value_t = 4500)]
    client_port: u16,
    /// The port for other nodes, on TCP and UDP.
    #[arg(long, value_name = "PORT", default_value_t = 4501)]
    peer_port: u16,
    /// Its number of CPU cores, which decides its share of the replicas.
    #[arg(long, value_name = "N")]
    core_count: usize,
    /// Its memory for caches and queues.
    #[arg(long, value_name = "MIB")]
    memory_mib: usize,
    /// A line for its node.toml. Other settings are those of an existing node.
    #[arg(long = "set", value_name = "TOML")]
    overrides: Vec<toml::Table>,
}

/// Returns the settings of a new node in a directory that has no `node.toml`, as after a restore of the founding file.
fn build_founding_config(founding: &Founding) -> Result<toml::Table> {
    let source =
        if founding.planned_config.is_some() { "the plan's [config]" } else { "the default settings" };
    print_notice!(
        "warning: --directory has no {CONFIG_FILE} of an existing node, so the new one has {source} and those of --set"
    );
    Ok(match (&founding.planned_config, &founding.client_certificates) {
        (Some(text), _) => text.parse().context("planned_config is invalid")?,
        (None, ClientCertificates::Generated { .. }) => build_client_tls_section(),
        (None, ClientCertificates::External { .. }) => toml::Table::new(),
    })
}

/// Returns the settings of an existing node, preferably one of the same region, with those of `arguments`.
fn build_overrides(session: &Session, arguments: &JoinArguments) -> Result<toml::Table> {
    let cluster = &session.cluster;
    let region_index =
        cluster.regions.iter().position(|name| *name == arguments.region).with_context(|| {
            format!("--region is {:?}, expected one of {:?}", arguments.region, cluster.regions)
        })?;
    let templates = cluster.nodes.iter().map(|node| {
        (
            node.region != arguments.region,
            get_node_directory(&session.directory, &node.name).join(CONFIG_FILE),
        )
    });
    let mut table = match templates.filter(|(_, path)| path.exists()).min() {
        Some((_, path)) => read_toml_file(&path)?,
        None => build_founding_config(&session.founding)?,
    };
    table.retain(|field, _| !INDIVIDUAL_FIELDS.contains(&field));
    if let Some(rtt_ms) =
        table.get_mut("testing").and_then(|testing| testing.get_mut("network")?.get_mut("rtt_ms"))
    {
        *rtt_ms = cluster.rtt_ms[region_index].clone().into();
    }
    arguments.overrides.iter().for_each(|overrides| merge_table(&mut table, overrides));
    ensure!(
        table.contains_key("client_tls")
            || table.get("allow_plaintext_clients") == Some(&true.into())
            || cluster.nodes.iter().any(|node| !node.url.starts_with("https:")),
        "all nodes serve clients with TLS, expected --set for client_tls.certificate_file and client_tls.key_file"
    );
    Ok(table)
}

pub async fn add_node(session: &mut Session, arguments: &JoinArguments) -> Result<()> {
    let JoinArguments { name, host, client_port, peer_port, core_count, memory_mib, .. } = arguments;
    validate_node_name(name)?;
    validate_host("--host", host)?;
    session.founding.validate_new_host(host)?;
    let node_directory = get_node_directory(&session.directory, name);
    let config_path = node_directory.join(CONFIG_FILE);
    ensure!(!config_path.exists(), "{} exists, expected an unused node name", config_path.display());

    let overrides = build_overrides(session, arguments)?;
    let settings = NodeSettings::new(host, [*client_port, *peer_port], *memory_mib, *core_count);
    let config = session.founding.render_config(name, &settings, &overrides)?;
    let scheme = if overrides.contains_key("client_tls") { "https" } else { "http" };
    session.refresh_topology().await?;
    let definition = NodeDefinition {
        name: name.clone(),
        region: arguments.region.clone(),
        zone: arguments.zone.clone(),
        peer_address: format_address(host, *peer_port),
        client_url: format!("{scheme}://{}", format_address(host, *client_port)),
        disk: DataDirectory::ensure_identity(
            &node_directory.join(DATA_DIRECTORY),
            session.founding.get_owner(name),
        )?,
        core_count: *core_count,
        lost_node_ids: session.founding.lost_node_ids.clone(),
    };
    let topology = session.change_membership(&MembershipChange::AddNode(definition)).await?;
    let node = topology.find_node(name).with_context(|| format!("node {name:?} was removed"))?;
    session.founding.write_node_files(&session.directory, &node.spec)?;
    write_private_file(&config_path, config.as_bytes())?;
    print_message!(
        "Added node {name}.\nCopy {} to its machine, and run there: kuroshio node --config {CONFIG_FILE}",
        node_directory.display()
    );
    Ok(())
}
