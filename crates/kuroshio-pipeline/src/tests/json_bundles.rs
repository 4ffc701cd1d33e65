//! Sends bundles in their JSON form.

use kuroshio_json::{CommitRequest, format_json, parse_json};
use kuroshio_proto::{Bundle, KeyRange, Operation, key};
use serde_json::Value as Json;

use super::host::Host;
use super::scenarios::DATABASE;

pub fn parse_bundle(bundle: Json) -> Bundle {
    let bundle = parse_json::<CommitRequest>(bundle.to_string().as_bytes()).unwrap().bundle;
    bundle.validate_limits().unwrap();
    bundle
}

impl Host {
    pub fn send_json(&mut self, bundle: Json) -> u64 {
        let id = self.generate_id();
        self.send_request(DATABASE, Operation::new_commit(id, parse_bundle(bundle)))
    }

    /// Returns the JSON form of the outcome.
    pub fn commit_with_id(&mut self, id: &str, bundle: &Json) -> Json {
        let result =
            self.execute_operation(Operation::new_commit(id.parse().unwrap(), parse_bundle(bundle.clone())));
        serde_json::from_slice(&format_json(result.unwrap().get_outcome().unwrap())).unwrap()
    }

    pub fn commit_json(&mut self, bundle: Json) -> Json {
        let id = self.generate_id().to_string();
        self.commit_with_id(&id, &bundle)
    }

    pub fn erase_prefix(&mut self, prefix: &str) {
        self.execute_mutations(Bundle::from_erased_range(KeyRange::from_prefix(&key![prefix])).mutations)
            .unwrap();
    }
}
