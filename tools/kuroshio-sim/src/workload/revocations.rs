//! Revokes tokens whose earlier authentications stay in use, as on a gateway whose copy of the catalog has stopped.
//!
//! Each token increments its own counter in databases that move between shards. After the confirmation of its
//! revocation, no request of the token may succeed, and no earlier one may change a counter. Some revocations are imported, as by a
//! restore, and the import of an older backup must undo none.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kuroshio_catalog::{Access, Catalog, Credential, DatabaseScope, TokenDefinition};
use kuroshio_proto::{
    Authentication, Bundle, CounterOperation, DatabaseId, Entry, FencedRoute, Mutation, NodeId, Operation,
    ReadRequest, RequestError, Response, Route, key,
};
use rand::Rng;

use crate::random::Draw;
use crate::{ClusterHandle, Simulation};

const MAX_TOKEN_COUNT: usize = 3;
const MAX_LIFETIME_MS: u64 = 2_000;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Covers the lifetime of a token, and its revocation without faults.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

struct TrackedToken {
    authentication: Authentication,
    is_confirmed: Cell<bool>,
    /// The counter in each database at the first read after the confirmation.
    final_counters: RefCell<BTreeMap<DatabaseId, Vec<Option<Entry>>>>,
}

#[derive(Default)]
pub(super) struct RevocationWorkload {
    tokens: RefCell<Vec<Rc<TrackedToken>>>,
}

impl RevocationWorkload {
    /// Issues and revokes a token, or uses one in the database at one of `routes`.
    pub async fn run_operation(
        &self,
        catalog: &Catalog,
        node: NodeId,
        routes: &[Route],
        handle: &ClusterHandle,
    ) {
        let (mut random, tokens) = (handle.fork_random(), self.tokens.borrow().clone());
        if tokens.len() < MAX_TOKEN_COUNT && random.random_bool(0.2) {
            let lifetime = Duration::from_millis(random.random_range(0..=MAX_LIFETIME_MS));
            let result = self.issue_and_revoke_token(catalog, lifetime, handle).await;
            tracing::debug!(?result, "a revocation ended");
        } else if !tokens.is_empty() && !routes.is_empty() {
            let token = &tokens[random.random_range(0..tokens.len())];
            token.check_requests(node, random.choose_value(routes), handle).await;
        }
    }

    async fn issue_and_revoke_token(
        &self,
        catalog: &Catalog,
        lifetime: Duration,
        handle: &ClusterHandle,
    ) -> Result<(), RequestError> {
        let definition = TokenDefinition::new(vec![DatabaseScope::Prefix(String::new())], Access::Write);
        let issued = catalog.create_token(None, definition).await?;
        let authentication = catalog.build_authentication(&Credential::from_token(&issued.token));
        let token = Rc::new(TrackedToken {
            authentication,
            is_confirmed: false.into(),
            final_counters: RefCell::default(),
        });
        self.tokens.borrow_mut().push(token.clone());
        handle.sleep_for(lifetime).await;
        let id = &issued.record.id;
        if handle.fork_random().random() {
            let unconfirmed_nodes = catalog.revoke_token(id).await?;
            token
                .is_confirmed
                .set(unconfirmed_nodes.expect("revocation: an issued token is not found").is_empty());
            return Ok(());
        }
        let export_record =
            || catalog.export_tokens().into_iter().find(|exported| exported.id == *id)?.record;
        let record = export_record();
        let is_invalidated = catalog.import_token(id, None, None).await?;
        assert!(is_invalidated, "revocation: an imported revocation has not invalidated its token");
        token.is_confirmed.set(catalog.confirm_fences().await?.is_empty());
        catalog.import_token(id, record.as_deref(), None).await?;
        assert!(
            catalog.synchronize_copy().await.is_none() || export_record().is_none(),
            "revocation: the import of an older backup has restored a revoked token"
        );
        Ok(())
    }

    /// Checks every token in the databases at all `routes`, after the faults and a change of their leaders.
    pub fn check_tokens(&self, simulation: &mut Simulation, routes: &[Route]) {
        let tokens = self.tokens.borrow().clone();
        simulation.run_until(CONFIRMATION_TIMEOUT, |_| tokens.iter().all(|token| token.is_confirmed.get()));
        for route in routes.iter().filter(|_| tokens.iter().any(|token| token.is_confirmed.get())) {
            let leader = simulation.find_leader(route.shard);
            let is_follower =
                |&node: &NodeId| Some(node) != leader && simulation.get_status(route.shard, node).is_some();
            if let Some(follower) = simulation.list_nodes().into_iter().find(is_follower) {
                simulation.transfer_leadership(route.shard, follower);
                simulation.run_until(OPERATION_TIMEOUT, |simulation| {
                    simulation.find_leader(route.shard) == Some(follower)
                });
            }
        }
        let (handle, node, routes) = (simulation.get_handle(), simulation.list_nodes()[0], routes.to_vec());
        simulation.block_on(async move {
            for token in tokens.iter().filter(|token| token.is_confirmed.get()) {
                for &route in &routes {
                    token.check_requests(node, route, &handle).await;
                }
            }
        });
    }
}

impl TrackedToken {
    async fn check_requests(&self, node: NodeId, route: Route, handle: &ClusterHandle) {
        let (was_confirmed, mut random) = (self.is_confirmed.get(), handle.fork_random());
        let key = key![self.authentication.secret.0.to_string().as_str()];
        let read = Operation::Read(ReadRequest { keys: vec![key.clone()], ..ReadRequest::default() });
        let mutations =
            vec![Mutation::Counter { key, operation: CounterOperation::WrappingAdd(1), expiry: None }];
        let request_id = random.random::<u64>().to_string().parse().expect("a number is a valid request id");
        let commit = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
        let operation = if random.random_bool(0.7) { &commit } else { &read };
        let authenticated_route = FencedRoute { authentication: Some(self.authentication), ..route.into() };
        let result = handle.call_operation(node, authenticated_route, operation, OPERATION_TIMEOUT).await;
        if !was_confirmed {
            return;
        }
        assert!(result.is_err(), "revocation: a token got {result:?} after its confirmed revocation");
        if let Ok(Response::Read(response)) =
            handle.call_operation(node, route, &read, OPERATION_TIMEOUT).await
        {
            let mut counters = self.final_counters.borrow_mut();
            let expected = counters.entry(route.database).or_insert_with(|| response.entries.clone());
            assert!(
                response.entries == *expected,
                "revocation: a token changed a counter after its confirmed revocation"
            );
        }
    }
}
