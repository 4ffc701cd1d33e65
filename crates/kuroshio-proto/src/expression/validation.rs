//! The limits and the form of the expressions of a bundle. A later version may relax them, so every error is inconclusive.

use super::{ComputedField, ComputedMutation, Expression, ExpressionLocation, Operand, Scope};
use crate::limits::*;
use crate::validation::{SizeResult, validate_integer, validate_read_key, validate_size};
use crate::{Bundle, Check, InvalidRequest, Mutation, key};

/// The names that CEL reserves, the namespace of `math.least`, and the commit time.
const RESERVED_NAMES: [&str; 23] = [
    "as",
    "break",
    "const",
    "continue",
    "else",
    "false",
    "for",
    "function",
    "if",
    "import",
    "in",
    "let",
    "loop",
    "math",
    "namespace",
    "null",
    "package",
    "return",
    "time_ms",
    "true",
    "var",
    "void",
    "while",
];

impl Bundle {
    /// Returns the size of the scope and the expressions. The caller has limited the lengths of the lists.
    pub(crate) fn validate_expressions(&self) -> SizeResult {
        let (mut source_bytes, mut data_bytes) = (0, 0);
        let mut add_source = |path: &dyn std::fmt::Display, expression: &Expression| {
            let Expression::Source(source) = expression else {
                return Err(InvalidRequest::new(format!("{path} is compiled, expected its source")));
            };
            source_bytes += source.len();
            validate_size(path, source.len(), MAX_EXPRESSION_BYTES).map(drop)
        };
        for (index, check) in (0..).zip(&self.checks) {
            match check {
                Check::Expression(expression) => add_source(&ExpressionLocation::Check(index), expression)?,
                Check::Scope(scope) if index as usize + 1 == self.checks.len() => {
                    data_bytes = scope.validate_names_and_data()?;
                    for (index, (_, expression)) in scope.definitions.iter().enumerate() {
                        add_source(&format_args!("let[{index}]"), expression)?;
                    }
                }
                Check::Scope(_) => {
                    return Err(InvalidRequest::new(format!("checks[{index}] is a scope, expected it last")));
                }
                _ => {}
            }
        }
        for (index, computed) in self.iter_computed_mutations() {
            computed
                .validate_fields()
                .map_err(|error| error.prepend_path(format_args!("mutations[{index}]")))?;
            if let Some(condition) = &computed.condition {
                add_source(&ExpressionLocation::Condition(index as u32), condition)?;
            }
            for (field, expression) in &computed.fields {
                add_source(&ExpressionLocation::Field(index as u32, *field), expression)?;
            }
        }
        Ok(data_bytes + validate_size("the source of all expressions", source_bytes, MAX_SOURCE_BYTES)?)
    }
}

impl Scope {
    /// Returns the size of the keys and the parameters.
    fn validate_names_and_data(&self) -> SizeResult {
        validate_integer("the number of rows", self.rows.len(), 0, MAX_NAMED_ROW_COUNT)?;
        let mut names = Vec::from_iter(self.iter_names());
        validate_integer("the number of names in rows, parameters and let", names.len(), 0, MAX_NAME_COUNT)?;
        names.iter().try_for_each(|name| validate_name(name))?;
        names.sort_unstable();
        if let Some([name, _]) = names.windows(2).find(|pair| pair[0] == pair[1]) {
            let message =
                format!("the name `{name}` occurs twice in rows, parameters and let, expected once");
            return Err(InvalidRequest::new(message));
        }
        let key_sizes = self.rows.iter().map(|(name, key)| {
            let size_bytes = validate_read_key(key).and_then(|size| key.validate_tuple().map(|()| size));
            size_bytes.map_err(|error| error.prepend_path(format_args!("rows.{name}")))
        });
        key_sizes.chain(self.parameters.iter().map(|(_, value)| Ok(value.as_str().len()))).sum()
    }
}

fn validate_name(name: &str) -> Result<(), InvalidRequest> {
    let is_identifier = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    let expected = match is_identifier {
        true if !RESERVED_NAMES.contains(&name) => return Ok(()),
        true => "one that is not reserved".to_owned(),
        false => format!("1 to {MAX_NAME_BYTES} ASCII letters, digits and `_`, without a leading digit"),
    };
    Err(InvalidRequest::new(format!(
        "rows, parameters or let has the name `{name:.64}`, expected {expected}"
    )))
}

impl ComputedMutation {
    /// Applies the rules of a plain mutation to the template.
    pub(crate) fn validate_template(&self) -> SizeResult {
        let mut template = self.template.clone();
        match template.find_operand(ComputedField::KeySuffix) {
            // The suffix may be the whole key.
            Some(Operand::Key(key)) if key.is_empty() && self.has_computed_key() => *key = key![true],
            _ => {}
        }
        template.validate_operands()
    }

    fn validate_fields(&self) -> Result<(), InvalidRequest> {
        let value_count = self.fields.iter().filter(|(field, _)| field.is_value()).count();
        let violation = match &self.template {
            Mutation::Computed(_) => Some("template is computed, expected a plain mutation"),
            // Admission counts them before the bundle is evaluated.
            Mutation::PurgeRange { .. } | Mutation::Erase { .. } => {
                Some("op is purge_range or erase, which take neither `if` nor `compute`")
            }
            Mutation::Return { .. } if value_count == 0 => Some(MISSING_RETURN_VALUE),
            _ if value_count > 1 => Some("compute has several of int, string, json and copy, expected one"),
            _ => None,
        };
        violation.map_or(Ok(()), |message| Err(InvalidRequest::new(message)))?;
        let (mut template, mut previous_field) = (self.template.clone(), None);
        for &(field, _) in &self.fields {
            let violation = match template.clear_operand(field) {
                _ if previous_field.replace(field) >= Some(field) => "is repeated or out of order",
                None => "is no operand of this mutation",
                Some(true) => "also has a literal operand, expected only one of them",
                Some(false) => continue,
            };
            return Err(InvalidRequest::new(format!("{field} {violation}")));
        }
        Ok(())
    }
}

/// The message for a return without a computed value.
pub(crate) const MISSING_RETURN_VALUE: &str =
    "compute lacks the returned value, expected int, string, json or copy";
