//! `kuroshio get`, `list` and `watch`.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kuroshio_backup::FAILOVER_DELAY;
use kuroshio_client::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_client::{
    Change, ChangesRequest, Consistency, Entry, FeedEvent, FeedFilter, FeedPosition, Key, KeyRange,
    RangeRead, ReadRequest, RequestError, UnknownReason,
};
use kuroshio_json::parse_json;
use kuroshio_progress::print_notice;

use super::connection::CommonArguments;
use super::output::{format_text, format_time, print_lines, print_table};

pub(super) const ABSENT_EXIT_CODE: u8 = 5;
const PAGE_LENGTH: u64 = 1000;
const WATCH_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The event limit of a poll starts at 1, and grows by this factor, so that a page crosses a slow link within the timeout.
const PAGE_GROWTH_FACTOR: u32 = 4;

#[derive(clap::Args)]
pub struct GetArguments {
    database: String,
    /// Keys as JSON arrays, such as '["gold", 42]'.
    #[arg(value_name = "KEY", required = true, value_parser = parse_key)]
    keys: Vec<Key>,
    /// Let any replica answer, from a state that can be older.
    #[arg(long)]
    eventual: bool,
    /// Accept no state before this sequence number.
    #[arg(long, value_name = "NUMBER", requires = "eventual")]
    min_sequence: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct ListArguments {
    database: String,
    /// Lists the longer keys that begin with this JSON array.
    #[arg(default_value = "[]", value_parser = parse_key)]
    prefix: Key,
    /// The inclusive lower bound.
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    start: Option<Key>,
    /// The exclusive upper bound.
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    end: Option<Key>,
    /// The most entries to print [default: all]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// List in descending order.
    #[arg(long)]
    reverse: bool,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(clap::Args)]
pub struct WatchArguments {
    database: String,
    /// Omits the changes of keys that do not extend this JSON array.
    #[arg(value_parser = parse_key)]
    prefix: Option<Key>,
    /// Selects the changes of exactly this key, besides those under the prefix. It may be repeated.
    #[arg(long = "key", value_name = "KEY", value_parser = parse_key)]
    keys: Vec<Key>,
    /// Omits the events that have no selected change.
    #[arg(long)]
    omit_empty: bool,
    /// Start after this position or sequence number [default: the latest]
    #[arg(long, value_name = "POSITION")]
    after: Option<FeedPosition>,
    /// End after this many events, including those without changes unless they are omitted.
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    #[command(flatten)]
    common: CommonArguments,
}

pub(super) fn parse_key(text: &str) -> Result<Key, String> {
    parse_json(text.as_bytes()).map_err(|error| format!(r#"{error}; a key is written as '["gold", 42]'"#))
}

fn build_heading_row() -> Vec<String> {
    ["KEY", "VERSIONSTAMP", "EXPIRES", "VALUE"].map(String::from).into()
}

fn build_entry_row(key: &Key, entry: Option<&Entry>) -> Vec<String> {
    let Some(entry) = entry else { return vec![format_text(key), "-".into(), "-".into(), "absent".into()] };
    let expiry = entry.expires_at_ms.map_or("-".into(), format_time);
    vec![format_text(key), entry.versionstamp.to_string(), expiry, format_text(&entry.value)]
}

pub async fn run_get(arguments: GetArguments) -> Result<ExitCode> {
    let GetArguments { database, keys, eventual, min_sequence, common } = arguments;
    let consistency = if eventual { Consistency::Eventual } else { Consistency::Strong };
    let request = ReadRequest { keys: keys.clone(), consistency, min_sequence, ..ReadRequest::default() };
    let entries = common.connect_client().await?.get_database(database).read(request).await?.entries;
    if common.json {
        print_lines(entries.iter().map(format_text))?;
    } else {
        let rows = keys.iter().zip(&entries).map(|(key, entry)| build_entry_row(key, entry.as_ref()));
        print_table([build_heading_row()].into_iter().chain(rows))?;
    }
    Ok(if entries.contains(&None) { ABSENT_EXIT_CODE.into() } else { ExitCode::SUCCESS })
}

pub async fn run_list(arguments: ListArguments) -> Result<()> {
    let ListArguments { database, prefix, start, end, limit, reverse, common } = arguments;
    let database = common.connect_client().await?.get_database(database);
    let prefix_range = KeyRange::from_prefix(&prefix);
    let mut remainder = Some(KeyRange {
        start: start.into_iter().fold(prefix_range.start, Ord::max),
        end: end.into_iter().fold(prefix_range.end, Ord::min),
    });
    let (mut remaining_count, mut heading_row) = (limit.unwrap_or(u64::MAX), Some(build_heading_row()));
    while let Some(range) = remainder.filter(|_| remaining_count > 0) {
        let limit = remaining_count.min(PAGE_LENGTH) as u32;
        let ranges = vec![RangeRead { range, limit, reverse, count_only: false }];
        let page = database.read(ReadRequest { ranges, ..ReadRequest::default() }).await?.ranges.remove(0);
        if common.json {
            print_lines(page.entries.iter().map(format_text))?;
        } else {
            let rows = page.entries.iter().map(|entry| build_entry_row(&entry.key, Some(entry)));
            print_table(heading_row.take().into_iter().chain(rows))?;
        }
        remaining_count -= u64::from(page.count);
        remainder = page.remainder;
    }
    Ok(())
}

fn format_change(event: &FeedEvent, change: &Change) -> String {
    let value = change.value.as_ref().map_or("removed".into(), format_text);
    let (sequence, time) = (event.versionstamp.sequence, format_time(event.time_ms));
    format!("{sequence}  {time}  {}  {value}", format_text(&change.key))
}

/// Returns the JSON form of `event`, with its position as a further field.
fn format_event(event: &FeedEvent) -> String {
    let mut text = format_text(event);
    text.insert_str(text.len() - 1, &format!(r#","position":"{}""#, event.get_position()));
    text
}

/// Returns the event limit that follows a poll with `limit`, which has passed `event_count` events in `duration`.
fn adjust_page_limit(limit: u32, event_count: u64, duration: Duration) -> u32 {
    let can_grow = event_count >= limit.into() && duration < FAILOVER_DELAY;
    if can_grow { (limit * PAGE_GROWTH_FACTOR).min(MAX_FEED_EVENT_COUNT) } else { limit }
}

pub async fn run_watch(
    WatchArguments { database, prefix, keys, omit_empty, after, limit, common }: WatchArguments,
) -> Result<()> {
    let connection = common.connect_with_failover(&database).await?;
    let wait_ms = FAILOVER_DELAY.as_millis() as u32 / 2;
    let filter = if keys.is_empty() {
        FeedFilter::for_all_keys(omit_empty)
    } else {
        FeedFilter::new(keys, Vec::new(), omit_empty)
    };
    let request = ChangesRequest { limit: 1, wait_ms, prefix, filter, ..ChangesRequest::default() };
    let mut request = after.into_iter().fold(request, ChangesRequest::with_position);
    let mut remaining_count = limit.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let start_time = Instant::now();
        let page = match connection.get_changes(&request).await {
            Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => {
                bail!("the feed is trimmed: {cause}")
            }
            Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                if cause.reason == UnknownReason::Timeout {
                    print_notice!("retrying: {cause}");
                    request.limit = 1;
                }
                tokio::time::sleep(WATCH_RETRY_DELAY).await;
                continue;
            }
            result => result?,
        };
        let event_count = page.position.sequence.saturating_sub(request.after.unwrap_or(u64::MAX));
        request.limit = adjust_page_limit(request.limit, event_count, start_time.elapsed());
        for event in page.events.iter().take(remaining_count) {
            if common.json {
                print_lines([format_event(event)])?;
            } else {
                print_lines(event.changes.iter().map(|change| format_change(event, change)))?;
            }
            remaining_count -= 1;
        }
        request = request.with_position(page.position);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_limit_grows_only_with_a_backlog_and_within_the_speed_of_the_link() {
        let compute_limit = |max_event_count: u32, event_duration: Duration| {
            (0..100).fold(1, |limit: u32, _| {
                let event_count = limit.min(max_event_count);
                adjust_page_limit(limit, event_count.into(), event_duration * event_count)
            })
        };
        assert_eq!(compute_limit(u32::MAX, Duration::from_micros(1)), MAX_FEED_EVENT_COUNT);
        assert_eq!(compute_limit(u32::MAX, Duration::from_millis(250)), 16);
        assert_eq!(compute_limit(1, Duration::ZERO), 4);
    }
}
