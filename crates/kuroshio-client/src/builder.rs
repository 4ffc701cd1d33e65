//! A builder for bundles. The rarer forms go through `append_check` and `append_mutation`.

use std::time::Duration;

use kuroshio_proto::{
    Bounds, Bundle, Check, ComputedField, CounterOperation, Entry, Expiry, JsonText, Key, KeyPart, KeyRange,
    Member, Mutation, PatchOperation, RangeToken, Scope, ScoreMode, Value, Versionstamp,
};

/// Builds a [`Bundle`]. All checks are evaluated first, then the mutations apply in order.
#[must_use]
#[derive(Debug, Clone, Default)]
pub struct BundleBuilder {
    bundle: Bundle,
    scope: Scope,
}

impl From<BundleBuilder> for Bundle {
    fn from(builder: BundleBuilder) -> Self {
        builder.bundle.attach_scope(builder.scope)
    }
}

pub(crate) fn round_up_to_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

pub(crate) fn convert_to_expiry(ttl: Duration) -> Expiry {
    Expiry::AfterMs(round_up_to_ms(ttl))
}

impl BundleBuilder {
    /// Starts an empty bundle.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends any check.
    pub fn append_check(mut self, check: Check) -> Self {
        self.bundle.checks.push(check);
        self
    }

    /// Appends any mutation.
    pub fn append_mutation(mut self, mutation: Mutation) -> Self {
        self.bundle.mutations.push(mutation);
        self
    }

    /// Requires `key` to have the version `expected`, or to be absent if that is `None`.
    pub fn check_versionstamp(self, key: Key, expected: impl Into<Option<Versionstamp>>) -> Self {
        self.append_check(Check::Versionstamp { key, expected: expected.into() })
    }

    /// Requires `key` to be absent.
    pub fn check_absent(self, key: Key) -> Self {
        self.check_versionstamp(key, None)
    }

    /// Requires `key` to hold `expected`.
    pub fn check_equals(self, key: Key, expected: impl Into<Value>) -> Self {
        self.append_check(Check::Equals { key, expected: expected.into() })
    }

    /// Requires the counter at `key` to be at least `bound`. A missing counter is 0.
    pub fn check_at_least(self, key: Key, bound: i64) -> Self {
        self.append_check(Check::Counter { key, at_least: Some(bound), at_most: None })
    }

    /// Requires the counter at `key` to be at most `bound`. A missing counter is 0.
    pub fn check_at_most(self, key: Key, bound: i64) -> Self {
        self.append_check(Check::Counter { key, at_least: None, at_most: Some(bound) })
    }

    /// Requires the keys that the read of `token` covered to be unchanged.
    pub fn check_range_unchanged(self, token: RangeToken) -> Self {
        self.append_check(Check::RangeUnchanged(token))
    }

    /// Requires `range` to hold at most `count` keys.
    pub fn check_count_at_most(self, range: KeyRange, count: u32) -> Self {
        self.append_check(Check::CountAtMost { range, count })
    }

    /// Writes `value` without an expiry.
    pub fn set_value(self, key: Key, value: impl Into<Value>) -> Self {
        self.append_mutation(Mutation::Set { key, value: value.into(), expiry: None })
    }

    /// Writes `value`, which becomes absent `ttl` after the commit.
    pub fn set_value_with_ttl(self, key: Key, value: impl Into<Value>, ttl: Duration) -> Self {
        self.append_mutation(Mutation::Set { key, value: value.into(), expiry: Some(convert_to_expiry(ttl)) })
    }

    /// Sets `key`, which becomes absent at the Unix time `expires_at_ms`.
    pub fn set_value_with_deadline(self, key: Key, value: impl Into<Value>, expires_at_ms: u64) -> Self {
        self.append_mutation(Mutation::Set {
            key,
            value: value.into(),
            expiry: Some(Expiry::AtMs(expires_at_ms)),
        })
    }

    /// Removes `key` if it exists.
    pub fn delete_key(self, key: Key) -> Self {
        self.append_mutation(Mutation::Delete { key })
    }

    /// Removes every key in `range`.
    pub fn delete_range(self, range: KeyRange) -> Self {
        self.append_mutation(Mutation::DeleteRange { range })
    }

    /// Makes every key in `range` absent, however many there are. The feed and the database's size show their removal later.
    pub fn purge_range(self, range: KeyRange) -> Self {
        self.append_mutation(Mutation::PurgeRange { range })
    }

    /// Removes the values of `range` from the recorded outcomes of earlier bundles. It changes no key.
    pub fn erase_range(self, range: KeyRange) -> Self {
        self.append_mutation(Mutation::Erase { range, before_sequence: None })
    }

    /// Adds `amount` to a counter. The result is its new value.
    pub fn add_to_counter(self, key: Key, amount: i64) -> Self {
        self.update_counter(key, CounterOperation::Add(amount, Bounds::default()), None)
    }

    /// Applies a bounded addition, a minimum or a maximum. `ttl` applies only if this creates the key.
    pub fn update_counter(self, key: Key, operation: CounterOperation, ttl: Option<Duration>) -> Self {
        self.append_mutation(Mutation::Counter { key, operation, expiry: ttl.map(convert_to_expiry) })
    }

    /// Appends `value` to the queue under `prefix`. The result is its key.
    pub fn push_value(self, prefix: Key, value: impl Into<Value>) -> Self {
        self.append_mutation(Mutation::Push { prefix, value: value.into(), expiry: None })
    }

    /// Like [`Self::push_value`], but only a claim takes the entry, once `delay` has passed. Deleting its key cancels it.
    pub fn push_delayed_value(self, prefix: Key, value: impl Into<Value>, delay: Duration) -> Self {
        self.append_mutation(Mutation::for_push(prefix, value.into(), None, round_up_to_ms(delay)))
    }

    /// Changes the JSON value of `key`, and keeps its expiry. A missing key or a failed operation rejects the bundle.
    pub fn patch_document(self, key: Key, operations: impl IntoIterator<Item = PatchOperation>) -> Self {
        self.append_mutation(Mutation::Patch { key, operations: operations.into_iter().collect() })
    }

    /// Submits `score` for `member` of the ranked set under `prefix`. The result is the member's resulting score.
    pub fn set_score(self, prefix: Key, member: impl Into<KeyPart>, score: i64, mode: ScoreMode) -> Self {
        self.append_mutation(Mutation::SetScore { prefix, member: Member::new(member), score, mode })
    }

    /// Removes `member` from the ranked set under `prefix`, if it is there.
    pub fn remove_score(self, prefix: Key, member: impl Into<KeyPart>) -> Self {
        self.append_mutation(Mutation::RemoveScore { prefix, member: Member::new(member) })
    }

    /// Leases `count` entries of the queue under `prefix`, which are the result. Fewer reject the bundle.
    pub fn claim_entries(self, prefix: Key, count: u32, lease: Duration) -> Self {
        self.append_mutation(Mutation::Claim {
            prefix,
            count,
            min_count: count,
            lease_ms: round_up_to_ms(lease),
        })
    }

    /// Removes a claimed `entry`. Its check fails if another claim has taken the entry.
    pub fn acknowledge_entry(self, entry: &Entry) -> Self {
        self.check_versionstamp(entry.key.clone(), entry.versionstamp).delete_key(entry.key.clone())
    }

    /// Removes the first `count` entries under `prefix`, which are the result. Fewer reject the bundle.
    pub fn pop_entries(self, prefix: Key, count: u32) -> Self {
        self.append_mutation(Mutation::Pop { prefix, count, min_count: count, into: None })
    }
}

/// Expressions are written in a subset of CEL, and see the state before the bundle. Each source is `'static`, so that no input
/// of a user becomes code: pass data with [`Self::bind_parameter`].
///
/// ```
/// use kuroshio_client::{BundleBuilder, ComputedField, key};
///
/// let gift = BundleBuilder::new()
///     .bind_row("sender", key!["gems", 7])
///     .bind_parameter("limit", 50)
///     .define_variable("gift", "math.least(limit, sender)")
///     .check_expression("gift > 0")
///     .add_to_counter(key!["gems", 7], 0)
///     .with_computed_field(ComputedField::Amount, "-gift")
///     .add_to_counter(key!["gems", 8], 0)
///     .with_computed_field(ComputedField::Amount, "gift")
///     .return_value(ComputedField::Int, "gift");
/// ```
impl BundleBuilder {
    /// Gives the value of `key` a name. An absent key is `null`.
    pub fn bind_row(mut self, name: impl Into<String>, key: Key) -> Self {
        self.scope.rows.push((name.into(), key));
        self
    }

    /// Gives a JSON value a name. It is data, and never parsed as an expression.
    pub fn bind_parameter(mut self, name: impl Into<String>, value: impl Into<JsonText>) -> Self {
        self.scope.parameters.push((name.into(), value.into()));
        self
    }

    /// Gives the value of an expression a name, which later variables can use too.
    pub fn define_variable(mut self, name: impl Into<String>, source: &'static str) -> Self {
        self.scope.definitions.push((name.into(), source.into()));
        self
    }

    /// Requires the expression to be true.
    pub fn check_expression(self, source: &'static str) -> Self {
        self.append_check(Check::Expression(source.into()))
    }

    /// Writes nothing. The result is the value of the expression, as the `Int`, `String`, `Json` or `Copy` that `field` names.
    pub fn return_value(self, field: ComputedField, source: &'static str) -> Self {
        self.append_mutation(Mutation::Return { value: 0.into() }).with_computed_field(field, source)
    }

    /// Skips the last mutation unless the expression is true. It replaces an earlier condition.
    ///
    /// # Panics
    /// If there is no mutation.
    pub fn with_condition(mut self, source: &'static str) -> Self {
        let mutation = self.bundle.mutations.pop().expect("with_condition must follow a mutation");
        self.append_mutation(mutation.attach_expressions(Some(source.into()), []))
    }

    /// Computes `field` of the last mutation. The expression replaces its value, amount or score, or extends its key.
    ///
    /// # Panics
    /// If there is no mutation.
    pub fn with_computed_field(mut self, field: ComputedField, source: &'static str) -> Self {
        let mut mutation = self.bundle.mutations.pop().expect("with_computed_field must follow a mutation");
        // The commit reports a field that the mutation lacks.
        mutation.clear_operand(field);
        self.append_mutation(mutation.attach_expressions(None, [(field, source.into())]))
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::key;

    use super::*;

    #[test]
    fn check_methods_keep_their_operands_and_their_order() {
        let range = KeyRange::from_prefix(&key!["queue"]);
        let token = RangeToken { range: range.clone(), digest: [7; 16] };
        let builder = BundleBuilder::new()
            .check_equals(key!["owner"], "alice")
            .check_at_most(key!["gold"], 5)
            .check_range_unchanged(token.clone())
            .check_count_at_most(range.clone(), 3);
        let expected_checks = [
            Check::Equals { key: key!["owner"], expected: "alice".into() },
            Check::Counter { key: key!["gold"], at_least: None, at_most: Some(5) },
            Check::RangeUnchanged(token),
            Check::CountAtMost { range, count: 3 },
        ];
        assert_eq!(Bundle::from(builder).checks, expected_checks);
    }
}
