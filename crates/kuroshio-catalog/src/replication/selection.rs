//! Decides from where a node reads the catalog. In each region only the two roots, and rarely one more
//! node, ask the catalog itself, also while it is slow or down.

use std::collections::BTreeSet;
use std::sync::Arc;

use kuroshio_proto::NodeId;

use super::source::{SILENCE_TIMEOUT, Source};
use super::tree::{FAN_OUT, PeerSurvey, TreePosition, WITNESS_COUNT};
use crate::{Catalog, Topology};

/// The time after which a node that does not follow its preferred source looks for a better one.
const RESELECTION_INTERVAL_US: u64 = 10_000_000;
/// The time per rank for which a node must lack a parent before it asks the catalog. Probes that time out on a busy
/// machine then do not send a whole region there at once.
const RANK_DELAY_US: u64 = 250_000;
/// The random peers, of its region and again of the cluster and of its contacts, that a root asks for a copy.
const SAMPLE_COUNT: usize = 4;

#[derive(Debug, Clone, Copy)]
pub(super) struct Selection {
    pub(super) source: Source,
    /// The latest copy that a peer has reported. A snapshot must not be older.
    pub(super) min_sequence: u64,
    end: SelectionEnd,
}

/// When a selection ends although its source works.
#[derive(Debug, Clone, Copy)]
enum SelectionEnd {
    Never,
    AtTimeUs(u64),
    /// Once the copy has reached `min_sequence`.
    AfterCatchUp,
}

pub(super) struct SourceSelector<'a> {
    catalog: &'a Catalog,
    /// The topology from which `position` derives.
    topology: Arc<Topology>,
    position: TreePosition,
    selection: Option<Selection>,
    /// The source of the latest attempt, if that failed.
    failed_source: Option<Source>,
}

/// Returns the source of `node` if it needs no probes to know it.
pub(crate) fn get_initial_source(topology: &Topology, node: NodeId) -> Option<Source> {
    TreePosition::new(topology, node).candidates.is_empty().then_some(Source::Catalog)
}

impl<'a> SourceSelector<'a> {
    pub(super) fn new(catalog: &'a Catalog) -> Self {
        let topology = catalog.get_topology();
        let position = TreePosition::new(&topology, catalog.node);
        Self { catalog, topology, position, selection: None, failed_source: None }
    }

    pub(super) fn record_failure(&mut self) {
        self.failed_source = self.selection.take().map(|selection| selection.source);
    }

    /// Returns the source for the next request.
    pub(super) async fn select_source(&mut self) -> Selection {
        let topology = self.catalog.get_topology();
        if !Arc::ptr_eq(&topology, &self.topology) {
            let position = TreePosition::new(&topology, self.catalog.node);
            self.selection.take_if(|_| position != self.position);
            (self.topology, self.position) = (topology, position);
        }
        let start_us = self.read_time_us();
        let is_current = |selection: &Selection| match selection.end {
            SelectionEnd::Never => true,
            SelectionEnd::AtTimeUs(end_us) => start_us < end_us,
            SelectionEnd::AfterCatchUp => {
                self.catalog.get_replicated_sequence() < Some(selection.min_sequence)
            }
        };
        if let Some(selection) = self.selection.filter(is_current) {
            return selection;
        }
        let (mut attempt_index, mut silence_start_us, mut isolation_start_us) = (0u32, start_us, None);
        loop {
            let isolation_us = isolation_start_us.map_or(0, |start_us| self.read_time_us() - start_us);
            let may_be_root =
                isolation_us >= self.position.rank.saturating_sub(WITNESS_COUNT) as u64 * RANK_DELAY_US;
            let survey = self.survey_peers(may_be_root).await;
            let now_us = self.read_time_us();
            let mut is_parent_silent =
                matches!(self.failed_source, Some(Source::Peer(_))) && attempt_index == 0;
            if now_us - silence_start_us >= SILENCE_TIMEOUT.as_micros() as u64 {
                (is_parent_silent, silence_start_us) = (true, now_us);
            }
            isolation_start_us =
                isolation_start_us.or(Some(now_us)).filter(|_| survey.parents.len() < WITNESS_COUNT);
            if let Some(selection) = self.choose_source(&survey, is_parent_silent, may_be_root) {
                tracing::debug!(source = ?selection.source, "selected the source of the catalog");
                self.failed_source = None;
                return *self.selection.insert(selection);
            }
            self.catalog.client.sleep_backoff(attempt_index).await;
            attempt_index = attempt_index.saturating_add(1);
        }
    }

    fn read_time_us(&self) -> u64 {
        self.catalog.client.cluster.read_clock().monotonic_us
    }

    async fn survey_peers(&self, may_be_root: bool) -> PeerSurvey {
        let (peers, candidates) = (&self.catalog.peers, &self.position.candidates);
        let mut statuses = peers.probe_peers(candidates.iter().copied().collect()).await;
        let needs_copy = self.failed_source == Some(Source::Catalog) || !self.catalog.is_ready();
        if may_be_root
            && needs_copy
            && PeerSurvey::new(candidates, statuses.clone()).parents.len() < WITNESS_COUNT
        {
            let region_nodes = self.topology.iter_region_nodes(self.catalog.node.get_region());
            let mut sample = self.sample_nodes(region_nodes.map(|node| node.spec.id));
            sample.extend(self.sample_nodes(self.topology.nodes.keys().copied()));
            let mut contacts = self.catalog.list_unknown_peers(&self.topology);
            contacts.extend(self.catalog.list_contacts(&self.topology).into_keys());
            sample.extend(self.sample_nodes(contacts.into_iter()));
            statuses.extend(peers.probe_peers(sample).await);
        }
        PeerSurvey::new(candidates, statuses)
    }

    fn sample_nodes(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeSet<NodeId> {
        let mut nodes: Vec<_> = nodes.collect();
        nodes.retain(|node| *node != self.catalog.node && !self.position.candidates.contains(node));
        self.catalog.client.sample_values(nodes, SAMPLE_COUNT).collect()
    }

    /// Returns `None` if the node should wait for its candidates.
    fn choose_source(
        &self,
        survey: &PeerSurvey,
        is_parent_silent: bool,
        may_be_root: bool,
    ) -> Option<Selection> {
        let PeerSurvey { parents, latest_copy } = survey;
        let min_sequence = latest_copy.map_or(0, |(_, sequence)| sequence);
        let parent = parents.first().copied().filter(|_| parents.len() >= WITNESS_COUNT);
        if parent.is_none() {
            if !may_be_root {
                return None;
            }
            self.catalog.peers.set_source(Source::Catalog);
        }
        // A copy that is ahead of the parent's does not arrive through the tree while the catalog is down.
        if let Some((peer, sequence)) = *latest_copy
            && self.catalog.get_replicated_sequence() < Some(sequence)
            && parent.is_none_or(|(_, parent_sequence)| {
                is_parent_silent && parent_sequence.is_some_and(|parent_sequence| parent_sequence < sequence)
            })
            && (self.failed_source.is_some() || !self.catalog.is_ready())
            && self.failed_source != Some(Source::Peer(peer))
        {
            return Some(Selection {
                source: Source::Peer(peer),
                min_sequence,
                end: SelectionEnd::AfterCatchUp,
            });
        }
        let node_count = self.topology.iter_region_nodes(self.catalog.node.get_region()).count().max(1);
        let draw_count = node_count * node_count.div_ceil(FAN_OUT);
        let source = match parent {
            None => Source::Catalog,
            // A random node checks whether only its ancestors are cut off, as they are after their removal. Each such
            // node connects to the catalog's replicas, so a large region draws one less often.
            _ if is_parent_silent && self.catalog.client.generate_random_below(draw_count as u64) == 0 => {
                Source::Catalog
            }
            Some((parent, _)) if latest_copy.is_some() => Source::Peer(parent),
            Some(_) => return None,
        };
        self.catalog.peers.set_source(source);
        let end = match self.position.candidates.first() {
            Some(&preferred_parent) if source != Source::Peer(preferred_parent) => {
                SelectionEnd::AtTimeUs(self.read_time_us() + RESELECTION_INTERVAL_US)
            }
            _ => SelectionEnd::Never,
        };
        Some(Selection { source, min_sequence, end })
    }
}
