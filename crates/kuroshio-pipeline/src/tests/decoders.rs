//! No input makes a decoder panic: damaged entries and records produce an error or a value.

use bytes::Bytes;
use kuroshio_proto::{DatabaseSettings, Expiry, Key, Mutation, Operation, RequestId, Value, key};
use kuroshio_state::Applier;
use kuroshio_state::feed::{FeedRead, Selection};
use kuroshio_state::format::descriptor::Descriptor;
use kuroshio_state::format::layout::{KeySpace, StoreView};
use kuroshio_state::format::request_record::find_records;
use kuroshio_state::format::row::Row;
use kuroshio_storage::{MemoryStore, ReadMode, StateStore, Table, WriteBatch};
use proptest::prelude::*;
use proptest::sample::Index;

use super::host::{Host, SHARD, START_MS};
use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;
use crate::maintenance::{MaintenanceScan, ScheduleScan};

/// Replacements of single bytes, and the length to truncate to.
type Damage = (Vec<(Index, u8)>, Option<Index>);

fn damage_bytes(bytes: &[u8], (replacements, length): &Damage) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    if !bytes.is_empty() {
        replacements.iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        bytes.truncate(length.map_or(usize::MAX, |length| length.index(bytes.len())));
    }
    bytes
}

fn generate_damage() -> impl Strategy<Value = Damage> {
    (prop::collection::vec(any::<(Index, u8)>(), 0..6), any::<Option<Index>>())
}

fn create_reservations() -> Vec<kuroshio_admission::Reservation> {
    let budget = kuroshio_admission::NodeBudget::new(0);
    list_ids().iter().map(|_| budget.get_result_budget().create_reservation(None)).collect()
}

fn list_ids() -> [RequestId; 2] {
    [RequestId::from_time(START_MS, &[1; 10]), "permanent".parse().unwrap()]
}

fn get_key() -> Key {
    key!["key"]
}

/// Returns a host with one proposed entry that holds every kind of record.
fn propose_entry() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let expiry = Some(Expiry::AfterMs(1000));
    host.send_mutations(
        DATABASE,
        vec![Mutation::Set { key: get_key(), value: Value::Bytes("value".into()), expiry }],
    );
    for id in list_ids() {
        host.send_request(DATABASE, Operation::Cancel(id));
    }
    host.run_evaluation();
    host
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn applier_never_panics(damage in generate_damage(), noise in any::<Vec<u8>>()) {
        let host = propose_entry();
        let apply_entry = |entry: Vec<u8>| {
            let (snapshot, entries) = (host.replica.store.take_snapshot(), [(host.term, Bytes::from(entry))]);
            Applier::new(SHARD).build_write_batch(&*snapshot, &entries, &mut WriteBatch::default())
        };
        prop_assert_eq!(apply_entry(host.proposed[0].to_vec()), Ok(()));
        let _ = apply_entry(damage_bytes(&host.proposed[0], &damage));
        let _ = apply_entry([&host.proposed[0][..2], &noise].concat());
    }

    #[test]
    fn record_readers_never_panic(damage in generate_damage()) {
        let mut host = propose_entry();
        host.run_until_idle();
        let key_space = KeySpace { shard: SHARD, database: DATABASE };
        let intact = host.replica.store.take_snapshot();
        let descriptor = Descriptor::load_record(StoreView { snapshot: &*intact, key_space, mode: ReadMode::Blocking }).unwrap();
        let mut batch = WriteBatch::default();
        for table in Table::ALL {
            for (key, value) in host.replica.list_records(table) {
                batch.put_key(table, &key, &damage_bytes(&value, &damage));
            }
        }
        let store = MemoryStore::new();
        store.write_batch(&batch).unwrap();
        let view = StoreView { snapshot: &*store.take_snapshot(), key_space, mode: ReadMode::Blocking };
        let limit = kuroshio_admission::NodeBudget::new(0).build_result_limit(kuroshio_proto::NodeId(0), None);
        let mut feed_read = FeedRead { limit, after: 0.into(), last_sequence: 3, selection: Selection::Export(Default::default()), includes_purges: true, trimmed: 0.into(), applied: 3.into(), unapplied_records: Vec::new(), suspended: None };
        let results = [
            Row::load_record(view, &get_key()).is_ok(),
            find_records(view, &list_ids(), &mut create_reservations(), &Default::default()).is_ok(),
            feed_read.read_page(view).is_ok(),
            MaintenanceScan::new(descriptor, u64::MAX, 0).scan_records(view).is_ok(),
            ScheduleScan::default().scan_descriptors(view).is_ok(),
        ];
        if damage.0.is_empty() && damage.1.is_none() {
            prop_assert_eq!(results, [true; 5]);
        }
    }
}
