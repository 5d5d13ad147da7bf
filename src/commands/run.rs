//! `slotsim run`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use slotsim_results::RunDirectory;
use slotsim_scenario::{FileCache, Overrides, Scenario};

use crate::engine::{Engine, drive_virtual, finish_run};
use crate::live;
use crate::output::NewRun;
use crate::unstarted_run::refuse_inputs_in_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file, or a built-in scenario from `slotsim scenarios`
    #[arg(default_value = "quickstart")]
    scenario: String,
    #[arg(long, value_enum, default_value_t = live::DEFAULT_ENGINE)]
    engine: Engine,
    /// An empty or new directory for the results [default: a new one under runs/]
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// The number of slots. Faults scheduled beyond it are dropped
    #[arg(long, value_name = "N")]
    slots: Option<u64>,
    /// Decides every random draw
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Threads of the virtual engine [default: by the number of nodes and cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Overrides a scenario key, such as validators.count=100. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<String>,
    #[command(flatten)]
    live: live::RunArguments,
}

pub fn execute(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { scenario: name, engine, output, slots, seed, threads, assignments, live } = arguments;
    let overrides = Overrides { assignments, slots, seed };
    let files = FileCache::default();
    let scenario = Scenario::load_with_cache(&name, &overrides, &slotsim_core::voting::list_rule_names(), &files)?;
    scenario.get_settings().data_files.iter().for_each(|file| eprintln!("{}", file.description));
    if let Some(directory) = &output {
        refuse_inputs_in_directory(directory, &files.list_paths())?;
    }
    let create_directory = |description: String| -> Result<_> {
        let directory = RunDirectory::create(output.as_deref(), &name, engine.get_name(), &scenario.to_toml())?;
        eprintln!("{name}: {}, {description}; results in {}", describe_size(&scenario), directory.get_path().display());
        if let faults @ [_, ..] = &scenario.get_settings().dropped_faults[..] {
            eprintln!("warning: --slots drops {}", faults.join("; "));
        }
        Ok(directory)
    };
    if engine == Engine::Virtual {
        live.refuse_live_options()?;
        scenario.require_link_model()?;
        slotsim_virtual::check_memory(&scenario)?;
        let run = NewRun::create(output.as_deref(), || create_directory("virtual".into()))?;
        let result =
            drive_virtual(threads.map(usize::from), |options| slotsim_virtual::run(&scenario, &run.directory, options));
        return finish_run(&run.directory, result);
    }

    scenario.require_real_code()?;
    live.execute(&scenario, output.as_deref(), create_directory)
}

fn describe_size(scenario: &Scenario) -> String {
    let settings = scenario.get_settings();
    format!("{} validators, {} builders, {} slots", settings.validators.count, settings.builders.count, settings.slots)
}
