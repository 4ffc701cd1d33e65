//! The specified meaning of a patch. Its numbers are floats, so a workload uses only those whose sums are exact.

use kuroshio_proto::PatchError::{MissingKey, MissingPath, NotANumber, OutOfBounds, TestFailed};
use kuroshio_proto::{
    JsonText, Key, PatchAction, PatchError, PatchFailure, PatchOperation, RejectionReason, Value,
};
use serde_json::Value as Json;

use super::Transaction;

impl Transaction<'_> {
    pub(super) fn patch_entry(
        &mut self,
        key: &Key,
        operations: &[PatchOperation],
    ) -> Result<(), RejectionReason> {
        let entry = self.get_entry(key).cloned().ok_or_else(|| self.reject_patch(0, MissingKey))?;
        let Value::Json(text) = &entry.value else { return Err(RejectionReason::TypeMismatch) };
        let mut document = serde_json::from_slice(text).map_err(|_| RejectionReason::TypeMismatch)?;
        for (index, operation) in (0..).zip(operations) {
            apply_operation(&mut document, operation).map_err(|error| self.reject_patch(index, error))?;
        }
        let value =
            Value::from_json_text(&document.to_string()).map_err(|_| RejectionReason::ResultTooLarge)?;
        self.write_entry(key, &value, entry.expires_at_ms);
        Ok(())
    }

    fn reject_patch(&mut self, patch_index: u32, error: PatchError) -> RejectionReason {
        self.patch_failure = Some(PatchFailure { patch_index, error });
        RejectionReason::PatchFailed
    }
}

fn apply_operation(
    document: &mut Json,
    PatchOperation { path, action }: &PatchOperation,
) -> Result<(), PatchError> {
    let parse_text = |text: &JsonText| text.as_str().parse::<Json>().expect("the operand is JSON");
    let parse_number = |text: &JsonText| parse_text(text).as_f64().expect("the operand is a number");
    let result = match action {
        PatchAction::Add(value) => add_value(document, path, parse_text(value)),
        PatchAction::CopyFrom(from) => {
            document.pointer(from).cloned().and_then(|value| add_value(document, path, value))
        }
        PatchAction::MoveFrom(from) if from == path => document.pointer(from).map(drop),
        PatchAction::MoveFrom(from) if path.starts_with(&format!("{from}/")) => None,
        PatchAction::MoveFrom(from) => {
            remove_value(document, from).and_then(|value| add_value(document, path, value))
        }
        PatchAction::Remove => remove_value(document, path).map(drop),
        PatchAction::Replace(value) => document.pointer_mut(path).map(|target| *target = parse_text(value)),
        PatchAction::Test(value) => {
            return (*document.pointer(path).ok_or(MissingPath)? == parse_text(value))
                .then_some(())
                .ok_or(TestFailed);
        }
        PatchAction::Increment { amount, min, max } => {
            let target = document.pointer_mut(path).ok_or(MissingPath)?;
            let sum = target.as_f64().ok_or(NotANumber)? + parse_number(amount);
            let bounds =
                min.as_ref().map_or(f64::MIN, parse_number)..=max.as_ref().map_or(f64::MAX, parse_number);
            *target = if sum.fract() == 0.0 { (sum as i64).into() } else { sum.into() };
            return bounds.contains(&sum).then_some(()).ok_or(OutOfBounds);
        }
    };
    result.ok_or(MissingPath)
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
