//! The results of verification.

use serde::{Deserialize, Serialize};

use crate::plan::{DatabaseIndex, Plan};

const MAX_MESSAGE_COUNT: usize = 20;
const MAX_MESSAGE_BYTES: usize = 1000;

/// The numbers of checked and of wrong answers of one tenant.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct TenantFindings {
    pub verified_count: u64,
    pub violation_count: u64,
}

/// What verification has found so far.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Indexed by tenant; missing elements are zero.
    pub tenants: Vec<TenantFindings>,
    /// Descriptions of the first violations.
    pub messages: Vec<String>,
    /// Sequence numbers that no client took, and whose feed events show no change but expiry.
    pub system_bundle_count: u64,
    /// Sequence numbers that no client took, and whose feed events were no longer retained. They are replayed
    /// as having no effect, which the later answers and the final state must confirm.
    pub trimmed_gap_count: u64,
    /// The times that a subscriber fell behind the retained part of a feed.
    pub feed_trimmed_count: u64,
    /// Databases that the cluster was too unavailable after the run to verify to the end.
    pub incomplete_database_count: u64,
    /// Databases of whose final state only the written keys and a random sample were read.
    pub sampled_database_count: u64,
}

impl Findings {
    pub(super) fn get_tenant_mut(&mut self, tenant: usize) -> &mut TenantFindings {
        if self.tenants.len() <= tenant {
            self.tenants.resize_with(tenant + 1, Default::default);
        }
        &mut self.tenants[tenant]
    }

    /// Counts a checked answer of `database`, and a violation unless it `is_correct`.
    pub fn record_check(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        is_correct: bool,
        describe_violation: impl FnOnce() -> String,
    ) {
        self.get_tenant_mut(plan.get_tenant_index(database)).verified_count += 1;
        if !is_correct {
            self.record_violation(plan, database, describe_violation);
        }
    }

    /// Counts a violation in `database`.
    pub fn record_violation(
        &mut self,
        plan: &Plan,
        database: DatabaseIndex,
        describe: impl FnOnce() -> String,
    ) {
        self.get_tenant_mut(plan.get_tenant_index(database)).violation_count += 1;
        if self.messages.len() < MAX_MESSAGE_COUNT {
            let mut message = format!("{}: {}", plan.get_database_name(database), describe());
            message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
            self.messages.push(message);
        }
    }

    /// Adds `other` to these findings.
    pub fn merge_from(&mut self, other: Self) {
        for (index, other_tenant) in other.tenants.into_iter().enumerate() {
            let tenant = self.get_tenant_mut(index);
            tenant.verified_count += other_tenant.verified_count;
            tenant.violation_count += other_tenant.violation_count;
        }
        self.messages.extend(other.messages);
        self.messages.truncate(MAX_MESSAGE_COUNT);
        self.system_bundle_count += other.system_bundle_count;
        self.trimmed_gap_count += other.trimmed_gap_count;
        self.feed_trimmed_count += other.feed_trimmed_count;
        self.incomplete_database_count += other.incomplete_database_count;
        self.sampled_database_count += other.sampled_database_count;
    }
}
