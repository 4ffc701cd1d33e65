//! Decodes the `"$rank"` rows of a ranked set by their documented format, without the server's code.
//!
//! The shape of the tree depends on the order of its updates, so a model takes its rows from the server's `RankTree`. This
//! verifies their meaning: the order of the members, the separators, the counts, and that each row is used exactly once.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kuroshio_proto::{Key, KeyPart, Value};

const NEXT_ID_ROW: u64 = 2;
/// A score of 8 bytes, an order of 10 and a row of 6.
const CHILD_BYTES: usize = 24;

/// A member in a leaf.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RankEntry {
    /// Its encoded key part.
    pub member: Key,
    /// Its score.
    pub score: i64,
    /// Orders equal scores.
    pub order: u128,
}

impl RankEntry {
    fn get_sort_key(&self) -> (Reverse<i64>, u128) {
        (Reverse(self.score), self.order)
    }
}

/// Returns the members in all `"$rank"` `rows` of one set by their rank, or describes the first inconsistency.
pub fn decode_rank_rows<'a>(
    rows: impl IntoIterator<Item = (&'a Key, &'a Value)>,
) -> Result<Vec<RankEntry>, String> {
    let parse_row = |(key, value): (&Key, &'a Value)| {
        match (key.decode_parts().ok().and_then(|mut parts| parts.pop()), value) {
            (Some(KeyPart::BigInt(number)), Value::Bytes(content)) => {
                u64::try_from(number).ok().map(|row| (row, &content[..]))
            }
            _ => None,
        }
        .ok_or_else(|| format!("{key:?} has {value:?}, expected a row number and bytes"))
    };
    let mut rows = rows.into_iter().map(parse_row).collect::<Result<BTreeMap<_, _>, _>>()?;
    let mut entries = Vec::new();
    let Some(last_id) = rows.last_key_value().map(|(row, _)| row / 2) else { return Ok(entries) };
    if decode_node(&mut rows, 0, &mut entries)? > 0 {
        let next_id = take_varint(&mut take_row(&mut rows, NEXT_ID_ROW)?)?;
        if next_id <= last_id.into() {
            return Err(format!("the next id is {next_id}, expected more than {last_id}"));
        }
    }
    if let Some(row) = rows.keys().next() {
        return Err(format!("row {row} belongs to no node"));
    }
    match entries.windows(2).find(|pair| pair[0].get_sort_key() >= pair[1].get_sort_key()) {
        Some(pair) => Err(format!("the members {pair:?} are out of order")),
        None => Ok(entries),
    }
}

/// Removes the node at `row` and its descendants from `rows`, appends their members to `entries`, and returns its height.
fn decode_node(
    rows: &mut BTreeMap<u64, &[u8]>,
    row: u64,
    entries: &mut Vec<RankEntry>,
) -> Result<u8, String> {
    let Some((&height, mut content @ [_, ..])) = take_row(rows, row)?.split_first() else {
        return Err(format!("the node at row {row} is empty"));
    };
    if height == 0 {
        while !content.is_empty() {
            let (zigzag_score, order) = (take_varint(&mut content)? as u64, take_varint(&mut content)?);
            let member_bytes = take_varint(&mut content)? as usize;
            let member = Key::copy_from_slice(take_bytes(&mut content, member_bytes)?);
            let score = (zigzag_score >> 1) as i64 ^ -((zigzag_score & 1) as i64);
            entries.push(RankEntry { member, score, order });
        }
        return Ok(0);
    }
    let (mut counts, first_index) = (take_row(rows, row + 1)?, entries.len());
    while !content.is_empty() {
        let child = take_bytes(&mut content, CHILD_BYTES)?;
        let [score, order, child_row] = [&child[..8], &child[8..18], &child[18..]]
            .map(|bytes| bytes.iter().rfold(0, |number, &byte| number << 8 | u128::from(byte)));
        let index = entries.len();
        let child_height = decode_node(rows, child_row as u64, entries)?;
        let (count, member_count) = (take_varint(&mut counts)?, (entries.len() - index) as u128);
        if (child_height, count) != (height - 1, member_count) {
            return Err(format!(
                "the child {child_row} of row {row} has the height {child_height} and the count {count}, expected {} and \
                 {member_count}",
                height - 1
            ));
        }
        // The first child also has all earlier positions.
        let separator = (Reverse(score as i64), order);
        if index > first_index
            && (separator <= entries[index - 1].get_sort_key() || separator > entries[index].get_sort_key())
        {
            let neighbors = &entries[index - 1..=index];
            return Err(format!(
                "row {row} has the separator {separator:?}, expected one between {neighbors:?}"
            ));
        }
    }
    if counts.is_empty() { Ok(height) } else { Err(format!("row {} has more counts than children", row + 1)) }
}

fn take_row<'a>(rows: &mut BTreeMap<u64, &'a [u8]>, row: u64) -> Result<&'a [u8], String> {
    rows.remove(&row).ok_or_else(|| format!("row {row} is absent or used twice"))
}

fn take_bytes<'a>(input: &mut &'a [u8], size_bytes: usize) -> Result<&'a [u8], String> {
    input.split_off(..size_bytes).ok_or_else(|| format!("a row ends before a field of {size_bytes} bytes"))
}

/// Decodes an unsigned LEB128 number.
fn take_varint(input: &mut &[u8]) -> Result<u128, String> {
    let mut number = 0;
    for shift in (0..128).step_by(7) {
        let byte = take_bytes(input, 1)?[0];
        number |= u128::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err("a number has more than 128 bits".into())
}
