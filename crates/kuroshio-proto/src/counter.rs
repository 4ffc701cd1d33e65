//! The arithmetic of counters, for the evaluator and for SDK transactions that read their own updates.

use crate::{CounterOperation, RejectionReason};

impl CounterOperation {
    /// Returns the new value of `counter`, which is `None` for an absent key.
    pub fn compute_result(self, counter: Option<i64>) -> Result<i64, RejectionReason> {
        let combine_unsigned = |operand: u64, combine: fn(u64, u64) -> u64| {
            counter.map_or(operand, |counter| combine(counter.cast_unsigned(), operand)).cast_signed()
        };
        Ok(match self {
            Self::Add(amount, bounds) => {
                let sum = i128::from(counter.unwrap_or(0)) + i128::from(amount);
                let raised = bounds.min.map_or(sum, |min| sum.max(min.into()));
                let clamped = bounds.max.map_or(raised, |max| raised.min(max.into()));
                let result = if bounds.clamp { clamped } else { sum };
                let counter = i64::try_from(result).map_err(|_| RejectionReason::Overflow)?;
                if result != clamped {
                    return Err(RejectionReason::OutOfBounds);
                }
                counter
            }
            Self::Min(operand) => counter.map_or(operand, |counter| counter.min(operand)),
            Self::Max(operand) => counter.map_or(operand, |counter| counter.max(operand)),
            Self::WrappingAdd(operand) => combine_unsigned(operand, u64::wrapping_add),
            Self::UnsignedMin(operand) => combine_unsigned(operand, u64::min),
            Self::UnsignedMax(operand) => combine_unsigned(operand, u64::max),
        })
    }
}
