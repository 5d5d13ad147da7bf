//! `withhold-shards`: the builder releases no chunk and only some shards.

use super::prelude::*;
use slotsim_types::{Bitmap, Config, NodeId, ShardSet, Slot, derive_index};

const SHARE: Key<Share> =
    Key::new("share", "the shards that are never released. Default: the fewest that prevent a rebuild.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&SHARE]);

#[derive(Debug)]
pub struct WithholdShards {
    share: Option<Share>,
}

impl Fault for WithholdShards {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let check_share = |share| check_range(SHARE.name, share, Share::ZERO..=Share::ONE);
        Ok(WithholdShards { share: resolver.get_value(&SHARE)?.map(check_share).transpose()? })
    }
}

impl WithholdShards {
    /// Validators sample only `parent_signers`, so the shards of those come first. If each validator holds several shards,
    /// it needs them all, and a run of the shard cycle serves the most validators.
    pub(crate) fn choose_released_shards(&self, config: &Config, slot: Slot, parent_signers: &Bitmap) -> ShardSet {
        let shard_count = config.validator_count as usize;
        let released_count = self.share.map_or(config.get_data_shard_count() - 1, |share| {
            shard_count - (share.as_f64() * shard_count as f64).round() as usize
        });
        let first_index = derive_index(config.seed, "released shards", &[slot.0], shard_count);
        let mut indices: Vec<_> = config.iter_shard_cycle(first_index as u32).collect();
        if config.get_custody_count() == 1 {
            indices.sort_by_key(|&index| !parent_signers.contains(NodeId(index)));
        }
        let mut shards = ShardSet::default();
        indices[..released_count].iter().for_each(|&index| shards.insert(index));
        shards
    }
}
