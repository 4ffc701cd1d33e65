//! Interrupts the feed requests of a moved database, so that they start again at its new home.
//!
//! The router follows a move only if the former home answers, and that region may stop as soon as the move has ended.

use std::pin::Pin;

use super::Service;

impl Service {
    /// Runs `request`, which resolves the database `name`. Returns `None` if this node learns of a move first.
    pub(crate) async fn run_until_move<F: Future>(
        &self,
        name: &str,
        request: Pin<&mut F>,
    ) -> Option<F::Output> {
        let route_change = self.catalog.wait_for_route_change(name);
        tokio::select! {
            biased;
            output = request => Some(output),
            () = route_change => None,
        }
    }
}
