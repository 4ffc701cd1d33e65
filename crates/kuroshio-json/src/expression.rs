//! The fields of a commit that hold expressions. Each has a field of its own, so no document of a user is ever executed.

use kuroshio_proto::limits::{MAX_NAME_COUNT, MAX_NAMED_ROW_COUNT};
use kuroshio_proto::{ComputedField, ComputedMutation, Expression, InvalidRequest, Mutation, Scope};

use crate::reader::parse_list;
use crate::{Element, FromJson, Object};

pub(crate) type ComputedFields = Vec<(ComputedField, Expression)>;

impl FromJson for Expression {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        String::from_json(element).map(Self::Source)
    }
}

/// An element of `let`.
impl FromJson for (String, Expression) {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        match <[String; 2]>::try_from(element.parse_array(2).unwrap_or_default()) {
            Ok([name, source]) => Ok((name, Expression::Source(source))),
            Err(_) => Err(element.describe_mismatch("two strings: a name and an expression")),
        }
    }
}

/// Converts the fields `rows`, `parameters` and `let` of a commit.
pub(crate) fn parse_scope(object: &Object) -> Result<Scope, InvalidRequest> {
    let parse_fields = || {
        let (rows, parameters) = (object.find_field("rows"), object.find_field("parameters"));
        Ok(Scope {
            rows: rows.map_or(Ok(Vec::new()), |rows| rows.parse_map(MAX_NAMED_ROW_COUNT))?,
            parameters: parameters
                .map_or(Ok(Vec::new()), |parameters| parameters.parse_map(MAX_NAME_COUNT))?,
            definitions: parse_list(object.find_field("let"), MAX_NAME_COUNT)?,
        })
    };
    parse_fields().map_err(InvalidRequest::mark_inconclusive)
}

/// Converts a mutation. `parse_template` sees it without `if` and `compute`, and with 0 for each computed operand. It adds the
/// computed operands of a patch to its second argument.
pub(crate) fn parse_computed_mutation(
    element: Element,
    parse_template: impl FnOnce(&Object, &mut ComputedFields) -> Result<Mutation, InvalidRequest>,
) -> Result<Mutation, InvalidRequest> {
    let mut object = element.parse_any_object()?;
    let condition = object.parse_optional("if")?;
    let mut fields = object.find_field("compute").map_or(Ok(Vec::new()), parse_computed_fields)?;
    object.remove_field("if");
    object.remove_field("compute");
    for (field, _) in &fields {
        match field {
            ComputedField::Amount => object.add_placeholder("amount", "0", field)?,
            ComputedField::Score => object.add_placeholder("score", "0", field)?,
            _ if field.is_value() => object.add_placeholder("value", r#"{"int":0}"#, field)?,
            _ => {}
        }
    }
    let mutation = parse_template(&object, &mut fields)?.attach_expressions(condition, fields);
    if let Mutation::Computed(computed) = &mutation {
        element.reserve_bytes(ComputedMutation::measure_structure(computed))?;
    }
    Ok(mutation)
}

fn parse_computed_fields(element: Element) -> Result<ComputedFields, InvalidRequest> {
    let (object, mut fields) =
        (element.parse_object(&ComputedField::NAMED_FIELDS.map(|(name, _)| name))?, Vec::new());
    for (name, field) in ComputedField::NAMED_FIELDS {
        fields.extend(object.parse_optional(name)?.map(|expression| (field, expression)));
    }
    match fields.iter().filter(|(field, _)| field.is_value()).count() {
        ..=1 => Ok(fields),
        _ => Err(object.describe_error("has several of int, string, json and copy, expected one")),
    }
}
