//! A task forks its nodes from this program, so it has a `main` of its own.

mod task;

use libtest_mimic::{Arguments, Trial};

fn main() -> anyhow::Result<()> {
    if let [_, command, genesis_cache, _] = &Vec::from_iter(std::env::args())[..]
        && command == "node-template"
    {
        std::process::exit(slotsim_agent::host::run_template(genesis_cache.as_ref())?.into());
    }
    let create_trial = |&(name, test): &(&str, fn())| {
        Trial::test(format!("task::{name}"), move || {
            test();
            Ok(())
        })
    };
    // A test finds its nodes among the children of its thread.
    let arguments = Arguments { test_threads: Some(1), ..Arguments::from_args() };
    libtest_mimic::run(&arguments, task::TESTS.iter().map(create_trial).collect()).exit()
}
