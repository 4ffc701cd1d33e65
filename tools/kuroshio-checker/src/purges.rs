//! Finds the sequence number of each committed purge.
//!
//! The feed does not show a purge. So a bundle that purges, and whose outcome may stay unknown, must end with a `set` of a
//! unique value, by which its event is found.

use std::collections::BTreeMap;

use kuroshio_proto::{Bundle, FeedEvent, Key, Mutation, Operation, key};

use crate::History;

/// Returns the key of that `set`. No other mutation may write it.
pub(crate) fn build_purge_marker_key() -> Key {
    key!["purge"]
}

/// Returns the bundles with a marker that `events` show as committed, by their sequence number.
pub(crate) fn index_marked_purges<'a>(
    history: &'a History,
    events: &BTreeMap<u64, &FeedEvent>,
) -> BTreeMap<u64, &'a Bundle> {
    let marker_key = build_purge_marker_key();
    let markers = Vec::from_iter(history.calls.iter().filter_map(|call| {
        let Operation::Commit { bundle, .. } = &call.operation else { return None };
        let Some(Mutation::Set { key, value, .. }) = bundle.mutations.last() else { return None };
        (*key == marker_key).then_some((value, bundle))
    }));
    let find_bundle = |event: &FeedEvent| {
        let value = event.changes.iter().find(|change| change.key == marker_key)?.value.as_ref()?;
        markers.iter().find(|(marker, _)| *marker == value).map(|&(_, bundle)| bundle)
    };
    events.iter().filter_map(|(&sequence, event)| Some((sequence, find_bundle(event)?))).collect()
}
