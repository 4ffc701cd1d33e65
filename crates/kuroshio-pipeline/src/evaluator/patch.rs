//! Evaluates `Mutation::Patch`.

mod document;
mod members;
mod scanner;
#[cfg(test)]
mod tests;

use kuroshio_proto::RejectionReason::{PatchFailed, ResultTooLarge, TypeMismatch};
use kuroshio_proto::limits::{MAX_JSON_DEPTH, MAX_PATCHED_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::{
    JsonText, Key, PatchAction, PatchOperation, RejectionReason, Value, add_json_numbers,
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

impl<S: RowSource> Transaction<'_, S> {
    pub(super) fn patch_document(&mut self, key: &Key, operations: &[PatchOperation]) -> Result<(), Abort> {
        let row = self.get_live_row(key)?.ok_or(PatchFailed)?.clone();
        // The charge precedes the fetch of an omitted value, so it also bounds the fetches of the bundle.
        charge_bytes(&mut self.patched_bytes, row.get_value_bytes())?;
        let operation_ns: u64 = operations.iter().map(estimate_operation_ns).sum();
        self.scan_work.charge_work(BYTE_WORK_NS * row.get_value_bytes() as u64 + operation_ns)?;
        let Value::Json(document) = row.get_value().ok_or_else(|| Abort::for_missing_key(key, true))? else {
            return Err(TypeMismatch.into());
        };
        let document = str::from_utf8(document).map_err(|_| TypeMismatch)?;
        let earlier_bytes = self.patched_bytes;
        let patched = apply_patch(document, operations, &mut self.patched_bytes);
        self.scan_work.charge_work(BYTE_WORK_NS * (self.patched_bytes - earlier_bytes) as u64)?;
        let patched = patched?;
        self.write_value(key, Value::Json(patched.into()), row.expires_at_ms)
    }
}

fn estimate_operation_ns(operation: &PatchOperation) -> u64 {
    // The size of an operand does not show the digits of its sum, which an exponent or the stored number determines.
    let is_increment = matches!(operation.action, PatchAction::Increment { .. });
    OPERATION_NS
        + BYTE_WORK_NS * operation.get_size_bytes() as u64
        + u64::from(is_increment) * INCREMENT_WORK_NS
}

fn charge_bytes(patched_bytes: &mut usize, size_bytes: usize) -> Result<(), RejectionReason> {
    *patched_bytes += size_bytes;
    if *patched_bytes > MAX_PATCHED_BYTES { Err(ResultTooLarge) } else { Ok(()) }
}

/// Returns the canonical text of the patched `document`. Adds its growth, and the copied values, to `patched_bytes`.
fn apply_patch(
    document: &str,
    operations: &[PatchOperation],
    patched_bytes: &mut usize,
) -> Result<String, RejectionReason> {
    let (mut root, mut scanner) = (Node::Text(document), Scanner::default());
    for operation in operations {
        apply_operation(&mut root, operation, &mut scanner, patched_bytes)?;
    }
    let patched = root.format_text();
    if patched.len() > MAX_VALUE_BYTES {
        return Err(ResultTooLarge);
    }
    charge_bytes(patched_bytes, patched.len().saturating_sub(document.len()))?;
    Ok(patched)
}

fn apply_operation<'a>(
    root: &mut Node<'a>,
    PatchOperation { path, action }: &'a PatchOperation,
    scanner: &mut Scanner<'a>,
    patched_bytes: &mut usize,
) -> Result<(), RejectionReason> {
    let check_depth = |text: &str| match path.matches('/').count() + measure_depth(text) {
        ..=MAX_JSON_DEPTH => Ok(()),
        _ => Err(ResultTooLarge),
    };
    let copied_node = match action {
        PatchAction::Add(value) => {
            root.insert_node(path, Node::Text(value.as_str()), scanner).ok_or(PatchFailed)?;
            return check_depth(value.as_str());
        }
        PatchAction::Replace(value) => {
            *root.find_node(path, scanner).ok_or(PatchFailed)? = Node::Text(value.as_str());
            return check_depth(value.as_str());
        }
        PatchAction::Remove => return root.remove_node(path, scanner).map(drop).ok_or(PatchFailed),
        PatchAction::Test(expected) => {
            let node = root.find_node(path, scanner).filter(|node| node.format_text() == expected.as_str());
            return node.map(drop).ok_or(PatchFailed);
        }
        PatchAction::Increment { amount, min, max } => {
            let node = root.find_node(path, scanner).ok_or(PatchFailed)?;
            *node =
                Node::Number(compute_bounded_sum(&node.format_text(), amount, min, max).ok_or(PatchFailed)?);
            return Ok(());
        }
        PatchAction::MoveFrom(from) => match path.strip_prefix(from) {
            Some("") => return root.find_node(from, scanner).map(drop).ok_or(PatchFailed),
            Some(suffix) if suffix.starts_with('/') => None,
            _ => root.remove_node(from, scanner),
        },
        PatchAction::CopyFrom(from) => root.find_node(from, scanner).cloned(),
    };
    let copied_node = copied_node.ok_or(PatchFailed)?;
    let text = copied_node.format_text();
    root.insert_node(path, copied_node, scanner).ok_or(PatchFailed)?;
    charge_bytes(patched_bytes, text.len())?;
    check_depth(&text)
}

fn compute_bounded_sum(
    number: &str,
    amount: &JsonText,
    min: &Option<JsonText>,
    max: &Option<JsonText>,
) -> Option<String> {
    add_json_numbers(number, amount.as_str()).filter(|sum| {
        min.iter().all(|min| are_json_numbers_ordered(min.as_str(), sum))
            && max.iter().all(|max| are_json_numbers_ordered(sum, max.as_str()))
    })
}
