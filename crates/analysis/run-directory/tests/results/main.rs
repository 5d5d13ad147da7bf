//! Tests of the checker and the run directory on scripted runs.

mod chain_sources;
mod changed_files;
mod custody;
mod damaged_files;
mod disturbance;
mod failures;
mod files;
mod late_audits;
mod late_reports;
mod late_retrieval_audits;
mod ledger;
mod long_syncs;
mod lost_saves;
mod model_digest;
mod node_table;
mod promises;
mod replaced_directory;
mod restored_chains;
mod resumed_audits;
mod resumed_faults;
mod rollbacks;
mod rows;
mod support;
mod unflushed_records;
