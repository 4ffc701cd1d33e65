//! The part of the workload that stock Deno KV clients and an SDK's `transact` can express.

use kuroshio_proto::{Bundle, Check, CounterOperation, Expiry, Mutation, ReadRequest, RequestId, Value, key};
use rand::Rng;

use super::{Generator, choose_recent, push_recent};

impl Generator {
    /// Returns an atomic write. Half have a `$request_id` check, and some of those are retries. Later results of
    /// [`Self::generate_operation`] also retry, look up and cancel these ids.
    pub fn generate_stock_write(&mut self, unix_time_ms: u64) -> (Option<RequestId>, Bundle) {
        if self.random.random_ratio(1, 5)
            && let Some((request_id, bundle)) = choose_recent(&mut self.random, &self.recent_stock_requests)
        {
            return (Some(request_id), bundle);
        }
        let check =
            match (self.random.random_range(0..6), choose_recent(&mut self.random, &self.recent_entries)) {
                (0, Some(entry)) => {
                    Some(Check::Versionstamp { key: entry.key, expected: Some(entry.versionstamp) })
                }
                (1, _) => Some(Check::Versionstamp { key: self.generate_key("value"), expected: None }),
                _ => None,
            };
        let mutations =
            (0..self.random.random_range(1..=3)).map(|_| self.generate_stock_mutation()).collect();
        let mut bundle = Bundle { checks: Vec::from_iter(check), mutations };
        if self.random.random_ratio(5, 8) {
            return (None, bundle);
        }
        let request_id = RequestId::from_time(unix_time_ms, &self.random.random());
        let key = key!["$request_id", request_id.to_string()];
        bundle.checks.push(Check::Versionstamp { key, expected: None });
        push_recent(&mut self.recent_requests, (request_id.clone(), bundle.clone()));
        push_recent(&mut self.recent_stock_requests, (request_id.clone(), bundle.clone()));
        (Some(request_id), bundle)
    }

    /// Returns a read of either keys or the entries of one range.
    pub fn generate_simple_read(&mut self) -> ReadRequest {
        let mut request = self.generate_read();
        request.ranges.truncate(1);
        request.ranks.clear();
        if let Some(read) = request.ranges.first_mut() {
            read.count_only = false;
            request.keys.clear();
        }
        request
    }

    /// Returns the reads of a transaction, and the mutations that follow them.
    pub fn generate_transaction(&mut self) -> (ReadRequest, Vec<Mutation>) {
        let mut mutations = self.generate_bundle().mutations;
        mutations.retain(|mutation| match mutation {
            Mutation::Counter { operation, .. } => matches!(operation, CounterOperation::Add(..)),
            Mutation::Set { expiry: Some(Expiry::AtMs(_)), .. } => false,
            Mutation::Set { .. }
            | Mutation::Delete { .. }
            | Mutation::DeleteRange { .. }
            | Mutation::Push { .. } => true,
            _ => false,
        });
        (self.generate_read(), mutations)
    }

    fn generate_stock_mutation(&mut self) -> Mutation {
        let operand = self.random.random_range(-5i64..=40).cast_unsigned();
        let (key, operation) = match self.random.random_range(0..10) {
            0..3 => {
                let value = Value::from(self.random.random::<[u8; 8]>().to_vec());
                return Mutation::Set { key: self.generate_key("value"), value, expiry: None };
            }
            3 => return Mutation::Delete { key: self.generate_key("value") },
            4 => (self.generate_key("counter"), CounterOperation::UnsignedMin(operand)),
            5 => (self.generate_key("counter"), CounterOperation::UnsignedMax(operand)),
            6 => (self.generate_key("counter"), CounterOperation::WrappingAdd(operand)),
            _ => (key!["total"], CounterOperation::WrappingAdd(self.random.random_range(1..1000))),
        };
        Mutation::Counter { key, operation, expiry: None }
    }
}
