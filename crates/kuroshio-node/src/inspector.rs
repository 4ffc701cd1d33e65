//! The node's report on its own health, for `/readyz` and `/v1/node/status`.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use itertools::Itertools;
use kuroshio_catalog::{DeficitReport, Topology, get_control_shard};
use kuroshio_core::SampleStatus;
use kuroshio_gateway::NodeInspector;
use kuroshio_pipeline::{MAX_TIME_LEAD_MS, UnconfirmedAccess};
use kuroshio_placement::list_watermark_regions;
use kuroshio_proto::{NodeId, Now, ShardId};
use kuroshio_replica::{MissingEvidence, ReplicaStatus, Role};

use crate::activity::{ActivityWindow, read_memory_bytes};
use crate::forced_recovery::INSPECTION_MESSAGE;
use crate::node::Node;
use crate::status::{DatabaseReport, DetourReport, LatencyReport, LinkReport, NodeStatus, ReplicaReport};

/// Above the 20 ms at which the SDKs avoid a gateway.
const HOT_LEADER_PENALTY_MS: u32 = 40;
/// Higher, because the SDKs avoid only the slowest third of the gateways.
const SLOW_NODE_PENALTY_MS: u32 = 100;
/// A node polls its source of the catalog several times within this time.
const ISOLATION_TIMEOUT_S: u64 = 10;
/// The missing databases that a warning names. The log names all.
const MAX_NAMED_DATABASE_COUNT: usize = 10;
const BUSIEST_DATABASE_COUNT: usize = 10;

impl ReplicaReport {
    fn new(
        topology: &Topology,
        shard: ShardId,
        status: &ReplicaStatus,
        domain_deficit: Option<DeficitReport>,
    ) -> Self {
        let list_names = |nodes: &[NodeId]| nodes.iter().map(|&node| topology.get_node_name(node)).collect();
        Self {
            shard: shard.to_string(),
            role: format!("{:?}", status.role).to_lowercase(),
            term: status.term,
            leader: status.leader.map(|node| topology.get_node_name(node)),
            voters: list_names(&status.voters),
            learners: list_names(&Vec::from_iter(
                status.members.iter().copied().filter(|node| !status.voters.contains(node)),
            )),
            is_ready: status.is_ready,
            awaits_other_regions: false,
            waiting_for: list_names(&status.waiting_for),
            lacks_commits: status.lacks_commits,
            missing_evidence: status.missing_evidence,
            lacks_remote_watermark: status.lacks_remote_watermark
                && list_watermark_regions(topology, shard).iter().any(|&region| region != shard.get_region()),
            lacks_snapshot_space: status.lacks_snapshot_space,
            retains_overridden_data: status.retains_overridden_data,
            awaits_deletion: status.awaits_deletion,
            lacks_vote: status.lacks_vote,
            awaits_route_confirmation: status.unconfirmed_access == Some(UnconfirmedAccess::Refused),
            serves_unconfirmed_reads: status.unconfirmed_access == Some(UnconfirmedAccess::ReadOnly),
            lacks_second_voter: status.lacks_second_voter,
            unhealthy_members: list_names(&status.unhealthy_members),
            domain_deficit,
            last_entry: (status.last_term, status.last_index),
            commit_index: status.commit_index,
            applied_index: status.applied_index,
            size_bytes: 0,
        }
    }

    fn describe_loss(&self) -> Option<String> {
        (self.lacks_commits && self.role == "leader").then(|| {
            format!(
                "shard {} has resumed from old disks, and its remote watermark shows that it has lost acknowledged \
                 commits; accept that with `kuroshio force-recovery --accept-data-loss`",
                self.shard
            )
        })
    }

    fn describe_unconfirmed_routes(&self) -> Option<String> {
        let consequence = match self {
            Self { serves_unconfirmed_reads: true, .. } => {
                "they serve reads, which are outdated for one that has moved"
            }
            Self { awaits_route_confirmation: true, .. } => "they refuse requests",
            _ => return None,
        };
        Some(format!(
            "shard {} has lost commits, and the catalog has not confirmed that its databases are still on it; {consequence}",
            self.shard
        ))
    }

    /// Returns whether the replica has a problem, and only waits for other regions.
    fn has_remote_problem(&self) -> bool {
        self.awaits_other_regions && self.describe_problem().is_some()
    }

    fn describe_problem(&self) -> Option<String> {
        let Self { shard, role, .. } = self;
        let suffix = if self.lacks_commits { ", and this node's disk lacks commits of it" } else { "" };
        match &self.leader {
            _ if self.is_ready || self.awaits_deletion => None,
            None if self.retains_overridden_data => Some(format!(
                "shard {shard} has no leader (local role: {role}), and this node keeps its data from before an override, which \
                 may have commits that the shard lacks; if that lasts, save or erase this node's disk"
            )),
            _ if self.lacks_snapshot_space => Some(format!(
                "shard {shard} is {role}, and this node's disk lacks the space for its snapshot; free space, enlarge the \
                 disk or add a node"
            )),
            _ if self.missing_evidence == Some(MissingEvidence::Confirmation) => Some(format!(
                "shard {shard} is {role}, and the other of its 2 voters has lost its replica; if this node runs on the disk \
                 that it last used, run `kuroshio force-recovery --confirm-current-disks`"
            )),
            _ if self.missing_evidence == Some(MissingEvidence::RemoteWatermark) => Some(format!(
                "shard {shard} is {role} and waits for its remote watermark from a control shard{suffix}"
            )),
            _ if !self.waiting_for.is_empty() => {
                Some(format!("shard {shard} is {role} and waits for {}{suffix}", self.waiting_for.join(", ")))
            }
            None => Some(format!("shard {shard} has no leader (local role: {role}){suffix}")),
            Some(leader) => {
                Some(format!("shard {shard} has not caught up with {leader} (local role: {role})"))
            }
        }
    }
}

fn list_latency_reports(topology: &Topology, window: &ActivityWindow) -> Vec<LatencyReport> {
    let reports = window.latencies.iter().map(|(&region, histogram)| {
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| {
            histogram.median_equivalent(histogram.value_at_quantile(quantile)) as f64 / 1000.0
        });
        let commits_per_s = window.compute_commit_rate(SampleStatus::Committed, Some(region));
        LatencyReport { region: topology.get_region_name(region), commits_per_s, p50_ms, p99_ms }
    });
    reports.collect()
}

impl Node {
    pub(crate) fn collect_status(&self) -> NodeStatus {
        let topology = self.get_catalog().get_topology();
        let ((mut replicas, problems), window) =
            (self.inspect_replicas(&topology), self.activity.get_recent_window());
        // The readiness does without the sizes, which take time to estimate.
        for shard in self.core.list_shard_reports().into_keys() {
            if let Some(replica) = replicas.iter_mut().find(|replica| replica.shard == shard.to_string()) {
                replica.size_bytes = self.store.estimate_shard_bytes(shard);
            }
        }
        let disk = *self.disk.lock();
        let now = self.clock.read_now();
        let mut warnings = self.credentials.list_warnings(now.get_later_time_ms());
        warnings.extend(self.clock.describe_disagreement());
        warnings.extend(self.describe_watermark_error());
        warnings.extend(replicas.iter().filter_map(ReplicaReport::describe_loss));
        warnings.extend(replicas.iter().filter_map(ReplicaReport::describe_unconfirmed_routes));
        warnings.extend(self.describe_missing_databases());
        warnings.extend(self.describe_diverged_databases());
        warnings.extend(self.describe_unlisted_databases());
        warnings.extend(self.describe_stalled_checkpoints());
        warnings.extend(self.describe_time_leads());
        if disk.is_full() {
            warnings.push(format!(
                "the disk has {} MiB free, expected at least {} MiB; its shards refuse writes that grow a database",
                disk.free_bytes >> 20,
                disk.reserve_bytes >> 20
            ));
        }
        NodeStatus {
            name: self.config.name.clone(),
            id: self.id.to_string(),
            zone: topology.nodes.get(&self.id).map(|node| node.spec.zone.clone()).unwrap_or_default(),
            version: env!("CARGO_PKG_VERSION").into(),
            protocol_version: self.config.get_protocol_version(),
            min_protocol_version: self.directory.get_version_record().unwrap_or_default().required,
            cluster_version: topology.cluster_version.active,
            is_serving: self.is_serving(&replicas, &problems),
            problems,
            warnings,
            uncompared_database_count: self.count_uncompared_databases(&topology),
            time_ms: now.wall_ms,
            used_cores: window.compute_used_cores(),
            is_slow: self.is_slow(),
            log_sync_us: self.core.get_node_speed().sync_us,
            memory_bytes: read_memory_bytes(),
            disk,
            credentials_digest: self.credentials.get_digest(),
            override_nonce: self.override_nonce.clone(),
            cluster_shards: self.list_cluster_shards(&topology, &replicas),
            rejections_per_s: window.compute_commit_rate(SampleStatus::Rejected, None),
            refusals_per_s: window.compute_commit_rate(SampleStatus::RefusedCommit, None),
            replicas,
            links: self.list_link_reports(&topology),
            detours: self.list_detour_reports(&topology),
            latencies: list_latency_reports(&topology, &window),
            databases: self.list_database_reports(),
            largest_databases: self.list_largest_databases(),
            transfers: self.list_transfer_reports(&topology),
            obstacles: self.list_obstacle_reports(&topology),
        }
    }

    fn count_uncompared_databases(&self, topology: &Topology) -> usize {
        let get_leader_term = |&shard| {
            let report = self.core.get_shard_report(shard)?;
            (report.status.role == Role::Leader).then_some((shard, report.status.term))
        };
        self.get_catalog()
            .count_uncompared_databases(&Vec::from_iter(topology.shards.keys().filter_map(get_leader_term)))
    }

    pub(crate) fn list_detour_reports(&self, topology: &Topology) -> Vec<DetourReport> {
        let detours = self.core.list_detours(self.clock.read_now()).into_iter();
        let reports = detours.map(|detour| DetourReport {
            region: topology.get_region_name(detour.destination),
            relay: topology.get_node_name(detour.relay),
        });
        reports.collect()
    }

    fn describe_missing_databases(&self) -> Option<String> {
        let names = self.get_catalog().list_missing_databases();
        let first_names = names.chunks(MAX_NAMED_DATABASE_COUNT).next()?.join(", ");
        Some(format!(
            "its shards lack {} of the databases that the catalog lists: {first_names}",
            names.len()
        ))
    }

    fn describe_diverged_databases(&self) -> impl Iterator<Item = String> {
        let databases =
            self.get_catalog().list_diverged_databases().into_iter().take(MAX_NAMED_DATABASE_COUNT);
        databases.map(|(name, [routed, stray])| {
            format!(
                "database {name} has diverged copies on the shard {routed} and the shard {stray} after a loss of commits, and \
                 refuses requests until `kuroshio cluster select-copy {name} SHARD`"
            )
        })
    }

    fn describe_unlisted_databases(&self) -> impl Iterator<Item = String> {
        let routes = self.get_catalog().list_unlisted_databases().into_iter().take(MAX_NAMED_DATABASE_COUNT);
        routes.map(|route| {
            format!(
                "shard {0} has a database whose creation the catalog has lost; it is unreachable until \
                 `kuroshio cluster select-copy NEW_NAME {0} --database-id {1}`",
                route.shard, route.database.0
            )
        })
    }

    /// Names the database of each led shard whose commit time is furthest ahead of the clocks.
    fn describe_time_leads(&self) -> Vec<String> {
        let reports = self.core.list_shard_reports();
        let leads = reports.values().filter_map(|report| report.metrics.pipeline?.max_time_lead_ms);
        let warnings = leads.filter(|&(lead_ms, _)| lead_ms > MAX_TIME_LEAD_MS).filter_map(|(lead_ms, database)| {
            let name = self.get_catalog().find_database_names(&[database]).remove(&database)?;
            Some(format!(
                "the commit time of database {name:?} is {} s ahead of the clocks; until they reach it, nothing in it \
                 expires, and it refuses TTLs",
                lead_ms / 1000
            ))
        });
        warnings.collect()
    }

    fn list_cluster_shards(
        &self,
        topology: &Topology,
        replicas: &[ReplicaReport],
    ) -> BTreeMap<String, Vec<String>> {
        let control_shard = get_control_shard(self.id.get_region()).to_string();
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        if replicas.iter().any(|replica| replica.shard == control_shard && replica.role == "leader") {
            for shard in topology.shards.values().filter(|shard| shard.is_founded()) {
                shards
                    .entry(topology.get_region_name(shard.id.get_region()))
                    .or_default()
                    .push(shard.id.to_string());
            }
        }
        shards
    }

    pub(crate) fn record_peer_contact(&self, now: Now) {
        let time_s = now.monotonic_us / 1_000_000;
        // Most calls only read, so that the event loops share the cache line.
        if self.peer_contact_s.load(Ordering::Relaxed) < time_s {
            self.peer_contact_s.store(time_s, Ordering::Relaxed);
        }
    }

    fn is_isolated(&self) -> bool {
        self.clock.read_now().monotonic_us / 1_000_000
            > self.peer_contact_s.load(Ordering::Relaxed) + ISOLATION_TIMEOUT_S
    }

    /// The control shard declares a node dead only while it has a quorum, so the death of the others cannot cause this.
    fn is_cut_off_from_region(&self, topology: &Topology) -> bool {
        topology.nodes.get(&self.id).is_some_and(|node| node.is_dead)
            && !(self.get_transport().list_links().iter())
                .any(|(peer, link)| peer.get_region() == self.id.get_region() && link.is_connected)
    }

    pub(crate) fn list_replica_reports(&self, topology: &Topology) -> Vec<ReplicaReport> {
        let reports = self.core.list_shard_reports();
        reports
            .iter()
            .map(|(&shard, report)| {
                let status = &report.status;
                let spans_regions =
                    status.members.iter().any(|member| member.get_region() != self.id.get_region());
                ReplicaReport {
                    awaits_other_regions: spans_regions && report.was_ready && !status.is_ready,
                    ..ReplicaReport::new(topology, shard, status, self.assess_voters(shard, status))
                }
            })
            .collect()
    }

    /// Returns the domain deficit of a shard that this node leads. A follower's list of voters may be outdated.
    pub(crate) fn assess_voters(&self, shard: ShardId, status: &ReplicaStatus) -> Option<DeficitReport> {
        let voters = if status.previous_voters.is_empty() { &status.voters } else { &status.previous_voters };
        let voters = (status.role == Role::Leader).then_some(voters)?;
        self.get_catalog().assess_voters(shard, voters, self.config.allow_fewer_zones)
    }

    /// Returns the replicas, and the reasons for which the node is not ready.
    fn inspect_replicas(&self, topology: &Topology) -> (Vec<ReplicaReport>, Vec<String>) {
        let has_opened_all_shards = self.core.has_opened_all_shards();
        let replicas = self.list_replica_reports(topology);
        let mut problems: Vec<_> = replicas.iter().filter_map(ReplicaReport::describe_problem).collect();
        if !self.get_catalog().is_ready() {
            problems.push("the node has no copy of the catalog yet".into());
        } else if !has_opened_all_shards && problems.is_empty() {
            problems.push(
                "the node has not verified its list of shards with the catalog or the control shard yet"
                    .into(),
            );
        }
        problems.extend(self.describe_migration(topology));
        // Replicas report the loss of their quorum themselves, and a sole voter serves without any peer.
        let has_no_replica = replicas.iter().all(|replica| replica.awaits_deletion);
        if has_no_replica && self.is_isolated() {
            problems
                .push(format!("the node has received nothing from another node for {ISOLATION_TIMEOUT_S} s"));
        } else if has_no_replica && self.is_cut_off_from_region(topology) {
            problems.push("the node reaches no other node of its region, which has declared it dead".into());
        }
        problems.extend(self.get_catalog().require_membership().err().map(|error| error.message));
        if self.is_stopping.load(Ordering::Relaxed) {
            problems.push("the node is stopping".into());
        }
        (replicas, problems)
    }

    /// Returns whether the node should get clients, given the result of [`Self::inspect_replicas`]. In a cut-off region, every node
    /// may have a replica that awaits the others, and a load balancer would have no gateway for the region's own databases.
    fn is_serving(&self, replicas: &[ReplicaReport], problems: &[String]) -> bool {
        problems.is_empty()
            || (replicas.iter().filter(|replica| replica.has_remote_problem()).count() == problems.len()
                && replicas.iter().any(|replica| replica.is_ready)
                && self.core.has_opened_all_shards())
    }

    fn list_link_reports(&self, topology: &Topology) -> Vec<LinkReport> {
        let links = self.get_transport().list_links().into_iter().filter(|(_, link)| link.is_warm);
        let reports = links.map(|(peer, link)| LinkReport {
            peer: topology.get_node_name(peer),
            region: topology.get_region_name(peer.get_region()),
            is_connected: link.is_connected,
            rtt_ms: link.rtt.as_secs_f64() * 1000.0,
            loss_ratio: link.loss_fraction,
            error: link.last_error.as_deref().map(str::to_owned),
        });
        reports.collect()
    }

    fn list_database_reports(&self) -> Vec<DatabaseReport> {
        let loads = self.activity.get_database_loads();
        let samples = loads.samples.iter().filter(|sample| sample.request_count > 0);
        let samples =
            samples.k_largest_by_key(BUSIEST_DATABASE_COUNT, |sample| sample.request_count).collect_vec();
        let ids: Vec<_> = samples.iter().map(|sample| sample.database).collect();
        let mut names = self.get_catalog().find_database_names(&ids);
        let reports = samples.iter().filter_map(|sample| {
            let requests_per_s = sample.request_count as f64 / loads.duration.as_secs_f64();
            Some(DatabaseReport {
                name: names
                    .remove(&sample.database)
                    .filter(|name| !kuroshio_catalog::is_partition_name(name))?,
                requests_per_s,
                size_bytes: sample.total_bytes,
            })
        });
        reports.collect()
    }
}

impl NodeInspector for Node {
    fn get_readiness(&self) -> Result<(), String> {
        let topology = self.get_catalog().get_topology();
        let (replicas, problems) = self.inspect_replicas(&topology);
        if self.is_serving(&replicas, &problems) { Ok(()) } else { Err(problems.join("; ")) }
    }

    fn is_cut_off(&self) -> bool {
        let (replicas, problems) = self.inspect_replicas(&self.get_catalog().get_topology());
        !problems.is_empty()
            && replicas.iter().all(|replica| replica.awaits_deletion || replica.describe_problem().is_some())
    }

    fn get_client_penalty_ms(&self) -> u32 {
        HOT_LEADER_PENALTY_MS * u32::from(self.get_catalog().get_topology().is_hot_leader(self.id))
            + SLOW_NODE_PENALTY_MS * u32::from(self.is_slow())
    }

    fn render_metrics(&self) -> String {
        crate::metrics::render_metrics(self)
    }

    fn render_health_metrics(&self) -> String {
        crate::metrics::render_health_metrics(self)
    }

    /// A test must be able to heal a partition, and the reply to that is the status.
    fn permits_inspection(&self, proof: Option<&[u8]>) -> bool {
        self.config.testing.allow_fault_injection
            || proof.is_some_and(|proof| self.require_valid_proof(INSPECTION_MESSAGE, proof).is_ok())
    }

    fn get_proof_nonce(&self) -> &str {
        &self.override_nonce
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removed_replica_excuses_no_other_problem() {
        let waiting = ReplicaReport { awaits_other_regions: true, ..ReplicaReport::default() };
        assert!(waiting.has_remote_problem());
        assert!(!ReplicaReport { awaits_deletion: true, ..waiting }.has_remote_problem());
    }
}
