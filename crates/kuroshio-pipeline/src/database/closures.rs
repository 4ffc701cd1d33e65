//! A closure for a deletion (`backup_leases`) is confirmed only once the descriptor has it, so that the next leader continues it.
//!
//! Its batch takes no sequence number and, like that of the deletion, reserves no disk space. A `Close` is sent only from
//! cluster version 8, so every replica reads that descriptor.

use super::Database;
use crate::context::Context;
use crate::gate::{Waiter, encode_closure};
use crate::sequencer::Input;

impl Database {
    /// Stores the closure, and then answers the `Close` of `waiter`. The backups have stored `sequence`.
    pub fn store_closure(&mut self, sequence: u64, waiter: Waiter, context: &Context) {
        self.sequencer.push_input(Input::Closure(sequence, waiter), context);
    }

    /// Answers the `Close` whose batch is committed. The closure may have ended meanwhile, or the deletion may have begun.
    pub(super) fn confirm_closure(&self, sequence: u64, waiter: Waiter, context: &mut Context) {
        let is_stored = self.get_stamped_sequence() == sequence;
        if is_stored {
            context.backup_leases.renew_closure(self.id, context.now.monotonic_us);
        }
        context.gate.send_reply(waiter, encode_closure(is_stored));
    }
}
