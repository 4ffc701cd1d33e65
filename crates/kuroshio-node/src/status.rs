//! The JSON forms of the status of a node and of a cluster, and the diagnosis that joins the views of the nodes.
//!
//! Absent fields take their defaults, so that nodes of different versions understand each other.

use std::collections::{BTreeMap, BTreeSet};

use kuroshio_catalog::{
    DeficitReport, RegionSpec, describe_domain_deficits, describe_region_limit, get_control_shard,
};
use kuroshio_proto::{ProtocolVersion, RegionId, ShardId};
use kuroshio_replica::MissingEvidence;
use serde::{Deserialize, Serialize};

use crate::capacity::{DatabaseSize, list_capacity_notices};
use crate::clock::describe_lead;
use crate::cluster_version::describe_upgrade;
use crate::conflicting_histories::list_history_conflicts;
use crate::placement_status::{ObstacleReport, TransferReport, describe_placement};
use crate::slow_nodes::list_slow_node_notices;

/// It exceeds the time between the first and the last answer of 1,000 nodes, of which some time out.
const MAX_TIME_DIFFERENCE_MS: u64 = 30_000;

/// The reply to `GET /v1/node/status`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The node's name.
    pub name: String,
    /// Its id, which a node with an older copy of the catalog reports in place of the name.
    pub id: String,
    /// Its failure domain within its region.
    pub zone: String,
    /// The version of its program.
    pub version: String,
    /// The protocol version of its program.
    pub protocol_version: ProtocolVersion,
    /// The lowest one to which the node can be downgraded.
    pub min_protocol_version: ProtocolVersion,
    /// The cluster version in its copy of the catalog.
    pub cluster_version: ProtocolVersion,
    /// Whether `/readyz` succeeds, so that the node should get clients.
    pub is_serving: bool,
    /// The reasons for which the node is not ready. It may serve in spite of them.
    pub problems: Vec<String>,
    /// The conditions that need an operator although the node is ready.
    pub warnings: Vec<String>,
    /// The databases that it has yet to compare with their shards, if the catalog or a shard that it leads has ever lost commits.
    pub uncompared_database_count: usize,
    /// The node's Unix time.
    pub time_ms: u64,
    /// The recent CPU time per second.
    pub used_cores: f64,
    /// Whether its CPU or network is slower than those of its region's other nodes.
    pub is_slow: bool,
    /// The duration of the recent fsyncs of its log, if there were any.
    pub log_sync_us: Option<u32>,
    /// The resident set size.
    pub memory_bytes: u64,
    /// The file system of the data directory.
    pub disk: DiskReport,
    /// Identifies the files that the node loaded last.
    pub credentials_digest: crate::CredentialsDigest,
    /// The random value that binds the proof of an override to this process.
    pub override_nonce: String,
    /// The replicas that the node hosts.
    pub replicas: Vec<ReplicaReport>,
    /// The links to the other nodes of its region, and to its ingresses in other regions.
    pub links: Vec<LinkReport>,
    /// The detours that have returned a result in the last 5 s.
    pub detours: Vec<DetourReport>,
    /// The recent commits of its clients, by home region.
    pub latencies: Vec<LatencyReport>,
    /// The rate of their `not_committed` outcomes.
    pub rejections_per_s: f64,
    /// The rate of their commits that were refused or timed out.
    pub refusals_per_s: f64,
    /// On the leader of a control shard, the founded shards of each region.
    pub cluster_shards: BTreeMap<String, Vec<String>>,
    /// The busiest databases that it leads.
    pub databases: Vec<DatabaseReport>,
    /// The largest database of each shard that it leads, by shard.
    pub largest_databases: BTreeMap<String, DatabaseSize>,
    /// On a controller, the replicas of its region that are being copied or wait for that.
    pub transfers: Vec<TransferReport>,
    /// The changes that cannot proceed: on a controller those in its region, and the moves from the shards that it leads.
    pub obstacles: Vec<ObstacleReport>,
}

/// The space of a file system.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskReport {
    /// The available space.
    pub free_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
    /// The value of `free_bytes` below which writes that grow a database are refused.
    pub reserve_bytes: u64,
    /// The part of `reserve_bytes` that the store may need for its compactions.
    pub compaction_bytes: u64,
}

impl DiskReport {
    pub(crate) fn new(space: kuroshio_admission::DiskSpace, total_bytes: u64) -> Self {
        let (free_bytes, compaction_bytes) = (space.free_bytes, space.compaction_bytes);
        Self { free_bytes, total_bytes, reserve_bytes: space.get_reserve_bytes(), compaction_bytes }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }
}

/// The state of one replica.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaReport {
    /// The shard, as `REGION.INDEX`.
    pub shard: String,
    /// `leader`, `follower`, `candidate`, `learner`, `recovering`, `joining` or `removing`.
    pub role: String,
    /// The Raft term.
    pub term: u64,
    /// The name of the leader's node.
    pub leader: Option<String>,
    /// The names of the voters' nodes.
    pub voters: Vec<String>,
    /// The names of the learners' nodes.
    pub learners: Vec<String>,
    /// Whether the replica has caught up with a leader, and is a voter unless its promotion waits for another node.
    pub is_ready: bool,
    /// Whether it is no longer ready, in a shard that has members in other regions. A cut between regions causes that.
    pub awaits_other_regions: bool,
    /// The names of the nodes whose answer the restart rule still requires.
    pub waiting_for: Vec<String>,
    /// Whether its log lacks an entry that is known to be committed, as on an old or empty disk.
    pub lacks_commits: bool,
    /// What the recovery lacks apart from `waiting_for`.
    pub missing_evidence: Option<MissingEvidence>,
    /// Whether it has restarted, and the other region that keeps its remote watermark has not answered.
    pub lacks_remote_watermark: bool,
    /// Whether an override has retired it, and it may have commits that the shard lacks.
    pub retains_overridden_data: bool,
    /// Whether it is removed, and waits for the leader's confirmation to delete its data. The node's readiness ignores it.
    pub awaits_deletion: bool,
    /// Whether it waits for the disk space for a snapshot.
    pub lacks_snapshot_space: bool,
    /// Whether it is no voter. The role `recovering` does not show that, and `voters` may name a lost replica of its node.
    pub lacks_vote: bool,
    /// Whether a leader refuses requests, because the catalog has not confirmed the routes of its databases.
    pub awaits_route_confirmation: bool,
    /// Whether a leader serves reads without that confirmation.
    pub serves_unconfirmed_reads: bool,
    /// Whether a leader refuses commits, because it is the only voter.
    pub lacks_second_voter: bool,
    /// On a leader, the names of the nodes whose replicas do not answer or have not caught up.
    pub unhealthy_members: Vec<String>,
    /// On a leader, a zone or region whose loss would leave no majority of the voters.
    pub domain_deficit: Option<DeficitReport>,
    /// The term and the index of its last log entry.
    pub last_entry: (u64, u64),
    /// The highest log index that is known to be committed.
    pub commit_index: u64,
    /// The highest log index that the state store reflects.
    pub applied_index: u64,
    /// Its approximate size on disk.
    pub size_bytes: u64,
}

/// The state of a link to another node.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkReport {
    /// The name of the other node.
    pub peer: String,
    /// The name of its region.
    pub region: String,
    /// Whether it acknowledges packets.
    pub is_connected: bool,
    /// The measured round-trip time, or 0 within a region.
    pub rtt_ms: f64,
    /// The recent fraction of lost packets.
    pub loss_ratio: f64,
    /// The latest failure of a link that is down.
    pub error: Option<String>,
}

/// A path on which a node's requests avoid a link that is cut or slow.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DetourReport {
    /// The name of the leader's region.
    pub region: String,
    /// The name of the node that passes the requests on.
    pub relay: String,
}

/// The recent commits from one gateway to one home region.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LatencyReport {
    /// The name of the home region.
    pub region: String,
    /// The rate of `committed` outcomes.
    pub commits_per_s: f64,
    /// The median latency.
    pub p50_ms: f64,
    /// The 99th percentile of the latency.
    pub p99_ms: f64,
}

/// The recent load of one database.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DatabaseReport {
    /// The database's name.
    pub name: String,
    /// The rate of commits and reads at the leader.
    pub requests_per_s: f64,
    /// The size that counts toward its quota.
    pub size_bytes: u64,
}

/// The answer of one node, or the reason that there is none.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct NodeAnswer {
    /// The node's name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Its status, if it answered.
    pub status: Option<NodeStatus>,
    /// The failure, if it did not.
    pub error: Option<String>,
}

impl NodeAnswer {
    /// Records the `result` of asking a node.
    pub fn new(name: String, region: String, result: Result<NodeStatus, String>) -> Self {
        Self { name, region, error: result.as_ref().err().cloned(), status: result.ok() }
    }

    /// Returns whether the node runs without a quorum, and has refused its status for lack of a proof of its key.
    pub fn lacks_proof(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.contains(crate::NODE_PROOF_HEADER))
    }
}

/// The reply to `GET /v1/cluster/status`, and the output of `kuroshio status --json`.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ClusterStatus {
    /// Everything that is unhealthy, as `NODE: CAUSE`, `region NAME: CAUSE`, `shard S: CAUSE` or `catalog: CAUSE`. It is empty
    /// in a healthy cluster.
    pub problems: Vec<String>,
    /// The failures that the cluster cannot survive by the operator's choice, the detours, the slow nodes, the copies of
    /// replicas, the blocked moves, the databases that are about to outgrow a disk, and an unfinished upgrade. They do not make it unhealthy.
    pub notices: Vec<String>,
    /// The highest cluster version that a node reports, unless none answers.
    pub cluster_version: Option<ProtocolVersion>,
    /// The regions with their configured round-trip times.
    pub regions: Vec<RegionSpec>,
    /// The answer of each node.
    pub nodes: Vec<NodeAnswer>,
}

/// Names the catalog and the control shards without a ready replica. Nothing is known without an answering node.
fn list_control_problems(regions: &[RegionSpec], nodes: &[NodeAnswer]) -> Vec<String> {
    let statuses = || nodes.iter().filter_map(|node| Some((&node.region, node.status.as_ref()?)));
    let replicas = statuses().flat_map(|(_, status)| &status.replicas);
    let ready_shards: BTreeSet<_> =
        replicas.filter(|replica| replica.is_ready).map(|replica| &replica.shard).collect();
    let has_no_quorum = |shard: ShardId| !ready_shards.contains(&shard.to_string());
    let mut problems = Vec::new();
    if statuses().next().is_some() && has_no_quorum(ShardId::CATALOG) {
        problems.push(format!(
            "catalog: shard {} has no quorum, so no database can be created and no repair can begin",
            ShardId::CATALOG
        ));
    }
    for RegionSpec { name, .. } in regions {
        let Some((_, status)) = statuses().find(|(region, _)| *region == name) else { continue };
        let Some(region_id) = status.id.split_once('.').and_then(|(region, _)| region.parse().ok()) else {
            continue;
        };
        let shard = get_control_shard(RegionId(region_id));
        if has_no_quorum(shard) {
            problems.push(format!(
                "region {name}: control shard {shard} has no quorum, so nothing there is repaired or balanced"
            ));
        }
    }
    problems
}

/// Names the shards whose replicas are all on unreachable nodes.
fn list_unreachable_shards(nodes: &[NodeAnswer]) -> Vec<String> {
    // A cluster file may lack nodes that were added later.
    if nodes.iter().all(|node| node.status.is_some()) {
        return Vec::new();
    }
    let statuses = || nodes.iter().flat_map(|node| &node.status);
    let reachable_shards: BTreeSet<_> =
        statuses().flat_map(|status| &status.replicas).map(|replica| &replica.shard).collect();
    let region_shards: BTreeMap<_, _> = statuses().flat_map(|status| &status.cluster_shards).collect();
    let problems = region_shards.into_iter().filter_map(|(region, shards)| {
        let shards: Vec<_> =
            shards.iter().filter(|shard| !reachable_shards.contains(shard)).cloned().collect();
        (!shards.is_empty()).then(|| {
            format!("region {region}: no reachable node has a replica of shards {}", shards.join(", "))
        })
    });
    problems.collect()
}

/// Names the nodes whose time differs from the median, as after a start with a wrong wall clock.
fn list_time_outliers(nodes: &[NodeAnswer]) -> Vec<String> {
    let mut statuses: Vec<_> = nodes.iter().flat_map(|node| &node.status).collect();
    statuses.sort_by_key(|status| status.time_ms);
    let Some(median) = statuses.get(statuses.len() / 2) else { return Vec::new() };
    let outliers =
        statuses.iter().filter(|status| status.time_ms.abs_diff(median.time_ms) > MAX_TIME_DIFFERENCE_MS);
    let problems = outliers.map(|NodeStatus { name, time_ms, .. }| {
        let lead = describe_lead(time_ms.wrapping_sub(median.time_ms) as i64);
        format!("{name}: its time is {lead} the cluster's median, that of {}; correct the wall clock that is wrong", median.name)
    });
    problems.collect()
}

/// Describes the domain deficits that leaders report with the given `is_accepted`.
fn list_deficit_messages(nodes: &[NodeAnswer], is_accepted: bool) -> Vec<String> {
    let replicas = nodes.iter().filter_map(|node| node.status.as_ref()).flat_map(|status| &status.replicas);
    describe_domain_deficits(replicas.filter_map(|replica| {
        let report = replica.domain_deficit.as_ref().filter(|report| report.is_accepted == is_accepted)?;
        Some((replica.shard.clone(), report.deficit.clone()))
    }))
}

impl ClusterStatus {
    /// Diagnoses the cluster from the answers of its `nodes`.
    pub fn new(regions: Vec<RegionSpec>, nodes: Vec<NodeAnswer>) -> Self {
        let mut problems = list_history_conflicts(&nodes);
        problems.extend(list_control_problems(&regions, &nodes));
        problems.extend(nodes.iter().filter_map(|node| {
            let state = if node.lacks_proof() { "not ready" } else { "unreachable" };
            Some(format!("{}: the node is {state}: {}", node.name, node.error.as_ref()?))
        }));
        let unreachable_names: BTreeSet<_> =
            nodes.iter().filter(|node| node.status.is_none()).map(|node| &node.name).collect();
        let mut unhealthy_shards: BTreeMap<&str, Vec<&str>> = BTreeMap::new();
        for status in nodes.iter().filter_map(|node| node.status.as_ref()) {
            let name = &status.name;
            problems.extend(
                status.problems.iter().chain(&status.warnings).map(|cause| format!("{name}: {cause}")),
            );
            // A link to an unreachable node is a consequence, and naming each would hide the cause.
            for link in status
                .links
                .iter()
                .filter(|link| !link.is_connected && !unreachable_names.contains(&link.peer))
            {
                let cause = link.error.as_deref().unwrap_or("no packet is acknowledged");
                problems.push(format!("{name}: the link to {} is down: {cause}", link.peer));
            }
            for replica in &status.replicas {
                if replica.lacks_second_voter {
                    let shard = &replica.shard;
                    problems
                        .push(format!("{name}: shard {shard} refuses commits until it has a second voter"));
                }
                for member in &replica.unhealthy_members {
                    unhealthy_shards.entry(member).or_default().push(&replica.shard);
                }
            }
        }
        problems.extend(unhealthy_shards.into_iter().map(|(name, shards)| {
            format!(
                "{name}: its replicas do not answer their leaders or lag, in shards {}",
                shards.join(", ")
            )
        }));
        problems.extend(list_unreachable_shards(&nodes));
        problems.extend(list_time_outliers(&nodes));
        problems.extend(list_deficit_messages(&nodes, false));
        let mut notices = list_deficit_messages(&nodes, true);
        notices.extend(describe_region_limit(nodes.iter().map(|node| &node.region)));
        for status in nodes.iter().filter_map(|node| node.status.as_ref()) {
            notices.extend(status.detours.iter().map(|DetourReport { region, relay }| {
                format!("{}: its requests to region {region} take a detour through {relay}", status.name)
            }));
        }
        let (placement_problems, placement_notices) = describe_placement(&nodes);
        problems.extend(placement_problems);
        notices.extend(placement_notices);
        notices.extend(list_slow_node_notices(&nodes));
        notices.extend(list_capacity_notices(&nodes));
        let cluster_version =
            nodes.iter().flat_map(|node| &node.status).map(|status| status.cluster_version).max();
        notices.extend(cluster_version.and_then(|version| describe_upgrade(&nodes, version)));
        Self { problems, notices, cluster_version, regions, nodes }
    }
}
