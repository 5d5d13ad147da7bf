//! The tables that every node derives from the genesis file.

use crate::aggregation::Groups;
use crate::voting::{self, UnknownVotingRule, VotingRule};
use slotsim_gossip::{Overlay, ProofOverlay};
use slotsim_state::Environment;
use slotsim_strategy::{Strategy, UnknownStrategy, find_strategy};
use slotsim_types::{Backend, Block, Config, Workload};
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    VotingRule(#[from] UnknownVotingRule),
    #[error(transparent)]
    Strategy(#[from] UnknownStrategy),
}

/// Immutable data that the nodes of one process share.
pub struct Protocol {
    pub config: Arc<Config>,
    pub genesis: Arc<Block>,
    pub(crate) groups: Groups,
    pub(crate) overlay: Arc<Overlay>,
    pub(crate) proof_overlay: Option<ProofOverlay>,
    pub(crate) voting_rule: &'static dyn VotingRule,
    pub(crate) strategy: &'static dyn Strategy,
    pub workload: Arc<dyn Workload>,
    /// New nodes report no records until they are saved and loaded. A node that starts from genesis in a late slot would
    /// report one for each earlier slot. Only the virtual engine's drafts set it (`journal/decisions/parallel-segments.md`).
    pub omits_records: bool,
}

impl Protocol {
    pub fn new(
        config: Arc<Config>,
        backend: &dyn Backend,
        workload: Arc<dyn Workload>,
    ) -> Result<Arc<Protocol>, ConfigError> {
        Ok(Arc::new(Protocol {
            genesis: Arc::new(Block::new_genesis(&config, backend.get_genesis_root())),
            groups: Groups::new(&config),
            overlay: Arc::new(Overlay::new(&config)),
            proof_overlay: ProofOverlay::new(&config),
            voting_rule: voting::find_rule(&config.voting_rule.name)?,
            strategy: find_strategy(&config)?,
            workload,
            omits_records: false,
            config,
        }))
    }

    /// Returns the inputs of this crate's saved nodes.
    pub fn create_environment(self: &Arc<Protocol>) -> Environment {
        self.overlay.extend_environment(Environment::default().with_value(self.clone()).with_value(self.config.clone()))
    }
}
