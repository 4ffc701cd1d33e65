//! Tests of the whole pipeline, driven by a host whose every step the test controls.

mod accepted_losses;
mod backlog;
mod bounded_memory;
mod bounded_work;
mod cold_reads;
mod commit_reads;
mod configuration;
mod decoders;
mod descriptions;
mod erasures;
mod full_disk;
mod generator;
pub(crate) mod host;
mod imports;
mod legacy_restores;
mod load_ends;
mod loads;
mod model;
mod oracle;
mod overwrites;
mod parallelism;
mod purges;
mod ranked_sets;
mod record_limits;
mod refusals;
pub(crate) mod scenarios;
mod token_fences;
