//! Runs a [`RefusalQueue`] on the event loops, for the responses of all connections that invite a retry.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::response::Response;
use kuroshio_admission::RefusalQueue;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tonic::{Code, Status};

pub(super) fn is_refusal(response: &Response) -> bool {
    let grpc_code = response.headers().get(Status::GRPC_STATUS).map(|code| Code::from_bytes(code.as_bytes()));
    matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
        || matches!(grpc_code, Some(Code::ResourceExhausted | Code::Unavailable | Code::DeadlineExceeded))
}

/// One task serves the queue while it is not empty.
#[derive(Clone, Default)]
pub struct RefusalPacer(Arc<Mutex<RefusalQueue<oneshot::Sender<()>>>>);

impl RefusalPacer {
    /// Completes when the caller may send its refusal.
    pub(super) async fn wait_for_turn(self) {
        let (sender, receiver) = oneshot::channel();
        if self.0.lock().push_refusal(sender) {
            tokio::spawn(self.release_refusals());
        }
        receiver.await.ok();
    }

    /// Waits for one pass over the run queue if refusals are waiting. Their callers would otherwise time out and connect again,
    /// which costs more than the refusal.
    pub(super) async fn yield_to_refusals(&self) {
        if !self.0.lock().is_empty() {
            tokio::task::yield_now().await;
        }
    }

    async fn release_refusals(self) {
        let mut is_empty = false;
        while !is_empty {
            tokio::task::yield_now().await;
            let mut queue = self.0.lock();
            // The drop of a sender wakes its receiver.
            let _senders = queue.take_refusals(oneshot::Sender::is_closed);
            is_empty = queue.is_empty();
            drop(queue);
        }
    }
}
