//! Compiles and evaluates the expressions of a bundle, which are a loop-free subset of CEL.
//!
//! A gateway calls [`compile_operation`], which parses with the `cel` crate. A leader runs an [`Evaluator`] on the named rows,
//! and lowers each computed mutation to a plain one. The evaluator reads the canonical JSON text of a row in place, its
//! arithmetic is exact, and a budget of bytes bounds its time and memory. This crate performs no I/O.

mod code;
mod compiler;
mod datum;
mod evaluator;
mod lowering;

pub use compiler::compile_operation;
pub use evaluator::Evaluator;
