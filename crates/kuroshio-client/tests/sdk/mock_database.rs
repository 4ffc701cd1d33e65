//! Serves the operations that `transact` uses from the checker's serial model.

use kuroshio_checker::SerialDatabase;
use kuroshio_proto::*;

pub struct MockDatabase {
    serial: SerialDatabase,
    /// A cancellation concerns the latest commit.
    last_outcome: Option<Outcome>,
    /// Ends a page before its `limit`, as the size limit of a page does.
    pub max_page_length: Option<usize>,
    /// Applies each commit and answers it with this reason.
    pub commit_refusal: Option<UnknownReason>,
    /// Replaces `commit_refusal` for the next attempt.
    pub next_commit_refusal: Option<UnknownReason>,
    pub erases_failed_checks: bool,
}

impl Default for MockDatabase {
    fn default() -> Self {
        Self {
            serial: SerialDatabase::new(1),
            last_outcome: None,
            max_page_length: None,
            commit_refusal: None,
            next_commit_refusal: None,
            erases_failed_checks: false,
        }
    }
}

impl MockDatabase {
    pub fn apply_operation(&mut self, operation: &Operation) -> OperationResult {
        match operation {
            Operation::Commit { bundle, .. } => {
                let mut outcome = self.apply_bundle(bundle);
                if let (Outcome::NotCommitted(rejection), true) = (&mut outcome, self.erases_failed_checks) {
                    rejection
                        .failed_checks
                        .iter_mut()
                        .for_each(|check| check.is_erased = check.entry.take().is_some());
                }
                let response = Response::Outcome(self.last_outcome.insert(outcome).clone());
                self.next_commit_refusal
                    .take()
                    .or(self.commit_refusal)
                    .map_or(Ok(response), |reason| Err(Unknown::new(reason, "from the mock").into()))
            }
            Operation::Cancel(_) => Ok(Response::Outcome(self.last_outcome.clone().unwrap())),
            Operation::Read(request) => {
                Ok(Response::Read(self.serial.serve_read(request, self.max_page_length)))
            }
            Operation::Changes(ChangesRequest { after: Some(after), limit, .. }) => {
                let events = Vec::from_iter(
                    self.serial.feed.iter().skip(*after as usize).take(*limit as usize).cloned(),
                );
                Ok(Response::Changes(ChangesResponse::new((*after).into(), events)))
            }
            _ => panic!("unexpected operation {operation:?}"),
        }
    }

    pub fn list_entries(&self, range: &KeyRange) -> Vec<Entry> {
        self.serial.model.list_entries(range).into_iter().cloned().collect()
    }

    /// The commit time is always 0, so no key expires.
    pub fn apply_bundle(&mut self, bundle: &Bundle) -> Outcome {
        self.serial.execute_request(Some(bundle), 0)
    }
}

pub fn get_counter(value: Option<Value>) -> i64 {
    match value {
        None => 0,
        Some(Value::Int(counter)) => counter,
        Some(value) => panic!("the value is {value:?}, expected a counter"),
    }
}
