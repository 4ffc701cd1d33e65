//! A deletion waits for the backups that have a lease on its database.

use kuroshio_proto::transfer::Partition;
use kuroshio_proto::*;

use super::full_disk::NO_REQUEST_BYTES;
use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_set, get_unknown_reason, start_host};
use crate::PipelineConfig;

const NAME: &str = "game";

impl Host {
    fn execute_head_request(&mut self, operation: Operation) -> Response {
        let token = self.send_request(DatabaseId::TOKEN_FENCES, operation);
        self.run_until_idle();
        self.replies[&token].clone().unwrap()
    }

    /// Returns the listed sequence number, and whether a deletion waits for the backup.
    fn follow_head(&mut self, backup_id: u64, number: u64, stored_number: u64) -> (u64, bool) {
        let pass = BackupPass { backup_id, number, stored_number, partition: None };
        let response = self.execute_head_request(Operation::FollowHeads { databases: vec![DATABASE], pass });
        let Response::FollowedHeads { heads, closed_databases } = response else { panic!("{response:?}") };
        (heads[0].unwrap().position.sequence, closed_databases == [DATABASE])
    }

    fn close_revision(&mut self, revision: u64) -> bool {
        let operation = Operation::Close { database: DATABASE, name: NAME.into(), revision };
        self.execute_head_request(operation) == Response::Closure { is_stored: true }
    }

    fn try_commit(&mut self, mutation: Mutation) -> Option<UnknownReason> {
        let token = self.send_mutations(DATABASE, vec![mutation]);
        self.run_until_idle();
        get_unknown_reason(&self.replies[&token])
    }
}

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

#[test]
fn strong_read_of_an_expired_key_keeps_the_head_of_a_closed_database() {
    let mut host = start_default_host();
    let build_read = |key| Operation::Read(ReadRequest { keys: vec![key], ..ReadRequest::default() });
    host.follow_head(1, 10, 0);
    assert_eq!(host.try_commit(build_set(key!["lock"], 1, Some(Expiry::AfterMs(100)))), None);
    assert!(!host.close_revision(1));
    host.advance_time(2000);
    let result = host.execute_operation(build_read(key!["lock"]));
    assert_eq!(host.follow_head(1, 20, 10), (1, true));
    assert_eq!(get_unknown_reason(&result), Some(UnknownReason::Unavailable));
    host.execute_operation(build_read(key!["other"])).unwrap();
    // The deletion has not arrived.
    host.advance_time(3000);
    let result = host.execute_operation(build_read(key!["lock"]));
    assert!(matches!(&result, Ok(Response::Read(read)) if read.entries == [None]), "{result:?}");
    assert_eq!(host.budget.get_in_flight_bytes(), 0);
}

#[test]
fn closed_database_keeps_its_head_until_every_backup_has_stored_it() {
    let mut host = start_default_host();
    assert!(host.close_revision(1));
    for backup_id in [1, 2] {
        host.follow_head(backup_id, 10, 0);
    }
    assert_eq!(host.try_commit(build_set(key!["lock"], 1, Some(Expiry::AfterMs(100)))), None);
    assert!(!host.close_revision(1));
    assert_eq!(host.try_commit(build_add()), Some(UnknownReason::Unavailable));
    host.advance_time(2000);
    host.run_until_idle();
    for backup_id in [1, 2] {
        assert!(!host.close_revision(1));
        // A repeated listing may have returned an earlier head for the pass 20.
        assert_eq!(host.follow_head(backup_id, 20, 10), (1, true));
        assert_eq!(host.follow_head(backup_id, 30, 20), (1, true));
        assert_eq!(host.follow_head(backup_id, 40, 30), (1, false));
    }
    assert!(host.close_revision(1));
    assert_eq!(host.try_commit(build_add()), Some(UnknownReason::Unavailable));
    // The deletion has not arrived.
    host.advance_time(5000);
    assert_eq!(host.try_commit(build_add()), None);
    assert!(!host.close_revision(1));
    host.advance_time(5000);
    assert!(host.close_revision(1));
    assert_eq!(host.try_commit(build_add()), None);
}

#[test]
fn closure_does_not_reach_the_next_database_of_the_name() {
    let mut host = start_default_host();
    host.follow_head(1, 10, 0);
    assert!(!host.close_revision(1));
    host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
    let (revision, settings) = (REVISIONS_PER_INCARNATION + 1, DatabaseSettings::default());
    host.execute_operation(Operation::Configure { revision, settings }).unwrap();
    host.follow_head(1, 20, 10);
    assert!(host.close_revision(1));
    assert_eq!(host.try_commit(build_add()), None);
}

#[test]
fn unlisted_database_waits_only_for_a_backup_of_its_partition() {
    for number in [1, 2] {
        let (mut host, partition) = (start_default_host(), Partition { number, count: 2 });
        let pass = BackupPass { backup_id: 1, number: 10, stored_number: 0, partition: Some(partition) };
        host.execute_head_request(Operation::FollowHeads { databases: Vec::new(), pass });
        assert_eq!(host.close_revision(1), !partition.contains_name(NAME));
    }
}

#[test]
fn deletion_waits_for_a_backup_after_a_change_of_the_leader() {
    let mut host = start_default_host();
    host.follow_head(1, 10, 0);
    assert_eq!(host.try_commit(build_add()), None);
    host.change_epoch(0);
    host.run_until_idle();
    assert!(!host.close_revision(1), "the new leader has no lease");
    host.advance_time(4000);
    assert_eq!(host.follow_head(1, 20, 10), (1, true));
    host.advance_time(1000);
    assert!(!host.close_revision(1));
    assert_eq!(host.follow_head(1, 30, 20), (1, true));
    assert_eq!(host.follow_head(1, 40, 30), (1, false));
    assert!(host.close_revision(1));
}

/// Returns a host that exports the database, whose head a backup has stored.
fn start_exporting_host(config: PipelineConfig) -> Host {
    let mut host = start_host(config, DatabaseSettings::default());
    assert_eq!(host.try_commit(build_add()), None);
    host.execute_operation(build_move_step(MoveStep::BeginExport { target: ShardId(99) })).unwrap();
    host.advance_time(5000);
    for number in [10, 20, 30] {
        host.follow_head(1, number, number - 10);
    }
    host
}

fn build_move_step(step: MoveStep) -> Operation {
    Operation::Move { generation: 1, step }
}

fn is_sealed(reply: &Result<Response, RequestError>) -> bool {
    matches!(reply, Ok(Response::Move(status)) if matches!(status.residence, Residence::Sealed { .. }))
}

#[test]
fn closed_database_is_sealed_only_after_its_deletion_or_the_end_of_the_closure() {
    for is_deleted in [false, true] {
        let mut host = start_exporting_host(PipelineConfig::default());
        assert!(host.close_revision(1));
        let reply = host.execute_operation(build_move_step(MoveStep::Seal));
        assert_eq!(get_unknown_reason(&reply), Some(UnknownReason::Unavailable));
        assert_eq!(host.follow_head(1, 40, 30), (1, false));
        if is_deleted {
            host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
        } else {
            host.advance_time(5000);
        }
        assert!(is_sealed(&host.execute_operation(build_move_step(MoveStep::Seal))));
    }
}

#[test]
fn seal_that_is_queued_before_a_closure_is_refused() {
    let mut host = start_exporting_host(PipelineConfig { speculation: false, ..PipelineConfig::default() });
    // The uncommitted batch of this revision keeps the seal in the sequencer's queue.
    host.send_request(DATABASE, Operation::Configure { revision: 2, settings: DatabaseSettings::default() });
    host.run_evaluation();
    let seal_token = host.send_request(DATABASE, build_move_step(MoveStep::Seal));
    let closure = Operation::Close { database: DATABASE, name: NAME.into(), revision: 2 };
    let closure_token = host.send_request(DatabaseId::TOKEN_FENCES, closure);
    host.run_evaluation();
    while host.confirm_barrier().is_some() {
        host.run_evaluation();
    }
    host.run_until_idle();
    assert_eq!(host.replies[&closure_token], Ok(Response::Closure { is_stored: true }));
    assert!(!is_sealed(&host.execute_operation(build_move_step(MoveStep::Describe))));
    assert_eq!(get_unknown_reason(&host.replies[&seal_token]), Some(UnknownReason::Unavailable));
}

#[test]
fn confirmed_closure_outlasts_a_change_of_the_leader() {
    let mut host = start_default_host();
    for number in [10, 20, 30] {
        host.follow_head(1, number, number - 10);
    }
    assert!(host.close_revision(1));
    host.change_epoch(0);
    host.run_until_idle();
    assert!(host.try_commit(build_add()).is_some(), "the new leader has accepted a commit");
}

/// Returns a host with one commit, which a backup has stored.
fn start_followed_host() -> Host {
    let mut host = start_default_host();
    assert_eq!(host.try_commit(build_add()), None);
    for number in [10, 20, 30] {
        host.follow_head(1, number, number - 10);
    }
    host
}

/// Sends a `Close`, and runs the host until its batch is proposed. Returns the token of the reply.
fn propose_closure(host: &mut Host) -> u64 {
    let closure = Operation::Close { database: DATABASE, name: NAME.into(), revision: 1 };
    let token = host.send_request(DatabaseId::TOKEN_FENCES, closure);
    host.run_evaluation();
    while host.confirm_barrier().is_some() {
        host.run_evaluation();
    }
    assert_eq!((host.proposed.len(), host.replies.get(&token)), (1, None));
    token
}

#[test]
fn new_leader_closes_only_the_stored_database_and_only_for_5_s() {
    let (mut host, other_database) = (start_followed_host(), DatabaseId(DATABASE.0 + 1));
    let creation = Operation::Configure { revision: 1, settings: DatabaseSettings::default() };
    host.send_request(other_database, creation);
    assert!(host.close_revision(1));
    host.change_epoch(0);
    host.advance_time(4999);
    let token = host.send_mutations(other_database, vec![build_add()]);
    assert_eq!(host.try_commit(build_add()), Some(UnknownReason::Unavailable));
    assert!(host.replies[&token].is_ok());
    assert_eq!(host.follow_head(1, 40, 30).0, 1);
    host.advance_time(1);
    assert_eq!(host.try_commit(build_add()), None);
}

#[test]
fn stored_closure_ends_with_a_commit_a_deletion_or_its_maximum_age() {
    let end_closures: [fn(&mut Host); 3] = [
        |host| {
            host.advance_time(5000);
            assert_eq!(host.try_commit(build_add()), None);
        },
        |host| {
            host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
            let (revision, settings) = (REVISIONS_PER_INCARNATION + 1, DatabaseSettings::default());
            host.execute_operation(Operation::Configure { revision, settings }).unwrap();
        },
        |host| host.advance_time(60_000),
    ];
    for end_closure in end_closures {
        let mut host = start_followed_host();
        assert!(host.close_revision(1));
        end_closure(&mut host);
        host.change_epoch(0);
        assert_eq!(host.try_commit(build_add()), None);
    }
}

#[test]
fn closure_with_a_slow_batch_is_confirmed_only_without_a_later_commit() {
    for has_commit in [false, true] {
        let mut host = start_followed_host();
        let token = propose_closure(&mut host);
        host.advance_time(5000);
        if has_commit {
            host.send_mutations(DATABASE, vec![build_add()]);
        }
        host.run_until_idle();
        assert_eq!(host.replies[&token], Ok(Response::Closure { is_stored: !has_commit }));
        assert_eq!(host.try_commit(build_add()).is_none(), has_commit);
    }
}

#[test]
fn closure_that_overlaps_a_deletion_does_not_reach_the_next_database() {
    let mut host = start_followed_host();
    propose_closure(&mut host);
    host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
    let (revision, settings) = (REVISIONS_PER_INCARNATION + 1, DatabaseSettings::default());
    host.execute_operation(Operation::Configure { revision, settings }).unwrap();
    assert_eq!(host.try_commit(build_add()), None);
}

#[test]
fn followed_database_is_closed_and_deleted_on_a_full_disk() {
    for is_follower in [false, true] {
        let mut host = start_followed_host();
        host.set_free_disk_bytes(NO_REQUEST_BYTES, is_follower);
        assert!(host.close_revision(1));
        let reply = host.execute_operation(Operation::Delete { revision: 2 });
        assert!(matches!(&reply, Ok(Response::Database(status)) if status.is_deleted), "{reply:?}");
    }
}

#[test]
fn new_leader_refuses_the_seal_of_a_closed_database() {
    let mut host = start_exporting_host(PipelineConfig::default());
    assert!(host.close_revision(1));
    host.change_epoch(0);
    let reply = host.execute_operation(build_move_step(MoveStep::Seal));
    assert_eq!(get_unknown_reason(&reply), Some(UnknownReason::Unavailable));
}
