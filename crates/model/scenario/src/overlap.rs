//! How much of one `KEY=VALUE` assignment a later one replaces.

use slotsim_values::tree::{DISTRIBUTION_KEYS, normalize_key};
use toml::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overlap {
    None,
    /// The earlier value is a table or an array, of which some entries remain.
    Partial,
    Full,
}

/// Returns how much of `assignment` is replaced when `later_key` is set after it.
pub fn compute_overlap(assignment: &str, later_key: &str) -> Overlap {
    let (leaf_keys, later_key) = (list_assigned_keys(assignment), normalize_key(later_key));
    let is_replaced = |key: &&String| {
        let first_difference = key.split('.').zip(later_key.split('.')).find(|(left, right)| left != right);
        first_difference.is_none_or(|(left, right)| [left, right].iter().all(|name| DISTRIBUTION_KEYS.contains(name)))
    };
    match leaf_keys.iter().filter(is_replaced).count() {
        0 => Overlap::None,
        count if count < leaf_keys.len() => Overlap::Partial,
        _ => Overlap::Full,
    }
}

/// Returns the dotted key of each scalar in `assignment`.
pub(crate) fn list_assigned_keys(assignment: &str) -> Vec<String> {
    let (key, text) = assignment.split_once('=').unwrap_or((assignment, ""));
    list_leaf_keys(normalize_key(key), &text.trim().parse().unwrap_or_else(|_| text.into()))
}

fn list_leaf_keys(key: String, value: &Value) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Table(table) => table.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(entries) => entries.iter().enumerate().map(|(index, child)| (index.to_string(), child)).collect(),
        _ => return vec![key],
    };
    if children.is_empty() {
        // This stands for the entries that the empty value removes, which no later key below it restores.
        return vec![format!("{key}.*")];
    }
    children.into_iter().flat_map(|(name, child)| list_leaf_keys(format!("{key}.{name}"), child)).collect()
}
