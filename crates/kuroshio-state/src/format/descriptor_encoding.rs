//! The stored form of a descriptor: its version, its fixed fields, and then its optional fields.
//!
//! Version 8 stores each optional field that differs from its default as a tag and a value. A program refuses an unknown
//! tag. A descriptor without a field of cluster version 9 keeps the version 6 or 7, which `a86b05b0` reads. So a feature
//! that sets its field only from its own cluster version needs no other condition.

use kuroshio_proto::{Lineage, codec};
use kuroshio_storage::StorageError;

use super::Reader;
use super::descriptor::{Descriptor, Header};
use super::legacy_descriptor::read_legacy_descriptor;

/// The first byte of a descriptor, which covers all records of its database.
const TAGGED_VERSION: u8 = 8;
/// The version in which the remaining length tells which of the fields up to [`LAST_POSITIONAL_TAG`] follow.
const POSITIONAL_VERSION: u8 = 7;
/// The version without optional fields.
const ANONYMOUS_VERSION: u8 = 6;
const LAST_POSITIONAL_TAG: u8 = 6;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

macro_rules! define_optional_fields {
    ($($tag:literal => $part:ident.$field:ident,)*) => {
        impl Descriptor {
            fn needs_tags(&self) -> bool {
                $(($tag > LAST_POSITIONAL_TAG && !is_default(&self.$part.$field)))||*
            }

            fn append_tagged_fields(&self, output: &mut Vec<u8>) {
                $(if !is_default(&self.$part.$field) {
                    codec::encode_into::<(u8, _)>(&($tag, &self.$part.$field), output);
                })*
            }

            fn read_tagged_field(&mut self, reader: &mut Reader<'_>) -> Result<(), StorageError> {
                match reader.read_value::<u8>()? {
                    $($tag => self.$part.$field = reader.read_value()?,)*
                    tag => {
                        let message = format!("descriptor field tag is {tag}, expected one of {:?}", [$($tag),*]);
                        return Err(StorageError::UnsupportedFormat(message));
                    }
                }
                Ok(())
            }
        }
    };
}

// A new field has `#[serde(skip)]`, and takes the next tag. A released tag never changes its type.
define_optional_fields! {
    1 => header.lineage,
    2 => contents.export_history,
    3 => header.last_deletion,
    4 => contents.source_descriptor,
    5 => header.has_unconfirmed_route,
    6 => header.closure_time_ms,
    7 => contents.buffers,
}

impl Descriptor {
    pub fn encode_into(&self, output: &mut Vec<u8>) {
        if self.needs_tags() {
            codec::encode_into(&(TAGGED_VERSION, self), output);
            self.append_tagged_fields(output);
        } else {
            self.encode_positional_form(output);
        }
    }

    fn encode_positional_form(&self, output: &mut Vec<u8>) {
        let (lineage, export_history) = (&self.header.lineage, &self.contents.export_history);
        let Header { has_unconfirmed_route, closure_time_ms, .. } = self.header;
        let has_route_byte = has_unconfirmed_route || closure_time_ms.is_some();
        if *lineage == Lineage::default() && export_history.is_empty() && !has_route_byte {
            return codec::encode_into(&(ANONYMOUS_VERSION, self), output);
        }
        codec::encode_into(&(POSITIONAL_VERSION, self, lineage, export_history), output);
        let optional_fields = (&self.header.last_deletion, &self.contents.source_descriptor);
        if optional_fields != (&None, &None) || has_route_byte {
            codec::encode_into(&optional_fields, output);
        }
        if has_route_byte {
            codec::encode_into(&has_unconfirmed_route, output);
        }
        if let Some(time_ms) = closure_time_ms {
            codec::encode_into(&time_ms, output);
        }
    }

    pub fn decode_record(record: &[u8]) -> Result<Self, StorageError> {
        let mut reader = Reader(record);
        match reader.read_value::<u8>()? {
            TAGGED_VERSION => {
                let mut descriptor: Self = reader.read_value()?;
                while !reader.0.is_empty() {
                    descriptor.read_tagged_field(&mut reader)?;
                }
                Ok(descriptor)
            }
            POSITIONAL_VERSION => {
                let mut descriptor: Self = reader.read_value()?;
                (descriptor.header.lineage, descriptor.contents.export_history) = reader.read_value()?;
                if !reader.0.is_empty() {
                    (descriptor.header.last_deletion, descriptor.contents.source_descriptor) =
                        reader.read_value()?;
                }
                descriptor.header.has_unconfirmed_route = !reader.0.is_empty() && reader.read_value()?;
                if !reader.0.is_empty() {
                    descriptor.header.closure_time_ms = Some(reader.read_value()?);
                }
                Ok(descriptor)
            }
            ANONYMOUS_VERSION => reader.read_value(),
            version @ 1..ANONYMOUS_VERSION => read_legacy_descriptor(version, reader),
            version => Err(StorageError::UnsupportedFormat(format!(
                "descriptor format version is {version}, expected 1..={TAGGED_VERSION}"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{FeedPosition, LastDeletion};

    use super::*;

    /// Returns a descriptor with a lineage, and with the optional field `2 + n` for each set bit `n` of `mask`.
    fn build_descriptor(mask: u8) -> Descriptor {
        let mut descriptor = Descriptor { batch_count: 9, ..Descriptor::default() };
        let (Descriptor { header, contents, .. }, has_tag) =
            (&mut descriptor, |tag: u8| mask >> (tag - 2) & 1 == 1);
        header.lineage.commits.push(FeedPosition::default());
        if has_tag(2) {
            contents.export_history.record_batch(7, 8);
        }
        header.last_deletion = has_tag(3).then_some(LastDeletion { revision: 3, time_ms: 4 });
        contents.source_descriptor = has_tag(4).then(|| [5, 6].into());
        header.has_unconfirmed_route = has_tag(5);
        header.closure_time_ms = has_tag(6).then_some(0);
        contents.buffers = has_tag(7).then(Box::default);
        descriptor
    }

    fn encode_descriptor(descriptor: &Descriptor) -> Vec<u8> {
        let mut record = Vec::new();
        descriptor.encode_into(&mut record);
        record
    }

    #[test]
    fn every_set_of_optional_fields_decodes_and_only_new_ones_raise_the_version() {
        for descriptor in (0..64).map(build_descriptor) {
            let record = encode_descriptor(&descriptor);
            assert_eq!(record[0], if descriptor.contents.buffers.is_some() { 8 } else { 7 });
            assert_eq!(Descriptor::decode_record(&record), Ok(descriptor));
        }
    }

    #[test]
    fn unknown_tag_and_truncated_field_are_unsupported() {
        let record = encode_descriptor(&build_descriptor(63));
        let Err(StorageError::UnsupportedFormat(message)) =
            Descriptor::decode_record(&[&record[..], &[200, 0]].concat())
        else {
            panic!("the tag 200 is accepted")
        };
        assert!(message.starts_with("descriptor field tag is 200"), "{message}");
        assert!(matches!(
            Descriptor::decode_record(&record[..record.len() - 1]),
            Err(StorageError::UnsupportedFormat(_))
        ));
    }
}
