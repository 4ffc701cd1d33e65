//! A workload laid out on a cluster's regions: its databases, its phases and its random distributions.
//!
//! The keys, operands and values of a transaction are a pure function of the workload's seed and a
//! 64-bit [`TransactionId`]. The history therefore stores only that id, and the verifier, in any process,
//! derives the bundle again.

mod popularity;
mod transaction;
mod values;

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use transaction::{Transaction, TransactionId, ValueId};

use crate::keys::MAX_ENCODED_KEY_BYTES;
use crate::workload::{Program, Tenant, Workload};
use popularity::Popularity;
use values::ValueGenerator;

const PRELOAD_BUNDLE_BYTES: u32 = 256 * 1024;

/// The index of a database among all databases of a run.
pub type DatabaseIndex = u32;

/// The regions of a cluster.
#[derive(Debug, Clone)]
pub struct Topology {
    pub region_names: Vec<String>,
    /// The configured round-trip time between each pair of regions.
    pub rtt_ms: Vec<Vec<f64>>,
}

/// Separates the random streams that one seed derives.
#[derive(Debug, Clone, Copy)]
pub enum RandomStream {
    Shuffles,
    Arrivals,
    Subscribers,
    Transactions,
    Values,
}

/// Returns the random number generator number `index` of `stream`.
fn derive_random(seed: i64, stream: RandomStream, index: u64) -> SmallRng {
    let input = (u128::from(stream as u8) << 64) | u128::from(index);
    SmallRng::seed_from_u64(xxh3_64_with_seed(&input.to_le_bytes(), seed as u64))
}

/// A workload, laid out on a [`Topology`].
#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub topology: Topology,
    pub tenants: Vec<TenantPlan>,
    /// The phases in time order. The first is the workload's own rate and weights.
    pub phases: Vec<PhasePlan>,
    database_names: Vec<String>,
}

/// The databases and transaction types of a tenant.
#[derive(Debug)]
pub struct TenantPlan {
    pub settings: Tenant,
    pub databases: Range<DatabaseIndex>,
    pub causes_removals: bool,
    /// The scores of preloaded members, if a transaction submits scores.
    preload_scores: Option<RangeInclusive<i64>>,
    seed: i64,
    values: ValueGenerator,
    programs: Vec<Program>,
    program_weights: WeightedIndex<f64>,
    /// One element per phase.
    key_popularity: Vec<Popularity>,
    /// One element per phase.
    database_popularity: Vec<Popularity>,
}

/// An interval of constant rate and weights.
#[derive(Debug)]
pub struct PhasePlan {
    /// Seconds since the start of the warm-up.
    pub start_s: f64,
    pub rate: f64,
    tenant_weights: WeightedIndex<f64>,
}

/// The database of a transaction or subscriber, and the region that its client is in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Target {
    pub database: DatabaseIndex,
    pub client_region: usize,
}

impl Plan {
    /// Validates `workload`, and names its databases after `run_id`.
    pub fn new(mut workload: Workload, topology: Topology, run_id: &str) -> Result<Self> {
        workload.validate_fields()?;
        workload.phases.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));

        let tenant_weights = WeightedIndex::new(workload.tenants.iter().map(|tenant| tenant.weight))?;
        let mut phases = vec![PhasePlan { start_s: 0.0, rate: workload.rate, tenant_weights }];
        for phase in workload.phases.iter().filter(|phase| phase.start_s < workload.duration_s) {
            phases.push(PhasePlan {
                start_s: workload.warmup_s + phase.start_s,
                rate: workload.rate * phase.rate_multiplier,
                tenant_weights: WeightedIndex::new(
                    workload.tenants.iter().map(|tenant| phase.get_weight(tenant)),
                )?,
            });
        }

        let mut tenants = Vec::new();
        let mut database_names = Vec::new();
        for (tenant_index, tenant) in workload.tenants.iter().enumerate() {
            let tenant_plan = TenantPlan::new(&workload, tenant_index, database_names.len() as DatabaseIndex);
            tenants.push(tenant_plan.with_context(|| format!("tenant[{tenant_index}] ({:?})", tenant.name))?);
            let indexes = 0..tenant.database_count;
            database_names.extend(indexes.map(|index| format!("bench-{run_id}-{tenant_index}-{index}")));
        }
        Ok(Self { workload, topology, tenants, phases, database_names })
    }

    /// Returns the random number generator number `index` of `stream`.
    pub fn derive_random(&self, stream: RandomStream, index: u64) -> SmallRng {
        derive_random(self.workload.seed, stream, index)
    }

    /// Returns the number of regions.
    pub fn get_region_count(&self) -> usize {
        self.topology.region_names.len()
    }

    /// Returns the indexes of all databases.
    pub fn list_databases(&self) -> Range<DatabaseIndex> {
        0..self.database_names.len() as DatabaseIndex
    }

    /// Returns the name of `database` in the cluster.
    pub fn get_database_name(&self, database: DatabaseIndex) -> &str {
        &self.database_names[database as usize]
    }

    /// Returns the index of the home region of `database`.
    pub fn get_home_region(&self, database: DatabaseIndex) -> usize {
        database as usize % self.get_region_count()
    }

    /// Returns the index of the tenant that `database` belongs to.
    pub fn get_tenant_index(&self, database: DatabaseIndex) -> usize {
        self.tenants.partition_point(|tenant| tenant.databases.end <= database)
    }

    /// Returns the tenant that `database` belongs to.
    pub fn get_tenant(&self, database: DatabaseIndex) -> &TenantPlan {
        &self.tenants[self.get_tenant_index(database)]
    }

    /// Returns the seconds from the start of the warm-up to the end of the measurement.
    pub fn get_end_s(&self) -> f64 {
        self.workload.warmup_s + self.workload.duration_s
    }

    /// Returns the highest rate of any phase.
    pub fn get_peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate).fold(0.0, f64::max)
    }

    /// Draws a database by popularity during `phase`, and a client region for it.
    pub fn draw_target(&self, phase: usize, random: &mut SmallRng) -> Target {
        let tenant = &self.tenants[random.sample(&self.phases[phase].tenant_weights)];
        let popularity = &tenant.database_popularity[phase];
        let database = tenant.databases.start + popularity.get_index(popularity.draw_rank(random));
        let region_count = self.get_region_count();
        let mut client_region = self.get_home_region(database);
        if region_count > 1 && random.random_bool(tenant.settings.remote_fraction) {
            client_region = (client_region + random.random_range(1..region_count)) % region_count;
        }
        Target { database, client_region }
    }
}

impl TenantPlan {
    fn new(workload: &Workload, tenant_index: usize, first_database: DatabaseIndex) -> Result<Self> {
        let settings = &workload.tenants[tenant_index];
        let programs: Vec<_> =
            settings.transactions.iter().map(Program::parse_operations).collect::<Result<_>>()?;

        let mut random = derive_random(workload.seed, RandomStream::Shuffles, tenant_index as u64);
        let mut databases = Popularity::new(settings.database_count, settings.database_zipf);
        let mut keys = Popularity::new(settings.key_count, settings.key_zipf);
        // Adjacent popular keys would share storage blocks, which real keys do not.
        keys.shuffle_ranks(&mut random);
        let mut database_popularity = vec![databases.clone()];
        let mut key_popularity = vec![keys.clone()];
        for phase in &workload.phases {
            if phase.reshuffle {
                databases.shuffle_ranks(&mut random);
                keys.shuffle_ranks(&mut random);
            }
            database_popularity.push(databases.clone());
            key_popularity.push(keys.clone());
        }

        Ok(Self {
            settings: settings.clone(),
            databases: first_database..first_database + settings.database_count,
            causes_removals: programs.iter().any(Program::causes_removals),
            preload_scores: programs.iter().find_map(Program::find_score_operands),
            seed: workload.seed,
            values: ValueGenerator::new(workload.seed, settings)?,
            programs,
            program_weights: WeightedIndex::new(settings.transactions.iter().map(|item| item.weight))?,
            key_popularity,
            database_popularity,
        })
    }

    /// Returns the number of bundles that preload one database.
    pub fn count_preload_bundles(&self) -> u32 {
        self.count_preloaded_ranks().div_ceil(self.count_ranks_per_preload_bundle())
    }

    /// Returns an upper bound on the size of a preload bundle.
    pub fn get_preload_bundle_bytes(&self) -> usize {
        let rank_count = self.count_preloaded_ranks().min(self.count_ranks_per_preload_bundle());
        rank_count as usize * self.get_preload_rank_bytes() as usize
    }

    fn count_preloaded_ranks(&self) -> u32 {
        (f64::from(self.settings.key_count) * self.settings.preload_fraction).round() as u32
    }

    fn get_preload_rank_bytes(&self) -> u32 {
        self.settings.value_bytes[1] + 2 * MAX_ENCODED_KEY_BYTES as u32
    }

    fn count_ranks_per_preload_bundle(&self) -> u32 {
        let max_rank_count = kuroshio_proto::limits::MAX_MUTATION_COUNT as u32
            / (2 + u32::from(self.preload_scores.is_some()));
        (PRELOAD_BUNDLE_BYTES / self.get_preload_rank_bytes()).clamp(1, max_rank_count)
    }
}
