//! The JSON forms against literal documents, and the parsers against arbitrary input.

use kuroshio_json::*;
use kuroshio_proto::*;
use proptest::prelude::*;
use serde_json::json;

const PURCHASE: &str = r#"{"request_id": "019b9254-7a10-7c3e-8f21-5d0c4b6a9e17",
 "checks": [{"key": ["gold", 42], "at_least": 100},
            {"key": ["item", 42, "sword"], "versionstamp": null}],
 "mutations": [{"op": "add", "key": ["gold", 42], "amount": -100},
               {"op": "set", "key": ["item", 42, "sword"], "value": {"json": {"level": 1, "a": 2}}, "ttl_ms": 60000},
               {"op": "delete", "key": ["offer", 42]},
               {"op": "push", "prefix": ["log"], "value": {"string": "bought"}},
               {"op": "pop", "prefix": ["queue"], "count": 4}]}"#;

fn parse_text<T: FromJson>(text: &str) -> Result<T, InvalidRequest> {
    parse_json(text.as_bytes())
}

fn convert_to_document(value: &impl ToJson) -> serde_json::Value {
    serde_json::from_slice(&format_json(value)).unwrap()
}

#[test]
fn document_can_have_the_field_name_that_serde_json_reserves() {
    let expected = Value::Json(r##"{"$serde_json::private::RawValue":"#$\\u0024"}"##.into());
    for dollar in ["$", r"\u0024"] {
        let value = format!(r##"{{"json": {{"{dollar}serde_json::private::RawValue": "#$\\u0024"}}}}"##);
        let text = format!(r#"{{"mutations": [{{"op": "set", "key": ["{dollar}"], "value": {value}}}]}}"#);
        let mutations = parse_text::<CommitRequest>(&text).unwrap().bundle.mutations;
        assert_eq!(mutations, [Mutation::Set { key: key!["$"], value: expected.clone(), expiry: None }]);
    }
}

#[test]
fn bundle_has_the_expected_operations() {
    let sword = key!["item", 42, "sword"];
    let expected = Bundle {
        checks: vec![
            Check::Counter { key: key!["gold", 42], at_least: Some(100), at_most: None },
            Check::Versionstamp { key: sword.clone(), expected: None },
        ],
        mutations: vec![
            Mutation::Counter {
                key: key!["gold", 42],
                operation: CounterOperation::Add(-100, Bounds::default()),
                expiry: None,
            },
            Mutation::Set {
                key: sword,
                value: Value::Json(r#"{"a":2,"level":1}"#.into()),
                expiry: Some(Expiry::AfterMs(60_000)),
            },
            Mutation::Delete { key: key!["offer", 42] },
            Mutation::Push { prefix: key!["log"], value: Value::String("bought".into()), expiry: None },
            Mutation::Pop { prefix: key!["queue"], count: 4, min_count: 4, into: None },
        ],
    };
    assert_eq!(parse_text::<CommitRequest>(PURCHASE).unwrap().bundle, expected);
}

#[test]
fn spelling_does_not_change_the_bundle() {
    let reordered = serde_json::from_str::<serde_json::Value>(PURCHASE).unwrap();
    for variant in [
        format!("\u{feff}{}\r\n", PURCHASE.replace('\n', "\r\n")),
        format!("{reordered:#}"),
        PURCHASE.replace("100}", "1e2}").replace("42", "42.0").replace(": 1,", ": 0.10e1,"),
        PURCHASE.replace("-100", "\"-100\"").replace("60000", "6.0E+4").replace("\"key\"", "\"\\u006bey\""),
        PURCHASE.replace("-100", "-100, \"clamp\": null"),
    ] {
        assert_eq!(parse_text::<CommitRequest>(&variant), parse_text(PURCHASE), "variant {variant}");
    }
}

#[test]
fn invalid_bundles_name_the_cause() {
    for (original, replacement, expected) in [
        ("\"checks\"", "\"check\"", "the document has the unknown field `check`"),
        ("at_least", "at_leats", "checks[0] has the unknown field `at_leats`"),
        (
            "\"at_least\": 100",
            "\"at_least\": 1, \"at_least\": 1",
            "checks[0] has the duplicate field `at_least`",
        ),
        ("\"at_least\": 100", "\"at_least\": null", "checks[0].at_least is null, expected an integer"),
        (", \"at_least\": 100", "", "checks[0] needs exactly one of"),
        ("null}", "null, \"at_most\": 1}", "checks[1] needs exactly one of"),
        ("null}", "\"12\"}", "checks[1].versionstamp is \"12\", expected 20 hex digits"),
        ("-100", "1.5", "mutations[0].amount is 1.5, expected an integer"),
        ("-100", "9223372036854775808", "mutations[0].amount is 9223372036854775808"),
        ("\"op\": \"add\"", "\"opp\": \"add\"", "mutations[0] has the unknown field `opp`"),
        ("\"add\"", "\"sum\"", "mutations[0].op is \"sum\""),
        (
            "\"a\": 2",
            "\"level\": 2",
            "mutations[1].value.json: the JSON value has the duplicate field `level`",
        ),
        ("42]}", "42], \"ttl_ms\": 5}", "mutations[2] has the unknown field `ttl_ms`"),
        ("\"offer\", 42", "9007199254740992", "mutations[2].key[0] is 9007199254740992"),
        ("\"offer\", 42", "null", "mutations[2].key[0] is null"),
        ("\"bought\"", "\"a\", \"int\": 1", "mutations[3].value has 2 fields"),
        (", \"count\": 4", "", "mutations[4] lacks the required field `count`"),
        ("{\"string\": \"bought\"}", "5", "mutations[3].value is 5, expected a JSON object"),
        ("\"checks\"", "\"mutations\"", "the document has the duplicate field `mutations`"),
        ("4}]}", "4}]} x", "trailing characters"),
    ] {
        let error = parse_text::<CommitRequest>(&PURCHASE.replacen(original, replacement, 1)).unwrap_err();
        assert!(error.message.contains(expected), "message {:?} lacks {expected:?}", error.message);
        assert!(!error.is_too_large);
    }
}

#[test]
fn oversized_and_deeply_nested_input_is_refused() {
    let nested = "[".repeat(1_000_000) + &"]".repeat(1_000_000);
    let many_fields = (0..100_000).map(|index| format!("\"f{index}\":0,")).collect::<String>();
    for (text, expected, is_too_large) in [
        (PURCHASE.replace("\"offer\"", &nested), "mutations[2].key[0]", false),
        (PURCHASE.replace(": 2}", &format!(": {nested}}}")), "nesting depth", false),
        (format!("{{{many_fields}\"checks\":[]}}"), "unknown field `f0`", false),
        (
            PURCHASE.replace("\"offer\"", &format!("{{\"bigint\":\"{}\"}}", "9".repeat(1_000_000))),
            "255 bytes",
            false,
        ),
        (PURCHASE.replace("offer", &"a".repeat(3000)), "more than 2048 bytes", true),
        (
            json!({"mutations": vec![json!({"op": "delete", "key": [1]}); 1001]}).to_string(),
            "more than 1000",
            true,
        ),
    ] {
        let error = parse_text::<CommitRequest>(&text).unwrap_err();
        assert!(error.message.contains(expected) && error.message.len() < 200, "message {:?}", error.message);
        assert_eq!(error.is_too_large, is_too_large, "message {:?}", error.message);
    }
}

#[test]
fn keys_and_values_keep_their_canonical_text() {
    let key_text = r#"["a\n",42,-1.5,true,{"bigint":"-18446744073709551616"},{"bytes":"AP8="},{"number":"1e300"},{"number":"-0.0"},{"number":"NaN"},{"number":"-NaN"},{"number":"NaN:7ff0000000000001"},{"number":"-Infinity"}]"#;
    assert_eq!(format_json(&parse_text::<Key>(key_text).unwrap()), key_text.as_bytes());
    assert_eq!(parse_text("[-0]"), Ok(key![0]));
    for text in [
        r#"{"int":-9007199254740991}"#,
        r#"{"int":"9007199254740992"}"#,
        r#"{"string":"é\""}"#,
        r#"{"json":null}"#,
        r#"{"json":[18446744073709551617]}"#,
        r#"{"bytes":"AP8="}"#,
        r#"{"v8":"/w9U"}"#,
    ] {
        assert_eq!(format_json(&parse_text::<Value>(text).unwrap()), text.as_bytes());
    }
    assert_eq!(parse_text(r#"{"int":9007199254740993}"#), Ok(Value::Int(9_007_199_254_740_993)));
}

#[test]
fn cursor_and_range_token_return_to_the_server_unchanged() {
    let request: ReadRequest =
        parse_text(r#"{"ranges": [{"prefix": ["a"], "limit": 1}, {"prefix": ["a"], "count": true}]}"#)
            .unwrap();
    let range = KeyRange::from_prefix(&key!["a"]);
    let remainder = KeyRange { start: key!["a", 1].get_successor(), end: range.end.clone() };
    let token = RangeToken { range, digest: [7; 16] };
    let page =
        RangeResult { entries: vec![], count: 1, remainder: Some(remainder.clone()), token: token.clone() };
    let count = RangeResult { remainder: None, ..page.clone() };
    let response = ReadResponse {
        sequence: 1,
        time_ms: 2,
        position: "1-2-0003".parse().unwrap(),
        entries: vec![None],
        ranges: vec![page, count],
        ranks: Vec::new(),
    };
    let reply = convert_to_document(&ReadReply { ranges: &request.ranges, response: &response });
    assert_eq!(
        (&reply["entries"], &reply["ranges"][1]),
        (
            &json!([null]),
            &json!({"count": 1, "exact": true, "range_token": reply["ranges"][0]["range_token"]})
        )
    );

    let continue_read = |prefix: &str, reverse: bool| {
        let range = json!({"prefix": [prefix], "reverse": reverse, "cursor": reply["ranges"][0]["cursor"]});
        parse_text::<ReadRequest>(&json!({"ranges": [range]}).to_string())
    };
    assert_eq!(continue_read("a", false).unwrap().ranges[0].range, remainder);
    assert!(continue_read("a", true).is_err() && continue_read("b", false).is_err());
    let check = json!({"range_token": reply["ranges"][0]["range_token"]});
    assert_eq!(parse_text(&check.to_string()), Ok(Check::RangeUnchanged(token)));
}

#[test]
fn outcomes_have_the_documented_fields() {
    let versionstamp = Versionstamp { sequence: 7, term: 1 };
    let results =
        vec![MutationResult::Value(Value::Int(900)), MutationResult::Empty, MutationResult::Key(key![1])];
    assert_eq!(
        convert_to_document(&Outcome::Committed(Commit { versionstamp, time_ms: 5, results })),
        json!({"status": "committed", "sequence": 7, "versionstamp": "00000000000000070001", "time_ms": 5,
               "results": [{"value": {"int": 900}}, {}, {"key": [1]}]})
    );
    let entry = Some(Entry { key: key!["a"], value: Value::Int(1), versionstamp, expires_at_ms: Some(9) });
    let rejection = Rejection {
        sequence: 8,
        time_ms: 5,
        reason: RejectionReason::CheckFailed,
        mutation_index: None,
        patch_failure: None,
        failed_checks: vec![FailedCheck { index: 0, entry, is_erased: false }],
    };
    assert_eq!(
        convert_to_document(&Outcome::NotCommitted(rejection)),
        json!({"status": "not_committed", "sequence": 8, "time_ms": 5, "reason": "check_failed",
               "failed_checks": [{"index": 0, "entry": {"key": ["a"], "value": {"int": 1},
                                  "versionstamp": "00000000000000070001", "expires_at_ms": 9}}]})
    );
}

fn generate_key_part() -> impl Strategy<Value = KeyPart> {
    prop_oneof![
        any::<Vec<u8>>().prop_map(KeyPart::from),
        "(?s).{0,8}".prop_map(KeyPart::from),
        any::<i128>().prop_map(|integer| BigInt::from(integer).into()),
        any::<f64>().prop_map(KeyPart::from),
        any::<u64>().prop_map(|bits| f64::from_bits(bits | f64::INFINITY.to_bits()).into()),
        any::<i64>().prop_map(|integer| (integer as f64).into()),
        any::<i32>().prop_map(KeyPart::from),
        any::<bool>().prop_map(KeyPart::from),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn keys_survive_a_round_trip(parts in prop::collection::vec(generate_key_part(), 0..5)) {
        let key = Key::from_parts(&parts);
        prop_assert_eq!(parse_json(&format_json(&key)), Ok(key));
    }

    #[test]
    fn edited_bundles_are_refused_unless_they_are_json(
        index in 0..PURCHASE.len() - 3,
        removed_length in 0..3usize,
        inserted in r#"[\[\]{}",:\\ 01e.né-]{0,3}"#,
    ) {
        let text = [&PURCHASE[..index], &inserted, &PURCHASE[index + removed_length..]].concat();
        if parse_text::<CommitRequest>(&text).is_ok() {
            prop_assert!(serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok());
        }
    }
}

#[test]
fn sequence_beyond_the_safe_integers_is_a_string() {
    for (sequence, expected) in [((1 << 53) - 1, "9007199254740991"), (1 << 53, "\"9007199254740992\"")] {
        let versionstamp = kuroshio_proto::Versionstamp { sequence, term: 1 };
        let event = kuroshio_proto::FeedEvent { versionstamp, time_ms: 0, changes: Vec::new() };
        let text = String::from_utf8(kuroshio_json::format_json(&event)).unwrap();
        assert!(text.starts_with(&format!("{{\"sequence\":{expected},")), "event {text}");
    }
}

#[test]
fn null_never_removes_a_restriction() {
    let range = json!({"prefix": ["a"], "start": ["a", 1], "end": ["a", 2]});
    let bundle = json!({"request_id": "a", "checks": [{"range": range, "count_at_most": 1}], "mutations": [
        {"op": "set", "key": ["a"], "value": {"int": 1}, "ttl_ms": 1},
        {"op": "add", "key": ["a"], "amount": 1, "min": 0, "max": 9, "ttl_ms": 1},
        {"op": "max", "key": ["a"], "amount": 1, "ttl_ms": 1},
        {"op": "push", "prefix": ["a"], "value": {"int": 1}, "ttl_ms": 1},
        {"op": "pop", "prefix": ["a"], "count": 2, "min_count": 1, "into": ["b"]},
        {"op": "delete_range", "range": range},
    ]});
    assert_null_is_refused_below::<CommitRequest>(&bundle, "");
    let mut read = json!({"ranges": [range]});
    read["ranges"][0]["limit"] = 1.into();
    assert_null_is_refused_below::<ReadRequest>(&read, "/ranges/0");
}

/// Replaces the value at `pointer`, and then each value within it, with `null`.
fn assert_null_is_refused_below<T: FromJson>(document: &serde_json::Value, pointer: &str) {
    assert!(parse_text::<T>(&document.to_string()).is_ok());
    let mut edited_document = document.clone();
    let member_names: Vec<String> = match edited_document.pointer_mut(pointer).unwrap().take() {
        serde_json::Value::Object(fields) => fields.keys().cloned().collect(),
        serde_json::Value::Array(elements) => (0..elements.len()).map(|index| index.to_string()).collect(),
        _ => Vec::new(),
    };
    let error = parse_text::<T>(&edited_document.to_string()).err();
    assert!(error.as_ref().is_some_and(|error| error.message.contains("is null")), "{pointer}: {error:?}");
    for name in member_names {
        assert_null_is_refused_below::<T>(document, &format!("{pointer}/{name}"));
    }
}

#[test]
fn null_is_absent_in_the_fields_of_a_read_that_restrict_nothing() {
    let range = json!({"prefix": [], "cursor": null, "reverse": null, "count": null});
    let read = json!({"keys": null, "ranges": [range], "consistency": null});
    let expected: ReadRequest = parse_text(r#"{"ranges": [{"prefix": []}]}"#).unwrap();
    assert_eq!(parse_text(&read.to_string()), Ok(expected));
}

#[test]
fn range_of_a_deletion_or_check_has_no_read_options() {
    for (field, value) in [("limit", json!(2)), ("reverse", json!(true)), ("cursor", json!("AQ"))] {
        let range = json!({"prefix": ["a"], field: value});
        for error in [
            parse_text::<Mutation>(&json!({"op": "delete_range", "range": range}).to_string()).unwrap_err(),
            parse_text::<Check>(&json!({"range": range, "count_at_most": 1}).to_string()).unwrap_err(),
        ] {
            assert!(error.message.contains(&format!("unknown field `{field}`")), "{error}");
        }
    }
}

#[test]
fn number_key_part_never_rounds_an_integer() {
    let parse_number = |text: &str| parse_text::<Key>(&json!([{"number": text}]).to_string());
    for text in [
        "9007199254740993",
        "9007199254740993.0",
        "9.007199254740993e15",
        "-76561198000000042",
        "NaN:0000000000000001",
    ] {
        assert!(parse_number(text).is_err(), "number {text}");
    }
    for text in ["1152921504606846976", "1152921504606847000", "1.152921504606847e18"] {
        assert_eq!(parse_number(text), Ok(key![(1u64 << 60) as f64]));
    }
}

#[test]
fn min_sequence_is_an_unsigned_integer_and_never_null() {
    let parse_min_sequence = |text: &str| {
        let read =
            kuroshio_json::parse_json::<ReadRequest>(format!(r#"{{"min_sequence": {text}}}"#).as_bytes());
        read.ok().map(|read| read.min_sequence)
    };
    assert_eq!(["7", r#""7""#].map(parse_min_sequence), [Some(Some(7)); 2]);
    assert_eq!(["null", "-1", "1.5"].map(parse_min_sequence), [None; 3]);
}

#[test]
fn default_range_limits_leave_room_for_explicit_limits_and_rank_queries() {
    let top_members = json!([{"prefix": ["board"], "start_rank": 1, "limit": 3}]);
    for (default_count, explicit_limits, ranks, expected_limit) in [
        (10, &[][..], json!([]), 1000),
        (20, &[], json!([]), 500),
        (10, &[], top_members.clone(), 999),
        (2, &[9000], top_members, 498),
        (10, &[1; 10], json!([]), 500),
    ] {
        let mut ranges = vec![json!({"prefix": ["a"]}); default_count];
        ranges.extend(explicit_limits.iter().map(|limit| json!({"prefix": ["b"], "limit": limit})));
        let request: ReadRequest =
            parse_text(&json!({"ranges": ranges, "ranks": ranks}).to_string()).unwrap();
        assert_eq!((request.validate_limits(), request.ranges[0].limit), (Ok(()), expected_limit));
    }
}
