//! Checks that an honest validator never contradicts itself (V1, V4, O1, O2, O4).

use slotsim_state::Saveable;
use slotsim_types::{BlockRef, Slot, Statement, StatementKind, View};

/// The latest of each kind of statement by one validator. Slots only increase, so nothing older is needed.
#[derive(Clone, Default, PartialEq, Saveable)]
pub(crate) struct SigningHistory {
    prevote: BlockRef,
    vote: BlockRef,
    /// The highest block voted for or observed, and the slot of the statement that named it.
    lock: (BlockRef, Slot),
    frozen_view: Option<KnownView>,
    observed_view: Option<KnownView>,
}

#[derive(Clone, Copy, PartialEq, Saveable)]
struct KnownView {
    block: BlockRef,
    view: View,
    /// The disk has lost data since, so R4 allows `timely` to become `late`.
    may_become_late: bool,
}

impl KnownView {
    #[inline]
    fn is_contradicted_by(&self, block: &BlockRef, view: View) -> bool {
        self.view != view && self.block == *block && !(view == View::Late && self.may_become_late)
    }
}

impl SigningHistory {
    /// Records `statement` and describes the rule that it breaks, if any.
    #[inline]
    pub fn add_statement(&mut self, statement: &Statement) -> Option<String> {
        let block = statement.block;
        match statement.kind {
            StatementKind::Prevote => check_sequence(&mut self.prevote, block, "prevoted (V1)"),
            StatementKind::Vote if block.slot < self.prevote.slot => {
                Some(format!("voted (V4) in slot {} after prevoting in slot {}", block.slot, self.prevote.slot))
            }
            StatementKind::Vote => {
                check_sequence(&mut self.vote, block, "voted (V4)").or_else(|| self.raise_lock(statement))
            }
            // Repeating the observation of an earlier slot says nothing about the present lock or view.
            StatementKind::Observation(_) if statement.slot < self.lock.1 => None,
            StatementKind::Observation(view) => {
                let conflict = self.raise_lock(statement).or_else(|| self.check_view(&block, view));
                self.observed_view = Some(KnownView { block, view, may_become_late: false });
                conflict
            }
            StatementKind::UncertifiedView(_) if statement.slot != block.slot => {
                Some(format!("signed in slot {} an uncertified view (O4) of slot {}", statement.slot, block.slot))
            }
            StatementKind::UncertifiedView(view) => self.add_view(block, view),
        }
    }

    /// Records a frozen view and describes the rule that it breaks, if any.
    #[inline]
    pub fn add_view(&mut self, block: BlockRef, view: View) -> Option<String> {
        let conflict = self.check_view(&block, view);
        self.frozen_view = Some(KnownView { block, view, may_become_late: false });
        conflict
    }

    /// Forgets what a lost disk excuses. R1 prevents conflicting votes even then, unless the clock is wrong too.
    pub fn apply_disk_loss(&mut self, has_clock_offset: bool) {
        if has_clock_offset {
            *self = SigningHistory::default();
        }
        self.lock = Default::default();
        [&mut self.frozen_view, &mut self.observed_view]
            .into_iter()
            .flatten()
            .for_each(|view| view.may_become_late = true);
    }

    #[inline]
    fn raise_lock(&mut self, statement: &Statement) -> Option<String> {
        let (lock, block) = (self.lock.0, statement.block);
        self.lock = (block, statement.slot);
        (block.slot < lock.slot)
            .then(|| format!("lowered its lock (O2) from slot {} to slot {}", lock.slot, block.slot))
    }

    #[inline]
    fn check_view(&self, block: &BlockRef, view: View) -> Option<String> {
        let mut known_views = self.frozen_view.iter().chain(&self.observed_view);
        let known = known_views.find(|known| known.is_contradicted_by(block, view))?;
        Some(format!("changed its view (O1) of the block of slot {} from {:?} to {view:?}", block.slot, known.view))
    }
}

/// Requires `block` to repeat `latest` or to have a higher slot.
#[inline]
fn check_sequence(latest: &mut BlockRef, block: BlockRef, verb: &str) -> Option<String> {
    if block.slot > latest.slot {
        *latest = block;
        return None;
    }
    (block != *latest).then(|| {
        format!(
            "{verb} for block {:?} of slot {} after block {:?} of slot {}",
            block.id, block.slot, latest.id, latest.slot
        )
    })
}
