//! A run in which finalizations race with downgrades, joins, faults and each other.

use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{Catalog, Survive, UnsupportedVersion, VersionRecord};
use kuroshio_checker::Summary;
use kuroshio_proto::{NodeId, ProtocolVersion, RegionId};
use rand::Rng;

use crate::placement::draw_managed_config;
use crate::random::{Draw, Random};
use crate::{Load, LoadOptions, RarePath, Simulation, SimulationConfig};

const OLD_VERSION: ProtocolVersion = ProtocolVersion::LATEST;
const NEW_VERSION: ProtocolVersion = OLD_VERSION.get_next();
const MAX_RACE_COUNT: usize = 3;
/// Covers a finalization for which every node reports.
const RACE_DURATION: Duration = Duration::from_secs(3);

pub(crate) fn simulate_rolling_upgrade(random: &mut Random) -> (Simulation, Summary) {
    let config = draw_managed_config(SimulationConfig::draw_config(random), random);
    let mut simulation = Simulation::new(config, random.random());
    let client = simulation.create_database("game", RegionId(0), Survive::Zone);
    let load =
        Load::start(&mut simulation, client, LoadOptions { operations_per_s: 5, ..LoadOptions::default() });
    upgrade_nodes(&mut simulation);
    for _ in 0..MAX_RACE_COUNT {
        race_finalization(&mut simulation, random);
        if simulation.fetch_topology().cluster_version.active == NEW_VERSION {
            break;
        }
        if let Some(&old_node) = list_old_nodes(&simulation).first() {
            check_blocked_finalization(&mut simulation, old_node);
        }
        upgrade_nodes(&mut simulation);
    }
    assert_no_early_activation(&simulation);
    simulation.poll_until(finalize_upgrade);
    for node in simulation.list_nodes() {
        let result = install_program(&mut simulation, node, OLD_VERSION);
        assert!(result.is_err(), "cluster version: node {node} permits a downgrade after the finalization");
    }
    simulation.wait_until("every node accepts the operations of the new version", |simulation| {
        iter_catalogs(simulation).all(|catalog| catalog.require_cluster_version(NEW_VERSION).is_ok())
    });
    let history = load.check_history(&mut simulation);
    (simulation, history)
}

impl Simulation {
    /// Restarts the nodes with the latest program, and finalizes the upgrade. The cluster was founded with the previous one.
    pub fn upgrade_cluster(&mut self) {
        for node in self.list_nodes() {
            self.get_node(node).0.program.version = ProtocolVersion::LATEST;
            self.kill_node(node);
            self.start_node(node);
        }
        self.poll_until(|simulation| {
            let result = simulation.call_catalog(|catalog| async move { catalog.finalize_upgrade().await });
            result.map(drop).map_err(|error| error.to_string())
        });
    }

    /// Stops all nodes, performs `kuroshio migrate` on each, and starts them with the latest program.
    pub fn begin_migration(&mut self) {
        self.list_nodes().into_iter().for_each(|node| self.kill_node(node));
        for node in self.list_nodes() {
            let program = &mut self.get_node(node).0.program;
            program.version = ProtocolVersion::LATEST;
            program.stored_record.set(Some(VersionRecord::from_founding_version(program.version)));
            self.start_node(node);
        }
    }

    /// Returns whether every running node has the latest cluster version.
    pub fn is_migrated(&self) -> bool {
        iter_catalogs(self).all(|catalog| catalog.get_cluster_version() == ProtocolVersion::LATEST)
    }
}

fn iter_catalogs(simulation: &Simulation) -> impl Iterator<Item = Arc<Catalog>> {
    simulation.nodes.keys().filter_map(|&node| simulation.get_catalog(node))
}

fn list_old_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.nodes.values().filter(|node| node.program.version == OLD_VERSION).map(|node| node.id).collect()
}

fn assert_no_early_activation(simulation: &Simulation) {
    let old_nodes = list_old_nodes(simulation);
    assert!(
        old_nodes.is_empty()
            || iter_catalogs(simulation).all(|catalog| catalog.require_cluster_version(NEW_VERSION).is_err()),
        "cluster version: {NEW_VERSION} is active while the nodes {old_nodes:?} have the earlier program"
    );
}

/// Restarts `node` with the program of `version`, unless its data directory refuses that.
fn install_program(
    simulation: &mut Simulation,
    node: NodeId,
    version: ProtocolVersion,
) -> Result<(), UnsupportedVersion> {
    assert_no_early_activation(simulation);
    let program = &mut simulation.get_node(node).0.program;
    program.stored_record.get().map_or(Ok(()), |record| record.require_support(version))?;
    tracing::info!(%version, "installing the program");
    program.version = version;
    simulation.kill_node(node);
    simulation.start_node(node);
    Ok(())
}

fn upgrade_nodes(simulation: &mut Simulation) {
    for node in list_old_nodes(simulation) {
        install_program(simulation, node, NEW_VERSION).expect("cluster version: an upgrade is refused");
        simulation.wait_until("the upgraded node is ready", |simulation| simulation.is_node_ready(node));
    }
}

fn finalize_upgrade(simulation: &mut Simulation) -> Result<(), String> {
    let result = simulation.call_catalog(|catalog| async move { catalog.finalize_upgrade().await });
    assert_no_early_activation(simulation);
    result.map(drop).map_err(|error| error.to_string())
}

/// Starts finalizations, and changes the nodes during them.
fn race_finalization(simulation: &mut Simulation, random: &mut Random) {
    let nodes = simulation.list_nodes();
    for _ in 0..random.choose_value(&[1, 1, 2]) {
        let (node, handle) = (random.choose_value(&nodes), simulation.get_handle());
        let Some(catalog) = simulation.get_catalog(node) else { continue };
        let delay = Duration::from_millis(random.draw_logarithmic(1..=500));
        simulation.spawn_task(Some(node), async move {
            handle.sleep_for(delay).await;
            catalog.finalize_upgrade().await
        });
    }
    if random.random_ratio(1, 3) {
        simulation.start_fault_schedule();
    }
    simulation.run_until(RACE_DURATION, |simulation| {
        iter_catalogs(simulation)
            .any(|catalog| catalog.get_topology().cluster_version.required == NEW_VERSION)
    });
    // A paused node prolongs the confirmation.
    let (paused_node, node) = (random.choose_value(&nodes), random.choose_value(&nodes));
    simulation.pause_node(paused_node, false);
    simulation.run_for(Duration::from_micros(random.draw_logarithmic(100..=500_000)));
    if random.random_ratio(1, 4) {
        simulation.end_faults();
        simulation.pause_intermittently(paused_node, Duration::from_secs(1), Duration::ZERO);
        let node = simulation.register_node(node.get_region(), "zone-0");
        if simulation.nodes[&node].program.version == OLD_VERSION {
            simulation.environment.coverage.record_path(RarePath::JoinedDuringFinalization);
        }
    } else {
        let result = install_program(simulation, node, OLD_VERSION);
        let path =
            if result.is_ok() { RarePath::DowngradedDuringFinalization } else { RarePath::DowngradeRefused };
        simulation.environment.coverage.record_path(path);
    }
    simulation.resume_node(paused_node);
    simulation.run_for(RACE_DURATION);
    simulation.end_faults();
}

/// Requires that a finalization names `old_node`, and that every node permits a downgrade afterwards.
fn check_blocked_finalization(simulation: &mut Simulation, old_node: NodeId) {
    let expected_text = format!("upgrade them: {}", simulation.fetch_topology().get_node_name(old_node));
    simulation.poll_until(|simulation| match finalize_upgrade(simulation) {
        Err(message) if message.ends_with(&expected_text) => Ok(()),
        result => Err(format!("the finalization returns {result:?}, expected {expected_text:?}")),
    });
    simulation.wait_until("every node permits a downgrade", |simulation| {
        let mut records = simulation.nodes.values().filter_map(|node| node.program.stored_record.get());
        records.all(|record| record.require_support(OLD_VERSION).is_ok())
    });
}
