//! Checks requests against the constants in [`crate::limits`]. The verdict depends on the request alone.

use std::fmt::Display;

use crate::expression::validation::MISSING_RETURN_VALUE;
use crate::limits::*;
use crate::ranked_set::validate_member;
use crate::{
    Bounds, Bundle, ChangesRequest, Check, CounterOperation, Expiry, InvalidRequest, Key, KeyRange, Mutation,
    PatchOperation, RankRead, ReadRequest, Value,
};

/// The string part that `Push` appends: a tag, 24 hex digits and a terminator.
const PUSH_SUFFIX_BYTES: usize = 26;
/// The string part that `SetVersionstamped` appends: a tag, 20 hex digits and a terminator.
const VERSIONSTAMP_SUFFIX_BYTES: usize = 22;

/// The size of the keys and values of a valid element.
pub(crate) type SizeResult = Result<usize, InvalidRequest>;

impl InvalidRequest {
    /// Prepends `path`, the location of the element whose field the message names.
    pub fn prepend_path(self, path: impl Display) -> Self {
        Self { message: format!("{path}.{}", self.message), ..self }
    }
}

impl Bundle {
    /// Returns the first violated limit.
    pub fn validate_limits(&self) -> Result<(), InvalidRequest> {
        let checks = &self.checks[..self.checks.len() - usize::from(self.get_scope().is_some())];
        let mut size_bytes = validate_list("checks", checks, MAX_CHECK_COUNT, validate_check)?
            + validate_list("mutations", &self.mutations, MAX_MUTATION_COUNT, validate_mutation)?;
        if self.has_expressions() {
            size_bytes += self.validate_expressions().map_err(InvalidRequest::mark_inconclusive)?;
        }
        let operation_count = self.iter_patches().map(<[_]>::len).sum();
        validate_integer("the number of patch operations", operation_count, 0, MAX_PATCH_OPERATION_COUNT)?;
        validate_integer(
            "the number of purges and erasures",
            self.iter_background_ranges().count(),
            0,
            MAX_PURGE_COUNT,
        )?;
        let purge_bytes = self.iter_background_ranges().map(KeyRange::get_size_bytes).sum();
        validate_size("the list of purged and erased ranges", purge_bytes, MAX_PURGE_BYTES)?;
        validate_size("bundle", size_bytes, MAX_BUNDLE_BYTES).map(drop)
    }
}

impl ReadRequest {
    /// Returns the first violated limit.
    pub fn validate_limits(&self) -> Result<(), InvalidRequest> {
        validate_list("keys", &self.keys, MAX_READ_KEY_COUNT, validate_read_key)?;
        validate_list("ranges", &self.ranges, MAX_READ_RANGE_COUNT, |read| {
            let max_limit = if read.count_only { MAX_RANGE_KEY_COUNT } else { MAX_READ_ENTRY_COUNT };
            validate_integer("limit", read.limit, 1, max_limit)?;
            validate_range(&read.range)
        })?;
        validate_list("ranks", &self.ranks, MAX_READ_RANK_COUNT, RankRead::validate_limits)?;
        let (entry_count, max_count) =
            (self.count_max_entries() - self.keys.len(), MAX_READ_ENTRY_COUNT as usize);
        validate_integer("the sum of ranges[].limit", entry_count, 0, max_count)?;
        validate_integer(
            "the sum of ranges[].limit and of the members that ranks may list",
            entry_count + self.count_max_members(),
            0,
            max_count,
        )
    }
}

impl ChangesRequest {
    /// Returns the first violated limit.
    pub fn validate_limits(&self) -> Result<(), InvalidRequest> {
        validate_integer("limit", self.limit, 1, MAX_FEED_EVENT_COUNT)?;
        validate_integer("wait_ms", self.wait_ms, 0, MAX_FEED_WAIT_MS)?;
        validate_size("prefix", self.prefix.as_ref().map_or(0, |prefix| prefix.len()), MAX_KEY_BYTES)?;
        self.build_filter().validate_limits()
    }
}

fn validate_check(check: &Check) -> SizeResult {
    match check {
        Check::Versionstamp { key, .. } => validate_read_key(key),
        Check::Equals { key, expected } => Ok(validate_read_key(key)? + validate_value("equals", expected)?),
        Check::Counter { at_least: None, at_most: None, .. } => {
            Err(InvalidRequest::new("at_least and at_most are both missing, expected at least one"))
        }
        Check::Counter { key, .. } => validate_read_key(key),
        Check::Expression(_) | Check::Scope(_) => Ok(0),
        Check::RangeUnchanged(token) => validate_range(&token.range),
        Check::CountAtMost { range, count } => {
            validate_integer("count_at_most", *count, 0, MAX_RANGE_KEY_COUNT - 1)?;
            validate_range(range)
        }
    }
}

impl Mutation {
    /// Returns the size of the keys and values of a template or of a lowered mutation, or the first limit that it violates.
    pub fn validate_operands(&self) -> Result<usize, InvalidRequest> {
        if let Self::Return { value } = self {
            validate_value("value", value)
        } else {
            validate_mutation(self)
        }
    }
}

fn validate_mutation(mutation: &Mutation) -> SizeResult {
    match mutation {
        Mutation::Computed(computed) => computed.validate_template(),
        Mutation::Return { .. } => Err(InvalidRequest::new(MISSING_RETURN_VALUE).mark_inconclusive()),
        Mutation::Set { key, value, expiry } => {
            Ok(validate_written_key(key)? + validate_write(value, expiry)?)
        }
        Mutation::Delete { key } => validate_written_key(key),
        Mutation::Erase { range, .. } if range.is_empty() => {
            Err(InvalidRequest::new("range is empty, expected a start before the exclusive end"))
        }
        Mutation::DeleteRange { range } | Mutation::PurgeRange { range } | Mutation::Erase { range, .. } => {
            validate_range(range)
        }
        Mutation::Counter { key, operation, expiry } => {
            if let CounterOperation::Add(_, Bounds { min: Some(min), max: Some(max), .. }) = operation {
                validate_integer("min", *min, i64::MIN, *max)?;
            }
            Ok(validate_written_key(key)? + validate_write(&Value::Int(0), expiry)?)
        }
        Mutation::Push { prefix, value, expiry } => {
            Ok(validate_prefix("prefix", prefix, PUSH_SUFFIX_BYTES)? + validate_write(value, expiry)?)
        }
        Mutation::SetVersionstamped { prefix, value, expiry } => {
            Ok(validate_prefix("key", prefix, VERSIONSTAMP_SUFFIX_BYTES)? + validate_write(value, expiry)?)
        }
        Mutation::Patch { key, operations } => {
            let validate_operation = |operation: &PatchOperation| {
                operation.validate_operands().map(|()| operation.get_size_bytes())
            };
            Ok(validate_written_key(key)?
                + validate_list("patch", operations, MAX_PATCH_OPERATION_COUNT, validate_operation)?)
        }
        Mutation::SetScore { prefix, member, .. } | Mutation::RemoveScore { prefix, member } => {
            validate_member(prefix, member)
        }
        Mutation::Claim { prefix, count, min_count, lease_ms } => {
            validate_counts(*count, *min_count)?;
            validate_integer("lease_ms", *lease_ms, 1, MAX_TTL_MS)?;
            validate_leased_prefix(prefix)
        }
        Mutation::DelayedPush { prefix, value, expiry, delay_ms } => {
            validate_integer("delay_ms", *delay_ms, 1, MAX_TTL_MS)?;
            Ok(validate_leased_prefix(prefix)? + validate_write(value, expiry)?)
        }
        Mutation::Pop { prefix, count, min_count, into } => {
            validate_counts(*count, *min_count)?;
            let into_bytes = into.as_ref().map_or(Ok(0), |into| validate_prefix("into", into, 0))?;
            Ok(validate_prefix("prefix", prefix, 0)? + into_bytes)
        }
    }
}

fn validate_leased_prefix(prefix: &Key) -> SizeResult {
    if prefix.is_empty() {
        return Err(InvalidRequest::new("prefix has 0 parts, expected at least 1"));
    }
    validate_prefix("prefix", prefix, PUSH_SUFFIX_BYTES + CLAIM_KEY_BYTES)
}

fn validate_counts(count: u32, min_count: u32) -> Result<(), InvalidRequest> {
    validate_integer("count", count, 1, MAX_POP_COUNT)?;
    validate_integer("min_count", min_count, 0, count)
}

fn validate_write(value: &Value, expiry: &Option<Expiry>) -> SizeResult {
    if let Some(Expiry::AfterMs(ttl_ms)) = expiry {
        validate_integer("ttl_ms", *ttl_ms, 1, MAX_TTL_MS)?;
    }
    validate_value("value", value)
}

fn validate_value(field: &str, value: &Value) -> SizeResult {
    validate_size(field, value.get_size_bytes(), MAX_VALUE_BYTES)
}

pub(crate) fn validate_read_key(key: &Key) -> SizeResult {
    validate_size("key", key.len(), MAX_BOUND_BYTES)
}

/// Every stored key is a tuple, so that every API can show it.
fn validate_written_key(key: &Key) -> SizeResult {
    if key.is_empty() {
        return Err(InvalidRequest::new("key has 0 parts, expected at least 1"));
    }
    validate_prefix("key", key, 0)
}

fn validate_prefix(field: &str, prefix: &Key, suffix_bytes: usize) -> SizeResult {
    let size_bytes = validate_size(field, prefix.len(), MAX_KEY_BYTES - suffix_bytes)?;
    prefix.validate_tuple()?;
    Ok(size_bytes)
}

fn validate_range(range: &KeyRange) -> SizeResult {
    Ok(validate_size("range.start", range.start.len(), MAX_BOUND_BYTES)?
        + validate_size("range.end", range.end.len(), MAX_BOUND_BYTES)?)
}

pub(crate) fn validate_list<T>(
    field: &str,
    list: &[T],
    max_count: usize,
    validate: impl Fn(&T) -> SizeResult,
) -> SizeResult {
    if list.len() > max_count {
        let message = format!("{field} has {} elements, expected at most {max_count}", list.len());
        return Err(InvalidRequest::new_too_large(message));
    }
    let validate_element = |(index, element)| {
        validate(element).map_err(|error| error.prepend_path(format_args!("{field}[{index}]")))
    };
    list.iter().enumerate().map(validate_element).sum()
}

pub(crate) fn validate_size(field: impl Display, size_bytes: usize, max_bytes: usize) -> SizeResult {
    if size_bytes > max_bytes {
        let message = format!("{field} has {size_bytes} bytes, expected at most {max_bytes}");
        return Err(InvalidRequest::new_too_large(message));
    }
    Ok(size_bytes)
}

pub(crate) fn validate_integer<T: Ord + Display>(
    field: &str,
    value: T,
    min: T,
    max: T,
) -> Result<(), InvalidRequest> {
    if value < min || value > max {
        return Err(InvalidRequest::new(format!("{field} is {value}, expected {min}..={max}")));
    }
    Ok(())
}
