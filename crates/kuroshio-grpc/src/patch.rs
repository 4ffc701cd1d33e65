//! Conversions of the operations of a JSON patch.

use kuroshio_proto::{InvalidRequest, JsonText, PatchAction, PatchOperation};

use crate::require_field;
use crate::v1::{self, patch_operation::Action};

impl From<PatchOperation> for v1::PatchOperation {
    fn from(PatchOperation { path, action }: PatchOperation) -> Self {
        let convert_text = |text: JsonText| text.as_str().to_owned();
        let action = match action {
            PatchAction::Add(value) => Action::Add(convert_text(value)),
            PatchAction::Remove => Action::Remove(v1::Empty {}),
            PatchAction::Replace(value) => Action::Replace(convert_text(value)),
            PatchAction::MoveFrom(from) => Action::MoveFrom(from),
            PatchAction::CopyFrom(from) => Action::CopyFrom(from),
            PatchAction::Test(value) => Action::Test(convert_text(value)),
            PatchAction::Increment { amount, min, max } => Action::Increment(v1::Increment {
                amount: convert_text(amount),
                min: min.map(convert_text),
                max: max.map(convert_text),
            }),
        };
        Self { path, action: Some(action) }
    }
}

impl TryFrom<v1::PatchOperation> for PatchOperation {
    type Error = InvalidRequest;

    fn try_from(v1::PatchOperation { path, action }: v1::PatchOperation) -> Result<Self, InvalidRequest> {
        let parse_bound = |bound: Option<String>| bound.map(|text| text.parse()).transpose();
        let action = match require_field(action, "action")? {
            Action::Add(value) => PatchAction::Add(value.parse()?),
            Action::Remove(_) => PatchAction::Remove,
            Action::Replace(value) => PatchAction::Replace(value.parse()?),
            Action::MoveFrom(from) => PatchAction::MoveFrom(from),
            Action::CopyFrom(from) => PatchAction::CopyFrom(from),
            Action::Test(value) => PatchAction::Test(value.parse()?),
            Action::Increment(v1::Increment { amount, min, max }) => PatchAction::Increment {
                amount: amount.parse()?,
                min: parse_bound(min)?,
                max: parse_bound(max)?,
            },
        };
        Ok(Self { path, action })
    }
}
