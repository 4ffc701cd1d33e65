//! The example files of `deploy/`, and the errors for invalid configurations and plans.

use std::fs;
use std::process::Output;

use kuroshio_client::ClusterFile;
use kuroshio_node::NodeConfig;
use serde_json::Value as Json;
use tempfile::TempDir;

use crate::common::{assert_failure, run_program};
use crate::deployment::{Deployment, assert_success};

const CONFIG_TEXT: &str = include_str!("../../../../deploy/node.toml");
const PLAN_TEXT: &str = include_str!("../../../../deploy/plan.toml");

/// Activates the optional settings, whose lines start with `#` and no space.
fn uncomment_settings(text: &str) -> String {
    let lines =
        text.lines().map(|line| line.strip_prefix('#').filter(|rest| !rest.starts_with(' ')).unwrap_or(line));
    lines.collect::<Vec<_>>().join("\n")
}

fn load_config(text: &str) -> Result<NodeConfig, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    NodeConfig::load_file(file.path()).map_err(|error| format!("{error:#}"))
}

fn run_init(directory: &TempDir, plan: &str) -> Output {
    let [plan_path, output_directory] = ["plan.toml", "cluster"].map(|name| directory.path().join(name));
    fs::write(&plan_path, plan).unwrap();
    run_program(&[
        "init",
        "--plan",
        plan_path.to_str().unwrap(),
        "--output-directory",
        output_directory.to_str().unwrap(),
    ])
}

/// Checks that `actual` equals `expected` wherever `actual` is not null.
fn assert_equal_unless_null(actual: &Json, expected: &Json, field: &str) {
    match actual {
        Json::Null => {}
        Json::Object(fields) => {
            fields.iter().for_each(|(field, value)| assert_equal_unless_null(value, &expected[field], field));
        }
        _ => assert_eq!(actual, expected, "deploy/node.toml does not show the default of {field}"),
    }
}

#[test]
fn example_config_has_every_field_with_its_default() {
    let full_text = uncomment_settings(CONFIG_TEXT);
    load_config(&full_text).unwrap();
    let parse_config = |text| serde_json::to_value(toml::from_str::<NodeConfig>(text).unwrap()).unwrap();
    let written_fields: Json = toml::from_str(&full_text).unwrap();
    assert_eq!(parse_config(&full_text), written_fields, "deploy/node.toml lacks a field");
    assert_equal_unless_null(&parse_config(CONFIG_TEXT), &written_fields, "");
}

#[test]
fn invalid_config_names_the_field() {
    let full_text = uncomment_settings(CONFIG_TEXT);
    assert!(load_config(&format!("\u{feff}{}", full_text.replace('\n', "\r\n"))).is_ok());
    assert!(load_config(&format!("allow_proxied_kv_writes = false\n{full_text}")).is_ok());
    for (valid_text, invalid_text, expected_text) in [
        ("memory_mib = 10000", "memory_mb = 10000", "unknown field `memory_mb`"),
        ("memory_mib = 10000", "", "missing field `memory_mib`"),
        ("memory_mib = 10000", "memory_mib = '10G'", "memory_mib = '10G'"),
        ("memory_mib = 10000", "memory_mib = 64", "memory_mib is 64, expected 512"),
        ("memory_mib = 10000", "memory_mib = 17179869184", "memory_mib is 17179869184"),
        ("worker_thread_count = 4", "worker_thread_count = 0", "worker_thread_count = 0"),
        ("tick_us = 1500", "tick_us = 8001", "tuning.tick_us is 8001, expected 0..=8000"),
        ("speculation = true", "event_window_us = 500", "chooses its tick length itself; delete them"),
        ("speculation = true", "max_request_interval_us = 0", "chooses its tick length itself; delete them"),
        ("speculation = true", "max_concurrent_syncs = 1", "how many syncs should overlap; delete it"),
        ("no_http_proxy = false", "allow_proxied_kv_writes = true", "write apply twice; delete it"),
        ("0.0.0.0:4501", "4501", "peer_listen_address"),
        ("ingress_count = 3", "ingress_count = 0", "routing.ingress_count is 0"),
        ("max_packet_bytes = 1232", "max_packet_bytes = 9000", "max_packet_bytes is 9000"),
        ("\ninterval_ms = 2000", "\ninterval_ms = 2", "[placement] is invalid: interval_ms is 2"),
    ] {
        let error = load_config(&full_text.replace(valid_text, invalid_text)).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn node_refuses_plain_text_beyond_loopback_unless_allowed() {
    let deployment = Deployment::found_cluster(&["east"], "");
    let path = deployment.get_machine_directory(0).join("node.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config.remove("client_tls").unwrap();
    assert!(load_config(&config.to_string()).is_ok());
    config["client_listen_address"] = "0.0.0.0:4500".into();
    // The library call comes first, so that a broken check fails the test before a node listens.
    assert!(load_config(&config.to_string()).is_err());
    fs::write(&path, config.to_string()).unwrap();
    let output = deployment.build_node_command(0).output().unwrap();
    assert_failure(&output, "configure [client_tls], or set allow_plaintext_clients = true");
    config.insert("allow_plaintext_clients".into(), true.into());
    assert!(load_config(&config.to_string()).is_ok());
}

#[test]
fn example_plan_is_valid_with_each_form_of_tls() {
    let full_text = uncomment_settings(PLAN_TEXT);
    let remove_lines = |prefixes: &[&str]| {
        let lines = full_text.lines().filter(|line| !prefixes.iter().any(|prefix| line.starts_with(prefix)));
        lines.collect::<Vec<_>>().join("\n")
    };
    for (plan, url, has_authority) in [
        (PLAN_TEXT.to_owned(), "https://us-east-1.example.com:4500", true),
        (PLAN_TEXT.replace("#shared_hosts", "shared_hosts"), "https://us-east-1.example.com:4500", true),
        (PLAN_TEXT.replace("us-east-1.example.com", "2001:db8::1"), "https://[2001:db8::1]:4500", true),
        (
            remove_lines(&["shared_hosts", "permitted_hosts", "client_authority_file"]),
            "https://us-east-1.example.com:4500",
            false,
        ),
        (
            PLAN_TEXT.replace("#stop_delay_ms = 5000", "allow_plaintext_clients = true"),
            "http://us-east-1.example.com:4500",
            false,
        ),
    ] {
        let directory = TempDir::new().unwrap();
        assert_success(&run_init(&directory, &plan));
        let cluster = ClusterFile::load(directory.path().join("cluster/cluster.json")).unwrap();
        assert_eq!((cluster.nodes[0].url.as_str(), cluster.authority_pem.is_some()), (url, has_authority));
        assert_failure(&run_init(&directory, &plan), "already holds a cluster");
    }
}

#[test]
fn plan_with_two_zones_and_the_declaration_is_accepted_with_notices() {
    let plan = PLAN_TEXT
        .replace("zone = \"c\"", "zone = \"b\"")
        .replace("#stop_delay_ms = 5000", "allow_fewer_zones = true");
    let output = run_init(&TempDir::new().unwrap(), &plan);
    assert_success(&output);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(
        text.contains("Notice: region japan: the loss of zone") && text.contains("Notice: catalog:"),
        "{text}"
    );
}

#[test]
fn plan_with_a_region_of_one_node_needs_the_declaration() {
    // The second region keeps its first node.
    let plan = PLAN_TEXT.split("[[node]]").take(5).collect::<Vec<_>>().join("[[node]]");
    let directory = TempDir::new().unwrap();
    assert_failure(
        &run_init(&directory, &plan),
        "a region of one node, which acknowledges commits on one disk",
    );
    assert_success(&run_init(&directory, &plan.replace("#stop_delay_ms = 5000", "allow_fewer_zones = true")));
}

#[test]
fn invalid_plan_names_the_field_and_writes_nothing() {
    let directory = TempDir::new().unwrap();
    for (valid_text, invalid_text, expected_text) in [
        ("zone = \"b\"", "zoen = \"b\"", "unknown field `zoen`"),
        ("region = \"japan\"", "region = \"jpan\"", "node \"japan-1\" has region \"jpan\""),
        ("japan-2.example.com", "japan-2.example.com:4500", "the host of node \"japan-2\""),
        ("name = \"japan-2\"", "name = \"../japan-2\"", "node name \"../japan-2\" is invalid"),
        ("name = \"japan-2\"", "name = \"japan-1\"", "japan-1"),
        ("zone = \"c\"", "zone = \"b\"", "region japan: the loss of zone \"b\""),
        ("zone = \"c\"", "zone = \"B\"", "zone of node \"us-east-3\" is \"B\", expected \"b\""),
        ("zone = \"c\"", "zone = \"\"", "zone of node \"us-east-3\" is \"\""),
        ("[150, 0],", "", "rtt_ms has 1 rows, expected 2"),
        ("#peer_port = 4501", "peer_port = 4500", "client_port 4500 and peer_port 4500"),
        ("#stop_delay_ms", "stop_delay", "unknown field `stop_delay`"),
        ("#client_authority_file", "client_authority_file", "only together with [config.client_tls]"),
    ] {
        assert_failure(&run_init(&directory, &PLAN_TEXT.replace(valid_text, invalid_text)), expected_text);
        assert!(!directory.path().join("cluster").exists());
    }
}
