//! End-to-end tests of the `slotsim` binary.
//!
//! Clusters on the wall clock get cores of their own, because a loaded machine may lose their slots and invalidate their
//! timing. No test asserts on speed, and tests wait for conditions rather than for durations. The paced clock catches up
//! at full speed after a stall, so a test holds the clock to inject a failure before a given slot, as on the fast clock.

mod changed_files;
mod check;
mod clients;
mod clock;
mod cluster;
mod compatibility;
mod damaged_checkpoint;
mod damaged_progress;
mod data_files;
mod economics;
mod engine_agreement;
mod environment;
mod faults;
mod final_check;
mod fork;
mod fuzz;
mod host_clock;
mod host_failures;
mod host_interruption;
mod host_membership;
mod host_network;
mod host_rejoin;
mod host_restart;
mod hosts;
mod input;
mod inspect;
mod interrupted_resume;
mod interruption;
mod io_errors;
mod lagging_checker;
mod late_audits;
mod launcher_options;
mod locking;
mod loss_after_move;
mod memory;
mod move_reversal;
mod moved_directory;
mod open_verdicts;
mod other_build;
mod power_loss;
mod recorded_flushes;
mod refused_resume;
mod repair;
mod replay;
mod resume;
mod retention;
mod robustness;
mod run;
mod schedules;
mod search;
mod stale_state;
mod stopping;
mod store_damage;
mod sweep;
mod takeover;
mod terminal;
mod unflushed_events;
mod unplanned;
mod unstarted_run;
