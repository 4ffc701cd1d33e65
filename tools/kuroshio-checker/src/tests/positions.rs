//! The feed must accept the positions of its history, and refuse all others.

use kuroshio_proto::*;

use super::server::*;
use crate::ViolationKind::WrongFeed;
use crate::{Call, check_history};

#[test]
fn accepted_foreign_position_and_refused_own_position_are_reported() {
    for (sequence_offset, time_offset_ms, is_accepted, expected) in [
        (0, 0, true, None),
        (0, 0, false, Some(WrongFeed)),
        (0, 1, true, Some(WrongFeed)),
        (0, 1, false, None),
        (1, 0, true, Some(WrongFeed)),
        (1, 0, false, None),
    ] {
        let mut server = SerialServer::new();
        server.commit_bundle("first", vec![], vec![]);
        let mut position = server.database.get_position(1);
        position.sequence += sequence_offset;
        position.history_id.time_ms += time_offset_ms;
        let refusal =
            Unknown { oldest_sequence: Some(1), ..Unknown::new(UnknownReason::FeedTrimmed, "injected") };
        let page = Response::Changes(ChangesResponse::new(position, Vec::new()));
        server.history.record_call(Call {
            operation: Operation::Changes(ChangesRequest::default().with_position(position)),
            start_us: server.now_us + 600,
            end_us: server.now_us + 700,
            result: if is_accepted { Ok(page) } else { Err(refusal.into()) },
        });
        let violation = check_history(&server.close_history(true)).err();
        assert_eq!(
            violation.map(|violation| violation.kind),
            expected,
            "{position}, is_accepted {is_accepted}"
        );
    }
}
