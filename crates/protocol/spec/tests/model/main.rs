//! Exhaustive checks of the rules. The models supply an adversarial environment, and every decision of an honest
//! validator is a call to the function that `slotsim-core` calls.

mod blocks;
mod catch_up;
mod cluster;
mod stake;
mod validator;

use stateright::{Checker, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash};

const SAFETY: &str = "safety";

/// Visits every state of `model`. Returns the first state that violates [`SAFETY`], and the actions that lead to it.
/// Without one, each `sometimes` property must have an example, which shows that the model is not vacuous.
fn find_violation<M>(model: M) -> Option<(M::State, Vec<M::Action>)>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let Some(path) = checker.discovery(SAFETY) else {
        checker.assert_properties();
        return None;
    };
    Some((path.last_state().clone(), path.into_actions()))
}
