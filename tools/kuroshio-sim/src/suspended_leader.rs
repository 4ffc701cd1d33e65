//! A directed fault for stale reads: a leader resumes, with stopped clocks, after its successor has committed.

use std::time::Duration;

use kuroshio_proto::{Bundle, Mutation, NodeId, Operation, ReadRequest, RequestId, Value, key};
use rand::Rng;

use crate::random::Random;
use crate::{DatabaseClient, LinkFault, Simulation};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_millis(200);

/// Sends a strong read to such a leader while it is still cut off. The check of the history of `client` judges the result.
pub(crate) fn read_from_suspended_leader(
    simulation: &mut Simulation,
    client: &DatabaseClient,
    random: &mut Random,
) {
    let mut commit_value = |simulation: &mut Simulation, gateway: NodeId, value: i64| {
        let mutations =
            vec![Mutation::Set { key: key!["suspended"], value: Value::Int(value), expiry: None }];
        let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &random.random());
        let operation = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
        let result = simulation.block_on(client.clone().call_operation(gateway, operation, COMMIT_TIMEOUT));
        assert!(result.is_ok(), "liveness: a commit through node {gateway} returned {result:?}");
    };
    simulation.wait_until_settled();
    let leader = simulation.find_leader(client.get_route().shard).expect("a settled shard has a leader");
    commit_value(simulation, leader, 1);
    simulation.pause_node(leader, true);
    simulation.partition_nodes(&[leader], LinkFault::Drop);
    commit_value(simulation, simulation.list_other_nodes(&[leader])[0], 2);
    // A read that starts at the end time of the commit would count as concurrent.
    simulation.run_for(Duration::from_millis(1));
    simulation.resume_node(leader);
    let read = Operation::Read(ReadRequest { keys: vec![key!["suspended"]], ..ReadRequest::default() });
    drop(simulation.block_on(client.clone().call_operation(leader, read, READ_TIMEOUT)));
    simulation.end_faults();
}
