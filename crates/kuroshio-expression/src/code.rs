//! The compiled form of an expression: one encoded [`Node`], whose arguments stay encoded until they are evaluated. So a leader
//! decodes a request without allocating a tree, and passes an unused branch in constant time.
//!
//! It travels from a gateway to a leader, and is never stored. A new variant needs a new cluster version.

use kuroshio_proto::{ExpressionError, codec};
use serde::{Deserialize, Serialize};

/// The index of `time_ms`. The names of the scope follow it.
pub(crate) const TIME_VARIABLE: u8 = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Node<'a> {
    Null,
    Bool(bool),
    Int(i64),
    /// Canonical JSON text, with its quotes.
    String(&'a str),
    Variable(u8),
    /// The encoded arguments follow each other.
    Call(Function, &'a [u8]),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Function {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
    Not,
    And,
    Or,
    Conditional,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    /// `container[index]` and `map.field`.
    Index,
    /// `element in container`.
    In,
    /// `has(map.field)`, with the arguments of `Index`.
    Has,
    Size,
    Least,
    Greatest,
    List,
    /// Its arguments are each name and its value, in ascending order of the names.
    Map,
}

/// A sequence of encoded nodes.
pub(crate) struct NodeReader<'a>(pub &'a [u8]);

impl<'a> NodeReader<'a> {
    pub fn is_finished(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails only for code that the compiler has not produced.
    #[inline]
    pub fn read_node(&mut self) -> Result<Node<'a>, ExpressionError> {
        let (node, remainder) = codec::decode_prefix(self.0).map_err(|_| ExpressionError::InvalidOperand)?;
        self.0 = remainder;
        Ok(node)
    }
}
