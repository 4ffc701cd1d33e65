//! Wakes waiting tasks in subscription order, without an async runtime.

use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Notifier(Mutex<Vec<oneshot::Sender<()>>>);

impl Notifier {
    /// Returns a future that completes at the first [`Self::notify_subscribers`] after this call.
    pub(crate) fn subscribe_once(&self) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut senders = self.0.lock();
        senders.retain(|sender| !sender.is_canceled());
        senders.push(sender);
        receiver.map(drop)
    }

    pub(crate) fn notify_subscribers(&self) {
        self.0.lock().clear();
    }
}
