//! Bundles: the request id, checks and mutations of a commit.

use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_CHECK_COUNT, MAX_MUTATION_COUNT};
use kuroshio_proto::{
    Bounds, Bundle, Check, CounterOperation, Expiry, InvalidRequest, Key, Mutation, ReadRequest, RequestId,
    Value,
};

use crate::expression::{ComputedFields, parse_computed_mutation, parse_scope};
use crate::patch::parse_patch;
use crate::read::parse_opaque;
use crate::reader::parse_list;
use crate::{Element, FromJson, Object};

const MUTATION_NAMES: &str = "set, delete, delete_range, purge_range, erase, add, min, max, push, pop, claim, patch, \
                              set_score, remove_score or return";

/// The body of a commit. The caller must still call `Bundle::validate_limits`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CommitRequest {
    /// The HTTP API requires it; the command-line program generates a missing one.
    pub request_id: Option<RequestId>,
    /// The transaction.
    pub bundle: Bundle,
    /// The validated read that follows the outcome.
    pub read: Option<ReadRequest>,
}

impl FromJson for CommitRequest {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&[
            "request_id",
            "rows",
            "parameters",
            "let",
            "checks",
            "mutations",
            "read",
        ])?;
        Ok(Self {
            request_id: object.parse_optional("request_id")?,
            bundle: parse_bundle(&object)?,
            read: object.find_field("read").map(parse_commit_read).transpose()?,
        })
    }
}

/// Stops once the mutations are far beyond the limits of a bundle, whose totals do not follow from those of each mutation.
fn parse_bundle(object: &Object) -> Result<Bundle, InvalidRequest> {
    let checks = parse_list(object.find_field("checks"), MAX_CHECK_COUNT)?;
    let (mut bundle, mut size_bytes) =
        (Bundle { checks, mutations: Vec::new() }.attach_scope(parse_scope(object)?), 0);
    let Some(mutations) = object.find_field("mutations") else { return Ok(bundle) };
    mutations.visit_elements(MAX_MUTATION_COUNT, |element| {
        element.append_to(&mut bundle.mutations, Mutation::from_json)?;
        let mutation = bundle.mutations.last().expect("append_to has added one");
        size_bytes += mutation.get_footprint().request_bytes;
        if let Mutation::Patch { operations, .. } = mutation.get_template() {
            size_bytes += size_of_val(&operations[..]);
        }
        if size_bytes > 2 * MAX_BUNDLE_BYTES { bundle.validate_limits() } else { Ok(()) }
    })?;
    Ok(bundle)
}

fn parse_commit_read(element: Element) -> Result<ReadRequest, InvalidRequest> {
    let read = ReadRequest::from_json(element).map_err(InvalidRequest::mark_inconclusive)?;
    read.validate_in_commit()?;
    Ok(read)
}

impl FromJson for RequestId {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        element.parse_string()?.parse()
    }
}

impl FromJson for Check {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&[
            "key",
            "versionstamp",
            "equals",
            "at_least",
            "at_most",
            "range_token",
            "range",
            "count_at_most",
            "expression",
        ])?;
        let has_field = |name| object.find_field(name).is_some();
        if has_field("expression") {
            object.check_field_names(&["expression"])?;
            return object.parse_required("expression").map(Self::Expression);
        }
        if has_field("range_token") {
            object.check_field_names(&["range_token"])?;
            return parse_opaque(object.get_field("range_token")?).map(Self::RangeUnchanged);
        }
        if has_field("range") || has_field("count_at_most") {
            object.check_field_names(&["range", "count_at_most"])?;
            let range = object.parse_required("range")?;
            return Ok(Self::CountAtMost { range, count: object.parse_required("count_at_most")? });
        }
        let key = object.parse_required("key")?;
        match (has_field("versionstamp"), has_field("equals"), has_field("at_least") || has_field("at_most"))
        {
            (true, false, false) => {
                Ok(Self::Versionstamp { key, expected: object.parse_nullable("versionstamp")? })
            }
            (false, true, false) => Ok(Self::Equals { key, expected: object.parse_required("equals")? }),
            (false, false, true) => Ok(Self::Counter {
                key,
                at_least: object.parse_optional("at_least")?,
                at_most: object.parse_optional("at_most")?,
            }),
            _ => Err(object.describe_error(
                "needs exactly one of `versionstamp`, `equals`, or `at_least` and/or `at_most`",
            )),
        }
    }
}

impl FromJson for Mutation {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        parse_computed_mutation(element, parse_template)
    }
}

fn parse_template(object: &Object, fields: &mut ComputedFields) -> Result<Mutation, InvalidRequest> {
    let operation_name = object.get_field("op").or_else(|error| {
        // A misspelt `op` is reported as an unknown field.
        object.check_field_names(&[
            "op",
            "key",
            "value",
            "amount",
            "min",
            "max",
            "clamp",
            "ttl_ms",
            "range",
            "prefix",
            "count",
            "min_count",
            "into",
            "patch",
            "member",
            "score",
            "mode",
            "lease_ms",
            "delay_ms",
            "expires_at_ms",
        ])?;
        Err(error)
    })?;
    let parse_expiry = || Ok(object.parse_optional("ttl_ms")?.map(Expiry::AfterMs));
    let build_counter = |operation| {
        Ok(Mutation::Counter { key: object.parse_required("key")?, operation, expiry: parse_expiry()? })
    };
    match &*operation_name.parse_string()? {
        "set" => {
            object.check_field_names(&["op", "key", "value", "ttl_ms", "expires_at_ms"])?;
            let (key, value) = (object.parse_required("key")?, object.parse_required("value")?);
            let (ttl, deadline) =
                (parse_expiry()?, object.parse_optional("expires_at_ms")?.map(Expiry::AtMs));
            if ttl.is_some() && deadline.is_some() {
                return Err(object.get_field("expires_at_ms")?.describe_mismatch("no value beside ttl_ms"));
            }
            Ok(Mutation::Set { key, value, expiry: ttl.or(deadline) })
        }
        "delete" => {
            object.check_field_names(&["op", "key"])?;
            Ok(Mutation::Delete { key: object.parse_required("key")? })
        }
        "delete_range" => {
            object.check_field_names(&["op", "range"])?;
            Ok(Mutation::DeleteRange { range: object.parse_required("range")? })
        }
        "purge_range" => {
            object.check_field_names(&["op", "range"])?;
            Ok(Mutation::PurgeRange { range: object.parse_required("range")? })
        }
        "erase" => {
            object.check_field_names(&["op", "range"])?;
            Ok(Mutation::Erase { range: object.parse_required("range")?, before_sequence: None })
        }
        "add" => {
            object.check_field_names(&["op", "key", "amount", "min", "max", "clamp", "ttl_ms"])?;
            let bounds = Bounds {
                min: object.parse_optional("min")?,
                max: object.parse_optional("max")?,
                clamp: object.parse_nullable("clamp")?.unwrap_or(false),
            };
            build_counter(CounterOperation::Add(object.parse_required("amount")?, bounds))
        }
        name @ ("min" | "max") => {
            object.check_field_names(&["op", "key", "amount", "ttl_ms"])?;
            let build_operation = if name == "min" { CounterOperation::Min } else { CounterOperation::Max };
            build_counter(build_operation(object.parse_required("amount")?))
        }
        "push" => {
            object.check_field_names(&["op", "prefix", "value", "ttl_ms", "delay_ms"])?;
            let (prefix, value) = (object.parse_required("prefix")?, object.parse_required("value")?);
            Ok(Mutation::for_push(
                prefix,
                value,
                parse_expiry()?,
                object.parse_optional("delay_ms")?.unwrap_or(0),
            ))
        }
        "patch" => {
            object.check_field_names(&["op", "key", "patch"])?;
            let operations = parse_patch(object.get_field("patch")?, fields)?;
            Ok(Mutation::Patch { key: object.parse_required("key")?, operations })
        }
        "set_score" => {
            object.check_field_names(&["op", "prefix", "member", "score", "mode"])?;
            Ok(Mutation::SetScore {
                prefix: object.parse_required("prefix")?,
                member: object.parse_required("member")?,
                score: object.parse_required("score")?,
                mode: object.parse_optional("mode")?.unwrap_or_default(),
            })
        }
        "remove_score" => {
            object.check_field_names(&["op", "prefix", "member"])?;
            Ok(Mutation::RemoveScore {
                prefix: object.parse_required("prefix")?,
                member: object.parse_required("member")?,
            })
        }
        "claim" => {
            object.check_field_names(&["op", "prefix", "count", "min_count", "lease_ms"])?;
            let (prefix, count, min_count) = parse_queue_fields(object)?;
            Ok(Mutation::Claim { prefix, count, min_count, lease_ms: object.parse_required("lease_ms")? })
        }
        "pop" => {
            object.check_field_names(&["op", "prefix", "count", "min_count", "into"])?;
            let (prefix, count, min_count) = parse_queue_fields(object)?;
            Ok(Mutation::Pop { prefix, count, min_count, into: object.parse_optional("into")? })
        }
        "return" => {
            object.check_field_names(&["op", "value"])?;
            Ok(Mutation::Return { value: object.parse_optional("value")?.unwrap_or(Value::Int(0)) })
        }
        _ => Err(operation_name.describe_mismatch(MUTATION_NAMES)),
    }
}

/// Returns `prefix`, `count` and `min_count`.
fn parse_queue_fields(object: &Object) -> Result<(Key, u32, u32), InvalidRequest> {
    let count = object.parse_required("count")?;
    Ok((object.parse_required("prefix")?, count, object.parse_optional("min_count")?.unwrap_or(count)))
}
