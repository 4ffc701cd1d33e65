//! The passes in which a backup saw the bindings of tokens. A binding and a database of one pass are of one history of the
//! catalog, so in them an incarnation identifies the database.

use std::collections::BTreeMap;

use kuroshio_catalog::Incarnation;
use serde::{Deserialize, Serialize};

use crate::tokens::StoredToken;

/// One listing of the source's databases and tokens.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pass {
    index: u64,
    /// It had the tokens that its cluster had issued before this time.
    pub catalog_time_ms: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct ListedBinding {
    incarnation: Incarnation,
    /// Each pass from this one on had the binding, until the source lost the token.
    first_pass_index: u64,
    /// The first pass after that loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lost_pass_index: Option<u64>,
}

/// It is derived from the records, and starts again after an earlier release has stored the manifest.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct BindingHistory {
    pass_count: u64,
    /// By token id and database name.
    bindings: BTreeMap<String, BTreeMap<String, ListedBinding>>,
}

impl BindingHistory {
    pub fn has_passes(&self) -> bool {
        self.pass_count > 0
    }

    /// Ends the current pass, and returns it.
    pub fn end_pass(&mut self, catalog_time_ms: u64) -> Pass {
        self.pass_count += 1;
        Pass { index: self.pass_count - 1, catalog_time_ms }
    }

    /// Records that `token` has replaced `previous` under `id`.
    pub fn record_token(&mut self, id: &str, token: &StoredToken, previous: Option<&StoredToken>) {
        if token.is_lost() && !token.is_revoked() {
            for binding in self.bindings.get_mut(id).into_iter().flat_map(BTreeMap::values_mut) {
                binding.lost_pass_index.get_or_insert(self.pass_count);
            }
            return;
        }
        let known = self.bindings.remove(id).filter(|_| previous.is_some_and(|previous| !previous.is_lost()));
        let build_entry = |(name, incarnation): (String, Incarnation)| {
            let known = known.as_ref().and_then(|known| known.get(&name).copied());
            let known = known.filter(|known| known.incarnation == incarnation);
            (
                name,
                known.unwrap_or(ListedBinding {
                    incarnation,
                    first_pass_index: self.pass_count,
                    lost_pass_index: None,
                }),
            )
        };
        let bindings = BTreeMap::from_iter(token.list_bindings(id).into_iter().map(build_entry));
        if !bindings.is_empty() {
            self.bindings.insert(id.into(), bindings);
        }
    }

    /// Returns whether the source had lost the token `id` with its binding of `name` at `pass`.
    pub fn is_lost_by(&self, id: &str, name: &str, pass: Pass) -> bool {
        let binding = self.bindings.get(id).and_then(|bindings| bindings.get(name));
        binding.and_then(|binding| binding.lost_pass_index).is_some_and(|index| index <= pass.index)
    }

    /// Returns whether `pass` or an earlier one had the token `id` with its last binding of `name`, and that is `incarnation`.
    pub fn is_listed_by(&self, id: &str, name: &str, incarnation: Incarnation, pass: Pass) -> bool {
        let binding = self.bindings.get(id).and_then(|bindings| bindings.get(name));
        binding.is_some_and(|binding| {
            binding.incarnation == incarnation && binding.first_pass_index <= pass.index
        })
    }
}
