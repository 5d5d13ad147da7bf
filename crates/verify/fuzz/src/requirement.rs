//! The progress that a case requires, as comments in its scenario file.

use serde::{Deserialize, Serialize};

const COMMENT_PREFIX: &str = "#fuzz ";

/// An interval in which Q honest validators and an honest builder are connected and free of faults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Requirement {
    pub first_slot: u64,
    pub last_slot: u64,
    /// Validators that are down or Byzantine. The slots that they propose may be lost.
    pub excluded: Vec<u32>,
    /// This many slots of other proposers may be lost at the start. Every later one must be proven.
    pub grace_slots: usize,
    /// All builders but one are Byzantine. Blocks may then be no-ops, and `grace_slots` in a row may be lost anywhere.
    #[serde(default)]
    pub has_faulty_builders: bool,
    /// An honest block must be proven if, without the attacks, its data reaches every validator this far into the slot.
    pub early_arrival_ms: Option<u64>,
    /// An excluded validator that is outside the delay bound. The blocks that it proposes may be no-ops.
    pub slow_validator: Option<u32>,
    /// Keys of `protocol` that select a weaker voting rule, under which a second run must also make progress.
    pub weaker_rule: Option<toml::Table>,
    /// A strategy under which a further run must keep the promises, and make progress in the intervals without faults.
    pub other_strategy: Option<String>,
}

impl Requirement {
    pub fn is_fault_free(&self) -> bool {
        self.excluded.is_empty() && !self.has_faulty_builders
    }

    pub fn format_comment(&self) -> String {
        format!("{COMMENT_PREFIX}{}\n", toml::Value::try_from(self).expect("TOML can represent every field"))
    }

    pub fn parse_comments(text: &str) -> Result<Vec<Requirement>, toml::de::Error> {
        let comments = text.lines().filter_map(|line| line.strip_prefix(COMMENT_PREFIX));
        comments.map(|comment| comment.trim().parse::<toml::Value>()?.try_into()).collect()
    }
}
