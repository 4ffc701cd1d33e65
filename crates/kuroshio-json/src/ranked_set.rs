//! The queries of ranked sets, and their results.

use kuroshio_proto::{
    InvalidRequest, KeyPart, Member, RankRead, RankResult, RankSelector, ScoreMode, Standing,
};

use crate::{Element, FromJson, ObjectWriter, ToJson, write_array, write_object};

impl FromJson for Member {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        KeyPart::from_json(element).map(Self::new)
    }
}

impl ToJson for Member {
    fn write_json(&self, output: &mut Vec<u8>) {
        self.decode_part().ok().write_json(output);
    }
}

impl FromJson for ScoreMode {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        match &*element.parse_string()? {
            "set" => Ok(Self::Set),
            "max" => Ok(Self::Max),
            "min" => Ok(Self::Min),
            "add" => Ok(Self::Add),
            _ => Err(element.describe_mismatch("set, max, min or add")),
        }
    }
}

impl FromJson for RankRead {
    fn from_json(element: Element) -> Result<Self, InvalidRequest> {
        let object = element.parse_object(&["prefix", "member", "around", "start_rank", "limit"])?;
        let selector = if let Some(member) = object.parse_optional("member")? {
            object.check_field_names(&["prefix", "member", "around"])?;
            RankSelector::Member { member, around: object.parse_optional("around")? }
        } else if let Some(start_rank) = object.parse_optional("start_rank")? {
            object.check_field_names(&["prefix", "start_rank", "limit"])?;
            RankSelector::Ranks { start_rank, limit: object.parse_required("limit")? }
        } else {
            return Err(object.describe_error("needs either `member`, or `start_rank` and `limit`"));
        };
        Ok(Self { prefix: object.parse_required("prefix")?, selector })
    }
}

impl ToJson for RankResult {
    fn write_json(&self, output: &mut Vec<u8>) {
        if *self == Self::default() {
            return output.extend_from_slice(b"null");
        }
        write_object(output, |object| {
            self.standing.iter().for_each(|standing| write_standing(standing, object));
            if let Some(members) = &self.members {
                write_array(object.begin_field("members"), members, |(member, standing), output| {
                    write_object(output, |object| {
                        object.add_field("member", member);
                        write_standing(standing, object);
                    });
                });
            }
        });
    }
}

fn write_standing(Standing { score, rank }: &Standing, object: &mut ObjectWriter) {
    object.add_field("score", score);
    object.add_field("rank", rank);
}
