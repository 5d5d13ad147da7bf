//! Shows the progress of a run or a sweep on standard error: a bar on a terminal, and log lines otherwise.

use std::io::IsTerminal;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{FormattedDuration, ProgressBar, ProgressStyle};
use slotsim_results::Progress;
use slotsim_types::Slot;

/// Log lines start this often, and become rarer so that a long run prints a few hundred.
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(5);
const MAX_LOG_INTERVAL: Duration = Duration::from_secs(300);

pub fn create_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:20} {wide_msg}").expect("the template is valid");
    ProgressBar::no_length().with_style(style)
}

fn is_log_line_due(started_at: Instant, logged_at: Instant) -> bool {
    logged_at.elapsed() >= (started_at.elapsed() / 20).clamp(MIN_LOG_INTERVAL, MAX_LOG_INTERVAL)
}

pub struct ProgressDisplay {
    bar: ProgressBar,
    /// The first update, from which the rate is measured.
    origin: Option<(Instant, Slot)>,
    logged_at: Instant,
    pub slow_hosts: Vec<String>,
}

impl ProgressDisplay {
    pub fn new() -> ProgressDisplay {
        ProgressDisplay { bar: create_bar(), origin: None, logged_at: Instant::now(), slow_hosts: Vec::new() }
    }

    #[cfg(all(feature = "live", target_os = "linux"))]
    pub fn print_line(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    pub fn show_slot(&mut self, slot: Slot, final_slot: Slot, results: &Progress) {
        let (origin_time, origin_slot) = *self.origin.get_or_insert((Instant::now(), slot));
        let format_line = || {
            let time_per_slot = origin_time.elapsed().checked_div((slot - origin_slot.0).0 as u32);
            let remaining = match time_per_slot {
                _ if slot > final_slot => ", waiting for nodes to save the last slot or to recover".into(),
                Some(time) => format!(", {} left", FormattedDuration(time * (final_slot - slot.0).0 as u32)),
                None => String::new(),
            };
            let (saved_slot, outcomes) = (results.saved_slot, &results.outcomes);
            let violation = if results.has_violation { ", A PROMISE IS VIOLATED" } else { "" };
            let counts = format!("{} proven, {} no-op, {} empty", outcomes.proven, outcomes.noop, outcomes.empty);
            let slow_hosts = String::from_iter(self.slow_hosts.iter().map(|name| format!(", {name} is slow")));
            format!("slot {slot}/{final_slot}, saved {saved_slot} ({counts}){remaining}{violation}{slow_hosts}")
        };
        if std::io::stderr().is_terminal() {
            self.bar.set_length(final_slot.0);
            self.bar.set_position(slot.0);
            self.bar.set_message(format_line());
        } else if is_log_line_due(origin_time, self.logged_at) {
            self.logged_at = Instant::now();
            eprintln!("{}", format_line());
        }
    }

    /// The next slot replaces it on a terminal.
    #[cfg(all(feature = "live", target_os = "linux"))]
    pub fn show_wait(&self, cause: &str) {
        let line = format!("the clock waits for {cause}");
        if std::io::stderr().is_terminal() { self.bar.set_message(line) } else { self.print_line(&line) }
    }

    pub fn clear(&self) {
        self.bar.finish_and_clear();
    }
}

/// The progress of a sweep, which every thread updates.
pub struct SweepProgress {
    bar: ProgressBar,
    run_count: usize,
    started_at: Instant,
    state: Mutex<SweepState>,
}

struct SweepState {
    finished_run_count: usize,
    logged_at: Instant,
}

impl SweepProgress {
    /// `slot_count` is the total of all runs.
    pub fn new(run_count: usize, slot_count: u64) -> SweepProgress {
        let (bar, started_at) = (create_bar(), Instant::now());
        bar.set_length(slot_count);
        let state = SweepState { finished_run_count: 0, logged_at: started_at }.into();
        SweepProgress { bar, run_count, started_at, state }
    }

    pub fn print_line(&self, line: &str) {
        self.bar.suspend(|| eprintln!("{line}"));
    }

    pub fn add_slots(&self, count: u64) {
        let mut state = self.state.lock().expect("no thread panics while it holds the state");
        self.bar.inc(count);
        let format_line = || {
            let share = (self.bar.position().max(1) as f64 / self.bar.length().unwrap_or(0) as f64).min(1.0);
            let remaining = FormattedDuration(self.started_at.elapsed().mul_f64(1.0 / share - 1.0));
            format!(
                "{}/{} runs, {:.0}% of the slots, {remaining} left",
                state.finished_run_count,
                self.run_count,
                100.0 * share
            )
        };
        if std::io::stderr().is_terminal() {
            self.bar.set_message(format_line());
        } else if is_log_line_due(self.started_at, state.logged_at) {
            eprintln!("{}", format_line());
            state.logged_at = Instant::now();
        }
    }

    /// Leaves out slots that an earlier command has simulated.
    pub fn skip_slots(&self, count: u64) {
        self.bar.dec_length(count);
    }

    /// Counts a run that another process has executed meanwhile.
    pub fn add_foreign_run(&self, slot_count: u64) {
        self.state.lock().expect("no thread panics while it holds the state").finished_run_count += 1;
        self.add_slots(slot_count);
    }

    pub fn finish_run(&self, description: &str) {
        let mut state = self.state.lock().expect("no thread panics while it holds the state");
        state.finished_run_count += 1;
        self.print_line(&format!("[{}/{}] {description}", state.finished_run_count, self.run_count));
    }

    pub fn clear(&self) {
        self.bar.finish_and_clear();
    }
}
