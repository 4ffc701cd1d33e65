//! A deletion waits for the backups that have a lease on its database.

use kuroshio_proto::transfer::Partition;
use kuroshio_proto::*;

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
    assert_eq!(host.replies[&closure_token], Ok(Response::Closure { is_stored: true }));
    host.run_until_idle();
    assert!(!is_sealed(&host.execute_operation(build_move_step(MoveStep::Describe))));
    assert_eq!(get_unknown_reason(&host.replies[&seal_token]), Some(UnknownReason::Unavailable));
}

/// An open bug: see `journal/bugs/open/leader-change-ends-deletion-closure.md`.
#[test]
#[should_panic(expected = "the new leader has accepted a commit")]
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
