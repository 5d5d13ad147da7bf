//! What most kinds import.

pub(crate) use crate::builder_faults::{BuilderFaults, merge_fault};
pub use crate::coalition::{Coalition, Trigger};
pub use crate::definition::{Definition, Scope};
pub use crate::layer::{InnerNode, Layer};
pub use crate::{fault::Fault, key::Key, node_condition::NodeCondition, resolver::Resolver};
pub use slotsim_state::Saveable;
pub use slotsim_types::{Nanos, NodeTime, Slot};
pub use slotsim_values::error::{SettingError, SettingResult, check_range};
pub use slotsim_values::selection::{NodeSet, Recipients};
pub use slotsim_values::units::{Amount, Duration, Share, SlotTime};
