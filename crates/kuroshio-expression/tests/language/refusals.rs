//! What a gateway refuses. No refusal is final, because a later version may accept the bundle.

use kuroshio_proto::limits::*;

use super::*;

fn assert_refusal(bundle: Bundle, expected: &str) {
    let error = compile_bundle(bundle).expect_err(expected);
    assert!(error.message.contains(expected) && error.is_inconclusive, "{error:?} lacks {expected:?}");
}

#[test]
fn syntax_error_names_its_field_and_column() {
    for (source, expected) in [
        ("r.n +", "column 6: Syntax error"),
        ("'é' + )", "column 7"),
        ("r.n +\n  lot.price", "line 2, column 3: the name `lot` is unknown"),
        ("r.n + 1.5", "column 7: the literal is not supported"),
        ("1u", "column 1: the literal"),
        ("9223372036854775808", "column 1"),
        ("1 + int(word)", "column 8: the function `int` with 1 arguments is unknown"),
        ("word.matches('a')", "column 13: the function `matches`"),
        ("r.list.all(x, x > 0)", "column 11: loops are not supported"),
        ("{'a': 1, 'a': 2}", "column 10: the field `a` occurs twice"),
        ("{word: 1}", "column 2: the name of a field must be a string literal"),
        ("", "column 1"),
    ] {
        let expected = format!("mutations[0].compute.json is invalid at {expected}");
        assert_refusal(build_bundle(build_set(), ComputedField::Json, source), &expected);
    }
    let checks = vec![Check::Expression("true".into()), Check::Expression("later".into())];
    assert_refusal(Bundle { checks, mutations: Vec::new() }, "checks[1].expression is invalid at column 1");
    let definitions = vec![("a".to_owned(), "b".into()), ("b".to_owned(), "1".into())];
    assert_refusal(
        Bundle::default().attach_scope(Scope { definitions, ..Scope::default() }),
        "let[0] is invalid",
    );
    assert_refusal(
        build_bundle(build_set(), ComputedField::Copy, "double"),
        "copy is `double`, expected a name of rows",
    );
}

/// It runs on a thread with the stack of a Tokio worker.
#[test]
fn no_shape_overflows_the_stack() {
    let test_shapes = || {
        let shapes = [
            ("[", "]"),
            ("(", ")"),
            ("1+", ""),
            ("", ".a"),
            ("", "[0]"),
            ("r?r:", ""),
            ("-(", ")"),
            ("{'a':", "}"),
            ("size(", ")"),
        ];
        for (prefix, suffix) in shapes {
            let build_source = |count| [prefix.repeat(count), "r".to_owned(), suffix.repeat(count)].concat();
            let build_shape = |count| build_bundle(build_set(), ComputedField::Json, &build_source(count));
            lower_field(build_set(), ComputedField::Json, &build_source(15)).ok();
            let deepest = build_shape((MAX_EXPRESSION_BYTES - 1) / (prefix.len() + suffix.len()));
            // Parentheses add no level to the tree.
            assert_eq!(compile_bundle(deepest).is_ok(), prefix == "(", "{prefix}r{suffix}");
            assert_refusal(build_shape(100_000), "bytes, expected at most 1024");
            let mut unvalidated = Operation::new_commit("id".parse().unwrap(), build_shape(100_000));
            assert!(compile_operation(&mut unvalidated).is_err());
        }
    };
    std::thread::Builder::new().stack_size(2 << 20).spawn(test_shapes).unwrap().join().unwrap();
}

#[test]
fn names_and_totals_have_limits() {
    let build_named = |names: &[String], row_count: usize| {
        let rows = names[..row_count].iter().map(|name| (name.clone(), key![1])).collect();
        let parameters = names[row_count..].iter().map(|name| (name.clone(), 1.into())).collect();
        let checks = vec![Check::Expression(names[names.len() - 1].as_str().into()); MAX_CHECK_COUNT];
        Bundle { checks, mutations: Vec::new() }.attach_scope(Scope {
            rows,
            parameters,
            definitions: Vec::new(),
        })
    };
    let names = Vec::from_iter((0..=MAX_NAME_COUNT).map(|index| format!("n{index:03}")));
    compile_bundle(build_named(&names[..MAX_NAME_COUNT], MAX_NAMED_ROW_COUNT)).unwrap();
    assert_refusal(build_named(&names, 0), "the number of names in rows, parameters and let is 256");
    assert_refusal(build_named(&names[..101], 101), "the number of rows is 101");
    assert_refusal(build_named(&["a".into(), "a".into()], 1), "`a` occurs twice");
    for name in ["time_ms", "math", "null", "", "1a", "a.b", "é", &"a".repeat(MAX_NAME_BYTES + 1)] {
        assert_refusal(build_named(&[name.to_owned()], 0), "has the name");
    }
    let checks = vec![Check::Expression(format!("{:1024}", "true").as_str().into()); 65];
    assert_refusal(Bundle { checks, mutations: Vec::new() }, "the source of all expressions has 66560 bytes");
}

#[test]
fn computed_field_must_fit_its_mutation() {
    use ComputedField::*;
    let range = KeyRange::from_prefix(&key!["k"]);
    let literal = Mutation::Set { key: key!["k"], value: 5.into(), expiry: None };
    for (template, field, expected) in [
        (build_set(), Amount, "mutations[0].compute.amount is no operand of this mutation"),
        (build_set(), PatchOperand(0), "mutations[0].patch[0].compute is no operand"),
        (literal, Int, "also has a literal operand"),
        (build_set().attach_expressions(None, [(Int, "1".into())]), Json, "several of int"),
        (build_set().attach_expressions(None, [(KeySuffix, "[]".into())]), KeySuffix, "is repeated"),
        (Mutation::DeleteRange { range: range.clone() }, KeySuffix, "is no operand"),
        (Mutation::PurgeRange { range }, KeySuffix, "take neither `if` nor `compute`"),
        (Mutation::Return { value: 0.into() }, Amount, "lacks the returned value"),
    ] {
        assert_refusal(build_bundle(template, field, "1"), expected);
    }
}
