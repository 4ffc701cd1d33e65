//! Conversions of the names and the computed fields of a bundle.

use kuroshio_proto::{ComputedField, Expression, InvalidRequest, JsonText, Mutation, Scope, Value};

use crate::v1::{self, FieldName, mutation::Kind, patch_operation::Action};
use crate::value::parse_key;
use crate::{parse_list, require_field};

const NAMED_FIELDS: [(FieldName, ComputedField); 7] = [
    (FieldName::KeySuffix, ComputedField::KeySuffix),
    (FieldName::Amount, ComputedField::Amount),
    (FieldName::Score, ComputedField::Score),
    (FieldName::Int, ComputedField::Int),
    (FieldName::String, ComputedField::String),
    (FieldName::Json, ComputedField::Json),
    (FieldName::Copy, ComputedField::Copy),
];

pub(crate) fn encode_expression(expression: Expression) -> String {
    if let Expression::Source(source) = expression { source } else { String::new() }
}

impl v1::CommitRequest {
    pub(crate) fn add_scope(&mut self, Scope { rows, parameters, definitions }: Scope) {
        self.rows.extend(rows.into_iter().map(|(name, key)| v1::NamedRow { name, key: key.0 }));
        let build_parameter =
            |(name, json): (_, JsonText)| v1::Parameter { name, json: json.as_str().to_owned() };
        self.parameters.extend(parameters.into_iter().map(build_parameter));
        let build_definition =
            |(name, expression)| v1::Definition { name, expression: encode_expression(expression) };
        self.definitions.extend(definitions.into_iter().map(build_definition));
    }

    pub(crate) fn take_scope(&mut self) -> Result<Scope, InvalidRequest> {
        use std::mem::take;
        Ok(Scope {
            rows: parse_list(take(&mut self.rows), "rows", |row| Ok((row.name, parse_key(row.key)?)))?,
            parameters: parse_list(take(&mut self.parameters), "parameters", |parameter| {
                Ok((parameter.name, parameter.json.parse()?))
            })?,
            definitions: parse_list(take(&mut self.definitions), "definitions", |definition| {
                Ok((definition.name, Expression::Source(definition.expression)))
            })?,
        })
    }
}

impl From<(ComputedField, Expression)> for v1::ComputedField {
    fn from((field, expression): (ComputedField, Expression)) -> Self {
        let name = NAMED_FIELDS
            .iter()
            .find(|(_, named)| *named == field)
            .map_or(FieldName::PatchOperand, |pair| pair.0);
        let patch_index = if let ComputedField::PatchOperand(index) = field { index } else { 0 };
        Self { field: name.into(), patch_index, expression: encode_expression(expression) }
    }
}

fn parse_computed_field(computed: v1::ComputedField) -> Result<(ComputedField, Expression), InvalidRequest> {
    let field = match (computed.field(), computed.patch_index) {
        (FieldName::PatchOperand, index) => Some(ComputedField::PatchOperand(index)),
        (name, 0) => NAMED_FIELDS.iter().find(|(known, _)| *known == name).map(|pair| pair.1),
        (_, index) => {
            let message = format!("patch_index is {index}, expected 0 unless the field is a patch operand");
            return Err(InvalidRequest::new(message).mark_inconclusive());
        }
    };
    Ok((require_field(field, "field")?, Expression::Source(computed.expression)))
}

/// Gives the operand that `field` replaces the value 0, if the client has left it unset.
fn add_placeholder(kind: &mut Kind, field: ComputedField) {
    match (kind, field) {
        (
            Kind::Set(write)
            | Kind::Push(write)
            | Kind::DelayedPush(v1::DelayedPush { write: Some(write), .. })
            | Kind::SetVersionstamped(write),
            _,
        ) if field.is_value() => {
            write.value.get_or_insert_with(|| Value::Int(0).into());
        }
        (Kind::Patch(patch), ComputedField::PatchOperand(index)) => {
            let action =
                patch.operations.get_mut(index as usize).and_then(|operation| operation.action.as_mut());
            if let Some(
                Action::Add(text)
                | Action::Replace(text)
                | Action::Increment(v1::Increment { amount: text, .. }),
            ) = action
                && text.is_empty()
            {
                text.push('0');
            }
        }
        _ => {}
    }
}

impl TryFrom<v1::Mutation> for Mutation {
    type Error = InvalidRequest;

    fn try_from(
        v1::Mutation { kind, condition, computed_fields }: v1::Mutation,
    ) -> Result<Self, InvalidRequest> {
        let mut kind = require_field(kind, "kind")?;
        let fields = parse_list(computed_fields, "computed_fields", parse_computed_field)?;
        fields.iter().for_each(|(field, _)| add_placeholder(&mut kind, *field));
        Ok(Self::try_from(kind)?.attach_expressions(condition.map(Expression::Source), fields))
    }
}
