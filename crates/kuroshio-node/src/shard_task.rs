//! The task that runs the turns of one shard's loop, on a thread of its own while it is busy.

mod output_task;

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use kuroshio_core::{ShardInput, ShardLoop};
use tokio::runtime::Handle;

use self::output_task::{OutputSender, spawn_output_task};
use crate::cpu_time::charge_turn;
use crate::load_meter::{LoadMeter, ThreadMode};
use crate::node::Node;
use crate::tick::record_requests;
use crate::watchdog::{MAX_IDLE_INTERVAL, TurnMonitor};

/// With fewer event loops, a dedicated thread takes the core of the loops that perform its outputs.
const MIN_DEDICATED_LOOP_COUNT: usize = 3;

/// Runs `shard_loop` until its replica is removed.
pub(crate) async fn run_shard_task(node: Arc<Node>, mut shard_loop: ShardLoop) {
    node.clock.wait_for_first_comparison().await;
    while run_turns(&node, &mut shard_loop, None).await.is_continue() {
        let (output_node, handle) = (node.clone(), shard_loop.get_handle().clone());
        let (sender, output_task) = spawn_output_task(move |mut replica_outputs| {
            let flow = output_node.update_core(|core, now, outputs| {
                core.handle_replica_outputs(now, &handle, &mut replica_outputs, outputs)
            });
            assert!(flow.is_continue(), "the removal of shard {} must not be offloaded", handle.shard);
        });
        let node = node.clone();
        let run_dedicated =
            move || (Handle::current().block_on(run_turns(&node, &mut shard_loop, Some(sender))), shard_loop);
        let flow;
        (flow, shard_loop) =
            tokio::task::spawn_blocking(run_dedicated).await.expect("a panic ends the process");
        output_task.await.expect("a panic ends the process");
        if flow.is_break() {
            break;
        }
    }
    node.update_core(|core, now, outputs| core.close_shard(now, shard_loop, outputs));
}

/// Returns `Continue` when the load calls for the other mode, and `Break` when the replica is removed.
async fn run_turns(
    node: &Arc<Node>,
    shard_loop: &mut ShardLoop,
    output_sender: Option<OutputSender>,
) -> ControlFlow<()> {
    let mode = if output_sender.is_some() { ThreadMode::Dedicated } else { ThreadMode::Shared };
    let handle = shard_loop.get_handle().clone();
    let monitor = TurnMonitor::register_shard(handle.shard);
    let mut meter = LoadMeter::new(mode, node.clock.read_now().monotonic_us);
    let (mut inputs, mut replica_outputs) = (Vec::new(), Vec::new());
    let mut timer = std::pin::pin!(tokio::time::sleep_until(tokio::time::Instant::now()));
    loop {
        node.ticker.wait_for_turn_phase().await;
        handle.take_inputs(&mut inputs);
        for input in &inputs {
            if let ShardInput::Requests(_, requests) = input {
                record_requests(requests.len());
            }
        }
        let now = node.clock.read_now();
        let run_turn = || {
            if let Err(error) = shard_loop.run_turn(now, &mut inputs, &mut replica_outputs) {
                node.stop_on_storage_error(&error);
            }
            if let Some(sender) = &output_sender {
                sender.offload_outputs(&mut replica_outputs);
            }
            node.update_core(|core, now, outputs| {
                core.handle_replica_outputs(now, &handle, &mut replica_outputs, outputs)
            })
        };
        monitor.monitor_turn(|| charge_turn(&handle, run_turn))?;
        shard_loop.record_turn_duration(node.clock.read_now().monotonic_us.saturating_sub(now.monotonic_us));
        if node.config.worker_thread_count.get() >= MIN_DEDICATED_LOOP_COUNT
            && meter.choose_mode(now.monotonic_us) != mode
        {
            return ControlFlow::Continue(());
        }
        let deadline_us = shard_loop.get_next_deadline_us();
        if deadline_us <= now.monotonic_us || handle.has_inputs() {
            // The tasks that send this turn's outputs may be queued on this thread.
            tokio::task::yield_now().await;
            continue;
        }
        // A timer that fires early costs one turn, which is cheaper than moving it on every turn.
        let deadline = node
            .clock
            .convert_deadline(now, deadline_us.min(now.monotonic_us + MAX_IDLE_INTERVAL.as_micros() as u64));
        if deadline < timer.deadline() || timer.is_elapsed() {
            timer.as_mut().reset(deadline);
        }
        let idle_start = Instant::now();
        tokio::select! {
            biased;
            () = poll_fn(|context| handle.poll_inputs(context)) => {}
            () = &mut timer => {}
        }
        meter.record_idle_time(idle_start.elapsed().as_micros() as u64);
    }
}
