//! Validates the settings of the erasure code.

use crate::settings::ProtocolSettings;
use reed_solomon_simd::ReedSolomonEncoder;
use slotsim_types::Config;
use slotsim_values::coding_rate::CodingRate;
use slotsim_values::error::{SettingError, SettingResult};

/// Bounds the memory and the upload of a builder, which sends this many bytes for each byte of its payload.
const MAX_STORAGE_FACTOR: f64 = 128.0;

/// Fails if the real backend has no Reed-Solomon code with the shards of `config`.
pub(crate) fn check_real_code(config: &Config) -> SettingResult {
    let (shard_count, data_shard_count) = (config.get_shard_count(), config.get_data_shard_count());
    if shard_count == data_shard_count || ReedSolomonEncoder::supports(data_shard_count, shard_count - data_shard_count)
    {
        return Ok(());
    }
    let message = format!(
        "the real erasure code cannot rebuild a payload from {data_shard_count} of {shard_count} shards; it supports up to \
         49153 validators at the default coding_rate, and 32768 at any; use fewer, or the virtual engine without \
         `virtual.real_backend`"
    );
    Err(SettingError::new("validators.count", message))
}

/// Sets the coding parameters of `config`, whose `shard_message_limit` must already be set.
pub(crate) fn apply_coding(config: &mut Config, settings: &ProtocolSettings) -> SettingResult {
    let shard_count = config.validator_count;
    config.data_shard_count = (settings.coding_rate.map(CodingRate::to_ratio))
        .map(|(numerator, denominator)| (u64::from(shard_count) * numerator).div_ceil(denominator) as u32);
    config.custody_count = settings.custody_count;
    let (data_shard_count, custody_count) = (config.get_data_shard_count(), config.get_custody_count());
    if !(1..=data_shard_count).contains(&custody_count) {
        let message = format!(
            "{custody_count} is out of range; expected 1 to {data_shard_count}, because {data_shard_count} of \
             {shard_count} shards rebuild a payload at this coding_rate"
        );
        return Err(SettingError::new("custody_count", message));
    }
    let key = if custody_count > 1 { "custody_count" } else { "coding_rate" };
    let storage_factor = config.get_storage_factor();
    if storage_factor > MAX_STORAGE_FACTOR {
        let message = format!(
            "validators would store {storage_factor:.1} times each payload; custody_count divided by coding_rate may be \
             at most {MAX_STORAGE_FACTOR}"
        );
        return Err(SettingError::new(key, message));
    }
    // No transport takes a message that is much longer than a payload.
    let range_shard_count = config.get_shard_range_length() as usize * custody_count;
    if range_shard_count > data_shard_count {
        let min_limit = shard_count.div_ceil(1 << (data_shard_count / custody_count).ilog2());
        let message = format!(
            "a message to a relay would hold {range_shard_count} shards, and the limit is the payload's \
             {data_shard_count}; raise protocol.shard_message_limit to {min_limit}"
        );
        return Err(SettingError::new(key, message));
    }
    Ok(())
}
