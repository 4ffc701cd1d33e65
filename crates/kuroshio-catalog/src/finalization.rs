//! Raises the cluster version by one. Each step writes a revision of the [`VersionRecord`], and collects the nodes' reports.
//!
//! 1. The **survey** requires nothing new. Unless every node reports a later program, the finalization ends here.
//! 2. The **confirmation** raises `required`. A node may have been downgraded since the survey, so every node must report a
//!    later program again, and can then no longer be downgraded. Otherwise a further revision lowers `required`.
//! 3. The **activation** raises `active`. It is fenced by the topology of the confirmation, so it fails if a node has joined
//!    or another finalization has written a revision.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::{NodeId, ProtocolVersion, RequestError, Unknown, UnknownReason};
use serde::{Deserialize, Serialize};

use crate::cluster_version::VersionReport;
use crate::membership::build_conflict;
use crate::{Author, Catalog, Record, Topology, VersionRecord, commit_fenced_records};

/// The result of [`Catalog::finalize_upgrade`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    /// The cluster version before the call.
    pub previous_version: ProtocolVersion,
    /// The current one. It is the same if no node has reported a later program.
    pub cluster_version: ProtocolVersion,
    /// The nodes that have not reported the current one. They may refuse its operations until they have caught up.
    pub unconfirmed_nodes: Vec<String>,
}

/// A topology, and the programs that have reported the revision of its [`VersionRecord`].
pub(crate) struct Reports {
    topology: Arc<Topology>,
    programs: BTreeMap<NodeId, ProtocolVersion>,
}

impl Reports {
    fn list_nodes(&self, predicate: impl Fn(Option<&ProtocolVersion>) -> bool) -> Vec<String> {
        let nodes = self.topology.nodes.iter().filter(|(id, _)| predicate(self.programs.get(id)));
        nodes.map(|(_, node)| node.spec.name.clone()).collect()
    }

    /// Fails unless every node has reported a program of at least `version`.
    fn require_programs(&self, version: ProtocolVersion) -> Result<(), RequestError> {
        let groups = [
            (
                self.list_nodes(|program| program.is_some_and(|&program| program < version)),
                "run an earlier program, so upgrade them",
            ),
            (
                self.list_nodes(|program| program.is_none()),
                "have not reported their version, so start or remove them",
            ),
        ];
        let causes: Vec<_> = (groups.iter().filter(|(names, _)| !names.is_empty()))
            .map(|(names, cause)| format!("these nodes {cause}: {}", names.join(", ")))
            .collect();
        if causes.is_empty() {
            return Ok(());
        }
        let active = self.topology.cluster_version.active;
        Err(build_conflict(format!(
            "the cluster version remains {active}, expected protocol version {version} on every node; {}",
            causes.join("; ")
        )))
    }

    fn build_result(&self, previous_version: ProtocolVersion) -> Finalization {
        let unconfirmed_nodes = self.list_nodes(|program| program.is_none());
        Finalization {
            previous_version,
            cluster_version: self.topology.cluster_version.active,
            unconfirmed_nodes,
        }
    }
}

fn build_overlap_error() -> Unknown {
    Unknown::new(
        UnknownReason::Unavailable,
        "another change of the nodes or of the cluster version has interrupted the finalization; repeat it",
    )
}

impl Catalog {
    /// Enables the next cluster version if every node runs a program that has it. Otherwise the error names the other
    /// nodes. It is safe to repeat, which also completes or withdraws an interrupted call.
    pub async fn finalize_upgrade(&self) -> Result<Finalization, RequestError> {
        let topology = self.fetch_topology().await?;
        let active = topology.cluster_version.active;
        let next = active.get_next();
        if active < ProtocolVersion::LATEST.get_oldest_supported() {
            let message = format!("the migration from cluster version {active} has not ended");
            return Err(Unknown::new(UnknownReason::Unavailable, message).into());
        }

        let survey = self.write_version_record(&topology, active, active, |_| true).await?;
        if survey.programs.values().max() == Some(&active) {
            return Ok(survey.build_result(active));
        }
        survey.require_programs(next)?;

        let confirmation = self.write_version_record(&survey.topology, active, next, |_| true).await?;
        if let Err(error) = confirmation.require_programs(next) {
            let has_reported = |node: &NodeId| confirmation.programs.contains_key(node);
            self.write_version_record(&confirmation.topology, active, active, has_reported).await?;
            return Err(error);
        }

        let activation = self.write_version_record(&confirmation.topology, next, next, |_| true).await?;
        tracing::info!(cluster_version = next.0, "finalized the upgrade");
        Ok(activation.build_result(active))
    }

    /// Writes the next revision unless `topology` is outdated, and waits for the reports of the nodes that satisfy `is_awaited`.
    pub(crate) async fn write_version_record(
        &self,
        topology: &Topology,
        active: ProtocolVersion,
        required: ProtocolVersion,
        is_awaited: impl Fn(&NodeId) -> bool,
    ) -> Result<Reports, Unknown> {
        let revision = self.client.estimate_time_ms().max(topology.cluster_version.revision + 1);
        let record = VersionRecord { active, required, revision };
        let records = [Record::ClusterVersion(record)];
        let sequence = commit_fenced_records(&self.client, topology, Author::Operator, &records).await?;
        let topology = self.wait_for_sequence(sequence.ok_or_else(build_overlap_error)?).await?;
        // The topology fences the next step, so it must not include a later revision.
        if topology.cluster_version != record {
            return Err(build_overlap_error());
        }
        let nodes: Vec<_> = topology.nodes.keys().copied().filter(is_awaited).collect();
        let (node_count, deadline_us) = (nodes.len(), self.compute_report_deadline_us());
        let parse_report = |[counter]: [u64; 1]| {
            Some(VersionReport::decode_counter(counter)).filter(|report| report.revision >= revision)
        };
        let reports = self
            .collect_reports(nodes, |node| [VersionReport::build_key(node)], parse_report, deadline_us)
            .await;
        let programs: BTreeMap<_, _> = (reports.into_iter())
            .filter_map(|(node, report)| (report.revision == revision).then_some((node, report.program)))
            .collect();
        // A node skips to the revision of another finalization, which may have raised the version.
        if programs.len() < node_count && self.fetch_topology().await?.cluster_version != record {
            return Err(build_overlap_error());
        }
        Ok(Reports { topology, programs })
    }
}
