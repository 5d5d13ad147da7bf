//! Tests of the checker and the run directory on scripted runs.

mod chain_sources;
mod custody;
mod damaged_files;
mod disturbance;
mod divergence;
mod failures;
mod files;
mod late_audits;
mod late_reports;
mod model_digest;
mod promises;
mod rollbacks;
mod rows;
mod support;
mod unflushed_records;
