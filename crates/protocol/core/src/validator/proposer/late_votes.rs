//! V8: ends a stall in which blocks are certified and their votes are lost or late. Each of those blocks will be saved,
//! so nodes cannot drop it. Votes and vote certificates therefore travel beside the messages that still arrive.

use crate::aggregation::Collector;
use crate::follower::Follower;
use slotsim_state::Saveable;
use slotsim_types::{Aggregate, Attestation, Bitmap, Context, NodeId, Statement};
use std::sync::Arc;

/// A proposer's collection of the votes for its block's parent.
#[derive(Default, Saveable)]
pub struct LateVotes {
    collector: Collector,
    has_certificate: bool,
}

impl LateVotes {
    /// Returns the vote certificate that the vote of `signer` completes.
    pub fn add_vote(
        &mut self,
        context: &mut Context,
        follower: &Follower,
        signer: NodeId,
        Attestation { statement, signature }: Attestation,
    ) -> Option<Arc<Aggregate>> {
        let chain = &follower.chain;
        if self.has_certificate
            || statement != Statement::new_vote(statement.block)
            || statement.slot <= chain.get_tip_slot()
            || !chain.tree.is_certified(&statement.block)
        {
            return None;
        }
        let vote = Aggregate { statement, signers: Bitmap::from_iter([signer]), signature };
        self.collector.add_aggregate(&follower.protocol.groups, signer, Arc::new(vote));
        let (config, recent_signers) = (context.config, &chain.tree.get_head_certificate().signers);
        let certificate = self
            .collector
            .build_aggregate(context, &statement, recent_signers, |merged| config.is_quorum(&merged.signers));
        self.has_certificate = certificate.is_some();
        certificate
    }
}
