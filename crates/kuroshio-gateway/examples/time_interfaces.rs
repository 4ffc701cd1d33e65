//! Times HTTP/JSON and KV Connect against a running server, and checks every reply. The URL of a database is
//! `NODE_URL/v1/databases/NAME` for HTTP/JSON and `NODE_URL/kv/NAME` for KV Connect, where it may also be the
//! endpoint of another server. The token is in `KUROSHIO_TOKEN`. The database's keys are overwritten.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Parser, Subcommand};
use denokv_proto::datapath as kv;
use futures::future::try_join_all;
use kuroshio_proto::{Key, KeyRange, key};
use prost::Message;
use reqwest::{Client, RequestBuilder};
use serde_json::{Value as Json, json};

#[derive(Parser)]
struct Arguments {
    #[arg(long, env = "KUROSHIO_TOKEN")]
    token: String,
    /// The URL of the database. `purchases` spreads its clients over several, separated by commas.
    urls: String,
    /// Uses HTTP/2, as Deno does, instead of HTTP/1.1.
    #[arg(long)]
    http2: bool,
    /// The time for which each figure is measured.
    #[arg(long, default_value_t = 2.0)]
    duration_s: f64,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// The latency of small and large requests, one at a time.
    Latency,
    /// Purchases per second. With KV Connect, a purchase is a read and a checked write.
    Purchases { client_count: u32 },
    /// The time until an event has reached all subscribers, and the rate at which one catches up (HTTP/JSON).
    Feed { subscriber_count: usize },
}

#[derive(Clone)]
struct Database {
    client: Client,
    url: String,
    token: String,
    duration: Duration,
}

impl Database {
    fn connect(arguments: &Arguments, index: usize) -> Result<Self> {
        let builder = Client::builder().no_proxy();
        let client = if arguments.http2 { builder.http2_prior_knowledge() } else { builder }.build()?;
        let duration = Duration::from_secs_f64(arguments.duration_s);
        let url = arguments.urls.split(',').cycle().nth(index).unwrap_or_default().into();
        Ok(Self { client, url, token: arguments.token.clone(), duration })
    }

    fn is_native(&self) -> bool {
        self.url.contains("/v1/databases/")
    }

    fn request_changes(&self, after: &str) -> RequestBuilder {
        self.client.get(format!("{}/changes?after={after}", self.url)).bearer_auth(&self.token)
    }

    async fn post_body(&self, operation: &str, body: impl Into<reqwest::Body>) -> Result<Bytes> {
        let request = self.client.post(format!("{}/{operation}", self.url)).bearer_auth(&self.token);
        let request = request
            .header("x-denokv-version", "3")
            .header("x-denokv-database-id", uuid::Uuid::nil().to_string());
        Ok(request.body(body).send().await?.error_for_status()?.bytes().await?)
    }

    /// Commits a bundle whose `fields` are JSON text without braces.
    async fn commit_fields(&self, fields: &str) -> Result<()> {
        let reply = self
            .post_body("commit", format!(r#"{{"request_id":"{}",{fields}}}"#, uuid::Uuid::now_v7()))
            .await?;
        ensure!(reply.starts_with(br#"{"status":"committed""#), "the reply is {reply:?}");
        Ok(())
    }

    /// Adds a request id, which a node requires from any program but a stock client.
    async fn write_atomically(&self, encoded_write: Bytes) -> Result<()> {
        let id_key = key!["$request_id", uuid::Uuid::now_v7().to_string()];
        let checks = vec![kv::Check { key: id_key.to_vec(), versionstamp: Vec::new() }];
        // Concatenated messages are merged.
        let encoded_write =
            [&encoded_write[..], &kv::AtomicWrite { checks, ..Default::default() }.encode_to_vec()].concat();
        let output = kv::AtomicWriteOutput::decode(self.post_body("atomic_write", encoded_write).await?)?;
        ensure!(output.status() == kv::AtomicWriteStatus::AwSuccess, "the reply is {output:?}");
        Ok(())
    }

    async fn read_ranges(
        &self,
        ranges: impl IntoIterator<Item = (KeyRange, i32)>,
    ) -> Result<Vec<kv::KvEntry>> {
        let convert_range = |(KeyRange { start, end }, limit)| kv::ReadRange {
            start: start.to_vec(),
            end: end.to_vec(),
            limit,
            reverse: false,
        };
        let read = kv::SnapshotRead { ranges: ranges.into_iter().map(convert_range).collect() };
        let output =
            kv::SnapshotReadOutput::decode(self.post_body("snapshot_read", read.encode_to_vec()).await?)?;
        Ok(output.ranges.into_iter().flat_map(|range| range.values).collect())
    }

    async fn print_latency(&self, label: &str, send_request: impl AsyncFn() -> Result<()>) -> Result<()> {
        send_request().await?;
        let (started_at, mut latencies) = (Instant::now(), Vec::new());
        while started_at.elapsed() < self.duration {
            let sent_at = Instant::now();
            send_request().await?;
            latencies.push(sent_at.elapsed());
        }
        latencies.sort();
        let [p50, p99] =
            [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3);
        println!("{label:<32} p50 {p50:8.2} ms   p99 {p99:8.2} ms   {} samples", latencies.len());
        Ok(())
    }

    /// Times a write of `key_count` keys under `prefix`, which all get `value`.
    async fn time_write(&self, label: &str, prefix: &str, key_count: u32, value: Json) -> Result<()> {
        if self.is_native() {
            let sets =
                (0..key_count).map(|index| json!({"op": "set", "key": [prefix, index], "value": value}));
            let fields = format!(r#""mutations":{}"#, sets.collect::<Json>());
            return self.print_latency(label, async || self.commit_fields(&fields).await).await;
        }
        let sets = (0..key_count).map(|index| build_set(&key![prefix, index], value.to_string().into()));
        let write =
            Bytes::from(kv::AtomicWrite { mutations: sets.collect(), ..Default::default() }.encode_to_vec());
        self.print_latency(label, async || self.write_atomically(write.clone()).await).await
    }

    /// Times a read of `entry_count` keys under `prefix`.
    async fn time_read(&self, label: &str, prefix: &str, entry_count: usize) -> Result<()> {
        let (request, range) = match entry_count {
            1 => (json!({"keys": [[prefix, 0]]}), cover_key(&key![prefix, 0])),
            _ => (
                json!({"ranges": [{"prefix": [prefix], "limit": entry_count}]}),
                KeyRange::from_prefix(&key![prefix]),
            ),
        };
        self.print_latency(label, async || {
            let actual_count = if self.is_native() {
                str::from_utf8(&self.post_body("read", request.to_string()).await?)?
                    .matches("versionstamp")
                    .count()
            } else {
                self.read_ranges([(range.clone(), entry_count as i32)]).await?.len()
            };
            ensure!(
                actual_count == entry_count,
                "the reply has {actual_count} entries, expected {entry_count}"
            );
            Ok(())
        })
        .await
    }

    async fn time_requests(&self) -> Result<()> {
        let build_text = |length| json!({"string": "x".repeat(length)});
        self.time_write("write 1 x 100 B", "small", 1, build_text(100)).await?;
        self.time_read("read 1 x 100 B", "small", 1).await?;
        self.time_write("write 1,000 x 100 B", "list", 1000, build_text(100)).await?;
        self.time_read("list 1,000 x 100 B", "list", 1000).await?;
        self.time_write("write 16 x 64 KB", "large", 16, build_text(64_000)).await?;
        if self.is_native() {
            self.time_write("write 1 x 256 KB", "document", 1, build_text(256_000)).await?;
            self.time_read("read 1 x 256 KB", "document", 1).await?;
        }
        let items: Json = (0..25).map(|index| json!({"id": index, "name": "sword", "weight": 1.5})).collect();
        self.time_write("write 1,000 x 1 KB documents", "documents", 1000, json!({"json": items})).await?;
        self.time_read("list 1,000 x 1 KB documents", "documents", 1000).await
    }

    async fn make_purchase(&self, player: u32) -> Result<()> {
        if self.is_native() {
            let fields = format!(
                r#""checks":[{{"key":["gold",{player}],"at_least":-1e15}}],"mutations":[{{"op":"add","key":["gold",{player}],"amount":-100}},{{"op":"set","key":["item",{player}],"value":{{"string":"sword"}}}}]"#
            );
            return self.commit_fields(&fields).await;
        }
        let gold_key = key!["wallet", player];
        let gold = self.read_ranges([(cover_key(&gold_key), 1)]).await?.pop().unwrap_or_default();
        let balance = gold.value.try_into().map_or(0, i64::from_le_bytes) - 100;
        let write = kv::AtomicWrite {
            checks: vec![kv::Check { key: gold_key.to_vec(), versionstamp: gold.versionstamp }],
            mutations: vec![
                build_set(&gold_key, balance.to_le_bytes().into()),
                build_set(&key!["item", player], "sword".into()),
            ],
            enqueues: Vec::new(),
        };
        self.write_atomically(write.encode_to_vec().into()).await
    }

    async fn time_feed(&self, subscriber_count: usize) -> Result<()> {
        let mut streams = Vec::new();
        for _ in 0..subscriber_count {
            let request = self.request_changes("now").header("accept", "text/event-stream");
            streams.push(request.send().await?.error_for_status()?);
        }
        let (sender, receiver) = tokio::sync::mpsc::unbounded_channel();
        for mut stream in streams {
            let sender = sender.clone();
            tokio::spawn(async move {
                while let Ok(Some(chunk)) = stream.chunk().await {
                    String::from_utf8_lossy(&chunk)
                        .matches("\ndata: {")
                        .try_for_each(|_| sender.send(()))
                        .ok();
                }
            });
        }
        let receiver = tokio::sync::Mutex::new(receiver);
        self.print_latency(&format!("event to {subscriber_count} subscribers"), async || {
            self.make_purchase(0).await?;
            let mut receiver = receiver.lock().await;
            for _ in 0..subscriber_count {
                receiver.recv().await;
            }
            Ok(())
        })
        .await?;

        let last_sequence =
            self.request_changes("now").send().await?.json::<Json>().await?["next_after"].clone();
        let (started_at, last_id) = (Instant::now(), format!("id: {last_sequence}-"));
        let mut stream = self
            .request_changes("0")
            .header("accept", "text/event-stream")
            .send()
            .await?
            .error_for_status()?;
        let mut recent_text = String::new();
        while !recent_text.contains(&last_id) {
            recent_text.drain(..recent_text.len().saturating_sub(last_id.len()));
            recent_text +=
                str::from_utf8(&stream.chunk().await?.ok_or(anyhow::anyhow!("the stream ended"))?)?;
        }
        println!("caught up with {last_sequence} events in {:.3?}", started_at.elapsed());
        Ok(())
    }
}

fn cover_key(key: &Key) -> KeyRange {
    KeyRange { start: key.clone(), end: key.get_successor() }
}

fn build_set(key: &Key, data: Vec<u8>) -> kv::Mutation {
    let value = Some(kv::KvValue { data, encoding: kv::ValueEncoding::VeBytes.into() });
    kv::Mutation {
        key: key.to_vec(),
        value,
        mutation_type: kv::MutationType::MSet.into(),
        ..Default::default()
    }
}

/// Runs `client_count` closed-loop clients, of which 64 share a connection pool.
async fn time_purchases(arguments: &Arguments, client_count: u32) -> Result<()> {
    let pools = (0..client_count.div_ceil(64))
        .map(|index| Database::connect(arguments, index as usize))
        .collect::<Result<Vec<_>>>()?;
    let started_at = Instant::now();
    let clients = (0..client_count).map(|player| {
        let database = pools[player as usize / 64].clone();
        tokio::spawn(async move {
            let mut purchase_count = 0;
            while started_at.elapsed() < database.duration {
                database.make_purchase(player).await?;
                purchase_count += 1;
            }
            Ok(purchase_count)
        })
    });
    let purchase_count = try_join_all(clients).await?.into_iter().sum::<Result<u32>>()?;
    println!("{:.0} purchases/s", f64::from(purchase_count) / started_at.elapsed().as_secs_f64());
    Ok(())
}

#[tokio::main(worker_threads = 12)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.command {
        Command::Latency => Database::connect(&arguments, 0)?.time_requests().await,
        Command::Purchases { client_count } => time_purchases(&arguments, client_count).await,
        Command::Feed { subscriber_count } => {
            Database::connect(&arguments, 0)?.time_feed(subscriber_count).await
        }
    }
}
