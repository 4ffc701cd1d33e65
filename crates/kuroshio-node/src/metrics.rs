//! The Prometheus metrics. They are read from the components at each scrape, so they cost nothing on the commit
//! path. Labels name shards, peers and tables, never databases.

use kuroshio_pipeline::PipelineMetrics;
use kuroshio_replica::Role;
use kuroshio_storage::Table;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use rustix::time::{ClockId, clock_gettime};
use std::sync::atomic::AtomicU64;

use crate::node::Node;

type Labels = Vec<(&'static str, String)>;

/// Registers each listed metric with one value per element of `$sources`, a slice of labels and sources.
macro_rules! register_metrics {
    ($registry:expr, $sources:expr, |$source:ident| { $($kind:ident $name:literal $help:literal = $value:expr;)* }) => {
        let sources = $sources;
        $($kind($registry, $name, $help, sources.iter().map(|(labels, $source)| (labels, $value as f64)));)*
    };
}

fn add_counter<'a>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    values: impl Iterator<Item = (&'a Labels, f64)>,
) {
    let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
    for (labels, value) in values {
        family.get_or_create(labels).inc_by(value);
    }
    registry.register(name, help, family);
}

fn add_gauge<'a>(
    registry: &mut Registry,
    name: &str,
    help: &str,
    values: impl Iterator<Item = (&'a Labels, f64)>,
) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    for (labels, value) in values {
        family.get_or_create(labels).set(value);
    }
    registry.register(name, help, family);
}

pub(crate) fn render_metrics(node: &Node) -> String {
    let mut root = Registry::default();
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    let cpu_seconds = Counter::<f64, AtomicU64>::default();
    cpu_seconds.inc_by(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
    root.register("process_cpu_seconds", "User and system CPU time", cpu_seconds);
    let registry = root.sub_registry_with_prefix("kuroshio");
    register_shard_metrics(registry, node);
    register_network_metrics(registry, node);
    register_storage_metrics(registry, node);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &root).expect("writing to a String cannot fail");
    text.replace("{} ", " ")
}

fn register_shard_metrics(registry: &mut Registry, node: &Node) {
    let reports: Vec<_> = node
        .list_shard_reports()
        .into_iter()
        .map(|(shard, report)| (vec![("shard", shard.to_string())], report))
        .collect();
    register_metrics!(registry, &reports, |report| {
        add_gauge "replica_is_leader" "Whether the replica leads its shard" = u8::from(report.status.role == Role::Leader);
        add_gauge "replica_is_ready" "Whether the replica has caught up" = u8::from(report.status.is_ready);
        add_gauge "replica_term" "The Raft term" = report.status.term;
        add_gauge "replica_commit_index" "The highest committed log index" = report.status.commit_index;
        add_gauge "replica_applied_index" "The highest applied log index" = report.status.applied_index;
        add_gauge "replica_unapplied_bytes" "Log entries that are not applied" = report.metrics.unapplied_bytes;
        add_counter "replica_campaigns" "Elections started" = report.metrics.campaign_count;
        add_counter "replica_leaderships" "Elections won" = report.metrics.leadership_count;
        add_counter "replica_stalls" "Epochs ended by a stalled stage or disk" = report.metrics.stall_count;
        add_counter "replica_sent_messages" "Messages to other replicas" = report.metrics.sent_message_count;
        add_counter "replica_sent_snapshots" "Snapshot transfers started" = report.metrics.sent_snapshot_count;
        add_counter "replica_installed_snapshots" "Snapshots installed" = report.metrics.installed_snapshot_count;
    });
    let pipelines: Vec<(Labels, PipelineMetrics)> = reports
        .iter()
        .map(|(labels, report)| (labels.clone(), report.metrics.pipeline.unwrap_or_default()))
        .collect();
    register_metrics!(registry, &pipelines, |pipeline| {
        add_counter "pipeline_durable_bundles" "Sequence numbers that became durable" = pipeline.durable_bundle_count;
        add_counter "pipeline_rejected_bundles" "Bundles evaluated as not committed" = pipeline.rejected_bundle_count;
        add_counter "pipeline_duplicates" "Requests with a known request id" = pipeline.duplicate_count;
        add_counter "pipeline_refusals" "Requests refused before sequencing" = pipeline.refused_count;
        add_counter "pipeline_id_lookups" "Request ids looked up in the store" = pipeline.id_lookup_count;
        add_counter "pipeline_fetched_keys" "Keys that evaluation read from the store" = pipeline.fetched_key_count;
        add_counter "pipeline_batches" "Evaluated batches" = pipeline.batch_count;
        add_counter "pipeline_entries" "Raft entries that the writer packed" = pipeline.entry_count;
        add_counter "pipeline_jobs" "Jobs handed to the evaluator pool" = pipeline.job_count;
        add_counter "pipeline_expired_keys" "Keys removed after their deadline" = pipeline.expired_key_count;
        add_gauge "pipeline_speculated_bundles" "Bundles evaluated and not yet durable" = pipeline.speculated_bundle_count;
        add_gauge "pipeline_waiters" "Requests without a reply" = pipeline.waiter_count;
        add_gauge "pipeline_in_flight_bytes" "Memory of admitted, unapplied requests" = pipeline.in_flight_bytes;
        add_gauge "pipeline_cache_bytes" "Memory of cached rows and request ids" = pipeline.cache_bytes;
    });
}

fn register_network_metrics(registry: &mut Registry, node: &Node) {
    register_metrics!(registry, [(Labels::new(), node.router_state.lock().router.get_metrics())], |router| {
        add_counter "router_submitted_requests" "Requests of this node's clients" = router.submitted_count;
        add_counter "router_relayed_requests" "Requests handled as an ingress" = router.relayed_count;
        add_counter "router_retransmissions" "Requests sent again" = router.retransmitted_count;
        add_counter "router_refusals" "Requests refused for memory or congestion" = router.refused_count;
        add_counter "router_timeouts" "Requests that reached their deadline" = router.timeout_count;
        add_counter "router_malformed_messages" "Messages that could not be decoded" = router.malformed_count;
        add_gauge "router_pending_requests" "Requests without a result" = router.pending_count;
    });
    let topology = node.get_catalog().get_topology();
    let links = node.get_transport().list_links().into_iter().filter(|(_, link)| link.connection_count > 0);
    let links: Vec<_> =
        links.map(|(peer, link)| (vec![("peer", topology.get_node_name(peer))], link)).collect();
    register_metrics!(registry, &links, |link| {
        add_gauge "link_is_connected" "Whether the link is up" = u8::from(link.is_connected);
        add_gauge "link_rtt_seconds" "The smoothed round-trip time between regions" = link.rtt.as_secs_f64();
        add_gauge "link_loss_ratio" "The recent fraction of lost packets" = link.loss_fraction;
        add_gauge "link_copies" "The copies that follow each message" = link.copy_count;
        add_counter "link_sent_messages" "Messages sent" = link.sent_message_count;
        add_counter "link_dropped_messages" "Messages dropped from a send queue" = link.dropped_message_count;
        add_counter "link_sent_packets" "UDP packets sent" = link.sent_packet_count;
        add_counter "link_sent_bytes" "Bytes sent" = link.sent_bytes;
    });
}

fn register_storage_metrics(registry: &mut Registry, node: &Node) {
    register_metrics!(registry, [(Labels::new(), node.log_writer.get_statistics())], |log| {
        add_counter "log_syncs" "Completed fsyncs" = log.sync_count;
        add_counter "log_sync_seconds" "The total duration of fsyncs" = log.sync_time.as_secs_f64();
        add_counter "log_written_bytes" "Bytes made durable" = log.written_bytes;
        add_gauge "log_pending_bytes" "Bytes that wait for an fsync" = log.pending_bytes;
    });
    let store = node.store.get_statistics().unwrap_or_else(|error| node.stop_on_storage_error(&error));
    register_metrics!(registry, [(Labels::new(), &store)], |store| {
        add_gauge "store_memory_bytes" "Memory of the block cache and memtables" = store.memory_bytes;
        add_gauge "store_pending_compaction_bytes" "Bytes that compaction has yet to rewrite" = store.pending_compaction_bytes;
        add_gauge "store_is_write_stalled" "Whether writes wait for compaction" = u8::from(store.is_write_stalled);
        add_counter "store_write_seconds" "The total duration of writes" = store.write_time.as_secs_f64();
    });
    let table_labels = Table::ALL.map(|table| vec![("table", format!("{table:?}").to_lowercase())]);
    let table_sizes = table_labels.iter().zip(store.table_file_bytes.map(|size_bytes| size_bytes as f64));
    add_gauge(registry, "store_file_bytes", "The size of the table's files", table_sizes);
}
