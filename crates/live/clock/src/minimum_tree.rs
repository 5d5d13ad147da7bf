//! The minima of every node's times, updated in logarithmic time.

use crate::window::{Minima, Position};
use slotsim_types::{NodeId, ProtocolTime};

#[derive(Clone, Copy, PartialEq)]
pub struct Keys {
    pub minima: Minima,
    /// An idle node can run once the clock reads `due_time`, and the horizon has reached `horizon`.
    pub due_time: ProtocolTime,
    pub horizon: ProtocolTime,
    /// The due node with the least rank runs first.
    pub rank: ProtocolTime,
}

impl Keys {
    pub const NONE: Keys =
        Keys { minima: Minima::NONE, due_time: ProtocolTime::MAX, horizon: ProtocolTime::MAX, rank: ProtocolTime::MAX };

    fn merge(self, other: Keys) -> Keys {
        Keys {
            minima: self.minima.merge(other.minima),
            due_time: self.due_time.min(other.due_time),
            horizon: self.horizon.min(other.horizon),
            rank: self.rank.min(other.rank),
        }
    }

    fn is_due(&self, position: &Position) -> bool {
        self.due_time <= position.time && self.horizon <= position.horizon
    }
}

/// A binary tree in an array: the children of entry `i` are `2i` and `2i + 1`, and the second half holds the nodes.
pub struct MinimumTree(Vec<Keys>);

impl MinimumTree {
    pub fn new(node_count: usize) -> MinimumTree {
        MinimumTree(vec![Keys::NONE; 2 * node_count.next_power_of_two()])
    }

    pub fn get_minima(&self) -> Minima {
        self.0[1].minima
    }

    pub fn set_keys(&mut self, node: NodeId, mut keys: Keys) {
        let mut index = self.0.len() / 2 + node.as_usize();
        while index > 0 && self.0[index] != keys {
            self.0[index] = keys;
            keys = keys.merge(self.0[index ^ 1]);
            index /= 2;
        }
    }

    /// Returns a node that can run at `position`, preferring a low rank.
    pub fn find_due_node(&self, position: &Position) -> Option<NodeId> {
        self.search_subtree(1, position)
    }

    fn search_subtree(&self, index: usize, position: &Position) -> Option<NodeId> {
        if !self.0[index].is_due(position) {
            return None;
        }
        if let Some(node_index) = index.checked_sub(self.0.len() / 2) {
            return Some(NodeId(node_index as u32));
        }
        let first = 2 * index + usize::from(self.0[2 * index + 1].rank < self.0[2 * index].rank);
        self.search_subtree(first, position).or_else(|| self.search_subtree(first ^ 1, position))
    }
}
