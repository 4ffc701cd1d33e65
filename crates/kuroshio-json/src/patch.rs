//! The operations of a JSON patch. Unlike RFC 6902, and like every other object of the API, one refuses unknown fields.

use kuroshio_proto::limits::MAX_PATCH_OPERATION_COUNT;
use kuroshio_proto::{ComputedField, InvalidRequest, JsonText, PatchAction, PatchOperation};

use crate::expression::ComputedFields;
use crate::{Element, FromJson, Object};

impl FromJson for JsonText {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let text: Self = element.text.parse().map_err(|error| element.locate_error(error))?;
        element.reserve_canonical_text(text.as_str().len()).map(|()| text)
    }
}

/// Like every integer field, an operand of `increment` may be a decimal string.
fn parse_number(element: Element) -> Result<JsonText, InvalidRequest> {
    match element.parse_string() {
        Ok(text) => text.parse().map_err(|_| element.describe_mismatch("a number")),
        Err(_) => JsonText::from_json(element),
    }
}

/// Converts the field `patch`, and adds its computed operands to `fields`.
pub(crate) fn parse_patch(
    element: Element,
    fields: &mut ComputedFields,
) -> Result<Vec<PatchOperation>, InvalidRequest> {
    let mut operations = Vec::new();
    element.visit_elements(MAX_PATCH_OPERATION_COUNT, |element| {
        let mut object =
            element.parse_object(&["op", "path", "value", "from", "amount", "min", "max", "compute"])?;
        if let Some(expression) = object.parse_optional("compute")? {
            let operand_name = match &*object.get_field("op")?.parse_string()? {
                "add" | "replace" => "value",
                "increment" => "amount",
                _ => {
                    return Err(
                        object.describe_error("has `compute`, expected the op add, replace or increment")
                    );
                }
            };
            fields.push((ComputedField::PatchOperand(operations.len() as u32), expression));
            object.remove_field("compute");
            object.add_placeholder(operand_name, "0", "compute")?;
        }
        element.append_to(&mut operations, |_| parse_operation(&object))
    })?;
    Ok(operations)
}

fn parse_operation(object: &Object) -> Result<PatchOperation, InvalidRequest> {
    let get_operand =
        |name| object.check_field_names(&["op", "path", name]).and_then(|()| object.get_field(name));
    let parse_value = || JsonText::from_json(get_operand("value")?);
    let parse_source = || String::from_json(get_operand("from")?);
    let parse_bound = |name| object.find_field(name).map(parse_number).transpose();
    let operation_name = object.get_field("op")?;
    let action = match &*operation_name.parse_string()? {
        "add" => PatchAction::Add(parse_value()?),
        "remove" => object.check_field_names(&["op", "path"]).map(|()| PatchAction::Remove)?,
        "replace" => PatchAction::Replace(parse_value()?),
        "move" => PatchAction::MoveFrom(parse_source()?),
        "copy" => PatchAction::CopyFrom(parse_source()?),
        "test" => PatchAction::Test(parse_value()?),
        "increment" => {
            object.check_field_names(&["op", "path", "amount", "min", "max"])?;
            let amount = parse_number(object.get_field("amount")?)?;
            PatchAction::Increment { amount, min: parse_bound("min")?, max: parse_bound("max")? }
        }
        _ => {
            return Err(
                operation_name.describe_mismatch("add, remove, replace, move, copy, test or increment")
            );
        }
    };
    Ok(PatchOperation { path: object.parse_required("path")?, action })
}
