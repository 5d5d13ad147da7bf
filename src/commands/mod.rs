//! One module per subcommand. Each exports `Arguments` and `execute(Arguments) -> anyhow::Result<ExitCode>`.

mod check;
mod diff;
mod explain;
mod fault;
mod fuzz;
mod host;
mod node;
mod report;
mod resume;
mod run;
mod scenarios;
mod search;
mod sweep;

use std::process::ExitCode;

use anyhow::Context;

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
    /// List the settings, metrics and slots in which two runs differ
    Diff(diff::Arguments),
    /// Inject a fault into a running live cluster, or end one
    Fault(fault::Arguments),
    /// Check random fault schedules on the virtual engine
    Fuzz(fuzz::Arguments),
    /// Run one machine's nodes of a live run over several machines
    Host(host::Arguments),
    #[command(hide = true)]
    Node(node::Arguments),
    /// List the built-in scenarios, or print one as commented TOML to edit
    Scenarios(scenarios::Arguments),
}

impl Command {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        if !matches!(self, Self::Node(_)) {
            slotsim_live::limit_allocator_arenas();
            slotsim_live::install_job_control().context("cannot install signal handlers")?;
        }
        match self {
            Self::Run(arguments) => run::execute(arguments),
            Self::Resume(arguments) => resume::execute(arguments),
            Self::Check(arguments) => check::execute(arguments),
            Self::Report(arguments) => report::execute(arguments),
            Self::Sweep(arguments) => sweep::execute(arguments),
            Self::Search(arguments) => search::execute(arguments),
            Self::Explain(arguments) => explain::execute(arguments),
            Self::Diff(arguments) => diff::execute(arguments),
            Self::Fault(arguments) => fault::execute(arguments),
            Self::Fuzz(arguments) => fuzz::execute(arguments),
            Self::Host(arguments) => host::execute(arguments),
            Self::Node(arguments) => node::execute(arguments),
            Self::Scenarios(arguments) => scenarios::execute(arguments),
        }
    }
}
