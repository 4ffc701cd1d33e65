//! Conversions of bundles.

use kuroshio_proto::{
    Bounds, Bundle, Check, CounterOperation, Expiry, Expression, InvalidRequest, Key, Mutation, Operation,
    ReadRequest, RequestId, Value, Versionstamp,
};

use crate::expression::encode_expression;
use crate::ranked_set::{encode_member, encode_score_mode, parse_score_mode};
use crate::v1::{self, check, counter_update, expiry, mutation};
use crate::value::{encode_versionstamp, parse_client_value, parse_key, parse_range};
use crate::{DatabaseOperation, convert_list, parse_list, require_field};

impl v1::CommitRequest {
    /// Addresses `bundle` to `database`.
    pub fn new(database: String, request_id: &RequestId, mut bundle: Bundle) -> Self {
        let scope = bundle.take_scope();
        let mut request = Self {
            database,
            request_id: request_id.to_string(),
            checks: convert_list(bundle.checks),
            mutations: convert_list(bundle.mutations),
            ..Self::default()
        };
        request.add_scope(scope);
        request
    }
}

impl TryFrom<v1::CommitRequest> for DatabaseOperation {
    type Error = InvalidRequest;

    fn try_from(mut request: v1::CommitRequest) -> Result<Self, InvalidRequest> {
        let request_id = request.request_id.parse()?;
        let scope = request.take_scope().map_err(InvalidRequest::mark_inconclusive)?;
        let bundle = Bundle {
            checks: parse_list(request.checks, "checks", Check::try_from)?,
            mutations: parse_list(request.mutations, "mutations", Mutation::try_from)?,
        }
        .attach_scope(scope);
        bundle.validate_limits()?;
        let read = request.read.map(ReadRequest::try_from).transpose()?;
        Ok(Self {
            database: request.database,
            incarnation: request.incarnation,
            operation: Operation::new_commit_with_read(request_id, bundle, read),
        })
    }
}

impl From<Check> for v1::Check {
    fn from(check: Check) -> Self {
        use check::Kind;
        let kind = match check {
            Check::Versionstamp { key, expected } => Kind::Versionstamp(v1::VersionstampCheck {
                key: key.0,
                expected: expected.map(encode_versionstamp),
            }),
            Check::Equals { key, expected } => {
                Kind::Equals(v1::EqualsCheck { key: key.0, expected: Some(expected.into()) })
            }
            Check::Counter { key, at_least, at_most } => {
                Kind::Counter(v1::CounterCheck { key: key.0, at_least, at_most })
            }
            Check::RangeUnchanged(token) => Kind::RangeUnchanged(token.into()),
            Check::CountAtMost { range, count } => {
                Kind::CountAtMost(v1::CountCheck { range: Some(range.into()), count })
            }
            Check::Expression(expression) => Kind::Expression(encode_expression(expression)),
            // It is valid only as the last check, which the request holds in other fields.
            Check::Scope(_) => return Self { kind: None },
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<v1::Check> for Check {
    type Error = InvalidRequest;

    fn try_from(check: v1::Check) -> Result<Self, InvalidRequest> {
        use check::Kind;
        Ok(match require_field(check.kind, "kind")? {
            Kind::Versionstamp(check) => Self::Versionstamp {
                key: parse_key(check.key)?,
                expected: check.expected.as_deref().map(Versionstamp::from_bytes).transpose()?,
            },
            Kind::Equals(check) => {
                Self::Equals { key: parse_key(check.key)?, expected: parse_client_value(check.expected)? }
            }
            Kind::Counter(v1::CounterCheck { key, at_least, at_most }) => {
                Self::Counter { key: parse_key(key)?, at_least, at_most }
            }
            Kind::Expression(source) => Self::Expression(Expression::Source(source)),
            Kind::RangeUnchanged(token) => Self::RangeUnchanged(token.try_into()?),
            Kind::CountAtMost(check) => {
                Self::CountAtMost { range: parse_range(check.range)?, count: check.count }
            }
        })
    }
}

impl From<Mutation> for v1::Mutation {
    fn from(mutation: Mutation) -> Self {
        use mutation::Kind;
        let build_write = |key: Key, value: Value, expiry: Option<Expiry>| v1::Write {
            key: key.0,
            value: Some(value.into()),
            expiry: expiry.map(Into::into),
        };
        let kind = match mutation {
            Mutation::Set { key, value, expiry } => Kind::Set(build_write(key, value, expiry)),
            Mutation::Delete { key } => Kind::Delete(key.0),
            Mutation::DeleteRange { range } => Kind::DeleteRange(range.into()),
            Mutation::PurgeRange { range } => Kind::PurgeRange(range.into()),
            Mutation::Erase { range, before_sequence } => {
                Kind::Erase(v1::Erasure { range: Some(range.into()), before_sequence })
            }
            Mutation::Counter { key, operation, expiry } => Kind::Counter(v1::CounterUpdate {
                key: key.0,
                expiry: expiry.map(Into::into),
                operation: Some(operation.into()),
            }),
            Mutation::Push { prefix, value, expiry } => Kind::Push(build_write(prefix, value, expiry)),
            Mutation::DelayedPush { prefix, value, expiry, delay_ms } => Kind::DelayedPush(v1::DelayedPush {
                write: Some(build_write(prefix, value, expiry)),
                delay_ms,
            }),
            Mutation::Patch { key, operations } => {
                Kind::Patch(v1::Patch { key: key.0, operations: convert_list(operations) })
            }
            Mutation::SetScore { prefix, member, score, mode } => Kind::SetScore(v1::ScoreUpdate {
                prefix: prefix.0,
                member: encode_member(&member),
                score,
                mode: encode_score_mode(mode),
            }),
            Mutation::RemoveScore { prefix, member } => {
                Kind::RemoveScore(v1::ScoreRemoval { prefix: prefix.0, member: encode_member(&member) })
            }
            Mutation::Claim { prefix, count, min_count, lease_ms } => {
                Kind::Claim(v1::Claim { prefix: prefix.0, count, min_count: Some(min_count), lease_ms })
            }
            Mutation::Pop { prefix, count, min_count, into } => Kind::Pop(v1::Pop {
                prefix: prefix.0,
                count,
                min_count: Some(min_count),
                into: into.map(|key| key.0),
            }),
            Mutation::SetVersionstamped { prefix, value, expiry } => {
                Kind::SetVersionstamped(build_write(prefix, value, expiry))
            }
            Mutation::Return { .. } => Kind::ReturnValue(v1::Empty {}),
            Mutation::Computed(computed) => {
                return Self {
                    condition: computed.condition.map(encode_expression),
                    computed_fields: convert_list(computed.fields),
                    ..computed.template.into()
                };
            }
        };
        Self { kind: Some(kind), ..Self::default() }
    }
}

impl TryFrom<mutation::Kind> for Mutation {
    type Error = InvalidRequest;

    fn try_from(kind: mutation::Kind) -> Result<Self, InvalidRequest> {
        use mutation::Kind;
        Ok(match kind {
            Kind::ReturnValue(_) => Self::Return { value: Value::Int(0) },
            Kind::Set(write) => {
                let (key, value, expiry) = parse_write(write)?;
                Self::Set { key, value, expiry }
            }
            Kind::Delete(key) => Self::Delete { key: Key(key) },
            Kind::DeleteRange(range) => Self::DeleteRange { range: parse_range(Some(range))? },
            Kind::PurgeRange(range) => Self::PurgeRange { range: parse_range(Some(range))? },
            Kind::Erase(v1::Erasure { range, before_sequence }) => {
                Self::Erase { range: parse_range(range)?, before_sequence }
            }
            Kind::Counter(update) => Self::Counter {
                key: Key(update.key),
                operation: require_field(update.operation, "operation")?.into(),
                expiry: parse_expiry(update.expiry)?,
            },
            Kind::Push(write) => {
                let (prefix, value, expiry) = parse_write(write)?;
                Self::Push { prefix, value, expiry }
            }
            Kind::DelayedPush(push) => {
                let (prefix, value, expiry) = parse_write(require_field(push.write, "write")?)?;
                Self::for_push(prefix, value, expiry, push.delay_ms)
            }
            Kind::Patch(patch) => Self::Patch {
                key: Key(patch.key),
                operations: parse_list(patch.operations, "patch", TryInto::try_into)?,
            },
            Kind::SetScore(v1::ScoreUpdate { prefix, member, score, mode }) => Self::SetScore {
                prefix: Key(prefix),
                member: Key(member).try_into()?,
                score,
                mode: parse_score_mode(mode)?,
            },
            Kind::RemoveScore(v1::ScoreRemoval { prefix, member }) => {
                Self::RemoveScore { prefix: Key(prefix), member: Key(member).try_into()? }
            }
            Kind::Claim(v1::Claim { prefix, count, min_count, lease_ms }) => {
                Self::Claim { prefix: Key(prefix), count, min_count: min_count.unwrap_or(count), lease_ms }
            }
            Kind::Pop(pop) => Self::Pop {
                prefix: Key(pop.prefix),
                count: pop.count,
                min_count: pop.min_count.unwrap_or(pop.count),
                into: pop.into.map(Key),
            },
            Kind::SetVersionstamped(write) => {
                let (prefix, value, expiry) = parse_write(write)?;
                Self::SetVersionstamped { prefix, value, expiry }
            }
        })
    }
}

fn parse_write(write: v1::Write) -> Result<(Key, Value, Option<Expiry>), InvalidRequest> {
    Ok((Key(write.key), parse_client_value(write.value)?, parse_expiry(write.expiry)?))
}

fn parse_expiry(expiry: Option<v1::Expiry>) -> Result<Option<Expiry>, InvalidRequest> {
    let Some(expiry) = expiry else { return Ok(None) };
    Ok(Some(match require_field(expiry.kind, "expiry.kind")? {
        expiry::Kind::TtlMs(ttl_ms) => Expiry::AfterMs(ttl_ms),
        expiry::Kind::AtMs(time_ms) => Expiry::AtMs(time_ms),
    }))
}

impl From<Expiry> for v1::Expiry {
    fn from(expiry: Expiry) -> Self {
        let kind = match expiry {
            Expiry::AfterMs(ttl_ms) => expiry::Kind::TtlMs(ttl_ms),
            Expiry::AtMs(time_ms) => expiry::Kind::AtMs(time_ms),
        };
        Self { kind: Some(kind) }
    }
}

impl From<CounterOperation> for counter_update::Operation {
    fn from(operation: CounterOperation) -> Self {
        match operation {
            CounterOperation::Add(amount, Bounds { min, max, clamp }) => {
                Self::Add(v1::Addition { amount, min, max, clamp })
            }
            CounterOperation::Min(operand) => Self::Min(operand),
            CounterOperation::Max(operand) => Self::Max(operand),
            CounterOperation::WrappingAdd(operand) => Self::WrappingAdd(operand),
            CounterOperation::UnsignedMin(operand) => Self::UnsignedMin(operand),
            CounterOperation::UnsignedMax(operand) => Self::UnsignedMax(operand),
        }
    }
}

impl From<counter_update::Operation> for CounterOperation {
    fn from(operation: counter_update::Operation) -> Self {
        use counter_update::Operation;
        match operation {
            Operation::Add(v1::Addition { amount, min, max, clamp }) => {
                Self::Add(amount, Bounds { min, max, clamp })
            }
            Operation::Min(operand) => Self::Min(operand),
            Operation::Max(operand) => Self::Max(operand),
            Operation::WrappingAdd(operand) => Self::WrappingAdd(operand),
            Operation::UnsignedMin(operand) => Self::UnsignedMin(operand),
            Operation::UnsignedMax(operand) => Self::UnsignedMax(operand),
        }
    }
}

impl From<v1::EraseRequest> for v1::CommitRequest {
    fn from(v1::EraseRequest { database, request_id, range, incarnation }: v1::EraseRequest) -> Self {
        let kind = Some(v1::mutation::Kind::Erase(v1::Erasure { range, before_sequence: None }));
        Self {
            database,
            request_id,
            incarnation,
            mutations: vec![v1::Mutation { kind, ..Default::default() }],
            ..Self::default()
        }
    }
}
