//! Random operations on a small key space, so that they conflict often.

use bytes::Bytes;
use kuroshio_checker::{NamedRows, add_expressions};
use kuroshio_proto::{
    Bounds, Bundle, Check, Consistency, CounterOperation, DatabaseSettings, Expiry, Key, KeyRange, Mutation,
    RangeRead, RangeToken, ReadRequest, RequestId, Value, key,
};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::oracle::State;

pub struct Generator {
    pub random: StdRng,
    /// The keys under each of the three prefixes.
    pub key_count: u32,
    pub range_probability: f64,
    pub time_ms: u64,
}

impl Generator {
    pub fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.random).unwrap().clone()
    }

    pub fn generate_optional<T>(
        &mut self,
        probability: f64,
        generate: impl FnOnce(&mut Self) -> T,
    ) -> Option<T> {
        self.random.random_bool(probability).then(|| generate(self))
    }

    fn generate_list<T>(&mut self, max_count: usize, mut generate: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.random.random_range(0..=max_count)).map(|_| generate(self)).collect()
    }

    /// Returns mostly current ids, and some from clocks that lag or run ahead.
    pub fn generate_request_id(&mut self) -> RequestId {
        let offset_ms = match self.random.random_range(0..20) {
            0..3 => return RequestId::Permanent(format!("id-{}", self.random.random::<u64>()).into()),
            3 => self.random.random_range(-6000..0),
            4 => self.random.random_range(0..30_000),
            _ => self.random.random_range(-100..=0),
        };
        RequestId::from_time(self.time_ms.strict_add_signed(offset_ms), &self.random.random())
    }

    pub fn generate_settings(&mut self) -> DatabaseSettings {
        DatabaseSettings {
            max_size_bytes: self.choose_value(&[4000, 1 << 30, 1 << 30]),
            max_commits_per_s: self.choose_value(&[None, None, None, Some(50)]),
            request_retention_ms: self.choose_value(&[1000, 5000, 3_600_000]),
            feed_retention_ms: self.choose_value(&[500, 3_600_000]),
            max_feed_bytes: self.choose_value(&[2000, 1 << 30]),
            initial_sequence: self.choose_value(&[0, 0, 1000]),
            load_id: None,
        }
    }

    pub fn generate_prefix(&mut self) -> Key {
        key![self.choose_value(&["a", "b", "c"])]
    }

    fn generate_key(&mut self) -> Key {
        self.generate_prefix().append_bytes(&key![self.random.random_range(0..self.key_count)])
    }

    fn generate_range(&mut self) -> KeyRange {
        match self.generate_optional(0.5, Self::generate_prefix) {
            Some(prefix) => KeyRange::from_prefix(&prefix),
            None => KeyRange { start: self.generate_key(), end: self.generate_key() },
        }
    }

    fn generate_integer(&mut self) -> i64 {
        self.choose_value(&[-3, -1, 0, 1, 1, 2, 5, i64::MAX, i64::MIN])
    }

    fn generate_value(&mut self) -> Value {
        match self.choose_value(&[0, 0, 0, 2, 100]) {
            0 => Value::Int(self.generate_integer()),
            size_bytes => Value::Bytes(Bytes::from(vec![self.random.random_range(0..2); size_bytes])),
        }
    }

    fn generate_expiry(&mut self) -> Option<Expiry> {
        self.generate_optional(0.25, |generator| match generator.random.random_range(1..2000) {
            offset_ms @ ..400 => Expiry::AtMs(generator.time_ms + offset_ms - 100),
            ttl_ms => Expiry::AfterMs(ttl_ms - 399),
        })
    }

    /// Derives versionstamps and values from `state`, so that checks often pass.
    pub fn generate_bundle(&mut self, state: &State, tokens: &[RangeToken]) -> Bundle {
        let max_check_count = self.choose_value(&[0, 1, 3]);
        let bundle = Bundle {
            checks: self.generate_list(max_check_count, |generator| generator.generate_check(state, tokens)),
            mutations: self.generate_list(4, Self::generate_mutation),
        };
        if self.random.random_bool(0.8) {
            return bundle;
        }
        let counters = [self.generate_key(), self.generate_key()];
        let rows = NamedRows { counters, document: key!["document"], value: self.generate_key() };
        add_expressions(bundle, rows, self.key_count, &mut self.random)
    }

    fn generate_check(&mut self, state: &State, tokens: &[RangeToken]) -> Check {
        if self.random.random_bool(self.range_probability) {
            return match tokens.iter().rev().nth(self.random.random_range(0..8)) {
                Some(token) if self.random.random() => Check::RangeUnchanged(token.clone()),
                _ => Check::CountAtMost {
                    range: self.generate_range(),
                    count: self.choose_value(&[0, 3, 10, 100]),
                },
            };
        }
        let key = self.generate_key();
        let entry = state.get_entry(&key).cloned();
        match self.random.random_range(0..3) {
            0 => Check::Versionstamp { key, expected: entry.map(|entry| entry.versionstamp) },
            1 => Check::Equals { key, expected: entry.map_or(Value::Int(0), |entry| entry.value) },
            _ => Check::Counter {
                key,
                at_least: self.generate_optional(0.5, Self::generate_integer),
                at_most: self.generate_optional(0.3, Self::generate_integer),
            },
        }
    }

    fn generate_mutation(&mut self) -> Mutation {
        let (key, prefix) = (self.generate_key(), self.generate_prefix());
        if self.random.random_bool(self.range_probability) {
            if self.random.random_bool(0.2) {
                return Mutation::DeleteRange { range: self.generate_range() };
            }
            if self.random.random_bool(0.15) {
                return Mutation::PurgeRange { range: self.generate_range() };
            }
            let count = self.choose_value(&[1, 2, 4, 70]);
            let into = self.generate_optional(0.4, Self::generate_prefix);
            return Mutation::Pop { prefix, count, min_count: self.choose_value(&[0, 1, count]), into };
        }
        let (value, expiry) = (self.generate_value(), self.generate_expiry());
        match self.random.random_range(0..12) {
            0..4 => Mutation::Set { key, value, expiry },
            4 => Mutation::Delete { key },
            5..7 => Mutation::Push { prefix, value, expiry },
            7 => Mutation::SetVersionstamped { prefix, value, expiry },
            _ => Mutation::Counter { key, operation: self.generate_counter_operation(), expiry },
        }
    }

    fn generate_counter_operation(&mut self) -> CounterOperation {
        let operand = self.generate_integer();
        let (min, max) =
            (self.choose_value(&[None, None, Some(-2)]), self.choose_value(&[None, None, Some(6)]));
        let add = CounterOperation::Add(operand, Bounds { min, max, clamp: self.random.random() });
        let other = self.choose_value(&[
            CounterOperation::Min(operand),
            CounterOperation::Max(operand),
            CounterOperation::WrappingAdd(operand as u64),
            CounterOperation::UnsignedMin(operand as u64),
            CounterOperation::UnsignedMax(operand as u64),
        ]);
        self.choose_value(&[add, other])
    }

    pub fn generate_read(&mut self) -> ReadRequest {
        ReadRequest {
            keys: self.generate_list(4, Self::generate_key),
            ranges: self.generate_list(2, |generator| RangeRead {
                range: generator.generate_range(),
                limit: generator.choose_value(&[1, 3, 10, 1000]),
                reverse: generator.random.random(),
                count_only: generator.random.random_bool(0.2),
            }),
            consistency: self.choose_value(&[
                Consistency::Strong,
                Consistency::Strong,
                Consistency::Eventual,
            ]),
            paging: kuroshio_proto::Paging::Standard,
            ..ReadRequest::default()
        }
    }
}
