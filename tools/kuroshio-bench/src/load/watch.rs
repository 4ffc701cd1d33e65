//! Change-feed subscribers.
//!
//! A subscriber long-polls the feed, so that it sees each page as the cluster sent it. The subscribers of one
//! database share a log, which stores an event once and compares the other subscribers' copies with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use kuroshio_proto::limits::MAX_FEED_EVENT_COUNT;
use kuroshio_proto::{ChangesRequest, RequestError, Unknown};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::Observations;
use super::feed_delay::{TimedSequence, get_one_way_us, record_delays};
use crate::assignment::Assignment;
use crate::plan::{DatabaseIndex, Plan, RandomStream, Target};
use crate::run::RunContext;
use crate::verify::FeedLog;

const POLL_WAIT_MS: u32 = 1000;
/// The least time between two polls of a subscriber, which also spaces retries.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time that subscribers have to reach the end of their feeds after the load has ended.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// The pages that one subscriber has received.
type PageTimes = Arc<Mutex<Vec<TimedSequence>>>;

/// The running subscribers of one worker.
pub struct Subscribers {
    tasks: JoinSet<()>,
    logs: BTreeMap<DatabaseIndex, Arc<Mutex<FeedLog>>>,
    remote_subscribers: Vec<(Target, PageTimes)>,
    is_load_finished: Arc<AtomicBool>,
}

impl Subscribers {
    /// Starts this worker's subscribers. Their databases and regions are drawn like those of transactions.
    pub fn spawn_subscribers(context: &RunContext, assignment: &Assignment) -> Self {
        let mut subscribers = Self {
            tasks: JoinSet::new(),
            logs: BTreeMap::new(),
            remote_subscribers: Vec::new(),
            is_load_finished: Arc::default(),
        };
        let mut random = context.plan.derive_random(RandomStream::Subscribers, 0);
        for index in 0..context.plan.workload.watch.subscriber_count as usize {
            let target = context.plan.draw_target(0, &mut random);
            if assignment.select_worker(target.client_region, index) == assignment.worker {
                let log = subscribers.logs.entry(target.database).or_default().clone();
                let is_load_finished = subscribers.is_load_finished.clone();
                let is_remote = target.client_region != context.plan.get_home_region(target.database);
                let pages = is_remote.then(PageTimes::default);
                subscribers.remote_subscribers.extend(pages.clone().map(|pages| (target, pages)));
                subscribers.tasks.spawn(follow_feed(context.clone(), target, log, pages, is_load_finished));
            }
        }
        subscribers
    }

    /// Lets the subscribers catch up, stops them, and adds what they saw to `observations`.
    pub async fn collect_events(mut self, plan: &Plan, observations: &mut Observations) -> Result<()> {
        self.is_load_finished.store(true, Ordering::Relaxed);
        let deadline = tokio::time::Instant::now() + CATCH_UP_TIMEOUT;
        while let Ok(Some(result)) = tokio::time::timeout_at(deadline, self.tasks.join_next()).await {
            result?;
        }
        observations.statistics.lagging_subscriber_count += self.tasks.len() as u64;
        self.tasks.shutdown().await;
        let mut samples: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (database, commit) in std::mem::take(&mut observations.commit_samples) {
            samples.entry(database).or_default().push(commit);
        }
        for (target, pages) in self.remote_subscribers {
            let commits = samples.entry(target.database).or_default();
            let delays = &mut observations.statistics.remote_feed_excess;
            record_delays(commits, &pages.lock(), get_one_way_us(plan, target), delays);
        }
        for (database, log) in self.logs {
            let log = std::mem::take(&mut *log.lock());
            log.move_records_into(observations.history.get_records_mut(database), &mut observations.findings);
        }
        Ok(())
    }
}

async fn follow_feed(
    context: RunContext,
    target: Target,
    log: Arc<Mutex<FeedLog>>,
    pages: Option<PageTimes>,
    is_load_finished: Arc<AtomicBool>,
) {
    let connection = context.connections.get_connection(target.client_region);
    let name = context.plan.get_database_name(target.database);
    let mut after = u64::from(context.get_base_sequence(target.database))
        + u64::from(context.plan.get_tenant(target.database).count_score_bundles(target.database));
    loop {
        let is_last_poll = is_load_finished.load(Ordering::Relaxed);
        let wait_ms = if is_last_poll { 0 } else { POLL_WAIT_MS };
        let next_poll = tokio::time::sleep(MIN_POLL_INTERVAL);
        let request = ChangesRequest {
            after: Some(after),
            limit: MAX_FEED_EVENT_COUNT,
            wait_ms,
            prefix: None,
            ..ChangesRequest::default()
        };
        let result = connection.get_changes(name, request).await.and_then(|page| {
            let (end_tick, digests) =
                (context.clock.get_tick(Instant::now()), FeedLog::digest_encodings(&page));
            after = log.lock().record_encoded_page(
                &context.plan,
                target.database,
                after,
                page,
                &digests,
                end_tick,
            )?;
            pages.iter().for_each(|pages| pages.lock().push((after, context.clock.convert_to_us(end_tick))));
            Ok(digests.len())
        });
        match result {
            Ok(0) if is_last_poll => return,
            Err(RequestError::Unknown(Unknown { oldest_sequence: Some(oldest_sequence), .. })) => {
                after = log.lock().record_trim(after, oldest_sequence);
            }
            _ => {}
        }
        next_poll.await;
    }
}
