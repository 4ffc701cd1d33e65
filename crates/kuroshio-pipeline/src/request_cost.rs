//! The memory that a request occupies in the pipeline.

use kuroshio_proto::{Check, KeyRange, MoveStep, Operation, ReadRequest};

const REQUEST_OVERHEAD_BYTES: usize = 320;
const OPERATION_OVERHEAD_BYTES: usize = 128;

fn get_range_bytes(range: &KeyRange) -> usize {
    range.start.len() + range.end.len()
}

fn add_operation(total_bytes: usize, payload_bytes: usize) -> usize {
    total_bytes + OPERATION_OVERHEAD_BYTES + payload_bytes
}

/// Estimates the memory that `read` occupies until it is answered.
pub(crate) fn estimate_read_cost_bytes(read: &ReadRequest) -> usize {
    let range_sizes = read.ranges.iter().map(|read| get_range_bytes(&read.range));
    read.keys
        .iter()
        .map(|key| key.len())
        .chain(range_sizes)
        .chain(read.ranks.iter().map(|read| read.get_size_bytes()))
        .fold(REQUEST_OVERHEAD_BYTES, add_operation)
}

/// Estimates the memory that `operation` occupies until it is answered and applied.
pub(crate) fn estimate_cost_bytes(operation: &Operation) -> usize {
    match operation {
        Operation::Commit { bundle, .. } => {
            let check_sizes = bundle.checks.iter().map(|check| match check {
                Check::Versionstamp { key, .. } | Check::Counter { key, .. } => key.len(),
                Check::Equals { key, expected } => key.len() + expected.get_size_bytes(),
                Check::Expression(expression) => expression.get_size_bytes(),
                Check::Scope(scope) => scope.measure_structure() + scope.get_size_bytes(),
                Check::RangeUnchanged(token) => get_range_bytes(&token.range),
                Check::CountAtMost { range, .. } => get_range_bytes(range),
            });
            let mutation_sizes = bundle.iter_footprints().map(|footprint| footprint.request_bytes);
            check_sizes.chain(mutation_sizes).fold(REQUEST_OVERHEAD_BYTES, add_operation)
        }
        Operation::Read(read) => estimate_read_cost_bytes(read),
        Operation::Changes(changes) => {
            let keys = changes.filter.get_keys().iter().chain(changes.filter.get_prefixes());
            keys.chain(&changes.prefix)
                .map(|key| key.len())
                .fold(add_operation(REQUEST_OVERHEAD_BYTES, 0), add_operation)
        }
        Operation::Move { step: MoveStep::WriteChunk(chunk), .. } => {
            REQUEST_OVERHEAD_BYTES + chunk.writes.len()
        }
        _ => REQUEST_OVERHEAD_BYTES,
    }
}
