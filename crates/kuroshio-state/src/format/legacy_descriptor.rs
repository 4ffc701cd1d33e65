//! Decodes the descriptors of versions 1 to 5, which stores and log entries of earlier releases hold.
//!
//! Each version appends fields to the preceding one. A field that a version lacks keeps its default value.

use kuroshio_storage::StorageError;

use super::Reader;
use super::descriptor::Descriptor;
use super::row_bounds::RowBounds;
use super::stamped_key::PresetSequences;

/// Decodes the bytes after the version byte.
pub(super) fn read_legacy_descriptor(
    version: u8,
    mut reader: Reader<'_>,
) -> Result<Descriptor, StorageError> {
    let mut descriptor = Descriptor { batch_count: reader.read_value()?, ..Descriptor::default() };
    let Descriptor { header, contents, .. } = &mut descriptor;
    (header.generation, header.move_generation, header.residence, header.state) = reader.read_value()?;
    (header.revision, header.settings, header.sequence, header.time_ms) = reader.read_value()?;
    (header.horizon_ms, header.id_time_limit_ms) = reader.read_value()?;
    (contents.size_bytes, contents.feed_bytes, contents.feed_trimmed_sequence) = reader.read_value()?;
    (contents.oldest_feed_time_ms, contents.request_floor_ms) = reader.read_value()?;
    (contents.oldest_request_time_ms, contents.earliest_deadline_ms) = reader.read_value()?;
    (contents.expiry_delay_ms, contents.move_log_bytes, contents.excess_growth_bytes) =
        reader.read_value()?;
    if version >= 2 {
        contents.timed_records = reader.read_value()?;
    } else {
        contents.timed_records.uncounted_sequence = header.sequence;
    }
    if version >= 3 {
        (contents.preset_sequences, contents.feed_early_trim_time_ms) = reader.read_value()?;
    } else {
        contents.preset_sequences = PresetSequences::UNKNOWN;
    }
    if version >= 4 {
        contents.feed_trimmed_history_id.time_ms = reader.read_value::<Option<u64>>()?.unwrap_or(0);
    }
    if version >= 5 {
        header.loss_count = reader.read_value()?;
    }
    contents.row_bounds = RowBounds::LEGACY;
    Ok(descriptor)
}

/// Encodes the fields of version 1, for the tests of its migration.
pub fn encode_version_1(Descriptor { batch_count, header, contents }: &Descriptor) -> Vec<u8> {
    kuroshio_proto::codec::encode(&(
        (1u8, batch_count),
        (header.generation, header.move_generation, &header.residence, header.state),
        (header.revision, &header.settings, header.sequence, header.time_ms),
        (header.horizon_ms, header.id_time_limit_ms),
        (contents.size_bytes, contents.feed_bytes, contents.feed_trimmed_sequence),
        (contents.oldest_feed_time_ms, contents.request_floor_ms),
        (contents.oldest_request_time_ms, contents.earliest_deadline_ms),
        (contents.expiry_delay_ms, contents.move_log_bytes, contents.excess_growth_bytes),
    ))
    .to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes that each of the versions 1 to 5 appends. They also pin the layouts of the nested types.
    const APPENDED_BYTES: [&[u8]; 5] = [
        &[
            1, 2, 3, 0, 1, 4, 5, 1, 6, 7, 8, 9, 10, 1, 11, 12, 13, 14, 15, 16, 17, 18, 1, 19, 20, 1, 21, 1,
            22, 23, 24, 25,
        ],
        &[26, 27, 28, 0],
        &[0, 1, 29],
        &[1, 30],
        &[31],
    ];

    #[test]
    fn every_legacy_version_decodes() {
        for version in 1..=5 {
            let record = [&[version], &*APPENDED_BYTES[..version.into()].concat()].concat();
            let descriptor = Descriptor::decode_record(&record).unwrap();
            let Descriptor { header, contents, .. } = &descriptor;
            assert_eq!(encode_version_1(&descriptor)[1..], *APPENDED_BYTES[0]);
            assert_eq!((header.settings.load_id, header.sequence), (Some(11), 12));
            assert_eq!((contents.size_bytes, contents.excess_growth_bytes), (16, 25));
            assert_eq!(contents.timed_records.uncounted_sequence, if version >= 2 { 28 } else { 12 });
            assert_eq!(contents.preset_sequences == PresetSequences::UNKNOWN, version < 3);
            assert_eq!(contents.feed_early_trim_time_ms, (version >= 3).then_some(29));
            assert_eq!(contents.feed_trimmed_history_id.time_ms, if version >= 4 { 30 } else { 0 });
            assert_eq!(header.loss_count, if version >= 5 { 31 } else { 0 });
            assert!(Descriptor::decode_record(&record[..record.len() - 1]).is_err());

            let mut current_record = Vec::new();
            descriptor.encode_into(&mut current_record);
            assert_eq!(Descriptor::decode_record(&current_record).unwrap(), descriptor);
        }
    }
}
