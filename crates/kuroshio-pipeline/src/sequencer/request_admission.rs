//! Decides whether a bundle or cancellation takes a sequence number, and reserves what its evaluation may write.

use kuroshio_admission::DiskPriority;
use kuroshio_proto::limits::{MAX_PURGE_BYTES, MAX_PURGE_COUNT};
use kuroshio_proto::{Bundle, Check, DatabaseId, Expiry};
use kuroshio_state::format::descriptor::select_earliest;
use kuroshio_state::format::row_bounds::RowBounds;

use super::{Cut, CutStep, GatedOutput, Input, Refusal, Sequencer, disk_admission};
use crate::record_limit::{RecordUsage, compute_max_record_bytes, compute_max_row_bytes};
use crate::requests::RequestIndex;

/// The rate quota permits a burst of this duration's worth of commits.
const BURST_NS: u64 = 1_000_000_000;

/// Refuses a tenant's `bundle` if one of its keys would expire much too late. The cluster needs its own keys in any case.
fn require_timely_expiries(
    bundle: &Bundle,
    Cut { database, batch, context, .. }: &Cut<'_>,
) -> Result<(), Refusal> {
    let is_disputed = context.quorum_time.is_disputed;
    if (batch.time.clock_ms == batch.time.commit_ms && !is_disputed) || database.is_system() {
        return Ok(());
    }
    if is_disputed && bundle.iter_expiries().any(|expiry| matches!(expiry, Expiry::AfterMs(_))) {
        return Err(Refusal::DisputedClocks);
    }
    let delay_ms = bundle.iter_expiries().find_map(|expiry| batch.time.find_excessive_delay_ms(expiry));
    delay_ms.map_or(Ok(()), |delay_ms| Err(Refusal::LateExpiry { delay_ms }))
}

impl Sequencer {
    pub(super) fn sequence_request(&mut self, index: RequestIndex, cut: &mut Cut<'_>) -> CutStep {
        self.admit_request(index, cut).unwrap_or_else(|refusal| {
            cut.refusals.push((index, refusal));
            CutStep::Continue
        })
    }

    /// Requeues a request that has to wait for the evaluation or the commit of earlier ones, or for disk space.
    fn admit_request(&mut self, index: RequestIndex, cut: &mut Cut<'_>) -> Result<CutStep, Refusal> {
        let request = &cut.requests[index];
        let (gate, waiter) = (&cut.context.gate, &request.waiters[0].0);
        if gate.is_fenced(waiter, self.header.revision)
            || gate.awaits_deletion(waiter, &self.header)
            || gate.check_token(waiter).is_err()
        {
            return Err(Refusal::Fenced);
        }
        if !self.header.is_active() {
            return Err(Refusal::DatabaseNotFound);
        }
        if cut.context.backup_leases.is_closed(cut.database, cut.context.now.monotonic_us) {
            return Err(Refusal::Closed);
        }
        if let Some(shard) = self.header.conflicting_shard {
            return Err(Refusal::DivergedCopy(shard));
        }
        if self.header.has_unconfirmed_route {
            return Err(Refusal::UnconfirmedRoute);
        }
        if self.expire_request_id(&request.id, cut.context.quorum_time.estimate_ms) {
            cut.batch.outputs.push(GatedOutput::Expired(index));
            return Ok(CutStep::Continue);
        }
        let bundle = request.get_bundle();
        let load_id = self.header.settings.load_id;
        if bundle.and_then(|bundle| bundle.get_load_id()) != load_id {
            return Err(Refusal::LoadMismatch { is_loading: load_id.is_some() });
        }
        if bundle.is_some_and(Bundle::is_substitute) {
            return Err(Refusal::SubstituteBundle);
        }
        if let (Some(bundle), None) = (bundle, load_id) {
            require_timely_expiries(bundle, cut)?;
        }
        if !cut.context.disk.quorum_credit.has_space(DiskPriority::Growth)
            && cut.database == DatabaseId::CATALOG
            && bundle.is_some_and(|bundle| bundle.checks.contains(&Check::for_catalog_growth()))
        {
            return Err(Refusal::CatalogFull);
        }
        if let Some(buffers) = cut.usage.evaluated.buffers.as_deref().filter(|_| bundle.is_some())
            && buffers.active.size_bytes >= cut.context.config.buffers.max_buffer_bytes
        {
            return Err(Refusal::FullBuffer(buffers.active.size_bytes));
        }
        let purges = bundle.into_iter().flat_map(Bundle::iter_background_ranges);
        let purges = Vec::from_iter(purges.map(|range| (self.header.sequence + 1, range.get_size_bytes())));
        if !purges.is_empty() {
            self.check_purge_limits(&purges, &cut.usage)?;
        }
        let row_bounds = bundle.into_iter().fold(cut.usage.row_bounds, RowBounds::add_bundle);
        let max_record_bytes = compute_max_record_bytes(bundle, row_bounds);
        let (priority, charge) =
            disk_admission::compute_disk_charge(request, &cut.usage, row_bounds, max_record_bytes);
        let refusal = Refusal::DiskFull { priority, required_bytes: charge.get_space_bytes() };
        if !cut.usage.has_capacity(
            &request.id,
            bundle,
            max_record_bytes,
            &self.header.settings,
            cut.batch.time.commit_ms,
        )? || !cut.context.disk.try_reserve(cut.database, priority, charge).ok_or(refusal)?
        {
            return Ok(CutStep::Requeue(Input::Request(index)));
        }
        if bundle.is_some() {
            self.charge_rate_quota(cut.context.now.monotonic_us)?;
        }
        cut.context.disk.charge_input(priority, charge, &mut cut.batch.disk_charge);
        (cut.usage.row_bounds, cut.batch.row_bounds) = (row_bounds, row_bounds);
        self.stamp_request(index, max_record_bytes, cut);
        self.stamped_purges.extend(purges);
        Ok(if cut.context.disk.is_batch_full(cut.batch.disk_charge) {
            CutStep::End
        } else {
            CutStep::Continue
        })
    }

    fn check_purge_limits(
        &mut self,
        added_purges: &[(u64, usize)],
        usage: &RecordUsage<'_>,
    ) -> Result<(), Refusal> {
        self.stamped_purges.retain(|(sequence, _)| *sequence > usage.evaluated_sequence);
        let sizes = self.stamped_purges.iter().chain(added_purges).map(|(_, size_bytes)| size_bytes);
        let purge_count = usage.evaluated.purges.get_purges().len()
            + usage.evaluated.erasure_queue.erasures.len()
            + sizes.clone().count();
        let size_bytes = usage.evaluated.purges.measure_keys()
            + usage.evaluated.erasure_queue.measure_keys()
            + sizes.sum::<usize>();
        if purge_count > MAX_PURGE_COUNT || size_bytes > MAX_PURGE_BYTES {
            return Err(Refusal::TooManyPurges { purge_count, size_bytes });
        }
        Ok(())
    }

    fn charge_rate_quota(&mut self, now_us: u64) -> Result<(), Refusal> {
        let Some(max_commits_per_s) = self.header.settings.max_commits_per_s else { return Ok(()) };
        let now_ns = now_us.saturating_mul(1000);
        let interval_ns = BURST_NS.checked_div(max_commits_per_s.into()).unwrap_or(u64::MAX);
        let rate_time_ns = self.rate_time_ns.max(now_ns).saturating_add(interval_ns);
        if rate_time_ns - now_ns > BURST_NS {
            return Err(Refusal::RateLimited { max_commits_per_s });
        }
        self.rate_time_ns = rate_time_ns;
        Ok(())
    }

    fn stamp_request(&mut self, index: RequestIndex, max_record_bytes: u64, cut: &mut Cut<'_>) {
        let (request, batch) = (&mut cut.requests[index], &mut cut.batch);
        cut.usage.reserved_bytes += max_record_bytes;
        batch.max_record_bytes += max_record_bytes;
        let max_row_bytes = compute_max_row_bytes(request);
        cut.usage.reserved_row_bytes += max_row_bytes;
        batch.max_row_bytes += max_row_bytes;
        let id_time_limit_ms = request.id.get_time_ms().map_or(0, |time_ms| time_ms + 1);
        self.header.id_time_limit_ms = self.header.id_time_limit_ms.max(id_time_limit_ms);
        self.header.closure_time_ms = None;
        let expiries = request.get_bundle().into_iter().flat_map(Bundle::iter_expiries);
        let deadline_ms = expiries.map(|expiry| batch.time.compute_deadline_ms(expiry)).min();
        batch.earliest_deadline_ms = select_earliest(batch.earliest_deadline_ms, deadline_ms);
        cut.cost_bytes += request.cost_bytes;
        let work = request.work.take().expect("a request is sequenced once");
        self.stamp_work(work, Some(index), cut);
    }
}
