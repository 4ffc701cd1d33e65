//! What a request does when its memory is not free: it waits in the queue of the budget, or reports the refusal.

use std::pin::pin;
use std::time::{Duration, Instant};

use kuroshio_admission::{MemoryPriority, Reservation};
use kuroshio_proto::Unknown;

use crate::ServiceHost;

/// The time in which older requests can reach the queue before an overtaken one is promoted.
const REORDERING_DELAY: Duration = Duration::from_secs(1);

/// Adds `size_bytes` to `reservation` once they are free, or refuses at `deadline`. See [`Reservation::claim_bytes`].
pub fn wait_for_memory(
    host: &dyn ServiceHost,
    reservation: &mut Reservation,
    size_bytes: usize,
    priority: MemoryPriority,
    order: u64,
    deadline: Instant,
) -> impl Future<Output = Result<(), Unknown>> {
    // Boxed, so that the future of every request stays small.
    Box::pin(async move {
        let mut claim = reservation.claim_bytes(size_bytes, priority, order);
        let wait_for_grant = async {
            if let Some(grant) = host.run_for(REORDERING_DELAY, &mut claim).await {
                return grant;
            }
            claim.promote_if_overtaken();
            claim.await
        };
        let grant = host.run_until(deadline, pin!(wait_for_grant)).await;
        reservation.merge_from(grant.ok_or_else(|| reservation.get_budget().build_refusal(size_bytes))?);
        Ok(())
    })
}

/// Returns the error for a result that got the `refusal` of a budget. `Overloaded` claims that the request had no effect.
pub fn describe_discarded_result(refusal: Unknown, can_have_effect: bool) -> Unknown {
    if can_have_effect {
        refusal.mark_possible_effect("the request may have taken effect, and its result was discarded")
    } else {
        refusal
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_admission::ByteBudget;

    use super::*;
    use crate::TokioHost;

    #[tokio::test(start_paused = true)]
    async fn only_the_oldest_overtaken_request_uses_the_free_part() {
        let budget = ByteBudget::new("tests", 4000);
        let reserve_outcome = async |received_us| {
            let (mut reservation, deadline) =
                (budget.create_reservation(None), TokioHost.read_time() + 10 * REORDERING_DELAY);
            let result = wait_for_memory(
                &TokioHost,
                &mut reservation,
                1000,
                MemoryPriority::Bulk,
                received_us,
                deadline,
            )
            .await;
            result.is_ok().then_some(reservation)
        };
        let unread = [reserve_outcome(3).await, reserve_outcome(4).await, reserve_outcome(5).await];
        assert!(unread.iter().all(Option::is_some) && reserve_outcome(6).await.is_none());
        let (second, first) = tokio::join!(reserve_outcome(2), reserve_outcome(1));
        assert!(first.is_some() && second.is_none());
        let (second, ()) = tokio::join!(reserve_outcome(2), async { drop(first) });
        assert!(second.is_some());
    }
}
