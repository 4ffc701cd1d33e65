//! A workload laid out on a cluster's regions: its databases, its phases and its random distributions.
//!
//! The keys, operands and values of a transaction are a pure function of the workload's seed and a
//! 64-bit [`TransactionId`]. The history therefore stores only that id, and the verifier, in any process,
//! derives the bundle again.

mod bid;
mod layout;
mod popularity;
mod preload;
mod transaction;
mod values;
mod written_keys;

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use bid::{LOT_PRICE_UNIT, MAX_BID_KEY_COUNT, MAX_LOT_PRICE, derive_lot_key};
pub use layout::KeyLayout;
pub use transaction::{Transaction, TransactionId, ValueId};
pub use written_keys::WrittenKeys;

use crate::workload::{MutationStep, Program, ReadStep, Tenant, Workload};
use popularity::{Permutation, Popularity};
use values::ValueGenerator;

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
    Sizes,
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
    /// The seed of the arrivals and transactions.
    run_seed: i64,
}

/// The databases and transaction types of a tenant.
#[derive(Debug)]
pub struct TenantPlan {
    pub settings: Tenant,
    pub databases: Range<DatabaseIndex>,
    pub causes_removals: bool,
    /// Whether its transactions need no values and no counters.
    pub uses_only_board: bool,
    pub values: ValueGenerator,
    /// The scores of preloaded members, if a transaction submits scores.
    preload_scores: Option<RangeInclusive<i64>>,
    run_seed: i64,
    programs: Vec<Program>,
    program_weights: WeightedIndex<f64>,
    /// One element per database.
    key_counts: Vec<u32>,
    database_popularity: Popularity,
    /// One element per phase.
    shuffles: Vec<Shuffle>,
}

/// Which databases and keys are popular during a phase.
#[derive(Debug, Clone, Copy)]
struct Shuffle {
    databases: Permutation,
    keys: Permutation,
    /// Whether the preloaded keys are the most popular ones, as they are until the first `reshuffle`.
    is_initial: bool,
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
    /// Validates `workload`, and names its databases after `dataset`, or else after `run_id`.
    pub fn new(
        mut workload: Workload,
        topology: Topology,
        run_id: &str,
        dataset: Option<&str>,
    ) -> Result<Self> {
        workload.validate_fields()?;
        // With equal transactions, a run would find exactly its own keys cached by the previous one.
        let run_seed = dataset
            .map_or(workload.seed, |_| xxh3_64_with_seed(run_id.as_bytes(), workload.seed as u64) as i64);
        let name = dataset.unwrap_or(run_id);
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
            let tenant_plan =
                TenantPlan::new(&workload, run_seed, tenant_index, database_names.len() as DatabaseIndex);
            tenants.push(tenant_plan.with_context(|| format!("tenant[{tenant_index}] ({:?})", tenant.name))?);
            let indexes = 0..tenant.database_count;
            database_names.extend(indexes.map(|index| format!("bench-{name}-{tenant_index}-{index}")));
        }
        Ok(Self { workload, topology, tenants, phases, database_names, run_seed })
    }

    /// Returns the random number generator number `index` of `stream`.
    pub fn derive_random(&self, stream: RandomStream, index: u64) -> SmallRng {
        let seed = if matches!(stream, RandomStream::Arrivals) { self.run_seed } else { self.workload.seed };
        derive_random(seed, stream, index)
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
        let rank = tenant.database_popularity.draw_rank(random);
        let database = tenant.databases.start
            + tenant.shuffles[phase].databases.get_index(rank, tenant.settings.database_count);
        let region_count = self.get_region_count();
        let mut client_region = self.get_home_region(database);
        if region_count > 1 && random.random_bool(tenant.settings.remote_fraction) {
            client_region = (client_region + random.random_range(1..region_count)) % region_count;
        }
        Target { database, client_region }
    }
}

impl TenantPlan {
    fn new(
        workload: &Workload,
        run_seed: i64,
        tenant_index: usize,
        first_database: DatabaseIndex,
    ) -> Result<Self> {
        let settings = &workload.tenants[tenant_index];
        let programs: Vec<_> =
            settings.transactions.iter().map(Program::parse_operations).collect::<Result<_>>()?;

        let mut random = derive_random(workload.seed, RandomStream::Shuffles, tenant_index as u64);
        let mut draw_permutation = || Permutation::Shuffled(random.random());
        // Adjacent popular keys would share storage blocks, which real keys do not.
        let mut shuffle =
            Shuffle { databases: Permutation::Identity, keys: draw_permutation(), is_initial: true };
        let mut shuffles = vec![shuffle];
        for phase in &workload.phases {
            if phase.reshuffle {
                shuffle =
                    Shuffle { databases: draw_permutation(), keys: draw_permutation(), is_initial: false };
            }
            shuffles.push(shuffle);
        }

        let preload_scores = programs.iter().find_map(Program::find_score_operands);
        let uses_only_board = preload_scores.is_some()
            && programs.iter().all(|program| {
                program.checks.is_empty()
                    && program
                        .reads
                        .iter()
                        .all(|step| matches!(step, ReadStep::Rank { .. } | ReadStep::Top { .. }))
                    && program.mutations.iter().all(|step| matches!(step, MutationStep::Score { .. }))
            });
        Ok(Self {
            settings: settings.clone(),
            databases: first_database..first_database + settings.database_count,
            causes_removals: programs.iter().any(Program::causes_removals),
            uses_only_board,
            values: ValueGenerator::new(workload.seed, settings)?,
            preload_scores,
            run_seed,
            programs,
            program_weights: WeightedIndex::new(settings.transactions.iter().map(|item| item.weight))?,
            key_counts: layout::draw_key_counts(
                settings,
                &mut derive_random(workload.seed, RandomStream::Sizes, tenant_index as u64),
            ),
            database_popularity: Popularity::new(settings.database_count, settings.database_zipf),
            shuffles,
        })
    }

    /// Returns whether a transaction type has a mutation that satisfies `predicate`.
    pub fn has_mutation(&self, predicate: impl Fn(&MutationStep) -> bool) -> bool {
        self.programs.iter().flat_map(|program| &program.mutations).any(predicate)
    }
}
