//! The client's side of the HTTP/JSON API, written from `docs/reference/api.md`. Only keys, values and integers use the
//! server's conversions. A `format_*` function returns `None` for what the API cannot express without an opaque token.

use anyhow::{Context, Result, bail};
use kuroshio_json::{FromJson, ToJson, format_json, parse_json};
use kuroshio_proto::{
    Bounds, Bundle, Change, ChangesResponse, Check, Commit, ComputedField, ComputedMutation,
    CounterOperation, Entry, Expiry, ExpressionFailure, FailedCheck, FeedEvent, InvalidRequest, JsonText,
    Key, KeyRange, Mutation, MutationResult, Operation, Outcome, OutcomeReply, PatchAction, PatchFailure,
    PatchOperation, RankRead, RankResult, RankSelector, ReadRequest, ReadResponse, Rejection,
    RejectionReason, RequestError, RequestId, Response, Standing, Unknown,
};
use serde_json::{Value as Json, json};

pub(crate) fn convert_to_json(value: &impl ToJson) -> Json {
    serde_json::from_slice(&format_json(value)).expect("format_json returns JSON")
}

/// Returns the object of those `fields` that are present.
fn build_object<const N: usize>(fields: [(&str, Option<Json>); N]) -> Json {
    Json::Object(fields.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect())
}

pub(crate) fn format_commit(
    request_id: &RequestId,
    bundle: &Bundle,
    read: Option<&ReadRequest>,
) -> Option<Json> {
    let checks = bundle.checks.iter().filter(|check| !matches!(check, Check::Scope(_)));
    let checks: Vec<_> = checks.map(format_check).collect::<Option<_>>()?;
    let mutations: Vec<_> = bundle.mutations.iter().map(format_mutation).collect::<Option<_>>()?;
    let mut body = json!({"request_id": request_id.to_string(), "checks": checks, "mutations": mutations});
    if let Some(scope) = bundle.get_scope() {
        body["rows"] = scope.rows.iter().map(|(name, key)| (name, convert_to_json(key))).collect();
        body["parameters"] = scope.parameters.iter().map(|(name, text)| (name, parse_text(text))).collect();
        body["let"] = scope
            .definitions
            .iter()
            .map(|(name, expression)| json!([name, expression.get_source()]))
            .collect();
    }
    if let Some(read) = read {
        body["read"] = format_read(read)?;
    }
    Some(body)
}

pub(crate) fn format_read(request: &ReadRequest) -> Option<Json> {
    let keys = convert_to_json(&request.keys);
    let ranks = Json::from_iter(request.ranks.iter().map(format_rank_read));
    request.ranges.is_empty().then(|| {
        build_object([
            ("keys", Some(keys)),
            ("ranks", Some(ranks)),
            ("consistency", Some(json!(request.consistency))),
            ("min_sequence", request.min_sequence.map(Json::from)),
        ])
    })
}

fn format_rank_read(RankRead { prefix, selector }: &RankRead) -> Json {
    let prefix = convert_to_json(prefix);
    match selector {
        RankSelector::Member { member, around } => build_object([
            ("prefix", Some(prefix)),
            ("member", Some(convert_to_json(member))),
            ("around", around.map(Json::from)),
        ]),
        RankSelector::Ranks { start_rank, limit } => {
            json!({"prefix": prefix, "start_rank": start_rank, "limit": limit})
        }
    }
}

pub(crate) fn format_range(range: &KeyRange) -> Json {
    let prefix = Key(range.start.0.slice(..range.start.len().saturating_sub(1)));
    if KeyRange::from_prefix(&prefix) == *range {
        return json!({"prefix": convert_to_json(&prefix)});
    }
    // The end of a prefix is no tuple, so only `prefix` can express it.
    let prefix = Key(range.end.0.slice(..range.end.len().saturating_sub(1)));
    if range.end.decode_parts().is_err() && KeyRange::from_prefix(&prefix).end == range.end {
        return json!({"prefix": convert_to_json(&prefix), "start": convert_to_json(&range.start)});
    }
    json!({"start": convert_to_json(&range.start), "end": convert_to_json(&range.end)})
}

pub(crate) fn format_check(check: &Check) -> Option<Json> {
    Some(match check {
        Check::Versionstamp { key, expected } => {
            json!({"key": convert_to_json(key), "versionstamp": convert_to_json(expected)})
        }
        Check::Equals { key, expected } => {
            json!({"key": convert_to_json(key), "equals": convert_to_json(expected)})
        }
        Check::Counter { key, at_least, at_most } => build_object([
            ("key", Some(convert_to_json(key))),
            ("at_least", at_least.map(Json::from)),
            ("at_most", at_most.map(Json::from)),
        ]),
        Check::CountAtMost { range, count } => json!({"range": format_range(range), "count_at_most": count}),
        Check::Expression(expression) => json!({"expression": expression.get_source()}),
        Check::RangeUnchanged(_) | Check::Scope(_) => return None,
    })
}

pub(crate) fn format_mutation(mutation: &Mutation) -> Option<Json> {
    let (mut object, expiry) = match mutation {
        Mutation::Set { key, value, expiry } => {
            (json!({"op": "set", "key": convert_to_json(key), "value": convert_to_json(value)}), *expiry)
        }
        Mutation::Delete { key } => (json!({"op": "delete", "key": convert_to_json(key)}), None),
        Mutation::DeleteRange { range } => {
            (json!({"op": "delete_range", "range": format_range(range)}), None)
        }
        Mutation::Erase { range, .. } => (json!({"op": "erase", "range": format_range(range)}), None),
        Mutation::PurgeRange { range } => (json!({"op": "purge_range", "range": format_range(range)}), None),
        Mutation::Counter { key, operation, expiry } => {
            let (name, amount, bounds) = match *operation {
                CounterOperation::Add(amount, bounds) => ("add", amount, bounds),
                CounterOperation::Min(amount) => ("min", amount, Bounds::default()),
                CounterOperation::Max(amount) => ("max", amount, Bounds::default()),
                _ => return None,
            };
            let object = build_object([
                ("op", Some(name.into())),
                ("key", Some(convert_to_json(key))),
                ("amount", Some(convert_to_json(&amount))),
                ("min", bounds.min.map(Json::from)),
                ("max", bounds.max.map(Json::from)),
                ("clamp", bounds.clamp.then_some(true.into())),
            ]);
            (object, *expiry)
        }
        Mutation::Push { prefix, value, expiry } => (
            json!({"op": "push", "prefix": convert_to_json(prefix), "value": convert_to_json(value)}),
            *expiry,
        ),
        Mutation::DelayedPush { prefix, value, expiry, delay_ms } => (
            json!({"op": "push", "prefix": convert_to_json(prefix), "value": convert_to_json(value), "delay_ms": delay_ms}),
            *expiry,
        ),
        Mutation::Pop { prefix, count, min_count, into } => {
            let object = build_object([
                ("op", Some("pop".into())),
                ("prefix", Some(convert_to_json(prefix))),
                ("count", Some(json!(count))),
                ("min_count", Some(json!(min_count))),
                ("into", into.as_ref().map(convert_to_json)),
            ]);
            (object, None)
        }
        Mutation::Patch { key, operations } => {
            let operations = Json::from_iter(operations.iter().map(format_patch_operation));
            (json!({"op": "patch", "key": convert_to_json(key), "patch": operations}), None)
        }
        Mutation::SetScore { prefix, member, score, mode } => {
            let (prefix, member) = (convert_to_json(prefix), convert_to_json(member));
            (
                json!({"op": "set_score", "prefix": prefix, "member": member, "score": score, "mode": mode}),
                None,
            )
        }
        Mutation::RemoveScore { prefix, member } => {
            let (prefix, member) = (convert_to_json(prefix), convert_to_json(member));
            (json!({"op": "remove_score", "prefix": prefix, "member": member}), None)
        }
        Mutation::Claim { prefix, count, min_count, lease_ms } => {
            let mut object =
                json!({"op": "claim", "count": count, "min_count": min_count, "lease_ms": lease_ms});
            object["prefix"] = convert_to_json(prefix);
            (object, None)
        }
        Mutation::Return { .. } => (json!({"op": "return"}), None),
        Mutation::Computed(computed) => return format_computed_mutation(computed),
        Mutation::SetVersionstamped { .. } => return None,
    };
    match expiry {
        Some(Expiry::AfterMs(ttl_ms)) => object["ttl_ms"] = ttl_ms.into(),
        Some(Expiry::AtMs(time_ms)) if object["op"] == "set" => object["expires_at_ms"] = time_ms.into(),
        Some(Expiry::AtMs(_)) => return None,
        None => {}
    }
    Some(object)
}

fn format_computed_mutation(computed: &ComputedMutation) -> Option<Json> {
    let mut object = format_mutation(&computed.template)?;
    if let Some(condition) = &computed.condition {
        object["if"] = condition.get_source().into();
    }
    for (field, expression) in &computed.fields {
        let (name, operand_name) = match field {
            ComputedField::KeySuffix => ("key_suffix", ""),
            ComputedField::Amount => ("amount", "amount"),
            ComputedField::Score => ("score", "score"),
            ComputedField::Int => ("int", "value"),
            ComputedField::String => ("string", "value"),
            ComputedField::Json => ("json", "value"),
            ComputedField::Copy => ("copy", "value"),
            ComputedField::PatchOperand(index) => {
                let operation = object["patch"][*index as usize].as_object_mut()?;
                operation.retain(|name, _| name != "value" && name != "amount");
                operation.insert("compute".to_owned(), expression.get_source().into());
                continue;
            }
        };
        object.as_object_mut()?.remove(operand_name);
        object["compute"][name] = expression.get_source().into();
    }
    Some(object)
}

fn parse_text(text: &JsonText) -> Json {
    text.as_str().parse().expect("the operand is JSON")
}

fn format_patch_operation(PatchOperation { path, action }: &PatchOperation) -> Json {
    match action {
        PatchAction::Add(value) => json!({"op": "add", "path": path, "value": parse_text(value)}),
        PatchAction::Remove => json!({"op": "remove", "path": path}),
        PatchAction::Replace(value) => json!({"op": "replace", "path": path, "value": parse_text(value)}),
        PatchAction::MoveFrom(from) => json!({"op": "move", "path": path, "from": from}),
        PatchAction::CopyFrom(from) => json!({"op": "copy", "path": path, "from": from}),
        PatchAction::Test(value) => json!({"op": "test", "path": path, "value": parse_text(value)}),
        PatchAction::Increment { amount, min, max } => build_object([
            ("op", Some("increment".into())),
            ("path", Some(json!(path))),
            ("amount", Some(parse_text(amount))),
            ("min", min.as_ref().map(parse_text)),
            ("max", max.as_ref().map(parse_text)),
        ]),
    }
}

pub(crate) fn parse_field<T: FromJson>(object: &Json, name: &str) -> Result<T> {
    parse_json(&serde_json::to_vec(&object[name])?).with_context(|| format!("the field {name} is malformed"))
}

pub(crate) fn parse_optional_field<T: FromJson>(object: &Json, name: &str) -> Result<Option<T>> {
    (!object[name].is_null()).then(|| parse_field(object, name)).transpose()
}

pub(crate) fn parse_list<T>(
    object: &Json,
    name: &str,
    parse_element: fn(&Json) -> Result<T>,
) -> Result<Vec<T>> {
    let elements = object[name].as_array().with_context(|| format!("the field {name} is not an array"))?;
    elements.iter().map(parse_element).collect()
}

pub(crate) fn parse_entry(entry: &Json) -> Result<Entry> {
    Ok(Entry {
        key: parse_field(entry, "key")?,
        value: parse_field(entry, "value")?,
        versionstamp: parse_field(entry, "versionstamp")?,
        expires_at_ms: parse_optional_field(entry, "expires_at_ms")?,
    })
}

pub(crate) fn parse_optional_entry(entry: &Json) -> Result<Option<Entry>> {
    (!entry.is_null()).then(|| parse_entry(entry)).transpose()
}

fn parse_mutation_result(result: &Json) -> Result<MutationResult> {
    if result["erased"] == true {
        let entries =
            result.get("entries").map(|_| parse_list(result, "entries", parse_entry)).transpose()?;
        return Ok(entries.map_or(MutationResult::Erased, MutationResult::RemainingEntries));
    }
    Ok(match result.as_object().context("a result is not an object")?.keys().next().map(String::as_str) {
        None => MutationResult::Empty,
        Some("value") => MutationResult::Value(parse_field(result, "value")?),
        Some("score") => MutationResult::Score(parse_field(result, "score")?),
        Some("skipped") => MutationResult::Skipped,
        Some("key") => MutationResult::Key(parse_field(result, "key")?),
        Some(_) => MutationResult::Entries(parse_list(result, "entries", parse_entry)?),
    })
}

/// Parses the reply to `operation`, which is a commit, a cancellation or a lookup.
pub(crate) fn parse_outcome_reply(operation: &Operation, reply: &Json) -> Result<Response> {
    let read = match operation.get_read() {
        None => None,
        Some(_) if reply["read"].is_null() => Some(Err(parse_error(&reply["read_error"])?.into_unknown())),
        Some(_) => Some(Ok(parse_read(&reply["read"])?)),
    };
    Ok(OutcomeReply { outcome: parse_outcome(reply)?, read }.into())
}

fn parse_outcome(reply: &Json) -> Result<Outcome> {
    let time_ms = parse_field(reply, "time_ms")?;
    Ok(match reply["status"].as_str() {
        Some("committed") => Outcome::Committed(Commit {
            versionstamp: parse_field(reply, "versionstamp")?,
            time_ms,
            results: parse_list(reply, "results", parse_mutation_result)?,
        }),
        Some("not_committed") => Outcome::NotCommitted(Rejection {
            sequence: parse_field(reply, "sequence")?,
            time_ms,
            reason: match reply["reason"].as_str() {
                Some("expression_failed") => RejectionReason::ExpressionFailed(ExpressionFailure {
                    location: parse_field::<String>(reply, "expression")?.parse()?,
                    error: serde_json::from_value(reply["error"].clone())?,
                }),
                _ => serde_json::from_value(reply["reason"].clone())?,
            },
            mutation_index: parse_optional_field(reply, "mutation_index")?,
            patch_failure: match parse_optional_field(reply, "patch_index")? {
                Some(patch_index) => {
                    Some(PatchFailure { patch_index, error: serde_json::from_value(reply["error"].clone())? })
                }
                None => None,
            },
            failed_checks: parse_list(reply, "failed_checks", |check| {
                Ok(FailedCheck {
                    index: parse_field(check, "index")?,
                    entry: parse_optional_entry(&check["entry"])?,
                    is_erased: check["erased"] == true,
                })
            })?,
        }),
        status => bail!("status is {status:?}, expected committed or not_committed"),
    })
}

pub(crate) fn parse_read(reply: &Json) -> Result<ReadResponse> {
    Ok(ReadResponse {
        sequence: parse_field(reply, "sequence")?,
        time_ms: parse_field(reply, "time_ms")?,
        position: parse_field::<String>(reply, "position")?.parse()?,
        entries: parse_list(reply, "entries", parse_optional_entry)?,
        ranges: Vec::new(),
        ranks: parse_list(reply, "ranks", parse_rank_result)?,
    })
}

fn parse_standing(object: &Json) -> Result<Standing> {
    Ok(Standing { score: parse_field(object, "score")?, rank: parse_field(object, "rank")? })
}

fn parse_rank_result(result: &Json) -> Result<RankResult> {
    let parse_members = |_| {
        parse_list(result, "members", |member| Ok((parse_field(member, "member")?, parse_standing(member)?)))
    };
    Ok(RankResult {
        standing: result.get("rank").map(|_| parse_standing(result)).transpose()?,
        members: result.get("members").map(parse_members).transpose()?,
    })
}

pub(crate) fn parse_event(event: &Json) -> Result<FeedEvent> {
    let changes = parse_list(event, "changes", |change| {
        Ok(Change {
            key: parse_field(change, "key")?,
            value: parse_optional_field(change, "value")?,
            expires_at_ms: parse_optional_field(change, "expires_at_ms")?,
        })
    })?;
    Ok(FeedEvent {
        versionstamp: parse_field(event, "versionstamp")?,
        time_ms: parse_field(event, "time_ms")?,
        changes,
    })
}

pub(crate) fn parse_page(reply: &Json) -> Result<ChangesResponse> {
    Ok(ChangesResponse {
        events: parse_list(reply, "events", parse_event)?,
        next_after: parse_field(reply, "next_after")?,
        position: parse_field::<String>(reply, "position")?.parse()?,
    })
}

pub(crate) fn parse_error(reply: &Json) -> Result<RequestError> {
    let message: String = parse_field(reply, "message")?;
    if reply["status"] == "not_committed" {
        return Ok(InvalidRequest::new(message).into());
    }
    let reason = serde_json::from_value(reply["reason"].clone())?;
    Ok(Unknown {
        reason,
        message,
        oldest_sequence: parse_optional_field(reply, "oldest_sequence")?,
        incarnation: parse_optional_field(reply, "incarnation")?,
        shortage: None,
        refusal: None,
    }
    .into())
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::key;

    use super::*;

    #[test]
    fn each_form_of_a_range_is_parsed_as_that_range() {
        let prefix_range = KeyRange::from_prefix(&key!["queue"]);
        for range in [
            KeyRange { start: key!["queue", "0"], ..prefix_range.clone() },
            KeyRange { start: key!["queue", 0], end: key!["queue", 255] },
            prefix_range,
        ] {
            assert_eq!(parse_json::<KeyRange>(format_range(&range).to_string().as_bytes()).unwrap(), range);
        }
    }
}
