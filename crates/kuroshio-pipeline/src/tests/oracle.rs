//! The test oracle: the checker's serial model, with the size quota added. It shares no code with the evaluator, and
//! ignores the limits on range and result sizes.

pub use kuroshio_checker::Model as State;
use kuroshio_proto::{Bundle, Change, Expiry, Mutation, Outcome, RejectionReason, Versionstamp};

/// Returns the size of the stored entries, including those that are past their deadline and not removed yet.
pub fn compute_size_bytes(state: &State) -> u64 {
    state.entries.values().map(|entry| (16 + entry.key.len() + entry.value.get_size_bytes()) as u64).sum()
}

/// Executes `bundle`, or a cancellation. The entries may grow to `max_size_bytes`.
pub fn execute_within_quota(
    state: &mut State,
    bundle: Option<&Bundle>,
    versionstamp: Versionstamp,
    max_size_bytes: u64,
) -> (Outcome, Vec<Change>) {
    let (previous_state, previous_size_bytes) = (state.clone(), compute_size_bytes(state));
    let result = state.execute_request(bundle, versionstamp);
    if compute_size_bytes(state) <= previous_size_bytes.max(max_size_bytes) {
        return result;
    }
    *state = previous_state;
    let rejection = state.build_rejection(versionstamp.sequence, RejectionReason::QuotaExceeded);
    (Outcome::NotCommitted(rejection), Vec::new())
}

/// Returns what `bundle` means while the clock, at `wall_ms`, is behind the commit time `time_ms`: a deadline that the
/// clock has not reached follows the commit time.
pub fn defer_deadlines(bundle: &Bundle, wall_ms: u64, time_ms: u64) -> Bundle {
    let mut bundle = bundle.clone();
    for mutation in &mut bundle.mutations {
        let mutation =
            if let Mutation::Computed(computed) = mutation { &mut computed.template } else { mutation };
        if let Mutation::Set { expiry, .. }
        | Mutation::Counter { expiry, .. }
        | Mutation::Push { expiry, .. }
        | Mutation::SetVersionstamped { expiry, .. } = mutation
            && let Some(Expiry::AtMs(deadline_ms)) = expiry
            && *deadline_ms > wall_ms
        {
            *deadline_ms = (time_ms + 1).max(*deadline_ms);
        }
    }
    bundle
}
