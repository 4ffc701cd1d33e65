//! The tree of peers through which nodes copy the catalog and look records up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future;
use kuroshio_catalog::{Access, DatabaseDefinition, DatabaseScope, Grant, IssuedToken, TokenDefinition};
use kuroshio_proto::{NodeId, RegionId, RequestError, UnknownReason};
use kuroshio_sim::{LinkFault, Simulation, SimulationConfig};

use crate::scenario::SECOND;

const CATALOG_NODE: NodeId = NodeId::new(RegionId(0), 0);
const SHARD_NODE: NodeId = NodeId::new(RegionId(0), 1);
const REMOTE_REGION: RegionId = RegionId(1);

/// Starts two regions, and returns the nodes of the remote one by rank once all nodes have a copy.
fn start_cluster(nodes_per_region: u16) -> (Simulation, Vec<NodeId>) {
    let mut config = SimulationConfig::new(&[nodes_per_region; 2], 100.0);
    config.add_shard(vec![SHARD_NODE]);
    config.add_catalog(vec![CATALOG_NODE]);
    let mut simulation = Simulation::new(config, 0);
    wait_for_copies(&mut simulation);
    let nodes = simulation.get_catalog(CATALOG_NODE).unwrap().get_topology().rank_tree_nodes(REMOTE_REGION);
    (simulation, nodes)
}

/// Waits until all running nodes have a copy with the same sequence number.
fn wait_for_copies(simulation: &mut Simulation) {
    simulation.poll_until(|simulation| {
        simulation.run_for(SECOND);
        let catalogs = simulation.list_nodes().into_iter().filter_map(|node| simulation.get_catalog(node));
        let mut sequences: Vec<_> = catalogs.map(|catalog| catalog.get_replicated_sequence()).collect();
        sequences.dedup();
        matches!(sequences[..], [Some(_)]).then_some(()).ok_or(format!("the copies are at {sequences:?}"))
    });
}

fn create_databases(simulation: &mut Simulation, prefix: &str, count: usize) {
    let catalog = simulation.get_catalog(CATALOG_NODE).unwrap();
    let definitions =
        (0..count).map(|index| DatabaseDefinition::new(format!("{prefix}-{index}"), "region-0"));
    let definitions = definitions.collect();
    simulation.block_on(async move { catalog.create_databases(definitions).await }).unwrap();
}

fn create_token(simulation: &mut Simulation) -> IssuedToken {
    let catalog = simulation.get_catalog(CATALOG_NODE).unwrap();
    let scopes = vec![DatabaseScope::Name("game".into())];
    let definition = TokenDefinition::new(scopes, Access::Read);
    simulation.block_on(async move { catalog.create_token(None, definition).await }).unwrap()
}

/// Requires that the lookup of `name` fails with `expected` on each of `nodes`.
fn assert_lookups_fail(
    simulation: &mut Simulation,
    nodes: &[NodeId],
    name: &'static str,
    expected: UnknownReason,
) {
    let catalogs = nodes.iter().map(|&node| simulation.get_catalog(node).unwrap());
    let lookups =
        future::join_all(catalogs.map(|catalog| async move { catalog.resolve_database(name).await }));
    for result in simulation.block_on(lookups) {
        assert!(
            matches!(&result, Err(RequestError::Unknown(error)) if error.reason == expected),
            "{result:?}"
        );
    }
}

/// Returns the number of requests that the catalog's replica receives in each situation.
fn count_catalog_requests(nodes_per_region: u16) -> BTreeMap<&'static str, u64> {
    type Situation = fn(&mut Simulation, &[NodeId]);
    let situations: [(_, Situation); 7] = [
        ("bulk creation", |simulation, _| create_databases(simulation, "bulk", 500)),
        ("empty disks", |simulation, nodes| {
            nodes.iter().for_each(|&node| simulation.erase_disk(node));
            simulation.end_faults();
        }),
        ("returning region", |simulation, nodes| {
            simulation.partition_nodes(nodes, LinkFault::Drop);
            create_databases(simulation, "missed", 200);
            simulation.run_for(10 * SECOND);
            simulation.heal_network();
        }),
        ("unknown name", |simulation, nodes| {
            assert_lookups_fail(simulation, nodes, "absent", UnknownReason::DatabaseNotFound);
        }),
        ("unknown token", |simulation, nodes| {
            let catalogs = nodes.iter().map(|&node| (node, simulation.get_catalog(node).unwrap()));
            let lookups = future::join_all(catalogs.map(|(node, catalog)| async move {
                catalog.resolve_token(&format!("kuro_{:016x}_{:064x}", node.0, 0)).await.unwrap_err().reason
            }));
            assert_eq!(simulation.block_on(lookups), vec![UnknownReason::Unauthenticated; nodes.len()]);
        }),
        ("pending creation", |simulation, nodes| {
            let catalog = simulation.get_catalog(CATALOG_NODE).unwrap();
            let definitions = vec![DatabaseDefinition::new("pending", "region-0")];
            let creator = catalog.clone();
            simulation.spawn_task(None, async move { creator.create_databases(definitions).await });
            simulation.wait_until("the record is pending", |_| {
                let mut has_record = false;
                catalog.visit_databases(|record| has_record |= record.name == "pending");
                has_record
            });
            simulation.pause_node(SHARD_NODE, false);
            simulation.schedule_action(SECOND, |simulation| simulation.resume_node(SHARD_NODE));
            let catalogs = nodes.iter().map(|&node| simulation.get_catalog(node).unwrap());
            let lookups = future::try_join_all(
                catalogs.map(|catalog| async move { catalog.resolve_database("pending").await }),
            );
            simulation.block_on(lookups).unwrap();
        }),
        ("silent roots", |simulation, nodes| {
            nodes[..2].iter().for_each(|&node| simulation.pause_node(node, false));
            simulation.run_for(10 * SECOND);
            simulation.end_faults();
        }),
    ];
    let (mut simulation, nodes) = start_cluster(nodes_per_region);
    let mut counts = BTreeMap::from([("founding", simulation.count_catalog_requests(CATALOG_NODE))]);
    for (name, run_situation) in situations {
        let previous_count = simulation.count_catalog_requests(CATALOG_NODE);
        run_situation(&mut simulation, &nodes);
        wait_for_copies(&mut simulation);
        counts.insert(name, simulation.count_catalog_requests(CATALOG_NODE) - previous_count);
    }
    counts
}

#[test]
fn catalog_requests_do_not_grow_with_the_node_count() {
    let [small_counts, large_counts] = [12, 108].map(count_catalog_requests);
    println!("12 nodes per region: {small_counts:?}\n108 nodes per region: {large_counts:?}");
    for (situation, count) in large_counts {
        // One request from each further node of one region would add twice this margin.
        assert!(count <= small_counts[situation] + 48, "{situation}");
    }
}

#[test]
fn silent_ancestors_delay_neither_lookups_nor_a_revocation() {
    // The roots, a node with children, and a zone.
    for silent_ranks in [vec![0, 1], vec![2], (0..36).step_by(3).collect()] {
        let (mut simulation, mut nodes) = start_cluster(36);
        let issued = create_token(&mut simulation);
        wait_for_copies(&mut simulation);
        let silent_nodes: Vec<_> = silent_ranks.iter().map(|&rank| nodes[rank]).collect();
        silent_nodes.iter().for_each(|&node| simulation.pause_node(node, false));
        nodes.retain(|node| !silent_nodes.contains(node));

        let (catalog, id) = (simulation.get_catalog(CATALOG_NODE).unwrap(), issued.record.id.clone());
        let revocation = simulation.spawn_task(None, async move { catalog.revoke_token(&id).await });
        let catalogs: Vec<_> = nodes.iter().map(|&node| simulation.get_catalog(node).unwrap()).collect();
        assert!(catalogs.iter().all(|catalog| catalog.authenticate_token(&issued.token).is_ok()));
        let start_us = simulation.get_time_us();
        assert_lookups_fail(&mut simulation, &nodes, "absent", UnknownReason::DatabaseNotFound);
        simulation.wait_until("the token is refused", |_| {
            catalogs.iter().all(|catalog| catalog.authenticate_token(&issued.token).is_err())
        });
        let elapsed = Duration::from_micros(simulation.get_time_us() - start_us);
        assert!(elapsed < 5 * SECOND, "the revocation took {elapsed:?} without the ranks {silent_ranks:?}");
        simulation.wait_for_task(revocation).unwrap();
    }
}

#[test]
fn interrupted_snapshot_continues_at_another_peer_and_includes_concurrent_changes() {
    let (mut simulation, nodes) = start_cluster(5);
    create_databases(&mut simulation, &"m".repeat(100), 4_000);
    let receiver = nodes[4];
    wait_for_copies(&mut simulation);
    // The copy has 7 pages, of which each takes 1 s.
    nodes.iter().for_each(|&node| simulation.set_link_rate(node, Some(100_000)));
    simulation.erase_disk(receiver);
    simulation.start_node(receiver);
    simulation.run_for(2 * SECOND);
    // The name belongs to the first page.
    create_databases(&mut simulation, "a", 1);
    simulation.run_for(2 * SECOND);
    let catalog = simulation.get_catalog(receiver).unwrap();
    assert!(!catalog.is_ready());

    simulation.kill_node(nodes[0]);
    assert!(simulation.run_until(5 * SECOND, |_| catalog.is_ready()), "the transfer has started again");
    assert!(catalog.get_cached_database("a-0").is_some());
    assert!(
        (0..4_000)
            .all(|index| catalog.get_cached_database(&format!("{}-{index}", "m".repeat(100))).is_some())
    );
}

#[test]
fn node_of_any_rank_copies_a_peer_while_the_catalog_is_down() {
    let (mut simulation, nodes) = start_cluster(20);
    create_databases(&mut simulation, "game", 1);
    wait_for_copies(&mut simulation);
    simulation.kill_node(CATALOG_NODE);
    for erased_nodes in [&nodes[..1], &nodes[..3], &nodes[19..], &nodes] {
        erased_nodes.iter().for_each(|&node| simulation.erase_disk(node));
        erased_nodes.iter().for_each(|&node| simulation.start_node(node));
        wait_for_copies(&mut simulation);
        assert!(
            nodes.iter().all(|&node| simulation
                .get_catalog(node)
                .unwrap()
                .get_cached_database("game-0")
                .is_some())
        );
    }
}

#[test]
fn missing_names_of_one_token_refuse_no_lookup_of_another() {
    let (mut simulation, nodes) = start_cluster(6);
    let [heavy_grant, light_grant] = [(); 2].map(|()| Grant::Scoped(create_token(&mut simulation).record));
    let mut lookups = Vec::new();
    for (grant, prefix, name_count) in [(heavy_grant, "heavy", 10_000), (light_grant, "light", 100)] {
        let catalogs: Vec<_> = nodes.iter().map(|&node| simulation.get_catalog(node).unwrap()).collect();
        let node_lookups = (0..name_count * nodes.len()).map(|index| {
            let (catalog, grant) = (catalogs[index % catalogs.len()].clone(), grant.clone());
            async move {
                match catalog.resolve_database_as(&grant, &format!("{prefix}-{index}")).await {
                    Err(RequestError::Unknown(error)) => {
                        (prefix, error.reason == UnknownReason::DatabaseNotFound)
                    }
                    result => panic!("expected an unknown result, got {result:?}"),
                }
            }
        });
        lookups.extend(node_lookups);
    }
    let results = BTreeSet::from_iter(simulation.block_on(future::join_all(lookups)));
    assert_eq!(results, BTreeSet::from([("heavy", false), ("heavy", true), ("light", true)]));
}
