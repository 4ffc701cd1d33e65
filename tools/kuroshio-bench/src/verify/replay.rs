//! The replay of one database's history against the model, in sequence order.
//!
//! Each sequence number is either a client's bundle, whose outcome must equal the model's, or a gap. A gap
//! must be a system bundle: its feed event may remove expired keys and do nothing else. Feed events, reads and
//! pages of the final state must then match the model's state at their sequence number.

use foldhash::HashMap;
use kuroshio_proto::{Entry, Outcome, RankResult, RejectionReason};
use smallvec::SmallVec;

use super::Findings;
use super::final_state::{FinalSample, get_page_end};
use super::model::{ExpectedChanges, Model, Stamp};
use crate::digest::{ScanAnswer, digest_changes, digest_outcome, digest_page, digest_read};
use crate::history::{Record, RecordKind, get_unix_time};
use crate::keys::{KeyCode, KeySpace};
use crate::plan::{DatabaseIndex, Plan, TenantPlan, Transaction, TransactionId};
use crate::run::RunContext;
use crate::workload::ReadStep;

/// What the cluster returned for a database after the run.
#[derive(Debug, Clone, Copy, Default)]
pub struct Evidence {
    /// The gaps below this sequence number have no feed events because the feed was trimmed.
    pub oldest_retained_sequence: u64,
    /// Whether a request for the final state or the feed failed.
    pub is_incomplete: bool,
}

struct Replay<'a> {
    plan: &'a Plan,
    database: DatabaseIndex,
    tenant: &'a TenantPlan,
    findings: &'a mut Findings,
    model: Model<'a>,
    /// The versions that each attempt read, until its bundle is replayed.
    read_versions: HashMap<TransactionId, SmallVec<[Option<u32>; 2]>>,
    /// The commit time of the current sequence number. Initially it is the local time, which only serves to
    /// restore the high bits of the first commit time.
    time_ms: u64,
    has_commit_time: bool,
    /// The current sequence number.
    sequence: u32,
    /// The sequence number before the run.
    base_sequence: u32,
    final_sample: Option<&'a FinalSample>,
    /// The limit of a bundle's [TTL delay](super::ttl_delays).
    max_clock_skew_ms: u64,
}

#[derive(Debug)]
struct ReadAnswer {
    entries: Vec<Option<Entry>>,
    /// The entries of each scan, and whether more follow.
    scans: Vec<(Vec<Entry>, bool)>,
    ranks: Vec<RankResult>,
}

/// Checks the `records` of `database`, which are sorted by sequence number and kind.
pub fn replay_database(
    context: &RunContext,
    database: DatabaseIndex,
    records: &[Record],
    evidence: Evidence,
    final_sample: Option<&FinalSample>,
    findings: &mut Findings,
) {
    let (plan, base_sequence) = (&*context.plan, context.get_base_sequence(database));
    let has_unresolved_bundle = records.iter().any(|record| record.kind == RecordKind::Unresolved);
    findings.incomplete_database_count += u64::from(has_unresolved_bundle || evidence.is_incomplete);
    let final_page =
        records.iter().find(|record| matches!(record.kind, RecordKind::FinalPage | RecordKind::FinalKeys));
    let tenant = plan.get_tenant(database);
    let mut replay = Replay {
        plan,
        database,
        tenant,
        findings,
        model: Model::new(
            tenant,
            database,
            records.iter().any(|record| record.kind == RecordKind::FeedEvent),
        ),
        read_versions: HashMap::default(),
        time_ms: get_unix_time().as_millis() as u64,
        has_commit_time: false,
        sequence: base_sequence,
        base_sequence,
        final_sample,
        max_clock_skew_ms: context.max_clock_skew_ms,
    };
    for group in records.chunk_by(|left, right| left.sequence == right.sequence) {
        let first = &group[0];
        if first.sequence < base_sequence {
            for record in group.iter().filter(|record| record.kind != RecordKind::Unresolved) {
                replay.record_check(false, || format!("{record:?} is ordered before the end of the preload"));
            }
            continue;
        }
        let is_after_gap = first.sequence > replay.sequence.saturating_add(1);
        if has_unresolved_bundle && first.sequence > base_sequence && (is_after_gap || !first.is_outcome()) {
            // The unresolved bundle may have taken the missing number, so the state is unknown from here on.
            return;
        }
        replay.check_missing_sequences(first, evidence);
        replay.replay_sequence(group);
        if let Some(page) = final_page.filter(|page| page.sequence < first.sequence && first.is_outcome()) {
            replay.report_violation(|| {
                format!(
                    "{} is lost: the final state is at sequence {}",
                    TransactionId(first.subject),
                    page.sequence
                )
            });
        }
    }
}

impl<'a> Replay<'a> {
    /// Returns the result of `evaluate`: whether the model's answer equals the recorded one, and that answer. If it
    /// differs, but a longer TTL delay of one bundle explains the difference, the model keeps that delay.
    fn find_answer<T>(&mut self, mut evaluate: impl FnMut(&mut Model<'a>) -> (bool, T)) -> (bool, T) {
        let first_result = evaluate(&mut self.model);
        let sequences = self.model.ttl_delays.take_used_sequences();
        for sequence in sequences.into_iter().take_while(|_| !first_result.0) {
            let known_delay_ms = self.model.ttl_delays.get_delay_ms(sequence);
            for delay_ms in known_delay_ms + 1..=self.max_clock_skew_ms {
                self.model.ttl_delays.set_delay_ms(sequence, delay_ms);
                if let result @ (true, _) = evaluate(&mut self.model) {
                    return result;
                }
            }
            self.model.ttl_delays.set_delay_ms(sequence, known_delay_ms);
        }
        first_result
    }

    fn report_violation(&mut self, describe: impl FnOnce() -> String) {
        let sequence = self.sequence;
        self.findings
            .record_violation(self.plan, self.database, || format!("sequence {sequence}: {}", describe()));
    }

    fn record_check(&mut self, is_correct: bool, describe: impl FnOnce() -> String) {
        let sequence = self.sequence;
        self.findings.record_check(self.plan, self.database, is_correct, || {
            format!("sequence {sequence}: {}", describe())
        });
    }

    /// Accounts for the numbers up to that of `next` that have neither an outcome nor a feed event.
    fn check_missing_sequences(&mut self, next: &Record, evidence: Evidence) {
        let start = u64::from(self.sequence) + 1;
        let end = u64::from(next.sequence) + u64::from(next.kind > RecordKind::FeedEvent);
        let retained_start = start.max(end.min(evidence.oldest_retained_sequence));
        self.findings.trimmed_gap_count += retained_start - start;
        if retained_start < end && !evidence.is_incomplete {
            self.report_violation(|| {
                format!("no client and no feed event accounts for sequences {retained_start}..{end}")
            });
        }
    }

    /// Replays the records of one sequence number.
    fn replay_sequence(&mut self, group: &[Record]) {
        let first = &group[0];
        self.advance_time(first);
        self.model.begin_bundle();
        if first.kind <= RecordKind::FeedEvent && !first.is_outcome() {
            self.findings.system_bundle_count += 1;
        }
        for (index, record) in group.iter().enumerate() {
            if record.sequence > 0 && record.time_ms != first.time_ms {
                self.report_violation(|| format!("{first:?} and {record:?} have different commit times"));
            }
            match record.kind {
                _ if record.is_outcome() && (index > 0 || record.sequence == self.base_sequence) => self
                    .record_check(false, || {
                        format!(
                            "{} has a sequence number that was already taken",
                            TransactionId(record.subject)
                        )
                    }),
                RecordKind::Committed | RecordKind::Rejected | RecordKind::Cancelled => {
                    self.check_outcome(record)
                }
                RecordKind::Removal if !first.is_outcome() => self.apply_expiry(KeyCode(record.subject)),
                RecordKind::FeedEvent => self.check_feed_event(record, first),
                RecordKind::Read => self.check_read(record),
                RecordKind::FinalPage => self.check_final_page(record),
                RecordKind::FinalKeys => self.check_final_keys(record),
                RecordKind::Removal | RecordKind::Unresolved => {}
            }
        }
    }

    fn advance_time(&mut self, record: &Record) {
        self.sequence = record.sequence;
        if record.sequence == 0 {
            // An empty database has no commit time.
            return;
        }
        let elapsed_ms = record.time_ms.wrapping_sub(self.time_ms as u32) as i32;
        if std::mem::replace(&mut self.has_commit_time, true) && elapsed_ms < 0 {
            self.report_violation(|| {
                format!("the commit time decreases by {} ms", elapsed_ms.unsigned_abs())
            });
        }
        self.time_ms = self.time_ms.saturating_add_signed(elapsed_ms.into());
    }

    fn check_outcome(&mut self, record: &Record) {
        let (id, time_ms, base_sequence) = (TransactionId(record.subject), self.time_ms, self.base_sequence);
        let stamp = Stamp { sequence: record.sequence, term: record.detail, time_ms, confirmed_ms: time_ms };
        let expected = if record.kind == RecordKind::Cancelled {
            Outcome::NotCommitted(stamp.build_rejection(RejectionReason::Cancelled, None))
        } else if let Some(bundle_index) = id.get_preload_index() {
            self.model.apply_preload(bundle_index, stamp)
        } else {
            let transaction = self.tenant.derive_transaction(self.database, id);
            let read_versions =
                if transaction.program.has_separate_read() { self.read_versions.remove(&id) } else { None };
            if transaction.program.has_separate_read() && read_versions.is_none() {
                self.report_violation(|| format!("the bundle of {id} is ordered before its own read"));
            }
            let read_versions = read_versions.unwrap_or_default();
            let apply_bundle = |model: &mut Model| {
                let mut stamp = stamp;
                loop {
                    let outcome = model.apply_bundle(&transaction, id, &read_versions, stamp);
                    if digest_outcome(&outcome, base_sequence) == record.digest {
                        return (true, outcome);
                    }
                    model.revert_bundle();
                    let Some(earlier_ms) = model.find_earlier_confirmed_ms(&transaction, stamp) else {
                        return (false, outcome);
                    };
                    stamp.confirmed_ms = earlier_ms;
                }
            };
            self.find_answer(apply_bundle).1
        };
        if record.kind != RecordKind::Committed {
            // Following the cluster after a wrong rejection keeps one violation from causing many.
            self.model.revert_bundle();
        }
        self.model.finish_bundle();
        self.record_check(digest_outcome(&expected, base_sequence) == record.digest, || {
            format!("the outcome of {id} ({:?}) differs from the model's {expected:?}", record.kind)
        });
    }

    /// Applies a removal by a system bundle.
    fn apply_expiry(&mut self, key: KeyCode) {
        if let Some(entry) = self.model.get_entry(key, self.time_ms) {
            self.report_violation(|| format!("no client sent this bundle, which removes the live {entry:?}"));
        }
        self.model.delete_key(key);
    }

    /// Checks a feed `event`; `first` is the first record of its sequence number.
    fn check_feed_event(&mut self, event: &Record, first: &Record) {
        let time_ms = self.time_ms;
        let (has_changes, expected) = self.find_answer(|model| {
            let expected = model.list_changes(time_ms);
            (matches_changes(event, &expected), expected)
        });
        let has_term = first.kind != RecordKind::Committed || first.detail == event.detail;
        self.record_check(has_term && has_changes, || {
            if first.is_outcome() {
                format!(
                    "the feed event of {} differs from the model's {expected:?}",
                    TransactionId(first.subject)
                )
            } else {
                format!("no client received this bundle's outcome, but it has {} changes", event.subject)
            }
        });
    }

    fn check_read(&mut self, record: &Record) {
        let id = TransactionId(record.subject);
        let transaction = self.tenant.derive_transaction(self.database, id);
        let (time_ms, base_sequence) = (self.time_ms, self.base_sequence);
        let (is_correct, expected) = self.find_answer(|model| {
            let answer = read_model(model, &transaction, time_ms);
            let scans =
                answer.scans.iter().map(|(entries, has_more)| ScanAnswer { entries, has_more: *has_more });
            (digest_read(&answer.entries, scans, &answer.ranks, base_sequence) == record.digest, answer)
        });
        self.record_check(is_correct, || format!("the read of {id} differs from the model's {expected:?}"));
        if transaction.program.has_commit() && transaction.program.has_separate_read() {
            let keys = transaction.program.list_version_slots().map(|slot| transaction.get_key(slot));
            self.read_versions
                .insert(id, keys.map(|key| self.model.get_version(key, self.time_ms)).collect());
        }
    }

    fn check_final_page(&mut self, record: &Record) {
        let range = KeyCode(record.subject)..get_page_end(KeyCode(record.subject), self.final_sample);
        let (time_ms, base_sequence) = (self.time_ms, self.base_sequence);
        let (is_correct, page) = self.find_answer(|model| {
            let (entries, has_more) = model.scan_range(range.clone(), record.detail.into(), time_ms);
            (
                digest_page(&ScanAnswer { entries: &entries, has_more }, base_sequence) == record.digest,
                (entries, has_more),
            )
        });
        self.record_check(is_correct, || {
            format!("{} entries of the final state differ from the model's {page:?}", record.detail)
        });
    }

    fn check_final_keys(&mut self, record: &Record) {
        let written_keys = &self.final_sample.expect("only a sample has written keys").written.keys;
        let keys = &written_keys[record.subject as usize..][..record.detail.into()];
        let (time_ms, base_sequence) = (self.time_ms, self.base_sequence);
        let (is_correct, entries) = self.find_answer(|model| {
            let entries = Vec::from_iter(keys.iter().map(|&key| model.get_entry(key, time_ms)));
            (digest_read(&entries, std::iter::empty(), &[], base_sequence) == record.digest, entries)
        });
        self.record_check(is_correct, || {
            format!("{} written keys of the final state differ from the model's {entries:?}", record.detail)
        });
    }
}

fn read_model(model: &Model, transaction: &Transaction, time_ms: u64) -> ReadAnswer {
    let (mut entries, mut scans, mut ranks) = (Vec::new(), Vec::new(), Vec::new());
    for step in &transaction.program.reads {
        match *step {
            ReadStep::Get(slot) => entries.push(model.get_entry(transaction.get_key(slot), time_ms)),
            ReadStep::Rank { slot, around } => {
                ranks.push(model.board.read_member(transaction.get_key(slot).get_index(), around))
            }
            ReadStep::Top { limit } => ranks.push(RankResult {
                standing: None,
                members: Some(model.board.list_members(0, limit as usize)),
            }),
            ReadStep::Scan { start, limit } => {
                let start = start.map_or(KeySpace::Queue.get_start_code(), |slot| transaction.get_key(slot));
                let range = start..start.get_space().get_end_code();
                scans.push(model.scan_range(range, limit as usize, time_ms));
            }
        }
    }
    ReadAnswer { entries, scans, ranks }
}

/// Returns whether `event` consists of the required changes and a subset of the optional ones.
fn matches_changes(event: &Record, expected: &ExpectedChanges) -> bool {
    /// With more optional changes than this, the search treats the last ones as a unit.
    const MAX_UNIT_COUNT: usize = 12;
    let optional_digest = event.digest.wrapping_sub(digest_changes(&expected.required));
    let (single_changes, last_changes) =
        expected.optional.split_at(expected.optional.len().min(MAX_UNIT_COUNT));
    let units = single_changes.chunks(1).chain((!last_changes.is_empty()).then_some(last_changes));
    let unit_digests: Vec<_> = units.map(digest_changes).collect();
    // The complete subset comes first, because a system bundle always matches it.
    (0..1u32 << unit_digests.len()).rev().any(|subset| {
        let digests = unit_digests.iter().enumerate().filter(|(index, _)| subset & (1 << index) != 0);
        digests.map(|(_, &digest)| digest).fold(0, u32::wrapping_add) == optional_digest
    })
}
