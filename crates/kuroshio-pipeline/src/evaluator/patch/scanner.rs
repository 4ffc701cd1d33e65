//! Finds the members of the containers of canonical JSON text.
//!
//! A pointer splits one container in each level, and each split passes the text of all deeper levels. So a pass records the ends
//! of some nested containers, which later passes skip. A byte is thus scanned a few times, whatever its depth.

use std::marker::PhantomData;

use foldhash::HashMap;
use kuroshio_proto::measure_json_string;

use super::members::Members;

/// A pass records the containers of one in this many levels. Most documents have no such level.
const RECORDED_LEVEL_INTERVAL: usize = 4;
/// A shorter container is scanned sooner than it is recorded.
const MIN_RECORDED_BYTES: usize = 32;

/// It serves all texts of one patch.
#[derive(Default)]
pub(super) struct Scanner<'a> {
    /// The lengths of containers, by the address of their first byte.
    lengths: HashMap<usize, usize>,
    /// The addresses are unique while the texts are borrowed.
    texts: PhantomData<&'a str>,
    #[cfg(test)]
    pub step_count: usize,
}

impl<'a> Scanner<'a> {
    /// Splits the `content` of an array or object at its own commas.
    pub fn split_members<T>(&mut self, content: &'a str, build_member: impl Fn(&'a str) -> T) -> Members<T> {
        const TYPICAL_MEMBER_BYTES: usize = 20;
        let mut members = Members::with_capacity((content.len() / TYPICAL_MEMBER_BYTES).min(64));
        let (text, address) = (content.as_bytes(), content.as_ptr().addr());
        let (mut start, mut index, mut depth, mut recorded_starts) = (0, 0, 0_usize, Vec::new());
        while let Some(byte) = text.get(index) {
            #[cfg(test)]
            {
                self.step_count += 1;
            }
            let mut length = 1;
            match byte {
                b'"' => length = measure_json_string(&text[index..]),
                b'[' | b'{' => match self.lengths.get(&(address + index)) {
                    Some(&container_length) => length = container_length,
                    None => {
                        depth += 1;
                        if depth.is_multiple_of(RECORDED_LEVEL_INTERVAL) {
                            recorded_starts.push(index);
                        }
                    }
                },
                b']' | b'}' if depth > 0 => {
                    if let Some(first_index) =
                        recorded_starts.pop_if(|_| depth.is_multiple_of(RECORDED_LEVEL_INTERVAL))
                        && index - first_index >= MIN_RECORDED_BYTES
                    {
                        self.lengths.insert(address + first_index, index + 1 - first_index);
                    }
                    depth -= 1;
                }
                b',' if depth == 0 => {
                    members.push_member(build_member(&content[start..index]));
                    start = index + 1;
                }
                _ => {}
            }
            index += length;
        }
        if start < content.len() {
            members.push_member(build_member(&content[start..]));
        }
        members
    }
}

pub(super) fn measure_depth(text: &str) -> usize {
    let (text, mut index, mut depth, mut max_depth) = (text.as_bytes(), 0, 0_usize, 0);
    while let Some(byte) = text.get(index) {
        match byte {
            b'"' => index += measure_json_string(&text[index..]) - 1,
            b'[' | b'{' => (depth, max_depth) = (depth + 1, max_depth.max(depth + 1)),
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        index += 1;
    }
    max_depth
}
