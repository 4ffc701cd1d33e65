//! Random sources and rows. `PROPTEST_CASES=1000000` runs more of them.

use kuroshio_checker::Interpreter;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;

/// Integers, booleans, strings, lists and others. `#N` stands for an expression of the kind N.
const LEAVES: [&[&str]; 5] = [
    &[
        "0", "1", "-1", "3", "counter", "r.n", "time_ms", "r.max", "r.min", "r.map.a", "double", "r.x",
        "broken",
    ],
    &["true", "false", "has(r.n)", "has(r.x)", "absent == null", "save != null", "r.decimal < 1"],
    &["'a'", "''", "'é\\n'", "r.text", "word", "code", "'b\"'"],
    &["[]", "r.list", "[1]"],
    &["r.map", "{}", "r.none"],
];
const FORMS: [&[&str]; 5] = [
    &[
        "#0 + #0",
        "#0 - #0",
        "#0 * #0",
        "#0 / #0",
        "#0 % #0",
        "-#0",
        "size(#2)",
        "size(#3)",
        "#4.size()",
        "#3[#0]",
        "#4[#2]",
        "#1 ? #0 : #0",
        "math.least(#0 + 0, #0 + 0)",
        "math.greatest(#0 + 0, 2, #0 + 0)",
    ],
    &[
        "#1 && #1", "#1 || #1", "!#1", "#0 < #0", "#0 >= #0", "#2 <= #2", "#0 == #0", "#3 != #3", "#4 == #4",
        "#0 in #3", "#2 in #4",
    ],
    &["#2 + #2", "#1 ? #2 : #2"],
    &["#3 + #3", "[#0, #2]", "[#3, #4, #1]"],
    &["{'b': #0, 'a': #0}", "{'a': #3}"],
];

/// Builds a source from `choices`. One operand in 25 has a random kind, so that most sources have a value.
fn build_source(kind: usize, depth: u32, choices: &mut impl Iterator<Item = Index>) -> String {
    let mut choose_index = |count| choices.next().map_or(count - 1, |choice| choice.index(count));
    let kind = if choose_index(25) == 0 { choose_index(LEAVES.len()) } else { kind };
    if depth == 0 || choose_index(6) == 5 {
        return LEAVES[kind][choose_index(LEAVES[kind].len())].to_owned();
    }
    let mut parts = FORMS[kind][choose_index(FORMS[kind].len())].split('#');
    let head = parts.next().unwrap().to_owned();
    parts.fold(head, |source, part| {
        let operand = build_source(usize::from(part.as_bytes()[0] - b'0'), depth - 1, choices);
        format!("{source}({operand}){}", &part[1..])
    })
}

fn generate_source() -> impl Strategy<Value = String> {
    (0..LEAVES.len(), 1..5_u32, prop::collection::vec(any::<Index>(), 100))
        .prop_map(|(kind, depth, choices)| build_source(kind, depth, &mut choices.into_iter()))
}

/// Inserts and removes characters.
fn add_typing_errors(text: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
    let characters = Vec::from_iter("()[]{}'\"\\.,:?!-+*/%<>=&|`@#_ \n\0é😀019xurbeUa".chars());
    let edits = prop::collection::vec((any::<Index>(), prop::option::of(select(characters))), 1..5);
    (text, edits).prop_map(|(text, edits)| {
        let mut characters = Vec::from_iter(text.chars());
        for (index, character) in edits {
            let index = index.index(characters.len() + 1);
            match character {
                Some(character) => characters.insert(index, character),
                None => drop(characters.drain(index..(index + 1).min(characters.len()))),
            }
        }
        characters.into_iter().collect()
    })
}

/// Returns whether `source` was compiled. Whatever it lowers to must be a valid literal mutation.
fn lower_to_each_field(source: &str, rows: &[Option<Value>]) -> bool {
    [ComputedField::Json, ComputedField::String, ComputedField::KeySuffix].into_iter().all(|field| {
        let Ok(bundle) = compile_bundle(build_bundle(build_set(), field, source)) else { return false };
        if let Ok(mutation) = lower_bundle(&bundle, rows) {
            Bundle { checks: Vec::new(), mutations: vec![mutation] }.validate_limits().unwrap();
        }
        true
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases.max(3000), ..ProptestConfig::default() })]

    #[test]
    fn evaluator_agrees_with_the_interpreter_of_the_library(source in generate_source()) {
        let get_value = |key: &Key| build_rows().into_iter().find(|(name, _)| key![*name] == *key)?.1;
        let expected = Interpreter::new(&build_scope(), TIME_MS, get_value).evaluate_source(&source.as_str().into());
        prop_assert_eq!(evaluate_source(&source).ok(), expected.ok().map(|value| value.to_string()));
    }

    #[test]
    fn mistyped_source_is_refused_or_evaluated(source in add_typing_errors(generate_source())) {
        lower_to_each_field(&source, &build_rows().map(|(_, value)| value));
    }

    #[test]
    fn damaged_row_causes_no_panic(source in generate_source(), text in add_typing_errors(Just(DOCUMENT.replace([' ', '\n'], "")))) {
        let mut rows = build_rows().map(|(_, value)| value);
        rows[2] = Some(Value::Json(text.into()));
        prop_assert!(lower_to_each_field(&source, &rows));
    }

    #[test]
    fn damaged_code_causes_no_panic(source in generate_source(), index: Index, byte: u8) {
        let mut bundle = compile_bundle(build_bundle(build_set(), ComputedField::Json, &source)).unwrap();
        let Mutation::Computed(computed) = &mut bundle.mutations[0] else { unreachable!() };
        let Expression::Compiled(code) = &mut computed.fields[0].1 else { unreachable!() };
        let mut damaged = code.to_vec();
        *index.get_mut(&mut damaged) = byte;
        *code = damaged.into();
        lower_bundle(&bundle, &build_rows().map(|(_, value)| value)).ok();
    }
}
