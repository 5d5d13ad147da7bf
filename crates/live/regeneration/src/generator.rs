//! Generates the payload of a proven block from the chain and the input log.
//!
//! No recipe is stored. The generator tries the few that a builder can have used, and accepts the one that reproduces the
//! proven post-state or the commitment.
//!
//! A payload is built on the pre-state of its block, with one exception. A faulty builder may turn a bid that proves its parent
//! into one that makes the parent a no-op, and keep the payload. That *rewritten* bid's payload was built on the state that the
//! parent would have left.

use crate::logged_transfers::{LoggedTransfers, iter_mempools};
use crate::state_cache::{STATE_INTERVAL_SLOTS, StateCache};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use slotsim_backend::{PayloadRecipe, RealBackend};
use slotsim_types::{
    Backend, Block, Config, EncodedPayload, ExecutionState, NodeId, PayloadId, ProtocolTime, Slot, Snapshot,
    TWIN_ID_BIT,
};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// Returns the first block at or above a slot on the chain of one node.
pub type BlockReader<'a> = &'a dyn Fn(Slot) -> Result<Option<Arc<Block>>>;

/// A block and its pre-state.
type ExecutionStart = (Arc<Block>, Arc<dyn ExecutionState>);

/// Only a release with another payload generator can have built such a payload.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("no recipe of this build reproduces the payload of slot {0}")]
pub struct UnknownRecipe(pub Slot);

pub struct Generator {
    config: Arc<Config>,
    backend: Arc<RealBackend>,
    transfers: Mutex<LoggedTransfers>,
    pub states: StateCache,
    /// Held while base states are computed, so that the other threads wait for them instead of repeating that work.
    base_state_lock: Mutex<()>,
    /// Increases with each block that is executed.
    pub step_count: AtomicU64,
}

struct Execution {
    post_state: Arc<dyn ExecutionState>,
    encoded: Option<Arc<dyn EncodedPayload>>,
}

/// A committed block and its child, whose pre-state is its post-state.
struct BlockPair {
    block: Arc<Block>,
    child: Arc<Block>,
}

impl BlockPair {
    fn read(read_block: BlockReader, block: Arc<Block>) -> Result<BlockPair> {
        let child = read_block(block.slot + 1)?.filter(|child| child.get_parent() == block.get_ref());
        Ok(BlockPair { child: child.with_context(|| format!("the block of slot {} has no child", block.slot))?, block })
    }

    fn has_base_state(&self) -> bool {
        self.block.slot.0 / STATE_INTERVAL_SLOTS < self.child.slot.0 / STATE_INTERVAL_SLOTS
    }
}

fn read_required_block(read_block: BlockReader, first_slot: Slot) -> Result<Arc<Block>> {
    read_block(first_slot)?.with_context(|| format!("the chain ends before slot {first_slot}"))
}

impl Generator {
    /// `state_file` is empty.
    pub fn new(
        config: Arc<Config>,
        backend: Arc<RealBackend>,
        input_log_path: Option<&Path>,
        state_file: File,
    ) -> Generator {
        Generator {
            config,
            transfers: LoggedTransfers::new(input_log_path).into(),
            states: StateCache::new(backend.clone(), state_file),
            backend,
            base_state_lock: Mutex::default(),
            step_count: AtomicU64::new(0),
        }
    }

    /// Returns `payload`, which is proven on the chain of `read_block`, verified against its commitment.
    pub fn generate_payload(&self, read_block: BlockReader, payload: PayloadId) -> Result<Arc<dyn EncodedPayload>> {
        let pair = BlockPair::read(read_block, read_required_block(read_block, payload.slot)?)?;
        ensure!(
            pair.block.get_payload_id() == payload && pair.child.parent_proof.is_some(),
            "the chain has not proven the payload of slot {}",
            payload.slot
        );
        let state = self.compute_pre_state(read_block, &pair.block)?;
        let Execution { post_state, encoded } = self.execute_payload(read_block, &*state, &pair, true)?;
        self.states.add_recent_state(Snapshot { slot: pair.child.slot, state: post_state });
        Ok(encoded.expect("the payload was requested"))
    }

    /// Returns the base state of `slot`, and keeps none of the states on its way.
    pub fn compute_uncached_state(&self, read_block: BlockReader, slot: Slot) -> Result<Arc<dyn ExecutionState>> {
        self.execute_blocks(read_block, self.find_base_state(read_block, slot, false)?, slot, false)
    }

    fn compute_pre_state(&self, read_block: BlockReader, block: &Block) -> Result<Arc<dyn ExecutionState>> {
        if let Some(Snapshot { slot, state }) = self.states.find_recent_state(block.slot)
            && let start = read_required_block(read_block, slot)?
            && start.pre_state == state.get_root()
        {
            return self.execute_blocks(read_block, (start, state), block.slot, true);
        }
        let (guard, base_slot) = (self.base_state_lock.lock(), block.slot - block.slot.0 % STATE_INTERVAL_SLOTS);
        let state =
            self.execute_blocks(read_block, self.find_base_state(read_block, base_slot, true)?, base_slot, true)?;
        drop(guard);
        self.execute_blocks(read_block, (read_required_block(read_block, base_slot)?, state), block.slot, true)
    }

    /// Returns the latest known base state up to that of `max_slot`, and the block of which it is the pre-state.
    fn find_base_state(&self, read_block: BlockReader, max_slot: Slot, is_cached: bool) -> Result<ExecutionStart> {
        for slot in (1..=max_slot.0 / STATE_INTERVAL_SLOTS).rev().map(|index| Slot(index * STATE_INTERVAL_SLOTS)) {
            let block = read_required_block(read_block, slot)?;
            if let Some(state) = self.states.find_base_state(slot, &block.pre_state, is_cached) {
                return Ok((block, state));
            }
        }
        Ok((read_required_block(read_block, Slot(1))?, self.backend.create_genesis_state()))
    }

    /// Executes the blocks from `block` on that are below `end_slot`. It keeps the base states if `is_cached`.
    fn execute_blocks(
        &self,
        read_block: BlockReader,
        (mut block, mut state): ExecutionStart,
        end_slot: Slot,
        is_cached: bool,
    ) -> Result<Arc<dyn ExecutionState>> {
        while block.slot < end_slot {
            let pair = BlockPair::read(read_block, block)?;
            if pair.child.parent_proof.is_some() {
                state = self.execute_payload(read_block, &*state, &pair, false)?.post_state;
            }
            if is_cached && pair.has_base_state() {
                self.states.add_base_state(&*state);
            }
            block = pair.child;
        }
        Ok(state)
    }

    /// Executes the payload of the proven `block` on `state`. The result has that payload at least if `needs_payload`.
    fn execute_payload(
        &self,
        read_block: BlockReader,
        state: &dyn ExecutionState,
        BlockPair { block, child }: &BlockPair,
        needs_payload: bool,
    ) -> Result<Execution> {
        ensure!(state.get_root() == block.pre_state, "the chain has changed below slot {}", block.slot);
        let try_recipe = |recipe: PayloadRecipe| {
            let post_state = Some(self.backend.execute_recipe(state, block.slot, block.payload_length, &recipe));
            let post_state = post_state.filter(|post_state| post_state.get_root() == child.pre_state)?;
            let encoded = if needs_payload { Some(self.build_payload(state, block, &recipe)?) } else { None };
            Some(Execution { post_state, encoded })
        };
        // A builder has transfers from after the block's slot only if its clock is slow.
        for includes_late_transfers in [false, true] {
            if let Some(execution) = self.iter_recipes(state, block, includes_late_transfers)?.find_map(try_recipe) {
                return Ok(execution);
            }
            if let Some(encoded) = self.find_rewritten_payload(read_block, state, block, includes_late_transfers)? {
                return Ok(Execution { post_state: state.execute(&encoded.get_payload()), encoded: Some(encoded) });
            }
        }
        Err(UnknownRecipe(block.slot).into())
    }

    /// Returns the payload of `block`, whose pre-state is `state`, if its bid was rewritten. So may have been that of its parent.
    fn find_rewritten_payload(
        &self,
        read_block: BlockReader,
        state: &dyn ExecutionState,
        block: &Arc<Block>,
        includes_late_transfers: bool,
    ) -> Result<Option<Arc<dyn EncodedPayload>>> {
        let find_payload = |source: &dyn ExecutionState, block: &Block| {
            let mut recipes = self.iter_recipes(source, block, includes_late_transfers)?;
            anyhow::Ok(recipes.find_map(|recipe| self.build_payload(source, block, &recipe)))
        };
        let (mut block, mut rewritten_blocks, mut encoded) = (block.clone(), Vec::new(), None);
        while encoded.is_none() && block.parent_proof.is_none() && block.get_parent().slot > Slot::GENESIS {
            let parent = read_required_block(read_block, block.get_parent().slot)?;
            ensure!(parent.get_ref() == block.get_parent(), "the chain has changed below slot {}", block.slot);
            encoded = find_payload(state, &parent)?;
            rewritten_blocks.push(std::mem::replace(&mut block, parent));
        }
        while let Some((parent_payload, block)) = encoded.as_ref().zip(rewritten_blocks.pop()) {
            encoded = find_payload(&*state.execute(&parent_payload.get_payload()), &block)?;
        }
        Ok(encoded)
    }

    /// Iterates over the recipes with which the builder of `block` can have built a payload on `source`, the likeliest first.
    fn iter_recipes(
        &self,
        source: &dyn ExecutionState,
        block: &Block,
        includes_late_transfers: bool,
    ) -> Result<impl Iterator<Item = PayloadRecipe> + use<>> {
        self.step_count.fetch_add(1, Ordering::Relaxed);
        let (builder, start_time) = (block.builder, self.config.get_slot_start(block.slot));
        let end_time =
            if includes_late_transfers { ProtocolTime::MAX } else { self.config.get_slot_start(block.slot + 1) };
        let mempools = iter_mempools(self.transfers.lock().list_pending_transfers(source, end_time)?, start_time);
        let recipes = mempools.map(move |transfers| PayloadRecipe { transfers, ..PayloadRecipe::new(builder) });
        Ok(recipes.chain([PayloadRecipe::new(NodeId(builder.0 | TWIN_ID_BIT))]))
    }

    /// Returns the result of `recipe` on `source`, coded correctly or not, if it has the commitment of `block`.
    fn build_payload(
        &self,
        source: &dyn ExecutionState,
        block: &Block,
        recipe: &PayloadRecipe,
    ) -> Option<Arc<dyn EncodedPayload>> {
        let build_variant = |is_miscoded| {
            let recipe = PayloadRecipe { is_miscoded, ..recipe.clone() };
            self.backend.build_from_recipe(source, block.slot, block.payload_length, &recipe)
        };
        [false, true].into_iter().map(build_variant).find(|encoded| encoded.get_id() == block.get_payload_id())
    }
}
