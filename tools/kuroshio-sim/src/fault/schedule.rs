//! Injects faults at random times. Each run enables its own subset of the kinds, so that some runs repeat one kind
//! many times and others mix all. Half of the faults hit a leader, and some closely follow a replica's transition.

mod second_failure;
mod staggered_restart;

use std::time::Duration;

use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::JobKind;
use kuroshio_storage::FileOperation;
use rand::Rng;
use strum::{EnumIter, IntoEnumIterator};

use crate::config::draw_members;
use crate::environment::Environment;
use crate::network::{LONG_QUEUE, SHORT_QUEUE};
use crate::node::NOMINAL_RATE;
use crate::random::{Draw, Random};
use crate::{
    DiskImage, IoFault, JobFault, LinkFault, NetworkConditions, RarePath, RollbackScope, Simulation,
};

/// The range of the duration of a fault, from below a heartbeat interval to above the readmission timeout.
const FAULT_DURATION_US: std::ops::RangeInclusive<u64> = 20_000..=6_000_000;
/// A foreign file grows this many times after its creation, at this interval.
const FOREIGN_FILE_STEP_COUNT: u32 = 3;
const FOREIGN_FILE_INTERVAL: Duration = Duration::from_millis(500);
/// With these factors, the shortest turn of a replica takes 1 to 70 ms.
const SLOW_NODE_SLOWDOWN: std::ops::RangeInclusive<u64> = 150..=10_000;
const MAX_TRANSITION_DELAY_US: u64 = 60_000;
const HOUR_MS: i64 = 3_600_000;
const CLOCK_OFFSETS_MS: [i64; 6] = [-HOUR_MS, -2_000, -100, 100, 2_000, HOUR_MS];

/// A kind of fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
#[expect(missing_docs, reason = "docs/internals/simulator.md describes each kind")]
pub enum FaultKind {
    Crash,
    PowerLoss,
    PowerLossDuringWrite,
    ClusterPowerLoss,
    GracefulRestart,
    SecondFailure,
    Pause,
    IntermittentPause,
    SlowNode,
    SlowLinks,
    PartialCut,
    Partition,
    LastingPartition,
    OneWayPartition,
    LinkFailure,
    ConnectionReset,
    LossyNetwork,
    CappedLink,
    SyncStall,
    SlowDisk,
    HungDisk,
    LogError,
    StoreError,
    DiskAtReserve,
    DiskOutOfSpace,
    BitFlip,
    StoreCorruption,
    EmptyDisk,
    RolledBackDisk,
    StaggeredRestart,
    OutdatedMembership,
    ClockJump,
    WallClockStep,
    ClockDrift,
    MembershipChange,
    LeadershipTransfer,
    ForcedRecovery,
    SequencerPause,
    StageFailure,
    EvaluatorPause,
    EvaluatorFailure,
    ApplyPause,
    BackgroundJobPause,
}

const MEMBERSHIP_FAULT_KINDS: [FaultKind; 8] = {
    use FaultKind::*;
    [
        MembershipChange,
        MembershipChange,
        SecondFailure,
        RolledBackDisk,
        EmptyDisk,
        Partition,
        PowerLoss,
        LossyNetwork,
    ]
};

pub(crate) struct FaultSchedule {
    kinds: Vec<FaultKind>,
    max_gap_us: u64,
    max_duration_us: u64,
    has_lasting_fault: bool,
}

/// The parameters that every kind of fault may use.
#[derive(Clone, Copy)]
struct Target {
    shard: ShardId,
    node: NodeId,
    duration: Duration,
}

impl Environment {
    /// May schedule a fault on `node` or on the leader, because the replica of `shard` has just changed its state.
    pub fn draw_transition_fault(&mut self, shard: ShardId, node: NodeId) {
        if self.random.random_bool(self.transition_fault_probability) {
            let delay_us = self.random.draw_logarithmic(100..=MAX_TRANSITION_DELAY_US);
            let node = self.random.random_ratio(3, 4).then_some(node);
            self.schedule_action(delay_us, move |simulation| simulation.inject_random_fault(shard, node));
        }
    }
}

impl Simulation {
    /// Injects random faults, within the fault model, until [`Self::end_faults`].
    pub fn start_fault_schedule(&mut self) {
        let random = &mut self.environment.random;
        let enabled_probability = random.choose_value(&[0.1, 0.3, 0.3, 1.0]);
        let mut kinds: Vec<_> =
            FaultKind::iter().filter(|_| random.random_bool(enabled_probability)).collect();
        kinds.push(random.choose_value(&[
            FaultKind::Crash,
            FaultKind::PowerLoss,
            FaultKind::Partition,
            FaultKind::Pause,
        ]));
        // A change of the members together with a loss of data has the most states, so some runs concentrate on it.
        if random.random_ratio(1, 6) {
            kinds.truncate(3);
            kinds.extend(MEMBERSHIP_FAULT_KINDS);
        }
        // A disk fills only if the load continues, so some runs have few faults that stop it.
        if random.random_ratio(1, 10) {
            kinds.truncate(2);
            kinds.extend([FaultKind::DiskAtReserve; 4]);
        }
        let max_gap_us = random.choose_value(&[400_000, 1_200_000, 3_000_000]);
        let max_duration_us = random.choose_value(&[400_000, 2_000_000, *FAULT_DURATION_US.end()]);
        self.environment.transition_fault_probability = random.choose_value(&[0.0, 0.03, 0.1]);
        self.environment.confirms_disks = true;
        tracing::info!(?kinds, max_gap_us, max_duration_us, "starting the faults");
        self.fault_schedule =
            Some(FaultSchedule { kinds, max_gap_us, max_duration_us, has_lasting_fault: false });
        self.schedule_next_fault();
    }

    pub(super) fn stop_fault_schedule(&mut self) {
        self.fault_schedule = None;
        self.environment.transition_fault_probability = 0.0;
    }

    fn get_random(&mut self) -> &mut Random {
        &mut self.environment.random
    }

    fn schedule_next_fault(&mut self) {
        let Some(schedule) = &self.fault_schedule else { return };
        let gap_us = self.environment.random.random_range(0..=schedule.max_gap_us);
        self.save_disk_images();
        self.environment.schedule_action(gap_us, |simulation| {
            let (nodes, spec) = (simulation.list_nodes(), simulation.environment.spec.clone());
            let random = simulation.get_random();
            let shard = spec.shards[random.random_range(0..spec.shards.len())].id;
            let node = random.random::<bool>().then(|| random.choose_value(&nodes));
            simulation.inject_random_fault(shard, node);
            simulation.schedule_next_fault();
        });
    }

    /// Saves images for rollbacks.
    fn save_disk_images(&mut self) {
        let is_rollback = |kind| matches!(kind, &FaultKind::RolledBackDisk | &FaultKind::StaggeredRestart);
        if self.fault_schedule.as_ref().is_some_and(|schedule| schedule.kinds.iter().any(is_rollback)) {
            self.nodes.values_mut().for_each(|node| node.images.extend(node.take_intact_image()));
        }
    }

    /// Injects a fault on `node`, or else on the leader of `shard`, or else on any node.
    fn inject_random_fault(&mut self, shard: ShardId, node: Option<NodeId>) {
        let (node, nodes) = (node.or_else(|| self.find_leader(shard)), self.list_nodes());
        let (Some(schedule), random) = (&self.fault_schedule, &mut self.environment.random) else { return };
        let kind = random.choose_value(&schedule.kinds);
        let duration_us = random.draw_logarithmic(*FAULT_DURATION_US.start()..=schedule.max_duration_us);
        let node = node.unwrap_or_else(|| random.choose_value(&nodes));
        if self
            .inject_fault(kind, Target { shard, node, duration: Duration::from_micros(duration_us) })
            .is_some()
        {
            self.environment.coverage.record_fault(kind);
        }
    }

    /// Returns `None` if the fault model or the state of the cluster excludes the fault.
    fn inject_fault(&mut self, kind: FaultKind, target: Target) -> Option<()> {
        use FaultKind::*;
        match kind {
            Crash | PowerLoss | PowerLossDuringWrite | ClusterPowerLoss | GracefulRestart | Pause
            | IntermittentPause | SlowNode => {
                self.inject_process_fault(kind, target);
            }
            Partition | OneWayPartition | LinkFailure | ConnectionReset | LossyNetwork | CappedLink
            | SlowLinks | PartialCut => {
                self.inject_network_fault(kind, target);
            }
            SyncStall | SlowDisk | LogError | StoreError | DiskAtReserve | DiskOutOfSpace => {
                self.inject_disk_fault(kind, target)
            }
            BitFlip | StoreCorruption | EmptyDisk | RolledBackDisk => {
                self.inject_destructive_fault(kind, target)?
            }
            HungDisk | LastingPartition => self.inject_lasting_fault(kind, target)?,
            SecondFailure => self.inject_second_failure(target),
            StaggeredRestart => {
                let image = self.choose_disk_image(target.node);
                self.inject_staggered_restart(target, image)?
            }
            OutdatedMembership => self.inject_outdated_membership(target)?,
            ClockJump | WallClockStep | ClockDrift => self.inject_clock_fault(kind, target),
            MembershipChange | LeadershipTransfer | ForcedRecovery => {
                self.inject_operator_action(kind, target)?
            }
            SequencerPause | StageFailure | EvaluatorPause | EvaluatorFailure | ApplyPause
            | BackgroundJobPause => {
                self.inject_stage_fault(kind, target);
            }
        }
        Some(())
    }

    fn schedule_start(&mut self, node: NodeId, delay: Duration) {
        self.schedule_action(delay, move |simulation| simulation.start_node(node));
    }

    /// Kills the current process of `node` after `delay`, unless it has stopped, and starts another.
    fn schedule_restart(&mut self, node: NodeId, delay: Duration) {
        let start_count = self.nodes[&node].start_count;
        self.schedule_action(delay, move |simulation| {
            if simulation.nodes[&node].start_count == start_count {
                simulation.kill_node(node);
                simulation.schedule_start(node, delay / 2);
            }
        });
    }

    fn inject_process_fault(&mut self, kind: FaultKind, Target { node, duration, .. }: Target) {
        match kind {
            FaultKind::Crash => {
                self.kill_node(node);
                self.schedule_start(node, duration);
            }
            FaultKind::PowerLoss => {
                self.cut_power(node);
                self.schedule_start(node, duration);
            }
            FaultKind::PowerLossDuringWrite => {
                let operation_count = self.get_random().random_range(0..24);
                let faults =
                    [IoFault::PowerLossAfter, IoFault::PowerLossAfter, IoFault::HistoryPowerLossAfter];
                let fault = self.get_random().choose_value(&faults)(operation_count);
                self.inject_io_fault(node, fault);
            }
            FaultKind::ClusterPowerLoss => {
                for node in self.list_nodes() {
                    self.cut_power(node);
                    let delay = duration.mul_f64(self.get_random().random());
                    self.schedule_start(node, delay);
                }
            }
            FaultKind::GracefulRestart => {
                self.begin_handover(node);
                self.schedule_restart(node, duration);
            }
            FaultKind::IntermittentPause => {
                let interval = Duration::from_millis(self.get_random().random_range(20..=300));
                self.pause_intermittently(node, interval, duration);
            }
            FaultKind::SlowNode => {
                let cpu_slowdown = self.get_random().draw_logarithmic(SLOW_NODE_SLOWDOWN);
                self.set_cpu_slowdown(node, cpu_slowdown);
                self.schedule_action(2 * duration, move |simulation| {
                    simulation.set_cpu_slowdown(node, simulation.environment.config.cpu_slowdown)
                });
            }
            _ => {
                let stops_clock = self.get_random().random();
                self.pause_node(node, stops_clock);
                self.schedule_action(duration, move |simulation| simulation.resume_node(node));
            }
        }
    }

    fn inject_network_fault(&mut self, kind: FaultKind, Target { node, duration, .. }: Target) {
        let (nodes, normal_conditions) = (self.list_nodes(), self.environment.config.network);
        let random = self.get_random();
        let (peer, fault) =
            (random.choose_value(&nodes), random.choose_value(&[LinkFault::Drop, LinkFault::Hold]));
        let side: Vec<_> = match random.random_range(0..4) {
            0 => nodes.iter().copied().filter(|other| other.get_region() == node.get_region()).collect(),
            1 => nodes.iter().copied().filter(|&other| other == node || random.random_ratio(1, 3)).collect(),
            _ => vec![node],
        };
        let others: Vec<_> = nodes.into_iter().filter(|other| !side.contains(other)).collect();
        let fault = match kind {
            FaultKind::SlowLinks => {
                LinkFault::Delay(Duration::from_millis(random.draw_logarithmic(10..=600)))
            }
            FaultKind::PartialCut if random.random_ratio(1, 4) => LinkFault::DropPercent(50),
            _ => fault,
        };
        let links = match kind {
            FaultKind::SlowLinks => vec![(side, others)],
            FaultKind::PartialCut => {
                let mut peers = others;
                peers.retain(|other| other.get_region() == peer.get_region());
                let mut links = vec![(side.clone(), peers.clone()), (peers, side)];
                links.rotate_left(random.random_range(0..2));
                links.truncate(random.random_range(1..=2));
                links
            }
            FaultKind::Partition => vec![(side.clone(), others.clone()), (others, side)],
            FaultKind::OneWayPartition if random.random() => vec![(side, others)],
            FaultKind::OneWayPartition => vec![(others, side)],
            FaultKind::LinkFailure => vec![(vec![node], vec![peer]), (vec![peer], vec![node])],
            FaultKind::CappedLink => {
                let bytes_per_s = random.draw_logarithmic(500..=100_000);
                let max_queue = if bytes_per_s.is_multiple_of(2) { SHORT_QUEUE } else { LONG_QUEUE };
                tracing::info!(?side, bytes_per_s, ?max_queue, "capping the links");
                side.iter().for_each(|&node| self.set_link_queue(node, bytes_per_s, max_queue));
                return self.schedule_action(2 * duration, move |simulation| {
                    side.iter().for_each(|&node| simulation.set_link_rate(node, None))
                });
            }
            FaultKind::ConnectionReset => {
                self.report_disconnect(node, peer);
                return self.report_disconnect(peer, node);
            }
            _ => {
                let conditions = NetworkConditions {
                    loss_probability: random.choose_value(&[0.0, 0.03, 0.3]),
                    duplication_probability: random.choose_value(&[0.0, 0.1, 0.3]),
                    late_probability: random.choose_value(&[0.0, 0.02, 0.2]),
                    jitter_us: random.choose_value(&[1_000, 20_000, 150_000]),
                };
                self.set_network_conditions(conditions);
                return self.schedule_action(2 * duration, move |simulation| {
                    simulation.set_network_conditions(normal_conditions)
                });
            }
        };
        for (senders, receivers) in links {
            self.disrupt_links(&senders, &receivers, fault);
            self.schedule_action(duration, move |simulation| simulation.restore_links(&senders, &receivers));
        }
    }

    /// A run has at most one, because more would usually stop every shard.
    fn inject_lasting_fault(&mut self, kind: FaultKind, target: Target) -> Option<()> {
        (!std::mem::replace(&mut self.fault_schedule.as_mut()?.has_lasting_fault, true)).then_some(())?;
        if kind == FaultKind::HungDisk {
            let includes_store = self.get_random().random();
            self.hang_disk(target.node, includes_store);
        } else {
            self.inject_network_fault(
                FaultKind::Partition,
                Target { duration: Duration::from_hours(24), ..target },
            );
        }
        Some(())
    }

    /// The file also takes the space that the node frees. The node may then miss writes, for which it has no space.
    fn inject_foreign_file(&mut self, target @ Target { node, duration, .. }: Target) {
        // From twice the fixed reserve to 1/32 of it, where only small entries fit.
        let unreserved_bytes =
            (2 * self.environment.config.disk_reserve_bytes) >> self.get_random().random_range(0..=6);
        let is_paused = self.get_random().random();
        for step in 0..=FOREIGN_FILE_STEP_COUNT {
            self.schedule_action(FOREIGN_FILE_INTERVAL * step, move |simulation| {
                if simulation.fault_schedule.is_some() {
                    simulation.write_foreign_file(node, unreserved_bytes);
                    if is_paused && step == FOREIGN_FILE_STEP_COUNT {
                        simulation.inject_fault(FaultKind::Pause, target);
                    }
                }
            });
        }
        self.schedule_action(
            FOREIGN_FILE_INTERVAL * FOREIGN_FILE_STEP_COUNT + 2 * duration,
            move |simulation| simulation.remove_foreign_file(node),
        );
    }

    fn inject_disk_fault(&mut self, kind: FaultKind, target @ Target { node, duration, .. }: Target) {
        use FileOperation::*;
        match kind {
            FaultKind::SyncStall => self.stall_log(node, duration),
            FaultKind::SlowDisk => {
                let delay = Duration::from_millis(self.get_random().draw_logarithmic(10..=300));
                self.set_sync_delay(node, delay);
                self.schedule_action(2 * duration, move |simulation| {
                    simulation.set_sync_delay(node, Duration::ZERO)
                });
            }
            FaultKind::LogError => {
                let operation = self.get_random().choose_value(&[Sync, Sync, Write, Read, Directory]);
                self.inject_io_fault(node, IoFault::Log(operation));
            }
            FaultKind::StoreError => {
                let history_fault =
                    IoFault::History(self.get_random().choose_value(&[Sync, Write, Directory]));
                let fault = self.get_random().choose_value(&[
                    IoFault::StoreWrite,
                    IoFault::StoreFlush,
                    history_fault,
                ]);
                self.inject_io_fault(node, fault);
            }
            FaultKind::DiskAtReserve => self.inject_foreign_file(target),
            _ => {
                self.inject_io_fault(node, IoFault::NoSpace);
                self.schedule_action(duration, move |simulation| simulation.clear_io_faults(node));
            }
        }
    }

    fn inject_destructive_fault(
        &mut self,
        kind: FaultKind,
        Target { node, duration, .. }: Target,
    ) -> Option<()> {
        self.permits_damage(node).then_some(())?;
        match kind {
            // A running process may never read the damage, so a restart bounds the time for which it is latent.
            FaultKind::BitFlip => {
                self.flip_log_bit(node);
                self.schedule_restart(node, duration);
            }
            FaultKind::StoreCorruption => {
                self.corrupt_store(node);
                self.schedule_restart(node, duration);
            }
            FaultKind::EmptyDisk => {
                match self.get_random().random_ratio(1, 4) {
                    true => self.erase_data_disk(node),
                    false => self.erase_disk(node),
                }
                self.schedule_start(node, duration);
            }
            _ => {
                self.permits_rollback(node).then_some(())?;
                let image = self.choose_disk_image(node);
                let random = &mut self.environment.random;
                let is_partial = image.id == self.nodes[&node].disk.id && random.random_ratio(1, 3);
                let scope = match is_partial {
                    true => random.choose_value(&[RollbackScope::Log, RollbackScope::Store]),
                    false if random.random_ratio(1, 4) => RollbackScope::DataDisk,
                    false => RollbackScope::Directory,
                };
                self.roll_back_disk(node, image, scope);
                self.schedule_start(node, duration);
            }
        }
        Some(())
    }

    /// An image of the catalog's sole voter names no node that could reveal its age. Only `set_members` can make such a catalog grow.
    fn permits_rollback(&mut self, node: NodeId) -> bool {
        self.permits_damage(node)
            && !(self.environment.auditor.iter_shards())
                .any(|(shard, audit)| shard == ShardId::CATALOG && audit.sole_voters.contains(&node))
    }

    fn choose_disk_image(&mut self, node: NodeId) -> DiskImage {
        self.environment.random.choose_value(&self.nodes[&node].images)
    }

    fn inject_clock_fault(&mut self, kind: FaultKind, Target { node, duration, .. }: Target) {
        if kind == FaultKind::ClockJump {
            let offset_ms = self.get_random().choose_value(&CLOCK_OFFSETS_MS);
            self.set_clock_offset(node, offset_ms);
            let correct_clock =
                if self.get_random().random() { Self::set_clock_offset } else { Self::step_wall_clock };
            self.schedule_action(2 * duration, move |simulation| correct_clock(simulation, node, 0));
        } else if kind == FaultKind::WallClockStep {
            let offset_ms = self.get_random().choose_value(&CLOCK_OFFSETS_MS);
            for node in self.list_nodes() {
                if self.get_random().random_ratio(3, 4) {
                    self.step_wall_clock(node, offset_ms);
                    // A node may not notice a shorter step.
                    let duration = duration + kuroshio_core::CLOCK_UPDATE_INTERVAL;
                    self.schedule_action(duration, move |simulation| simulation.step_wall_clock(node, 0));
                }
            }
        } else {
            let rate_per_mille = self.get_random().choose_value(&[100, 500, 2_000, 5_000]);
            self.set_clock_rate(node, rate_per_mille);
            self.schedule_action(duration, move |simulation| simulation.set_clock_rate(node, NOMINAL_RATE));
        }
    }

    fn inject_operator_action(&mut self, kind: FaultKind, Target { shard, node, .. }: Target) -> Option<()> {
        let Environment { config, spec, random, fault_model, auditor, .. } = &mut self.environment;
        match kind {
            // The controllers own the memberships.
            FaultKind::MembershipChange if config.placement.is_some() => None,
            FaultKind::MembershipChange => {
                let survive = spec.shards.iter().find(|founded| founded.id == shard)?.survive;
                let nodes = draw_members(spec, shard.get_region(), survive, random);
                let is_pending = fault_model.requested_targets.contains_key(&shard);
                (!is_pending && fault_model.tolerates_damage(shard, None, &nodes))
                    .then(|| self.set_members(shard, nodes))
            }
            FaultKind::LeadershipTransfer => {
                let successor = random.choose_value(&auditor.get_shard(shard).voters);
                self.transfer_leadership(shard, successor);
                Some(())
            }
            _ => self.inject_forced_recovery(shard, node),
        }
    }

    fn inject_forced_recovery(&mut self, shard: ShardId, node: NodeId) -> Option<()> {
        let status = self.get_status(shard, node)?;
        let (absent, voters) = (status.waiting_for.clone(), status.voters.clone());
        let Environment { fault_model, auditor, coverage, .. } = &mut self.environment;
        // The override is safe if the disk is current, which the operator must know.
        let is_disk_current = !fault_model.list_damaged_shards(node).contains(&shard);
        (is_disk_current && !absent.is_empty() && !fault_model.forced_shards.contains(&shard))
            .then_some(())?;
        if voters.len() == 2
            && let Some(&other) = voters.iter().find(|voter| absent.contains(voter))
        {
            // The command refuses a node that answers. Its disk then lacks a membership, like an old copy.
            let is_down = self.nodes.get(&other)?.process.is_none();
            (is_down && fault_model.permits_damage(shard, other, auditor.get_shard(shard))).then_some(())?;
            fault_model.record_damage(shard, other, self.nodes[&other].start_count);
            fault_model.forced_shards.insert(shard);
            coverage.record_path(RarePath::SoleVoterForced);
        }
        self.force_recovery(shard, node, absent);
        Some(())
    }

    fn inject_stage_fault(&mut self, kind: FaultKind, Target { shard, node, duration }: Target) {
        let end_us = self.get_time_us() + duration.as_micros() as u64;
        let stall =
            self.get_random().choose_value(&[JobFault::StallAll(end_us), JobFault::StallNext(end_us)]);
        match kind {
            FaultKind::SequencerPause => self.stall_replica(shard, node, duration),
            FaultKind::StageFailure => self.fail_pipeline(shard, node),
            FaultKind::EvaluatorPause => self.inject_job_fault(node, JobKind::Evaluate, stall),
            FaultKind::EvaluatorFailure => self.inject_job_fault(node, JobKind::Evaluate, JobFault::DropNext),
            FaultKind::ApplyPause => self.inject_job_fault(node, JobKind::Apply, stall),
            _ => {
                let job_kinds = [
                    JobKind::Read,
                    JobKind::ReadLog,
                    JobKind::Flush,
                    JobKind::ReadSnapshot,
                    JobKind::Snapshot,
                ];
                let job_kind = self.get_random().choose_value(&job_kinds);
                self.inject_job_fault(node, job_kind, stall);
            }
        }
    }
}
