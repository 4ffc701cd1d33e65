//! Evaluates compiled expressions.
//!
//! The length of the code bounds the number of nodes, and each operation is linear in its operands. So charging the code, and
//! each value as it is produced, bounds both time and memory.

use std::cmp::Ordering;

use kuroshio_proto::ExpressionError::{self, DivisionByZero, InvalidOperand, Overflow, TooLarge, WrongType};
use kuroshio_proto::limits::MAX_EVALUATED_BYTES;
use kuroshio_proto::{Expression, Scope, Value};

use crate::code::{Function, Node, NodeReader};
use crate::datum::{Datum, DatumResult};

/// The charge for a byte of code. A node has two bytes or more, and takes as long as 16 bytes of text.
const CHARGE_PER_CODE_BYTE: usize = 4;
/// The charge for parsing or comparing decimals, whose exponents can stand for hundreds of digits.
pub(crate) const DECIMAL_CHARGE_BYTES: usize = 4096;

/// Evaluates the expressions of one compiled bundle against the state before it.
pub struct Evaluator<'a> {
    /// The value of each named row.
    pub(crate) rows: &'a [Option<Value>],
    /// `time_ms`, the rows, the parameters and the definitions. A failed definition is an error only where it is used.
    variables: Vec<DatumResult<'a>>,
    evaluated_bytes: usize,
    max_evaluated_bytes: usize,
    /// The size of the values that lowering may still compute.
    pub(crate) remaining_value_bytes: usize,
    pub(crate) returned_bytes: usize,
}

impl<'a> Evaluator<'a> {
    /// Evaluates the definitions of `scope`, whose named rows have the values `rows`.
    ///
    /// Once [`Self::get_evaluated_bytes`] exceeds `max_evaluated_bytes`, every evaluation fails with `TooLarge`. That result is
    /// final only if the limit is at least [`MAX_EVALUATED_BYTES`]. The computed values may have `max_value_bytes` in total.
    pub fn new(
        scope: &'a Scope,
        rows: &'a [Option<Value>],
        time_ms: u64,
        max_evaluated_bytes: usize,
        max_value_bytes: usize,
    ) -> Self {
        assert_eq!(rows.len(), scope.rows.len(), "rows must have one element for each named row");
        let mut evaluator = Self {
            rows,
            variables: Vec::with_capacity(1 + rows.len() + scope.parameters.len() + scope.definitions.len()),
            evaluated_bytes: 0,
            max_evaluated_bytes: max_evaluated_bytes.min(MAX_EVALUATED_BYTES),
            remaining_value_bytes: max_value_bytes,
            returned_bytes: 0,
        };
        evaluator.variables.push(i64::try_from(time_ms).map(Datum::Int).map_err(|_| Overflow));
        for row in rows {
            let charge = evaluator.charge_bytes(row.as_ref().map_or(0, Value::get_size_bytes));
            evaluator.variables.push(charge.map(|()| Datum::from_row(row.as_ref())));
        }
        for (_, text) in &scope.parameters {
            let charge = evaluator.charge_bytes(text.as_str().len());
            evaluator.variables.push(charge.map(|()| Datum::from_text(text.as_str())));
        }
        for (_, expression) in &scope.definitions {
            let result = evaluator.evaluate_expression(expression);
            evaluator.variables.push(result);
        }
        evaluator
    }

    /// Returns the work so far, as a size of text. It includes the step that has exceeded the limit.
    pub fn get_evaluated_bytes(&self) -> usize {
        self.evaluated_bytes
    }

    /// Returns the size of the values that lowering may still compute.
    pub fn get_remaining_value_bytes(&self) -> usize {
        self.remaining_value_bytes
    }

    /// Evaluates a check or a condition.
    pub fn test_condition(&mut self, expression: &'a Expression) -> Result<bool, ExpressionError> {
        self.evaluate_expression(expression)?.get_bool()
    }

    pub(crate) fn charge_bytes(&mut self, size_bytes: usize) -> Result<(), ExpressionError> {
        if self.evaluated_bytes <= self.max_evaluated_bytes {
            self.evaluated_bytes += size_bytes;
        }
        if self.evaluated_bytes <= self.max_evaluated_bytes { Ok(()) } else { Err(TooLarge) }
    }

    /// Returns the root of `expression`, and charges its code.
    pub(crate) fn read_root(&mut self, expression: &'a Expression) -> Result<Node<'a>, ExpressionError> {
        debug_assert!(
            matches!(expression, Expression::Compiled(_)),
            "the gateway must compile {expression:?}"
        );
        let Expression::Compiled(code) = expression else { return Err(InvalidOperand) };
        self.charge_bytes(CHARGE_PER_CODE_BYTE * code.len())?;
        NodeReader(code).read_node()
    }

    pub(crate) fn evaluate_expression(&mut self, expression: &'a Expression) -> DatumResult<'a> {
        let root = self.read_root(expression)?;
        self.evaluate_node(root)
    }

    fn evaluate_argument(&mut self, arguments: &mut NodeReader<'a>) -> DatumResult<'a> {
        self.evaluate_node(arguments.read_node()?)
    }

    fn evaluate_node(&mut self, node: Node<'a>) -> DatumResult<'a> {
        let datum = match node {
            Node::Null => Datum::Null,
            Node::Bool(value) => Datum::Bool(value),
            Node::Int(value) => Datum::Int(value),
            Node::String(text) => Datum::Json(text.into()),
            Node::Variable(index) => self.variables.get(usize::from(index)).ok_or(InvalidOperand)?.clone()?,
            Node::Call(function, arguments) => self.evaluate_call(function, &mut NodeReader(arguments))?,
        };
        self.charge_bytes(datum.get_text_bytes())?;
        Ok(datum)
    }

    fn evaluate_call(&mut self, function: Function, arguments: &mut NodeReader<'a>) -> DatumResult<'a> {
        use Function::*;
        match function {
            And => self.evaluate_logic(false, arguments).map(Datum::Bool),
            Or => self.evaluate_logic(true, arguments).map(Datum::Bool),
            Conditional => {
                if !self.evaluate_argument(arguments)?.get_bool()? {
                    arguments.read_node()?;
                }
                self.evaluate_argument(arguments)
            }
            List => self.build_container(['[', ']'], ',', arguments),
            Map => self.build_container(['{', '}'], ':', arguments),
            Least => self.select_extreme(Ordering::Less, arguments),
            Greatest => self.select_extreme(Ordering::Greater, arguments),
            Not => Ok(Datum::Bool(!self.evaluate_argument(arguments)?.get_bool()?)),
            Negate => {
                self.evaluate_argument(arguments)?.get_int()?.checked_neg().map(Datum::Int).ok_or(Overflow)
            }
            Size => Ok(Datum::Int(self.evaluate_argument(arguments)?.count_members()? as i64)),
            _ => {
                let (left, right) = (self.evaluate_argument(arguments)?, self.evaluate_argument(arguments)?);
                self.apply_operator(function, left, &right)
            }
        }
    }

    fn apply_operator(&mut self, function: Function, left: Datum<'a>, right: &Datum<'a>) -> DatumResult<'a> {
        use Function::*;
        let compute_integer = |operation: fn(i64, i64) -> Option<i64>| {
            let (left, right) = (left.get_int()?, right.get_int()?);
            // Only a division fails with this operand.
            operation(left, right).map(Datum::Int).ok_or(if right == 0 { DivisionByZero } else { Overflow })
        };
        Ok(Datum::Bool(match function {
            Add => return left.compute_sum(right),
            Subtract => return compute_integer(i64::checked_sub),
            Multiply => return compute_integer(i64::checked_mul),
            Divide => return compute_integer(i64::checked_div),
            Remainder => return compute_integer(i64::checked_rem),
            Index => return left.select_member(right),
            Equal => left.test_equality(right)?,
            NotEqual => !left.test_equality(right)?,
            Less => self.compare_operands(&left, right)?.is_lt(),
            LessOrEqual => self.compare_operands(&left, right)?.is_le(),
            Greater => self.compare_operands(&left, right)?.is_gt(),
            GreaterOrEqual => self.compare_operands(&left, right)?.is_ge(),
            In => right.contains_member(&left)?,
            Has => left.has_field(right)?,
            And | Or | Conditional | List | Map | Least | Greatest | Not | Negate | Size => {
                unreachable!("{function:?} is no binary operator")
            }
        }))
    }

    fn compare_operands(&mut self, left: &Datum<'a>, right: &Datum<'a>) -> Result<Ordering, ExpressionError> {
        if left.is_decimal() || right.is_decimal() {
            self.charge_bytes(DECIMAL_CHARGE_BYTES)?;
        }
        left.compare_with(right)
    }

    /// As CEL specifies, an operand with the `decisive_value` absorbs the error of the other. An exceeded limit stays an error,
    /// because every later charge fails.
    fn evaluate_logic(
        &mut self,
        decisive_value: bool,
        arguments: &mut NodeReader<'a>,
    ) -> Result<bool, ExpressionError> {
        let mut result = Ok(!decisive_value);
        while !arguments.is_finished() {
            let node = arguments.read_node()?;
            match self.evaluate_node(node).and_then(|operand| operand.get_bool()) {
                Ok(operand) if operand == decisive_value => return Ok(operand),
                Err(TooLarge) => return Err(TooLarge),
                operand => result = result.and(operand),
            }
        }
        result
    }

    /// Writes the arguments between `delimiters`, with `odd_separator` before each one of an odd index.
    fn build_container(
        &mut self,
        delimiters: [char; 2],
        odd_separator: char,
        arguments: &mut NodeReader<'a>,
    ) -> DatumResult<'a> {
        const TYPICAL_TEXT_BYTES: usize = 48;
        let (mut text, mut count) = (String::with_capacity(TYPICAL_TEXT_BYTES), 0_usize);
        text.push(delimiters[0]);
        while !arguments.is_finished() {
            if count > 0 {
                text.push(if count.is_multiple_of(2) { ',' } else { odd_separator });
            }
            text.push_str(&self.evaluate_argument(arguments)?.format_text()?);
            count += 1;
        }
        text.push(delimiters[1]);
        Ok(Datum::Json(text.into()))
    }

    /// Returns the number that has the `expected_order` to all others.
    fn select_extreme(
        &mut self,
        expected_order: Ordering,
        arguments: &mut NodeReader<'a>,
    ) -> DatumResult<'a> {
        let mut extreme = self.evaluate_argument(arguments)?;
        // The error of a later argument outranks the type of an earlier one, as in every other call.
        let mut has_only_numbers = extreme.is_number();
        while !arguments.is_finished() {
            let operand = self.evaluate_argument(arguments)?;
            has_only_numbers &= operand.is_number();
            if has_only_numbers && self.compare_operands(&operand, &extreme)? == expected_order {
                extreme = operand;
            }
        }
        if has_only_numbers { Ok(extreme) } else { Err(WrongType) }
    }
}
