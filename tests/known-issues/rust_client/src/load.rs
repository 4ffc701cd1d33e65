//! Records commits and transactions for `load/run-faults.mjs`, and checks that the feed stream has no gap.

use std::cell::RefCell;
use std::env::var;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::future::join_all;
use kuroshio_client::*;
use serde_json::json;
use tokio::time::sleep;

fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn convert_to_text(value: Option<Value>) -> Option<String> {
    let Value::String(text) = value? else { panic!("the account is not a string") };
    Some(String::from_utf8(text.to_vec()).unwrap())
}

pub async fn record_load(config: ClientConfig) {
    let deadline_ms: u64 = var("DEADLINE_MS").unwrap().parse().unwrap();
    let config = ClientConfig {
        total_timeout: Duration::from_secs(2),
        attempt_timeout: Duration::from_millis(150),
        ..config
    };
    let game = Client::connect(config).await.unwrap().get_database("game");
    let (writes, snapshots) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let record_write = |id: &str, kind: &str, status: &str| {
        writes.borrow_mut().push(json!({"id": id, "kind": kind, "status": status, "endMs": read_time_ms()}))
    };
    let worker_count = var("COMMIT_WORKER_COUNT").map_or(16, |text| text.parse().unwrap());
    let commits = join_all((0..worker_count).map(async |worker_index| {
        for amount in
            (worker_index..).step_by(worker_count as usize).take_while(|_| read_time_ms() < deadline_ms)
        {
            let (request_id, start_ms) = (generate_request_id(), read_time_ms());
            let id = request_id.to_string();
            let bundle = BundleBuilder::new().add_to_counter(key!["marker", id.as_str()], 1);
            let bundle = bundle.add_to_counter(key!["echo"], amount).delete_key(key!["echo"]);
            let mut outcome = game.commit_with_id(request_id.clone(), bundle).await;
            assert!(read_time_ms() - start_ms < 3500, "the call exceeded total_timeout");
            if let CommitOutcome::Unknown { .. } = outcome {
                outcome = game.cancel(request_id).await;
            }
            let status = match outcome {
                CommitOutcome::Committed(commit) => {
                    assert_eq!(commit.results[1], MutationResult::Value(Value::Int(amount)));
                    "committed"
                }
                CommitOutcome::NotCommitted(_) => "not_committed",
                CommitOutcome::Unknown { .. } => "unknown",
            };
            record_write(&id, "rust commit", status);
            sleep(Duration::from_millis(30)).await;
        }
    }));
    let transactions = join_all((0..6u32).map(async |worker_index| {
        for round in (worker_index * 17..).take_while(|_| read_time_ms() < deadline_ms) {
            let (id, start_ms, index) = (generate_request_id().to_string(), read_time_ms(), round % 7);
            let keys = [key!["account", index], key!["account", index + 1]];
            let result = game.transact(async |transaction| {
                let first_value = if round % 3 == 0 {
                    let range = KeyRange { start: keys[0].clone(), end: key!["account", index + 2] };
                    let entries = transaction.list_values(range, 2, round % 5 == 0).await?;
                    entries.into_iter().find(|(key, _)| *key == keys[0]).map(|(_, value)| value)
                } else {
                    transaction.get_value(keys[0].clone()).await?
                };
                let second_value = transaction.get_value(keys[1].clone()).await?;
                if round % 2 == 0 {
                    transaction.add_to_counter(key!["marker", id.as_str()], 1);
                    keys.iter().for_each(|key| transaction.set_value(key.clone(), id.as_str()));
                }
                Ok::<_, RequestError>([first_value, second_value].map(convert_to_text))
            });
            match result.await {
                Ok(TransactionOutput { value, commit }) => {
                    let sequence = commit.map(|commit| commit.versionstamp.sequence);
                    let values = json!([[["account", index], value[0]], [["account", index + 1], value[1]]]);
                    let snapshot = json!({"kind": "rust transact", "startMs": start_ms, "values": values, "sequence": sequence});
                    snapshots.borrow_mut().push(snapshot);
                    sequence.inspect(|_| record_write(&id, "rust transact", "committed"));
                }
                Err(TransactionError::Unknown { .. }) => record_write(&id, "rust transact", "unknown"),
                Err(_) => record_write(&id, "rust transact", "not_committed"),
            }
            sleep(Duration::from_millis(50)).await;
        }
    }));
    let follow_feed = async {
        let mut events = game.watch_changes(Some(0), Some(key!["account"]));
        for sequence in 1.. {
            assert_eq!(events.next().await.unwrap().unwrap().versionstamp.sequence, sequence);
        }
    };
    tokio::select! {
        _ = async { tokio::join!(commits, transactions) } => {}
        _ = follow_feed => {}
    }
    let record = json!({"writes": *writes.borrow(), "snapshots": *snapshots.borrow()});
    std::fs::write(var("RECORD_PATH").unwrap(), record.to_string()).unwrap();
}
