//! What a bundle reserves from the disk budgets, and with which priority.

use kuroshio_admission::DiskPriority;
use kuroshio_proto::SpaceEffect;
use kuroshio_proto::limits::MAX_OUTPUT_BYTES;
use kuroshio_state::format::row_bounds::RowBounds;

use crate::disk_share::DiskCharge;
use crate::record_limit::RecordUsage;
use crate::requests::Request;

/// Returns the priority and the charge of a bundle or cancellation.
pub(super) fn compute_disk_charge(
    request: &Request,
    usage: &RecordUsage<'_>,
    row_bounds: RowBounds,
    max_record_bytes: u64,
) -> (DiskPriority, DiskCharge) {
    let mut charge = DiskCharge { input_bytes: request.cost_bytes as u64, max_expansion_bytes: 0 };
    let Some(bundle) = request.get_bundle() else { return (DiskPriority::Delete, charge) };
    charge.max_expansion_bytes = bundle.compute_max_feed_bytes(row_bounds.key_bytes) as u64;
    if charge.max_expansion_bytes > 0 {
        // Deletions copy only keys of the database.
        let written_bytes = charge.input_bytes + bundle.compute_max_written_feed_bytes() as u64;
        let stored_bytes = usage.evaluated.size_bytes + usage.reserved_row_bytes;
        charge.max_expansion_bytes =
            charge.max_expansion_bytes.min(stored_bytes + written_bytes).min(MAX_OUTPUT_BYTES as u64);
    }
    if !bundle.checks.is_empty() || bundle.iter_footprints().any(|footprint| footprint.returns_entries()) {
        charge.max_expansion_bytes += max_record_bytes;
    }
    let priority = match bundle.get_space_effect() {
        SpaceEffect::Deletes if bundle.checks.is_empty() => DiskPriority::Delete,
        SpaceEffect::Deletes | SpaceEffect::Consumes | SpaceEffect::Relocates => DiskPriority::Pop,
        SpaceEffect::Grows => DiskPriority::Growth,
    };
    (priority, charge)
}
