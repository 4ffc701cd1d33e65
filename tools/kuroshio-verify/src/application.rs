//! Generates and records the calls of a JavaScript application: a stock Deno KV client or the TypeScript SDK.
//!
//! A call's times are taken in this process, so they enclose those at which the application called its library.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kuroshio_checker::{ApplicationCall, Exchange, Generator, WriteResult};
use kuroshio_proto::{
    Bounds, Bundle, ChangesRequest, ChangesResponse, Check, CounterOperation, Mutation, Operation,
    ReadRequest, Response, key,
};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::{Value as Json, json};

use crate::client_process::{ClientProcess, Library, Reply};
use crate::json_forms::*;
use crate::recorder::RecordedDatabase;
use crate::run::Run;
use crate::transactions::{Transaction, convert_to_exchanges, generate_transactions};

/// The time after which a stock call is abandoned. These clients have no timeout of their own.
const STOCK_CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after which an SDK call fails the run. It exceeds the timeouts of all requests of a transaction together.
const SDK_CALL_TIMEOUT: Duration = Duration::from_secs(300);
/// A part of the exception with which Deno and `@deno/kv` report a write without an effect.
const NO_EFFECT_MESSAGE: &str = "the write had no effect";

/// One client library on one database.
pub(crate) struct Application<'a> {
    pub(crate) run: &'a Run,
    pub(crate) process: &'a ClientProcess,
    pub(crate) database: &'a RecordedDatabase,
    pub(crate) generator: &'a Mutex<Generator>,
}

impl Application<'_> {
    /// Generates and records one call, whose kind `selector` chooses. The future must not be dropped.
    pub(crate) async fn run_call(&self, selector: u32) -> Result<()> {
        let result = match (self.process.library, selector % 10) {
            (Library::TypeScriptSdk, 0..6) => self.run_sdk_operation().await,
            (Library::TypeScriptSdk, 6..9) => self.run_transactions(selector).await,
            (_, 0..6) => self.run_stock_write().await,
            _ => self.run_read().await,
        };
        result.with_context(|| {
            format!(
                "a call of {} to database {} failed",
                self.process.library.get_name(),
                self.database.get_name()
            )
        })
    }

    /// Records the frames of a watch, or the events of a feed subscription. It returns only with an error.
    pub(crate) async fn follow_stream(&self) -> Result<()> {
        match self.process.library {
            Library::TypeScriptSdk => self.follow_feed().await,
            Library::Deno | Library::DenoKvPackage => self.follow_watch().await,
        }
    }

    fn count_call(&self, label: &'static str) {
        let mut counts = self.run.application_counts.lock();
        *counts.entry(self.process.library.get_name()).or_default().entry(label).or_default() += 1;
    }

    fn record_exchange(&self, start_us: u64, exchange: Exchange) {
        let (client_name, end_us) = (self.process.library.get_name(), self.run.clock.read_elapsed_us());
        let call = ApplicationCall { client_name, start_us, end_us, exchange };
        self.database.lock_history().record_application_call(call);
    }

    /// Returns the start time and the reply. The SDK's script returns each documented error as a result, so an
    /// exception from it is a failure.
    async fn run_command(&self, method: &str, parameters: Json) -> Result<(u64, Reply)> {
        let is_sdk = self.process.library == Library::TypeScriptSdk;
        let timeout = if is_sdk { SDK_CALL_TIMEOUT } else { STOCK_CALL_TIMEOUT };
        let start_us = self.run.clock.read_elapsed_us();
        match self.process.run_command(method, self.database.get_name(), parameters, timeout).await? {
            Err(exception) if is_sdk => Err(anyhow!("{method} ended with {exception}")),
            reply => Ok((start_us, reply)),
        }
    }

    async fn run_stock_write(&self) -> Result<()> {
        let (request_id, bundle) = self.generator.lock().generate_stock_write(self.run.clock.read_unix_ms());
        let parameters = format_stock_write(&bundle).context("a stock client cannot express the write")?;
        let (start_us, reply) = self.run_command("commit", parameters).await?;
        let (result, label) = match reply {
            Ok(reply) if reply["ok"] == true => {
                (WriteResult::Committed(parse_field(&reply, "versionstamp")?), "committed")
            }
            Ok(_) => (WriteResult::CheckFailed, "failed checks"),
            Err(exception) if exception.contains(NO_EFFECT_MESSAGE) => (WriteResult::NoEffect, "rejected"),
            Err(_) => (WriteResult::Unknown, "unknown"),
        };
        self.count_call(label);
        if request_id.is_none() && matches!(result, WriteResult::Committed(_)) {
            self.count_call("committed without an id");
        }
        self.record_exchange(start_us, Exchange::Write { request_id, bundle, result });
        Ok(())
    }

    async fn run_read(&self) -> Result<()> {
        let request = self.generator.lock().generate_simple_read();
        let (method, mut parameters) = match request.ranges.first() {
            Some(read) => (
                "list",
                json!({"range": format_range(&read.range), "limit": read.limit, "reverse": read.reverse}),
            ),
            None => ("read", json!({"keys": convert_to_json(&request.keys)})),
        };
        parameters["consistency"] = json!(request.consistency);
        match self.run_command(method, parameters).await? {
            (start_us, Ok(reply)) if reply["status"] != "unknown" => {
                self.record_exchange(start_us, parse_snapshot(request, &reply, None)?);
                self.count_call("reads");
            }
            _ => self.count_call("unknown"),
        }
        Ok(())
    }

    async fn follow_watch(&self) -> Result<()> {
        let keys = vec![key!["counter", 0], key!["counter", 1], key!["value", 0], key!["total"]];
        let start_us = self.run.clock.read_elapsed_us();
        let mut frames = self.process.send_command(
            "watch",
            self.database.get_name(),
            json!({"keys": convert_to_json(&keys)}),
        );
        let (request, watch_id) =
            (ReadRequest { keys, ..ReadRequest::default() }, self.process.library as u64);
        loop {
            let frame = frames
                .receive_reply()
                .await?
                .map_err(|exception| anyhow!("a watch ended with {exception}"))?;
            self.record_exchange(start_us, parse_snapshot(request.clone(), &frame, Some(watch_id))?);
            self.count_call("watch frames");
        }
    }

    async fn follow_feed(&self) -> Result<()> {
        let (start_us, mut after) = (self.run.clock.read_elapsed_us(), self.database.get_initial_sequence());
        let mut events = self.process.send_command(
            "subscribe",
            self.database.get_name(),
            json!({"after": after.to_string()}),
        );
        loop {
            let event = events
                .receive_reply()
                .await?
                .map_err(|exception| anyhow!("watchChanges ended with {exception}"))?;
            let request = ChangesRequest {
                after: Some(after),
                limit: 1,
                wait_ms: 0,
                prefix: None,
                ..ChangesRequest::default()
            };
            after += 1;
            let page = ChangesResponse::new(after.into(), vec![parse_event(&event)?]);
            self.database
                .record_call(Operation::Changes(request), start_us, Ok(Response::Changes(page)))
                .ok();
            self.count_call("feed events");
        }
    }

    /// Sends an operation of the native workload, through the Rust SDK if the TypeScript SDK cannot express it.
    async fn run_sdk_operation(&self) -> Result<()> {
        let operation = self.generator.lock().generate_operation(self.run.clock.read_unix_ms());
        let result = match format_sdk_command(&operation) {
            None => self.database.run_operation(&self.run.clients[0], operation).await,
            Some((method, parameters)) => {
                let (start_us, reply) = self.run_command(method, parameters).await?;
                let reply = reply.map_err(anyhow::Error::msg)?;
                let (result, label) = match operation {
                    _ if reply["message"].is_string() => (Err(parse_error(&reply)?), "unknown"),
                    Operation::Read(_) => (Ok(Response::Read(parse_read(&reply)?)), "reads"),
                    _ => {
                        let label = if reply["status"] == "committed" { "committed" } else { "rejected" };
                        (Ok(parse_outcome_reply(&operation, &reply)?), label)
                    }
                };
                self.count_call(label);
                self.database.record_call(operation, start_us, result)
            }
        };
        self.generator.lock().observe_result(&result);
        Ok(())
    }

    async fn run_transactions(&self, seed: u32) -> Result<()> {
        let random = &mut SmallRng::seed_from_u64(seed.into());
        let transactions = generate_transactions(&mut self.generator.lock(), random);
        let parameters = Json::from_iter(transactions.iter().map(Transaction::format_parameters));
        let (start_us, reply) = self.run_command("transact", json!({"transactions": parameters})).await?;
        let replies = parse_list(&reply.map_err(anyhow::Error::msg)?, "results", |reply| Ok(reply.clone()))?;
        for (exchange, label) in convert_to_exchanges(transactions, &replies)? {
            self.record_exchange(start_us, exchange);
            label.into_iter().for_each(|label| self.count_call(label));
        }
        Ok(())
    }
}

/// The TypeScript SDK has the mutations of the JSON API, but refuses `clamp` without a bound.
pub(crate) fn is_sdk_mutation(mutation: &Mutation) -> bool {
    const UNBOUNDED_CLAMP: Bounds = Bounds { min: None, max: None, clamp: true };
    !matches!(
        mutation.get_template(),
        Mutation::Counter { operation: CounterOperation::Add(_, UNBOUNDED_CLAMP), .. }
    ) && format_mutation(mutation).is_some()
}

fn format_sdk_command(operation: &Operation) -> Option<(&'static str, Json)> {
    // `BundleBuilder` would send two checks, which is another bundle.
    let has_two_bounds =
        |check: &Check| matches!(check, Check::Counter { at_least: Some(_), at_most: Some(_), .. });
    Some(match operation {
        Operation::Commit { request_id, bundle, .. }
            if !bundle.checks.iter().any(has_two_bounds) && bundle.mutations.iter().all(is_sdk_mutation) =>
        {
            ("commit", format_commit(request_id, bundle, operation.get_read())?)
        }
        Operation::Cancel(request_id) => ("cancel", json!({"request_id": request_id.to_string()})),
        Operation::Lookup(request_id) => ("lookup", json!({"request_id": request_id.to_string()})),
        Operation::Read(request) => ("read", format_read(request)?),
        _ => return None,
    })
}

fn format_stock_write(bundle: &Bundle) -> Option<Json> {
    let format_stock_mutation = |mutation: &Mutation| {
        let Mutation::Counter { key, operation, .. } = mutation else { return format_mutation(mutation) };
        let (name, amount) = match operation {
            CounterOperation::WrappingAdd(amount) => ("sum", amount),
            CounterOperation::UnsignedMin(amount) => ("min", amount),
            CounterOperation::UnsignedMax(amount) => ("max", amount),
            _ => return None,
        };
        Some(json!({"op": name, "key": convert_to_json(key), "amount": amount.to_string()}))
    };
    let checks: Vec<_> = bundle.checks.iter().map(format_check).collect::<Option<_>>()?;
    let mutations: Vec<_> = bundle.mutations.iter().map(format_stock_mutation).collect::<Option<_>>()?;
    Some(json!({"checks": checks, "mutations": mutations}))
}

/// `request` has either keys or one range.
fn parse_snapshot(request: ReadRequest, reply: &Json, watch_id: Option<u64>) -> Result<Exchange> {
    let (entries, ranges) = match request.ranges.is_empty() {
        true => (parse_list(reply, "entries", parse_optional_entry)?, Vec::new()),
        false => (Vec::new(), vec![parse_list(reply, "entries", parse_entry)?]),
    };
    Ok(Exchange::Snapshot { request, entries, ranges, watch_id })
}
