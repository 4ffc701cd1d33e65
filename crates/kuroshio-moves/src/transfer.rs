//! Streams the chunks of a move from its source to its target, and chooses the moment of the seal.
//!
//! Chunks are sent without waiting for earlier ones, within a window that grows while their latency stays near
//! its minimum. Once the log is current, small chunks follow it every few milliseconds. The source is sealed
//! when the target acknowledges them within about one round trip, so only the last few batches cross the network
//! while commits pause.
//!
//! The chunks of all transfers share a budget. A transfer may always have one ordinary chunk, so a stalled target stops no other move.

use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kuroshio_admission::Reservation;
use kuroshio_catalog::build_step_request;
use kuroshio_proto::{
    MoveAssignment, MoveChunk, MoveCursor, MoveStatus, MoveStep, RequestError, Residence, Route, Unknown,
    UnknownReason,
};

use crate::MoveDriver;

/// The bounds of the window, in chunks of `chunk_bytes`.
const MIN_WINDOW_CHUNK_COUNT: usize = 2;
const MAX_WINDOW_CHUNK_COUNT: usize = 32;
/// The latency beyond the minimum above which a chunk shrinks the window.
const MAX_QUEUE_DELAY_US: u64 = 600_000;
/// Chunks are read one at a time, so a source that answers this late could write faster than its log is read. Its next chunk
/// of the log is larger by the factor.
const SLOW_READ_US: u64 = 50_000;
const SLOW_READ_CHUNK_FACTOR: u32 = 4;
/// The size of a chunk near the seal. The transport sends it redundantly, so a lost packet does not delay it.
const TAIL_CHUNK_BYTES: u32 = 96 << 10;
/// The time for which a larger chunk may be queued before the router sends it again.
const BULK_WAIT_MS: u32 = 2_000;
const TAIL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The target's lag beyond the minimum latency that permits the seal. It grows by this much with each
/// measurement, so that a move also ends on a slow network.
const SEAL_LAG_STEP_US: u64 = 20_000;

/// A chunk holds whole records, and that of a range deletion can have 20 MB. A chunk above this size waits while the budget is full.
const MAX_ORDINARY_CHUNK_BYTES: usize = 3 << 20;
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The target's answer to a chunk.
struct Acknowledgment {
    result: Result<MoveStatus, RequestError>,
    end: MoveCursor,
    size_bytes: usize,
    sent_us: u64,
}

pub(crate) struct Transfer<'a> {
    driver: &'a MoveDriver,
    assignment: MoveAssignment,
    target: Route,
    /// The target durably holds everything before this position.
    pub(crate) acknowledged_cursor: MoveCursor,
    unacknowledged_chunks: FuturesUnordered<BoxFuture<'a, Acknowledgment>>,
    unacknowledged_bytes: usize,
    pub acknowledged_bytes: u64,
    is_sealed: bool,
    window_bytes: usize,
    min_latency_us: u64,
    /// The time of the latest acknowledgment.
    progress_us: &'a mut u64,
    /// The end of the log at an earlier time, whose acknowledgment measures the target's lag.
    lag_probe: Option<(MoveCursor, u64)>,
    lag_probe_count: u64,
    was_read_slow: bool,
}

fn build_interruption(message: String) -> RequestError {
    Unknown::new(UnknownReason::Unavailable, message).into()
}

impl<'a> Transfer<'a> {
    /// Continues at the target's `cursor`. `latency_us` is that of a step on the target.
    pub(crate) fn new(
        driver: &'a MoveDriver,
        assignment: MoveAssignment,
        target: Route,
        cursor: MoveCursor,
        latency_us: u64,
        progress_us: &'a mut u64,
    ) -> Self {
        Self {
            driver,
            assignment,
            target,
            acknowledged_cursor: cursor,
            unacknowledged_chunks: FuturesUnordered::new(),
            unacknowledged_bytes: 0,
            acknowledged_bytes: 0,
            is_sealed: false,
            window_bytes: MIN_WINDOW_CHUNK_COUNT * driver.config.chunk_bytes as usize,
            min_latency_us: latency_us,
            progress_us,
            lag_probe: None,
            lag_probe_count: 0,
            was_read_slow: false,
        }
    }

    /// Succeeds once the target is active.
    pub(crate) async fn run_to_end(&mut self) -> Result<(), RequestError> {
        let mut cursor = self.acknowledged_cursor.clone();
        while cursor != MoveCursor::End {
            // While commits pause, the remaining batches should not wait for acknowledgments.
            while self.unacknowledged_bytes >= self.window_bytes << u32::from(self.is_sealed) {
                self.wait_for_acknowledgment().await?;
            }
            let (chunk, reservation) = self.read_reserved_chunk(cursor).await?;
            let is_current = chunk.is_current;
            cursor = chunk.end.clone();
            if chunk.start < chunk.end {
                self.send_chunk(chunk, reservation).await?;
            }
            if is_current && cursor != MoveCursor::End {
                if self.is_target_close(&cursor) {
                    self.perform_source_step(MoveStep::Seal).await?;
                    self.is_sealed = true;
                } else {
                    self.sleep_for(TAIL_POLL_INTERVAL).await?;
                }
            }
        }
        while self.acknowledged_cursor != MoveCursor::End {
            self.wait_for_acknowledgment().await?;
        }
        Ok(())
    }

    /// Returns the chunk at `start` with its part of the budget. While commits pause, only the window limits the chunks.
    async fn read_reserved_chunk(
        &mut self,
        start: MoveCursor,
    ) -> Result<(MoveChunk, Reservation), RequestError> {
        let (budget, chunk_bytes) = (&self.driver.chunk_budget, self.select_chunk_bytes(&start) as usize);
        let mut reservation = budget.create_reservation(Some(self.assignment.route.database.0));
        while reservation.add_bytes(chunk_bytes).is_err()
            && !self.is_sealed
            && !self.unacknowledged_chunks.is_empty()
        {
            self.wait_for_acknowledgment().await?;
        }
        let chunk = self.read_chunk(start.clone()).await?;
        let size_bytes = chunk.writes.len();
        drop(reservation.take_all());
        let is_budget_full = || budget.get_reserved_bytes() >= budget.get_max_bytes();
        if size_bytes <= MAX_ORDINARY_CHUNK_BYTES || chunk.is_sealed || !is_budget_full() {
            reservation.force_bytes(size_bytes);
            return Ok((chunk, reservation));
        }
        drop(chunk);
        while is_budget_full() {
            self.sleep_for(BUDGET_POLL_INTERVAL).await?;
            // A wait for other moves does not count toward `stall_timeout`.
            if self.unacknowledged_chunks.is_empty() {
                let progress_us = *self.progress_us + BUDGET_POLL_INTERVAL.as_micros() as u64;
                *self.progress_us = progress_us.min(self.driver.read_time_us());
            }
        }
        reservation.force_bytes(size_bytes);
        Ok((self.read_chunk(start).await?, reservation))
    }

    fn select_chunk_bytes(&self, start: &MoveCursor) -> u32 {
        let is_enlarged = self.was_read_slow && matches!(start, MoveCursor::Log(_));
        let chunk_bytes =
            self.driver.config.chunk_bytes * if is_enlarged { SLOW_READ_CHUNK_FACTOR } else { 1 };
        if self.lag_probe_count > 0 { chunk_bytes.min(TAIL_CHUNK_BYTES) } else { chunk_bytes }
    }

    async fn read_chunk(&mut self, start: MoveCursor) -> Result<MoveChunk, RequestError> {
        let (config, start_us) = (&self.driver.config, self.driver.read_time_us());
        let max_bytes = self.select_chunk_bytes(&start);
        let status = self.perform_source_step(MoveStep::ReadChunk { start, max_bytes }).await?;
        self.was_read_slow = self.driver.read_time_us() - start_us > SLOW_READ_US;
        if status.term > self.assignment.term {
            return Err(build_interruption(format!("the source has a new leader in term {}", status.term)));
        }
        if status.log_bytes > config.max_log_bytes && matches!(status.residence, Residence::Exporting { .. })
        {
            return Err(build_interruption(format!(
                "the move log has {} bytes, expected at most {}",
                status.log_bytes, config.max_log_bytes
            )));
        }
        self.is_sealed |= matches!(status.residence, Residence::Sealed { .. });
        self.require_disk_space("source", &status, status.log_bytes, config.max_full_source_bytes)?;
        status.chunk.ok_or_else(|| build_interruption(format!("the source is {:?}", status.residence)))
    }

    /// Fails if the move has added more than `max_bytes` to the shard with `status`, which needs its remaining space.
    fn require_disk_space(
        &self,
        side: &str,
        status: &MoveStatus,
        added_bytes: u64,
        max_bytes: u64,
    ) -> Result<(), Unknown> {
        if status.is_disk_full && !self.is_sealed && added_bytes > max_bytes {
            let message =
                format!("the {side} is near its disk reserve after {added_bytes} bytes of the move");
            return Err(Unknown::new(UnknownReason::DiskFull, message));
        }
        Ok(())
    }

    async fn send_chunk(&mut self, chunk: MoveChunk, reservation: Reservation) -> Result<(), RequestError> {
        let (driver, end, payload_bytes) = (self.driver, chunk.end.clone(), chunk.writes.len());
        // The log is not throttled, because it must be transferred faster than it grows.
        if matches!(chunk.start, MoveCursor::Snapshot(_)) {
            self.sleep_for(driver.reserve_rate(payload_bytes)).await?;
        }
        let step = MoveStep::WriteChunk(Box::new(chunk));
        let mut request = build_step_request(self.target, self.assignment.generation, step);
        // The router may retain the request after this transfer has failed.
        request.operation = reservation.attach_to(request.operation);
        if self.lag_probe_count == 0 && payload_bytes > TAIL_CHUNK_BYTES as usize {
            request.wait_ms = BULK_WAIT_MS;
        }
        let (size_bytes, sent_us) = (request.operation.len(), driver.read_time_us());
        self.unacknowledged_bytes += size_bytes;
        let call = driver.client.call_step(request);
        self.unacknowledged_chunks
            .push(call.map(move |result| Acknowledgment { result, end, size_bytes, sent_us }).boxed());
        Ok(())
    }

    /// Returns whether the target holds the snapshot and follows the log, whose end is `cursor`, closely.
    fn is_target_close(&mut self, cursor: &MoveCursor) -> bool {
        let now_us = self.driver.read_time_us();
        if let Some((_, start_us)) = self.lag_probe.take_if(|(end, _)| *end <= self.acknowledged_cursor)
            && now_us - start_us <= self.min_latency_us + (self.lag_probe_count + 1) * SEAL_LAG_STEP_US
        {
            return true;
        }
        if self.lag_probe.is_none() {
            self.lag_probe = Some((cursor.clone(), now_us));
            self.lag_probe_count += 1;
        }
        false
    }

    async fn perform_source_step(&mut self, step: MoveStep) -> Result<MoveStatus, RequestError> {
        let MoveAssignment { route, generation, .. } = self.assignment;
        self.await_with_acknowledgments(self.driver.perform_step(route, generation, step)).await?
    }

    async fn sleep_for(&mut self, duration: Duration) -> Result<(), RequestError> {
        if duration.is_zero() {
            return Ok(());
        }
        self.await_with_acknowledgments(self.driver.client.get_cluster().sleep_for(duration)).await
    }

    /// Awaits `future`, and meanwhile sends the queued chunks and handles their acknowledgments.
    async fn await_with_acknowledgments<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T, RequestError> {
        let mut future = pin!(future);
        loop {
            match select(self.unacknowledged_chunks.next(), &mut future).await {
                Either::Left((Some(acknowledgment), _)) => self.handle_acknowledgment(acknowledgment)?,
                Either::Left((None, _)) => return Ok(future.await),
                Either::Right((output, _)) => return Ok(output),
            }
        }
    }

    async fn wait_for_acknowledgment(&mut self) -> Result<(), RequestError> {
        let acknowledgment = self.unacknowledged_chunks.next().await.expect("a chunk is unacknowledged");
        self.handle_acknowledgment(acknowledgment)
    }

    fn handle_acknowledgment(&mut self, acknowledgment: Acknowledgment) -> Result<(), RequestError> {
        let Acknowledgment { result, end, size_bytes, sent_us } = acknowledgment;
        let (status, generation) = (result?, self.assignment.generation);
        let is_written = match &status.residence {
            Residence::Importing { cursor, .. } if status.move_generation == generation => **cursor >= end,
            _ => status.generation >= generation,
        };
        if !is_written {
            return Err(build_interruption(format!("the target is {:?}", status.residence)));
        }
        if end > self.acknowledged_cursor {
            self.acknowledged_cursor = end;
        }
        self.unacknowledged_bytes -= size_bytes;
        self.driver.metrics.lock().transferred_bytes += size_bytes as u64;
        self.acknowledged_bytes += size_bytes as u64;
        self.require_disk_space(
            "target",
            &status,
            self.acknowledged_bytes,
            self.driver.config.max_full_target_bytes,
        )?;
        *self.progress_us = self.driver.read_time_us();

        let latency_us = *self.progress_us - sent_us;
        self.min_latency_us = self.min_latency_us.min(latency_us);
        let window_bytes = if latency_us <= self.min_latency_us + MAX_QUEUE_DELAY_US {
            self.window_bytes + size_bytes
        } else {
            self.window_bytes.saturating_sub(size_bytes / 2)
        };
        let chunk_bytes = self.driver.config.chunk_bytes as usize;
        self.window_bytes =
            window_bytes.clamp(MIN_WINDOW_CHUNK_COUNT * chunk_bytes, MAX_WINDOW_CHUNK_COUNT * chunk_bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
