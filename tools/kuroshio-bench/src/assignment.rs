//! The division of a run among workers (processes) and their generators (threads).
//!
//! The workers that have clients in a region share its transactions equally. Each database has one owner
//! among the workers of its home region, which creates and verifies it.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::plan::{DatabaseIndex, Plan, TransactionId};

/// The rate for which a worker starts one generator by default.
const RATE_PER_GENERATOR: f64 = 25_000.0;

/// What a worker announces to the others.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WorkerSpec {
    /// The indexes of the regions in which the worker has clients, in ascending order.
    pub regions: Vec<usize>,
    /// The requested number of generators.
    pub generator_count: Option<usize>,
    pub core_count: usize,
}

/// The part of the load that one thread generates.
#[derive(Debug, Clone, PartialEq)]
pub struct GeneratorShare {
    /// Unique among all workers of the run.
    pub generator: usize,
    /// The fraction of each client region's transactions.
    pub region_fractions: Vec<f64>,
    /// The number of its clients in each region, which is positive wherever the fraction is.
    pub client_counts: Vec<usize>,
}

/// The work of one worker.
#[derive(Debug)]
pub struct Assignment {
    /// The index of this worker, from 0.
    pub worker: usize,
    pub generators: Vec<GeneratorShare>,
    /// The workers that have clients in each region.
    region_workers: Vec<Vec<usize>>,
}

impl Assignment {
    /// Computes the work of `worker` from the announcements of all workers.
    pub fn new(plan: &Plan, workers: &[WorkerSpec], worker: usize) -> Result<Self> {
        let mut region_workers = vec![Vec::new(); plan.get_region_count()];
        for (index, spec) in workers.iter().enumerate() {
            spec.regions.iter().for_each(|&region| region_workers[region].push(index));
        }
        for (name, workers) in plan.topology.region_names.iter().zip(&region_workers) {
            ensure!(
                !workers.is_empty(),
                "--client-regions of no worker includes {name}, expected every region"
            );
        }

        let count_generators = |spec: &WorkerSpec| {
            let region_share: f64 =
                spec.regions.iter().map(|&region| 1.0 / region_workers[region].len() as f64).sum();
            let rate = plan.get_peak_rate() * region_share / region_workers.len() as f64;
            spec.generator_count
                .unwrap_or(((rate / RATE_PER_GENERATOR).ceil() as usize).clamp(1, spec.core_count))
        };
        let total_count: usize = workers.iter().map(count_generators).sum();
        let max_count = TransactionId::MAX_GENERATOR_COUNT;
        ensure!(
            total_count <= max_count,
            "the workers have {total_count} threads, expected at most {max_count}"
        );
        let first_generator: usize = workers[..worker].iter().map(count_generators).sum();

        // The worker's regions lie side by side on a line, of which each generator takes an equal part. A
        // generator thus uses few regions, so that its requests share batches.
        let regions = &workers[worker].regions;
        let generator_count = count_generators(&workers[worker]);
        let generators = (0..generator_count).map(|index| {
            let mut region_fractions = vec![0.0; region_workers.len()];
            let mut client_counts = vec![0; region_workers.len()];
            for (position, &region) in regions.iter().enumerate() {
                let start = (position * generator_count).max(index * regions.len());
                let end = ((position + 1) * generator_count).min((index + 1) * regions.len());
                let region_length = generator_count * region_workers[region].len();
                region_fractions[region] = end.saturating_sub(start) as f64 / region_length as f64;
                if start < end {
                    // Rounding the bounds, not the lengths, keeps the sum over the region's generators exact.
                    let worker_start =
                        generator_count * region_workers[region].partition_point(|&other| other < worker);
                    let count_earlier_clients = |bound: usize| {
                        (worker_start + bound - position * generator_count)
                            * plan.workload.client.count as usize
                            / region_length
                    };
                    client_counts[region] =
                        (count_earlier_clients(end) - count_earlier_clients(start)).max(1);
                }
            }
            GeneratorShare { generator: first_generator + index, region_fractions, client_counts }
        });
        Ok(Self { worker, generators: generators.collect(), region_workers })
    }

    /// Returns the worker that handles item number `index` of a series of items in `region`.
    pub fn select_worker(&self, region: usize, index: usize) -> usize {
        let workers = &self.region_workers[region];
        workers[index % workers.len()]
    }

    /// Returns the worker that creates, restores and verifies `database`.
    pub fn get_owner(&self, plan: &Plan, database: DatabaseIndex) -> usize {
        self.get_loader(plan, database, 0)
    }

    /// Returns the worker that preloads range number `range_index` of `database`.
    pub fn get_loader(&self, plan: &Plan, database: DatabaseIndex, range_index: usize) -> usize {
        self.select_worker(
            plan.get_home_region(database),
            database as usize / plan.get_region_count() + range_index,
        )
    }

    /// Returns the databases that this worker owns.
    pub fn list_owned_databases(&self, plan: &Plan) -> Vec<DatabaseIndex> {
        plan.list_databases().filter(|&database| self.get_owner(plan, database) == self.worker).collect()
    }
}
