//! Compares a read with the model's state at the sequence number that the read names.

use kuroshio_proto::{Entry, KeyRange, RangeRead, RangeResult, ReadRequest, ReadResponse};

use crate::model::Model;

/// Returns a description of the first difference. Registers the read's range tokens with `model`.
pub(crate) fn compare_read(
    model: &mut Model,
    request: &ReadRequest,
    response: &ReadResponse,
) -> Result<(), String> {
    let expected_entries: Vec<_> = request.keys.iter().map(|key| model.get_entry(key)).collect();
    if !response.entries.iter().map(Option::as_ref).eq(expected_entries.iter().copied()) {
        return Err(format!("entries is {:?}, expected {expected_entries:?}", response.entries));
    }
    let expected_ranks: Vec<_> = request.ranks.iter().map(|read| model.read_ranks(read)).collect();
    if response.ranks != expected_ranks {
        return Err(format!("ranks is {:?}, expected {expected_ranks:?}", response.ranks));
    }
    if response.ranges.len() != request.ranges.len() {
        return Err(format!(
            "ranges has {} elements, expected {}",
            response.ranges.len(),
            request.ranges.len()
        ));
    }
    for (index, (read, result)) in request.ranges.iter().zip(&response.ranges).enumerate() {
        compare_range(model, read, result)
            .map_err(|cause| format!("ranges[{index}] is {result:?}: {cause}"))?;
        if !model.register_token(&result.token, model.compute_content_hash(&result.token.range)) {
            return Err(format!("{:?} was also returned for different keys or versionstamps", result.token));
        }
    }
    Ok(())
}

fn compare_range(model: &Model, read: &RangeRead, result: &RangeResult) -> Result<(), String> {
    let list_in_order = |range: &KeyRange| {
        let mut entries = model.list_entries(range);
        if read.reverse {
            entries.reverse();
        }
        entries
    };
    let live_entries = list_in_order(&read.range);
    let (page, unread_entries) = live_entries.split_at(live_entries.len().min(read.limit as usize));
    let expected_entries: &[&Entry] = if read.count_only { &[] } else { page };
    if result.count as usize != page.len() || !result.entries.iter().eq(expected_entries.iter().copied()) {
        return Err(format!("expected count {} and entries {expected_entries:?}", page.len()));
    }
    if result.remainder.as_ref().map(list_in_order).as_deref()
        != Some(unread_entries).filter(|rest| !rest.is_empty())
    {
        return Err(format!("expected a remainder exactly for the unread entries {unread_entries:?}"));
    }
    if list_in_order(&result.token.range) != page {
        return Err("the token's range does not hold exactly the entries that were read".into());
    }
    // A gap between the token and the remainder would hide a key that is inserted there later.
    let covered = &result.token.range;
    let is_partition = match &result.remainder {
        None => *covered == read.range || (read.range.is_empty() && covered.is_empty()),
        Some(remainder) => {
            let (low, high) = if read.reverse { (remainder, covered) } else { (covered, remainder) };
            low.start == read.range.start && low.end == high.start && high.end == read.range.end
        }
    };
    if !is_partition {
        return Err("the token's range and the remainder do not partition the requested range".into());
    }
    Ok(())
}
