//! The clients of one database, which record every call for the independent history checker.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kuroshio_checker::{Call, ClockBounds, History, HistoryOptions, Summary, check_history};
use kuroshio_pipeline::MAX_TIME_LEAD_MS;
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, ClockState, DatabaseHead, DatabaseId, DatabaseSettings, FeedPosition,
    MAX_TTL_EXTENSION_MS, NodeId, Operation, OperationResult, RequestError, Response, Route, ShardId,
    UnknownReason,
};
use kuroshio_replica::Timing;

use crate::node::{ClockErrors, NOMINAL_RATE, START_WALL_MS};
use crate::random::{Draw, Random};
use crate::{ClusterHandle, Simulation};

const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_RETRY_DELAY_US: u64 = 400_000;

struct Recorder {
    /// The location after each completed move, beginning with the first one.
    routes: RefCell<Vec<Route>>,
    settings: DatabaseSettings,
    handle: ClusterHandle,
    gateways: Vec<NodeId>,
    random: RefCell<Random>,
    is_created: Cell<bool>,
    has_accepted_loss: Cell<bool>,
    has_refused_ttl: Cell<bool>,
    has_disputed_ttl: Cell<bool>,
    calls: RefCell<Vec<Call>>,
    heads: RefCell<Vec<DatabaseHead>>,
}

/// Sends operations to one database. Clones share one history.
#[derive(Clone)]
pub struct DatabaseClient(Rc<Recorder>);

/// Returns the reason of an `unknown` result.
pub(super) fn get_unknown_reason<T>(result: &Result<T, RequestError>) -> Option<UnknownReason> {
    match result {
        Err(RequestError::Unknown(unknown)) => Some(unknown.reason),
        _ => None,
    }
}

impl DatabaseClient {
    /// Prepares the history of a database that does not exist yet.
    pub fn new(simulation: &Simulation, route: Route, settings: DatabaseSettings) -> Self {
        let handle = simulation.get_handle();
        Self(Rc::new(Recorder {
            routes: RefCell::new(vec![route]),
            settings,
            random: RefCell::new(handle.fork_random()),
            handle,
            gateways: simulation.list_nodes(),
            is_created: Cell::new(false),
            has_accepted_loss: Cell::new(false),
            has_refused_ttl: Cell::new(false),
            has_disputed_ttl: Cell::new(false),
            calls: RefCell::default(),
            heads: RefCell::default(),
        }))
    }

    /// Returns the location of the database.
    pub fn get_route(&self) -> Route {
        let mut routes = self.0.routes.borrow_mut();
        let (database, known_count) = (routes[0].database, routes.len() - 1);
        let shards = self.0.handle.list_published_activations(database).into_iter().skip(known_count);
        routes.extend(shards.map(|shard| Route { shard, database }));
        *routes.last().expect("there is a first route")
    }

    /// See [`History::record_accepted_loss`].
    pub fn record_accepted_loss(&self) {
        self.0.has_accepted_loss.set(true);
    }

    /// Returns the feed positions that the answers have shown so far.
    pub(crate) fn list_positions(&self) -> Vec<FeedPosition> {
        self.0.calls.borrow().iter().flat_map(Call::list_positions).collect()
    }

    pub(super) fn record_move(&self, shard: ShardId) {
        let route = Route { shard, ..self.get_route() };
        self.0.routes.borrow_mut().push(route);
    }

    /// Adds the routes of the moves that controllers have made.
    pub(crate) fn follow_automatic_moves(&self, simulation: &Simulation) {
        if simulation.environment.config.placement.is_some() {
            let shards = simulation.environment.auditor.moves.list_activations(self.get_route().database);
            let known_count = self.0.routes.borrow().len() - 1;
            shards[known_count..].iter().for_each(|&shard| self.record_move(shard));
        }
    }

    pub(super) fn record_call(&self, call: Call) {
        self.0.calls.borrow_mut().push(call);
    }

    pub(super) fn get_handle(&self) -> &ClusterHandle {
        &self.0.handle
    }

    /// Returns the current route or, like a gateway with a stale catalog, sometimes an earlier one.
    fn draw_route(&self) -> Route {
        let route = self.get_route();
        let (routes, mut random) = (self.0.routes.borrow(), self.0.random.borrow_mut());
        if routes.len() > 1 && rand::Rng::random_ratio(&mut *random, 1, 4) {
            return random.choose_value(&routes);
        }
        route
    }

    /// Creates the database, without the catalog.
    pub async fn create_database(self) {
        let operation = Operation::Configure { revision: 1, settings: self.0.settings.clone() };
        self.clone().retry_operation(operation, MAX_ATTEMPT_TIMEOUT / 4).await.expect("Configure is valid");
        self.0.is_created.set(true);
    }

    /// Performs and records one attempt through `gateway`.
    pub async fn call_operation(
        self,
        gateway: NodeId,
        operation: Operation,
        timeout: Duration,
    ) -> OperationResult {
        let Recorder { handle, is_created, calls, .. } = &*self.0;
        let (start_us, was_created) = (handle.get_time_us(), is_created.get());
        let is_step = matches!(operation, Operation::Move { .. });
        let route = if is_step { self.get_route() } else { self.draw_route() };
        let duplicate_count = handle.get_duplicate_count();
        let result = match handle.call_operation(gateway, route, &operation, timeout).await {
            // Only the promise of a refusal relies on the real transport, which delivers a message at most once.
            Err(RequestError::Unknown(error)) if handle.get_duplicate_count() > duplicate_count => {
                Err(error.mark_possible_effect("the network may have duplicated the request").into())
            }
            result => result,
        };
        tracing::debug!(database = route.database.0, %gateway, start_us, ?result, ?operation, "a call ended");
        assert!(
            !was_created || get_unknown_reason(&result) != Some(UnknownReason::DatabaseNotFound),
            "history: {operation:?} did not find a database whose creation was acknowledged"
        );
        if matches!(operation, Operation::Commit { .. })
            && get_unknown_reason(&result) == Some(UnknownReason::Conflict)
        {
            self.0.has_refused_ttl.set(true);
        }
        if is_ttl_disputed(&result) {
            self.0.has_disputed_ttl.set(true);
        }
        if !is_step && !matches!(operation, Operation::Configure { .. }) {
            calls.borrow_mut().push(Call {
                operation,
                start_us,
                end_us: handle.get_time_us(),
                result: result.clone(),
            });
        }
        result
    }

    /// Performs and records one attempt through a random gateway.
    pub async fn attempt_operation(self, operation: Operation, timeout: Duration) -> OperationResult {
        let gateway = self.0.random.borrow_mut().choose_value(&self.0.gateways);
        self.call_operation(gateway, operation, timeout).await
    }

    /// Sends an `operation` on the database's head, which its shard answers, through a random gateway.
    pub(super) async fn call_head_operation(
        &self,
        operation: Operation,
        timeout: Duration,
    ) -> OperationResult {
        let route = Route { database: DatabaseId::TOKEN_FENCES, ..self.draw_route() };
        let gateway = self.0.random.borrow_mut().choose_value(&self.0.gateways);
        self.0.handle.call_operation(gateway, route, &operation, timeout).await
    }

    /// Lists the database's head, as a backup does. The history has it as a request for the latest feed position.
    pub(super) async fn list_head(&self, timeout: Duration) {
        let (handle, start_us) = (&self.0.handle, self.0.handle.get_time_us());
        let result =
            self.call_head_operation(Operation::ListHeads(vec![self.get_route().database]), timeout).await;
        if let Ok(Response::Heads(heads)) = result
            && let [Some(head)] = heads[..]
            && !head.is_deleted()
        {
            self.0.heads.borrow_mut().push(head);
            let result = Ok(Response::Changes(ChangesResponse::new(head.position, Vec::new())));
            let operation = Operation::Changes(ChangesRequest::default());
            self.record_call(Call { operation, start_us, end_us: handle.get_time_us(), result });
        }
    }

    /// Checks that the leader of each listed head has kept to its time bound, within what a majority's clocks may have stepped back.
    fn check_heads(&self, positions: &[FeedPosition], bounds: ClockBounds, highest_lag_ms: u64) {
        // A quorum that disproves the confirmed time replaces it by its lowest reading, which may be that of the slowest clock.
        let has_wrong_majority = bounds.max_majority_lead_ms + bounds.max_majority_lag_ms > 0;
        let max_step_ms = if has_wrong_majority { bounds.max_majority_lead_ms + highest_lag_ms } else { 0 };
        for head @ &DatabaseHead { position, min_next_time_ms, .. } in self.0.heads.borrow().iter() {
            let early_position = positions.iter().find(|later| {
                later.sequence > position.sequence
                    && later.history_id.epoch_id == position.history_id.epoch_id
                    && (1..min_next_time_ms.saturating_sub(max_step_ms)).contains(&later.history_id.time_ms)
            });
            assert!(
                early_position.is_none(),
                "history: {early_position:?} is before the time bound of {head:?}"
            );
        }
    }

    /// Repeats `operation` through random gateways, with a growing timeout, until its answer is final.
    pub async fn retry_operation(self, operation: Operation, mut timeout: Duration) -> OperationResult {
        loop {
            let result = self.clone().attempt_operation(operation.clone(), timeout).await;
            if get_unknown_reason(&result)
                .is_none_or(|reason| !reason.is_retryable() || reason == UnknownReason::NotSeen)
                || is_ttl_disputed(&result)
            {
                return result;
            }
            timeout = (2 * timeout).min(MAX_ATTEMPT_TIMEOUT);
            let max_delay_us = MAX_RETRY_DELAY_US.min(timeout.as_micros() as u64);
            let delay_us = rand::Rng::random_range(&mut *self.0.random.borrow_mut(), 0..=max_delay_us);
            self.0.handle.sleep_for(Duration::from_micros(delay_us)).await;
        }
    }

    /// Resolves every open request id, reads the whole database and its feed, and checks the history. All other
    /// calls must have ended.
    pub fn check_history(&self, simulation: &mut Simulation) -> Summary {
        self.follow_automatic_moves(simulation);
        let positions = self.list_positions();
        let settings = &self.0.settings;
        let can_fill_feed = settings.max_feed_bytes < DatabaseSettings::default().max_feed_bytes;
        let mut history = History::new(HistoryOptions {
            initial_sequence: settings.initial_sequence,
            request_retention_ms: settings.request_retention_ms,
            feed_retention_ms: if can_fill_feed { 0 } else { settings.feed_retention_ms },
            clock: None,
            max_move_count: 0,
        });
        if self.0.has_accepted_loss.get() {
            history.record_accepted_loss();
        }
        let client = self.clone();
        let mut history = simulation.block_on(async move {
            loop {
                client.0.calls.take().into_iter().for_each(|call| history.record_call(call));
                let operations = history.plan_closing_operations();
                if operations.is_empty() {
                    return history;
                }
                let retry_operation =
                    |operation| client.clone().retry_operation(operation, MAX_ATTEMPT_TIMEOUT);
                join_all(operations.into_iter().map(retry_operation)).await;
            }
        });
        self.follow_automatic_moves(simulation);
        (1..self.0.routes.borrow().len()).for_each(|_| history.record_move());
        if simulation.environment.auditor.partitions.failed_databases.contains(&self.get_route().database) {
            history.record_failed_fetch();
        }
        for route in self.0.routes.borrow().iter() {
            let deadlines = &simulation.environment.auditor.get_shard(route.shard).written_deadlines;
            for &(_, sequence, deadline_ms) in
                deadlines.iter().filter(|(database, ..)| *database == route.database)
            {
                history.record_written_deadline(sequence, deadline_ms);
            }
        }
        wait_for_undisputed_clocks(simulation);
        // The closing calls take numbers too, and a shard can shrink to one voter or move while they run.
        let (bounds, highest_lag_ms) = measure_clock_bounds(simulation, &self.0.routes.borrow());
        assert!(
            !self.0.has_refused_ttl.get()
                || bounds.max_lead_ms + bounds.max_majority_lag_ms > MAX_TIME_LEAD_MS,
            "history: a TTL was refused as late, although the clocks were within {bounds:?}"
        );
        assert!(
            !self.0.has_disputed_ttl.get() || bounds.max_skew_ms > MAX_TTL_EXTENSION_MS,
            "history: a TTL was refused as disputed, although the clocks were within {bounds:?}"
        );
        self.check_heads(&positions, bounds, highest_lag_ms);
        history.set_clock_bounds(bounds);
        check_history(&history)
            .unwrap_or_else(|violation| panic!("history: {violation} ({:?})", self.get_route()))
    }
}

/// Above this difference, a node's bounds of the time include a peer's clock, plus the delay of its answer on each side.
const MIN_DISPUTED_SKEW_MS: u64 = 1_000;
const MAX_CLOCK_ANSWER_DELAY_MS: u64 = 2_100;

/// Requires that no dispute outlasts the difference of the clocks.
fn wait_for_undisputed_clocks(simulation: &mut Simulation) {
    simulation.wait_until("the clocks differ, or no node disputes them", |simulation| {
        let (mut times_us, mut is_disputed) = (Vec::new(), false);
        for node in simulation.nodes.values().filter(|node| node.process.is_some()) {
            let (clock, time_us) = (node.clock.lock(), simulation.environment.time_us);
            times_us.extend(clock.read_wall_and_node_times_us(time_us));
            is_disputed |= clock.read_now(time_us).state == ClockState::Disputed;
        }
        !is_disputed
            || times_us.iter().any(|time_us| time_us.abs_diff(times_us[0]) > MIN_DISPUTED_SKEW_MS * 1000 / 2)
    });
}

/// Returns whether clocks that differ have refused a TTL. They may differ until the end of the run.
fn is_ttl_disputed(result: &OperationResult) -> bool {
    matches!(result, Err(RequestError::Unknown(error)) if error.message.contains("unknown which are correct"))
}

/// Returns the largest error in one direction that the times of a majority may have had, and that of any clock. Each of
/// `clocks` tells whether its node was the only voter.
///
/// The first is also bounded by what the injected faults justify, so a node that follows a step of its wall clock does not
/// excuse the result.
fn bound_clock_errors(clocks: &[(ClockErrors, bool)]) -> [u64; 2] {
    let find_highest_two = |get_error_us: fn(&ClockErrors) -> u64| -> [u64; 2] {
        let mut errors_us = vec![0];
        for (errors, was_sole_voter) in clocks {
            errors_us.extend(std::iter::repeat_n(get_error_us(errors), 1 + usize::from(*was_sole_voter)));
        }
        errors_us.sort_unstable();
        *errors_us.last_chunk().expect("there is a node")
    };
    let [majority_error_us, highest_error_us] = find_highest_two(|errors| errors.max_us);
    let drift_us: u64 = clocks.iter().map(|(errors, _)| errors.drift_us).sum();
    let justified_error_us = find_highest_two(|errors| errors.max_trusted_us)[0] + drift_us;
    [majority_error_us.min(justified_error_us), highest_error_us].map(|error_us| error_us.div_ceil(1000))
}

/// One wrong clock must neither advance the commit time nor shorten a lifetime, unless its node was the only voter. Nor
/// must a step of any number of wall clocks. It also returns the highest lag of any clock, in milliseconds.
fn measure_clock_bounds(simulation: &mut Simulation, routes: &[Route]) -> (ClockBounds, u64) {
    let (mut leads, mut lags, mut max_rate) = (Vec::new(), Vec::new(), NOMINAL_RATE);
    for node in simulation.nodes.values() {
        let mut clock = node.clock.lock();
        clock.move_base(simulation.environment.time_us);
        max_rate = max_rate.max(clock.max_rate);
        let auditor = &mut simulation.environment.auditor;
        let was_sole_voter =
            routes.iter().any(|route| auditor.get_shard(route.shard).sole_voters.contains(&node.id));
        leads.push((clock.leads, was_sole_voter));
        lags.push((clock.lags, was_sole_voter));
    }
    let [[max_majority_lead_ms, highest_lead_ms], [max_majority_lag_ms, highest_lag_ms]] =
        [leads, lags].map(|clocks| bound_clock_errors(&clocks));
    // A leader extrapolates a follower's reading by up to `max_age_us` of its own clock, of which only a part has passed.
    let rtts_ms = simulation.environment.spec.regions.iter().flat_map(|region| &region.rtt_ms);
    let timing =
        Timing::for_round_trip(Duration::from_secs_f64(rtts_ms.copied().fold(0.0, f64::max) / 1000.0));
    let max_age_us = 2 * timing.election_timeout_us + timing.quiescent_interval_us;
    let excess_us = max_age_us - max_age_us * NOMINAL_RATE / max_rate;
    let mut max_skew_ms = highest_lead_ms + highest_lag_ms;
    if max_skew_ms > MIN_DISPUTED_SKEW_MS {
        max_skew_ms += 2 * MAX_CLOCK_ANSWER_DELAY_MS;
    }
    let max_reading_delay_us = timing.retransmit_timeout_us + timing.round_trip_us;
    let bounds = ClockBounds {
        origin_unix_ms: START_WALL_MS,
        max_lead_ms: max_majority_lead_ms + excess_us.div_ceil(1000),
        // Readings and their ages are rounded to milliseconds.
        max_lag_ms: (max_skew_ms == 0).then_some(max_reading_delay_us / 1000 + 5),
        max_majority_lead_ms,
        max_majority_lag_ms,
        max_skew_ms,
    };
    (bounds, highest_lag_ms)
}
