//! Delivers copies of the admin token's requests through random nodes and at any later time, as a proxy or an
//! application's own repetition can, while their name is deleted and created again.
//!
//! All copies of a commit or cancellation under a string id must have one outcome, whether or not they name an
//! incarnation. The settings of a bound `PUT` must appear in no other incarnation.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kuroshio_catalog::{Binding, Catalog, DatabaseDefinition, Grant};
use kuroshio_proto::{
    Bundle, DatabaseSettings, NodeId, Operation, Outcome, RequestError, RequestId, Response,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::ClusterHandle;

const OPERATION_TIMEOUT: Duration = Duration::from_secs(2);

struct Request {
    request_id: RequestId,
    incarnation: Option<u64>,
    first_outcome: RefCell<Option<Outcome>>,
}

#[derive(Default)]
pub(super) struct IncarnationWorkload {
    requests: RefCell<Vec<Rc<Request>>>,
}

/// Returns the `max_feed_bytes` that the updates of `incarnation` set.
fn compute_marker(incarnation: u64) -> u64 {
    DatabaseSettings::default().max_feed_bytes + 1 + incarnation
}

impl IncarnationWorkload {
    /// Sends a new request, or a copy of an earlier one, to the name of `definition`, as the gateway of `node` does.
    pub async fn deliver_request(
        &self,
        catalog: &Catalog,
        mut definition: DatabaseDefinition,
        node: NodeId,
        handle: &ClusterHandle,
    ) -> Result<(), RequestError> {
        let (mut random, grant) = (handle.fork_random(), Grant::ClusterAdmin);
        let record = catalog.resolve_database(&definition.name).await?;
        let expected_limits =
            [DatabaseSettings::default().max_feed_bytes, compute_marker(record.get_incarnation().0)];
        assert!(
            expected_limits.contains(&record.settings.max_feed_bytes),
            "incarnations: an update of another incarnation has changed {record:?}"
        );
        let database = catalog.authorize_database(&grant, &record)?;
        let copy = self.requests.borrow().choose(&mut random).filter(|_| random.random_bool(0.7)).cloned();
        let request = copy.unwrap_or_else(|| {
            let request = Rc::new(Request {
                request_id: RequestId::Permanent(random.random::<u64>().to_string().into()),
                incarnation: random.random_bool(0.5).then_some(database.get_incarnation().0),
                first_outcome: RefCell::default(),
            });
            self.requests.borrow_mut().push(request.clone());
            request
        });
        let Request { request_id, incarnation, first_outcome } = &*request;
        let operation = match (random.random_range(0..8), *incarnation) {
            (0, Some(incarnation)) => {
                definition.incarnation = Some(incarnation);
                definition.settings.max_feed_bytes = Some(compute_marker(incarnation));
                return catalog.create_databases(vec![definition]).await.map(drop);
            }
            (1 | 2, _) => Operation::Cancel(request_id.clone()),
            _ => Operation::new_commit(request_id.clone(), Bundle::default()),
        };
        let binding = Binding::for_operation(&operation, *incarnation);
        catalog.require_binding(&grant, &record.name, &database, binding, OPERATION_TIMEOUT).await?;
        let result = handle.call_operation(node, database.route, &operation, OPERATION_TIMEOUT).await;
        if let Response::Outcome(outcome) = catalog.resolve_fenced_result(result)? {
            let expected = first_outcome.borrow_mut().get_or_insert(outcome.clone()).clone();
            assert!(
                outcome == expected,
                "incarnations: request {request_id} with {binding:?} returned {expected:?}, and then {outcome:?}"
            );
        }
        Ok(())
    }
}
