//! Maintains the catalog's list of the admin tokens, in a cluster from `08ba9a9b` or earlier.

use std::time::Duration;

use kuroshio_proto::RequestError;

use crate::node::Node;

/// The first and the longest pause between two attempts to correct the list.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl Node {
    /// Performs [`kuroshio_catalog::Catalog::record_admin_tokens`] with the secrets that the nodes report.
    pub(crate) async fn record_admin_tokens(&self) -> Result<Vec<String>, RequestError> {
        let list_differing_nodes = || async {
            let (nodes, secrets) =
                (self.collect_statuses().await.nodes, self.credentials.get_digest().secrets);
            let nodes = nodes.into_iter().filter(|node| {
                node.status.as_ref().is_none_or(|status| status.credentials_digest.secrets != secrets)
            });
            nodes.map(|node| node.name).collect()
        };
        self.get_catalog().record_admin_tokens(list_differing_nodes).await
    }

    /// Lets the list follow a rotation by the command line of an earlier release. Call it after each load of `spec.json`. It
    /// never returns.
    pub(crate) async fn correct_admin_list(&self) {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            if self.get_catalog().is_admin_list_outdated()
                && let Err(error) = self.record_admin_tokens().await
            {
                tracing::debug!(%error, "cannot correct the list of the admin tokens");
            }
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }
}
