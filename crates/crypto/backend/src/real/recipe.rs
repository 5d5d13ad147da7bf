//! What determines the bytes of a payload beside its header and its pre-state.

use slotsim_types::{NodeId, Transfer};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PayloadRecipe {
    /// The id with which the payload begins. That of a twin has [`slotsim_types::TWIN_ID_BIT`].
    pub builder: NodeId,
    /// The clients' transfers in the builder's mempool, in its order.
    pub transfers: Vec<Transfer>,
    /// Whether the commitment is that of [`slotsim_types::Backend::miscode_payload`].
    pub is_miscoded: bool,
}

impl PayloadRecipe {
    /// Returns the recipe of an honest `builder` without clients.
    pub fn new(builder: NodeId) -> PayloadRecipe {
        PayloadRecipe { builder, transfers: Vec::new(), is_miscoded: false }
    }
}
