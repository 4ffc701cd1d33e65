//! The manifest of a dataset: databases that are preloaded once, and serve several runs.
//!
//! It is one JSON document in a database of its own. The first worker writes it before the preload, and again before each run.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::{DatabaseDefinition, generate_request_id};
use kuroshio_proto::{Bundle, Check, Key, Mutation, Outcome, ReadRequest, Value, Versionstamp, codec, key};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::assignment::WorkerSpec;
use crate::plan::{Plan, ValueId};
use crate::run::RunContext;
use crate::workload::Workload;

/// What determines the transactions of a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunDescription {
    pub run_id: String,
    pub workload: Workload,
    pub workers: Vec<WorkerSpec>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Manifest {
    /// What determines the databases and their preloaded rows, by the name of its field.
    layout: BTreeMap<String, Json>,
    /// The only run whose changes the databases may have. `None` until the preload is complete.
    last_run: Option<RunDescription>,
}

/// A dataset, as one worker found it.
pub struct Dataset {
    database_name: String,
    manifest: Manifest,
    /// That of the stored manifest, if there is one.
    versionstamp: Option<Versionstamp>,
}

fn get_manifest_key() -> Key {
    key!["manifest"]
}

fn describe_layout(plan: &Plan) -> BTreeMap<String, Json> {
    let mut layout = BTreeMap::from([
        ("seed".to_owned(), json!(plan.workload.seed)),
        ("regions".to_owned(), json!(plan.topology.region_names)),
        ("the number of tenants".to_owned(), json!(plan.tenants.len())),
    ]);
    for (index, tenant) in plan.tenants.iter().enumerate() {
        let settings = &tenant.settings;
        let values =
            Vec::from_iter((0..16).map(|value_seed| tenant.derive_value(ValueId::Random(value_seed))));
        let fields = [
            ("compression_ratio", json!(settings.compression_ratio)),
            ("database_count", json!(settings.database_count)),
            ("initial_counter", json!(settings.initial_counter)),
            ("json_values", json!(settings.json_values)),
            ("key_count", json!(settings.key_count)),
            ("preload_fraction", json!(settings.preload_fraction)),
            ("retention_ms", json!(settings.retention_ms)),
            ("size_correlation", json!(settings.size_correlation)),
            ("size_zipf", json!(settings.size_zipf)),
            ("uses_only_its_ranked_set", json!(tenant.uses_only_board)),
            ("value_bytes", json!(settings.value_bytes)),
            // Another version of the program may generate other values from the same fields.
            ("values_digest", json!(xxh3_64(&codec::encode(&values)))),
        ];
        layout.extend(fields.map(|(field, value)| (format!("tenant[{index}].{field}"), value)));
    }
    layout
}

impl Dataset {
    /// Reads the manifest of the dataset `name`. Fails if the workload of `context` defines other rows.
    pub async fn open_dataset(context: &RunContext, name: &str) -> Result<Self> {
        let (database_name, connection) =
            (format!("bench-{name}-dataset"), context.connections.get_connection(0));
        let definition = DatabaseDefinition::new(&database_name, &context.plan.topology.region_names[0]);
        connection
            .create_databases(vec![definition])
            .await
            .with_context(|| format!("creating {database_name}"))?;
        let response = connection
            .read_keys(&database_name, ReadRequest { keys: vec![get_manifest_key()], ..Default::default() })
            .await;
        let layout = describe_layout(&context.plan);
        let Some(entry) =
            response.with_context(|| format!("reading {database_name}"))?.entries.pop().flatten()
        else {
            return Ok(Self {
                database_name,
                manifest: Manifest { layout, last_run: None },
                versionstamp: None,
            });
        };
        let Value::Bytes(bytes) = &entry.value else {
            bail!("the manifest in {database_name} is {:?}, expected bytes", entry.value)
        };
        let manifest: Manifest = serde_json::from_slice(bytes)
            .with_context(|| format!("decoding the manifest in {database_name}"))?;
        for (field, expected) in &manifest.layout {
            // A missing tenant fails at the number of tenants.
            let actual = layout.get(field).unwrap_or(expected);
            ensure!(
                actual == expected,
                "{field} is {actual}, expected {expected}, with which --dataset {name} was preloaded"
            );
        }
        Ok(Self { database_name, manifest, versionstamp: Some(entry.versionstamp) })
    }

    /// Returns whether a preload has begun.
    pub fn is_stored(&self) -> bool {
        self.versionstamp.is_some()
    }

    /// Returns the run whose changes the databases may have, or `None` if the preload is incomplete.
    pub fn get_last_run(&self) -> Option<&RunDescription> {
        self.manifest.last_run.as_ref()
    }

    /// Stores the manifest with `last_run`. Fails if another process has stored it since this one read it.
    pub async fn store_manifest(
        &mut self,
        context: &RunContext,
        last_run: Option<RunDescription>,
    ) -> Result<()> {
        self.manifest.last_run = last_run;
        let value = Value::Bytes(serde_json::to_vec(&self.manifest)?.into());
        let bundle = Bundle {
            checks: vec![Check::Versionstamp { key: get_manifest_key(), expected: self.versionstamp }],
            mutations: vec![Mutation::Set { key: get_manifest_key(), value, expiry: None }],
        };
        let name = &self.database_name;
        let reply = context
            .connections
            .get_connection(0)
            .commit_bundle(name, generate_request_id(), bundle, None)
            .await;
        let Outcome::Committed(commit) = reply.with_context(|| format!("writing to {name}"))?.outcome else {
            bail!("another run has changed {name}, expected one run at a time on a --dataset");
        };
        self.versionstamp = Some(commit.versionstamp);
        Ok(())
    }
}
