//! Moves a database between shards, in the role that the catalog has in production.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kuroshio_proto::{MoveStep, Operation, Response, ShardId};
use rand::Rng;

use crate::random::Draw;
use crate::{DatabaseClient, Simulation, TaskResult};

const STEP_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);
const MAX_GAP_US: u64 = 1_500_000;

impl DatabaseClient {
    /// Performs a move, whose `generation` must be the highest so far, and returns whether it was not aborted.
    pub async fn move_database(self, generation: u64, target: ShardId) -> bool {
        let operation = Operation::Move { generation, step: MoveStep::BeginExport { target } };
        loop {
            let result = self.clone().retry_operation(operation.clone(), STEP_TIMEOUT).await;
            let Ok(Response::Move(status)) = result else { panic!("{result:?} is not a move's status") };
            if status.has_export_ended(generation) {
                if status.generation == generation {
                    self.record_move(target);
                }
                return status.generation == generation;
            }
            self.get_handle().sleep_for(STATUS_INTERVAL).await;
        }
    }
}

/// Moves one database to random shards until it is stopped.
pub(crate) struct MoveWorkload {
    is_stopped: Rc<Cell<bool>>,
    task: TaskResult<()>,
}

impl MoveWorkload {
    pub fn start(simulation: &mut Simulation, client: DatabaseClient, shards: Vec<ShardId>) -> Self {
        let (is_stopped, handle) = (Rc::new(Cell::new(false)), simulation.get_handle());
        let (stop_flag, mut random) = (is_stopped.clone(), handle.fork_random());
        let task = simulation.spawn_task(None, async move {
            for generation in 1.. {
                handle.sleep_for(Duration::from_micros(random.random_range(0..=MAX_GAP_US))).await;
                if stop_flag.get() {
                    return;
                }
                let source = client.get_route().shard;
                let targets: Vec<_> = shards.iter().copied().filter(|&shard| shard != source).collect();
                client.clone().move_database(generation, random.choose_value(&targets)).await;
            }
        });
        Self { is_stopped, task }
    }

    pub fn stop_moves(&self) {
        self.is_stopped.set(true);
    }

    /// Waits until the last move has ended, which liveness requires.
    pub fn wait_until_ended(self, simulation: &mut Simulation) {
        simulation.wait_for_task(self.task);
    }
}
