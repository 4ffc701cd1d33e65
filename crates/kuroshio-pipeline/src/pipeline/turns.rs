//! Divides a turn among the ready databases, so that neither their number nor their requests determine its work.
//!
//! Round robin alone would make a small commit wait for one large bundle of every other database. So there are three queues,
//! and each gets a few slices of every turn:
//!
//! | Queue | Its databases | A visit permits steps of |
//! |---|---|---|
//! | Woken | Had no work at the end of their last visit | A slice, which shrinks to 1/16 as the queue grows |
//! | Backlogged | Have work left | A slice |
//! | Heavy | Have a step above a slice | Any size |
//!
//! A turn therefore has at most one step that exceeds the budget of a queue.

use std::collections::VecDeque;

use kuroshio_proto::DatabaseId;
use kuroshio_state::work::WorkMeter;
use kuroshio_storage::StorageError;

use super::Pipeline;

/// The slices of a turn after which a queue starts no further visit.
const QUEUE_SLICE_COUNT: u64 = 4;
/// The factor by which the slices of woken databases can shrink.
const MAX_SLICE_DIVISOR: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    Woken,
    Backlogged,
    Heavy,
}

/// The databases that have work. Each is in one [`Queue`].
#[derive(Default)]
pub(super) struct ReadyDatabases {
    /// The heavy queue is in the order of `Database::heavy_ticket`.
    queues: [VecDeque<DatabaseId>; 3],
    ticket_count: u64,
}

impl ReadyDatabases {
    pub fn push_woken(&mut self, id: DatabaseId) {
        self.queues[Queue::Woken as usize].push_back(id);
    }

    pub fn count_databases(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }
}

impl Pipeline {
    /// Visits the first databases of each queue, at most once each.
    pub(super) fn visit_ready_databases(&mut self) -> Result<(), StorageError> {
        let full_slice_ns = self.context.config.slice_work_ns;
        let budget_ns = QUEUE_SLICE_COUNT * full_slice_ns;
        let is_contended = self.ready_databases.count_databases() > 1;
        let mut unfinished = Vec::new();
        for queue in [Queue::Woken, Queue::Backlogged, Queue::Heavy] {
            let database_count = self.ready_databases.queues[queue as usize].len() as u64;
            let slice_ns = match queue {
                Queue::Woken => (budget_ns / database_count.max(1))
                    .clamp(full_slice_ns / MAX_SLICE_DIVISOR, full_slice_ns),
                Queue::Backlogged | Queue::Heavy => full_slice_ns,
            };
            let mut spent_ns = 0;
            while spent_ns < budget_ns
                && let Some(id) = self.ready_databases.queues[queue as usize].pop_front()
            {
                // The catalog waits for no tenant's backlog.
                let limits_steps = is_contended && queue != Queue::Heavy && !id.is_system();
                self.context.work = WorkMeter::new(slice_ns, if limits_steps { slice_ns } else { u64::MAX });
                let database = &mut self.databases[&id];
                database.is_ready = database.advance_stages(&mut self.context)?;
                spent_ns += self.context.work.spent_ns;
                if database.is_ready {
                    unfinished.push((id, self.context.work.largest_step_ns > full_slice_ns));
                }
            }
            self.context.metrics.work_ns += spent_ns;
        }
        unfinished.into_iter().for_each(|(id, is_heavy)| self.requeue_database(id, is_heavy));
        Ok(())
    }

    fn requeue_database(&mut self, id: DatabaseId, is_heavy: bool) {
        let ReadyDatabases { queues: [woken, backlogged, heavy], ticket_count } = &mut self.ready_databases;
        if id.is_system() {
            woken.push_back(id);
        } else if is_heavy {
            *ticket_count += 1;
            let ticket = Some(*self.databases[&id].heavy_ticket.get_or_insert(*ticket_count));
            heavy.insert(heavy.partition_point(|other| self.databases[other].heavy_ticket < ticket), id);
        } else {
            backlogged.push_back(id);
        }
    }
}
