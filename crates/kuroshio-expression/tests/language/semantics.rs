//! The values and errors that the reference specifies.

use kuroshio_proto::ExpressionError::*;

use super::*;

#[test]
fn expressions_have_their_specified_values() {
    for (source, expected) in [
        ("time_ms / 60000 + counter + double", "30000021"),
        ("[-7 / 2, -7 % 2, 2 + 3 * 4, --5, !!true]", "[-3,-1,14,5,true]"),
        (
            "[r.max - 1, r.min == -9223372036854775808, 9007199254740993 == 9007199254740992]",
            "[9223372036854775806,true,false]",
        ),
        ("code", r#""1 + 1""#),
        ("word + r.text + '\\u0001'", r#""line\na\"é\u0001""#),
        ("[size(r.text), r.list.size(), size(r.map), size([]), size('')]", "[3,4,2,0,0]"),
        ("[r.list[2], r.list[3][0], r['map']['b\"'], {'x': [8]}.x[0]]", r#"["x,]",3,6,8]"#),
        (
            "[has(r.none), has(r.x), 'a' in r.map, 5 in r.map, [3] in r.list, 'x' in r.list]",
            "[true,false,true,false,true,false]",
        ),
        ("{'é': 1, 'b': [] + [2] + [], 'a\"': {}}", r#"{"a\"":{},"b":[2],"é":1}"#),
        (
            "[r.map == {'b\"': 6, 'a': 5}, 1 == '1', absent == null, save == null, null != save]",
            "[true,false,true,false,true]",
        ),
        ("['a' < 'b', 'z' < 'é', '\\n' < ' ', false < true]", "[true,true,true,true]"),
        (
            "[r.decimal, r.huge, r.decimal > 0, r.decimal < 1, r.huge > r.max]",
            "[0.1,9223372036854775808,true,true,true]",
        ),
        ("[math.least(3, r.decimal, 1), math.greatest(-1, counter, 2)]", "[0.1,7]"),
        (
            "[false && broken > 0, broken > 0 && false, broken > 0 || true, true ? 1 : broken]",
            "[false,false,true,1]",
        ),
    ] {
        assert_eq!(evaluate_source(source).as_deref(), Ok(expected), "{source}");
    }
}

#[test]
fn failed_expressions_have_their_specified_errors() {
    for (expected, sources) in [
        (Overflow, &["r.max + 1", "r.min - 1", "r.max * 2", "-r.min", "r.min / -1"][..]),
        (DivisionByZero, &["1 / 0", "1 % 0", "broken", "true && broken > 0"]),
        (NoSuchField, &["r.prize", "r.list[4]", "r.list[-1]", "r.map['a\"']"]),
        (
            WrongType,
            &["absent.n", "absent + 1", "has(absent.n)", "r.decimal + 1", "r.huge - 1", "'a' + 1", "1 < 'a'"],
        ),
        (
            WrongType,
            &["r.list['a']", "r.map[0]", "1 ? 2 : 3", "!1", "1 && true", "size(1)", "math.least('a', 'b')"],
        ),
        (WrongType, &["save", "[save]", "save == save", "size(save)", "save in [null]", "[1] < [2]"]),
    ] {
        sources.iter().for_each(|source| assert_eq!(evaluate_source(source), Err(expected), "{source}"));
    }
}

#[test]
fn key_suffix_follows_the_json_form_of_keys() {
    let compute_key = |prefix: Key, source| match lower_field(
        Mutation::Delete { key: prefix },
        ComputedField::KeySuffix,
        source,
    )? {
        Mutation::Delete { key } => Ok(key),
        other => panic!("{other:?}"),
    };
    let expected = key!["k", 42, "a\"é", true, 0.1, BigInt::from(i64::MAX), vec![1_u8]];
    let source = "[r.n, r.text, true, r.decimal, {'bigint': r.max}, {'bytes': 'AQ=='}]";
    assert_eq!(compute_key(key!["k"], source), Ok(expected));
    assert_eq!(compute_key(key![], "['k']"), Ok(key!["k"]));
    for source in ["[9007199254740992]", "[null]", "[[1]]", "[r.map]", "'k'"] {
        assert_eq!(compute_key(key!["k"], source), Err(WrongType), "{source}");
    }
    assert_eq!(compute_key(key![], "[]"), Err(InvalidOperand));
    let prefix = key!["k".repeat(limits::MAX_KEY_BYTES - 4)];
    assert!(compute_key(prefix.clone(), "['']").is_ok());
    assert_eq!(compute_key(prefix, "['a']"), Err(InvalidOperand));
}

#[test]
fn computed_values_have_the_type_of_their_field() {
    use ComputedField::{Copy, Int, String};
    let [_, _, (_, document), (_, save), _] = build_rows();
    for (field, source, expected) in [
        (Int, "r.n", Ok(Value::Int(42))),
        (Int, "r.decimal", Err(WrongType)),
        (String, "word + r.text", Ok("line\na\"é".into())),
        (String, "r.n", Err(WrongType)),
        (Copy, "save", Ok(save.unwrap())),
        (Copy, "r", Ok(document.unwrap())),
        (Copy, "absent", Err(WrongType)),
    ] {
        let expected = expected.map(|value| Mutation::Set { key: key!["k"], value, expiry: None });
        assert_eq!(lower_field(build_set(), field, source), expected, "{source}");
    }
    let build_increment = |amount: &str| {
        let action = PatchAction::Increment { amount: amount.parse().unwrap(), min: None, max: None };
        Mutation::Patch { key: key!["k"], operations: vec![PatchOperation::new("/a", action)] }
    };
    let lower_increment = |source| lower_field(build_increment("0"), ComputedField::PatchOperand(0), source);
    assert_eq!(lower_increment("r.decimal"), Ok(build_increment("0.1")));
    assert_eq!(lower_increment("'1'"), Err(WrongType));
}

#[test]
fn growth_of_values_ends_at_the_limits() {
    let lower_last_definition = |first: &str, step: &str, count: usize, template: Mutation| {
        let mut definitions = vec![("v0".to_owned(), first.into())];
        definitions.extend((1..=count).map(|index| {
            (format!("v{index}"), step.replace('#', &format!("v{}", index - 1)).as_str().into())
        }));
        let mutations = vec![
            template.attach_expressions(None, [(ComputedField::Json, format!("v{count}").as_str().into())]),
        ];
        let bundle =
            Bundle { checks: Vec::new(), mutations }.attach_scope(Scope { definitions, ..Scope::default() });
        lower_bundle(&compile_bundle(bundle).unwrap(), &[]).map(drop)
    };
    let build_return = || Mutation::Return { value: Value::Int(0) };
    assert_eq!(lower_last_definition("'a'", "# + #", 11, build_return()), Ok(()));
    assert_eq!(lower_last_definition("'a'", "# + #", 12, build_return()), Err(TooLarge));
    assert_eq!(lower_last_definition("'a'", "# + #", 17, build_set()), Ok(()));
    assert_eq!(lower_last_definition("'a'", "# + #", 18, build_set()), Err(InvalidOperand));
    assert_eq!(lower_last_definition("'a'", "# + #", 250, build_set()), Err(TooLarge));
    assert_eq!(lower_last_definition("1", "[#]", limits::MAX_JSON_DEPTH, build_set()), Ok(()));
    assert_eq!(lower_last_definition("1", "[[[[[[[[#]]]]]]]]", 250, build_set()), Err(InvalidOperand));
}

#[test]
fn hash_is_that_of_the_source_in_any_order_of_the_names() {
    let compute_hash = |source: &str, is_reversed: bool| {
        let mut bundle = build_bundle(build_set(), ComputedField::Int, source);
        let mut scope = bundle.take_scope();
        scope
            .rows
            .sort_by(|left, right| if is_reversed { right.0.cmp(&left.0) } else { left.0.cmp(&right.0) });
        let mut operation = Operation::new_commit("id".parse().unwrap(), bundle.attach_scope(scope));
        compile_operation(&mut operation).unwrap();
        let Operation::Commit { bundle_hash, .. } = operation else { unreachable!() };
        bundle_hash.unwrap()
    };
    assert_eq!(
        compute_hash("r.n", true),
        build_bundle(build_set(), ComputedField::Int, "r.n").compute_hash()
    );
    assert_ne!(compute_hash("r.n", false), compute_hash("(r.n)", false));
}
