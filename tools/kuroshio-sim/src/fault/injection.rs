//! The operations that inject and end faults. Scenarios call them directly, and the schedule at random.

use std::time::Duration;

use kuroshio_proto::{NodeId, ShardId};
use kuroshio_replica::JobKind;
use kuroshio_storage::{FileOperation, StorageError, StoreOperation};

use crate::network::LONG_QUEUE;
use crate::node::{NOMINAL_RATE, Node, Process, ProcessInput};
use crate::{DiskImage, JobFault, LinkFault, NetworkConditions, RollbackScope, Simulation};

/// A failure that a disk reports. It stops the process, which a supervisor starts again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IoFault {
    /// The next operation of this kind on the log fails.
    Log(FileOperation),
    /// The next write of the store fails.
    StoreWrite,
    /// The next flush of the store fails.
    StoreFlush,
    /// The log cannot grow until [`Simulation::clear_io_faults`].
    NoSpace,
    /// The power fails after this many modifications of the log's files, possibly during a start.
    PowerLossAfter(u64),
    /// The same for the history's files.
    HistoryPowerLossAfter(u64),
    /// The next operation of this kind on the history's files fails.
    History(FileOperation),
}

impl Simulation {
    /// Starts `node` unless it is running.
    pub fn start_node(&mut self, node: NodeId) {
        let (node, environment) = self.get_node(node);
        node.start_process(environment);
    }

    /// Kills the process of `node`. Its unsynced log writes stay in the page cache.
    pub fn kill_node(&mut self, node: NodeId) {
        let (node, environment) = self.get_node(node);
        tracing::info!("killing the process");
        node.kill_process(environment);
    }

    /// Stops `node` without notice to its peers, and loses or tears its unsynced writes.
    pub fn cut_power(&mut self, node: NodeId) {
        let (node, environment) = self.get_node(node);
        tracing::info!("cutting the power");
        node.cut_power(environment);
    }

    /// Suspends the process of `node`. With `stops_clock` its clocks stop too, as in a suspended virtual machine.
    pub fn pause_node(&mut self, node: NodeId, stops_clock: bool) {
        let (node, environment) = self.get_node(node);
        tracing::info!(stops_clock, "pausing the process");
        node.pause_process(stops_clock, environment);
    }

    /// Ends a pause of `node`.
    pub fn resume_node(&mut self, node: NodeId) {
        let (node, environment) = self.get_node(node);
        if node.is_paused() {
            tracing::info!("resuming the process");
            node.resume_process(environment);
        }
    }

    /// Lets `node` run only in every second `interval`, for `duration`.
    pub fn pause_intermittently(&mut self, node: NodeId, interval: Duration, duration: Duration) {
        self.pause_node(node, false);
        self.schedule_action(interval, move |simulation| simulation.resume_node(node));
        if let Some(remainder) = duration.checked_sub(2 * interval) {
            self.schedule_action(2 * interval, move |simulation| {
                simulation.pause_intermittently(node, interval, remainder)
            });
        }
    }

    /// Makes the cores of `node` slower than nominal by the factor `cpu_slowdown`, also for its later processes.
    pub fn set_cpu_slowdown(&mut self, node: NodeId, cpu_slowdown: u64) {
        self.get_node(node).0.cpu_slowdown = cpu_slowdown;
        tracing::info!(cpu_slowdown, "setting the CPU speed");
    }

    /// Applies `fault` to the messages from each of `senders` to each of `receivers`.
    pub fn disrupt_links(&mut self, senders: &[NodeId], receivers: &[NodeId], fault: LinkFault) {
        tracing::info!(?senders, ?receivers, ?fault, "disrupting links");
        for &from in senders {
            receivers.iter().for_each(|&to| self.environment.network.disrupt_link(from, to, fault));
        }
    }

    /// Ends the disruption of the links from each of `senders` to each of `receivers`.
    pub fn restore_links(&mut self, senders: &[NodeId], receivers: &[NodeId]) {
        tracing::info!(?senders, ?receivers, "restoring links");
        for &from in senders {
            receivers.iter().for_each(|&to| self.environment.restore_link(from, to));
        }
    }

    /// Applies `fault` to all messages between `side` and the other nodes.
    pub fn partition_nodes(&mut self, side: &[NodeId], fault: LinkFault) {
        let others = self.list_other_nodes(side);
        self.disrupt_links(side, &others, fault);
        self.disrupt_links(&others, side, fault);
    }

    /// Restores every link.
    pub fn heal_network(&mut self) {
        tracing::info!("restoring all links");
        for (from, to) in self.environment.network.list_disrupted_links() {
            self.environment.restore_link(from, to);
        }
    }

    /// Replaces the conditions of all links.
    pub fn set_network_conditions(&mut self, conditions: NetworkConditions) {
        tracing::info!(?conditions, "changing the network");
        self.environment.network.conditions = conditions;
    }

    /// Limits the rate of each connection from `node`, or ends the limit.
    pub fn set_link_rate(&mut self, node: NodeId, bytes_per_s: Option<u64>) {
        self.environment.network.set_link_rate(node, bytes_per_s, LONG_QUEUE);
    }

    /// Like [`Self::set_link_rate`], with queues that drop the messages behind a backlog of `max_queue`.
    pub fn set_link_queue(&mut self, node: NodeId, bytes_per_s: u64, max_queue: Duration) {
        self.environment.network.set_link_rate(node, Some(bytes_per_s), max_queue);
    }

    /// Tells `node` that its connection to `peer` was reset.
    pub fn report_disconnect(&mut self, node: NodeId, peer: NodeId) {
        if node != peer {
            self.send_input(node, ProcessInput::Disconnect(peer));
        }
    }

    /// Like [`Self::step_wall_clock`], and the node's time follows at once, without a comparison with its peers.
    pub fn set_clock_offset(&mut self, node: NodeId, offset_ms: i64) {
        self.step_wall_clock(node, offset_ms);
        let (node, environment) = self.get_node(node);
        tracing::info!("resetting the node's time");
        node.clock.lock().reset_node_time(environment.time_us);
    }

    /// Sets the wall clock of `node` to the correct time plus `offset_ms`.
    pub fn step_wall_clock(&mut self, node: NodeId, offset_ms: i64) {
        let (node, environment) = self.get_node(node);
        tracing::info!(offset_ms, "setting the wall clock");
        node.clock.lock().set_wall_offset(environment.time_us, offset_ms);
    }

    /// Returns the Unix time that `node` uses.
    pub fn get_node_time_ms(&self, node: NodeId) -> u64 {
        self.nodes[&node].clock.lock().read_now(self.environment.time_us).wall_ms
    }

    /// Makes the clocks of `node` advance at `rate_per_mille` thousandths of the correct rate.
    pub fn set_clock_rate(&mut self, node: NodeId, rate_per_mille: u64) {
        let (node, environment) = self.get_node(node);
        tracing::info!(rate_per_mille, "setting the clock rate");
        node.clock.lock().set_rate(environment.time_us, rate_per_mille);
    }

    /// Lets no fsync of the log of `node` complete for `duration`.
    pub fn stall_log(&mut self, node: NodeId, duration: Duration) {
        let end_us = self.get_time_us() + duration.as_micros() as u64;
        self.update_process(node, |process| process.log.stalled_until_us = end_us);
        tracing::info!(?duration, "stalling the log");
    }

    /// Adds `delay` to each fsync of the log of `node`, until the next call or a restart.
    pub fn set_sync_delay(&mut self, node: NodeId, delay: Duration) {
        self.update_process(node, |process| process.log.sync_delay_us = delay.as_micros() as u64);
    }

    /// Lets no fsync of the log of `node` complete until [`Self::end_faults`] or a restart, and if `includes_store`, no
    /// job that writes to its store.
    pub fn hang_disk(&mut self, node: NodeId, includes_store: bool) {
        self.update_process(node, |process| {
            process.log.stalled_until_us = u64::MAX;
            if includes_store {
                let kinds = [JobKind::Apply, JobKind::Flush, JobKind::Snapshot];
                process.job_faults.extend(kinds.map(|kind| (kind, JobFault::StallAll(u64::MAX))));
            }
        });
        tracing::info!(includes_store, "hanging the disk");
    }

    /// Suspends the event loop of one replica, which runs its sequencers, for `duration`.
    pub fn stall_replica(&mut self, shard: ShardId, node: NodeId, duration: Duration) {
        let end_us = self.get_time_us() + duration.as_micros() as u64;
        self.update_process(node, |process| {
            process.replicas.entry(shard).and_modify(|host| host.stalled_until_us = end_us);
        });
        tracing::info!(%shard, ?duration, "stalling the replica");
    }

    /// Applies `fault` to the jobs of `kind` on `node`.
    pub fn inject_job_fault(&mut self, node: NodeId, kind: JobKind, fault: JobFault) {
        self.update_process(node, |process| process.job_faults.extend([(kind, fault)]));
        tracing::info!(?kind, ?fault, "injecting a job fault");
    }

    /// Reports the failure of a pipeline stage to the replica of `shard` on `node`.
    pub fn fail_pipeline(&mut self, shard: ShardId, node: NodeId) {
        self.call_replica(shard, node, |replica, now| replica.abort_epoch(now));
        tracing::info!(%shard, "failing the pipeline");
    }

    /// Makes the leader of `shard` on `node` propose no entries, or ends that.
    pub fn set_writer_paused(&mut self, shard: ShardId, node: NodeId, is_paused: bool) {
        self.call_replica(shard, node, move |replica, _| replica.set_writer_paused(is_paused));
    }

    /// Writes a foreign file that leaves `node` half of its fixed reserve.
    pub fn fill_disk_reserve(&mut self, node: NodeId) {
        self.write_foreign_file(node, self.environment.config.disk_reserve_bytes / 2);
    }

    /// Takes the free space of `node`, except for `unreserved_bytes` and what its accepted writes need.
    pub fn write_foreign_file(&mut self, node: NodeId, unreserved_bytes: u64) {
        let (node, environment) = self.get_node(node);
        let Some(process) = &node.process else { return };
        tracing::info!(unreserved_bytes, "writing a foreign file");
        let flush_bytes =
            node.disk.store.measure_sizes().1 + process.store.get_statistics().memory_bytes as u64;
        let retained_bytes = flush_bytes + process.disk_budget.get_reserved_bytes() + unreserved_bytes;
        node.disk.foreign_bytes += node.disk.get_free_bytes().saturating_sub(retained_bytes);
        process.measure_disk(&node.disk, &environment.config);
    }

    /// Returns the free space on the disk of `node`.
    pub fn measure_free_disk_bytes(&mut self, node: NodeId) -> u64 {
        self.get_node(node).0.disk.get_free_bytes()
    }

    /// Undoes [`Self::write_foreign_file`].
    pub fn remove_foreign_file(&mut self, node: NodeId) {
        let (node, environment) = self.get_node(node);
        node.disk.foreign_bytes = 0;
        node.process.iter().for_each(|process| process.measure_disk(&node.disk, &environment.config));
    }

    /// Makes the disk of `node` fail.
    pub fn inject_io_fault(&mut self, node: NodeId, fault: IoFault) {
        let (node, _) = self.get_node(node);
        tracing::info!(?fault, "injecting an I/O fault");
        node.has_io_fault = true;
        node.needs_restart |= matches!(fault, IoFault::StoreWrite | IoFault::StoreFlush);
        let error = || StorageError::Io(format!("injected {fault:?}"));
        match fault {
            IoFault::Log(operation) => node.disk.file_system.inject_error(operation),
            IoFault::StoreWrite => node.disk.store.inject_error(StoreOperation::Write, error()),
            IoFault::StoreFlush => node.disk.store.inject_error(StoreOperation::Flush, error()),
            IoFault::History(operation) => node.disk.history.inject_error(operation),
            IoFault::HistoryPowerLossAfter(operation_count) => {
                node.loses_power_on_error = true;
                node.disk.history.fail_after_operations(operation_count);
            }
            IoFault::NoSpace => node.disk.file_system.set_capacity_bytes(Some(0)),
            IoFault::PowerLossAfter(operation_count) => {
                node.loses_power_on_error = true;
                node.disk.file_system.fail_after_operations(operation_count);
            }
        }
    }

    /// Cancels the faults of the file systems of `node` that have not occurred.
    pub fn clear_io_faults(&mut self, node: NodeId) {
        let (node, _) = self.get_node(node);
        node.loses_power_on_error = false;
        node.disk.file_system.clear_injected_errors();
        node.disk.history.clear_injected_errors();
        node.disk.file_system.set_capacity_bytes(None);
    }

    /// Returns whether the fault model permits `node` to lose synced data now.
    pub fn permits_damage(&mut self, node: NodeId) -> bool {
        self.record_lost_founders();
        let (node, environment) = self.get_node(node);
        node.list_opened_shards().into_iter().all(|shard| {
            environment.fault_model.permits_damage(shard, node.id, environment.auditor.get_shard(shard))
        })
    }

    /// Returns a copy of the durable content of the disk of `node`.
    pub fn take_disk_image(&self, node: NodeId) -> DiskImage {
        self.nodes[&node].disk.take_image()
    }

    /// Stops `node`, and replaces `scope` of its data directory with that of `image`.
    pub fn roll_back_disk(&mut self, node: NodeId, image: DiskImage, scope: RollbackScope) {
        self.cut_power(node);
        tracing::info!(?scope, "rolling the disk back");
        self.record_damage(node);
        let (node, environment) = self.get_node(node);
        node.disk.restore_image(image, scope, &mut environment.random);
    }

    /// Stops the nodes of `images` and rolls their disks back, although their shards lose commits. That is outside the fault
    /// model, so it ends the audits of all shards, and only the clients' view can be checked afterwards.
    pub fn roll_back_shards(&mut self, images: Vec<(NodeId, DiskImage)>, scope: RollbackScope) {
        self.environment.auditor.end_audits();
        for (node, image) in images {
            self.cut_power(node);
            tracing::info!(?scope, "rolling the disk back beyond the fault model");
            let (node, environment) = self.get_node(node);
            node.disk.restore_image(image, scope, &mut environment.random);
        }
    }

    /// Stops `node`, and gives it an empty data directory and no watermarks, as on a new machine.
    pub fn erase_disk(&mut self, node: NodeId) {
        self.erase_data_disk(node);
        self.get_node(node).0.disk.watermarks = Default::default();
    }

    /// Stops `node`, and gives it an empty data directory.
    pub fn erase_data_disk(&mut self, node: NodeId) {
        self.cut_power(node);
        tracing::info!("erasing the disk");
        self.record_damage(node);
        let (node, environment) = self.get_node(node);
        node.replace_disk(environment);
    }

    /// Inverts one bit of the log's files on `node`, and returns the name of the file.
    pub fn flip_log_bit(&mut self, node: NodeId) -> Option<String> {
        let node = self.record_damage(node);
        node.has_corruption_fault = true;
        let file_name = node.disk.file_system.flip_random_bit();
        tracing::info!(?file_name, "flipped a bit");
        file_name
    }

    /// Makes the next write of the store on `node` find a block that fails its checksum.
    pub fn corrupt_store(&mut self, node: NodeId) {
        let node = self.record_damage(node);
        tracing::info!("corrupting the store");
        node.has_corruption_fault = true;
        node.disk.store.inject_error(StoreOperation::Write, StorageError::Corruption("injected".into()));
    }

    /// Ends every fault, except that clocks keep their offsets, and starts every node.
    pub fn end_faults(&mut self) {
        self.stop_fault_schedule();
        self.heal_network();
        self.set_network_conditions(self.environment.config.network);
        for node in self.list_nodes() {
            self.resume_node(node);
            self.clear_io_faults(node);
            self.set_clock_rate(node, NOMINAL_RATE);
            self.set_cpu_slowdown(node, self.environment.config.cpu_slowdown);
            self.remove_foreign_file(node);
            self.set_link_rate(node, None);
            self.update_process(node, |process| {
                process.job_faults.clear();
                process.log.sync_delay_us = 0;
                if process.log.stalled_until_us == u64::MAX {
                    process.log.stalled_until_us = 0;
                }
            });
            if self.nodes[&node].needs_restart || self.nodes[&node].has_corruption_fault {
                self.kill_node(node);
            }
            self.start_node(node);
        }
    }

    pub(crate) fn list_other_nodes(&self, excluded: &[NodeId]) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|node| !excluded.contains(node)).collect()
    }

    fn update_process(&mut self, node: NodeId, update: impl FnOnce(&mut Process)) {
        self.get_node(node).0.process.as_mut().map(update);
    }

    /// A controller may found a shard on a disk that was erased after its last report. That replica is lost too.
    fn record_lost_founders(&mut self) {
        for (shard, node, disk) in std::mem::take(&mut self.environment.auditor.new_founders) {
            let is_ready = self.get_status(shard, node).is_some_and(|status| status.is_ready);
            if !is_ready && self.nodes.get(&node).is_some_and(|node| node.disk.id != disk) {
                self.environment.fault_model.record_earlier_damage(shard, node);
            }
        }
    }

    fn record_damage(&mut self, node: NodeId) -> &mut Node {
        let (node, environment) = self.get_node(node);
        // Latent damage also destroys the replicas that the node opens before it is detected.
        for (shard, _) in environment.auditor.iter_shards() {
            environment.fault_model.record_damage(shard, node.id, node.start_count);
        }
        node
    }
}
