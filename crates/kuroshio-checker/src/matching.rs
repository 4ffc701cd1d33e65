//! Assigns feed events to unresolved requests. Each request may explain at most one event, so a history is
//! valid exactly if this bipartite graph has a matching that covers every event (Kuhn's algorithm).

use std::collections::{BTreeMap, BTreeSet};

/// A matching that grows by one event at a time.
#[derive(Default)]
pub(crate) struct Matching {
    /// For each event, the indexes of the requests that can explain it.
    candidates: Vec<Vec<usize>>,
    event_by_request: BTreeMap<usize, usize>,
}

impl Matching {
    /// Adds an event, and returns whether all events still have distinct requests.
    pub(crate) fn add_event(&mut self, request_indexes: Vec<usize>) -> bool {
        self.candidates.push(request_indexes);
        self.assign_event(self.candidates.len() - 1, &mut BTreeSet::new())
    }

    fn assign_event(&mut self, event: usize, visited_requests: &mut BTreeSet<usize>) -> bool {
        let mut requests = self.candidates[event].clone();
        // Trying free requests first keeps the recursion shallow.
        requests.sort_by_key(|request| self.event_by_request.contains_key(request));
        for request in requests {
            let owner = self.event_by_request.get(&request).copied();
            if visited_requests.insert(request)
                && owner.is_none_or(|owner| self.assign_event(owner, visited_requests))
            {
                self.event_by_request.insert(request, event);
                return true;
            }
        }
        false
    }
}
