//! Creates, moves, deletes and resolves databases through the production catalog of random nodes.
//!
//! A database whose creation was acknowledged, and that is never deleted, must resolve to the same id and a usable route on
//! every node. After the faults, every node's copy must agree with the shards on every name.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_catalog::{Catalog, DatabaseDefinition};
use kuroshio_proto::{NodeId, Operation, Route, ShardId, UnknownReason};
use rand::Rng;

use super::database::get_unknown_reason;
use super::incarnations::IncarnationWorkload;
use super::revocations::RevocationWorkload;
use super::tokens::{TENANT_NAME, TokenWorkload};
use crate::random::{Draw, Random};
use crate::{ClusterHandle, Simulation};

const PERMANENT_NAMES: [&str; 3] = ["permanent-0", "permanent-1", "permanent-2"];
const DELETED_NAMES: [&str; 2] = ["deleted-0", "deleted-1"];
const MAX_GAP_US: u64 = 600_000;
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Clones share their observations.
#[derive(Clone, Default)]
pub(crate) struct CatalogWorkload(Rc<Observations>);

#[derive(Default)]
struct Observations {
    /// The first route of each name that has resolved. It remains usable forever.
    routes: RefCell<BTreeMap<&'static str, Route>>,
    created_names: RefCell<Vec<&'static str>>,
    tokens: TokenWorkload,
    revocations: RevocationWorkload,
    incarnations: IncarnationWorkload,
    is_stopped: Cell<bool>,
}

impl CatalogWorkload {
    pub fn start(simulation: &mut Simulation) -> Self {
        let workload = Self::default();
        workload.clone().start_operation(simulation, simulation.get_handle().fork_random());
        workload
    }

    pub fn stop_operations(&self) {
        self.0.is_stopped.set(true);
    }

    /// Waits until all copies of the catalog agree with the shards, which liveness requires.
    pub fn check_convergence(self, simulation: &mut Simulation) {
        self.0.revocations.check_tokens(simulation, &self.list_permanent_routes());
        for name in PERMANENT_NAMES.into_iter().chain(DELETED_NAMES).chain([TENANT_NAME]) {
            simulation.poll_until(|simulation| {
                let get_catalog = |node| Some((node, simulation.get_catalog(node)?));
                let catalogs: Option<Vec<_>> = simulation.list_nodes().into_iter().map(get_catalog).collect();
                let catalogs = catalogs.ok_or("a node is stopped")?;
                let (workload, handle) = (self.clone(), simulation.get_handle());
                let is_converged =
                    simulation.block_on(async move { workload.is_converged(name, &catalogs, &handle).await });
                is_converged
                    .then_some(())
                    .ok_or_else(|| format!("the catalogs and the shard disagree on {name}"))
            });
        }
    }

    async fn is_converged(
        &self,
        name: &'static str,
        catalogs: &[(NodeId, Arc<Catalog>)],
        handle: &ClusterHandle,
    ) -> bool {
        let (gateway, catalog) = &catalogs[0];
        self.resolve_name(name, catalog, *gateway, handle).await;
        let record = catalog.get_cached_database(name);
        tracing::debug!(?record, "comparing the copies of the catalog");
        if catalogs.iter().any(|(_, other)| !other.is_ready() || other.get_cached_database(name) != record) {
            return false;
        }
        let Some(route) = self.0.routes.borrow().get(name).copied() else { return record.is_none() };
        let result = handle.call_operation(*gateway, route, &Operation::Describe, DESCRIBE_TIMEOUT).await;
        tracing::debug!(?route, ?result, "comparing the catalog with the shard");
        match record {
            Some(record) => result.is_ok() && record.move_target.is_none(),
            None => get_unknown_reason(&result) == Some(UnknownReason::DatabaseNotFound),
        }
    }

    fn start_operation(self, simulation: &mut Simulation, mut random: Random) {
        if self.0.is_stopped.get() {
            return;
        }
        let node = random.choose_value(&simulation.list_nodes());
        if let Some(catalog) = simulation.get_catalog(node) {
            let name = random.choose_value(&[&PERMANENT_NAMES[..], &DELETED_NAMES].concat());
            let spec = &simulation.environment.spec;
            let shards: Vec<_> = spec.shards.iter().filter(|shard| shard.id != ShardId::CATALOG).collect();
            let shard = random.choose_value(&shards);
            let target = shard.id;
            let home_region = &spec.regions[usize::from(shard.id.get_region().0)].name;
            let definition = DatabaseDefinition {
                survive: Some(shard.survive),
                ..DatabaseDefinition::new(name, home_region)
            };
            let (workload, handle, choice) =
                (self.clone(), simulation.get_handle(), random.random_range(0..4));
            simulation.spawn_task(Some(node), async move {
                if choice == 0 && catalog.create_databases(vec![definition]).await.is_ok() {
                    workload.0.created_names.borrow_mut().push(name);
                } else if choice == 1 && DELETED_NAMES.contains(&name) {
                    let result = catalog.delete_database(name, None).await;
                    tracing::debug!(name, ?result, "a deletion ended");
                } else if choice == 2 {
                    let result = catalog.move_database_to_shard(name, target).await;
                    tracing::debug!(name, ?result, "a move was requested");
                }
                workload.resolve_name(name, &catalog, node, &handle).await;
            });
        }
        self.clone().start_token_operation(simulation, &mut random);
        self.clone().start_revocation_operation(simulation, &mut random);
        let gap = Duration::from_micros(random.random_range(0..=MAX_GAP_US));
        simulation.schedule_action(gap, |simulation| self.start_operation(simulation, random));
    }

    fn list_permanent_routes(&self) -> Vec<Route> {
        PERMANENT_NAMES.iter().filter_map(|name| self.0.routes.borrow().get(name).copied()).collect()
    }

    fn start_revocation_operation(self, simulation: &mut Simulation, random: &mut Random) {
        let (node, handle) = (random.choose_value(&simulation.list_nodes()), simulation.get_handle());
        let Some(catalog) = simulation.get_catalog(node) else { return };
        simulation.spawn_task(Some(node), async move {
            self.0.revocations.run_operation(&catalog, node, &self.list_permanent_routes(), &handle).await
        });
    }

    fn start_token_operation(self, simulation: &mut Simulation, random: &mut Random) {
        let node = random.choose_value(&simulation.list_nodes());
        let Some(catalog) = simulation.get_catalog(node) else { return };
        let spec = &simulation.environment.spec;
        let shard =
            spec.shards.iter().find(|shard| shard.id != ShardId::CATALOG).expect("a tenant shard exists");
        let home_region = &spec.regions[usize::from(shard.id.get_region().0)].name;
        let definition = DatabaseDefinition {
            survive: Some(shard.survive),
            ..DatabaseDefinition::new(TENANT_NAME, home_region)
        };
        self.clone().start_delivery(simulation, node, catalog.clone(), definition.clone());
        let (handle, replaces_tenant) = (simulation.get_handle(), random.random_bool(0.2));
        simulation.spawn_task(Some(node), async move {
            let result = match replaces_tenant {
                true => self.0.tokens.replace_tenant(&catalog, definition).await,
                false => self.0.tokens.use_token(&catalog, node, &handle, &self.0.is_stopped).await,
            };
            tracing::debug!(replaces_tenant, ?result, "a token operation ended");
        });
    }

    fn start_delivery(
        self,
        simulation: &mut Simulation,
        node: NodeId,
        catalog: Arc<Catalog>,
        definition: DatabaseDefinition,
    ) {
        let handle = simulation.get_handle();
        simulation.spawn_task(Some(node), async move {
            let result = self.0.incarnations.deliver_request(&catalog, definition, node, &handle).await;
            tracing::debug!(?result, "a delivery ended");
        });
    }

    async fn resolve_name(
        &self,
        name: &'static str,
        catalog: &Catalog,
        node: NodeId,
        handle: &ClusterHandle,
    ) {
        let must_exist = PERMANENT_NAMES.contains(&name) && self.0.created_names.borrow().contains(&name);
        let check_existence = |reason| {
            assert!(
                !must_exist || reason != Some(UnknownReason::DatabaseNotFound),
                "catalog: {name} is not found after its creation"
            );
        };
        let result = catalog.resolve_database(name).await;
        check_existence(get_unknown_reason(&result));
        let Ok(record) = result else { return };
        let first_route = *self.0.routes.borrow_mut().entry(name).or_insert(record.route);
        assert_eq!(record.route.database, first_route.database, "catalog: the id of {name} has changed");
        let is_shared = self
            .0
            .routes
            .borrow()
            .iter()
            .any(|(&other, route)| other != name && route.database == record.route.database);
        assert!(!is_shared, "catalog: {name} shares its id with another name");
        let result = handle.call_operation(node, record.route, &Operation::Describe, DESCRIBE_TIMEOUT).await;
        check_existence(get_unknown_reason(&result));
    }
}
