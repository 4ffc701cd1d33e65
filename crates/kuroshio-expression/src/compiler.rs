//! Converts the syntax tree of the `cel` crate to [`crate::code`], and refuses everything outside the subset.

use std::collections::BTreeMap;
use std::fmt::Display;

use cel::common::ast::{CallExpr, EntryExpr, Expr, IdedExpr, LiteralValue, MapExpr, operators};
use cel::parser::{ParseErrors, PrattParser};
use kuroshio_proto::limits::{MAX_EXPRESSION_BYTES, MAX_EXPRESSION_DEPTH};
use kuroshio_proto::{
    Bundle, Check, ComputedField, Expression, ExpressionLocation, InvalidRequest, Mutation, Operation, Scope,
    codec, quote_json_string,
};

use crate::code::{Function, Node};

const OPERATORS: [(&str, Function); 18] = [
    (operators::ADD, Function::Add),
    (operators::SUBSTRACT, Function::Subtract),
    (operators::MULTIPLY, Function::Multiply),
    (operators::DIVIDE, Function::Divide),
    (operators::MODULO, Function::Remainder),
    (operators::NEGATE, Function::Negate),
    (operators::LOGICAL_NOT, Function::Not),
    (operators::LOGICAL_AND, Function::And),
    (operators::LOGICAL_OR, Function::Or),
    (operators::CONDITIONAL, Function::Conditional),
    (operators::EQUALS, Function::Equal),
    (operators::NOT_EQUALS, Function::NotEqual),
    (operators::LESS, Function::Less),
    (operators::LESS_EQUALS, Function::LessOrEqual),
    (operators::GREATER, Function::Greater),
    (operators::GREATER_EQUALS, Function::GreaterOrEqual),
    (operators::INDEX, Function::Index),
    (operators::IN, Function::In),
];

/// Compiles the expressions of `operation`, if it is a commit that has any, and gives it the hash of their source. The caller
/// has validated the bundle. An error names the expression and the column, and is inconclusive: a later version may accept it.
pub fn compile_operation(operation: &mut Operation) -> Result<(), InvalidRequest> {
    let Operation::Commit { bundle, bundle_hash, .. } = operation else { return Ok(()) };
    if !bundle.has_expressions() {
        return Ok(());
    }
    let mut scope = bundle.take_scope();
    // The order of the fields of a JSON object must not change the hash.
    scope.rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    scope.parameters.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    *bundle = std::mem::take(bundle).attach_scope(scope);
    *bundle_hash = Some(bundle.compute_hash());
    if bundle.get_scope().is_none() {
        bundle.checks.push(Check::Scope(Box::default()));
    }
    compile_bundle(bundle).map_err(InvalidRequest::mark_inconclusive)
}

fn compile_bundle(Bundle { checks, mutations }: &mut Bundle) -> Result<(), InvalidRequest> {
    let Some((Check::Scope(scope), checks)) = checks.split_last_mut() else {
        unreachable!("compile_operation has added the scope")
    };
    let Scope { rows, parameters, definitions } = &mut **scope;
    let mut names = vec!["time_ms".to_owned()];
    names.extend(rows.iter_mut().map(|(name, _)| std::mem::take(name)));
    let row_names = 1..names.len();
    names.extend(parameters.iter_mut().map(|(name, _)| std::mem::take(name)));
    for (index, (name, expression)) in definitions.iter_mut().enumerate() {
        compile_expression(expression, &names, format_args!("let[{index}]"))?;
        names.push(std::mem::take(name));
    }
    for (index, check) in (0..).zip(checks) {
        if let Check::Expression(expression) = check {
            compile_expression(expression, &names, ExpressionLocation::Check(index))?;
        }
    }
    for (index, mutation) in (0..).zip(mutations) {
        let Mutation::Computed(computed) = mutation else { continue };
        if let Some(condition) = &mut computed.condition {
            compile_expression(condition, &names, ExpressionLocation::Condition(index))?;
        }
        for (field, expression) in &mut computed.fields {
            let (location, source) = (ExpressionLocation::Field(index, *field), expression.get_source());
            if *field == ComputedField::Copy && !names[row_names.clone()].iter().any(|name| name == source) {
                return Err(InvalidRequest::new(format!(
                    "{location} is `{source:.64}`, expected a name of rows"
                )));
            }
            compile_expression(expression, &names, location)?;
        }
    }
    Ok(())
}

fn compile_expression(
    expression: &mut Expression,
    names: &[String],
    path: impl Display,
) -> Result<(), InvalidRequest> {
    let source = expression.get_source();
    // The parser's limit of the depth misses chains of operators, so only this limit protects the stack.
    if source.len() > MAX_EXPRESSION_BYTES {
        let message = format!("{path} has {} bytes, expected at most {MAX_EXPRESSION_BYTES}", source.len());
        return Err(InvalidRequest::new_too_large(message));
    }
    let describe_error = |offset: usize, message: &str| {
        InvalidRequest::new(format!(
            "{path} is invalid at {}: {message:.200}",
            describe_position(source, offset)
        ))
    };
    let tree = parse_source(source).map_err(|ParseErrors { errors }| {
        // An error that only counts the others has the line 0.
        let error = errors.iter().min_by_key(|error| (error.pos.0 == 0, error.pos));
        let ((line, column), message) =
            error.map_or(((1, 1), "syntax error"), |error| (error.pos, &error.msg));
        let earlier_lines = source.split_inclusive('\n').take(line.max(1) as usize - 1);
        describe_error(earlier_lines.map(str::len).sum::<usize>() + column.max(1) as usize - 1, message)
    })?;
    let mut code = Vec::with_capacity(source.len());
    (Converter { names, depth: 0 }.append_node(&tree, &mut code))
        .map_err(|Unsupported { node_id, message }| describe_error(locate_node(source, node_id), &message))?;
    *expression = Expression::Compiled(code.into());
    Ok(())
}

fn parse_source(source: &str) -> Result<IdedExpr, ParseErrors> {
    PrattParser::new().max_recursion_depth(MAX_EXPRESSION_DEPTH as u16).parse(source)
}

/// Returns the offset of a node of the valid `source`. The parser reports positions only with an error.
fn locate_node(source: &str, node_id: u64) -> usize {
    let errors = parse_source(&format!("{source}\n)")).err().map(|errors| errors.errors).unwrap_or_default();
    errors
        .iter()
        .find_map(|error| error.source_info.as_ref()?.offset_for(node_id))
        .map_or(0, |(start, _)| start as usize)
}

/// Counts the column in code points, from 1.
fn describe_position(source: &str, offset: usize) -> String {
    let prefix = &source[..source.floor_char_boundary(offset)];
    let column = prefix.chars().rev().take_while(|&character| character != '\n').count() + 1;
    match prefix.matches('\n').count() {
        0 => format!("column {column}"),
        line_break_count => format!("line {}, column {column}", line_break_count + 1),
    }
}

/// Valid CEL that is outside the subset.
struct Unsupported {
    node_id: u64,
    message: String,
}

impl Unsupported {
    fn new(node: &IdedExpr, message: impl Into<String>) -> Self {
        Self { node_id: node.id, message: message.into() }
    }
}

#[derive(Clone, Copy)]
struct Converter<'a> {
    names: &'a [String],
    depth: usize,
}

impl Converter<'_> {
    fn append_node(mut self, node: &IdedExpr, code: &mut Vec<u8>) -> Result<(), Unsupported> {
        self.depth += 1;
        if self.depth > MAX_EXPRESSION_DEPTH {
            return Err(Unsupported::new(node, format!("the nesting depth exceeds {MAX_EXPRESSION_DEPTH}")));
        }
        let mut arguments = Vec::new();
        let compiled = match &node.expr {
            Expr::Literal(LiteralValue::Null) => Node::Null,
            Expr::Literal(LiteralValue::Boolean(value)) => Node::Bool(*value.inner()),
            Expr::Literal(LiteralValue::Int(value)) => Node::Int(*value.inner()),
            Expr::Literal(LiteralValue::String(value)) => Node::String(&quote_json_string(value.inner())),
            Expr::Literal(_) => {
                let message = "the literal is not supported, expected null, a boolean, a signed integer or a string; \
                               pass a decimal as a parameter";
                return Err(Unsupported::new(node, message));
            }
            Expr::Ident(name) => {
                let index = self.names.iter().position(|known| known == name);
                Node::Variable(index.and_then(|index| index.try_into().ok()).ok_or_else(|| {
                    let expected = "time_ms or a name of rows, parameters or an earlier let";
                    Unsupported::new(node, format!("the name `{name:.64}` is unknown, expected {expected}"))
                })?)
            }
            Expr::Select(select) => {
                self.append_node(&select.operand, &mut arguments)?;
                codec::encode_into(&Node::String(&quote_json_string(&select.field)), &mut arguments);
                Node::Call(if select.test { Function::Has } else { Function::Index }, &arguments)
            }
            Expr::List(list) => {
                list.elements.iter().try_for_each(|element| self.append_node(element, &mut arguments))?;
                Node::Call(Function::List, &arguments)
            }
            Expr::Map(map) => {
                self.append_map_entries(node, map, &mut arguments)?;
                Node::Call(Function::Map, &arguments)
            }
            Expr::Call(call) => {
                let (function, receiver) = find_function(call).ok_or_else(|| {
                    let (name, count) = (&call.func_name, call.args.len());
                    let expected = "has(a.b), size(a), math.least(a, b, ...) or math.greatest(a, b, ...)";
                    let message = format!(
                        "the function `{name:.32}` with {count} arguments is unknown, expected {expected}"
                    );
                    Unsupported::new(node, message)
                })?;
                let mut operands = receiver.into_iter().chain(&call.args);
                operands.try_for_each(|operand| self.append_node(operand, &mut arguments))?;
                Node::Call(function, &arguments)
            }
            Expr::Comprehension(_) => return Err(Unsupported::new(node, "loops are not supported")),
            Expr::Struct(_) | Expr::Unspecified => {
                return Err(Unsupported::new(node, "messages are not supported"));
            }
        };
        codec::encode_into(&compiled, code);
        Ok(())
    }

    /// Sorts the entries, so that the evaluator writes canonical text.
    fn append_map_entries(
        self,
        node: &IdedExpr,
        map: &MapExpr,
        code: &mut Vec<u8>,
    ) -> Result<(), Unsupported> {
        let mut fields = BTreeMap::new();
        for entry in &map.entries {
            let EntryExpr::MapEntry(entry) = &entry.expr else {
                return Err(Unsupported::new(node, "messages are not supported"));
            };
            let Expr::Literal(LiteralValue::String(name)) = &entry.key.expr else {
                return Err(Unsupported::new(&entry.key, "the name of a field must be a string literal"));
            };
            if fields.insert(name.inner(), &entry.value).is_some() {
                return Err(Unsupported::new(
                    &entry.key,
                    format!("the field `{:.64}` occurs twice", name.inner()),
                ));
            }
        }
        fields.into_iter().try_for_each(|(name, value)| {
            codec::encode_into(&Node::String(&quote_json_string(name)), code);
            self.append_node(value, code)
        })
    }
}

/// Returns the function of `call`, and the operand that precedes its arguments.
fn find_function(call: &CallExpr) -> Option<(Function, Option<&IdedExpr>)> {
    let target = call.target.as_deref();
    let is_math = target.is_some_and(|target| matches!(&target.expr, Expr::Ident(name) if name == "math"));
    match (call.func_name.as_str(), target, call.args.len()) {
        ("size", None, 1) | ("size", Some(_), 0) => Some((Function::Size, target)),
        ("least", _, 2..) if is_math => Some((Function::Least, None)),
        ("greatest", _, 2..) if is_math => Some((Function::Greatest, None)),
        (name, None, _) => {
            OPERATORS.iter().find(|(operator, _)| *operator == name).map(|pair| (pair.1, None))
        }
        _ => None,
    }
}
