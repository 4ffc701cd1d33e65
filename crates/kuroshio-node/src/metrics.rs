//! The Prometheus metrics (`docs/operating/monitoring.md`). They are read from the components at each scrape. Labels name
//! shards, peers, regions and tables, never databases.

use std::sync::atomic::Ordering::Relaxed;

use kuroshio_gateway::NodeInspector;
use kuroshio_pipeline::PipelineMetrics;
use kuroshio_placement::Task;
use kuroshio_replica::Role;
use kuroshio_storage::Table;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use crate::activity::read_memory_bytes;
use crate::cpu_time::read_cpu_time;
use crate::metrics_latency::register_latency_metrics;
use crate::node::Node;

type Labels = Vec<(&'static str, String)>;

/// Registers each listed metric with one value per element of `$sources`, a slice of labels and sources.
macro_rules! register_metrics {
    ($registry:expr, $sources:expr, |$source:ident| { $($kind:ident $name:literal $help:literal = $value:expr;)* }) => {
        let sources = $sources;
        $($kind($registry, $name, $help, sources.iter().map(|(labels, $source)| (labels.clone(), $value as f64)).collect());)*
    };
}

/// The values of one metric. The library's own counter follows OpenMetrics, in which the name in the `TYPE` line
/// lacks `_total`, and the Prometheus text format requires it.
#[derive(Debug)]
struct Samples(MetricType, Vec<(Labels, f64)>);

impl EncodeMetric for Samples {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        self.1.iter().try_for_each(|(labels, value)| match labels.is_empty() {
            true => encoder.encode_gauge(value),
            false => encoder.encode_family(labels)?.encode_gauge(value),
        })
    }

    fn metric_type(&self) -> MetricType {
        self.0
    }
}

fn add_counter(registry: &mut Registry, name: &str, help: &str, values: Vec<(Labels, f64)>) {
    registry.register(format!("{name}_total"), help, Samples(MetricType::Counter, values));
}

fn add_gauge(registry: &mut Registry, name: &str, help: &str, values: Vec<(Labels, f64)>) {
    registry.register(name, help, Samples(MetricType::Gauge, values));
}

pub(crate) fn render_metrics(node: &Node) -> String {
    let mut root = Registry::default();
    register_metrics!(&mut root, [(Labels::new(), node)], |_node| {
        add_counter "process_cpu_seconds" "User and system CPU time" = read_cpu_time().as_secs_f64();
        add_gauge "process_resident_memory_bytes" "The resident set size" = read_memory_bytes();
    });
    let registry = root.sub_registry_with_prefix("kuroshio");
    register_health_metrics(registry, node);
    register_node_metrics(registry, node);
    register_latency_metrics(registry, node);
    register_shard_metrics(registry, node);
    register_network_metrics(registry, node);
    register_placement_metrics(registry, node);
    register_storage_metrics(registry, node);
    encode_registry(&root)
}

pub(crate) fn render_health_metrics(node: &Node) -> String {
    let mut registry = Registry::with_prefix("kuroshio");
    register_health_metrics(&mut registry, node);
    encode_registry(&registry)
}

fn encode_registry(registry: &Registry) -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry).expect("writing to a String cannot fail");
    text
}

/// A token that the node cannot verify gets these too.
fn register_health_metrics(registry: &mut Registry, node: &Node) {
    register_metrics!(registry, [(Labels::new(), node)], |node| {
        add_gauge "node_is_ready" "Whether /readyz succeeds" = u8::from(node.get_readiness().is_ok());
    });
    let reports = node.core.list_shard_reports().into_iter();
    let reports: Vec<_> =
        reports.map(|(shard, report)| (vec![("shard", shard.to_string())], report)).collect();
    register_metrics!(registry, reports, |report| {
        add_gauge "replica_is_leader" "Whether the replica leads its shard" = u8::from(report.status.role == Role::Leader);
        add_gauge "replica_is_ready" "Whether the replica has caught up" = u8::from(report.status.is_ready);
        add_gauge "replica_awaited_nodes" "Nodes whose answer a restarted replica needs" = report.status.waiting_for.len();
    });
}

fn register_node_metrics(registry: &mut Registry, node: &Node) {
    let version_labels = vec![("version", env!("CARGO_PKG_VERSION").to_owned())];
    add_gauge(registry, "build_info", "Always 1", vec![(version_labels, 1.0)]);
    register_metrics!(registry, [(Labels::new(), node)], |node| {
        add_gauge "node_is_slow" "Whether its CPU or network is slower than those of its region" = u8::from(node.is_slow());
        add_gauge "node_uptime_seconds" "The time since the start" = node.clock.read_now().monotonic_us / 1_000_000;
        add_gauge "node_memory_budget_bytes" "The setting memory_mib" = node.config.memory_mib << 20;
        add_gauge "gateway_reserved_bytes" "Memory of the gateway's requests, results and feed tails" = node.gateway_memory.get_reserved_bytes();
        add_gauge "node_result_bytes" "Memory of the read results that replicas collect or have not sent" = node.budget.get_result_budget().get_reserved_bytes();
        add_gauge "node_bulk_limit_bytes_per_second" "The current limit of snapshots; moves get at least this rate" = node.budget.get_bulk_rate().get_bytes_per_s();
        add_gauge "node_has_reload_failed" "Whether the last SIGHUP failed" = u8::from(node.credentials.has_reload_failed());
    });
    register_metrics!(registry, [(Labels::new(), node.feeds.wait())], |feeds| {
        add_gauge "feed_windows" "Feeds that this node follows" = feeds.count_feeds();
        add_counter "feed_polled_events" "Events that their windows obtained from a shard" = feeds.metrics.polled_event_count.load(Relaxed);
        add_counter "feed_received_events" "Events that they obtained from a relay" = feeds.metrics.received_event_count.load(Relaxed);
        add_counter "feed_pushed_bytes" "The pages that this node sent as a relay" = feeds.metrics.pushed_bytes.load(Relaxed);
        add_counter "feed_relay_failures" "Relays that this node left because they delivered nothing, or delivered late" = feeds.metrics.failed_relay_count.load(Relaxed);
    });
    register_metrics!(registry, [(Labels::new(), node.move_driver.wait().get_metrics())], |moves| {
        add_gauge "move_transfers" "Moves whose data this node now sends" = moves.transfer_count;
        add_counter "move_transferred_bytes" "The data that their targets have acknowledged" = moves.transferred_bytes;
        add_counter "moves_completed" "Moves that this node completed" = moves.completed_count;
        add_counter "moves_aborted" "Moves that this node aborted" = moves.aborted_count;
    });
    register_metrics!(registry, [(Labels::new(), node.checkpoint_driver.wait().get_metrics())], |checkpoints| {
        add_gauge "checkpoints_running" "Frozen buffers that this node now writes to partitions" = checkpoints.running_count;
        add_gauge "checkpoint_buffer_bytes" "Their total size" = checkpoints.frozen_bytes;
        add_gauge "checkpoint_partitions" "The partitions of their databases" = checkpoints.partition_count;
        add_gauge "checkpoint_age_seconds" "The age of their oldest write" = checkpoints.max_age_ms as f64 / 1000.0;
        add_counter "checkpoints_completed" "Buffers that this node has written and dropped" = checkpoints.completed_count;
        add_counter "checkpoint_flushed_bytes" "The records that it has written from buffers" = checkpoints.flushed_bytes;
        add_counter "checkpoint_copied_bytes" "The records that its splits of partitions have copied" = checkpoints.copied_bytes;
    });
    register_metrics!(registry, [(Labels::new(), node.base_fetcher.wait().get_metrics())], |fetches| {
        add_counter "partition_fetches" "Reads of partitions for the databases that this node leads" = fetches.fetch_count;
        add_counter "partition_unavailable_fetches" "Those without an answer" = fetches.unavailable_count;
        add_counter "partition_mismatched_fetches" "Those that found another checkpoint than their snapshot has" = fetches.mismatch_count;
        add_counter "partition_requests" "The requests into which they were batched" = fetches.request_count;
        add_counter "partition_hedged_requests" "Late ones that were also sent to a follower" = fetches.hedge_count;
    });
    let expiries = node.credentials.list_expiries().into_iter();
    let expiries: Vec<_> =
        expiries.map(|(section, time_s)| (vec![("section", section.to_owned())], time_s)).collect();
    register_metrics!(registry, expiries, |time_s| {
        add_gauge "certificate_expiry_timestamp_seconds" "The end of the certificate's validity" = *time_s;
    });
    let jobs = node.activity.get_job_totals().into_iter();
    let jobs: Vec<_> =
        jobs.map(|(kind, totals)| (vec![("kind", format!("{kind:?}").to_lowercase())], totals)).collect();
    register_metrics!(registry, jobs, |totals| {
        add_counter "jobs" "Finished jobs of the thread pool" = totals.0;
        add_counter "job_seconds" "Their total duration" = totals.1.as_secs_f64();
    });
}

fn register_shard_metrics(registry: &mut Registry, node: &Node) {
    let (mut reports, mut deficits) = (Vec::new(), Vec::new());
    for (shard, report) in node.core.list_shard_reports() {
        let labels = vec![("shard", shard.to_string())];
        deficits.push((labels.clone(), node.assess_voters(shard, &report.status)));
        reports.push((labels, report));
    }
    register_metrics!(registry, &deficits, |deficit| {
        add_gauge "replica_lacks_failure_domains" "Whether the leader's voters are in too few zones or regions" = u8::from(deficit.as_ref().is_some_and(|report| !report.is_accepted));
    });
    register_metrics!(registry, &reports, |report| {
        add_gauge "replica_term" "The Raft term" = report.status.term;
        add_gauge "replica_commit_index" "The highest committed log index" = report.status.commit_index;
        add_gauge "replica_applied_index" "The highest applied log index" = report.status.applied_index;
        add_gauge "replica_unapplied_bytes" "Log entries that are not applied" = report.metrics.unapplied_bytes;
        add_gauge "replica_log_bytes" "Retained log entries" = report.metrics.log_bytes;
        add_gauge "replica_lag_entries" "Entries that the leader's slowest member lacks" = report.metrics.replication_lag_entry_count;
        add_gauge "replica_unhealthy_members" "Members that do not answer the leader or lag" = report.status.unhealthy_members.len();
        add_gauge "replica_voters" "Voters of the shard" = report.status.voters.len();
        add_counter "pipeline_discards" "Epochs that ended and dropped their speculative state" = report.metrics.discard_count;
        add_counter "pipeline_discarded_bundles" "Speculated bundles that were dropped" = report.metrics.discarded_bundle_count;
        add_counter "replica_campaigns" "Elections started" = report.metrics.campaign_count;
        add_counter "replica_leaderships" "Elections won" = report.metrics.leadership_count;
        add_counter "replica_slow_transfers" "Transfers of the leadership because this node was slow" = report.metrics.slow_transfer_count;
        add_counter "replica_liveness_probes" "Probes of a leader or follower whose messages had stopped" = report.metrics.liveness_probe_count;
        add_counter "replica_stalls" "Epochs ended by a stalled stage or disk" = report.metrics.stall_count;
        add_counter "replica_shed_requests" "Requests that expired while waiting for the leader" = report.metrics.shed_request_count;
        add_counter "replica_follower_reads" "Reads and feed requests that a follower answered" = report.metrics.follower_read_count;
        add_counter "replica_confirmed_follower_reads" "Reads that a follower answered after a read index" = report.metrics.confirmed_follower_read_count;
        add_counter "replica_redirected_follower_reads" "Reads and feed requests that a follower left to the leader" = report.metrics.redirected_follower_read_count;
        add_counter "replica_read_indexes" "Read indexes that a follower requested" = report.metrics.read_index_count;
        add_counter "replica_sent_messages" "Messages to other replicas" = report.metrics.sent_message_count;
        add_counter "replica_sent_snapshots" "Snapshot transfers started" = report.metrics.sent_snapshot_count;
        add_counter "replica_installed_snapshots" "Snapshots installed" = report.metrics.installed_snapshot_count;
        add_counter "replica_sent_snapshot_bytes" "Chunks sent, as a leader or a follower" = report.metrics.sent_snapshot_bytes;
        add_counter "replica_received_snapshot_bytes" "Chunks received" = report.metrics.received_snapshot_bytes;
    });
    let pipelines: Vec<(Labels, PipelineMetrics)> = reports
        .iter()
        .map(|(labels, report)| (labels.clone(), report.metrics.sum_pipeline_metrics()))
        .collect();
    register_metrics!(registry, &pipelines, |pipeline| {
        add_counter "pipeline_durable_bundles" "Sequence numbers that became durable" = pipeline.durable_bundle_count;
        add_counter "pipeline_rejected_bundles" "Bundles evaluated as not committed" = pipeline.rejected_bundle_count;
        add_counter "pipeline_duplicates" "Requests with a known request id" = pipeline.duplicate_count;
        add_counter "pipeline_refusals" "Requests refused before sequencing" = pipeline.refused_count;
        add_counter "pipeline_id_lookups" "Request ids looked up in the store" = pipeline.id_lookup_count;
        add_counter "pipeline_fetched_keys" "Keys that evaluation read from the store" = pipeline.fetched_key_count;
        add_counter "pipeline_batches" "Evaluated batches" = pipeline.batch_count;
        add_counter "pipeline_parallel_batches" "Batches encoded by concurrent jobs" = pipeline.parallel_batch_count;
        add_counter "pipeline_entries" "Raft entries that the writer packed" = pipeline.entry_count;
        add_counter "pipeline_committed_entries" "Raft entries that reached a quorum" = pipeline.committed_entry_count;
        add_counter "pipeline_replication_seconds" "Their total time from proposal to commit" = pipeline.replication_us as f64 / 1e6;
        add_counter "pipeline_jobs" "Jobs handed to the evaluator pool" = pipeline.job_count;
        add_counter "pipeline_expired_keys" "Keys removed after their deadline" = pipeline.expired_key_count;
        add_gauge "pipeline_speculated_bundles" "Bundles evaluated and not yet durable" = pipeline.speculated_bundle_count;
        add_gauge "pipeline_loaded_databases" "Databases in memory" = pipeline.loaded_database_count;
        add_gauge "pipeline_shortened_feeds" "Databases whose feed max_feed_bytes keeps shorter than its retention" = pipeline.shortened_feed_count;
        add_gauge "pipeline_shortest_feed_seconds" "The lowest effective retention among them, or 0" = pipeline.shortest_feed_retention_ms.unwrap_or(0) as f64 / 1e3;
        add_gauge "pipeline_waiters" "Requests without a reply" = pipeline.waiter_count;
        add_gauge "pipeline_in_flight_bytes" "Memory of admitted, unapplied requests" = pipeline.in_flight_bytes;
        add_gauge "pipeline_cache_bytes" "Memory of cached rows and request ids" = pipeline.cache_bytes;
    });
}

fn register_network_metrics(registry: &mut Registry, node: &Node) {
    register_metrics!(registry, [(Labels::new(), node.core.get_read_replica_metrics())], |replicas| {
        add_gauge "read_replicas" "The read replicas on this node" = replicas.replica_count;
        add_gauge "read_replica_memory_bytes" "The memory of their rows" = replicas.memory_bytes;
        add_counter "read_replica_reads" "Reads that they answered" = replicas.read_count;
        add_counter "read_replica_loaded_copies" "Copies that were loaded completely" = replicas.loaded_copy_count;
        add_counter "read_replica_discarded_copies" "Copies that were invalid or too large" = replicas.discarded_copy_count;
    });
    register_metrics!(registry, [(Labels::new(), node.core.get_router_metrics())], |router| {
        add_counter "router_submitted_requests" "Requests of this node's clients" = router.submitted_count;
        add_counter "router_relayed_requests" "Requests handled as an ingress" = router.relayed_count;
        add_counter "router_detoured_requests" "Requests answered through a detour" = router.detoured_count;
        add_counter "router_offloaded_reads" "Reads that a follower or a read replica of a busy database answered" = router.offloaded_read_count;
        add_counter "router_returned_reads" "Reads that such a server refused or answered late" = router.returned_read_count;
        add_counter "router_probes" "Probes of peers that are slow, silent or their alternatives" = router.probe_count;
        add_counter "router_retransmissions" "Requests sent again" = router.retransmitted_count;
        add_counter "router_hedged_requests" "Requests copied from a late relay to another" = router.hedged_count;
        add_counter "router_refusals" "Requests refused for lack of memory" = router.refused_count;
        add_counter "router_shed_requests" "Requests that got no credit before their deadline" = router.shed_count;
        add_counter "router_queued_requests" "Requests that waited for a credit" = router.queued_count;
        add_counter "router_timeouts" "Requests that reached their deadline" = router.timeout_count;
        add_gauge "router_pending_requests" "Requests without a result" = router.pending_count;
    });
    register_metrics!(registry, [(Labels::new(), &node.core)], |core| {
        add_counter "router_malformed_messages" "Messages that could not be decoded" = core.get_malformed_message_count();
    });
    register_metrics!(registry, [(Labels::new(), node.get_catalog())], |catalog| {
        add_gauge "catalog_sequence" "The sequence number of the node's copy of the catalog" = catalog.get_replicated_sequence().unwrap_or(0);
    });
    let topology = node.get_catalog().get_topology();
    let detours = node.list_detour_reports(&topology);
    let detour_counts = Vec::from_iter(topology.regions.values().map(|region| {
        let detour_count = detours.iter().filter(|detour| detour.region == region.name).count();
        (vec![("home_region", region.name.clone())], detour_count)
    }));
    register_metrics!(registry, &detour_counts, |detour_count| {
        add_gauge "router_detours" "The detours that have returned a result in the last 5 s" = *detour_count;
    });
    let links =
        node.get_transport().list_links().into_iter().filter(|(_, link)| link.is_warm || link.is_connected);
    let links: Vec<_> =
        links.map(|(peer, link)| (vec![("peer", topology.get_node_name(peer))], link)).collect();
    register_metrics!(registry, &links, |link| {
        add_gauge "link_is_connected" "Whether the link is up" = u8::from(link.is_connected);
        add_gauge "link_rtt_seconds" "The smoothed round-trip time between regions" = link.rtt.as_secs_f64();
        add_gauge "link_loss_ratio" "The recent fraction of lost packets" = link.loss_fraction;
        add_gauge "link_is_congested" "Whether messages wait for bandwidth" = u8::from(link.is_congested);
        add_gauge "link_queued_bytes" "Messages in the send queues" = link.queued_bytes;
        add_gauge "link_copies" "The copies that follow each message" = link.copy_count;
        add_counter "link_sent_messages" "Messages sent" = link.sent_message_count;
        add_counter "link_dropped_messages" "Messages dropped from a send queue" = link.dropped_message_count;
        add_counter "link_sent_packets" "UDP packets sent" = link.sent_packet_count;
        add_counter "link_lost_packets" "UDP packets that were not acknowledged" = link.lost_packet_count;
        add_counter "link_sent_bytes" "Bytes sent" = link.sent_bytes;
    });
}

fn register_placement_metrics(registry: &mut Registry, node: &Node) {
    let topology = node.get_catalog().get_topology();
    let (transfers, obstacles) =
        (node.list_transfer_reports(&topology), node.list_obstacle_reports(&topology));
    let tasks = Task::ALL.map(Task::get_name).map(|task| (vec![("task", task.to_owned())], task));
    let iter_obstacles = |task: &'static str| obstacles.iter().filter(move |obstacle| obstacle.task == task);
    register_metrics!(registry, tasks, |task| {
        add_gauge "placement_transfers" "Replicas that are being copied, or wait for that" = transfers.iter().filter(|transfer| transfer.task == *task).count();
        add_gauge "placement_obstacles" "Changes that cannot proceed" = iter_obstacles(task).count();
        add_gauge "placement_missing_bytes" "The most disk space that one of them lacks" = iter_obstacles(task).map(|obstacle| obstacle.missing_bytes).max().unwrap_or(0);
    });
}

fn register_storage_metrics(registry: &mut Registry, node: &Node) {
    register_metrics!(registry, [(Labels::new(), *node.disk.lock())], |disk| {
        add_gauge "disk_free_bytes" "The available space of the data directory's file system" = disk.free_bytes;
        add_gauge "disk_total_bytes" "Its capacity" = disk.total_bytes;
        add_gauge "disk_reserve_bytes" "The free space below which growth is refused" = disk.reserve_bytes;
    });
    register_metrics!(registry, [(Labels::new(), node.log_writer.get_statistics())], |log| {
        add_counter "log_syncs" "Completed fsyncs" = log.sync_count;
        add_counter "log_sync_seconds" "The total duration of fsyncs" = log.sync_time.as_secs_f64();
        add_gauge "log_max_sync_seconds" "The longest fsync of the last one to two minutes" = log.max_sync_time.as_secs_f64();
        add_counter "log_written_bytes" "Bytes made durable" = log.written_bytes;
        add_gauge "log_pending_bytes" "Bytes that wait for an fsync" = log.pending_bytes;
    });
    register_metrics!(registry, [(Labels::new(), node.log_writer.get_reader())], |reader| {
        add_gauge "log_file_bytes" "The size of the log's files" = reader.get_size_bytes();
    });
    register_metrics!(registry, [(Labels::new(), node.store.segmented.get_statistics())], |history| {
        add_gauge "history_segments" "The files of feed and request records" = history.segment_count;
        add_gauge "history_file_bytes" "Their size" = history.file_bytes + history.obsolete_bytes;
        add_gauge "history_live_bytes" "The size of their untrimmed records" = history.get_live_bytes();
        add_gauge "history_memory_bytes" "Memory of the records that are not in a segment yet" = history.memory_bytes;
        add_counter "history_written_bytes" "Bytes written to segments" = history.written_bytes;
        add_counter "history_rewritten_bytes" "The part that was copied from other segments" = history.rewritten_bytes;
    });
    let store =
        node.store.rocksdb.get_statistics().unwrap_or_else(|error| node.stop_on_storage_error(&error));
    register_metrics!(registry, [(Labels::new(), &store)], |store| {
        add_gauge "store_memory_bytes" "Memory of the block cache and memtables" = store.memory_bytes;
        add_gauge "store_pending_compaction_bytes" "Bytes that compaction has yet to rewrite" = store.pending_compaction_bytes;
        add_gauge "store_is_write_stalled" "Whether writes wait for compaction" = u8::from(store.is_write_stalled);
        add_counter "store_passed_tombstones" "Deleted rows that scans have passed" = store.passed_tombstone_count;
        add_counter "store_reclamations" "Compactions that deleted data has caused" = store.reclamation_count;
        add_counter "store_write_seconds" "The total duration of writes" = store.write_time.as_secs_f64();
    });
    let table_labels = Table::ALL.map(|table| vec![("table", format!("{table:?}").to_lowercase())]);
    let table_sizes =
        table_labels.into_iter().zip(store.table_file_bytes.map(|size_bytes| size_bytes as f64));
    add_gauge(registry, "store_file_bytes", "The size of the table's files", table_sizes.collect());
}
