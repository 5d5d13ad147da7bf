//! The coordinator's copy of `plan.json`, which its threads change one at a time.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use slotsim_control::job_control::watch_directory;
use slotsim_control::layout::Layout;
use slotsim_control::plan::Plan;
use slotsim_results::DirectoryIdentity;
use slotsim_types::MonotonicTime;

pub struct SharedPlan {
    pub layout: Layout,
    /// `None` if the root of `layout` does not exist.
    directory: Option<Arc<DirectoryIdentity>>,
    /// Held during a change. `plan` stays readable while the disk hangs.
    write_lock: Mutex<()>,
    plan: Mutex<Arc<Plan>>,
}

impl SharedPlan {
    /// The first [`SharedPlan::update`] writes the file.
    pub fn new(layout: Layout, plan: Plan) -> Arc<SharedPlan> {
        let directory = DirectoryIdentity::read(layout.get_root()).ok().map(Arc::new);
        directory.iter().for_each(watch_directory);
        Arc::new(SharedPlan { layout, directory, write_lock: Mutex::default(), plan: Mutex::new(plan.into()) })
    }

    /// Fails if another directory has taken the path of the run.
    pub fn verify_directory(&self) -> Result<()> {
        Ok(self.directory.iter().try_for_each(|directory| directory.verify_path())?)
    }

    /// Calls `write_files` with a pinned layout. Fails if another directory has taken the path of the run.
    pub fn write_pinned<T>(&self, write_files: impl FnOnce(&Layout) -> Result<T>) -> Result<T> {
        let Some(identity) = &self.directory else { return write_files(&self.layout) };
        let directory = identity.pin_directory()?;
        let layout = self.layout.to_pinned_layout(&directory);
        write_files(&layout).map_err(|error| layout.expand_error(error))
    }

    pub fn get_copy(&self) -> Arc<Plan> {
        self.plan.lock().clone()
    }

    /// Applies `change` and writes the file. An error leaves the plan unchanged.
    pub fn update(&self, change: impl FnOnce(&mut Plan)) -> Result<()> {
        let _guard = self.write_lock.lock();
        let mut plan = Plan::clone(&self.get_copy());
        change(&mut plan);
        plan.revision += 1;
        self.write_pinned(|layout| plan.write(layout))?;
        *self.plan.lock() = plan.into();
        Ok(())
    }

    /// Starts the slot clock, unless it runs.
    pub fn start_clock(&self, genesis_monotonic_time: MonotonicTime) {
        let _guard = self.write_lock.lock();
        Arc::make_mut(&mut self.plan.lock()).genesis_monotonic_time.get_or_insert(genesis_monotonic_time);
    }
}
