//! The work that leaves the serial section, and the memory that slices of requests retain.

use bytes::Bytes;
use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, build_add, build_pop, start_host};
use crate::PipelineConfig;

const BATCH_BUNDLE_COUNT: usize = 100;

fn build_set(key: Key, value_bytes: usize) -> Mutation {
    Mutation::Set { key, value: Value::Bytes(vec![7; value_bytes].into()), expiry: None }
}

/// Resolves three batches of one database, whose keys are cached, and runs no job.
fn resolve_three_batches(config: PipelineConfig) -> Host {
    let mut host = start_host(config, DatabaseSettings::default());
    let build_mutations = |value_bytes| vec![build_set(key!["value"], value_bytes), build_add()];
    host.execute_mutations(build_mutations(0)).unwrap();
    for batch_index in 0..3 {
        for index in 0..BATCH_BUNDLE_COUNT {
            host.send_mutations(DATABASE, build_mutations(batch_index * BATCH_BUNDLE_COUNT + index));
        }
        host.advance_pipeline();
    }
    host
}

#[test]
fn batches_of_one_database_are_encoded_concurrently_and_proposed_in_order() {
    let serial_host =
        resolve_three_batches(PipelineConfig { parallel_bundle_count: usize::MAX, ..Default::default() });
    assert_eq!((serial_host.jobs.len(), serial_host.proposed.len()), (0, 3));

    let mut host = resolve_three_batches(PipelineConfig::default());
    assert_eq!((host.jobs.len(), host.proposed.len()), (3, 0));
    for expected_entry_count in [0, 0, 3] {
        let result = host.jobs.pop().unwrap().perform_work();
        host.pipeline.handle_job_result(host.now, result).unwrap();
        host.advance_pipeline();
        assert_eq!(host.proposed.len(), expected_entry_count);
    }
    assert_eq!(host.proposed, serial_host.proposed);
    host.run_until_idle();
    assert_eq!(host.replies.values().filter(|reply| reply.is_ok()).count(), 3 * BATCH_BUNDLE_COUNT);
}

#[test]
fn no_slice_of_a_request_outlasts_its_apply() {
    for (max_small_row_count, parallel_bundle_count) in
        [(0, 1), (0, usize::MAX), (1000, 1), (1000, usize::MAX)]
    {
        let config = PipelineConfig { max_small_row_count, parallel_bundle_count, ..Default::default() };
        let mut host = start_host(config, DatabaseSettings::default());
        let range = KeyRange::from_prefix(&key!["queue"]);
        let bundles = [
            vec![
                Mutation::DeleteRange { range },
                build_set(key!["queue", 1], 500),
                build_set(key!["small"], 5),
            ],
            vec![
                build_set(key!["queue", 2], 500),
                build_pop(1, Some(key!["done"])),
                build_set(key!["large"], 500),
            ],
        ];
        let requests: [Bytes; 2] = bundles.map(|mutations| {
            let request = codec::encode(&Operation::new_commit(
                host.generate_id(),
                Bundle { checks: Vec::new(), mutations },
            ));
            host.send_request(DATABASE, codec::decode_shared(&request).unwrap());
            assert!(!request.is_unique(), "the decoded bundle must share the request's memory");
            request
        });
        host.run_until_idle();
        let is_committed =
            |reply: &&OperationResult| matches!(reply, Ok(Response::Outcome(Outcome::Committed(_))));
        assert_eq!(host.replies.values().filter(is_committed).count(), 2);
        assert_eq!(
            requests.map(|request| request.is_unique()),
            [true; 2],
            "max_small_row_count {max_small_row_count}"
        );
    }
}
