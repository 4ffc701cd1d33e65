//! The initial placement and the validation of a cluster specification.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{ClusterSpec, NodeSpec, RegionSpec, Survive, Topology};
use kuroshio_proto::{DatabaseId, DiskId, NodeId, Now, Operation, RegionId, Route, ShardId, ShardRequest};
use kuroshio_routing::{Router, RouterConfig, RouterOutput};

/// Plans regions that lie on a line, at the squares of their indexes.
fn plan_test_cluster(region_count: u16, nodes_per_region: u16, zone_count: u16) -> ClusterSpec {
    let regions = (0..region_count).map(|from| RegionSpec {
        name: format!("region-{from}"),
        rtt_ms: (0..region_count).map(|to| f64::from((from * from).abs_diff(to * to))).collect(),
    });
    let ids = (0..region_count)
        .flat_map(|region| (0..nodes_per_region).map(move |index| NodeId::new(RegionId(region), index)));
    let nodes = ids.map(|id| NodeSpec {
        id,
        name: format!("node-{id}"),
        zone: format!("zone-{}", id.get_index() % zone_count),
        peer_address: format!("node-{id}:1"),
        client_url: format!("http://node-{id}"),
        disk: DiskId(id.0.into()),
        core_count: 1,
    });
    let spec = ClusterSpec::plan_cluster(regions.collect(), nodes.collect(), 2, "secret").unwrap();
    assert_eq!(spec.validate_spec(), Ok(()));
    spec
}

fn list_founder_regions(spec: &ClusterSpec, id: ShardId) -> Vec<u16> {
    let shard = spec.shards.iter().find(|shard| shard.id == id).unwrap();
    shard.founders.iter().map(|node| node.get_region().0).collect()
}

#[test]
fn zone_shards_span_zones_and_balance_nodes() {
    for (node_count, zone_count) in
        [(1, 1), (2, 2), (3, 1), (3, 3), (5, 5), (6, 2), (6, 3), (12, 4), (111, 3)]
    {
        let spec = plan_test_cluster(3, node_count, zone_count);
        let (mut leader_counts, mut replica_counts) = (BTreeMap::new(), BTreeMap::new());
        for shard in spec.shards.iter().filter(|shard| shard.survive == Survive::Zone) {
            let zones: BTreeSet<_> =
                shard.founders.iter().map(|&id| &spec.get_node(id).unwrap().zone).collect();
            let is_large_control_shard = node_count >= 12 && shard.id.get_index() == 1;
            let replica_count = if is_large_control_shard { 5 } else { node_count.min(3) };
            assert_eq!(zones.len(), usize::from(zone_count.min(replica_count)));
            assert_eq!(
                list_founder_regions(&spec, shard.id),
                vec![shard.id.get_region().0; replica_count.into()]
            );
            *leader_counts.entry(shard.founders[0]).or_insert(0) += 1;
            shard.founders.iter().take(3).for_each(|&id| *replica_counts.entry(id).or_insert(0u16) += 1);
        }
        for node in &spec.nodes {
            assert_eq!(leader_counts[&node.id], 2);
            let replica_count = replica_counts[&node.id];
            assert!(
                replica_count.abs_diff(2 * node_count.min(3)) <= 1,
                "{replica_count} on 1 of {node_count} nodes"
            );
        }
    }
}

#[test]
fn nodes_of_a_large_region_average_fewer_than_three_raft_peers() {
    for node_count in [30, 31, 111] {
        let spec = plan_test_cluster(1, node_count, 3);
        let pairs = spec.shards.iter().flat_map(|shard| {
            let leader = shard.founders[0];
            shard.founders[1..].iter().map(move |&follower| (leader.min(follower), leader.max(follower)))
        });
        let pair_count = pairs.collect::<BTreeSet<_>>().len();
        assert!(2 * pair_count < 3 * usize::from(node_count), "{pair_count} pairs among {node_count} nodes");
    }
}

#[test]
fn preferred_gateway_is_the_leader_or_sends_directly_to_it() {
    let mut spec = plan_test_cluster(3, 12, 3);
    // Region 1 is smaller than the others, so several gateways share each of its nodes as an ingress.
    spec.nodes.retain(|node| node.id.get_region().0 != 1 || node.id.get_index() < 9);
    let topology =
        Topology::from_spec(&ClusterSpec::plan_cluster(spec.regions, spec.nodes, 1, "secret").unwrap());
    let affinity = topology.build_gateway_affinity(NodeId::new(RegionId(0), 5));
    let mut gateways_by_region = BTreeMap::<_, BTreeSet<_>>::new();
    for shard in topology.shards.values().filter(|shard| shard.id != ShardId::CATALOG) {
        for database in (100..120).map(DatabaseId) {
            let route = Route { shard: shard.id, database };
            let gateway = affinity.choose_gateway(route).unwrap();
            gateways_by_region.entry(shard.id.get_region()).or_default().insert(gateway);
            assert_eq!(gateway.get_region(), RegionId(0));
            if gateway != shard.members[0] {
                assert_ne!(shard.id.get_region(), RegionId(0));
                let mut router = Router::new(gateway, RouterConfig::default(), 0);
                topology.configure_router(gateway, &mut router);
                router.submit_request(Now::default(), (), ShardRequest::new(route, &Operation::Describe), 1);
                let outputs = router.take_outputs();
                assert!(matches!(outputs[..], [RouterOutput::Send(node, _)] if node == shard.members[0]));
            }
        }
    }
    assert_eq!(gateways_by_region.values().map(BTreeSet::len).collect::<Vec<_>>(), [12; 3]);
}

#[test]
fn every_gateway_has_an_ingress_in_each_of_three_unequal_zones() {
    let mut spec = plan_test_cluster(2, 7, 3);
    for node in spec.nodes.iter_mut().filter(|node| node.id.get_index() >= 3) {
        node.zone = "zone-0".into();
    }
    let topology = Topology::from_spec(&spec);
    for gateway in spec.nodes.iter().map(|node| node.id) {
        let mut router = Router::<()>::new(gateway, RouterConfig::default(), 0);
        let ingresses = topology.configure_router(gateway, &mut router);
        let zones: BTreeSet<_> = ingresses.iter().map(|node| &topology.nodes[node].spec.zone).collect();
        assert_eq!((ingresses.len(), zones.len()), (3, 3), "gateway {gateway} has ingresses {ingresses:?}");
    }
}

#[test]
fn hot_leader_is_no_first_ingress_and_no_preferred_gateway() {
    let mut topology = Topology::from_spec(&plan_test_cluster(4, 6, 3));
    let route = Route { shard: ShardId::new(RegionId(0), 2), database: DatabaseId(100) };
    let leader = topology.shards[&route.shard].members[0];
    let list_first_ingresses = |topology: &Topology| -> Vec<_> {
        let find_first_ingress = |&gateway: &NodeId| {
            let mut router = Router::new(gateway, RouterConfig::default(), 0);
            topology.configure_router(gateway, &mut router);
            router.submit_request(Now::default(), (), ShardRequest::new(route, &Operation::Describe), 1);
            match router.take_outputs()[..] {
                [RouterOutput::Send(ingress, _)] => ingress,
                _ => panic!("expected one message from gateway {gateway}"),
            }
        };
        topology
            .nodes
            .keys()
            .filter(|node| node.get_region() != RegionId(0))
            .map(find_first_ingress)
            .collect()
    };
    let is_preferred_gateway = |topology: &Topology| {
        let affinity = topology.build_gateway_affinity(leader);
        topology.shards.keys().any(|&shard| affinity.choose_gateway(Route { shard, ..route }) == Some(leader))
    };
    let previous_ingresses = list_first_ingresses(&topology);
    assert!(is_preferred_gateway(&topology));

    topology.hot_leaders.insert(route.shard, leader);
    let mut substitutes = BTreeSet::new();
    for (previous, current) in previous_ingresses.into_iter().zip(list_first_ingresses(&topology)) {
        assert_eq!(current != previous, previous == leader, "ingress {previous} became {current}");
        substitutes.extend((previous == leader).then_some(current));
    }
    assert_eq!(substitutes.len(), 3);
    assert!(!is_preferred_gateway(&topology));
}

#[test]
fn shards_of_a_small_region_have_a_preferred_gateway_only_in_other_regions() {
    let topology = Topology::from_spec(&plan_test_cluster(3, 3, 3));
    let node = NodeId::new(RegionId(0), 0);
    let affinity = topology.build_gateway_affinity(node);
    for &shard in topology.shards.keys().filter(|&&shard| shard != ShardId::CATALOG) {
        let gateway = affinity.choose_gateway(Route { shard, database: DatabaseId(100) });
        assert_eq!(gateway.is_some(), shard.get_region() != node.get_region(), "{shard:?}");
    }
    let topology = Topology::from_spec(&plan_test_cluster(1, 3, 3));
    assert_eq!(topology.build_gateway_affinity(node).get_local_gateway(), None);
}

#[test]
fn region_shards_use_the_two_nearest_regions() {
    let spec = plan_test_cluster(5, 3, 3);
    let shards = spec.shards.iter().filter(|shard| shard.survive == Survive::Region);
    let placements: Vec<_> = shards.map(|shard| list_founder_regions(&spec, shard.id)).collect();
    assert_eq!(placements, [[0, 1, 2], [0, 1, 2], [1, 0, 2], [2, 1, 0], [3, 2, 4], [4, 3, 2]]);
}

#[test]
fn catalog_uses_the_regions_and_nodes_that_exist() {
    for (region_count, node_count, expected) in
        [(1, 1, vec![0]), (1, 3, vec![0, 0, 0]), (2, 1, vec![0, 1]), (2, 3, vec![0, 1, 0])]
    {
        let spec = plan_test_cluster(region_count, node_count, 3);
        assert_eq!(list_founder_regions(&spec, ShardId::CATALOG), expected);
        assert!(spec.shards.iter().all(|shard| shard.survive == Survive::Zone));
    }
}

#[test]
fn validation_names_the_invalid_field() {
    type Edit = fn(&mut ClusterSpec);
    let cases: [(Edit, &str); 10] = [
        (|spec| spec.regions.clear(), "regions has 0 elements"),
        (|spec| spec.regions[1].name = "region-0".into(), r#"region name "region-0" occurs twice"#),
        (|spec| spec.regions[0].rtt_ms.push(1.0), "has 3 elements, expected 2"),
        (|spec| spec.regions[0].rtt_ms[1] = f64::NAN, "contains NaN"),
        (|spec| spec.nodes.truncate(2), r#"region "region-1" has 0 nodes"#),
        (|spec| spec.nodes[1].id = spec.nodes[0].id, "node id 0.0 occurs twice"),
        (|spec| spec.nodes[0].zone = "z".repeat(513), "zone of node 0.0 has 513 bytes"),
        (|spec| spec.shards[1].founders.push(NodeId(77)), "founder 0.77, which is not in nodes"),
        (|spec| spec.shards[1].founders.clear(), "shard 0.1 has no first founder"),
        (|spec| drop(spec.shards.remove(0)), "lacks the catalog shard"),
    ];
    for (edit, expected) in cases {
        let mut spec = plan_test_cluster(2, 2, 2);
        edit(&mut spec);
        let error = spec.validate_spec().unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }

    // A cluster that an earlier release founded with a higher value still starts.
    let mut spec = plan_test_cluster(2, 2, 2);
    spec.regions[0].rtt_ms[1] = 1001.0;
    spec.validate_spec().unwrap();
    let error = ClusterSpec::plan_cluster(spec.regions, spec.nodes, 1, "secret").unwrap_err();
    assert!(error.0.contains("contains 1001, expected 0..=1000"), "{error}");

    let ClusterSpec { regions, nodes, .. } = plan_test_cluster(2, 2, 2);
    for (shards_per_node, admin_token, expected) in [
        (0, "secret", "shards_per_node is 0"),
        (40_000, "secret", "80000 shards"),
        (1, "", "admin_token is empty"),
    ] {
        let error = ClusterSpec::plan_cluster(regions.clone(), nodes.clone(), shards_per_node, admin_token)
            .unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}
