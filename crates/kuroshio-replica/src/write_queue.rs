//! The log writes that are not yet durable, and the messages that wait for them.
//!
//! Writes become durable in order. A held message is released once every record that was queued before it is
//! durable, so a peer observes the same messages as from a replica that writes synchronously.
//!
//! A write that gets no disk space waits here, with all later ones. To the rest of the replica, that is a stalled disk.

use std::collections::VecDeque;
use std::sync::Arc;

use kuroshio_admission::{DiskBudget, DiskReservation};
use kuroshio_storage::{LogRecord, try_reserve_frames};

use crate::entry_log::EntryPosition;
use crate::membership::Address;
use crate::message::Body;
use crate::outbox::ReplicaOutput;

/// Above this number, the oldest held message is dropped, as the network might have done.
const MAX_HELD_MESSAGE_COUNT: usize = 256;

struct PendingWrite {
    id: u64,
    submitted_us: u64,
    term: u64,
    last_entry: Option<EntryPosition>,
    /// It also covers the earlier writes that have none.
    reservation: Option<DiskReservation>,
}

pub(crate) struct HeldMessage {
    write_id: u64,
    pub to: Address,
    pub term: u64,
    pub body: Body,
}

impl HeldMessage {
    /// Returns whether the message requests or grants a vote.
    pub fn is_vote(&self) -> bool {
        matches!(self.body, Body::VoteRequest { .. } | Body::VoteReply { is_granted: true, .. })
    }
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// The records of the write `submitted_id + 1`, and the last entry among them.
    records: Vec<LogRecord>,
    last_entry: Option<EntryPosition>,
    submitted_id: u64,
    pending: VecDeque<PendingWrite>,
    /// The records of the last `pending` writes, which wait for disk space.
    pub unreserved_records: Vec<LogRecord>,
    held_messages: VecDeque<HeldMessage>,
    pub durable_id: u64,
    pub durable_term: u64,
}

impl WriteQueue {
    pub fn push_record(&mut self, record: LogRecord) {
        self.records.push(record);
    }

    pub fn push_entry(&mut self, position: EntryPosition, record: LogRecord) {
        self.last_entry = Some(position);
        self.records.push(record);
    }

    /// Discards the entries of all queued writes, after the log was reset.
    pub fn discard_entries(&mut self) {
        self.last_entry = None;
        self.pending.iter_mut().for_each(|write| write.last_entry = None);
    }

    /// Returns the id of the write that covers every queued record.
    pub fn get_covering_id(&self) -> u64 {
        self.submitted_id + u64::from(!self.records.is_empty())
    }

    pub fn is_durable(&self) -> bool {
        self.durable_id == self.get_covering_id()
    }

    pub fn get_oldest_submission_us(&self) -> Option<u64> {
        self.pending.front().map(|write| write.submitted_us)
    }

    pub fn submit_records(&mut self, time_us: u64, term: u64) {
        if self.records.is_empty() {
            return;
        }
        self.submitted_id += 1;
        let (id, last_entry) = (self.submitted_id, self.last_entry.take());
        self.pending.push_back(PendingWrite {
            id,
            submitted_us: time_us,
            term,
            last_entry,
            reservation: None,
        });
        self.unreserved_records.append(&mut self.records);
    }

    /// Returns the submitted records as one append, once their space is reserved.
    pub fn poll_append(&mut self, budget: &Arc<DiskBudget>) -> Option<ReplicaOutput> {
        let write = self.pending.back_mut().filter(|_| !self.unreserved_records.is_empty())?;
        write.reservation = Some(try_reserve_frames(budget, &[&self.unreserved_records])?);
        let records = std::mem::take(&mut self.unreserved_records);
        Some(ReplicaOutput::AppendLog { write_id: write.id, records, needs_sync: true })
    }

    /// Records that the writes up to `write_id` are durable, and returns their last entry.
    pub fn complete_writes(&mut self, write_id: u64) -> Option<EntryPosition> {
        assert!(
            write_id <= self.submitted_id,
            "write_id {write_id} exceeds submitted_id {}",
            self.submitted_id
        );
        let mut last_entry = None;
        while let Some(write) = self.pending.pop_front_if(|write| write.id <= write_id) {
            (self.durable_id, self.durable_term) = (write.id, write.term);
            last_entry = write.last_entry.or(last_entry);
        }
        last_entry
    }

    pub fn hold_message(&mut self, to: Address, term: u64, body: Body) {
        if self.held_messages.len() == MAX_HELD_MESSAGE_COUNT {
            self.held_messages.pop_front();
        }
        self.held_messages.push_back(HeldMessage { write_id: self.get_covering_id(), to, term, body });
    }

    pub fn release_message(&mut self) -> Option<HeldMessage> {
        self.held_messages.pop_front_if(|message| message.write_id <= self.durable_id)
    }

    pub fn is_holding_vote(&self) -> bool {
        self.held_messages.iter().any(HeldMessage::is_vote)
    }

    pub fn drop_held_messages(&mut self) {
        self.held_messages.clear();
    }
}
