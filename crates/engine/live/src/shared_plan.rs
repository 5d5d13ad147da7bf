//! The plan that the threads of the coordinator share.

use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;

use crate::layout::Layout;
use crate::membership::Membership;
use crate::plan::Plan;

/// The coordinator's copy of `plan.json`, which its threads change one at a time.
pub struct SharedPlan {
    pub layout: Layout,
    plan: Mutex<Plan>,
    /// Gets each version of the plan once it is written.
    on_change: Box<dyn Fn(&Plan) + Send + Sync>,
}

impl SharedPlan {
    pub fn create(
        layout: Layout,
        plan: Plan,
        on_change: impl Fn(&Plan) + Send + Sync + 'static,
    ) -> Result<Arc<SharedPlan>> {
        plan.write(&layout)?;
        on_change(&plan);
        Ok(Arc::new(SharedPlan { layout, plan: Mutex::new(plan), on_change: Box::new(on_change) }))
    }

    pub fn get_copy(&self) -> Plan {
        self.plan.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn adopt_membership(&self, membership: Membership) -> Result<()> {
        self.update(|plan| {
            plan.membership = membership;
            Ok(())
        })
    }

    /// Applies `change` and writes the file. An error leaves the plan unchanged.
    pub fn update<T>(&self, change: impl FnOnce(&mut Plan) -> Result<T>) -> Result<T> {
        let mut plan = self.plan.lock().unwrap_or_else(PoisonError::into_inner);
        let mut changed_plan = plan.clone();
        let result = change(&mut changed_plan)?;
        changed_plan.revision += 1;
        changed_plan.write(&self.layout)?;
        (self.on_change)(&changed_plan);
        *plan = changed_plan;
        Ok(result)
    }
}
