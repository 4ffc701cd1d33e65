//! The parts of a bundle that hold expressions, which are written in a loop-free subset of CEL.
//!
//! A client sends their source. A gateway hashes that form and compiles it, so a change of the compiler cannot break a retry.
//! The leader evaluates them against the state before the bundle, and *lowers* each computed mutation to a plain one.

mod failure;
pub(crate) mod validation;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::failure::{ExpressionError, ExpressionFailure, ExpressionLocation};
use crate::{Bundle, Check, CounterOperation, JsonText, Key, Mutation, PatchAction, Value};

/// An expression over the names of a [`Scope`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expression {
    /// The text that a client has sent.
    Source(String),
    /// The output of the compiler in `kuroshio-expression`. No API accepts it.
    Compiled(#[serde(deserialize_with = "crate::codec::deserialize_bytes")] Bytes),
}

impl Expression {
    /// Returns the size of the text or of the compiled form.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Source(source) => source.len(),
            Self::Compiled(code) => code.len(),
        }
    }

    /// Returns the text, which is empty after compilation.
    pub fn get_source(&self) -> &str {
        if let Self::Source(source) = self { source } else { "" }
    }
}

impl From<&str> for Expression {
    fn from(source: &str) -> Self {
        Self::Source(source.to_owned())
    }
}

/// The names that the expressions of a bundle can use, besides `time_ms`. Compilation replaces each name with an index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Each name has the value of its key before the bundle, or null.
    pub rows: Vec<(String, Key)>,
    /// Data, which is never parsed as an expression.
    pub parameters: Vec<(String, JsonText)>,
    /// The field `let`. Each expression can also use the earlier names of this list.
    pub definitions: Vec<(String, Expression)>,
}

impl Scope {
    /// Iterates over the keys of the named rows.
    pub fn iter_row_keys(&self) -> impl Iterator<Item = &Key> + Clone {
        self.rows.iter().map(|(_, key)| key)
    }

    /// Iterates over the names of the rows, the parameters and the definitions, in this order.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        let names = (self.rows.iter().map(|(name, _)| name))
            .chain(self.parameters.iter().map(|(name, _)| name))
            .chain(self.definitions.iter().map(|(name, _)| name));
        names.map(String::as_str)
    }

    /// Returns the size of the keys, values and expressions.
    pub fn get_size_bytes(&self) -> usize {
        let sizes = (self.iter_row_keys().map(|key| key.len()))
            .chain(self.parameters.iter().map(|(_, value)| value.as_str().len()))
            .chain(self.definitions.iter().map(|(_, expression)| expression.get_size_bytes()));
        sizes.sum()
    }

    /// Returns the memory of the lists and the names, which [`Self::get_size_bytes`] omits.
    pub fn measure_structure(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.rows[..])
            + size_of_val(&self.parameters[..])
            + size_of_val(&self.definitions[..])
            + self.iter_names().map(str::len).sum::<usize>()
    }
}

/// The part of a mutation that an expression provides. The fields of a mutation are evaluated in this order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ComputedField {
    /// A list of key parts, which follow the literal key or prefix.
    KeySuffix,
    /// The operand of a signed addition, minimum or maximum.
    Amount,
    /// The submitted score.
    Score,
    /// The value, as a counter.
    Int,
    /// The value, as a string.
    String,
    /// The value, as a JSON document.
    Json,
    /// The value of a named row, with its type. The expression is that name.
    Copy,
    /// The value or amount of the `add`, `replace` or `increment` with this index in a patch.
    PatchOperand(u32),
}

impl ComputedField {
    /// The fields of the object `compute` in a mutation.
    pub const NAMED_FIELDS: [(&str, Self); 7] = [
        ("key_suffix", Self::KeySuffix),
        ("amount", Self::Amount),
        ("score", Self::Score),
        ("int", Self::Int),
        ("string", Self::String),
        ("json", Self::Json),
        ("copy", Self::Copy),
    ];

    /// Returns whether the field is the whole value of a set, a push or a return.
    pub fn is_value(self) -> bool {
        matches!(self, Self::Int | Self::String | Self::Json | Self::Copy)
    }
}

/// The part of a plain mutation that a [`ComputedField`] extends or replaces.
pub enum Operand<'a> {
    /// The key or prefix.
    Key(&'a mut Key),
    /// An amount or a score.
    Integer(&'a mut i64),
    /// The written or returned value.
    Value(&'a mut Value),
    /// The value of a patch's `add` or `replace`.
    PatchValue(&'a mut JsonText),
    /// The amount of a patch's `increment`.
    PatchAmount(&'a mut JsonText),
}

/// A mutation with a condition or with computed fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComputedMutation {
    /// If it is false, the mutation is skipped and no field is evaluated.
    pub condition: Option<Expression>,
    /// A plain mutation. Each operand that a field replaces is 0, so that every API gives the bundle the same hash.
    pub template: Mutation,
    /// In ascending order of the fields.
    pub fields: Vec<(ComputedField, Expression)>,
}

impl ComputedMutation {
    /// Returns whether the key or prefix has a computed suffix.
    pub fn has_computed_key(&self) -> bool {
        matches!(self.fields.first(), Some((ComputedField::KeySuffix, _)))
    }

    /// Iterates over the condition and the expressions of the fields.
    pub fn iter_expressions(&self) -> impl Iterator<Item = &Expression> {
        self.condition.iter().chain(self.fields.iter().map(|(_, expression)| expression))
    }

    /// Returns the memory of this value and its list, without keys, values and expressions.
    pub fn measure_structure(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.fields[..])
    }
}

impl Mutation {
    /// Returns the mutation itself, or the template of a computed one.
    pub fn get_template(&self) -> &Self {
        if let Self::Computed(computed) = self { &computed.template } else { self }
    }

    /// Adds `condition`, which replaces an earlier one, and `fields`. Returns `self` if there are none.
    pub fn attach_expressions(
        self,
        condition: Option<Expression>,
        fields: impl IntoIterator<Item = (ComputedField, Expression)>,
    ) -> Self {
        let mut fields = fields.into_iter().peekable();
        if condition.is_none() && fields.peek().is_none() {
            return self;
        }
        let mut computed = match self {
            Self::Computed(computed) => computed,
            template => Box::new(ComputedMutation { condition: None, template, fields: Vec::new() }),
        };
        computed.condition = condition.or(computed.condition);
        computed.fields.extend(fields);
        computed.fields.sort_by_key(|(field, _)| *field);
        Self::Computed(computed)
    }

    /// Returns the operand of `field`, or `None` if the mutation has none.
    pub fn find_operand(&mut self, field: ComputedField) -> Option<Operand<'_>> {
        use CounterOperation::{Add, Max, Min};
        Some(match (field, self) {
            (_, Self::Computed(computed)) => return computed.template.find_operand(field),
            (
                ComputedField::KeySuffix,
                Self::Set { key, .. }
                | Self::Delete { key }
                | Self::Counter { key, .. }
                | Self::Patch { key, .. }
                | Self::Push { prefix: key, .. }
                | Self::DelayedPush { prefix: key, .. }
                | Self::SetVersionstamped { prefix: key, .. }
                | Self::Pop { prefix: key, .. }
                | Self::Claim { prefix: key, .. }
                | Self::SetScore { prefix: key, .. }
                | Self::RemoveScore { prefix: key, .. },
            ) => Operand::Key(key),
            (
                ComputedField::Amount,
                Self::Counter { operation: Add(amount, _) | Min(amount) | Max(amount), .. },
            ) => Operand::Integer(amount),
            (ComputedField::Score, Self::SetScore { score, .. }) => Operand::Integer(score),
            (ComputedField::PatchOperand(index), Self::Patch { operations, .. }) => {
                match &mut operations.get_mut(index as usize)?.action {
                    PatchAction::Add(value) | PatchAction::Replace(value) => Operand::PatchValue(value),
                    PatchAction::Increment { amount, .. } => Operand::PatchAmount(amount),
                    _ => return None,
                }
            }
            (
                _,
                Self::Set { value, .. }
                | Self::Push { value, .. }
                | Self::DelayedPush { value, .. }
                | Self::SetVersionstamped { value, .. }
                | Self::Return { value },
            ) if field.is_value() => Operand::Value(value),
            _ => return None,
        })
    }

    /// Sets the operand that `field` replaces to 0. Returns whether it had another value, or `None` if there is no operand.
    pub fn clear_operand(&mut self, field: ComputedField) -> Option<bool> {
        Some(match self.find_operand(field)? {
            Operand::Key(_) => false,
            Operand::Integer(integer) => std::mem::take(integer) != 0,
            Operand::Value(value) => std::mem::replace(value, Value::Int(0)) != Value::Int(0),
            Operand::PatchValue(text) | Operand::PatchAmount(text) => {
                std::mem::replace(text, 0.into()).as_str() != "0"
            }
        })
    }
}

impl Bundle {
    /// Appends `scope` as the last check, unless it has no names.
    pub fn attach_scope(mut self, scope: Scope) -> Self {
        if scope.iter_names().next().is_some() {
            self.checks.push(Check::Scope(Box::new(scope)));
        }
        self
    }

    /// Removes and returns the scope, which is empty if the bundle has none.
    pub fn take_scope(&mut self) -> Scope {
        match self.checks.pop_if(|check| matches!(check, Check::Scope(_))) {
            Some(Check::Scope(scope)) => *scope,
            _ => Scope::default(),
        }
    }

    /// Returns the names of the expressions. A compiled bundle with any expression has them.
    #[inline]
    pub fn get_scope(&self) -> Option<&Scope> {
        if let Some(Check::Scope(scope)) = self.checks.last() { Some(scope) } else { None }
    }

    /// Returns whether the bundle has an expression or a name.
    pub fn has_expressions(&self) -> bool {
        self.checks.iter().any(|check| matches!(check, Check::Expression(_) | Check::Scope(_)))
            || self.iter_computed_mutations().next().is_some()
    }

    /// Iterates over the computed mutations, each with its index.
    pub fn iter_computed_mutations(&self) -> impl Iterator<Item = (usize, &ComputedMutation)> {
        self.mutations.iter().enumerate().filter_map(|(index, mutation)| match mutation {
            Mutation::Computed(computed) => Some((index, &**computed)),
            _ => None,
        })
    }
}

/// A bundle with the plain mutations that its evaluation has put in place of the computed ones.
#[derive(Debug, Clone, Copy)]
pub struct LoweredBundle<'a> {
    /// The bundle of the request.
    pub bundle: &'a Bundle,
    /// One element for each computed mutation, which is `None` if it was skipped.
    pub replacements: &'a [Option<Mutation>],
}

impl<'a> LoweredBundle<'a> {
    /// Iterates over the plain mutations, with `None` for each skipped one.
    #[inline]
    pub fn iter_mutations(self) -> impl Iterator<Item = Option<&'a Mutation>> + Clone {
        let mut replacements = self.replacements.iter();
        self.bundle.mutations.iter().map(move |mutation| match mutation {
            Mutation::Computed(_) => {
                replacements.next().expect("each computed mutation was lowered").as_ref()
            }
            plain => Some(plain),
        })
    }
}
