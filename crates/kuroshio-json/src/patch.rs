//! The operations of a JSON patch. Unlike RFC 6902, and like every other object of the API, one refuses unknown fields.

use kuroshio_proto::{InvalidRequest, JsonText, PatchAction, PatchOperation};

use crate::{Element, FromJson};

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

impl FromJson for PatchOperation {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["op", "path", "value", "from", "amount", "min", "max"])?;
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
        Ok(Self { path: object.parse_required("path")?, action })
    }
}
