//! Patches of a few documents, which are reset often enough to stay small.

use kuroshio_proto::{JsonText, Key, Mutation, PatchAction, PatchOperation, Value, key};
use rand::Rng;

use super::Generator;

const DOCUMENT_COUNT: u32 = 2;
const INITIAL_DOCUMENT: &str = r#"{"a/\"":{"gold":0.5},"gold":3,"items":[1,"},\\"]}"#;
const POINTERS: [&str; 8] =
    ["/gold", "/a~1\"/gold", "/items/0", "/items/1", "/items/-", "/items", "/a~1\"", "/new"];
const OPERANDS: [&str; 6] = ["1", "3", "-2.25", "null", "\"é\\n\"", "[{}]"];

impl Generator {
    pub(super) fn generate_document_key(&mut self) -> Key {
        key!["document", self.random.random_range(0..DOCUMENT_COUNT)]
    }

    pub(super) fn generate_document_mutation(&mut self) -> Mutation {
        let mut key = self.generate_document_key();
        match self.random.random_range(0..12) {
            0..3 => {
                let value = Value::Json(INITIAL_DOCUMENT.into());
                return Mutation::Set { key, value, expiry: self.generate_expiry() };
            }
            3 => key = self.generate_key("value"),
            _ => {}
        }
        let operations =
            (0..self.random.random_range(1..=2)).map(|_| self.generate_patch_operation()).collect();
        Mutation::Patch { key, operations }
    }

    fn generate_patch_operation(&mut self) -> PatchOperation {
        let kind = self.random.random_range(0..10);
        // The first three pointers and operands suit an increment.
        let mut choose_text = |texts: &[&'static str]| {
            texts[self.random.random_range(0..if kind < 6 { texts.len() } else { 3 })]
        };
        let (path, from) = (choose_text(&POINTERS), choose_text(&POINTERS).to_owned());
        let operand: JsonText = choose_text(&OPERANDS).parse().expect("the operand is JSON");
        let action = match kind {
            0..2 => PatchAction::Add(operand),
            2 => PatchAction::Remove,
            3 => PatchAction::Replace(operand),
            4 => PatchAction::MoveFrom(from),
            5 => PatchAction::CopyFrom(from),
            6 => PatchAction::Test(operand),
            _ => PatchAction::Increment {
                amount: operand,
                min: self.generate_optional_integer(-5, 0).map(JsonText::from),
                max: self.generate_optional_integer(5, 20).map(JsonText::from),
            },
        };
        PatchOperation::new(path, action)
    }
}
