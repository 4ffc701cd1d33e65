//! Prints the `tracing` events of the simulator and of the production code, each with the virtual time and the
//! node on which it occurred.

use std::cell::Cell;
use std::fmt;

use kuroshio_proto::NodeId;
use tracing::{Event, Subscriber};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

/// Longer fields are truncated. They are mostly payloads.
const MAX_FIELD_BYTES: usize = 600;

thread_local! {
    static CURRENT_TIME_US: Cell<u64> = const { Cell::new(0) };
    static CURRENT_NODE: Cell<Option<NodeId>> = const { Cell::new(None) };
}

pub(crate) fn set_current_time(time_us: u64) {
    CURRENT_TIME_US.set(time_us);
}

pub(crate) fn set_current_node(node: Option<NodeId>) {
    CURRENT_NODE.set(node);
}

/// Returns the virtual time and the node of the event that this thread is processing.
pub(crate) fn format_position() -> String {
    let time_us = CURRENT_TIME_US.get();
    let node = CURRENT_NODE.get().map_or_else(|| "-".to_owned(), |node| node.to_string());
    format!("{:3}.{:06} s, node {node:3}", time_us / 1_000_000, time_us % 1_000_000)
}

struct VirtualTimeFormat;

impl<S, N> FormatEvent<S, N> for VirtualTimeFormat
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(&self, context: &FmtContext<S, N>, mut writer: Writer, event: &Event) -> fmt::Result {
        let mut fields = String::new();
        context.format_fields(Writer::new(&mut fields), event)?;
        writeln!(writer, "{}: {}", format_position(), &fields[..fields.floor_char_boundary(MAX_FIELD_BYTES)])
    }
}

/// Prints the events that `filter` selects to the standard output. Only the first call has an effect.
pub fn enable_trace(filter: &str) {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    let _ = subscriber.with_ansi(false).with_test_writer().event_format(VirtualTimeFormat).try_init();
}
