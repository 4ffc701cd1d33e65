//! The host of a node's production `Service`, which authenticates, admits and dispatches the requests of clients.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use kuroshio_proto::NodeId;
use kuroshio_service::{GatewayLimits, NodeInspector, Service, ServiceHost};

use super::{ProcessId, ProcessInput};
use crate::{ClusterHandle, Simulation};

/// The time in which an event loop returns to a task that has yielded.
const PASS_DURATION: Duration = Duration::from_micros(20);

struct SimulatedServiceHost {
    process: ProcessId,
    handle: ClusterHandle,
    /// Stands for the virtual time 0. Only differences reach a result.
    start_time: Instant,
}

impl ServiceHost for SimulatedServiceHost {
    fn read_time(&self) -> Instant {
        self.start_time + Duration::from_micros(self.handle.get_time_us())
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.handle.sleep_for(deadline.saturating_duration_since(self.read_time()))
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.handle.send_input(self.process, ProcessInput::SpawnTask(task));
    }

    fn wait_for_pass(&self) -> BoxFuture<'static, ()> {
        self.handle.sleep_for(PASS_DURATION)
    }

    fn count_loops(&self) -> usize {
        1
    }
}

/// A simulated node has no monitoring routes, and no load balancer asks for its readiness.
impl NodeInspector for SimulatedServiceHost {
    fn get_readiness(&self) -> Result<(), String> {
        Ok(())
    }

    fn is_cut_off(&self) -> bool {
        false
    }

    fn render_metrics(&self) -> String {
        String::new()
    }

    fn render_health_metrics(&self) -> String {
        String::new()
    }

    fn permits_inspection(&self, _proof: Option<&[u8]>) -> bool {
        false
    }

    fn get_proof_nonce(&self) -> &str {
        ""
    }
}

impl Simulation {
    /// Starts a gateway's service in the current process of `node`, which must run and have a catalog.
    pub fn start_service(&mut self, node: NodeId, limits: &GatewayLimits) -> Arc<Service> {
        let (process, handle) = (self.get_process(node).expect("the node runs"), self.get_handle());
        let (catalog, feeds) =
            (process.catalog.clone().expect("the node has a catalog"), process.feeds.clone());
        let cluster = handle.connect_gateway(node);
        let host = Arc::new(SimulatedServiceHost { process: process.id, handle, start_time: Instant::now() });
        let service = Service::new(host.clone(), cluster, catalog.clone(), feeds, host, limits);
        self.spawn_task(Some(node), async move { catalog.run_lease_renewal().await });
        Arc::new(service)
    }
}
