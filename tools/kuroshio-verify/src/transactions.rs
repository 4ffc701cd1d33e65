//! Generates concurrent calls of the TypeScript SDK's `transact` on one client, and converts their results for the checker.
//!
//! Calls that report one request id were combined. Their bundle is one write, and each later call must have read the state
//! that the mutations of the earlier ones leave.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kuroshio_checker::{Exchange, Generator, WriteResult};
use kuroshio_proto::limits::MAX_TTL_MS;
use kuroshio_proto::{Bounds, Bundle, Check, CounterOperation, Expiry, Mutation, ReadRequest, Value, key};
use rand::Rng;
use serde_json::{Value as Json, json};

use crate::application::is_sdk_mutation;
use crate::json_forms::*;

const MAX_CONCURRENT_CALL_COUNT: usize = 5;

/// The reads of one call, and the mutations that follow them.
pub(crate) struct Transaction {
    read: ReadRequest,
    mutations: Vec<Mutation>,
}

impl Transaction {
    pub(crate) fn format_parameters(&self) -> Json {
        json!({
            "keys": convert_to_json(&self.read.keys),
            "ranges": Json::from_iter(self.read.ranges.iter().map(|read| format_range(&read.range))),
            "mutations": Json::from_iter(self.mutations.iter().map(format_mutation)),
        })
    }

    /// Returns checks that hold exactly if the keys and the whole ranges that it reads have the values in `reply`.
    fn parse_reads(&self, reply: &Json) -> Result<Vec<Check>> {
        let mut checks = parse_list(reply, "entries", |entry| {
            let key = parse_field(entry, "key")?;
            Ok(match parse_optional_field(entry, "value")? {
                Some(expected) => Check::Equals { key, expected },
                None => Check::Versionstamp { key, expected: None },
            })
        })?;
        let counts: Vec<u32> = serde_json::from_value(reply["counts"].clone())?;
        let ranges = self.read.ranges.iter().zip(counts);
        checks.extend(ranges.map(|(read, count)| Check::CountAtMost { range: read.range.clone(), count }));
        Ok(checks)
    }
}

/// Returns one transaction, or several that all read and write one key. A few of those are invalid.
pub(crate) fn generate_transactions(generator: &mut Generator, random: &mut impl Rng) -> Vec<Transaction> {
    let call_count = if random.random() { 1 } else { random.random_range(2..=MAX_CONCURRENT_CALL_COUNT) };
    // The key of a push has its index in the bundle, which changes if the SDK drops an overwritten set.
    let uses_sets = random.random_ratio(2, 3);
    let generate_transaction = |_| {
        let (mut read, mut mutations) = generator.generate_transaction();
        mutations.retain(is_sdk_mutation);
        if call_count > 1 {
            mutations.retain(|mutation| match mutation {
                Mutation::Set { .. } => uses_sets,
                Mutation::Push { .. } => !uses_sets,
                _ => true,
            });
            let key = key!["combined"];
            read.keys.push(key.clone());
            mutations.push(match uses_sets {
                true => {
                    let expiry = random.random_ratio(1, 8).then_some(Expiry::AfterMs(MAX_TTL_MS + 1));
                    Mutation::Set { key, value: Value::Int(random.random_range(0..1 << 30)), expiry }
                }
                false => Mutation::Counter {
                    key,
                    operation: CounterOperation::Add(1, Bounds::default()),
                    expiry: None,
                },
            });
        }
        Transaction { read, mutations }
    };
    (0..call_count).map(generate_transaction).collect()
}

/// Returns what the checker needs to know of the `replies` to `transactions`, each with the label under which it is counted.
pub(crate) fn convert_to_exchanges(
    transactions: Vec<Transaction>,
    replies: &[Json],
) -> Result<Vec<(Exchange, Option<&'static str>)>> {
    ensure!(replies.len() == transactions.len(), "{} transactions got {replies:?}", transactions.len());
    let build_write = |bundle, result| Exchange::Write { request_id: None, bundle, result };
    let (mut exchanges, mut runs_by_request_id) = (Vec::new(), BTreeMap::<_, BTreeMap<u64, _>>::new());
    for (transaction, reply) in transactions.into_iter().zip(replies) {
        let run = Bundle { checks: transaction.parse_reads(reply)?, mutations: transaction.mutations };
        let is_committed = reply["status"] == "committed";
        if is_committed && run.mutations.is_empty() {
            exchanges.push((Exchange::ReadOnlyTransaction(run.checks), Some("read-only transactions")));
            continue;
        }
        let discarded_run = (build_write(Bundle::default(), WriteResult::NoEffect), None);
        exchanges.extend(vec![discarded_run; parse_field::<u32>(reply, "run_count")? as usize - 1]);
        if reply["status"] == "not_committed" {
            exchanges.push((build_write(run, WriteResult::NoEffect), Some("rejected")));
            continue;
        }
        ensure!(
            !is_committed || !run.iter_expiries().any(|expiry| expiry == Expiry::AfterMs(MAX_TTL_MS + 1)),
            "the invalid transaction {run:?} is reported as committed"
        );
        let versionstamp = is_committed.then(|| parse_field(reply, "versionstamp")).transpose()?;
        let runs = runs_by_request_id.entry(reply["request_id"].to_string()).or_default();
        runs.insert(parse_field(reply, "run_index")?, (run, versionstamp));
    }
    for runs in runs_by_request_id.into_values() {
        // A call can resolve an unknown outcome that the others return.
        let versionstamp = runs.values().find_map(|(_, versionstamp)| *versionstamp);
        let mut runs = runs.into_values().map(|(run, _)| run);
        let mut bundle = runs.next().expect("a request id has a run");
        for Bundle { checks, mutations } in runs {
            if let Some(versionstamp) = versionstamp {
                let earlier_mutations = bundle.mutations.clone();
                let exchange = Exchange::CombinedRun { versionstamp, earlier_mutations, checks };
                exchanges.push((exchange, Some("combined transactions")));
            }
            bundle.mutations.extend(mutations);
        }
        exchanges.push(match versionstamp {
            Some(versionstamp) => {
                (build_write(bundle, WriteResult::Committed(versionstamp)), Some("committed transactions"))
            }
            None => (build_write(bundle, WriteResult::Unknown), Some("unknown")),
        });
    }
    Ok(exchanges)
}
