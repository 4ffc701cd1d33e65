//! The program that is installed on a machine, and the record that restricts its downgrade.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kuroshio_catalog::{Catalog, VersionRecord};
use kuroshio_proto::{NodeId, ProtocolVersion};

use crate::environment::Environment;

pub(crate) struct Program {
    pub version: ProtocolVersion,
    /// No disk fault affects it, because the simulated links lack the handshake that excludes an earlier program on an empty disk.
    pub stored_record: Rc<Cell<Option<VersionRecord>>>,
}

impl Program {
    pub fn spawn_version_task(&self, node: NodeId, catalog: Arc<Catalog>, environment: &mut Environment) {
        let (version, stored_record, handle) =
            (self.version, self.stored_record.clone(), environment.handle.clone());
        let sync_delay = Duration::from_micros(environment.config.max_sync_us);
        let task = async move {
            let (stored_record, handle) = (&stored_record, &handle);
            let store_record = |record: VersionRecord| async move {
                // A run without a finalization gets no event from this task.
                if record.revision > 0 {
                    handle.sleep_for(sync_delay).await;
                }
                stored_record.set(Some(record));
                Ok(())
            };
            let error = catalog.follow_cluster_version(version, stored_record.get(), store_record).await;
            panic!("cluster version: node {node} runs although {error}");
        };
        environment.executor.spawn_task(Some(node), task.boxed_local());
    }
}
