//! Finishes a pending change that a lookup has found. The request goes up the tree, and each node joins equal requests,
//! so the catalog gets one per root however many clients ask for the name.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt, WeakShared};
use kuroshio_proto::RequestError;
use parking_lot::Mutex;

use crate::catalog::build_not_found_error;
use crate::catalog_client::{Stored, build_response_type_error};
use crate::lifecycle::Lifecycle;
use crate::replication::{PeerReply, PeerRequest};
use crate::{Catalog, DatabaseRecord};

type Attempt = BoxFuture<'static, Result<Stored<Arc<DatabaseRecord>>, RequestError>>;

/// The attempts on which callers wait, by name and revision.
pub(crate) type FinishAttempts = Mutex<BTreeMap<(String, u64), WeakShared<Attempt>>>;

impl Catalog {
    /// Returns the record of `name` at some time after its pending `revision` was confirmed or abandoned.
    pub(crate) fn finish_change(&self, name: String, revision: u64) -> Attempt {
        let (mut attempts, key) = (self.finish_attempts.lock(), (name.clone(), revision));
        if let Some(attempt) = attempts.get(&key).and_then(WeakShared::upgrade) {
            return attempt.boxed();
        }
        if attempts.len().is_power_of_two() {
            attempts.retain(|_, attempt| attempt.upgrade().is_some());
        }
        let peers = self.peers.clone();
        let lifecycle = Lifecycle { client: self.client.clone(), cache: self.cache.clone() };
        let attempt = async move {
            let request = PeerRequest::FinishChange { name: name.clone(), revision };
            match peers.forward_request(request).await.transpose()? {
                Some(PeerReply::FinishChange(record)) => Ok(record),
                Some(_) => Err(build_response_type_error().into()),
                None => {
                    let stored = lifecycle.finish_changes(&[&name]).await?.remove(0).current;
                    stored.ok_or_else(|| build_not_found_error(&name))
                }
            }
        };
        let attempt = attempt.boxed().shared();
        attempts.extend(attempt.downgrade().map(|attempt| (key, attempt)));
        attempt.boxed()
    }
}
