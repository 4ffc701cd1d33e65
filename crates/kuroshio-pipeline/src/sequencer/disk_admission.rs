//! Which bundles the sequencer admits while a disk of the shard is short of space.

use kuroshio_proto::{Bundle, DatabaseId, SpaceEffect};

use super::Refusal;
use crate::DiskState;
use crate::context::Context;

/// What a system bundle counts in the disk throttle while requests are refused. It is far more than its size, because strong
/// reads need these bundles without end: 16 MiB of free space permit 8 per second.
const EXHAUSTED_BUNDLE_COST_BYTES: u64 = 64 << 10;

/// Returns `false` if `bundle`, or a cancellation, has to wait for the disk throttle.
pub(super) fn admit_bundle(
    database: DatabaseId,
    bundle: Option<&Bundle>,
    can_expand: bool,
    context: &mut Context,
) -> Result<bool, Refusal> {
    let disk_state = context.get_disk_state(database);
    if disk_state > DiskState::Available && disk_state > get_max_disk_state(bundle) {
        return Err(Refusal::DiskFull(disk_state));
    }
    Ok(!can_expand || context.disk_throttle.admit_database(database, context.now.monotonic_us))
}

/// Returns `false` if a system bundle has to wait for the disk throttle.
pub(super) fn admit_system_bundle(database: DatabaseId, context: &mut Context) -> bool {
    if context.get_disk_state(database) != DiskState::Exhausted {
        return true;
    }
    let is_admitted = context.disk_throttle.admit_database(database, context.now.monotonic_us);
    if is_admitted {
        context.disk_throttle.charge_bytes(EXHAUSTED_BUNDLE_COST_BYTES, context.now.monotonic_us);
    }
    is_admitted
}

/// Returns the fullest state in which `bundle`, or a cancellation, is accepted.
fn get_max_disk_state(bundle: Option<&Bundle>) -> DiskState {
    let Some(bundle) = bundle else { return DiskState::Low };
    match bundle.get_space_effect() {
        SpaceEffect::Deletes if bundle.checks.is_empty() => DiskState::Low,
        SpaceEffect::Deletes | SpaceEffect::Consumes | SpaceEffect::Relocates => {
            DiskState::WithoutCompactionSpace
        }
        SpaceEffect::Grows => DiskState::Available,
    }
}
