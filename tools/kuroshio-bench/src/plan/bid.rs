//! The step `bid`, whose mutations have expressions.
//!
//! A lot is a counter beyond the drawn ones, so only bids set it, and its bidder is a key that an earlier bid has named.
//! Its value is the price times [`LOT_PRICE_UNIT`], plus the index of the bidder.

use kuroshio_proto::{Bounds, ComputedField, CounterOperation, Key, Mutation, Scope, Value};

use crate::keys::{KeyCode, KeySpace};
use crate::workload::BidPart;

/// The lots take as many indexes again.
pub const MAX_BID_KEY_COUNT: u32 = u32::MAX / 2;
pub const LOT_PRICE_UNIT: i64 = 1 << 32;
/// Each bid raises the price by 1, and the price after this one is 1.
pub const MAX_LOT_PRICE: i64 = 1_000_000;

/// Returns the key of the lot for the `drawn` key.
pub fn derive_lot_key(drawn: KeyCode) -> KeyCode {
    KeyCode::from_index(KeySpace::Counters, 2 * MAX_BID_KEY_COUNT - drawn.get_index())
}

pub(super) fn build_bid_scope(lot: KeyCode, bidder: KeyCode) -> Scope {
    let price = format!("lot == null ? 1 : lot / {LOT_PRICE_UNIT} % {MAX_LOT_PRICE} + 1");
    Scope {
        rows: vec![("lot".to_owned(), lot.encode_key())],
        parameters: vec![("bidder".to_owned(), i64::from(bidder.get_index()).into())],
        definitions: vec![("price".to_owned(), price.as_str().into())],
    }
}

pub(super) fn build_bid_mutation(part: BidPart, lot: KeyCode, bidder: KeyCode) -> Mutation {
    let build_addition = |key: Key| Mutation::Counter {
        key,
        operation: CounterOperation::Add(0, Bounds::default()),
        expiry: None,
    };
    let build_field = |field, source: String| (field, source.as_str().into());
    match part {
        BidPart::Refund => build_addition(KeySpace::Counters.get_prefix().clone()).attach_expressions(
            Some("lot != null".into()),
            [
                build_field(ComputedField::KeySuffix, format!("[lot % {LOT_PRICE_UNIT}]")),
                build_field(ComputedField::Amount, format!("lot / {LOT_PRICE_UNIT}")),
            ],
        ),
        BidPart::Charge => build_addition(bidder.encode_key())
            .attach_expressions(None, [(ComputedField::Amount, "-price".into())]),
        BidPart::Record => Mutation::Set { key: lot.encode_key(), value: Value::Int(0), expiry: None }
            .attach_expressions(
                None,
                [build_field(ComputedField::Int, format!("price * {LOT_PRICE_UNIT} + bidder"))],
            ),
    }
}
