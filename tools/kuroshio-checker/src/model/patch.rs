//! The specified meaning of a patch. Its numbers are floats, so a workload uses only those whose sums are exact.

use kuroshio_proto::{JsonText, PatchAction, PatchOperation, RejectionReason, Value};
use serde_json::Value as Json;

pub(super) fn patch_value(value: &Value, operations: &[PatchOperation]) -> Result<Value, RejectionReason> {
    let Value::Json(text) = value else { return Err(RejectionReason::TypeMismatch) };
    let mut document = serde_json::from_slice(text).map_err(|_| RejectionReason::TypeMismatch)?;
    for operation in operations {
        apply_operation(&mut document, operation).ok_or(RejectionReason::PatchFailed)?;
    }
    Value::from_json_text(&document.to_string()).map_err(|_| RejectionReason::ResultTooLarge)
}

fn apply_operation(document: &mut Json, PatchOperation { path, action }: &PatchOperation) -> Option<()> {
    let parse_text = |text: &JsonText| text.as_str().parse::<Json>().expect("the operand is JSON");
    let parse_number = |text: &JsonText| parse_text(text).as_f64().expect("the operand is a number");
    let added_value = match action {
        PatchAction::Add(value) => parse_text(value),
        PatchAction::CopyFrom(from) => document.pointer(from)?.clone(),
        PatchAction::MoveFrom(from) if from == path => return document.pointer(from).map(drop),
        PatchAction::MoveFrom(from) if path.starts_with(&format!("{from}/")) => return None,
        PatchAction::MoveFrom(from) => remove_value(document, from)?,
        PatchAction::Remove => return remove_value(document, path).map(drop),
        PatchAction::Replace(value) => {
            return document.pointer_mut(path).map(|target| *target = parse_text(value));
        }
        PatchAction::Test(value) => return (*document.pointer(path)? == parse_text(value)).then_some(()),
        PatchAction::Increment { amount, min, max } => {
            let target = document.pointer_mut(path)?;
            let sum = target.as_f64()? + parse_number(amount);
            let bounds =
                min.as_ref().map_or(f64::MIN, parse_number)..=max.as_ref().map_or(f64::MAX, parse_number);
            *target = if sum.fract() == 0.0 { (sum as i64).into() } else { sum.into() };
            return bounds.contains(&sum).then_some(());
        }
    };
    add_value(document, path, added_value)
}

fn split_pointer(path: &str) -> Option<(&str, String)> {
    path.rsplit_once('/').map(|(parent, token)| (parent, token.replace("~1", "/").replace("~0", "~")))
}

fn add_value(document: &mut Json, path: &str, value: Json) -> Option<()> {
    match split_pointer(path) {
        None => *document = value,
        Some((parent, name)) => match document.pointer_mut(parent)? {
            Json::Object(fields) => _ = fields.insert(name, value),
            Json::Array(elements) if name == "-" => elements.push(value),
            Json::Array(elements) => {
                elements.insert((0..=elements.len()).find(|index| index.to_string() == name)?, value)
            }
            _ => return None,
        },
    }
    Some(())
}

fn remove_value(document: &mut Json, path: &str) -> Option<Json> {
    let (parent, name) = document.pointer(path).and(split_pointer(path))?;
    match document.pointer_mut(parent)? {
        Json::Array(elements) => Some(elements.remove(name.parse().ok()?)),
        parent => parent.as_object_mut()?.remove(&name),
    }
}
