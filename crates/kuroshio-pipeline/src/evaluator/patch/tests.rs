use kuroshio_proto::PatchAction::*;
use kuroshio_proto::{Mutation, ProtocolVersion, key};
use rand::Rng;
use serde_json::json;

use super::*;
use crate::PipelineConfig;
use crate::tests::scenarios::start_host;

fn parse_text(text: &str) -> JsonText {
    text.parse().unwrap()
}

fn build_increment(amount: &str, min: Option<&str>, max: Option<&str>) -> PatchAction {
    Increment { amount: parse_text(amount), min: min.map(parse_text), max: max.map(parse_text) }
}

fn apply_action(document: &str, path: &str, action: PatchAction) -> Result<String, PatchRejection> {
    apply_patch(parse_text(document).as_str(), &[PatchOperation::new(path, action)], &mut 0)
}

#[test]
fn operations_follow_rfc_6902_and_keep_the_canonical_form() {
    for (document, path, action, expected) in [
        (r#"{"b":"},\"["}"#, "/a", Add(1.into()), r#"{"a":1,"b":"},\"["}"#),
        (r#"{"a":1}"#, "/a", Add(2.into()), r#"{"a":2}"#),
        (r##"{"!":0,"#":0,"\n":0}"##, "/\"", Add(1.into()), r##"{"\n":0,"!":0,"\"":1,"#":0}"##),
        (r#"{"":{"~1":{}}}"#, "//~01/é~1", Add(1.into()), r#"{"":{"~1":{"é/":1}}}"#),
        ("[1,3]", "/1", Add(2.into()), "[1,2,3]"),
        ("[[]]", "/0/-", Add(2.into()), "[[2]]"),
        ("[1]", "", Add(2.into()), "2"),
        ("[1,[2,3],4]", "/1", Remove, "[1,4]"),
        (r#"{"0":1,"-":2}"#, "/-", Remove, r#"{"0":1}"#),
        ("[1,0.10000000000000000000001]", "/0", Replace(2.into()), "[2,0.10000000000000000000001]"),
        ("[1,2,3,4]", "/3", MoveFrom("/1".into()), "[1,3,4,2]"),
        (r#"{"a":1}"#, "/ab", MoveFrom("/a".into()), r#"{"ab":1}"#),
        ("[1]", "", MoveFrom(String::new()), "[1]"),
        ("[1]", "/0", CopyFrom(String::new()), "[[1],1]"),
        (r#"[{"a":10,"b":2}]"#, "/0", Test(parse_text(r#"{"b":2.0,"a":1e1}"#)), r#"[{"a":10,"b":2}]"#),
        ("[0.1]", "/0", build_increment("0.2", Some("0.3"), Some("0.3")), "[0.3]"),
        ("-1.5", "", build_increment("1.5", None, None), "0"),
        ("9223372036854775807", "", build_increment("1", Some("0"), None), "9223372036854775808"),
        ("1e30", "", build_increment("-1e-7", None, None), "999999999999999999999999999999.9999999"),
    ] {
        let result = apply_action(document, path, action.clone());
        assert_eq!(
            result.as_deref(),
            Ok(parse_text(expected).as_str()),
            "{action:?} at {path} of {document}"
        );
    }
}

#[test]
fn missing_path_failed_test_and_bound_fail_the_patch() {
    for (path, action, error) in [
        ("/b/c", Add(1.into()), MissingPath),
        ("/n/c", Add(1.into()), MissingPath),
        ("/a/3", Add(1.into()), MissingPath),
        ("/a/01", Remove, MissingPath),
        ("/a/+1", Remove, MissingPath),
        ("/a/-", Remove, MissingPath),
        ("/a/2", Remove, MissingPath),
        ("", Remove, MissingPath),
        ("/b", Replace(1.into()), MissingPath),
        ("/a/0/0", MoveFrom("/a/0".into()), MissingPath),
        ("/b", MoveFrom("/b".into()), MissingPath),
        ("/n", CopyFrom("/b".into()), MissingPath),
        ("/s", Test(5.into()), TestFailed),
        ("/s", build_increment("1", None, None), NotANumber),
        ("/t", build_increment("1", None, None), NotANumber),
        ("/x", build_increment("1", None, None), NotANumber),
        ("/n", build_increment("-6", Some("0"), None), OutOfBounds),
        ("/n", build_increment("0.5", None, Some("5.25")), OutOfBounds),
        ("/b", Test(5.into()), MissingPath),
    ] {
        let document = r#"{"a":[[],[]],"n":5,"s":"5","t":true,"x":1e2000000000}"#;
        let expected = PatchRejection::Failed(PatchFailure { patch_index: 0, error });
        assert_eq!(apply_action(document, path, action.clone()), Err(expected), "{action:?} at {path}");
    }
}

#[test]
fn size_depth_and_copied_bytes_are_limited() {
    let nested = "[".repeat(MAX_JSON_DEPTH - 1) + &"]".repeat(MAX_JSON_DEPTH - 1);
    let deepest = apply_action("[]", "/0", Add(parse_text(&nested))).unwrap();
    assert_eq!(apply_action("[0]", "/0", Replace(parse_text(&deepest))), Err(PatchRejection::TooLarge));
    assert_eq!(apply_action(&deepest, "/-", CopyFrom(String::new())), Err(PatchRejection::TooLarge));

    let text = parse_text(&format!("\"{}\"", "x".repeat(MAX_VALUE_BYTES - 4)));
    assert_eq!(apply_action("[]", "/0", Add(text.clone())).unwrap().len(), MAX_VALUE_BYTES);
    assert_eq!(apply_action("[0]", "/0", Add(text)), Err(PatchRejection::TooLarge));

    let doublings = vec![PatchOperation::new("/-", CopyFrom(String::new())); 60];
    assert_eq!(apply_patch("[0]", &doublings, &mut 0), Err(PatchRejection::TooLarge));
}

#[test]
fn bundle_patches_stored_documents_up_to_its_limit() {
    let mut host = start_host(PipelineConfig::default(), Default::default());
    let max_count = (MAX_PATCHED_BYTES / MAX_VALUE_BYTES) as u32;
    let value = Value::Json(format!("[0,\"{}\"]", "x".repeat(MAX_VALUE_BYTES - 6)).into());
    for index in 0..=max_count {
        host.execute_mutations(vec![Mutation::Set { key: key![index], value: value.clone(), expiry: None }])
            .unwrap();
    }
    let build_patch = |index: u32| Mutation::Patch {
        key: key![index],
        operations: vec![PatchOperation::new("/0", build_increment("1", None, Some("1")))],
    };
    for (document_count, expected) in
        [(max_count + 1, Err(ResultTooLarge)), (max_count, Ok(())), (1, Err(PatchFailed))]
    {
        host.change_epoch(0);
        assert_eq!(
            host.execute_mutations((0..document_count).map(build_patch).collect()).map(drop),
            expected
        );
    }
}

#[test]
fn deep_pointer_scans_a_document_a_few_times() {
    let depth = MAX_JSON_DEPTH - 1;
    let document = format!("{}{}0{}", "[".repeat(depth), "0,".repeat(10_000), "]".repeat(depth));
    let (mut root, mut scanner) = (Node::Text(&document), Scanner::default());
    assert_eq!(root.find_node(&"/0".repeat(depth), &mut scanner).unwrap().format_text(), "0");
    assert!(scanner.step_count < 6 * document.len(), "{} steps", scanner.step_count);
    assert_eq!(root.format_text(), document);
}

#[test]
fn operations_on_containers_of_several_blocks_equal_those_on_a_vector() {
    let mut random = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(1);
    let build_document = |numbers: &[u32], names: &std::collections::BTreeSet<u32>| {
        let fields = serde_json::Map::from_iter(names.iter().map(|name| (format!("n\n{name}"), 0.into())));
        parse_text(&serde_json::json!([[[[[[numbers, fields]]]]]]).to_string())
    };
    let (mut numbers, mut names) = (Vec::from_iter(0..3000), (0..6000).step_by(2).collect());
    let (document, mut operations) = (build_document(&numbers, &names), Vec::new());
    let mut add_operation =
        |path: String, action| operations.push(PatchOperation::new(format!("/0/0/0/0/0/{path}"), action));
    for step in 0..9000 {
        // The removals of one phase empty a whole block.
        let index =
            if step < 3000 { numbers.len().min(1024) } else { random.random_range(0..=numbers.len()) };
        if index < numbers.len() && (step < 1500 || random.random()) {
            add_operation(format!("0/{index}"), Test((numbers.remove(index) as i64).into()));
            add_operation(format!("0/{index}"), Remove);
        } else {
            numbers.insert(index, step);
            add_operation(format!("0/{index}"), Add(i64::from(step).into()));
        }
        let name = if step < 3000 { 2 * step } else { random.random_range(0..6000) };
        let is_removed = names.remove(&name) || !names.insert(name);
        add_operation(format!("1/n\n{name}"), if is_removed { Remove } else { Add(0.into()) });
    }
    let patched = apply_patch(document.as_str(), &operations, &mut 0).unwrap();
    assert!(patched == build_document(&numbers, &names).as_str());
}

#[test]
fn failed_patch_has_details_from_cluster_version_9() {
    for (cluster_version, expected) in
        [(ProtocolVersion::V8, json!(null)), (ProtocolVersion::V9, json!("missing_key"))]
    {
        let mut host =
            start_host(PipelineConfig { cluster_version, ..PipelineConfig::default() }, Default::default());
        let patch = json!({"op": "patch", "key": ["a"], "patch": [{"op": "remove", "path": "/b"}]});
        let outcome = host.commit_json(json!({"mutations": [patch]}));
        assert_eq!((&outcome["reason"], &outcome["error"]), (&json!("patch_failed"), &expected));
    }
}
