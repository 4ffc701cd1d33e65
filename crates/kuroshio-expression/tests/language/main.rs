//! The language, through the compiler and the evaluator together.

mod fuzzing;
mod refusals;
mod semantics;

use kuroshio_expression::{Evaluator, compile_operation};
use kuroshio_proto::limits::{MAX_EVALUATED_BYTES, MAX_PATCHED_BYTES};
use kuroshio_proto::*;

const TIME_MS: u64 = 1_800_000_000_000;
const DOCUMENT: &str = r#"{"decimal":0.1,"huge":9223372036854775808,"list":[1,2,"x,]",[3]],"map":{"a":5,"b\"":6},
    "max":9223372036854775807,"min":-9223372036854775808,"n":42,"none":null,"text":"a\"é"}"#;

/// The names and values of the rows, in the order of the compiled scope.
fn build_rows() -> [(&'static str, Option<Value>); 5] {
    [
        ("absent", None),
        ("counter", Some(Value::Int(7))),
        ("r", Some(Value::from_json_text(DOCUMENT).unwrap())),
        ("save", Some(Value::V8(b"\xff\x0f_".to_vec().into()))),
        ("word", Some("line\n".into())),
    ]
}

fn build_scope() -> Scope {
    Scope {
        rows: build_rows().map(|(name, _)| (name.to_owned(), key![name])).into(),
        parameters: vec![("code".to_owned(), JsonText::from_string("1 + 1"))],
        definitions: vec![
            ("double".to_owned(), "counter * 2".into()),
            ("broken".to_owned(), "double / 0".into()),
        ],
    }
}

fn compile_bundle(bundle: Bundle) -> Result<Bundle, InvalidRequest> {
    bundle.validate_limits()?;
    let mut operation = Operation::new_commit("id".parse().unwrap(), bundle);
    compile_operation(&mut operation)?;
    let Operation::Commit { bundle, .. } = codec::decode(&codec::encode(&operation)).unwrap() else {
        unreachable!()
    };
    Ok(bundle)
}

fn build_bundle(template: Mutation, field: ComputedField, source: &str) -> Bundle {
    let mutation = template.attach_expressions(None, [(field, source.into())]);
    Bundle { checks: Vec::new(), mutations: vec![mutation] }.attach_scope(build_scope())
}

fn build_set() -> Mutation {
    Mutation::Set { key: key!["k"], value: Value::Int(0), expiry: None }
}

/// Lowers the mutations of the compiled `bundle`, and returns the last.
fn lower_bundle(bundle: &Bundle, rows: &[Option<Value>]) -> Result<Mutation, ExpressionError> {
    let mut evaluator =
        Evaluator::new(bundle.get_scope().unwrap(), rows, TIME_MS, MAX_EVALUATED_BYTES, MAX_PATCHED_BYTES);
    let mutations = bundle
        .iter_computed_mutations()
        .map(|(index, computed)| evaluator.lower_mutation(index as u32, computed));
    let mut mutations = mutations.collect::<Result<Vec<_>, _>>().map_err(|failure| failure.error)?;
    Ok(mutations.pop().unwrap().unwrap())
}

fn lower_field(template: Mutation, field: ComputedField, source: &str) -> Result<Mutation, ExpressionError> {
    let bundle = compile_bundle(build_bundle(template, field, source))
        .unwrap_or_else(|error| panic!("{source}: {error}"));
    lower_bundle(&bundle, &build_rows().map(|(_, value)| value))
}

/// Returns the canonical JSON text of the value of `source`.
fn evaluate_source(source: &str) -> Result<String, ExpressionError> {
    match lower_field(build_set(), ComputedField::Json, source)? {
        Mutation::Set { value: Value::Json(text), .. } => Ok(String::from_utf8(text.to_vec()).unwrap()),
        other => panic!("expected a set of JSON, got {other:?}"),
    }
}
