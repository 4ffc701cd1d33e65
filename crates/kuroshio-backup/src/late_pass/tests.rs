use std::time::Duration;

use kuroshio_grpc::v1::{DatabaseHead, ExportedToken};
use kuroshio_proto::FeedPosition;
use kuroshio_proto::transfer::Partition;

use super::*;
use crate::Scope;
use crate::chain::ChainId;
use crate::reader::PassTimes;
use crate::record::ChainStart;
use crate::settings::SourceSettings;
use crate::tokens::replace_token_listing;

fn build_chain(name: &str) -> Vec<Record> {
    let (chain, position) = (ChainId::generate_id(name), FeedPosition::default());
    let settings = SourceSettings::from_head(DatabaseHead::default()).1;
    let start = ChainStart {
        name: name.into(),
        settings,
        position,
        absent_at_ms: 0,
        leading_time_ms: None,
        unique_id: None,
    };
    let complete =
        Record::Complete { chain, snapshot: Default::default(), first_point: position.into(), horizon_ms: 0 };
    vec![Record::Begin(chain, start.into()), complete]
}

fn build_progress(catalog_time_ms: u64, min_next_time_ms: u64, lagging_names: &[&str]) -> Record {
    let lagging_names = lagging_names.iter().map(|&name| name.into()).collect();
    Record::Progress(Progress { catalog_time_ms, min_next_time_ms, lagging_names })
}

fn build_token(record: &str, issued_at_ms: u64) -> Record {
    let token = ExportedToken {
        id: "id".into(),
        record: Some(record.into()),
        issued_at_ms,
        database_names: Vec::new(),
    };
    let (id, token) = replace_token_listing(&mut Default::default(), vec![token]).remove(0);
    Record::Token(id, token)
}

/// Stores `records` after another run's pass at 20,000 ms. Their listings precede or follow the adoption of that pass.
/// Returns the manifest, and whether the batch is current.
fn store_pass(records: Vec<Record>, has_early_heads: bool, has_early_catalog: bool) -> (Manifest, bool) {
    let partition = Partition { number: 1, count: 1 };
    let mut manifest = Manifest::new(Scope::All { cluster_id: String::new(), partition, has_tokens: false });
    let (mut passes, coverage) = (ForeignPasses::default(), Coverage::from_manifest(&manifest));
    let foreign_records = [build_token("stored", 5), build_progress(20_000, 20_000, &["new", "slow"])];
    for record in build_chain("idle").into_iter().chain(build_chain("slow")).chain(foreign_records) {
        manifest.apply_record(record).unwrap();
    }
    let early_time = Instant::now() - Duration::from_millis(1);
    passes.record_adoption(coverage, &manifest);
    let [listed_at, covered_at] = [has_early_heads, has_early_catalog]
        .map(|is_early| Some(if is_early { early_time } else { Instant::now() }));
    let mut batch = Batch::default();
    (batch.records, batch.first_pass, batch.current_at) =
        (records, Some(PassTimes { listed_at, covered_at }), listed_at);
    // Each failed write repeats the merge.
    for _ in 0..2 {
        passes.merge_batch(&mut batch, &manifest);
    }
    batch.records.drain(..).for_each(|record| manifest.apply_record(record).unwrap());
    (manifest, batch.current_at.is_some())
}

/// Returns the catalog's time, and the bounds of the databases `idle` and `slow`.
fn list_times_ms(manifest: &Manifest) -> [u64; 3] {
    let get_bound_ms = |name| manifest.list_chains(name)[0].min_next_time_ms;
    [manifest.progress.catalog_time_ms, get_bound_ms("idle"), get_bound_ms("slow")]
}

#[test]
fn late_pass_only_adds_to_the_later_one() {
    let (manifest, is_current) = store_pass(vec![build_progress(10_000, 10_000, &["deleted"])], true, true);
    assert_eq!(list_times_ms(&manifest), [20_000, 20_000, 10_000]);
    assert_eq!(manifest.progress.lagging_names, ["new"]);
    assert!(is_current);
}

#[test]
fn pass_that_omits_new_databases_keeps_the_later_list() {
    let (manifest, is_current) = store_pass(vec![build_progress(10_000, 30_000, &[])], false, true);
    assert_eq!(list_times_ms(&manifest), [20_000, 30_000, 30_000]);
    assert_eq!(manifest.progress.lagging_names, ["new"]);
    assert!(is_current);
}

#[test]
fn pass_after_a_correction_of_the_clocks_lowers_the_times() {
    let (manifest, _) = store_pass(vec![build_progress(10_000, 10_000, &[])], false, false);
    assert_eq!(list_times_ms(&manifest), [10_000; 3]);
    assert_eq!(manifest.count_lagging_databases(), 0);
}

#[test]
fn late_pass_is_not_current_if_the_later_one_lacks_its_new_database() {
    for (name, expected) in [("new", true), ("deleted", false)] {
        let records = [build_chain(name), vec![build_progress(10_000, 10_000, &[])]].concat();
        assert_eq!(store_pass(records, true, true).1, expected, "{name}");
    }
}

#[test]
fn late_pass_replaces_a_token_only_by_a_rotation() {
    for (issued_at_ms, expected) in [(5, build_token("stored", 5)), (6, build_token("late", 6))] {
        let records = vec![build_token("late", issued_at_ms), build_progress(10_000, 10_000, &[])];
        let Record::Token(id, token) = expected else { unreachable!() };
        assert_eq!(store_pass(records, true, true).0.tokens[&id], token);
    }
}
