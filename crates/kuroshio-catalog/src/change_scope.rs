//! Attaches a client's authentication to every catalog write of its administrative change.
//!
//! A change has many steps, which it shares with the node's own tasks, and each write can wait in a router for seconds. The
//! catalog's leader checks them against its token fences, like a commit to any other database. The authentication is
//! task-local: it is set only while the future of the change is polled.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;

use kuroshio_proto::Authentication;

thread_local! {
    static CURRENT_AUTHENTICATION: Cell<Option<Authentication>> = const { Cell::new(None) };
}

/// Runs `change`, whose catalog writes carry `authentication`.
pub async fn run_authenticated_change<T>(
    authentication: Authentication,
    change: impl Future<Output = T>,
) -> T {
    run_change(Some(authentication), change).await
}

/// Like [`run_authenticated_change`]. Without `authentication`, the writes are the node's own.
pub(crate) async fn run_change<T>(
    authentication: Option<Authentication>,
    change: impl Future<Output = T>,
) -> T {
    let mut change = pin!(change);
    poll_fn(|context| {
        let outer_authentication = CURRENT_AUTHENTICATION.replace(authentication);
        let progress = change.as_mut().poll(context);
        CURRENT_AUTHENTICATION.set(outer_authentication);
        progress
    })
    .await
}

/// Returns the authentication of the enclosing [`run_authenticated_change`].
pub(crate) fn get_current_authentication() -> Option<Authentication> {
    CURRENT_AUTHENTICATION.get()
}
