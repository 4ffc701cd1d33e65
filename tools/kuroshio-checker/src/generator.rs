//! A seeded workload for one database, which uses every operation on a few contended keys.
//!
//! The generator remembers recent answers, so that its checks use real versionstamps, values and range tokens,
//! and its retries, cancellations and lookups name real request ids, many of them still in flight. Pops remove
//! more than pushes add, so the database stays small.

mod application;
mod expression;
mod patch;
mod ranked_set;

use std::collections::VecDeque;

use kuroshio_proto::limits::MAX_VALUE_BYTES;
use kuroshio_proto::{
    Bounds, Bundle, ChangesRequest, Check, Consistency, CounterOperation, Entry, Expiry, FeedFilter, Key,
    KeyRange, Mutation, Operation, OperationResult, Outcome, RangeRead, RangeToken, ReadRequest, RequestId,
    Value, Versionstamp, key,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub use self::expression::{NamedRows, add_expressions};
use crate::lifetimes::list_outcome_entries;
use crate::model::claim::parse_lease_key;
use crate::purges::build_purge_marker_key;

const RECENT_ITEM_COUNT: usize = 16;
const OLD_REQUEST_COUNT: usize = 256;
const QUEUE_COUNT: u32 = 3;

/// The shape of a workload.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GeneratorOptions {
    /// The number of counters, and also of other keys. Fewer keys mean more contention. It is at least 1.
    pub key_count: u32,
    /// The longest time to live. With `None` no key expires or is purged, so every sequence number must belong to a request.
    pub max_ttl_ms: Option<u64>,
    /// The sequence number at which the database was created.
    pub initial_sequence: u64,
    /// Whether one value in 100 has up to 256 KiB, so that messages span many datagrams.
    pub uses_large_values: bool,
    /// Whether one bundle in 6 has expressions.
    pub uses_expressions: bool,
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        Self {
            key_count: 8,
            max_ttl_ms: Some(500),
            initial_sequence: 0,
            uses_large_values: false,
            uses_expressions: true,
        }
    }
}

/// Produces the operations of all clients of one database. Equal seeds and inputs give equal operations.
pub struct Generator {
    options: GeneratorOptions,
    random: SmallRng,
    unix_time_ms: u64,
    request_count: u64,
    last_sequence: u64,
    last_term: u16,
    recent_requests: VecDeque<(RequestId, Bundle)>,
    /// A uniform sample of all requests, for retries long after the original.
    old_requests: Vec<(RequestId, Bundle)>,
    recent_stock_requests: VecDeque<(RequestId, Bundle)>,
    recent_entries: VecDeque<Entry>,
    claimed_entries: VecDeque<Entry>,
    recent_tokens: VecDeque<RangeToken>,
}

impl Generator {
    /// Starts a workload for an empty database.
    pub fn new(seed: u64, options: GeneratorOptions) -> Self {
        Self {
            last_sequence: options.initial_sequence,
            last_term: 0,
            options,
            random: SmallRng::seed_from_u64(seed),
            unix_time_ms: 0,
            request_count: 0,
            recent_requests: VecDeque::new(),
            old_requests: Vec::new(),
            recent_stock_requests: VecDeque::new(),
            recent_entries: VecDeque::new(),
            claimed_entries: VecDeque::new(),
            recent_tokens: VecDeque::new(),
        }
    }

    /// Returns the next operation. `unix_time_ms` is the client's clock.
    pub fn generate_operation(&mut self, unix_time_ms: u64) -> Operation {
        self.unix_time_ms = unix_time_ms;
        match self.random.random_range(0..100) {
            0..20 => Operation::Read(self.generate_read()),
            20 => Operation::Changes(self.generate_changes_request()),
            21..33 if self.request_count > 0 => self.generate_follow_up(),
            33 => {
                // The cancellation precedes every copy of the bundle, which a later retry sends.
                Operation::Cancel(self.generate_request().0)
            }
            _ => {
                let (request_id, bundle) = self.generate_request();
                self.generate_commit(request_id, bundle)
            }
        }
    }

    /// Each copy of a commit has its own read, or none.
    fn generate_commit(&mut self, request_id: RequestId, bundle: Bundle) -> Operation {
        let has_read = self.random.random_ratio(1, 6);
        let read = has_read.then(|| ReadRequest {
            consistency: Consistency::Strong,
            min_sequence: None,
            ..self.generate_read()
        });
        Operation::new_commit_with_read(request_id, bundle, read)
    }

    /// Learns from the answer to a call that is recorded in the same history.
    pub fn observe_result(&mut self, result: &OperationResult) {
        let Ok(response) = result else { return };
        if let Some(response) = response.get_read() {
            for entry in response.entries.iter().flatten() {
                push_recent(&mut self.recent_entries, entry.clone());
            }
            for range in &response.ranges {
                push_recent(&mut self.recent_tokens, range.token.clone());
            }
        }
        if let Some(outcome) = response.get_outcome() {
            self.last_sequence = self.last_sequence.max(outcome.get_sequence());
            if let Outcome::Committed(commit) = outcome {
                self.last_term = commit.versionstamp.term;
                for entry in list_outcome_entries(outcome)
                    .into_iter()
                    .filter(|entry| parse_lease_key(&entry.key).is_some())
                {
                    push_recent(&mut self.claimed_entries, entry.clone());
                }
            }
            if let Outcome::NotCommitted(rejection) = outcome {
                for entry in rejection.failed_checks.iter().filter_map(|check| check.entry.as_ref()) {
                    push_recent(&mut self.recent_entries, entry.clone());
                }
            }
        }
    }

    fn generate_request(&mut self) -> (RequestId, Bundle) {
        self.request_count += 1;
        let request_id = match self.random.random_ratio(1, 10) {
            true => RequestId::Permanent(format!("request-{:x}", self.random.random::<u64>()).into()),
            false => RequestId::from_time(self.unix_time_ms, &self.random.random()),
        };
        let bundle = if self.random.random_ratio(1, 40) {
            self.generate_set_row_bundle()
        } else {
            self.generate_bundle()
        };
        let request = (request_id, bundle);
        push_recent(&mut self.recent_requests, request.clone());
        if self.old_requests.len() < OLD_REQUEST_COUNT {
            self.old_requests.push(request.clone());
        } else if let Some(slot) =
            self.old_requests.get_mut(self.random.random_range(0..self.request_count) as usize)
        {
            *slot = request.clone();
        }
        request
    }

    /// Returns a retry, lookup, cancellation or conflicting reuse of an earlier request id.
    fn generate_follow_up(&mut self) -> Operation {
        let (request_id, bundle) = match self.random.random_bool(0.5) {
            true => choose_recent(&mut self.random, &self.recent_requests).expect("a request was generated"),
            false => self.old_requests[self.random.random_range(0..self.old_requests.len())].clone(),
        };
        match self.random.random_range(0..10) {
            0..6 => self.generate_commit(request_id, bundle),
            6..8 => Operation::Lookup(request_id),
            8 => Operation::Cancel(request_id),
            _ => Operation::new_commit(request_id, self.generate_bundle()),
        }
    }

    fn generate_bundle(&mut self) -> Bundle {
        if self.random.random_ratio(1, 30)
            && let Some(Entry { key, versionstamp, .. }) = self.claimed_entries.pop_front()
        {
            let checks = vec![Check::Versionstamp { key: key.clone(), expected: Some(versionstamp) }];
            return Bundle { checks, mutations: vec![Mutation::Delete { key }] };
        }
        if self.random.random_ratio(1, 40) && self.options.max_ttl_ms.is_some() {
            return self.generate_purge();
        }
        if self.random.random_ratio(1, 50) {
            return self.generate_erasure();
        }
        let check_count = [0, 0, 0, 1, 1, 2][self.random.random_range(0..6)];
        let mutation_count = [0, 1, 1, 1, 1, 2, 2, 2, 3, 5][self.random.random_range(0..10)];
        let bundle = Bundle {
            checks: (0..check_count).map(|_| self.generate_check()).collect(),
            mutations: (0..mutation_count).map(|_| self.generate_mutation()).collect(),
        };
        if !(self.options.uses_expressions && self.random.random_ratio(1, 6)) {
            return bundle;
        }
        let rows = NamedRows {
            counters: [self.generate_key("counter"), self.generate_key("counter")],
            document: self.generate_document_key(),
            value: self.generate_key("value"),
        };
        add_expressions(bundle, rows, self.options.key_count, &mut self.random)
    }

    /// Returns any bundle with one more mutation, which is a purge, and with its [marker](crate::purges). Every second one
    /// begins with an erasure, which makes the purge of a queue remove its leases.
    fn generate_purge(&mut self) -> Bundle {
        let mut bundle = self.generate_bundle();
        let range = self.generate_range_or_boards();
        let index = self.random.random_range(0..=bundle.mutations.len());
        bundle.mutations.insert(index, Mutation::PurgeRange { range: range.clone() });
        if self.request_count.is_multiple_of(2) {
            // The second range divides the queue between its pushed entries and that of the recurring name.
            // The start of a range that is no prefix can end with the terminator of a string.
            let prefix = range.start.strip_suffix(&[0x00]).map(Key::copy_from_slice);
            let start = prefix
                .filter(|prefix| {
                    self.request_count.is_multiple_of(4) && KeyRange::from_prefix(prefix) == range
                })
                .map_or(range.start.clone(), |prefix| prefix.append_bytes(&key!["0"]));
            let range = Some(KeyRange { start, ..range }).filter(|range| !range.is_empty());
            bundle.mutations.splice(..0, range.map(|range| Mutation::Erase { range, before_sequence: None }));
        }
        bundle.mutations.push(self.generate_purge_marker());
        bundle
    }

    fn generate_purge_marker(&mut self) -> Mutation {
        let value = Value::from(self.random.random::<[u8; 12]>().to_vec());
        Mutation::Set { key: build_purge_marker_key(), value, expiry: None }
    }

    /// Returns an erasure, alone or before the mutations of any bundle.
    fn generate_erasure(&mut self) -> Bundle {
        let mut bundle =
            if self.random.random_ratio(1, 4) { self.generate_bundle() } else { Bundle::default() };
        let range = Some(self.generate_range_or_boards()).filter(|range| !range.is_empty());
        let range = range.unwrap_or_else(|| KeyRange::from_prefix(&Key::default()));
        bundle.mutations.insert(0, Mutation::Erase { range, before_sequence: None });
        bundle
    }

    fn generate_range_or_boards(&mut self) -> KeyRange {
        if self.random.random_ratio(1, 4) {
            KeyRange::from_prefix(&key!["board"])
        } else {
            self.generate_range()
        }
    }

    fn generate_check(&mut self) -> Check {
        let entry = choose_recent(&mut self.random, &self.recent_entries);
        let token = choose_recent(&mut self.random, &self.recent_tokens);
        match (self.random.random_range(0..7), entry, token) {
            (0, Some(entry), _) => Check::Versionstamp { key: entry.key, expected: Some(entry.versionstamp) },
            (1, Some(entry), _) => Check::Equals { key: entry.key, expected: entry.value },
            (2, _, Some(token)) => Check::RangeUnchanged(token),
            (3, ..) => Check::Versionstamp { key: self.generate_key("value"), expected: None },
            (4, ..) => {
                Check::CountAtMost { range: self.generate_range(), count: self.random.random_range(0..8) }
            }
            _ => {
                let at_least = self.generate_optional_integer(-30, 10);
                let at_most = self.generate_optional_integer(0, 40).or(at_least.is_none().then_some(0));
                Check::Counter { key: self.generate_key("counter"), at_least, at_most }
            }
        }
    }

    fn generate_mutation(&mut self) -> Mutation {
        let expiry = self.generate_expiry();
        match self.random.random_range(0..52) {
            0..7 => Mutation::Set { key: self.generate_key("value"), value: self.generate_value(), expiry },
            7..10 => Mutation::Delete { key: self.generate_key("value") },
            10 => Mutation::Delete { key: self.generate_key("counter") },
            11 => Mutation::DeleteRange { range: self.generate_range() },
            12..16 => Mutation::Push { prefix: self.generate_queue(), value: self.generate_value(), expiry },
            16 => {
                let delay_ms = self.generate_ttl_ms().unwrap_or(0);
                Mutation::for_push(self.generate_queue(), self.generate_value(), expiry, delay_ms)
            }
            17 => Mutation::SetVersionstamped {
                prefix: self.generate_queue(),
                value: self.generate_value(),
                expiry,
            },
            18..22 => {
                let count = self.random.random_range(1..=4);
                let into = self.random.random_ratio(1, 4).then(|| self.generate_queue());
                let min_count = self.random.random_range(0..=count.min(2));
                Mutation::Pop { prefix: self.generate_queue(), count, min_count, into }
            }
            // Nothing overwrites this counter, so a lost or doubled addition persists in the final state.
            22..26 => {
                let operation = CounterOperation::Add(self.random.random_range(1..1000), Bounds::default());
                Mutation::Counter { key: key!["total"], operation, expiry: None }
            }
            // Pushed keys are unique, but these recur, so the destination may be live, expired or absent.
            26 => {
                let (values, archive) = (key!["value"], key!["archive"]);
                let (prefix, into) = if self.random.random() { (values, archive) } else { (archive, values) };
                Mutation::Pop {
                    prefix,
                    count: self.random.random_range(1..=2),
                    min_count: 0,
                    into: Some(into),
                }
            }
            // A later push may meet this key, which the leader must then read.
            27 => {
                let distance = self.random.random_range(1..=256) >> self.random.random_range(0..6);
                let versionstamp =
                    Versionstamp { sequence: self.last_sequence + distance, term: self.last_term };
                let key = self.generate_queue().append_bytes(&key![format!("{versionstamp}0000")]);
                Mutation::Set { key, value: self.generate_value(), expiry }
            }
            40..44 => self.generate_document_mutation(),
            44..49 => self.generate_score_mutation(),
            49..51 => {
                let (prefix, count) = (self.generate_queue(), self.random.random_range(1..=3));
                let min_count = self.random.random_range(0..=1);
                match self.generate_ttl_ms() {
                    Some(lease_ms) => Mutation::Claim { prefix, count, min_count, lease_ms },
                    None => Mutation::Pop { prefix, count, min_count, into: None },
                }
            }
            // The name recurs and sorts first, so a claim may take it from the queue and from an ended lease.
            51 => {
                let key = self.generate_queue().append_bytes(&key![""]);
                Mutation::Set { key, value: self.generate_value(), expiry }
            }
            _ => Mutation::Counter {
                key: self.generate_key("counter"),
                operation: self.generate_counter_operation(),
                expiry,
            },
        }
    }

    fn generate_counter_operation(&mut self) -> CounterOperation {
        let operand = match self.random.random_range(0..40) {
            0 => i64::MAX,
            1 => i64::MIN,
            _ => self.random.random_range(-20..=20),
        };
        match self.random.random_range(0..12) {
            0 => CounterOperation::Min(operand),
            1 => CounterOperation::Max(operand),
            2 => CounterOperation::WrappingAdd(operand.cast_unsigned()),
            3 => CounterOperation::UnsignedMin(operand.cast_unsigned()),
            4 => CounterOperation::UnsignedMax(operand.cast_unsigned()),
            5..8 => CounterOperation::Add(operand, Bounds::default()),
            _ => {
                let (min, max) =
                    (self.generate_optional_integer(-20, 0), self.generate_optional_integer(0, 20));
                CounterOperation::Add(operand, Bounds { min, max, clamp: self.random.random() })
            }
        }
    }

    fn generate_read(&mut self) -> ReadRequest {
        let mut keys = vec![key!["total"], self.generate_key("counter"), self.generate_key("value")];
        keys.drain(..self.random.random_range(0..=2));
        let generate_range_read = |generator: &mut Self| RangeRead {
            range: generator.generate_range(),
            limit: [1, 2, 3, 100][generator.random.random_range(0..4)],
            reverse: generator.random.random(),
            count_only: generator.random.random_ratio(1, 5),
        };
        let range_count = [0, 0, 1, 2][self.random.random_range(0..4)];
        let ranges = (0..range_count).map(|_| generate_range_read(self)).collect();
        let consistency =
            if self.random.random_ratio(1, 4) { Consistency::Eventual } else { Consistency::Strong };
        let ranks = Vec::from_iter(self.random.random_ratio(1, 5).then(|| self.generate_rank_read()));
        let min_sequence = [None, Some(self.last_sequence), Some(self.last_sequence), Some(u64::MAX)]
            [self.random.random_range(0..4)];
        ReadRequest {
            keys,
            ranges,
            ranks,
            consistency,
            min_sequence: min_sequence.filter(|_| consistency == Consistency::Eventual),
            ..ReadRequest::default()
        }
    }

    fn generate_changes_request(&mut self) -> ChangesRequest {
        let initial_sequence = self.options.initial_sequence;
        let after = match self.random.random_range(0..10) {
            0 => None,
            1..5 => Some(self.random.random_range(initial_sequence..=self.last_sequence)),
            _ => {
                Some(self.last_sequence.saturating_sub(self.random.random_range(0..4)).max(initial_sequence))
            }
        };
        ChangesRequest {
            after,
            limit: self.random.random_range(1..=32),
            wait_ms: if self.random.random() { 100 } else { 0 },
            prefix: self.random.random_ratio(1, 4).then(|| key!["counter"]),
            filter: if self.random.random_ratio(1, 3) {
                self.generate_filter()
            } else {
                FeedFilter::default()
            },
            prefers_follower: self.random.random(),
            ..ChangesRequest::default()
        }
    }

    /// Returns a filter for some of the generated keys and queues.
    pub fn generate_filter(&mut self) -> FeedFilter {
        let keys: Vec<_> = (0..self.random.random_range(0..4)).map(|_| self.generate_key("value")).collect();
        let prefixes: Vec<_> = (0..self.random.random_range(0..3)).map(|_| self.generate_queue()).collect();
        let omit_empty = self.random.random_ratio(3, 4);
        match keys.is_empty() && prefixes.is_empty() {
            true => FeedFilter::for_all_keys(omit_empty),
            false => FeedFilter::new(keys, prefixes, omit_empty),
        }
    }

    /// Returns a key of `family`, or rarely one of the other family, which causes type mismatches.
    fn generate_key(&mut self, family: &str) -> Key {
        let other_family = if family == "counter" { "value" } else { "counter" };
        let family = if self.random.random_ratio(1, 50) { other_family } else { family };
        key![family, self.random.random_range(0..self.options.key_count)]
    }

    fn generate_queue(&mut self) -> Key {
        key!["queue", self.random.random_range(0..QUEUE_COUNT)]
    }

    fn generate_range(&mut self) -> KeyRange {
        let family = if self.random.random_ratio(1, 3) { "counter" } else { "value" };
        match self.random.random_range(0..4) {
            0 => KeyRange::from_prefix(&self.generate_queue()),
            1 => KeyRange::from_prefix(&key![family]),
            _ => {
                let start_index = self.random.random_range(0..self.options.key_count);
                let end_index = start_index + self.random.random_range(0..4);
                KeyRange { start: key![family, start_index], end: key![family, end_index] }
            }
        }
    }

    fn generate_value(&mut self) -> Value {
        if self.options.uses_large_values && self.random.random_ratio(1, 100) {
            let mut content = vec![0; MAX_VALUE_BYTES >> self.random.random_range(0..10)];
            self.random.fill(&mut content[..]);
            return Value::from(content);
        }
        let number = self.request_count;
        match self.random.random_range(0..6) {
            0 => Value::Int(self.random.random_range(-5..5)),
            1 => Value::Json(format!("{{\"request\":{number}}}").into()),
            // A serialized string of 4 characters, which stock clients can decode. No other string begins with `v`.
            2 => {
                Value::V8([b"\xff\x0f\"\x04", format!("v{:03x}", number % 0x1000).as_bytes()].concat().into())
            }
            3 => Value::from(vec![number as u8; self.random.random_range(0..200)]),
            _ => Value::from(number.to_string()),
        }
    }

    fn generate_ttl_ms(&mut self) -> Option<u64> {
        let max_ttl_ms = self.options.max_ttl_ms?;
        // A log-uniform distribution makes keys expire before they are overwritten, at any request rate.
        Some((self.random.random_range(1..=max_ttl_ms) >> self.random.random_range(0..8)).max(1))
    }

    fn generate_expiry(&mut self) -> Option<Expiry> {
        let ttl_ms = self.generate_ttl_ms()?;
        match self.random.random_range(0..20) {
            0..4 => Some(Expiry::AfterMs(ttl_ms)),
            4 => Some(Expiry::AtMs(self.unix_time_ms + ttl_ms)),
            _ => None,
        }
    }

    fn generate_optional_integer(&mut self, min: i64, max: i64) -> Option<i64> {
        self.random.random_ratio(2, 3).then(|| self.random.random_range(min..=max))
    }
}

fn push_recent<T>(items: &mut VecDeque<T>, item: T) {
    items.truncate(RECENT_ITEM_COUNT - 1);
    items.push_front(item);
}

fn choose_recent<T: Clone>(random: &mut SmallRng, items: &VecDeque<T>) -> Option<T> {
    items.get(random.random_range(0..items.len().max(1))).cloned()
}
