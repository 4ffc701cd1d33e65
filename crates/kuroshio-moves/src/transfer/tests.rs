use std::sync::Arc;

use bytes::Bytes;
use kuroshio_admission::ByteBudget;
use kuroshio_proto::*;
use kuroshio_routing::{ClusterClient, Delivery, ResultSink, Submission};
use parking_lot::Mutex;

use super::*;
use crate::MoveConfig;

const BUDGET_BYTES: usize = 16 << 20;
const MOVE_COUNT: usize = 8;

/// Sources with endless move logs, and a target that never answers.
#[derive(Default)]
struct StalledCluster {
    chunk_bytes: usize,
    /// The time that each read takes.
    read_us: u64,
    /// The `max_bytes` of each read.
    read_limits: Mutex<Vec<u32>>,
    pending_writes: Mutex<Vec<(ShardRequest, Arc<dyn ResultSink>)>>,
}

impl ClusterClient for StalledCluster {
    fn submit_requests(&self, submissions: Vec<Submission>, _: Duration, sink: Arc<dyn ResultSink>) {
        for Submission { tag, request } in submissions {
            let Ok(Operation::Move {
                step: MoveStep::ReadChunk { start: MoveCursor::Log(number), max_bytes },
                ..
            }) = codec::decode(&request.operation)
            else {
                self.pending_writes.lock().push((request, sink.clone()));
                continue;
            };
            self.read_limits.lock().push(max_bytes);
            let chunk = Some(MoveChunk {
                start: MoveCursor::Log(number),
                end: MoveCursor::Log(number + 1),
                is_current: false,
                is_sealed: false,
                is_deletion: false,
                fences: Default::default(),
                writes: vec![0; self.chunk_bytes].into(),
                descriptor: Bytes::new(),
            });
            let residence = Residence::Exporting { target: ShardId(2) };
            let status =
                MoveStatus { term: 1, move_generation: 1, residence, chunk, ..MoveStatus::default() };
            let result = codec::encode::<OperationResult>(&Ok(Response::Move(Box::new(status))));
            sink.deliver_results(vec![Delivery::new(tag, result)]);
        }
    }

    fn send_control_message(&self, _: NodeId, _: Bytes) {}

    fn read_clock(&self) -> Now {
        Now { monotonic_us: self.read_us * self.read_limits.lock().len() as u64, ..Now::default() }
    }

    fn sleep_for(&self, _: Duration) -> BoxFuture<'static, ()> {
        async { futures::pending!() }.boxed()
    }

    fn fill_random(&self, _: &mut [u8]) {}
}

#[test]
fn unacknowledged_chunks_of_all_moves_stay_within_the_memory_budget() {
    for (chunk_bytes, expected_move_counts) in [(512 << 10, [MOVE_COUNT, MOVE_COUNT - 1]), (20 << 20, [1, 1])]
    {
        let cluster = Arc::new(StalledCluster { chunk_bytes, ..StalledCluster::default() });
        let budget = ByteBudget::new("chunks", BUDGET_BYTES);
        let driver =
            &MoveDriver::new(cluster.clone(), None, Arc::default(), budget.clone(), MoveConfig::default());
        let run_transfer = |index| async move {
            let [route, target] =
                [1, 2].map(|shard| Route { shard: ShardId(shard), database: DatabaseId(index as u64) });
            let (assignment, mut progress_us) = (MoveAssignment { route, generation: 1, term: 1 }, 0);
            let mut transfer =
                Transfer::new(driver, assignment, target, MoveCursor::Log(0), 0, &mut progress_us);
            transfer.window_bytes = BUDGET_BYTES;
            transfer.run_to_end().await
        };
        let mut transfers: Vec<_> = (0..MOVE_COUNT).map(|index| run_transfer(index).boxed()).collect();
        // The moves that waited continue once the first has ended.
        for expected_move_count in expected_move_counts {
            assert!(transfers.iter_mut().all(|transfer| transfer.now_or_never().is_none()));
            let mut writes = cluster.pending_writes.lock();
            let pending_bytes = writes.len() * chunk_bytes;
            assert!(pending_bytes <= BUDGET_BYTES + (4 << 20), "pending_bytes is {pending_bytes}");
            assert_eq!(budget.get_reserved_bytes(), pending_bytes);
            assert_eq!(
                writes.chunk_by(|first, second| first.0.route == second.0.route).count(),
                expected_move_count
            );
            drop(transfers.remove(0));
            let ended_route = writes[0].0.route;
            writes.retain(|(request, _)| request.route != ended_route);
        }
    }
}

#[test]
fn slow_source_is_asked_for_larger_chunks_of_its_log() {
    for (read_us, expected) in [(1_000, [512 << 10, 512 << 10]), (100_000, [512 << 10, 2 << 20])] {
        let cluster =
            Arc::new(StalledCluster { chunk_bytes: 512 << 10, read_us, ..StalledCluster::default() });
        let budget = ByteBudget::new("chunks", BUDGET_BYTES);
        let driver = MoveDriver::new(cluster.clone(), None, Arc::default(), budget, MoveConfig::default());
        let [route, target] = [1, 2].map(|shard| Route { shard: ShardId(shard), database: DatabaseId(1) });
        let (assignment, mut progress_us) = (MoveAssignment { route, generation: 1, term: 1 }, 0);
        let mut transfer =
            Transfer::new(&driver, assignment, target, MoveCursor::Log(0), 0, &mut progress_us);
        assert!(transfer.run_to_end().now_or_never().is_none());
        assert_eq!(*cluster.read_limits.lock(), expected);
    }
}
