//! One module per subcommand. Each exports `Arguments` and `execute(Arguments) -> anyhow::Result<ExitCode>`.

mod check;
mod diff;
mod explain;
mod fork;
mod fuzz;
mod fuzz_worker;
mod report;
mod resume;
mod run;
mod scenarios;
mod search;
mod sweep;

use std::process::ExitCode;

use anyhow::Context;

use crate::live;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a scenario, check the five promises and write the results
    Run(run::Arguments),
    /// Continue an interrupted run
    Resume(resume::Arguments),
    /// Check the five promises again from what the nodes recorded
    Check(check::Arguments),
    /// Write report.html for a run or a sweep
    Report(report::Arguments),
    /// Run a grid of scenario values with paired seeds, and write tables and plots
    Sweep(sweep::Arguments),
    /// Find the limit of one setting, or the values with the highest or lowest metric
    Search(search::Arguments),
    /// Say why a slot has its outcome, down to who sent what to whom and when
    Explain(explain::Arguments),
    /// Repeat a run on the virtual engine, with other faults or settings from a slot on
    Fork(fork::Arguments),
    /// List the settings, metrics and slots in which two runs differ
    Diff(diff::Arguments),
    /// Check random fault schedules on the virtual engine
    Fuzz(fuzz::Arguments),
    #[command(flatten)]
    Live(live::Command),
    /// List the built-in scenarios, or print one as commented TOML to edit
    Scenarios(scenarios::Arguments),
}

impl Command {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        if !matches!(&self, Self::Live(command) if command.is_node()) {
            live::set_up_process().context("cannot install signal handlers")?;
        }
        match self {
            Self::Run(arguments) => run::execute(arguments),
            Self::Resume(arguments) => resume::execute(arguments),
            Self::Check(arguments) => check::execute(arguments),
            Self::Report(arguments) => report::execute(arguments),
            Self::Sweep(arguments) => sweep::execute(arguments),
            Self::Search(arguments) => search::execute(arguments),
            Self::Explain(arguments) => explain::execute(arguments),
            Self::Fork(arguments) => fork::execute(arguments),
            Self::Diff(arguments) => diff::execute(arguments),
            Self::Fuzz(arguments) => fuzz::execute(arguments),
            Self::Live(command) => command.execute(),
            Self::Scenarios(arguments) => scenarios::execute(arguments),
        }
    }
}
