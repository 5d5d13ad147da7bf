//! The coordinator's copy of `plan.json`, which its threads change one at a time.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use slotsim_control::layout::Layout;
use slotsim_control::plan::Plan;
use slotsim_types::MonotonicTime;

pub struct SharedPlan {
    pub layout: Layout,
    /// Held during a change. `plan` stays readable while the disk hangs.
    write_lock: Mutex<()>,
    plan: Mutex<Arc<Plan>>,
}

impl SharedPlan {
    /// The first [`SharedPlan::update`] writes the file.
    pub fn new(layout: Layout, plan: Plan) -> Arc<SharedPlan> {
        Arc::new(SharedPlan { layout, write_lock: Mutex::default(), plan: Mutex::new(plan.into()) })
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
        plan.write(&self.layout)?;
        *self.plan.lock() = plan.into();
        Ok(())
    }

    /// Starts the slot clock, unless it runs.
    pub fn start_clock(&self, genesis_monotonic_time: MonotonicTime) {
        let _guard = self.write_lock.lock();
        Arc::make_mut(&mut self.plan.lock()).genesis_monotonic_time.get_or_insert(genesis_monotonic_time);
    }
}
