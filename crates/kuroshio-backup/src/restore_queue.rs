//! Decides when the restores of all databases begin. It limits the requests that are repeated during an outage, and keeps stalled
//! databases from using up that limit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, anyhow};
use kuroshio_client::{DatabaseDefinition, Survive};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep};

use crate::connection::RETRY_DELAY;

const GROUP_LENGTH: usize = 256;
/// A group whose unfinished databases are stalled does not count.
const CONCURRENT_GROUP_COUNT: usize = 4;
/// The restores that run at the same time. One placement may have twice as many unfinished ones.
const MAX_RUNNING_COUNT: usize = GROUP_LENGTH * CONCURRENT_GROUP_COUNT;

/// The error of a restore that has returned to the queue.
#[derive(Debug, thiserror::Error)]
#[error("the restore is deferred")]
pub(crate) struct Deferral;

/// The restore of one database, across its attempts.
pub(crate) struct RestoreTicket {
    /// That of its definition in [`RestoreQueue::new`].
    pub index: usize,
    /// It is the same in each attempt, because the creation by an earlier one may still arrive.
    pub load_id: u64,
    placement_permits: Arc<Semaphore>,
    permit: Option<OwnedSemaphorePermit>,
    timeout: Duration,
    first_deferral_time: Option<Instant>,
    deferred_tickets: mpsc::UnboundedSender<Self>,
}

impl RestoreTicket {
    /// Returns whether a restore that has stalled before its first write must return to the queue.
    pub fn is_placement_congested(&self) -> bool {
        self.placement_permits.available_permits() < MAX_RUNNING_COUNT
    }

    /// Moves the restore to the end of the queue, and returns [`Deferral`]. After the timeout it returns a final error instead.
    pub fn defer_restore(mut self) -> Error {
        if self.first_deferral_time.get_or_insert_with(Instant::now).elapsed() >= self.timeout {
            return anyhow!("its creation has not been answered within {:?}", self.timeout);
        }
        self.permit = None;
        match self.deferred_tickets.clone().send(self) {
            Ok(()) => Deferral.into(),
            Err(_) => anyhow!("the restores with its placement are stalled"),
        }
    }
}

/// The databases whose restores have not begun.
pub(crate) struct RestoreQueue {
    tickets: Vec<RestoreTicket>,
    /// It closes once every ticket is dropped.
    deferred_tickets: mpsc::UnboundedReceiver<RestoreTicket>,
    group_permits: Arc<Semaphore>,
    /// The total time for which it may still wait for the permits of a placement.
    remaining_timeout: Duration,
}

impl RestoreQueue {
    pub fn new(definitions: &[DatabaseDefinition], timeout: Duration) -> Self {
        let (mut permits, (sender, deferred_tickets)) = (HashMap::new(), mpsc::unbounded_channel());
        let mut tickets = Vec::new();
        for (index, definition) in definitions.iter().enumerate() {
            let placement = (&definition.home_region, definition.survive == Some(Survive::Region));
            let permits =
                permits.entry(placement).or_insert_with(|| Arc::new(Semaphore::new(2 * MAX_RUNNING_COUNT)));
            tickets.push(RestoreTicket {
                index,
                load_id: rand::random(),
                placement_permits: permits.clone(),
                permit: None,
                timeout,
                first_deferral_time: None,
                deferred_tickets: sender.clone(),
            });
        }
        let group_permits = Semaphore::new(CONCURRENT_GROUP_COUNT).into();
        Self { tickets, deferred_tickets, group_permits, remaining_timeout: timeout }
    }

    /// Returns `None` once every restore has ended, or `remaining_timeout` has elapsed.
    pub async fn take_group(&mut self) -> Option<(Vec<RestoreTicket>, OwnedSemaphorePermit)> {
        if self.tickets.is_empty() {
            self.tickets.push(self.deferred_tickets.recv().await?);
            // The other members of its group stall at about the same time.
            sleep(RETRY_DELAY).await;
        }
        let group_permit = self.group_permits.clone().acquire_owned().await.ok()?;
        loop {
            self.tickets.extend(std::iter::from_fn(|| self.deferred_tickets.try_recv().ok()));
            let acquire_permit = |ticket: &mut RestoreTicket| {
                ticket.permit = ticket.placement_permits.clone().try_acquire_owned().ok();
                ticket.permit.is_some()
            };
            let group = Vec::from_iter(self.tickets.extract_if(.., acquire_permit).take(GROUP_LENGTH));
            if !group.is_empty() {
                return Some((group, group_permit));
            }
            let Some(remaining_timeout) = self.remaining_timeout.checked_sub(RETRY_DELAY) else {
                self.deferred_tickets.close();
                return None;
            };
            self.remaining_timeout = remaining_timeout;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the indexes of the restores that [`Self::take_group`] has given up.
    pub fn into_remaining_indexes(mut self) -> impl Iterator<Item = usize> {
        self.tickets.extend(std::iter::from_fn(|| self.deferred_tickets.try_recv().ok()));
        self.tickets.into_iter().map(|ticket| ticket.index)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    const STALL_TIME: Duration = Duration::from_secs(10);
    const OUTAGE_TIME: Duration = Duration::from_secs(600);

    #[tokio::test(start_paused = true)]
    async fn stalled_databases_of_a_placement_do_not_block_its_others() {
        let (stalled_count, start_time) = (5 * MAX_RUNNING_COUNT, Instant::now());
        let definitions = vec![DatabaseDefinition::new("game", "us-east"); stalled_count + 10];
        let (mut queue, end_times) =
            (RestoreQueue::new(&definitions, 3 * OUTAGE_TIME), Arc::new(Mutex::new(Vec::new())));
        while let Some((tickets, group_permit)) = queue.take_group().await {
            let group_permit = Arc::new(group_permit);
            for ticket in tickets {
                let (group_permit, end_times) = (group_permit.clone(), end_times.clone());
                tokio::spawn(async move {
                    if ticket.index < stalled_count && start_time.elapsed() < OUTAGE_TIME {
                        sleep(STALL_TIME).await;
                        drop(group_permit);
                        if ticket.is_placement_congested() {
                            return assert!(ticket.defer_restore().is::<Deferral>());
                        }
                        tokio::time::sleep_until(start_time + OUTAGE_TIME).await;
                    }
                    end_times.lock().unwrap().push((ticket.index, start_time.elapsed()));
                });
            }
        }
        let mut end_times = end_times.lock().unwrap();
        end_times.sort();
        assert!(end_times.iter().map(|&(index, _)| index).eq(0..definitions.len()));
        assert!(end_times[stalled_count..].iter().all(|&(_, time)| time <= 6 * STALL_TIME));
    }
}
