//! Runs the schedules that scripts/generate-transact-schedules.py describes. The TypeScript SDK runs the same ones.

use std::sync::Arc;

use futures::future::join_all;
use kuroshio_client::*;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value as Json;

use crate::mock_database::{MockDatabase, get_counter};
use crate::mock_gateway::MockCluster;

const MAX_RUN_COUNT: u32 = 20;
const MAX_LINK_COUNT: u32 = 5000;

/// The name of an operation, and its operands.
type Step = Vec<Json>;

#[derive(Deserialize)]
struct Schedule {
    max_run_count: u32,
    initial: Vec<Step>,
    cached: Vec<Vec<Json>>,
    cached_slot_count: u32,
    stale: Vec<Step>,
    race: Vec<Step>,
    race_index: u32,
    calls: Vec<Vec<Step>>,
    expected: Vec<String>,
}

#[derive(Default)]
struct Server {
    database: MockDatabase,
    /// The number of requests that precede a bundle of the other client, and that bundle.
    race: Option<(u32, Bundle)>,
}

fn parse_key(parts: &[Json]) -> Key {
    key![parts[0].as_str().unwrap(), parts[1].as_u64().unwrap() as u32]
}

fn get_slot_range() -> KeyRange {
    KeyRange::from_prefix(&key!["slot"])
}

fn format_entries(entries: impl IntoIterator<Item = (Key, Value)>) -> String {
    let format_entry = |(key, value): (Key, Value)| match key.decode_parts().unwrap()[..] {
        [_, KeyPart::Number(index)] => format!("{index}={}", parse_counter(Some(value))),
        _ => panic!("the key is {key:?}"),
    };
    Vec::from_iter(entries.into_iter().map(format_entry)).join(",")
}

/// A run that will be discarded can read an invalid document.
fn parse_counter(value: Option<Value>) -> i64 {
    if let Some(Value::Json(_)) = value { -1 } else { get_counter(value) }
}

fn build_bundle(steps: &[Step]) -> Bundle {
    let append_step = |bundle: BundleBuilder, step: &Step| match step[0].as_str().unwrap() {
        "set" => bundle.set_value(parse_key(&step[1..]), step[3].as_i64().unwrap()),
        "delete" => bundle.delete_key(parse_key(&step[1..])),
        "purge_slots" => bundle.purge_range(get_slot_range()),
        operation => panic!("the operation is {operation}"),
    };
    steps.iter().fold(BundleBuilder::new(), append_step).into()
}

async fn execute_steps(transaction: &mut Transaction, steps: &[Step]) -> Result<String, String> {
    let mut reads = Vec::<String>::new();
    for step in steps {
        let get_key = || parse_key(&step[1..]);
        match step[0].as_str().unwrap() {
            operation @ ("get" | "increment") => {
                let value = transaction.get_value(get_key()).await.unwrap();
                reads.push(
                    value.clone().map_or(String::new(), |value| parse_counter(Some(value)).to_string()),
                );
                if operation == "increment" {
                    transaction.set_value(get_key(), parse_counter(value) + 1);
                }
            }
            "list" => {
                let (limit, reverse) = (step[1].as_u64().unwrap() as usize, step[2] == true);
                reads.push(format_entries(
                    transaction.list_values(get_slot_range(), limit, reverse).await.unwrap(),
                ));
            }
            "get_slots" => {
                let keys = Vec::from_iter((0..=1000).map(|index| key!["slot", index]));
                let values = transaction.get_values(&keys).await.unwrap();
                reads.push(format_entries(
                    keys.into_iter().zip(values).filter_map(|(key, value)| Some((key, value?))),
                ));
            }
            "link" => {
                let node = get_counter(transaction.get_value(key!["link", 0]).await.unwrap());
                transaction.set_value(key!["link", node as u32], 3 - node);
            }
            "follow" => {
                let (mut node, mut link_count) = (1, 0);
                while let Some(next) = transaction.get_value(key!["link", node]).await.unwrap() {
                    (node, link_count) = (get_counter(Some(next)) as u32, link_count + 1);
                    if link_count > MAX_LINK_COUNT {
                        return Err("endless loop".into());
                    }
                }
                reads.push(node.to_string());
            }
            "return_if_found" if reads.iter().any(|read| !read.is_empty()) => break,
            "return_if_found" => {}
            "throw" => return Err(format!("thrown:{}", reads.join(";"))),
            "set" => transaction.set_value(get_key(), step[3].as_i64().unwrap()),
            "set_invalid" => {
                let document = format!("{}0{}", "[".repeat(65), "]".repeat(65));
                transaction.set_value(get_key(), Value::Json(document.into()));
            }
            "delete" => transaction.delete_key(get_key()),
            "delete_slots" => transaction.delete_range(get_slot_range()),
            "add" => {
                let bounds = Bounds { min: Some(0), ..Bounds::default() };
                transaction.update_counter(
                    get_key(),
                    CounterOperation::Add(step[3].as_i64().unwrap(), bounds),
                    None,
                );
            }
            operation => panic!("the operation is {operation}"),
        }
    }
    Ok(reads.join(";"))
}

async fn run_call(database: &Database, steps: &[Step]) -> String {
    let (mut run_count, mut has_looped) = (0, false);
    let call = database.transact(async |transaction| {
        run_count += 1;
        execute_steps(transaction, steps).await.inspect_err(|error| has_looped |= error == "endless loop")
    });
    match call.await {
        _ if has_looped => "endless loop".into(),
        _ if run_count > MAX_RUN_COUNT => format!("{run_count} runs"),
        Ok(output) => output.value,
        Err(TransactionError::NotCommitted(NotCommitted::Invalid(_))) => "invalid_request".into(),
        Err(TransactionError::NotCommitted(NotCommitted::Rejected(rejection)))
            if rejection.reason == RejectionReason::OutOfBounds =>
        {
            "out_of_bounds".into()
        }
        Err(error) => error.to_string(),
    }
}

#[tokio::test]
async fn results_of_each_schedule_equal_those_of_a_serial_execution() {
    let (mut cluster, server) = (MockCluster::start(1, None), Arc::<Mutex<Server>>::default());
    let shared_server = server.clone();
    cluster.answer_attempts(move |attempt| {
        let Server { database, race } = &mut *shared_server.lock();
        if let Some((_, bundle)) = race.take_if(|(request_count, _)| *request_count == 0) {
            database.apply_bundle(&bundle);
        }
        race.iter_mut().for_each(|(request_count, _)| *request_count -= 1);
        attempt.send_result(database.apply_operation(&attempt.operation))
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/transact-schedules.jsonl");
    let mut violations = Vec::new();
    for (line_number, line) in (1..).zip(std::fs::read_to_string(path).unwrap().lines()) {
        let schedule: Schedule = serde_json::from_str(line).unwrap();
        let config =
            ClientConfig { max_transaction_run_count: schedule.max_run_count, ..cluster.build_config() };
        let database = Client::connect(config).await.unwrap().get_database("game");
        *server.lock() = Server::default();
        server.lock().database.apply_bundle(&build_bundle(&schedule.initial));
        let slot_keys = (0..schedule.cached_slot_count).map(|index| key!["slot", index]);
        for keys in
            Vec::from_iter(schedule.cached.iter().map(|parts| parse_key(parts)).chain(slot_keys)).chunks(1000)
        {
            database.read(ReadRequest { keys: keys.to_vec(), ..ReadRequest::default() }).await.unwrap();
        }
        server.lock().database.apply_bundle(&build_bundle(&schedule.stale));
        server.lock().race = Some((schedule.race_index, build_bundle(&schedule.race)));
        let mut results = join_all(schedule.calls.iter().map(|steps| run_call(&database, steps))).await;
        let Server { database, race } = &mut *server.lock();
        race.take().inspect(|(_, bundle)| drop(database.apply_bundle(bundle)));
        let entries = database.list_entries(&KeyRange::from_prefix(&key![]));
        results.push(format_entries(entries.into_iter().map(|entry| (entry.key, entry.value))));
        if !schedule.expected.contains(&results.join("|")) {
            violations.push(format!("line {line_number} has the result {}", results.join("|")));
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}
