//! The queue of future events. Events at the same virtual time run in the order in which they were scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;
use futures::channel::oneshot;
use kuroshio_proto::NodeId;
use slab::Slab;

use crate::Simulation;
use crate::node::{ProcessId, ProcessInput};

pub(crate) enum Event {
    /// A message arrives, at whichever process the node then runs.
    Message {
        from: NodeId,
        to: NodeId,
        message: Bytes,
    },
    /// An input of one process, which is dropped if that process has stopped.
    Process(ProcessId, ProcessInput),
    /// A sleep ends.
    Wake(oneshot::Sender<()>),
    Action(Box<dyn FnOnce(&mut Simulation)>),
}

#[derive(Default)]
pub(crate) struct EventQueue {
    /// The time, the scheduling order and the key in `events` of each event.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Slab<Event>,
    scheduled_count: u64,
}

impl EventQueue {
    pub fn push_event(&mut self, time_us: u64, event: Event) {
        self.scheduled_count += 1;
        self.heap.push(Reverse((time_us, self.scheduled_count, self.events.insert(event))));
    }

    /// Removes the next event and returns it with its time, unless it is after `limit_us`.
    pub fn pop_event(&mut self, limit_us: u64) -> Option<(u64, Event)> {
        self.heap.peek().filter(|Reverse((time_us, ..))| *time_us <= limit_us)?;
        let Reverse((time_us, _, key)) = self.heap.pop()?;
        Some((time_us, self.events.remove(key)))
    }
}
