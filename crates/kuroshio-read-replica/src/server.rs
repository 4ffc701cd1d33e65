//! Answers reads from one copy.
//!
//! A read for which the copy is not fresh enough joins the next request for a read index, never one that was sent before the read
//! arrived. Only the leader answers that request. Once the copy has reached the index, it may answer those reads.

use std::collections::{BTreeMap, VecDeque};

use kuroshio_admission::{NodeBudget, Reservation, ResultLimit};
use kuroshio_proto::{
    Authentication, FeedEvent, FenceSet, Operation, OperationResult, ReadIndex, ReplyAddress, Response,
    ShardReply, ShardRequest, codec,
};
use kuroshio_state::{CommittedView, DatabaseCopy, ReadProgress, SnapshotRead};

use crate::history::History;
use crate::source::{CopyError, check_retryable};

/// A copy serves no reads unless it has reached an index that was requested within this time.
const MAX_LAG_US: u64 = 2_000_000;
/// While a request for an index is unanswered, the next one is sent this much later at the earliest.
const INDEX_INTERVAL_US: u64 = 2_000;

struct WaitingRead {
    address: ReplyAddress,
    authentication: Option<Authentication>,
    read: SnapshotRead,
    limit: ResultLimit,
    _reservation: Reservation,
}

/// One request for a read index.
struct IndexRound {
    sent_us: u64,
    /// The sequence number of the copy at `sent_us`.
    min_sequence: u64,
    reads: Vec<WaitingRead>,
    index: Option<ReadIndex>,
}

pub(crate) struct Server {
    pub copy: DatabaseCopy,
    pub is_loaded: bool,
    pub replies: Vec<(ReplyAddress, ShardReply)>,
    history: History,
    fences: FenceSet,
    /// That of the leader's latest set, which may lack some of `fences`.
    fence_checksum: u64,
    ready_reads: VecDeque<WaitingRead>,
    /// The reads of the next round.
    stale_reads: Vec<WaitingRead>,
    rounds: BTreeMap<u64, IndexRound>,
    round_count: u64,
    needs_round: bool,
    last_round_us: u64,
    /// `MAX_LAG_US` after the `sent_us` of the latest round that the copy has reached.
    serving_end_us: u64,
}

impl Server {
    pub fn new(copy: DatabaseCopy, index: &ReadIndex) -> Self {
        Self {
            copy,
            is_loaded: false,
            replies: Vec::new(),
            history: History::new(index.position),
            fences: FenceSet::default(),
            fence_checksum: 0,
            ready_reads: VecDeque::new(),
            stale_reads: Vec::new(),
            rounds: BTreeMap::new(),
            round_count: 0,
            needs_round: true,
            last_round_us: 0,
            serving_end_us: 0,
        }
    }

    pub fn is_serving(&self, now_us: u64) -> bool {
        now_us < self.serving_end_us
    }

    /// Queues `request`, or returns `None` if the leader must answer it.
    pub fn queue_read(
        &mut self,
        address: ReplyAddress,
        request: &ShardRequest,
        budget: &NodeBudget,
    ) -> Option<()> {
        let mut reservation = budget.get_result_budget().create_reservation(Some(address.node.0.into()));
        reservation.add_bulk_bytes(request.get_memory_bytes()).ok()?;
        let operation: Operation = codec::decode(&request.operation)
            .ok()
            .filter(|operation| matches!(operation, Operation::Read(_)))?;
        self.ready_reads.push_back(WaitingRead {
            address,
            authentication: request.authentication,
            limit: budget.build_result_limit(address.node, operation.get_max_result_bytes()),
            read: SnapshotRead::from_operation(operation, request.max_revision)?,
            _reservation: reservation,
        });
        Some(())
    }

    /// Answers the next read from `view`, or holds it for the next round. Returns whether there was one.
    pub fn serve_read(&mut self, view: &CommittedView) -> bool {
        let Some(mut waiting) = self.ready_reads.pop_front() else { return false };
        let check_fences = |authentication| self.fences.check_request(authentication, waiting.address.node);
        let progress = match waiting.authentication.map_or(Ok(()), check_fences) {
            Ok(()) => waiting.read.read_cached_slice(view, &waiting.limit, &mut { usize::MAX }),
            Err(_) => Ok(ReadProgress::NeedsLeader),
        };
        match progress.expect("the copy has encoded its rows itself") {
            ReadProgress::Answered(reply) => self.replies.push((waiting.address, reply)),
            ReadProgress::Stale => self.stale_reads.push(waiting),
            // The leader has the threads for a long read.
            ReadProgress::Suspended | ReadProgress::NeedsBase | ReadProgress::NeedsLeader => {
                self.redirect_reads([waiting])
            }
        }
        true
    }

    /// Starts a round if one is due, and returns its number and its operation, which the caller sends to the leader.
    pub fn start_round(&mut self, now_us: u64) -> Option<(u64, Operation)> {
        let is_due = (self.needs_round || !self.stale_reads.is_empty())
            && (now_us >= self.last_round_us + INDEX_INTERVAL_US
                || self.rounds.values().all(|round| round.index.is_some()));
        if !(self.is_loaded && is_due) {
            return None;
        }
        (self.needs_round, self.last_round_us, self.round_count) = (false, now_us, self.round_count + 1);
        let (min_sequence, reads) =
            (self.history.get_position().sequence, std::mem::take(&mut self.stale_reads));
        self.rounds
            .insert(self.round_count, IndexRound { sent_us: now_us, min_sequence, reads, index: None });
        Some((self.round_count, Operation::ReadIndex { known_fence_checksum: self.fence_checksum }))
    }

    pub fn handle_index(&mut self, round_number: u64, result: OperationResult) -> Result<(), CopyError> {
        let Some(round) = self.rounds.get_mut(&round_number) else { return Ok(()) };
        match result {
            Ok(Response::ReadIndex(index)) => {
                self.history.check_report(index.position, round.min_sequence)?;
                if index.fences != FenceSet::default() {
                    self.fence_checksum = index.fences.compute_checksum();
                    self.fences.merge_fences(&index.fences);
                }
                round.index = Some(index);
                Ok(())
            }
            Ok(_) => Err(CopyError::Superseded),
            Err(error) => {
                self.end_rounds(|&number, _| number == round_number);
                check_retryable(error)
            }
        }
    }

    pub fn apply_event(&mut self, event: &FeedEvent) -> Result<(), CopyError> {
        self.history.append_event(event.get_position())?;
        self.copy.apply_event(event);
        Ok(())
    }

    /// Releases the reads of the rounds whose index the copy has reached.
    pub fn confirm_reads(&mut self) {
        let sequence = self.history.get_position().sequence;
        let is_reached = |index: &ReadIndex| index.position.sequence <= sequence;
        for (_, round) in self.rounds.extract_if(.., |_, round| round.index.as_ref().is_some_and(is_reached))
        {
            let index = round.index.expect("the round was selected by its index");
            self.copy.raise_revision(index.revision);
            self.serving_end_us = self.serving_end_us.max(round.sent_us + MAX_LAG_US);
            for mut waiting in round.reads {
                waiting.read.confirm_state(index.current_time_ms);
                self.ready_reads.push_back(waiting);
            }
        }
    }

    /// Ends the rounds that are too old to confirm the copy, and asks for a new one.
    pub fn renew_confirmation(&mut self, now_us: u64) {
        self.end_rounds(|_, round| round.sent_us + MAX_LAG_US <= now_us);
        self.needs_round = true;
    }

    /// Redirects every waiting read.
    pub fn redirect_all_reads(&mut self) {
        self.end_rounds(|_, _| true);
        let reads =
            std::mem::take(&mut self.stale_reads).into_iter().chain(std::mem::take(&mut self.ready_reads));
        self.redirect_reads(reads);
    }

    fn end_rounds(&mut self, predicate: impl FnMut(&u64, &mut IndexRound) -> bool) {
        let reads = Vec::from_iter(self.rounds.extract_if(.., predicate).flat_map(|(_, round)| round.reads));
        self.redirect_reads(reads);
    }

    fn redirect_reads(&mut self, reads: impl IntoIterator<Item = WaitingRead>) {
        self.replies.extend(reads.into_iter().map(|waiting| (waiting.address, ShardReply::NotLeader(None))));
    }
}
