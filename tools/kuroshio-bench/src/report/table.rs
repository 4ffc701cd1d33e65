//! The report as text.

use std::fmt;

use comfy_table::{CellAlignment, Table, presets};
use indicatif::DecimalBytes;
use itertools::{Itertools, chain};

use super::latency::UNANSWERED_LATENCY_MS;
use super::{Percentiles, Report, Summary};

fn create_table(header: &[&str], text_column_count: usize) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    table
        .column_iter_mut()
        .skip(text_column_count)
        .for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table
}

fn format_latency(latency_ms: f64) -> String {
    if latency_ms == UNANSWERED_LATENCY_MS { "unknown".to_owned() } else { format!("{latency_ms:.1}") }
}

impl Report {
    /// Returns the label and the figures of each tenant, and of their sum if there are several.
    fn list_rows(&self) -> impl Iterator<Item = (String, &Summary)> {
        let tenants = self.tenants.iter().map(|(name, summary)| (name.escape_debug().to_string(), summary));
        tenants.chain((self.tenants.len() > 1).then(|| ("(all)".to_owned(), &self.total)))
    }

    fn build_throughput_table(&self) -> Table {
        let header = [
            "tenant",
            "offered/s",
            "completed/s",
            "committed/s",
            "not committed",
            "unknown",
            "max commit gap (ms)",
        ];
        let mut table = create_table(&header, 1);
        for (label, summary) in self.list_rows() {
            let rates = [summary.offered_per_s, summary.completed_per_s, summary.committed_per_s];
            let counts = [summary.not_committed_count, summary.unknown_count, summary.max_commit_gap_ms];
            let cells = rates
                .map(|rate| format!("{rate:.0}"))
                .into_iter()
                .chain(counts.map(|count| count.to_string()));
            table.add_row([label].into_iter().chain(cells));
        }
        table
    }

    fn build_latency_table(&self) -> Table {
        type Selector = fn(&Summary) -> &Percentiles;
        let distributions: [(&str, Selector); 4] = [
            ("remote commit - RTT", |summary| &summary.remote_commit_excess_ms),
            ("remote read - RTT", |summary| &summary.remote_read_excess_ms),
            ("local commit", |summary| &summary.local_commit_ms),
            ("local read", |summary| &summary.local_read_ms),
        ];
        let mut table = create_table(&["latency (ms)", "tenant", "count", "p50", "p99", "p99.9", "max"], 2);
        for (mut name, select_percentiles) in distributions {
            for (label, summary) in self.list_rows() {
                let &Percentiles { count, p50, p99, p999, max, .. } = select_percentiles(summary);
                if count > 0 {
                    let cells = [std::mem::take(&mut name).to_owned(), label, count.to_string()];
                    table.add_row(cells.into_iter().chain([p50, p99, p999, max].map(format_latency)));
                }
            }
        }
        table
    }

    /// Has the sums of each tenant and of each home region, and those of their pairs that have unknown outcomes.
    fn build_phase_table(&self) -> Table {
        let header = [
            "from (s)",
            "tenant",
            "home region",
            "unknown",
            "offered/s",
            "completed/s",
            "commit - RTT p50",
            "p99",
            "read - RTT p99",
        ];
        let mut table = create_table(&header, 4);
        for phase in &self.phases {
            let mut start = phase.start_s.to_string();
            for row in phase.rows.iter().filter(|row| {
                row.tenant.is_none() || row.home_region.is_none() || !row.unknown_counts.is_empty()
            }) {
                let names = [&row.tenant, &row.home_region]
                    .map(|name| name.as_deref().unwrap_or("(all)").escape_debug().to_string());
                let causes =
                    row.unknown_counts.iter().map(|(cause, count)| format!("{count} {cause}")).join(", ");
                let rates = [row.offered_per_s, row.completed_per_s].map(|rate| format!("{rate:.0}"));
                let latencies = [row.commit_excess_ms.p50, row.commit_excess_ms.p99, row.read_excess_ms.p99]
                    .map(format_latency);
                table.add_row(chain!([std::mem::take(&mut start)], names, [causes], rates, latencies));
            }
        }
        table
    }

    /// Returns the part that is known before the verification.
    pub fn format_measurements(&self) -> impl fmt::Display {
        fmt::from_fn(|formatter| self.write_measurements(formatter))
    }

    /// Returns the rest.
    pub fn format_findings(&self) -> impl fmt::Display {
        fmt::from_fn(|formatter| self.write_findings(formatter))
    }

    fn write_measurements(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Workload {:?}, run {}, {} s measured\n",
            self.workload, self.run_id, self.duration_s
        )?;
        writeln!(formatter, "{}\n", self.build_throughput_table().trim_fmt())?;
        writeln!(formatter, "{}\n", self.build_latency_table().trim_fmt())?;
        if self.phases.len() > 1 || self.total.unknown_count > 0 {
            writeln!(formatter, "{}\n", self.build_phase_table().trim_fmt())?;
        }
        for (phase, traces) in self.phases.iter().filter_map(|phase| Some((phase, phase.traces.as_ref()?))) {
            let parts = traces
                .slowest_ms
                .iter()
                .sorted_by(|left, right| right.1.total_cmp(left.1))
                .take_while(|(_, part_ms)| **part_ms >= 0.05);
            let parts = parts.map(|(name, part_ms)| format!("{name} {part_ms:.1}")).join(", ");
            writeln!(
                formatter,
                "From {} s, the slowest 1% of {} traced commits, in ms above the RTT: {parts}",
                phase.start_s, traces.count
            )?;
        }
        for (name, span) in self.stages.iter().filter(|(_, span)| span.written_bytes > 0) {
            let duration_s = (span.end_time_ms - span.start_time_ms).max(1) as f64 / 1000.0;
            let [size, rate] =
                [span.written_bytes, (span.written_bytes as f64 / duration_s) as u64].map(DecimalBytes);
            writeln!(formatter, "Stage {name:?}: {size} in {duration_s:.1} s, {rate}/s")?;
        }
        if let Percentiles { count: 1.., p50, p99, .. } = self.remote_feed_excess_ms {
            let [p50, p99] = [p50, p99].map(format_latency);
            writeln!(formatter, "Commit to remote subscriber, above RTT / 2: p50 {p50} ms, p99 {p99} ms")?;
        }
        if let Some(cpu_us) = self.server_cpu_us_per_transaction {
            let core_count: f64 = self.node_cpu_cores.values().sum();
            writeln!(formatter, "Server CPU: {cpu_us:.1} us per transaction, {core_count:.1} cores")?;
        }
        if let Some(cpu_us) = self.client_cpu_us_per_transaction {
            let delay_ms = self.send_delay_ms.p99;
            writeln!(
                formatter,
                "Client CPU: {cpu_us:.1} us per transaction, p99 send delay {delay_ms:.1} ms"
            )?;
        }
        let warnings = [
            ("Transactions shed by the generator", self.shed_count),
            ("Unknown outcomes during the warm-up", self.warmup_unknown_count),
            ("Subscribers that did not catch up", self.lagging_subscriber_count),
            ("Feed requests behind the retention", self.feed_trimmed_count),
        ];
        write_counts(formatter, &warnings)?;
        self.error_counts
            .iter()
            .try_for_each(|(reason, count)| writeln!(formatter, "Requests that ended with {reason}: {count}"))
    }

    fn write_findings(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.is_verified {
            writeln!(formatter, "The verification has not finished")?;
        }
        let notes = [
            (
                "Databases whose final scan covered only the written keys and a random sample",
                self.sampled_database_count,
            ),
            ("Databases whose verification is incomplete", self.incomplete_database_count),
        ];
        write_counts(formatter, &notes)?;
        let Summary { verified_count, violation_count, .. } = self.total;
        writeln!(formatter, "Verified {verified_count} answers: {violation_count} violations")?;
        self.violations.iter().try_for_each(|message| writeln!(formatter, "  {message}"))
    }
}

fn write_counts(formatter: &mut fmt::Formatter<'_>, counts: &[(&str, u64)]) -> fmt::Result {
    let mut positive_counts = counts.iter().filter(|&&(_, count)| count > 0);
    positive_counts.try_for_each(|(description, count)| writeln!(formatter, "{description}: {count}"))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_measurements(formatter)?;
        self.write_findings(formatter)
    }
}
