//! Evaluates the expressions of a bundle before its first mutation, so that they see the state before the bundle.

use kuroshio_expression::Evaluator;
use kuroshio_proto::limits::MAX_PATCHED_BYTES;
use kuroshio_proto::{
    Bundle, Check, ComputedMutation, ExpressionFailure, ExpressionLocation, Key, LoweredBundle, Mutation,
    RejectionReason, Scope, Value,
};
use kuroshio_state::work::OPERATION_NS;
use smallvec::SmallVec;

use super::{Abort, Access, Missing, RowSource, Transaction, visit_mutation_accesses};

/// The work of an expression for each byte that its evaluator counts.
pub(crate) const EXPRESSION_BYTE_NS: u64 = 4;

/// Returns whether the rows of `computed` depend on its expressions.
pub(crate) fn needs_prediction(computed: &ComputedMutation) -> bool {
    computed.has_computed_key()
        || matches!(computed.template, Mutation::SetScore { .. } | Mutation::RemoveScore { .. })
}

/// The results of the expressions of one bundle.
#[derive(Default)]
pub(super) struct ExpressionResults {
    /// The indexes of the checks that are false.
    pub false_checks: Vec<usize>,
    /// The first check without a value, or else the first such expression of a mutation. Every failed check outranks it.
    pub failure: Option<ExpressionFailure>,
    /// See [`LoweredBundle::replacements`]. It is complete only if no expression is false or has failed.
    pub replacements: Vec<Option<Mutation>>,
}

impl ExpressionResults {
    fn evaluate_bundle<'a>(&mut self, bundle: &'a Bundle, evaluator: &mut Evaluator<'a>) {
        for (index, check) in bundle.checks.iter().enumerate() {
            let Check::Expression(expression) = check else { continue };
            match evaluator.test_condition(expression) {
                Ok(true) => {}
                Ok(false) => self.false_checks.push(index),
                Err(error) => {
                    let location = ExpressionLocation::Check(index as u32);
                    self.failure.get_or_insert(ExpressionFailure { location, error });
                }
            }
        }
        if !self.false_checks.is_empty() || self.failure.is_some() {
            return;
        }
        self.replacements.reserve_exact(bundle.iter_computed_mutations().count());
        for (index, computed) in bundle.iter_computed_mutations() {
            match evaluator.lower_mutation(index as u32, computed) {
                Ok(mutation) => self.replacements.push(mutation),
                Err(failure) => return self.failure = Some(failure),
            }
        }
    }
}

impl<S: RowSource> Transaction<'_, S> {
    pub(super) fn evaluate_expressions(
        &mut self,
        bundle: &Bundle,
        scope: &Scope,
    ) -> Result<ExpressionResults, Abort> {
        assert!(self.writes.get_writes().is_empty(), "expressions must not see the writes of their bundle");
        let mut rows = SmallVec::<[_; 4]>::new();
        for key in scope.iter_row_keys() {
            rows.push(self.collect_missing(|transaction| transaction.read_named_row(key))?);
        }
        self.require_no_missing_rows()?;
        let max_bytes = (self.scan_work.max_work_ns - self.scan_work.work_ns) / EXPRESSION_BYTE_NS;
        let max_value_bytes = MAX_PATCHED_BYTES - self.patched_bytes;
        let mut evaluator =
            Evaluator::new(scope, &rows, self.time.commit_ms, max_bytes as usize, max_value_bytes);
        let mut results = ExpressionResults::default();
        results.evaluate_bundle(bundle, &mut evaluator);
        self.patched_bytes = MAX_PATCHED_BYTES - evaluator.get_remaining_value_bytes();
        // If `max_bytes` has ended the evaluation, the second charge fails. That voids the results, and defers the bundle.
        let evaluated_bytes = evaluator.get_evaluated_bytes() as u64;
        self.scan_work.charge_work(EXPRESSION_BYTE_NS * evaluated_bytes.min(max_bytes))?;
        self.scan_work.charge_work(EXPRESSION_BYTE_NS * evaluated_bytes.saturating_sub(max_bytes))?;
        Ok(results)
    }

    fn read_named_row(&mut self, key: &Key) -> Result<Option<Value>, Abort> {
        self.scan_work.charge_work(OPERATION_NS / 2)?;
        let Some(row) = self.get_live_row(key)? else { return Ok(None) };
        let (value, value_bytes) = (row.get_value().cloned(), row.get_value_bytes());
        // The charge precedes the fetch of an omitted value, so it also bounds the fetches of the bundle.
        self.patched_bytes += value_bytes;
        if self.patched_bytes > MAX_PATCHED_BYTES {
            return Err(RejectionReason::ResultTooLarge.into());
        }
        value.map(Some).ok_or_else(|| Abort::for_missing_key(key, true))
    }

    /// Names all computed keys that are not in memory, so that one round of fetches serves them.
    pub(super) fn require_computed_keys(&mut self, lowered: LoweredBundle<'_>) -> Result<(), Abort> {
        for ((index, computed), mutation) in
            lowered.bundle.iter_computed_mutations().zip(lowered.replacements)
        {
            let Some(mutation) = mutation.as_ref().filter(|_| computed.has_computed_key()) else { continue };
            visit_mutation_accesses(mutation, index, self.versionstamp, self.time, &mut |access| {
                if let Access::Key { key, needs_value } = access
                    && self.source.get_row_metadata(key).is_none()
                {
                    self.missing.keys.push((key.clone(), needs_value));
                }
            });
        }
        self.require_no_missing_rows()
    }

    fn require_no_missing_rows(&self) -> Result<(), Abort> {
        if self.missing.is_empty() { Ok(()) } else { Err(Abort::Missing(Missing::default())) }
    }
}
