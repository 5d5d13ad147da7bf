//! What most kinds import.

pub use crate::attack_target::{AttackTarget, AttackedBlock};
pub use crate::coalition::{Coalition, Trigger};
pub use crate::fault::{Definition, Fault, Scope};
pub use crate::key::Key;
pub use crate::layer::{InnerNode, Layer};
pub(crate) use crate::schedule::{NodeCondition, Resolver};
pub use slotsim_values::error::{SettingError, SettingResult, check_range};
pub use slotsim_values::selection::{NodeSet, Recipients};
pub use slotsim_values::units::{Amount, Duration, Share, SlotTime};
