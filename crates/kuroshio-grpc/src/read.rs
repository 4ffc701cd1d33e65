//! Conversions of reads.

use kuroshio_proto::{
    Consistency, Entry, InvalidRequest, Operation, RangeRead, RangeResult, ReadRequest, ReadResponse,
};

use crate::feed::parse_position;
use crate::value::{parse_key, parse_range};
use crate::{DatabaseOperation, convert_list, parse_list, require_field, v1};

impl v1::ReadRequest {
    /// Addresses `request` to `database`. The gateway chooses `paging`, so it is ignored.
    pub fn new(database: String, request: ReadRequest) -> Self {
        let consistency = match request.consistency {
            Consistency::Strong => v1::Consistency::Strong,
            Consistency::Eventual => v1::Consistency::Eventual,
        };
        Self {
            database,
            keys: request.keys.into_iter().map(|key| key.0).collect(),
            ranges: convert_list(request.ranges),
            ranks: convert_list(request.ranks),
            consistency: consistency.into(),
            min_sequence: request.min_sequence,
            incarnation: None,
        }
    }

    /// Returns the name of the database and the validated request.
    pub fn parse_request(self) -> Result<(String, ReadRequest), InvalidRequest> {
        let consistency = match require_field(self.consistency.try_into().ok(), "consistency")? {
            v1::Consistency::Strong => Consistency::Strong,
            v1::Consistency::Eventual => Consistency::Eventual,
        };
        let selection = v1::CommitRead { keys: self.keys, ranges: self.ranges, ranks: self.ranks };
        let read =
            ReadRequest { consistency, min_sequence: self.min_sequence, ..parse_selection(selection)? };
        read.validate_limits()?;
        Ok((self.database, read))
    }
}

/// Converts the fields that a read has both alone and in a commit.
fn parse_selection(selection: v1::CommitRead) -> Result<ReadRequest, InvalidRequest> {
    Ok(ReadRequest {
        keys: parse_list(selection.keys, "keys", parse_key)?,
        ranges: parse_list(selection.ranges, "ranges", |read| {
            let v1::RangeRead { range, limit, reverse, count_only } = read;
            Ok(RangeRead { range: parse_range(range)?, limit, reverse, count_only })
        })?,
        ranks: parse_list(selection.ranks, "ranks", TryInto::try_into)?,
        ..ReadRequest::default()
    })
}

impl From<ReadRequest> for v1::CommitRead {
    fn from(request: ReadRequest) -> Self {
        let v1::ReadRequest { keys, ranges, ranks, .. } = v1::ReadRequest::new(String::new(), request);
        Self { keys, ranges, ranks }
    }
}

impl TryFrom<v1::CommitRead> for ReadRequest {
    type Error = InvalidRequest;

    fn try_from(selection: v1::CommitRead) -> Result<Self, InvalidRequest> {
        let read =
            parse_selection(selection).map_err(|error| error.prepend_path("read").mark_inconclusive())?;
        read.validate_in_commit()?;
        Ok(read)
    }
}

impl TryFrom<v1::ReadRequest> for DatabaseOperation {
    type Error = InvalidRequest;

    fn try_from(request: v1::ReadRequest) -> Result<Self, InvalidRequest> {
        let incarnation = request.incarnation;
        let (database, read) = request.parse_request()?;
        Ok(Self { database, incarnation, operation: Operation::Read(read) })
    }
}

impl From<RangeRead> for v1::RangeRead {
    fn from(RangeRead { range, limit, reverse, count_only }: RangeRead) -> Self {
        Self { range: Some(range.into()), limit, reverse, count_only }
    }
}

impl From<ReadResponse> for v1::ReadResponse {
    fn from(response: ReadResponse) -> Self {
        let convert_entry = |entry: Option<Entry>| v1::KeyResult { entry: entry.map(Into::into) };
        Self {
            sequence: response.sequence,
            time_ms: response.time_ms,
            position: response.position.to_string(),
            entries: response.entries.into_iter().map(convert_entry).collect(),
            ranges: convert_list(response.ranges),
            ranks: convert_list(response.ranks),
        }
    }
}

impl TryFrom<v1::ReadResponse> for ReadResponse {
    type Error = InvalidRequest;

    fn try_from(response: v1::ReadResponse) -> Result<Self, InvalidRequest> {
        Ok(Self {
            sequence: response.sequence,
            time_ms: response.time_ms,
            position: parse_position("position", &response.position)?,
            entries: parse_list(response.entries, "entries", |result| {
                result.entry.map(Entry::try_from).transpose()
            })?,
            ranges: parse_list(response.ranges, "ranges", RangeResult::try_from)?,
            ranks: parse_list(response.ranks, "ranks", TryInto::try_into)?,
        })
    }
}

impl From<RangeResult> for v1::RangeResult {
    fn from(result: RangeResult) -> Self {
        Self {
            entries: convert_list(result.entries),
            count: result.count,
            remainder: result.remainder.map(Into::into),
            token: Some(result.token.into()),
        }
    }
}

impl TryFrom<v1::RangeResult> for RangeResult {
    type Error = InvalidRequest;

    fn try_from(result: v1::RangeResult) -> Result<Self, InvalidRequest> {
        Ok(Self {
            entries: parse_list(result.entries, "entries", Entry::try_from)?,
            count: result.count,
            remainder: result.remainder.map(Into::into),
            token: require_field(result.token, "token")?.try_into()?,
        })
    }
}
