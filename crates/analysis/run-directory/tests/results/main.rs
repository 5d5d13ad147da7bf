//! Tests of the checker and the run directory on scripted runs.

mod chain_sources;
mod custody;
mod damaged_files;
mod divergence;
mod failures;
mod files;
mod late_audits;
mod late_reports;
mod promises;
mod rollbacks;
mod rows;
mod support;
mod unflushed_records;
