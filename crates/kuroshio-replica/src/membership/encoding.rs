//! The form of a membership on disk and on the wire. Only a joint one has `previous_voters`, which a bit of the version
//! announces, so records without that field stay valid.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Membership;

const JOINT_FLAG: u64 = 1 << 63;

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = (&self.voters, &self.learners, &self.target, self.revision);
        match self.is_joint() {
            true => (self.version | JOINT_FLAG, fields, &self.previous_voters).serialize(serializer),
            false => (self.version, fields).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, MembershipVisitor)
    }
}

struct MembershipVisitor;

impl<'de> Visitor<'de> for MembershipVisitor {
    type Value = Membership;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a membership")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Membership, A::Error> {
        let build_error = |element_count| A::Error::invalid_length(element_count, &self);
        let version: u64 = elements.next_element()?.ok_or_else(|| build_error(0))?;
        let (voters, learners, target, revision) = elements.next_element()?.ok_or_else(|| build_error(1))?;
        let previous_voters = match version & JOINT_FLAG {
            0 => Vec::new(),
            _ => elements.next_element()?.ok_or_else(|| build_error(2))?,
        };
        Ok(Membership { version: version & !JOINT_FLAG, voters, learners, target, revision, previous_voters })
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{NodeId, codec};

    use super::*;
    use crate::membership::Address;

    #[test]
    fn membership_without_previous_voters_keeps_its_stored_form() {
        let membership = Membership::from_founders(vec![NodeId(4), NodeId(6)]);
        let stored_bytes = [1, 2, 4, 5, 6, 7, 0, 2, 4, 6, 0];
        assert_eq!(codec::encode(&membership)[..], stored_bytes);
        assert_eq!(codec::decode::<Membership>(&stored_bytes).unwrap(), membership);
    }

    #[test]
    fn joint_membership_decodes_only_with_its_previous_voters() {
        let mut membership = Membership::from_founders((0..4).map(NodeId).collect());
        membership.previous_voters = membership.voters[..3].to_vec();
        let bytes = codec::encode(&membership);
        assert_eq!(codec::decode::<Membership>(&bytes).unwrap(), membership);
        codec::decode::<(u64, Vec<Address>, Vec<Address>, Vec<NodeId>, u64)>(&bytes).unwrap_err();
    }
}
