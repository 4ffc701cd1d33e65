//! The failure domains of founding plans and of voters.

use kuroshio_catalog::{ClusterSpec, NodeSpec, RegionSpec, SpecError, Survive, Topology};
use kuroshio_proto::{DiskId, NodeId, RegionId, ShardId};

/// Plans one region for each element of `region_zones`, with one node for each of its comma-separated zones.
fn plan_zones(region_zones: &[&str]) -> Result<ClusterSpec, SpecError> {
    let regions = (0..region_zones.len())
        .map(|index| RegionSpec { name: format!("region-{index}"), rtt_ms: vec![1.0; region_zones.len()] });
    let nodes = (0..).zip(region_zones).flat_map(|(region, zones)| {
        let ids = (0..).map(move |index| NodeId::new(RegionId(region), index));
        ids.zip(zones.split(',')).map(|(id, zone)| NodeSpec {
            id,
            name: format!("node-{id}"),
            zone: zone.into(),
            peer_address: format!("node-{id}:1"),
            client_url: String::new(),
            disk: DiskId(id.0.into()),
            core_count: 1,
        })
    });
    ClusterSpec::plan_cluster(regions.collect(), nodes.collect(), 1, "secret")
}

#[test]
fn every_shard_of_a_plan_with_uneven_zones_survives_each_domain() {
    let sizes = [1, 2, 3, 10];
    for (first_count, second_count) in sizes.into_iter().flat_map(|first| sizes.map(|second| (first, second)))
    {
        for other_zones in ["c", "c,c", "c,d"] {
            let zones = ["a,".repeat(first_count), "b,".repeat(second_count), other_zones.into()].concat();
            for region_count in 1..=4 {
                let spec = plan_zones(&vec![zones.as_str(); region_count]).unwrap();
                for shard in &spec.shards {
                    let get_domain = |id: &NodeId| {
                        let zone = &spec.get_node(*id).unwrap().zone;
                        (id.get_region(), (shard.survive == Survive::Zone).then_some(zone))
                    };
                    let domains: Vec<_> = shard.founders.iter().map(get_domain).collect();
                    for domain in &domains {
                        let lost_count = domains.iter().filter(|other| *other == domain).count();
                        assert!(2 * lost_count < domains.len(), "zones {zones}: {shard:?}");
                    }
                }
                assert_eq!(spec.validate_failure_domains(false), Ok(Vec::new()));
            }
        }
    }
}

#[test]
fn region_with_several_nodes_in_fewer_than_three_zones_needs_a_declaration() {
    for (region_zones, region, zones) in [
        (&["a,a,b,b"][..], "region-0", r#"["a", "b"]"#),
        (&["a,b"], "region-0", r#"["a", "b"]"#),
        (&["a,a,a"], "region-0", r#"["a"]"#),
        (&["a,b,c", "x,x,y"], "region-1", r#"["x", "y"]"#),
        (&["a", "a,b,c", "c,c"], "region-2", r#"["c"]"#),
    ] {
        let spec = plan_zones(region_zones).unwrap();
        let error = spec.validate_failure_domains(false).unwrap_err().0;
        for expected in [&format!("region {region}: the loss of zone"), zones, "allow_fewer_zones = true"] {
            assert!(error.contains(expected), "{error}");
        }
        let notices = spec.validate_failure_domains(true).unwrap();
        assert!(notices.iter().any(|notice| notice.contains(zones)), "{notices:?}");
    }
}

#[test]
fn region_with_one_node_is_accepted_with_a_notice() {
    for region_zones in [&["a"][..], &["a", "a"], &["a", "a,b,c"], &["a", "a", "a"]] {
        let notices = plan_zones(region_zones).unwrap().validate_failure_domains(false).unwrap();
        assert!(notices[0].starts_with(r#"region region-0: the loss of zone "a""#), "{notices:?}");
    }
}

#[test]
fn zone_needs_a_name_with_one_spelling_per_region() {
    for (zones, expected) in [
        ("a,b,", r#"zone of node "node-0.2" is "", expected at least 1 letter or digit"#),
        ("a,b,A", r#"is "A", expected "a""#),
        ("a,b,b ", r#"is "b ", expected "b""#),
        ("az-1,az-2,az_1", r#"is "az_1", expected "az-1""#),
    ] {
        let error = plan_zones(&[zones]).unwrap_err().0;
        assert!(error.contains(expected), "{error}");
    }
    assert!(plan_zones(&["a,b,c", "A,B,C"]).is_ok());
}

#[test]
fn stored_specification_with_two_spellings_opens_and_counts_one_zone() {
    let mut spec = plan_zones(&["a,b,c"]).unwrap();
    spec.nodes[2].zone = "A".into();
    assert_eq!(spec.validate_spec(), Ok(()));
    assert!(spec.validate_failure_domains(false).unwrap_err().0.contains(r#"zones ["a", "b"]"#));
}

#[test]
fn declaration_covers_no_deficit_of_voters_where_enough_domains_exist() {
    let spec = plan_zones(&["a,b,c,a,b,a", "a,b,c", "a,b,c"]).unwrap();
    let mut topology = Topology::from_spec(&spec);
    // This is the record of a catalog that was founded before the third region.
    topology.shards.get_mut(&ShardId::CATALOG).unwrap().survive = Survive::Zone;
    let [second_region_node, third_region_node] = [1, 2].map(|region| NodeId::new(RegionId(region), 0).0);
    for (shard, voters, expected_zone) in [
        (1, &[0, 1, 2][..], None),
        (1, &[0, 1, 2, 3, 4], None),
        (1, &[1, 2], Some(Some("b"))),
        (1, &[0, 1, 4], Some(Some("b"))),
        (1, &[0, 1, 2, 4], Some(Some("b"))),
        (1, &[0, 1, 2, 3, 5], Some(Some("a"))),
        (0, &[0, second_region_node, third_region_node], None),
        (0, &[0, 1, second_region_node], Some(None)),
    ] {
        let (shard, voters) = (&topology.shards[&ShardId(shard)], voters.iter().copied().map(NodeId));
        let deficit = topology.find_domain_deficit(shard, &voters.collect::<Vec<_>>());
        assert_eq!(deficit.as_ref().map(|deficit| deficit.zone.as_deref()), expected_zone);
        assert!(
            !deficit.is_some_and(|deficit| spec.accepts_domain_deficit(&topology, shard, &deficit, true))
        );
    }
}
