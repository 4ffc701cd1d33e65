//! Measures the CPU time of the leader's event loop, of its jobs and of the applier, on one thread and an
//! in-memory store. Run it with `cargo bench -p kuroshio-pipeline [-- WORKLOAD_NAME]`.
//!
//! Simulated time follows the workload's rate. An entry commits after 8 ms, and entries are applied every
//! 100 ms. Building the requests and writing to the store are not timed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_admission::NodeBudget;
use kuroshio_pipeline::{Pipeline, PipelineConfig};
use kuroshio_proto::*;
use kuroshio_state::Applier;
use kuroshio_storage::{MemoryStore, StateStore, WriteBatch};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD: ShardId = ShardId(1);
const COMMIT_LATENCY_US: u64 = 8000;
const APPLY_INTERVAL_US: u64 = 100_000;
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Transaction {
    Add,
    Purchase,
    Queue,
    /// A bid that refunds the previous bidder, with expressions, or with the literal keys and amounts that it computes.
    Bid {
        has_expressions: bool,
    },
}

#[derive(Clone)]
struct Workload {
    name: &'static str,
    transaction: Transaction,
    rate_per_s: u64,
    /// The requests of one loop iteration.
    iteration_request_count: u64,
    database_count: u64,
    key_count: u32,
    cache_bytes: usize,
    config: PipelineConfig,
}

#[derive(Default)]
struct Totals {
    event_loop: Duration,
    jobs: Duration,
    applier: Duration,
    store_key_count: usize,
    entry_bytes: usize,
    reply_count: usize,
}

struct Leader {
    pipeline: Pipeline,
    store: Arc<MemoryStore>,
    applier: Applier,
    monotonic_us: u64,
    proposed: VecDeque<(u64, Bytes)>,
    committed: Vec<(u64, Bytes)>,
    next_apply_us: u64,
    totals: Totals,
}

fn measure_time<T>(total: &mut Duration, action: impl FnOnce() -> T) -> T {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = get_cpu_time();
    let result = action();
    *total += get_cpu_time() - start;
    result
}

impl Leader {
    fn get_now(&self) -> Now {
        Now {
            monotonic_us: self.monotonic_us,
            wall_ms: START_MS + self.monotonic_us / 1000,
            ..Now::default()
        }
    }

    fn run_iteration(&mut self, duration_us: u64, requests: Vec<(DatabaseId, Operation)>) {
        self.monotonic_us += duration_us;
        let (now, pipeline, totals) = (self.get_now(), &mut self.pipeline, &mut self.totals);
        let replies = measure_time(&mut totals.event_loop, || {
            pipeline.set_quorum_time(now.wall_ms);
            for (database, operation) in requests {
                pipeline.handle_request(now, ReplyAddress { node: NodeId(1), token: 0 }, database, operation);
            }
            while let Some((_, entry)) =
                self.proposed.pop_front_if(|(commit_us, _)| *commit_us <= now.monotonic_us)
            {
                pipeline.handle_entry_committed(now);
                self.committed.push((1, entry));
            }
            pipeline.advance_stages(now).unwrap();
            while let Some(entry) = pipeline.poll_entry() {
                totals.entry_bytes += entry.len();
                self.proposed.push_back((now.monotonic_us + COMMIT_LATENCY_US, entry));
            }
            pipeline.take_replies()
        });
        for (_, reply) in replies {
            let ShardReply::Done(reply) = reply else { panic!("unexpected reply {reply:?}") };
            let response = codec::decode::<OperationResult>(&reply).unwrap().unwrap();
            assert!(!matches!(response, Response::Outcome(Outcome::NotCommitted(_))), "{response:?}");
            totals.reply_count += 1;
        }
        while let Some(job) = pipeline.poll_job() {
            let result = measure_time(&mut totals.jobs, || job.perform_work());
            measure_time(&mut totals.event_loop, || {
                pipeline.handle_job_result(now, result).unwrap();
                pipeline.advance_stages(now).unwrap();
            });
        }
        if now.monotonic_us >= self.next_apply_us {
            self.next_apply_us = now.monotonic_us + APPLY_INTERVAL_US;
            let (snapshot, mut batch) = (self.store.take_snapshot(), WriteBatch::default());
            let entries = std::mem::take(&mut self.committed);
            measure_time(&mut totals.applier, || {
                self.applier.build_write_batch(&*snapshot, &entries, &mut batch)
            })
            .unwrap();
            totals.store_key_count += batch.iter_operations().count();
            drop(snapshot);
            self.store.write_batch(&batch).unwrap();
            measure_time(&mut totals.event_loop, || pipeline.handle_entries_applied(entries.len()));
        }
    }

    fn wait_for_replies(&mut self) {
        while self.pipeline.get_metrics().in_flight_bytes > 0 {
            self.run_iteration(1000, Vec::new());
        }
    }
}

/// `price` is one more than that of the previous bid.
fn build_bid(has_expressions: bool, [previous_bidder, bidder]: [u32; 2], price: i64) -> Bundle {
    let build_add = |key, amount| Mutation::Counter {
        key,
        operation: CounterOperation::Add(amount, Bounds::default()),
        expiry: None,
    };
    let lot = key!["lot", 1];
    if price == 0 {
        let value = Value::from_json_text(&format!(
            r#"{{"bidder":{bidder},"ends_at_ms":{},"price":0}}"#,
            2 * START_MS
        ));
        return Bundle {
            checks: Vec::new(),
            mutations: vec![Mutation::Set { key: lot, value: value.unwrap(), expiry: None }],
        };
    }
    let operations = [("/price", price), ("/bidder", bidder.into())]
        .map(|(path, value)| PatchOperation::new(path, PatchAction::Replace(value.into())));
    let mut mutations = vec![
        build_add(key!["gold", previous_bidder], price - 1),
        build_add(key!["gold", bidder], -price),
        Mutation::Patch { key: lot.clone(), operations: operations.into() },
    ];
    if !has_expressions {
        return Bundle { checks: Vec::new(), mutations };
    }
    let fields =
        [(ComputedField::KeySuffix, "[lot.bidder]".into()), (ComputedField::Amount, "lot.price".into())];
    mutations[0] = build_add(key!["gold"], 0).attach_expressions(Some("lot.bidder != null".into()), fields);
    let checks = ["price > lot.price", "time_ms < lot.ends_at_ms"]
        .map(|source| Check::Expression(source.into()))
        .into();
    let (rows, parameters) = (vec![("lot".into(), lot)], vec![("price".into(), price.into())]);
    Bundle { checks, mutations }.attach_scope(Scope { rows, parameters, definitions: Vec::new() })
}

/// `request_index` counts the requests of both passes.
fn build_bundle(
    transaction: Transaction,
    [previous_key_index, key_index]: [u32; 2],
    request_index: u64,
) -> Bundle {
    let value = Value::Bytes(vec![request_index as u8; 200].into());
    let operation = CounterOperation::Add(-1, Bounds::default());
    let add = Mutation::Counter { key: key!["c", key_index], operation, expiry: None };
    match transaction {
        Transaction::Add => Bundle { checks: Vec::new(), mutations: vec![add] },
        Transaction::Bid { has_expressions } => {
            build_bid(has_expressions, [previous_key_index, key_index], request_index as i64)
        }
        Transaction::Purchase => Bundle {
            checks: vec![Check::Counter {
                key: key!["c", key_index],
                at_least: Some(-1 << 40),
                at_most: None,
            }],
            mutations: vec![add, Mutation::Set { key: key!["v", key_index], value, expiry: None }],
        },
        Transaction::Queue if request_index % 5 == 4 => {
            let pop = Mutation::Pop { prefix: key!["q"], count: 4, min_count: 0, into: None };
            Bundle { checks: Vec::new(), mutations: vec![pop, add] }
        }
        Transaction::Queue => Bundle {
            checks: Vec::new(),
            mutations: vec![Mutation::Push { prefix: key!["q"], value, expiry: None }],
        },
    }
}

fn run_workload(workload: &Workload) {
    let store = Arc::new(MemoryStore::new());
    let budget = NodeBudget::with_limits(1 << 30, workload.cache_bytes);
    let mut leader = Leader {
        pipeline: Pipeline::new(SHARD, 1, 1, store.clone(), budget, workload.config.clone(), Now::default()),
        store,
        applier: Applier::new(SHARD),
        monotonic_us: 0,
        proposed: VecDeque::new(),
        committed: Vec::new(),
        next_apply_us: 0,
        totals: Totals::default(),
    };
    let get_database = |index| DatabaseId(DatabaseId::FIRST_TENANT.0 + index);
    // A small feed keeps the memory of the store, and so the page faults, from growing.
    let settings = DatabaseSettings { max_feed_bytes: 32 << 20, ..DatabaseSettings::default() };
    let configure = Operation::Configure { revision: 1, settings };
    leader.run_iteration(
        0,
        (0..workload.database_count).map(|index| (get_database(index), configure.clone())).collect(),
    );
    leader.wait_for_replies();

    let mut random = SmallRng::seed_from_u64(1);
    let keys = Zipf::new(f64::from(workload.key_count), 0.99).unwrap();
    let databases = Zipf::new(workload.database_count as f64, 1.0).unwrap();
    let iteration_us = workload.iteration_request_count * 1_000_000 / workload.rate_per_s;
    // The first pass writes every key of the first database and warms the caches; the second is reported.
    let (mut fetched_key_count, mut previous_key_index) = (0, 0);
    for is_warm_up in [true, false] {
        leader.totals = Totals::default();
        fetched_key_count = leader.pipeline.get_metrics().fetched_key_count;
        for iteration in 0..1_000_000 / workload.iteration_request_count {
            let requests = (0..workload.iteration_request_count).map(|offset| {
                let index = iteration * workload.iteration_request_count + offset;
                let key_index = match is_warm_up {
                    true => workload.key_count - index as u32 % workload.key_count,
                    false => random.sample(keys) as u32,
                };
                let id_time_ms = leader.get_now().wall_ms - [1, 15, 40, 75][random.random_range(0..4)];
                let id = RequestId::from_time(id_time_ms, &random.random());
                let key_indexes = [std::mem::replace(&mut previous_key_index, key_index), key_index];
                let bundle = build_bundle(
                    workload.transaction,
                    key_indexes,
                    if is_warm_up { index } else { 1_000_000 + index },
                );
                let mut operation = Operation::new_commit(id, bundle);
                kuroshio_expression::compile_operation(&mut operation).unwrap();
                // The round trip gives the operation the memory layout that a decoded request has.
                let operation = codec::decode_shared(&codec::encode(&operation)).unwrap();
                (get_database(random.sample(databases) as u64 - 1), operation)
            });
            let requests = requests.collect();
            leader.run_iteration(iteration_us, requests);
        }
        leader.wait_for_replies();
    }

    let Totals { event_loop, jobs, applier, store_key_count, entry_bytes, reply_count } = leader.totals;
    assert_eq!(leader.pipeline.get_metrics().rejected_bundle_count, 0, "every bundle must commit");
    let fetched_key_count = leader.pipeline.get_metrics().fetched_key_count - fetched_key_count;
    let [loop_us, job_us, applier_us] =
        [event_loop, jobs, applier].map(|time| time.as_secs_f64() * 1e6 / reply_count as f64);
    let [keys, bytes, fetches] = [store_key_count, entry_bytes, fetched_key_count as usize]
        .map(|count| count as f64 / reply_count as f64);
    println!(
        "{:<28}{loop_us:>9.2}{job_us:>9.2}{applier_us:>12.2}{keys:>12.2}{fetches:>13.2}{bytes:>13.0}",
        workload.name
    );
}

fn main() {
    let hot_key = Workload {
        name: "hot key",
        transaction: Transaction::Add,
        rate_per_s: 500_000,
        iteration_request_count: 250,
        database_count: 1,
        key_count: 1,
        cache_bytes: 1 << 30,
        config: PipelineConfig { parallel_bundle_count: usize::MAX, ..PipelineConfig::default() },
    };
    let purchase = Workload {
        name: "purchase",
        transaction: Transaction::Purchase,
        rate_per_s: 300_000,
        key_count: 1_000_000,
        ..hot_key.clone()
    };
    let large_batches =
        Workload { name: "purchase 1000 serial", iteration_request_count: 1000, ..purchase.clone() };
    let parallel = PipelineConfig::default();
    let build_bids = |name, has_expressions, cache_bytes| Workload {
        name,
        transaction: Transaction::Bid { has_expressions },
        rate_per_s: 100_000,
        key_count: 100_000,
        cache_bytes,
        ..hot_key.clone()
    };
    let workloads = [
        hot_key.clone(),
        Workload {
            name: "hot key, batches of 1",
            rate_per_s: 30_000,
            iteration_request_count: 1,
            ..hot_key.clone()
        },
        purchase.clone(),
        Workload { name: "purchase 250 parallel", config: parallel.clone(), ..purchase.clone() },
        large_batches.clone(),
        Workload { name: "purchase 1000 parallel", config: parallel, ..large_batches },
        Workload { name: "purchase, 128 MiB cache", cache_bytes: 128 << 20, ..purchase.clone() },
        Workload { name: "purchase, no cache", cache_bytes: 0, ..purchase.clone() },
        build_bids("literal bid", false, 1 << 30),
        build_bids("bid", true, 1 << 30),
        build_bids("literal bid, no cache", false, 0),
        build_bids("bid, no cache", true, 0),
        Workload { name: "queue", transaction: Transaction::Queue, rate_per_s: 100_000, ..hot_key.clone() },
        Workload {
            name: "2,000 databases",
            rate_per_s: 10_000,
            iteration_request_count: 4,
            database_count: 2000,
            key_count: 100,
            ..purchase
        },
    ];
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with("--")).unwrap_or_default();
    println!("{:<28}  loop µs  jobs µs  applier µs  store keys  store reads  entry bytes", "per bundle");
    workloads.iter().filter(|workload| filter.is_empty() || workload.name == filter).for_each(run_workload);
}
