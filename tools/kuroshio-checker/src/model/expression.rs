//! The specified meaning of expressions. It runs their source with the default parser and the interpreter of the `cel` crate, so
//! it shares no code with the server's compiler or evaluator.
//!
//! Its decimals are floats, and it does not model the limits on sizes, except that of returns. Of several errors in one expression, it may report another
//! than the server does. A workload avoids these cases.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock, Mutex};

use cel::objects::{Key as CelKey, Opaque};
use cel::{Context, Env, ExecutionError, Program, Value as CelValue};
use kuroshio_proto::ExpressionError::{
    self, DivisionByZero, InvalidOperand, NoSuchField, Overflow, TooLarge, WrongType,
};
use kuroshio_proto::limits::MAX_RETURNED_BYTES;
use kuroshio_proto::{
    Bundle, ComputedField, ComputedMutation, CounterOperation, Expression, ExpressionFailure,
    ExpressionLocation, Key, KeyPart, Mutation, PatchAction, Scope, Value,
};
use serde_json::Value as Json;

use super::Model;

/// A workload has few distinct sources, and parsing takes ten times as long as evaluating.
const MAX_CACHED_PROGRAM_COUNT: usize = 10_000;

static ENVIRONMENT: LazyLock<Arc<Env>> = LazyLock::new(|| {
    let mut environment = Env::stdlib();
    environment.add_extension(cel::extensions::math).expect("the standard library lacks `math`");
    Arc::new(environment)
});

impl Model {
    /// Returns `None` if `bundle` has no expressions.
    pub(super) fn build_interpreter(&self, bundle: &Bundle) -> Option<Interpreter> {
        let get_value = |key: &Key| self.get_entry(key).map(|entry| entry.value.clone());
        (bundle.has_expressions()).then(|| {
            Interpreter::new(bundle.get_scope().unwrap_or(&Scope::default()), self.time_ms, get_value)
        })
    }

    /// Returns `bundle` with the keys and operands that it has in the current state, if it commits. A skipped mutation stays computed.
    pub(crate) fn lower_bundle<'a>(&self, bundle: &'a Bundle) -> Cow<'a, Bundle> {
        let lowered =
            self.build_interpreter(bundle).and_then(|interpreter| interpreter.lower_bundle(bundle).ok());
        lowered.map_or(Cow::Borrowed(bundle), Cow::Owned)
    }
}

/// The variables of one bundle.
pub struct Interpreter {
    context: Context<'static, 'static>,
    rows: BTreeMap<String, Option<Value>>,
    /// The definitions without a value, which the context lacks.
    failed_definitions: BTreeMap<String, ExpressionError>,
}

impl Interpreter {
    /// Binds the names of `scope`. `get_value` returns the value of a key before the bundle.
    pub fn new(scope: &Scope, time_ms: u64, get_value: impl Fn(&Key) -> Option<Value>) -> Self {
        let mut context = Context::with_env(ENVIRONMENT.clone());
        context.add_variable_from_value("time_ms", time_ms as i64);
        let rows = BTreeMap::from_iter(scope.rows.iter().map(|(name, key)| (name.clone(), get_value(key))));
        for (name, value) in &rows {
            context.add_variable_from_value(name, value.as_ref().map_or(CelValue::Null, convert_row));
        }
        for (name, text) in &scope.parameters {
            context.add_variable_from_value(name, parse_json(text.as_str().as_bytes()));
        }
        let mut interpreter = Self { context, rows, failed_definitions: BTreeMap::new() };
        for (name, expression) in &scope.definitions {
            match interpreter.execute_source(expression) {
                Ok(value) => interpreter.context.add_variable_from_value(name, value),
                Err(error) => drop(interpreter.failed_definitions.insert(name.clone(), error)),
            }
        }
        interpreter
    }

    /// Returns the value of `expression` as JSON.
    pub fn evaluate_source(&self, expression: &Expression) -> Result<Json, ExpressionError> {
        convert_to_json(&self.execute_source(expression)?)
    }

    fn execute_source(&self, expression: &Expression) -> Result<CelValue, ExpressionError> {
        let program = parse_source(expression.get_source());
        program.execute(&self.context).map_err(|error| match error {
            ExecutionError::UndeclaredReference(name) => self.failed_definitions[name.as_str()],
            ExecutionError::NoSuchKey(_) | ExecutionError::IndexOutOfBounds(_) => NoSuchField,
            ExecutionError::DivisionByZero(_) | ExecutionError::RemainderByZero(_) => DivisionByZero,
            ExecutionError::Overflow(..) => Overflow,
            _ => WrongType,
        })
    }

    pub(super) fn test_condition(
        &self,
        expression: &Expression,
        location: ExpressionLocation,
    ) -> Result<bool, ExpressionFailure> {
        let result = self.evaluate_source(expression).and_then(|value| value.as_bool().ok_or(WrongType));
        result.map_err(|error| ExpressionFailure { location, error })
    }

    /// A skipped mutation stays computed.
    pub(super) fn lower_bundle(&self, bundle: &Bundle) -> Result<Bundle, ExpressionFailure> {
        let (mut lowered, mut returned_bytes) = (bundle.clone(), 0);
        for (index, computed) in bundle.iter_computed_mutations() {
            let Some(mutation) = self.lower_mutation(index as u32, computed)? else { continue };
            if let Mutation::Return { value } = &mutation {
                returned_bytes += value.get_size_bytes();
                if returned_bytes > MAX_RETURNED_BYTES {
                    let location = ExpressionLocation::Field(index as u32, computed.fields[0].0);
                    return Err(ExpressionFailure { location, error: TooLarge });
                }
            }
            lowered.mutations[index] = mutation;
        }
        Ok(lowered)
    }

    /// Returns `None` if the mutation with `index` is skipped.
    fn lower_mutation(
        &self,
        index: u32,
        computed: &ComputedMutation,
    ) -> Result<Option<Mutation>, ExpressionFailure> {
        if let Some(condition) = &computed.condition
            && !self.test_condition(condition, ExpressionLocation::Condition(index))?
        {
            return Ok(None);
        }
        let mut mutation = computed.template.clone();
        for (field, expression) in &computed.fields {
            let location = ExpressionLocation::Field(index, *field);
            self.fill_field(&mut mutation, *field, expression)
                .map_err(|error| ExpressionFailure { location, error })?;
        }
        Ok(Some(mutation))
    }

    fn fill_field(
        &self,
        mutation: &mut Mutation,
        field: ComputedField,
        expression: &Expression,
    ) -> Result<(), ExpressionError> {
        use CounterOperation::{Add, Max, Min};
        use Mutation::*;
        let evaluate_source = || self.evaluate_source(expression);
        let evaluate_integer = || evaluate_source()?.as_i64().ok_or(WrongType);
        match (field, mutation) {
            (
                ComputedField::KeySuffix,
                Set { key, .. }
                | Delete { key }
                | Counter { key, .. }
                | Patch { key, .. }
                | Push { prefix: key, .. }
                | DelayedPush { prefix: key, .. }
                | Pop { prefix: key, .. }
                | Claim { prefix: key, .. }
                | SetScore { prefix: key, .. }
                | RemoveScore { prefix: key, .. },
            ) => {
                let Json::Array(parts) = evaluate_source()? else { return Err(WrongType) };
                let parts: Vec<_> =
                    parts.iter().map(convert_to_key_part).collect::<Option<_>>().ok_or(WrongType)?;
                *key = key.append_bytes(&Key::from_parts(&parts));
            }
            (
                ComputedField::Amount,
                Counter { operation: Add(integer, _) | Min(integer) | Max(integer), .. },
            )
            | (ComputedField::Score, SetScore { score: integer, .. }) => *integer = evaluate_integer()?,
            (ComputedField::PatchOperand(index), Patch { operations, .. }) => {
                let operand = evaluate_source()?;
                match &mut operations[index as usize].action {
                    PatchAction::Increment { .. } if !operand.is_number() => return Err(WrongType),
                    PatchAction::Add(text)
                    | PatchAction::Replace(text)
                    | PatchAction::Increment { amount: text, .. } => {
                        *text = operand.to_string().parse().map_err(|_| InvalidOperand)?;
                    }
                    action => panic!("{action:?} has no computed operand"),
                }
            }
            (_, Set { value, .. } | Push { value, .. } | DelayedPush { value, .. } | Return { value }) => {
                *value = match field {
                    ComputedField::Int => Value::Int(evaluate_integer()?),
                    ComputedField::String => evaluate_source()?.as_str().ok_or(WrongType)?.into(),
                    ComputedField::Copy => self.rows[expression.get_source()].clone().ok_or(WrongType)?,
                    _ => {
                        Value::from_json_text(&evaluate_source()?.to_string()).map_err(|_| InvalidOperand)?
                    }
                };
            }
            (_, mutation) => panic!("{mutation:?} has no {field}"),
        }
        Ok(())
    }
}

fn parse_source(source: &str) -> Arc<Program> {
    static PROGRAMS: LazyLock<Mutex<HashMap<String, Arc<Program>>>> = LazyLock::new(Mutex::default);
    let lock_programs = || PROGRAMS.lock().expect("no holder of the lock panics");
    if let Some(program) = lock_programs().get(source) {
        return program.clone();
    }
    let program = Arc::new(
        ENVIRONMENT.compile(source).unwrap_or_else(|errors| panic!("`{source}` is invalid: {errors}")),
    );
    let mut programs = lock_programs();
    if programs.len() < MAX_CACHED_PROGRAM_COUNT {
        programs.insert(source.to_owned(), program.clone());
    }
    program
}

/// Bytes and V8 values have none of the operations of CEL's own bytes.
#[derive(Debug, PartialEq, Eq)]
struct BinaryRow;

impl Opaque for BinaryRow {
    fn runtime_type_name(&self) -> &str {
        "binary"
    }
}

fn convert_row(value: &Value) -> CelValue {
    match value {
        Value::Int(counter) => CelValue::Int(*counter),
        Value::String(text) => String::from_utf8_lossy(text).into_owned().into(),
        Value::Json(text) => parse_json(text),
        Value::Bytes(_) | Value::V8(_) => CelValue::Opaque(Arc::new(BinaryRow)),
    }
}

fn parse_json(text: &[u8]) -> CelValue {
    convert_to_cel(&serde_json::from_slice(text).expect("the text is JSON"))
}

fn convert_to_cel(value: &Json) -> CelValue {
    match value {
        Json::Null => CelValue::Null,
        Json::Bool(value) => CelValue::Bool(*value),
        Json::Number(number) => number
            .as_i64()
            .map_or_else(|| CelValue::Float(number.as_f64().unwrap_or(f64::NAN)), CelValue::Int),
        Json::String(text) => text.clone().into(),
        Json::Array(elements) => Vec::from_iter(elements.iter().map(convert_to_cel)).into(),
        Json::Object(fields) => HashMap::<_, _>::from_iter(
            fields.iter().map(|(name, value)| (name.clone(), convert_to_cel(value))),
        )
        .into(),
    }
}

fn convert_to_json(value: &CelValue) -> Result<Json, ExpressionError> {
    Ok(match value {
        CelValue::Null => Json::Null,
        CelValue::Bool(value) => (*value).into(),
        CelValue::Int(value) => (*value).into(),
        CelValue::Float(value) => (*value).into(),
        CelValue::String(text) => text.as_str().into(),
        CelValue::List(elements) => elements.iter().map(convert_to_json).collect::<Result<_, _>>()?,
        CelValue::Map(map) => {
            let convert_field = |(name, value): (&CelKey, _)| match name {
                CelKey::String(name) => Ok((name.to_string(), convert_to_json(value)?)),
                _ => Err(WrongType),
            };
            Json::Object(map.map.iter().map(convert_field).collect::<Result<_, _>>()?)
        }
        _ => return Err(WrongType),
    })
}

fn convert_to_key_part(part: &Json) -> Option<KeyPart> {
    match part {
        Json::Bool(value) => Some((*value).into()),
        Json::String(text) => Some(text.into()),
        Json::Number(number) => {
            number.as_f64().filter(|number| number.abs() < (1_u64 << 53) as f64).map(KeyPart::from)
        }
        Json::Object(fields) if fields.len() == 1 => {
            Some(KeyPart::BigInt(fields.get("bigint")?.as_i64()?.into()))
        }
        _ => None,
    }
}
