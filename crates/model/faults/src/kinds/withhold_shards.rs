//! `withhold-shards`: the builder releases no chunk and only some shards.

use super::prelude::*;

const SHARE: Key<Share> =
    Key::new("share", "the shards that are never released. Default: the fewest that prevent a rebuild.");

pub const DEFINITION: Definition = Definition::new(Scope::Builder, &[&SHARE]);

#[derive(Debug)]
pub struct WithholdShards {
    released_count: usize,
}

impl Fault for WithholdShards {
    fn resolve_keys(resolver: &Resolver) -> SettingResult<Self> {
        let Some(share) = resolver.get_value(&SHARE)? else {
            return Ok(WithholdShards { released_count: resolver.config.get_data_shard_count() - 1 });
        };
        let (share, shard_count) =
            (check_range(SHARE.name, share, Share::ZERO..=Share::ONE)?, resolver.config.get_shard_count());
        Ok(WithholdShards { released_count: shard_count - (share.as_f64() * shard_count as f64).round() as usize })
    }

    fn change_block(&self, faults: &mut BuilderFaults, _: Slot) {
        merge_fault(&mut faults.released_shard_count, &self.released_count, |merged, new| *merged = *new.min(merged));
    }
}
