//! Maps the program's code and constants with huge pages.
//!
//! A tick runs most of its functions only once or twice, so TLB misses are a measurable part of its cost. The pages stay in
//! the page cache, where the nodes of one machine share them. `journal/measurements/request-path.md` has the gain.

use std::ops::Range;

/// Linux 6.1 or later. The `libc` crate defines it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Returns the read-only ranges, in the text of `/proc/self/maps`, of the file that is mapped at `code_address`.
fn find_read_only_ranges(maps: &str, code_address: usize) -> Vec<Range<usize>> {
    let mappings = maps.lines().filter_map(|line| {
        let [range, permissions, _, device, inode, ..] = line.split(' ').collect::<Vec<_>>()[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        permissions.starts_with("r-").then_some((range, (device, inode)))
    });
    let program = mappings.clone().find(|(range, _)| range.contains(&code_address)).map(|(_, file)| file);
    mappings.filter(|(_, file)| Some(*file) == program).map(|(range, _)| range).collect()
}

/// Blocks while the kernel reads and collapses the pages. Without support for that, the program keeps its small pages.
pub fn map_program_with_huge_pages() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for range in find_read_only_ranges(&maps, map_program_with_huge_pages as *const () as usize) {
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: neither advice changes the content of the memory.
            if unsafe { libc::madvise(range.start as *mut _, range.len(), advice) } != 0 {
                let error = std::io::Error::last_os_error();
                tracing::debug!("madvise with advice {advice} failed for the range {range:x?}: {error}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_the_read_only_mappings_of_the_program() {
        let maps = "\
            1000-2000 r--p 00000000 fe:00 71     /opt/my tools/kuroshio\n\
            3000-9000 r-xp 00001000 fe:00 71     /opt/my tools/kuroshio\n\
            a000-b000 rw-p 00007000 fe:00 71     /opt/my tools/kuroshio\n\
            c000-d000 r--p 00000000 00:00 0 \n\
            e000-f000 r-xp 00000000 fe:00 72     /usr/lib/libc.so.6\n";
        assert_eq!(find_read_only_ranges(maps, 0x4321), [0x1000..0x2000, 0x3000..0x9000]);
        assert!(find_read_only_ranges(maps, 0x2000).is_empty());
    }
}
