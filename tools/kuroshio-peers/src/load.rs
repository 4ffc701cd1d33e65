//! Closed-loop and open-loop load on any peer. The first failed request ends the run, so no outcome is unknown.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand_distr::Exp1;
use tokio::task::JoinSet;

use crate::measurement::Measurement;
use crate::workload::{Transaction, Workload};

pub trait Peer {
    type Session: Session;

    /// Whether a transaction can change a counter by 1 only.
    fn has_unit_amounts(&self) -> bool {
        false
    }
    async fn preload_keys(&self, workload: &Workload) -> Result<()>;
    /// Returns every counter, in the order of the key indexes.
    async fn read_counters(&self, workload: &Workload) -> Result<Vec<i64>>;
    async fn open_session(&self, session_index: usize) -> Result<Self::Session>;
}

pub trait Session: Send + 'static {
    /// Returns once each transaction is durable on two servers. A failed guard is an error, because no run
    /// is long enough to exhaust a counter.
    fn commit_batch(&mut self, batch: &[Transaction]) -> impl Future<Output = Result<()>> + Send;
}

/// Each session sends its next batch when the previous one is acknowledged.
pub async fn run_closed_loop(
    sessions: Vec<impl Session>,
    workload: Workload,
    batch_size: usize,
    measurement: &Arc<Measurement>,
) -> Result<()> {
    let mut tasks = JoinSet::<Result<()>>::new();
    for mut session in sessions {
        let measurement = measurement.clone();
        tasks.spawn(async move {
            while Instant::now() < measurement.get_window().end {
                let batch: Vec<_> = (0..batch_size).map(|_| workload.generate_transaction()).collect();
                let start_time = Instant::now();
                session.commit_batch(&batch).await?;
                measurement.record_commits(&batch, start_time);
            }
            Ok(())
        });
    }
    join_tasks(tasks).await
}

/// Sends Poisson arrivals at `rate` per second on the sessions in rotation. Latency runs from the scheduled
/// time, so it includes any wait for a session.
pub async fn run_open_loop(
    sessions: Vec<impl Session>,
    workload: Workload,
    rate: u32,
    measurement: &Arc<Measurement>,
) -> Result<()> {
    let (idle_sender, mut idle_sessions) = tokio::sync::mpsc::channel(sessions.len());
    for session in sessions {
        idle_sender.try_send(Ok(session)).expect("the channel has capacity for every session");
    }
    let measurement = measurement.clone();
    // A thread sleeps with microsecond precision; a tokio timer would add up to 1 ms to each latency.
    let scheduler = tokio::task::spawn_blocking(move || {
        let mut scheduled_time = Instant::now();
        while scheduled_time < measurement.get_window().end {
            std::thread::sleep(scheduled_time.saturating_duration_since(Instant::now()));
            let mut session = idle_sessions.blocking_recv().expect("this thread holds a sender")?;
            let (idle_sender, measurement) = (idle_sender.clone(), measurement.clone());
            tokio::spawn(async move {
                let batch = [workload.generate_transaction()];
                let result = session.commit_batch(&batch).await;
                let result = result.map(|()| measurement.record_commits(&batch, scheduled_time));
                // The receiver is closed only after another request has failed.
                let _ = idle_sender.send(result.map(|()| session)).await;
            });
            scheduled_time += Duration::from_secs_f64(rand::rng().sample::<f64, _>(Exp1) / f64::from(rate));
        }
        drop(idle_sender);
        std::iter::from_fn(|| idle_sessions.blocking_recv()).try_for_each(|result| result.map(drop))
    });
    scheduler.await?
}

/// Waits for all tasks, or for the first error.
pub async fn join_tasks(mut tasks: JoinSet<Result<()>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result??;
    }
    Ok(())
}
