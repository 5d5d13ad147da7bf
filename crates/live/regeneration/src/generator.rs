//! Generates the payload of a proven block from the chain and the input log.
//!
//! No recipe is stored. The generator tries the few that a builder can have used, and accepts the one that reproduces the
//! proven post-state and the commitment.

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
        self.find_recipe(&*state, &pair, |recipe, post_state| {
            self.states.add_recent_state(Snapshot { slot: pair.child.slot, state: post_state });
            let build_payload = |is_miscoded| {
                let recipe = PayloadRecipe { is_miscoded, ..recipe.clone() };
                self.backend.build_from_recipe(&*state, payload.slot, payload.length, &recipe)
            };
            [false, true].into_iter().map(build_payload).find(|encoded| encoded.get_id() == payload)
        })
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
                state = self.find_recipe(&*state, &pair, |_, post_state| Some(post_state))?;
            }
            if is_cached && pair.has_base_state() {
                self.states.add_base_state(&*state);
            }
            block = pair.child;
        }
        Ok(state)
    }

    /// Returns the first result of `check_recipe`, which gets each recipe that reproduces the post-state, with that state.
    fn find_recipe<T>(
        &self,
        state: &dyn ExecutionState,
        BlockPair { block, child }: &BlockPair,
        check_recipe: impl Fn(&PayloadRecipe, Arc<dyn ExecutionState>) -> Option<T>,
    ) -> Result<T> {
        ensure!(state.get_root() == block.pre_state, "the chain has changed below slot {}", block.slot);
        self.step_count.fetch_add(1, Ordering::Relaxed);
        let try_recipe = |recipe: PayloadRecipe| {
            let post_state = self.backend.execute_recipe(state, block.slot, block.payload_length, &recipe);
            check_recipe(&recipe, Some(post_state).filter(|it| it.get_root() == child.pre_state)?)
        };
        // A builder has later transfers only if its clock is slow.
        for end_time in [self.config.get_slot_start(block.slot + 1), ProtocolTime::MAX] {
            let pending = self.transfers.lock().list_pending_transfers(state, end_time)?;
            let recipes = iter_mempools(pending, self.config.get_slot_start(block.slot))
                .map(|transfers| PayloadRecipe { transfers, ..PayloadRecipe::new(block.builder) });
            let twin_recipe = PayloadRecipe::new(NodeId(block.builder.0 | TWIN_ID_BIT));
            if let Some(result) = recipes.chain([twin_recipe]).find_map(try_recipe) {
                return Ok(result);
            }
        }
        Err(UnknownRecipe(block.slot).into())
    }
}
