//! `kuroshio commit` and `erase`: each sends one bundle, and reports its outcome as text and as the exit code.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use kuroshio_client::{
    Bundle, CommitOutcome, CommitReadResult, Database, InvalidRequest, Key, KeyRange, NotCommitted, Outcome,
    RangeRead, RequestError, RequestId, Unknown, UnknownReason, generate_request_id,
};
use kuroshio_json::{CommitReply, CommitRequest, ErrorReply, MaskedJson, parse_json};
use kuroshio_progress::print_notice;
use serde_json::value::RawValue;
use tokio::signal::unix::{SignalKind, signal};

use super::connection::CommonArguments;
use super::output::{escape_text, format_text, print_lines, print_table};
use super::read::parse_key;

const NOT_COMMITTED_EXIT_CODE: u8 = 3;
const UNKNOWN_EXIT_CODE: u8 = 4;
/// The limit of the HTTP API on a request body.
const MAX_INPUT_BYTES: usize = 8 << 20;
/// The fields of an outcome, in the order of their display.
const OUTCOME_FIELDS: [&str; 12] = [
    "status",
    "reason",
    "message",
    "request_id",
    "sequence",
    "versionstamp",
    "mutation_index",
    "failed_checks",
    "results",
    "erased",
    "read",
    "read_error",
];

#[derive(clap::Args)]
pub struct CommitArguments {
    database: String,
    /// The bundle in the JSON form of the HTTP API. Without it, or with `-`, it is read from standard input.
    bundle: Option<String>,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(clap::Args)]
pub struct EraseArguments {
    database: String,
    /// Erases the longer keys that begin with this JSON array, and not the key itself.
    #[arg(value_parser = parse_key, required_unless_present = "start", conflicts_with_all = ["start", "end"])]
    prefix: Option<Key>,
    /// The inclusive lower bound.
    #[arg(long, value_name = "KEY", value_parser = parse_key, requires = "end")]
    start: Option<Key>,
    /// The exclusive upper bound.
    #[arg(long, value_name = "KEY", value_parser = parse_key, requires = "start")]
    end: Option<Key>,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(clap::Args)]
struct RequestArguments {
    /// Pass the same id and bundle again to resolve an unknown outcome [default: the bundle's, or a new UUIDv7]
    #[arg(long, value_name = "ID")]
    request_id: Option<RequestId>,
    /// Commit only in this incarnation of the name. Pass the one that the first run printed when repeating a string id
    #[arg(long, value_name = "NUMBER")]
    incarnation: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

fn read_input(argument: Option<String>) -> Result<Vec<u8>> {
    let mut input = Vec::new();
    if let Some(text) = argument.filter(|text| text != "-") {
        input = text.into();
    } else {
        let mut reader = std::io::stdin().take(MAX_INPUT_BYTES as u64 + 1);
        reader.read_to_end(&mut input).context("cannot read the bundle from standard input")?;
    }
    ensure!(input.len() <= MAX_INPUT_BYTES, "the bundle exceeds the limit of {MAX_INPUT_BYTES} bytes");
    Ok(input)
}

/// Prints `outcome_json`, which is an object, with `request_id` as an additional field.
fn print_outcome(outcome_json: &str, request_id: Option<&RequestId>, is_json: bool) -> Result<()> {
    let masked = MaskedJson::new(outcome_json);
    let masked_fields: BTreeMap<&str, &RawValue> = serde_json::from_str(masked.get_text())?;
    let request_id_json =
        request_id.map(|request_id| serde_json::to_string(&request_id.to_string())).transpose()?;
    let fields = masked_fields.into_iter().map(|(field, value)| (field, masked.get_original(value.get())));
    let fields: BTreeMap<_, _> =
        fields.chain(request_id_json.as_deref().map(|text| ("request_id", text))).collect();
    if is_json {
        let members: Vec<_> = fields.iter().map(|(field, text)| format!("\"{field}\":{text}")).collect();
        return print_lines([format!("{{{}}}", members.join(","))]);
    }
    print_table(OUTCOME_FIELDS.into_iter().filter_map(|field| {
        let text = *fields.get(field)?;
        Some(vec![field.to_owned(), serde_json::from_str(text).unwrap_or_else(|_| text.to_owned())])
    }))
}

fn report_outcome(
    outcome: CommitOutcome,
    read: Option<(Vec<RangeRead>, CommitReadResult)>,
    request_id: Option<&RequestId>,
    is_json: bool,
) -> ExitCode {
    let (ranges, read) = read.unzip();
    let ranges = &ranges.unwrap_or_default();
    let format_reply = |outcome| format_text(&CommitReply { ranges, outcome: &outcome, read: read.as_ref() });
    let (outcome_json, exit_code) = match outcome {
        CommitOutcome::Committed(commit) => (format_reply(Outcome::Committed(commit)), 0),
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection)) => {
            (format_reply(Outcome::NotCommitted(rejection)), NOT_COMMITTED_EXIT_CODE)
        }
        CommitOutcome::NotCommitted(NotCommitted::Invalid(error)) => {
            (format_text(&ErrorReply::Invalid(error)), NOT_COMMITTED_EXIT_CODE)
        }
        CommitOutcome::Unknown { cause, .. } => (format_text(&ErrorReply::Unknown(cause)), UNKNOWN_EXIT_CODE),
    };
    // The exit code reports the outcome even if the output is closed.
    if let Err(error) = print_outcome(&outcome_json, request_id, is_json) {
        print_notice!("error: {error:#}");
    }
    exit_code.into()
}

/// Without `incarnation`, prints the one to which a string id is bound, because a later run cannot know it.
async fn bind_database(
    database: Database,
    incarnation: Option<u64>,
    request_id: &RequestId,
) -> Result<Database, Unknown> {
    let incarnation = match (incarnation, request_id) {
        (Some(incarnation), _) => incarnation,
        (None, RequestId::Timed(_)) => return Ok(database),
        (None, RequestId::Permanent(_)) => {
            let incarnation = database.get_incarnation().await.map_err(RequestError::into_unknown)?;
            print_notice!("incarnation: {incarnation}");
            incarnation
        }
    };
    Ok(database.bind_incarnation(incarnation))
}

pub async fn run_erase(arguments: EraseArguments) -> Result<ExitCode> {
    let EraseArguments { database, prefix, start, end, request: arguments } = arguments;
    let bounds = start.zip(end).map(|(start, end)| KeyRange { start, end });
    let range = bounds.or(prefix.as_ref().map(KeyRange::from_prefix)).expect("clap requires a range");
    let request = CommitRequest { request_id: None, bundle: Bundle::from_erased_range(range), read: None };
    send_request(database, request, arguments).await
}

pub async fn run_commit(arguments: CommitArguments) -> Result<ExitCode> {
    let CommitArguments { database, bundle, request: arguments } = arguments;
    let parse_result: Result<CommitRequest, InvalidRequest> = parse_json(&read_input(bundle)?);
    match parse_result {
        Ok(request) => send_request(database, request, arguments).await,
        // Malformed input says nothing about the bundle, which an earlier run may have committed.
        Err(error) if error.is_inconclusive || !error.is_too_large => Err(error.into()),
        Err(error) => {
            let outcome = CommitOutcome::NotCommitted(NotCommitted::Invalid(error));
            Ok(report_outcome(outcome, None, None, arguments.common.json))
        }
    }
}

async fn send_request(
    database: String,
    request: CommitRequest,
    arguments: RequestArguments,
) -> Result<ExitCode> {
    let RequestArguments { request_id, incarnation, common } = arguments;
    if let (Some(flag_id), Some(bundle_id)) = (&request_id, &request.request_id) {
        ensure!(
            flag_id == bundle_id,
            "--request-id is {flag_id}, but the bundle's request_id is {bundle_id}"
        );
    }
    let request_id = request_id.or(request.request_id).unwrap_or_else(generate_request_id);
    let database = common.connect_client().await?.get_database(database);
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    // The process may be killed at any later point, and only the id can then resolve the outcome.
    let id_line = format!("request_id: {}\n", escape_text(&request_id.to_string()));
    std::io::stderr().write_all(id_line.as_bytes()).context("cannot write request_id to standard error")?;
    let describe_signal = |name: &str| CommitOutcome::Unknown {
        request_id: request_id.clone(),
        cause: Unknown::new(UnknownReason::Timeout, format!("{name} arrived before the reply")),
    };
    let call = async {
        let database = match bind_database(database, incarnation, &request_id).await {
            Ok(database) => database,
            Err(cause) => return (CommitOutcome::Unknown { request_id: request_id.clone(), cause }, None),
        };
        let Some(read) = request.read else {
            return (database.commit_with_id(request_id.clone(), request.bundle).await, None);
        };
        let ranges = read.ranges.clone();
        let (outcome, result) =
            database.commit_and_read_with_id(request_id.clone(), request.bundle, read).await;
        (outcome, Some((ranges, result.map_err(RequestError::into_unknown))))
    };
    let (outcome, read) = tokio::select! {
        results = call => results,
        _ = interrupt.recv() => (describe_signal("SIGINT"), None),
        _ = terminate.recv() => (describe_signal("SIGTERM"), None),
    };
    Ok(report_outcome(outcome, read, Some(&request_id), common.json))
}
