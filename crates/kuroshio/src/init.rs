//! `kuroshio init`: founds a cluster of real machines from a plan file. `deploy/plan.toml` explains every field.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use kuroshio_catalog::{NodeSpec, describe_region_limit};
use kuroshio_node::files::{read_pem_file, read_toml_file, write_json_file, write_private_file};
use kuroshio_progress::print_message;
use kuroshio_proto::{DiskId, NodeId, RegionId};
use serde::Deserialize;

use crate::founding::{
    CLUSTER_FILE, CONFIG_FILE, ClientCertificates, Founding, NodeSettings, build_client_tls_section,
    describe_boringssl_settings, format_address, generate_client_authority, get_node_directory,
    lock_directory, validate_host,
};
use crate::region_matrix::RegionMatrix;
use crate::rotating_secret::RotatingSecret;

#[derive(clap::Args)]
pub struct InitArguments {
    /// The regions and nodes, in TOML.
    #[arg(long, value_name = "FILE")]
    plan: PathBuf,
    /// The directory to write. Copy nodes/NAME to each machine, and keep the rest secret.
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    regions: Vec<String>,
    rtt_ms: Vec<Vec<f64>>,
    shards_per_node: Option<usize>,
    /// Further names and addresses for every generated certificate, such as those of a load balancer.
    #[serde(default)]
    shared_hosts: Vec<String>,
    /// The domains and networks of later nodes, for which the generated authority is also valid.
    #[serde(default)]
    permitted_hosts: Vec<String>,
    /// The private authority of the certificates that `config.client_tls` names.
    client_authority_file: Option<PathBuf>,
    /// Fields for every `node.toml`.
    #[serde(default)]
    config: toml::Table,
    #[serde(rename = "node")]
    nodes: Vec<PlannedNode>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PlannedNode {
    name: String,
    region: String,
    zone: String,
    host: String,
    #[serde(default = "get_default_port::<4500>")]
    client_port: u16,
    #[serde(default = "get_default_port::<4501>")]
    peer_port: u16,
    core_count: usize,
    memory_mib: usize,
}

fn get_default_port<const PORT: u16>() -> u16 {
    PORT
}

/// Generates an authority and adds `[client_tls]` to the plan, unless it has that section or allows plain text.
fn choose_client_certificates(plan: &mut Plan, plan_path: &Path) -> Result<ClientCertificates> {
    let has_certificates = plan.config.contains_key("client_tls");
    ensure!(
        has_certificates || plan.client_authority_file.is_none(),
        "client_authority_file is set, expected only together with [config.client_tls]"
    );
    if has_certificates || plan.config.get("allow_plaintext_clients") == Some(&true.into()) {
        ensure!(
            plan.shared_hosts.is_empty() && plan.permitted_hosts.is_empty(),
            "shared_hosts or permitted_hosts is set, expected only if `init` generates the certificates"
        );
        let authority_path =
            plan.client_authority_file.as_ref().map(|file| plan_path.with_file_name("").join(file));
        let authority_pem = authority_path.as_deref().map(read_pem_file).transpose();
        return Ok(ClientCertificates::External {
            authority_pem: authority_pem.context("client_authority_file is invalid")?,
        });
    }
    plan.shared_hosts.iter().try_for_each(|host| validate_host("an element of shared_hosts", host))?;
    plan.config.extend(build_client_tls_section());
    let (shared_hosts, permitted_hosts) = (plan.shared_hosts.clone(), plan.permitted_hosts.clone());
    let authority = generate_client_authority(&build_node_specs(plan)?, [&shared_hosts, &permitted_hosts])?;
    Ok(ClientCertificates::Generated {
        authority: RotatingSecret::new(authority),
        shared_hosts,
        permitted_hosts,
    })
}

fn build_node_specs(plan: &Plan) -> Result<Vec<NodeSpec>> {
    let scheme = if plan.config.contains_key("client_tls") { "https" } else { "http" };
    let mut node_counts = vec![0; plan.regions.len()];
    let build_spec = |node: &PlannedNode| {
        let PlannedNode { name, region, host, .. } = node;
        validate_host(&format!("the host of node {name:?}"), host)?;
        ensure!(
            node.client_port != node.peer_port && node.client_port.min(node.peer_port) > 0,
            "node {name:?} has client_port {} and peer_port {}, expected two different ports above 0",
            node.client_port,
            node.peer_port
        );
        let region_index = plan.regions.iter().position(|known| known == region).with_context(|| {
            format!("node {name:?} has region {region:?}, expected one of {:?}", plan.regions)
        })?;
        let id = NodeId::new(RegionId(region_index.try_into()?), node_counts[region_index]);
        node_counts[region_index] += 1;
        Ok(NodeSpec {
            id,
            name: name.clone(),
            zone: node.zone.clone(),
            peer_address: format_address(host, node.peer_port),
            client_url: format!("{scheme}://{}", format_address(host, node.client_port)),
            disk: DiskId(rand::random()),
            core_count: node.core_count,
        })
    };
    plan.nodes.iter().map(build_spec).collect()
}

/// Returns whether `existing` has the plan of `planned`, and `directory` lacks the file that `init` writes last.
fn is_interrupted_founding(directory: &Path, existing: &Founding, planned: &Founding) -> bool {
    let describe_plan = |Founding { spec, .. }: &Founding| {
        let nodes: Vec<_> =
            spec.nodes.iter().map(|node| NodeSpec { disk: DiskId(0), ..node.clone() }).collect();
        (spec.regions.clone(), nodes, spec.shards_per_node)
    };
    !directory.join(CLUSTER_FILE).exists() && describe_plan(existing) == describe_plan(planned)
}

pub fn run_init(arguments: &InitArguments) -> Result<()> {
    let directory = &arguments.output_directory;
    let mut plan: Plan = read_toml_file(&arguments.plan)?;
    let client_certificates = choose_client_certificates(&mut plan, &arguments.plan)?;
    let matrix = RegionMatrix { regions: plan.regions.clone(), rtt_ms: plan.rtt_ms.clone() };
    let min_core_count = plan.nodes.iter().map(|node| node.core_count).min().unwrap_or(1);
    let mut founding = Founding::plan_founding(
        matrix.select_regions(plan.regions.len())?,
        build_node_specs(&plan)?,
        plan.shards_per_node.unwrap_or(min_core_count.div_ceil(2)),
    )?;
    founding.client_certificates = client_certificates;
    founding.planned_config = Some(toml::to_string(&plan.config)?);
    let render_config = |founding: &Founding, node: &PlannedNode| {
        let ports = [node.client_port, node.peer_port];
        let settings = NodeSettings::new(&node.host, ports, node.memory_mib, node.core_count);
        founding.render_config(&node.name, &settings, &plan.config)
    };
    plan.nodes.iter().try_for_each(|node| render_config(&founding, node).map(drop))?;
    let allow_fewer_zones = plan.config.get("allow_fewer_zones") == Some(&true.into());
    let notices = founding.spec.validate_failure_domains(allow_fewer_zones)?;
    // Without the setting, only a region of one node has a notice. Loopback addresses describe a test on one machine.
    let is_local = plan.nodes.iter().all(|node| node.host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback()));
    ensure!(
        notices.is_empty() || allow_fewer_zones || is_local,
        "the plan has a region of one node, which acknowledges commits on one disk:\n  {}\nTo accept that the loss of \
         that disk destroys databases, set allow_fewer_zones = true under [config]",
        notices.join("\n  ")
    );
    for notice in notices.into_iter().chain(describe_region_limit(&plan.regions)) {
        print_message!("Notice: {notice}");
    }
    let _lock = lock_directory(directory)?;
    match Founding::load_founding(directory)? {
        None => founding.write_founding(directory)?,
        Some(existing) if is_interrupted_founding(directory, &existing, &founding) => founding = existing,
        Some(_) => bail!("{} already holds a cluster, expected an unused directory", directory.display()),
    }
    for node in &plan.nodes {
        let config_path = get_node_directory(directory, &node.name).join(CONFIG_FILE);
        if !config_path.is_file() {
            write_private_file(&config_path, render_config(&founding, node)?.as_bytes())?;
        }
    }
    write_json_file(&directory.join(CLUSTER_FILE), &founding.build_cluster_file()?)?;
    print_message!(
        "Founded {} nodes and {} shards in {}.\nCopy nodes/NAME to each machine, and run there: kuroshio node --config {CONFIG_FILE}",
        plan.nodes.len(),
        founding.spec.shards.len(),
        directory.display()
    );
    let mut hosts = plan.nodes.iter().map(|node| &node.host).chain(&plan.shared_hosts);
    let is_generated = matches!(founding.client_certificates, ClientCertificates::Generated { .. });
    if is_generated && hosts.any(|host| host.parse::<IpAddr>().is_ok()) {
        print_message!("{}", describe_boringssl_settings());
    }
    if !plan.config.contains_key("no_http_proxy") {
        print_message!(
            "Deno KV writes will need a request id. If no HTTP proxy is in front, add `no_http_proxy = true` as the \
             first line of each {CONFIG_FILE}."
        );
    }
    Ok(())
}
