//! Replaces a computed mutation with a plain one, which obeys the same limits as a literal mutation.

use std::borrow::Cow;

use kuroshio_proto::ExpressionError::{self, InvalidOperand, TooLarge, WrongType};
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_RETURNED_BYTES};
use kuroshio_proto::{
    ComputedField, ComputedMutation, Expression, ExpressionFailure, ExpressionLocation, Key, Mutation,
    Operand, Value,
};

use crate::Evaluator;
use crate::code::{Node, TIME_VARIABLE};
use crate::datum::Datum;
use crate::evaluator::DECIMAL_CHARGE_BYTES;

/// The charge for each byte of a computed value, which is validated and copied.
const CHARGE_PER_VALUE_BYTE: usize = 2;
/// The charge for each byte of the text of a key, in which a part may have 2 bytes.
const CHARGE_PER_KEY_BYTE: usize = 8;
/// No valid key has a longer text: a byte of a string takes up to 6, and `false,` encodes to 1.
const MAX_KEY_TEXT_BYTES: usize = 16 * MAX_KEY_BYTES;

impl<'a> Evaluator<'a> {
    /// Returns the plain form of `computed`, which has `index` in its bundle, or `None` if its condition is false.
    pub fn lower_mutation(
        &mut self,
        index: u32,
        computed: &'a ComputedMutation,
    ) -> Result<Option<Mutation>, ExpressionFailure> {
        if let Some(condition) = &computed.condition {
            let location = ExpressionLocation::Condition(index);
            if !self.test_condition(condition).map_err(|error| ExpressionFailure { location, error })? {
                return Ok(None);
            }
        }
        let mut mutation = self.copy_template(computed);
        for (field, expression) in &computed.fields {
            let location = ExpressionLocation::Field(index, *field);
            self.fill_operand(&mut mutation, *field, expression)
                .map_err(|error| ExpressionFailure { location, error })?;
        }
        Ok(Some(mutation))
    }

    /// Returns `computed` with the key and the score that it has if its condition holds, which determine the rows that it needs.
    pub fn predict_mutation(&mut self, computed: &'a ComputedMutation) -> Option<Mutation> {
        let mut mutation = self.copy_template(computed);
        for (field, expression) in &computed.fields {
            if let ComputedField::KeySuffix | ComputedField::Score = field {
                self.fill_operand(&mut mutation, *field, expression).ok()?;
            }
        }
        Some(mutation)
    }

    fn copy_template(&mut self, computed: &ComputedMutation) -> Mutation {
        // Other keys and values are shared. After an exceeded limit, the next expression fails.
        if let Mutation::Patch { .. } = computed.template {
            let _ = self.charge_bytes(computed.template.get_footprint().request_bytes / 4);
        }
        computed.template.clone()
    }

    fn fill_operand(
        &mut self,
        mutation: &mut Mutation,
        field: ComputedField,
        expression: &'a Expression,
    ) -> Result<(), ExpressionError> {
        let is_return = matches!(mutation, Mutation::Return { .. });
        match mutation.find_operand(field).ok_or(InvalidOperand)? {
            Operand::Key(key) => *key = key.append_bytes(&self.compute_key_suffix(expression)?),
            Operand::Integer(integer) => *integer = self.evaluate_expression(expression)?.get_int()?,
            Operand::Value(value) => {
                *value = self.compute_value(field, expression)?;
                self.returned_bytes += if is_return { value.get_size_bytes() } else { 0 };
                if self.returned_bytes > MAX_RETURNED_BYTES {
                    return Err(TooLarge);
                }
            }
            Operand::PatchValue(text) => {
                let datum = self.evaluate_expression(expression)?;
                *text = self.admit_text(&datum)?.parse().map_err(|_| InvalidOperand)?;
            }
            Operand::PatchAmount(text) => {
                let datum =
                    Some(self.evaluate_expression(expression)?).filter(Datum::is_number).ok_or(WrongType)?;
                *text = self.admit_text(&datum)?.parse().map_err(|_| InvalidOperand)?;
                self.charge_bytes(if datum.is_decimal() { DECIMAL_CHARGE_BYTES } else { 0 })?;
                if !text.is_supported_number() {
                    return Err(InvalidOperand);
                }
            }
        }
        let validation = match (field, mutation) {
            (ComputedField::Amount | ComputedField::Score | ComputedField::PatchOperand(_), _) => {
                return Ok(());
            }
            // The operations of a patch, which may be thousands, are already valid.
            (_, Mutation::Patch { key, .. }) => Mutation::Delete { key: key.clone() }.validate_operands(),
            (_, mutation) => mutation.validate_operands(),
        };
        validation.map(drop).map_err(|_| InvalidOperand)
    }

    /// Converts a list like the JSON form of a key.
    fn compute_key_suffix(&mut self, expression: &'a Expression) -> Result<Key, ExpressionError> {
        let parts = Some(self.evaluate_expression(expression)?).filter(Datum::is_list).ok_or(WrongType)?;
        if parts.get_text_bytes() > MAX_KEY_TEXT_BYTES {
            return Err(InvalidOperand);
        }
        self.charge_bytes(CHARGE_PER_KEY_BYTE * parts.get_text_bytes())?;
        kuroshio_json::parse_json(parts.format_text()?.as_bytes())
            .map_err(|error| if error.is_too_large { InvalidOperand } else { WrongType })
    }

    fn compute_value(
        &mut self,
        field: ComputedField,
        expression: &'a Expression,
    ) -> Result<Value, ExpressionError> {
        if field == ComputedField::Copy {
            let Node::Variable(variable) = self.read_root(expression)? else { return Err(InvalidOperand) };
            let row =
                variable.checked_sub(TIME_VARIABLE + 1).and_then(|index| self.rows.get(usize::from(index)));
            let value = row.ok_or(InvalidOperand)?.clone().ok_or(WrongType)?;
            return self.admit_value_bytes(value.get_size_bytes()).map(|()| value);
        }
        let datum = self.evaluate_expression(expression)?;
        match field {
            ComputedField::Int => datum.get_int().map(Value::Int),
            ComputedField::String => {
                let content = datum.decode_string()?;
                self.admit_value_bytes(content.len()).map(|()| content.into_owned().into())
            }
            _ => Value::from_json_text(&self.admit_text(&datum)?).map_err(|_| InvalidOperand),
        }
    }

    /// Returns the text of `datum`, which counts as a computed value.
    fn admit_text<'d>(&mut self, datum: &'d Datum<'a>) -> Result<Cow<'d, str>, ExpressionError> {
        let text = datum.format_text()?;
        self.admit_value_bytes(text.len()).map(|()| text)
    }

    fn admit_value_bytes(&mut self, size_bytes: usize) -> Result<(), ExpressionError> {
        self.remaining_value_bytes = self.remaining_value_bytes.checked_sub(size_bytes).ok_or(TooLarge)?;
        self.charge_bytes(CHARGE_PER_VALUE_BYTE * size_bytes)
    }
}
