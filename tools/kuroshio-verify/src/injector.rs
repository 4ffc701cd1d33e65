//! Injects faults in episodes. An episode overlaps one or two faults, holds them for up to 5 s, and ends them.
//! Every node must then become ready and every region must commit within the recovery timeout. A lasting fault is
//! alone in its episode, and its `isolation` check decides when it ends.
//!
//! Episodes stay inside the fault model: any number of nodes may be killed, paused or cut off, but only one
//! has a wrong time or a damaged disk. A flipped bit can stay unnoticed, so that node remains the only target
//! of disk damage until its directory has been erased. Any other node that exits by itself fails the run.

mod network_faults;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::disk::{copy_directory, flip_bit, list_files, reset_directory};
use crate::fault_kind::FaultKind;
use crate::isolation::IsolationCheck;
use crate::moves::Move;
use crate::nodes::NodeControl;
use crate::placement::wait_until_no_node_is_dead;
use crate::replacement::Replacement;
use crate::run::Run;

const MOVES_PER_FAULT: usize = 6;
/// In the temporary cluster, this is the time after which the adoption of a region's shards has begun.
const OUTAGE_DURATION: Duration = Duration::from_secs(13);
/// The time after the death of a node from which a second one may be killed.
const SECOND_KILL_DELAY: Duration = Duration::from_secs(5);
/// The exits after which a node with a flipped bit gets an empty disk, as an operator would give it.
const MAX_CORRUPT_EXIT_COUNT: u32 = 3;

pub(crate) struct Injector {
    run: Arc<Run>,
    nodes: NodeControl,
    random: SmallRng,
    kinds: Vec<FaultKind>,
    /// The kinds that are yet to start an episode in this pass, so that a short run has all of them.
    pending_kinds: Vec<FaultKind>,
    /// The bodies of `PUT /v1/node/faults` that are in effect, by node index.
    active_faults: BTreeMap<usize, Json>,
    stopped_nodes: Vec<usize>,
    moves: Vec<Move>,
    /// The node with flipped bits, and the number of times that it has exited since.
    corrupt_node: Option<(usize, u32)>,
    replacement: Option<Replacement>,
    has_unconfirmed_removal: bool,
    pub(crate) fault_counts: BTreeMap<FaultKind, u64>,
}

impl Injector {
    pub(crate) fn new(run: Arc<Run>, nodes: NodeControl) -> Result<Self> {
        let region_sizes = run.regions.iter().map(|region| nodes.file.get_gateway_urls(region).len());
        let (region_count, node_count) = (run.regions.len(), region_sizes.min().unwrap_or(0));
        let mut kinds = Vec::new();
        for kind in run.arguments.list_fault_kinds() {
            let (min_region_count, min_node_count) = kind.get_min_cluster_size();
            let is_possible = region_count >= min_region_count && node_count >= min_node_count;
            ensure!(
                is_possible || run.arguments.faults.is_empty(),
                "the cluster has {region_count} regions of {node_count} nodes, expected at least \
                 {min_region_count} of {min_node_count} for the fault {kind:?}"
            );
            kinds.extend(is_possible.then_some(kind));
        }
        Ok(Self {
            random: SmallRng::seed_from_u64(run.seed),
            run,
            nodes,
            kinds,
            pending_kinds: Vec::new(),
            active_faults: BTreeMap::new(),
            stopped_nodes: Vec::new(),
            moves: Vec::new(),
            corrupt_node: None,
            replacement: None,
            has_unconfirmed_removal: false,
            fault_counts: BTreeMap::new(),
        })
    }

    /// Runs episodes until the load stops. The cluster is healthy when it returns without an error.
    pub(crate) async fn run_episodes(&mut self) -> Result<()> {
        let stop = self.run.stop.clone();
        while stop.run_until_cancelled(self.sleep_randomly(500..2500)).await.is_some() {
            self.wait_until_ready().await?;
            self.refresh_topologies().await?;
            let mut result = Ok(());
            for kind in self.choose_kinds() {
                *self.fault_counts.entry(kind).or_default() += 1;
                result = self.inject_fault(kind).await.with_context(|| format!("during {kind:?}"));
                if result.is_err() {
                    break;
                }
            }
            self.sleep_randomly(0..5000).await;
            result.and(self.end_faults().await)?;
            let end_time = Instant::now();
            self.wait_until_ready().await?;
            let ready_duration = end_time.elapsed();
            self.run.probe_regions().await?;
            self.run.clock_jumps.lock().record_end(self.run.clock.read_elapsed_us());
            let duration = end_time.elapsed();
            self.run
                .clock
                .print_event(format_args!("recovered in {duration:.1?} (ready in {ready_duration:.1?})"));
            self.wait_for_moves().await?;
            wait_until_no_node_is_dead(&self.run).await?;
            self.confirm_removal().await?;
        }
        self.finish_replacement().await?;
        self.confirm_removal().await
    }

    /// Kills every node, including those that were restarted and so are unknown to `kuroshio dev`.
    pub(crate) async fn kill_all_nodes(&self) -> Result<()> {
        self.nodes.stop_nodes(&self.list_nodes(), Signal::KILL, self.run.get_recovery_timeout()).await
    }

    fn list_nodes(&self) -> Vec<usize> {
        (0..self.nodes.file.nodes.len()).collect()
    }

    async fn sleep_randomly(&mut self, range_ms: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(range_ms))).await;
    }

    fn choose_kinds(&mut self) -> Vec<FaultKind> {
        if self.pending_kinds.is_empty() {
            self.pending_kinds = self.kinds.clone();
            self.pending_kinds.shuffle(&mut self.random);
        }
        let mut kinds = Vec::from_iter(self.pending_kinds.pop());
        if self.random.random() && !kinds.iter().any(|kind| kind.is_lasting()) {
            kinds.extend(self.kinds.choose(&mut self.random).filter(|kind| kind.can_overlap()));
        }
        kinds.sort_by_key(|kind| kind.get_injection_order());
        kinds
    }

    async fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let index = match self.corrupt_node {
            Some((index, _)) if kind.is_destructive() || kind == FaultKind::SecondFailure => index,
            _ => self.random.random_range(0..self.nodes.file.nodes.len()),
        };
        let name = self.nodes.get_name(index).to_owned();
        let description = match kind {
            FaultKind::Kill => self.stop_nodes(&[index], Signal::KILL).await.map(|()| name)?,
            FaultKind::Terminate => self.stop_nodes(&[index], Signal::TERM).await.map(|()| name)?,
            FaultKind::KillAll => {
                self.stop_nodes(&self.list_nodes(), Signal::KILL).await.map(|()| "all".into())?
            }
            FaultKind::Outage => self.hold_outage(index).await?,
            FaultKind::SecondFailure => self.restart_beside_dead_node(index).await?,
            FaultKind::Pause => self.nodes.signal_node(index, Signal::STOP).map(|()| name)?,
            FaultKind::Partition | FaultKind::OneWayPartition => {
                self.partition_network(index, kind == FaultKind::Partition).await?
            }
            FaultKind::PartialCut => self.hold_partial_cut().await?,
            FaultKind::SlowNode => self.slow_down_node(index).await?,
            FaultKind::DiskStall => {
                let stall_ms = self.random.random_range(100..3000);
                self.set_fault(index, "fsync_stall_ms", json!(stall_ms)).await?
            }
            FaultKind::StageFailure => {
                let stage = if self.random.random() { "sequencer" } else { "writer" };
                self.set_fault(index, "failed_stage", json!(stage)).await?
            }
            FaultKind::ClockJump => self.step_clocks(index).await?,
            FaultKind::EmptyDisk => self.erase_disk(index).await.map(|()| name)?,
            FaultKind::OldDisk => self.roll_back_disk(index).await?,
            FaultKind::BitFlip => self.flip_bits(index).await?,
            FaultKind::ReplaceNode => self.advance_replacement(index).await?,
            FaultKind::HungDisk | FaultKind::LastingPartition => self.hold_lasting_fault(kind).await?,
            FaultKind::Move => self.start_moves().await?,
        };
        self.run.clock.print_event(format_args!("{kind:?}: {description}"));
        Ok(())
    }

    /// Stops the node at `index` or its whole region, and returns after `OUTAGE_DURATION`.
    async fn hold_outage(&mut self, index: usize) -> Result<String> {
        let (nodes, is_regional) =
            (&self.nodes.file.nodes, self.run.can_survive_region() && self.random.random_ratio(2, 3));
        let mut indexes = self.list_nodes();
        indexes
            .retain(|&other| other == index || (is_regional && nodes[other].region == nodes[index].region));
        let names = Vec::from_iter(indexes.iter().map(|&other| nodes[other].name.as_str())).join(",");
        self.stop_nodes(&indexes, Signal::KILL).await?;
        sleep(OUTAGE_DURATION).await;
        Ok(format!("{names} for the last {OUTAGE_DURATION:?}"))
    }

    /// Holds a fault until the healthy nodes have truncated their logs, and ends it.
    async fn hold_lasting_fault(&mut self, kind: FaultKind) -> Result<String> {
        // A drain or a flipped bit would be a second fault.
        self.finish_replacement().await?;
        self.erase_corrupt_disk().await?;
        let (run, nodes) = (self.run.clone(), self.nodes.file.nodes.clone());
        let region = run.regions.choose(&mut self.random).expect("a cluster has a region");
        let is_regional = kind == FaultKind::LastingPartition && run.regions.len() > 1;
        let check = IsolationCheck::create(&run, region, is_regional).await?;
        let replicas = check.list_bulk_replicas().await?;
        let name = replicas.choose(&mut self.random).context("the bulk database has 0 replicas")?;
        let index = (nodes.iter().position(|node| node.name == *name))
            .with_context(|| format!("node {name} is not in the cluster file"))?;
        let (inside, outside): (Vec<_>, Vec<_>) = (self.list_nodes().into_iter())
            .partition(|&other| other == index || (is_regional && nodes[other].region == *region));
        let healthy_indexes = if is_regional { self.list_nodes() } else { outside.clone() };
        // A gateway that is cut off from the catalog must already know the new databases.
        try_join_all(self.list_nodes().into_iter().map(|other| self.nodes.refresh_topology(other))).await?;

        let description = if kind == FaultKind::HungDisk {
            check.inject_during_commits(self.set_fault(index, "fsync_stall_ms", json!(u32::MAX))).await?
        } else {
            *run.partition_end_time.lock() = None;
            check.inject_during_commits(self.block_links([inside, outside], true)).await?
        };
        run.clock.print_event(format_args!("{kind:?} begins: {description}"));
        check.check_until_truncation(&self.nodes, &healthy_indexes).await?;
        if kind == FaultKind::HungDisk {
            let peer_index = self.choose_region_peer(index)?;
            self.check_process(peer_index)?;
            self.nodes.stop_nodes(&[peer_index], Signal::TERM, run.get_recovery_timeout()).await?;
            self.nodes.start_node(peer_index)?;
            let result = check.probe_unaffected_databases().await;
            result.with_context(|| format!("after a graceful restart of {}", nodes[peer_index].name))?;
        }
        self.end_faults().await?;
        check.delete_databases().await.map(|()| "ended".into())
    }

    /// Returns another node of the region of the node at `index`.
    fn choose_region_peer(&mut self, index: usize) -> Result<usize> {
        let (nodes, mut indexes) = (&self.nodes.file.nodes, self.list_nodes());
        indexes.retain(|&other| other != index && nodes[other].region == nodes[index].region);
        indexes.choose(&mut self.random).copied().context("the region has no second node")
    }

    /// Kills the node at `dead_index`, restarts another of its region, and requires commits without the first.
    async fn restart_beside_dead_node(&mut self, dead_index: usize) -> Result<String> {
        let index = self.choose_region_peer(dead_index)?;
        self.stop_nodes(&[dead_index], Signal::KILL).await?;
        let action = if self.random.random_ratio(1, 3) {
            self.stop_nodes(&[index], Signal::TERM).await.map(|()| "terminated")?
        } else {
            sleep(SECOND_KILL_DELAY).await;
            match self.corrupt_node.is_none() && self.random.random() {
                true => self.erase_disk(index).await.map(|()| "erased")?,
                false => self.stop_nodes(&[index], Signal::KILL).await.map(|()| "killed")?,
            }
        };
        self.sleep_randomly(0..2000).await;
        self.stopped_nodes.retain(|&other| other != index);
        self.nodes.start_node(index)?;
        let description =
            format!("{} was {action} beside {}", self.nodes.get_name(index), self.nodes.get_name(dead_index));
        self.run.probe_regions().await.with_context(|| description.clone())?;
        Ok(description)
    }

    /// Returns at a random step of the moves, at which the episode's next fault then occurs.
    async fn start_moves(&mut self) -> Result<String> {
        let mut databases = Vec::from_iter(self.run.loaded_databases.lock().values().cloned());
        databases.retain(|database| self.moves.iter().all(|other| other.database != database.get_name()));
        let (chosen, _) = databases.partial_shuffle(&mut self.random, MOVES_PER_FAULT);
        let moves: Vec<_> = chosen
            .iter()
            .map(|database| Move::plan_move(&self.run, database.get_name(), &mut self.random))
            .collect();
        try_join_all(moves.iter().map(|planned| planned.start_move(&self.run))).await?;
        let description = format!("{} databases", moves.len());
        self.moves.extend(moves);
        self.sleep_randomly(0..2000).await;
        Ok(description)
    }

    async fn wait_for_moves(&mut self) -> Result<()> {
        for started in std::mem::take(&mut self.moves) {
            started.wait_for_completion(&self.run).await?;
        }
        Ok(())
    }

    /// Makes the time of the node at `index` wrong, or steps the wall clocks of all nodes, which must not follow.
    async fn step_clocks(&mut self, index: usize) -> Result<String> {
        let offset_ms = [-3_600_000, -5000, 5000, 3_600_000][self.random.random_range(0..4)];
        self.run.clock_jumps.lock().record_start(offset_ms);
        let description = self.set_fault(index, "clock_offset_ms", json!(offset_ms)).await?;
        if self.random.random() {
            self.set_fault(index, "resets_time", json!(true)).await?;
            return Ok(format!("{description} and resets_time"));
        }
        for index in self.list_nodes() {
            self.set_fault(index, "clock_offset_ms", json!(offset_ms)).await?;
        }
        Ok(format!("all nodes with clock_offset_ms {offset_ms}"))
    }

    async fn set_fault(&mut self, index: usize, field: &str, value: Json) -> Result<String> {
        let description = format!("{} with {field} {value}", self.nodes.get_name(index));
        self.active_faults.entry(index).or_insert_with(|| json!({}))[field] = value;
        self.put_faults(index, &self.active_faults[&index]).await.map(|()| description)
    }

    async fn put_faults(&self, index: usize, faults: &Json) -> Result<()> {
        let result = self.nodes.put_faults(index, faults).await;
        // A node that has exited holds no faults, and `wait_until_ready` checks its exit.
        if self.nodes.has_exited(index) { Ok(()) } else { result }
    }

    async fn stop_nodes(&mut self, indexes: &[usize], signal: Signal) -> Result<()> {
        for &index in indexes {
            if !self.stopped_nodes.contains(&index) {
                self.check_process(index)?;
                self.stopped_nodes.push(index);
            }
            self.active_faults.remove(&index);
        }
        self.nodes.stop_nodes(indexes, signal, self.run.get_recovery_timeout()).await
    }

    async fn erase_disk(&mut self, index: usize) -> Result<()> {
        self.stop_nodes(&[index], Signal::KILL).await?;
        self.corrupt_node = None;
        Ok(block_in_place(|| reset_directory(self.nodes.get_data_directory(index)))?)
    }

    /// Restores the copy of an earlier episode, or one that misses only the last seconds.
    async fn roll_back_disk(&mut self, index: usize) -> Result<String> {
        let name = self.nodes.get_name(index).to_owned();
        let data_directory = self.nodes.get_data_directory(index).to_owned();
        let image_directory = self.run.directory.join("images").join(&name);
        self.stop_nodes(&[index], Signal::KILL).await?;
        let is_recent = !image_directory.exists() || self.random.random();
        if is_recent {
            block_in_place(|| copy_directory(&data_directory, &image_directory))?;
            self.end_faults().await?;
            self.wait_until_ready().await?;
            self.sleep_randomly(100..2000).await;
            self.stop_nodes(&[index], Signal::KILL).await?;
        }
        block_in_place(|| copy_directory(&image_directory, &data_directory))?;
        // A copy that may hold a flipped bit must not return after the node has been erased.
        if self.corrupt_node.is_some() {
            std::fs::remove_dir_all(image_directory)?;
        }
        Ok(format!("{name} with {} copy", if is_recent { "a recent" } else { "an earlier episode's" }))
    }

    async fn flip_bits(&mut self, index: usize) -> Result<String> {
        self.stop_nodes(&[index], Signal::KILL).await?;
        self.corrupt_node = Some((index, 0));
        let data_directory = self.nodes.get_data_directory(index);
        let mut flipped_paths: Vec<PathBuf> = Vec::new();
        let file_count = self.random.random_range(1..=3);
        for (path, size_bytes) in list_files(data_directory)?.choose_multiple(&mut self.random, file_count) {
            // Log segments are preallocated, so an offset is drawn from a prefix of random magnitude.
            let bit_count = ((size_bytes * 8) >> self.random.random_range(0..6)).max(1);
            flip_bit(path, self.random.random_range(0..bit_count))?;
            flipped_paths.push(path.strip_prefix(data_directory)?.to_owned());
        }
        Ok(format!("{} in {flipped_paths:?}", self.nodes.get_name(index)))
    }

    async fn advance_replacement(&mut self, index: usize) -> Result<String> {
        let Some(replacement) = &mut self.replacement else {
            let spare_name = format!("spare-{:08x}", rand::random::<u32>());
            let description = format!("{spare_name} joins and {} drains", self.nodes.get_name(index));
            self.replacement = Some(Replacement::start(&mut self.nodes, index, spare_name).await?);
            self.wait_until_ready().await?;
            return self.refresh_topologies().await.map(|()| description);
        };
        if replacement.reverse_direction(&mut self.nodes).await? {
            return Ok("the spare drains".into());
        }
        self.finish_replacement().await.map(|()| "the spare is removed".into())
    }

    async fn finish_replacement(&mut self) -> Result<()> {
        let Some(replacement) = self.replacement.take() else { return Ok(()) };
        // A node that exits on a flipped bit would never take its replicas back.
        self.erase_corrupt_disk().await?;
        self.has_unconfirmed_removal = true;
        replacement.finish(&mut self.nodes, self.run.get_recovery_timeout()).await
    }

    /// Requires every node to know of the removal of the spare. Call it without faults.
    async fn confirm_removal(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_unconfirmed_removal) {
            self.nodes.run_cluster_command(&["confirm"]).await?;
            self.run.count_event("confirmed removals");
        }
        Ok(())
    }

    async fn erase_corrupt_disk(&mut self) -> Result<()> {
        if let Some((index, _)) = self.corrupt_node {
            self.erase_disk(index).await?;
            self.end_faults().await?;
            self.wait_until_ready().await?;
        }
        Ok(())
    }

    /// A partition names the spare, so every node must know it.
    async fn refresh_topologies(&self) -> Result<()> {
        let has_no_flipped_bits =
            |index: &usize| self.corrupt_node.is_none_or(|(corrupt, _)| corrupt != *index);
        let indexes =
            self.list_nodes().into_iter().filter(has_no_flipped_bits).filter(|_| self.replacement.is_some());
        try_join_all(indexes.map(|index| self.nodes.refresh_topology(index))).await.map(drop)
    }

    async fn end_faults(&mut self) -> Result<()> {
        self.run.partition_end_time.lock().get_or_insert_with(Instant::now);
        for index in self.list_nodes() {
            self.nodes.signal_node(index, Signal::CONT)?;
        }
        for index in std::mem::take(&mut self.stopped_nodes) {
            // A new process holds no faults, and does not listen yet.
            self.active_faults.remove(&index);
            self.nodes.start_node(index)?;
        }
        for (index, faults) in std::mem::take(&mut self.active_faults) {
            // The next episode may give another node a wrong time before this one has adopted the correction.
            self.put_faults(index, &json!({"resets_time": faults["resets_time"] == true})).await?;
        }
        Ok(())
    }

    /// Fails if the node has exited without cause.
    fn check_process(&self, index: usize) -> Result<()> {
        ensure!(
            !self.nodes.has_exited(index) || self.corrupt_node.is_some_and(|(corrupt, _)| corrupt == index),
            "node {} exited by itself; see {}",
            self.nodes.get_name(index),
            self.nodes.get_log_path(index).display()
        );
        Ok(())
    }

    async fn wait_until_ready(&mut self) -> Result<()> {
        let timeout = self.run.get_recovery_timeout();
        let deadline = Instant::now() + timeout;
        loop {
            self.list_nodes().into_iter().try_for_each(|index| self.check_process(index))?;
            self.restart_corrupt_node().await?;
            let checks = self.list_nodes().into_iter().map(|index| self.nodes.check_readiness(index));
            let results = join_all(checks).await;
            let problems: Vec<_> =
                results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
            if problems.is_empty() {
                return self.remove_quarantined_data();
            }
            ensure!(
                Instant::now() < deadline,
                "not ready {timeout:?} after the faults ended: {}",
                problems.join("; ")
            );
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn restart_corrupt_node(&mut self) -> Result<()> {
        let Some((index, exit_count)) = self.corrupt_node.filter(|&(index, _)| self.nodes.has_exited(index))
        else {
            return Ok(());
        };
        self.run
            .clock
            .print_event(format_args!("{} exited after its bits were flipped", self.nodes.get_name(index)));
        self.corrupt_node = Some((index, exit_count + 1));
        if exit_count + 1 < MAX_CORRUPT_EXIT_COUNT {
            return self.nodes.start_node(index);
        }
        self.erase_disk(index).await?;
        self.end_faults().await
    }

    /// A node that found the corruption has moved its old content aside, and no longer holds a flipped bit.
    fn remove_quarantined_data(&mut self) -> Result<()> {
        let Some((index, _)) = self.corrupt_node else { return Ok(()) };
        for entry in std::fs::read_dir(self.nodes.get_data_directory(index))? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with("corrupt-") {
                std::fs::remove_dir_all(entry.path())?;
                self.run
                    .clock
                    .print_event(format_args!("{} replaced its corrupt data", self.nodes.get_name(index)));
                self.corrupt_node = None;
            }
        }
        Ok(())
    }
}
