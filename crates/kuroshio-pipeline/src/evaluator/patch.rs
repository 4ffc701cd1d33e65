//! Evaluates `Mutation::Patch`.

mod document;
mod members;
mod scanner;
#[cfg(test)]
mod tests;

use kuroshio_proto::PatchError::{MissingKey, MissingPath, NotANumber, OutOfBounds, TestFailed};
use kuroshio_proto::RejectionReason::{PatchFailed, ResultTooLarge, TypeMismatch};
use kuroshio_proto::limits::{MAX_JSON_DEPTH, MAX_PATCHED_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::{
    JsonText, Key, PatchAction, PatchError, PatchFailure, PatchOperation, Value, add_json_numbers,
    are_json_numbers_ordered,
};
use kuroshio_state::work::OPERATION_NS;

use self::document::Node;
use self::scanner::{Scanner, measure_depth};
use super::{Abort, RowSource, Transaction};

/// The work of parsing and formatting one byte of a document or an operation.
const BYTE_WORK_NS: u64 = 8;
/// The work of an increment. That of integers takes a tenth of it, and one of 800 digits five times as much.
const INCREMENT_WORK_NS: u64 = 2500;

/// The reason that a patch rejects its bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PatchRejection {
    Failed(PatchFailure),
    TooLarge,
}

impl<S: RowSource> Transaction<'_, S> {
    pub(super) fn patch_document(&mut self, key: &Key, operations: &[PatchOperation]) -> Result<(), Abort> {
        let Some(row) = self.get_live_row(key)?.cloned() else {
            return Err(
                self.reject_patch(PatchRejection::Failed(PatchFailure { patch_index: 0, error: MissingKey }))
            );
        };
        // The charge precedes the fetch of an omitted value, so it also bounds the fetches of the bundle.
        charge_bytes(&mut self.patched_bytes, row.get_value_bytes()).map_err(|_| ResultTooLarge)?;
        let operation_ns: u64 = operations.iter().map(estimate_operation_ns).sum();
        self.scan_work.charge_work(BYTE_WORK_NS * row.get_value_bytes() as u64 + operation_ns)?;
        let Value::Json(document) = row.get_value().ok_or_else(|| Abort::for_missing_key(key, true))? else {
            return Err(TypeMismatch.into());
        };
        let document = str::from_utf8(document).map_err(|_| TypeMismatch)?;
        let earlier_bytes = self.patched_bytes;
        let patched = apply_patch(document, operations, &mut self.patched_bytes);
        self.scan_work.charge_work(BYTE_WORK_NS * (self.patched_bytes - earlier_bytes) as u64)?;
        let patched = patched.map_err(|rejection| self.reject_patch(rejection))?;
        self.write_value(key, Value::Json(patched.into()), row.expires_at_ms)
    }

    fn reject_patch(&mut self, rejection: PatchRejection) -> Abort {
        let PatchRejection::Failed(failure) = rejection else { return ResultTooLarge.into() };
        self.patch_failure = Some(failure);
        PatchFailed.into()
    }
}

fn estimate_operation_ns(operation: &PatchOperation) -> u64 {
    // The size of an operand does not show the digits of its sum, which an exponent or the stored number determines.
    let is_increment = matches!(operation.action, PatchAction::Increment { .. });
    OPERATION_NS
        + BYTE_WORK_NS * operation.get_size_bytes() as u64
        + u64::from(is_increment) * INCREMENT_WORK_NS
}

fn charge_bytes(patched_bytes: &mut usize, size_bytes: usize) -> Result<(), PatchRejection> {
    *patched_bytes += size_bytes;
    if *patched_bytes > MAX_PATCHED_BYTES { Err(PatchRejection::TooLarge) } else { Ok(()) }
}

/// Returns the canonical text of the patched `document`. Adds its growth, and the copied values, to `patched_bytes`.
fn apply_patch(
    document: &str,
    operations: &[PatchOperation],
    patched_bytes: &mut usize,
) -> Result<String, PatchRejection> {
    let (mut root, mut scanner) = (Node::Text(document), Scanner::default());
    for (patch_index, operation) in (0..).zip(operations) {
        apply_operation(&mut root, patch_index, operation, &mut scanner, patched_bytes)?;
    }
    let patched = root.format_text();
    if patched.len() > MAX_VALUE_BYTES {
        return Err(PatchRejection::TooLarge);
    }
    charge_bytes(patched_bytes, patched.len().saturating_sub(document.len()))?;
    Ok(patched)
}

fn apply_operation<'a>(
    root: &mut Node<'a>,
    patch_index: u32,
    PatchOperation { path, action }: &'a PatchOperation,
    scanner: &mut Scanner<'a>,
    patched_bytes: &mut usize,
) -> Result<(), PatchRejection> {
    let build_failure = |error| PatchRejection::Failed(PatchFailure { patch_index, error });
    let missing_path = build_failure(MissingPath);
    let check_depth = |text: &str| match path.matches('/').count() + measure_depth(text) {
        ..=MAX_JSON_DEPTH => Ok(()),
        _ => Err(PatchRejection::TooLarge),
    };
    let copied_node = match action {
        PatchAction::Add(value) => {
            root.insert_node(path, Node::Text(value.as_str()), scanner).ok_or(missing_path)?;
            return check_depth(value.as_str());
        }
        PatchAction::Replace(value) => {
            *root.find_node(path, scanner).ok_or(missing_path)? = Node::Text(value.as_str());
            return check_depth(value.as_str());
        }
        PatchAction::Remove => return root.remove_node(path, scanner).map(drop).ok_or(missing_path),
        PatchAction::Test(expected) => {
            let node = root.find_node(path, scanner).ok_or(missing_path)?;
            return if node.format_text() == expected.as_str() {
                Ok(())
            } else {
                Err(build_failure(TestFailed))
            };
        }
        PatchAction::Increment { amount, min, max } => {
            let node = root.find_node(path, scanner).ok_or(missing_path)?;
            *node = Node::Number(
                compute_bounded_sum(&node.format_text(), amount, min, max).map_err(build_failure)?,
            );
            return Ok(());
        }
        PatchAction::MoveFrom(from) => match path.strip_prefix(from) {
            Some("") => return root.find_node(from, scanner).map(drop).ok_or(missing_path),
            Some(suffix) if suffix.starts_with('/') => None,
            _ => root.remove_node(from, scanner),
        },
        PatchAction::CopyFrom(from) => root.find_node(from, scanner).cloned(),
    };
    let copied_node = copied_node.ok_or(missing_path)?;
    let text = copied_node.format_text();
    root.insert_node(path, copied_node, scanner).ok_or(missing_path)?;
    charge_bytes(patched_bytes, text.len())?;
    check_depth(&text)
}

fn compute_bounded_sum(
    number: &str,
    amount: &JsonText,
    min: &Option<JsonText>,
    max: &Option<JsonText>,
) -> Result<String, PatchError> {
    let sum = add_json_numbers(number, amount.as_str()).ok_or(NotANumber)?;
    let is_bounded = min.iter().all(|min| are_json_numbers_ordered(min.as_str(), &sum))
        && max.iter().all(|max| are_json_numbers_ordered(&sum, max.as_str()));
    if is_bounded { Ok(sum) } else { Err(OutOfBounds) }
}
