//! The memory that escapes add to the JSON form of a result: up to five bytes for each byte of a string.

use kuroshio_json::{MAX_ESCAPE_BYTES, count_escape_bytes, get_escaped_text};
use kuroshio_proto::{Entry, InvalidRequest, ReadResponse, Unknown};

use super::{MAX_INLINE_RESULT_BYTES, Reservation};

/// The escapes of one read. A short escape fits for every byte of the largest result.
const MAX_READ_ESCAPE_BYTES: usize = 64 << 20;

/// Grows `reservation`, which covers `response`, before a large JSON form is written. The type codes of key parts count
/// as escapes, which approximates their long forms.
pub fn reserve_escapes(response: &ReadResponse, reservation: &mut Reservation) -> Result<(), Unknown> {
    let result_bytes = reservation.get_size_bytes();
    if result_bytes <= MAX_INLINE_RESULT_BYTES {
        return Ok(());
    }
    let measure_entry =
        |entry: &Entry| count_escape_bytes(&entry.key) + count_escape_bytes(get_escaped_text(&entry.value));
    let range_entries = response.ranges.iter().flat_map(|range| &range.entries);
    let escape_bytes: usize = response.entries.iter().flatten().chain(range_entries).map(measure_entry).sum();
    if escape_bytes > result_bytes { reservation.resize_to(result_bytes + escape_bytes) } else { Ok(()) }
}

/// Refuses a `response` whose JSON form could exceed the memory of a node. Only its keys count, because ranges are paged.
pub fn check_escape_bytes(response: &ReadResponse) -> Result<(), InvalidRequest> {
    let texts = response.entries.iter().flatten().map(|entry| get_escaped_text(&entry.value));
    if texts.clone().map(|text| MAX_ESCAPE_BYTES * text.len()).sum::<usize>() > MAX_READ_ESCAPE_BYTES
        && let escape_bytes = texts.map(count_escape_bytes).sum::<usize>()
        && escape_bytes > MAX_READ_ESCAPE_BYTES
    {
        return Err(InvalidRequest::new_too_large(format!(
            "JSON escapes add {escape_bytes} bytes to the result, expected at most {MAX_READ_ESCAPE_BYTES}; read fewer keys"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kuroshio_admission::ByteBudget;
    use kuroshio_proto::{Key, KeyRange, RangeResult, RangeToken, Value, Versionstamp, key};

    use super::*;

    #[test]
    fn escapes_of_a_range_are_reserved_before_it_is_formatted() {
        let entry = Entry {
            // Each byte is the bigint 0.
            key: Key(vec![0x14; 1000].into()),
            value: Value::String(vec![1; 1000].into()),
            versionstamp: Versionstamp::from_bytes(&[0; 10]).unwrap(),
            expires_at_ms: None,
        };
        let token = RangeToken { range: KeyRange::from_prefix(&key![]), digest: [0; 16] };
        let ranges = vec![RangeResult { entries: vec![entry; 500], count: 500, remainder: None, token }];
        let response = ReadResponse {
            sequence: 1,
            time_ms: 1,
            position: 1.into(),
            entries: Vec::new(),
            ranges,
            ranks: Vec::new(),
        };
        let budget = ByteBudget::new("tests", 15_000_000);
        let mut reservations = [(); 3].map(|()| budget.create_reservation(None));
        let results = reservations.each_mut().map(|reservation| {
            reservation.force_bytes(1_000_000);
            reserve_escapes(&response, reservation).is_ok()
        });
        assert_eq!((results, budget.get_reserved_bytes()), ([true, true, false], 13_000_000));
    }
}
