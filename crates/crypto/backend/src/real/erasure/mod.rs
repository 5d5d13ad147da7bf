//! The systematic Reed-Solomon code of P1: shards `0..K` are the zero-padded payload, and the rest are recovery shards.
//!
//! Each 64-byte column of the shards is coded independently. The library therefore gets one stripe of columns at a
//! time, which keeps its work buffer in the L2 cache (`journal/decisions/erasure-coding.md`).

mod engine;
#[cfg(target_arch = "x86_64")]
mod gfni;

use super::BackendError;
use engine::StripeEngine;
use reed_solomon_simd::{
    Error, ReedSolomonEncoder,
    rate::{DefaultRateDecoder, DefaultRateEncoder, RateDecoder, RateEncoder},
};
use slotsim_state::Saveable;
use slotsim_types::{Config, NodeId};
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// The bytes of one stripe in all N shards together. The decoder's work buffer is up to about three times as large.
const STRIPE_BYTES: usize = 512 << 10;

#[derive(Saveable)]
pub struct ErasureCode {
    #[saveable(environment)]
    config: Arc<Config>,
    original_count: usize,
    recovery_count: usize,
    stripe_width: usize,
}

impl ErasureCode {
    pub fn build_tables() {
        StripeEngine::new();
        reed_solomon_simd::engine::tables::get_log_walsh();
    }

    pub fn new(config: Arc<Config>) -> Result<ErasureCode, BackendError> {
        let original_count = config.get_data_shard_count();
        let recovery_count = config.get_shard_count() - original_count;
        if original_count == 0 || (recovery_count > 0 && !ReedSolomonEncoder::supports(original_count, recovery_count))
        {
            return Err(BackendError::UnsupportedValidatorCount(config.validator_count));
        }
        let stripe_width = (STRIPE_BYTES / config.get_shard_count() / 64).max(1) * 64;
        Ok(ErasureCode { config, original_count, recovery_count, stripe_width })
    }

    /// Returns the concatenation of what each validator holds of the payload that consists of `parts` and has `length` bytes.
    pub fn encode<'a>(&self, length: u32, parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
        let shard_length = self.config.get_coded_shard_length(length) as usize;
        let total_length = (self.original_count + self.recovery_count) * shard_length;
        let mut shards = Vec::with_capacity(total_length);
        parts.into_iter().for_each(|part| shards.extend_from_slice(part));
        shards.resize(total_length, 0);
        if self.recovery_count > 0 {
            self.fill_recovery_shards(&mut shards, shard_length)
                .expect("`new` checked the shard counts, and stripe widths are even");
        }
        if self.config.get_custody_count() == 1 {
            return shards;
        }
        let indices = self.config.iter_validators().flat_map(|validator| self.config.iter_custody_indices(validator));
        Vec::from_iter(indices.map(|index| &shards[index as usize * shard_length..][..shard_length])).concat()
    }

    fn fill_recovery_shards(&self, shards: &mut [u8], shard_length: usize) -> Result<(), Error> {
        let (originals, recoveries) = shards.split_at_mut(self.original_count * shard_length);
        let mut encoder =
            DefaultRateEncoder::new(self.original_count, self.recovery_count, 64, StripeEngine::new(), None)?;
        for stripe in self.iter_stripes(shard_length) {
            encoder.reset(self.original_count, self.recovery_count, stripe.len())?;
            for shard in originals.chunks(shard_length) {
                encoder.add_original_shard(&shard[stripe.clone()])?;
            }
            for (shard, columns) in recoveries.chunks_mut(shard_length).zip(encoder.encode()?.recovery_iter()) {
                shard[stripe.clone()].copy_from_slice(columns);
            }
        }
        Ok(())
    }

    /// Returns the payload of `length` bytes, or `None` unless `shards` has K distinct coded shards. Each item is a
    /// validator's index and its bytes, of the right length. Wrong bytes give a wrong payload, which the caller must detect.
    pub fn decode<'a>(&self, length: u32, shards: impl Iterator<Item = (usize, &'a [u8])>) -> Option<Vec<u8>> {
        let shard_length = self.config.get_coded_shard_length(length) as usize;
        let split_custody = |(index, bytes): (usize, &'a [u8])| {
            let indices = self.config.iter_custody_indices(NodeId(index as u32));
            indices.map(|index| index as usize).zip(bytes.chunks(shard_length))
        };
        let shards: BTreeMap<usize, &[u8]> = shards.flat_map(split_custody).collect();
        let (&last_used_index, _) = shards.iter().nth(self.original_count - 1)?;
        let mut payload = vec![0; self.original_count * shard_length];
        for (&index, shard) in shards.range(..self.original_count) {
            payload[index * shard_length..][..shard_length].copy_from_slice(shard);
        }
        if last_used_index >= self.original_count {
            let engine = StripeEngine::new();
            let mut decoder =
                DefaultRateDecoder::new(self.original_count, self.recovery_count, 64, engine, None).ok()?;
            for stripe in self.iter_stripes(shard_length) {
                decoder.reset(self.original_count, self.recovery_count, stripe.len()).ok()?;
                for (&index, shard) in shards.range(..=last_used_index) {
                    let columns = &shard[stripe.clone()];
                    match index.checked_sub(self.original_count) {
                        None => decoder.add_original_shard(index, columns).ok()?,
                        Some(recovery_index) => decoder.add_recovery_shard(recovery_index, columns).ok()?,
                    }
                }
                for (index, columns) in decoder.decode().ok()?.restored_original_iter() {
                    payload[index * shard_length..][stripe.clone()].copy_from_slice(columns);
                }
            }
        }
        payload.truncate(length as usize);
        Some(payload)
    }

    fn iter_stripes(&self, shard_length: usize) -> impl Iterator<Item = Range<usize>> {
        let width = self.stripe_width;
        (0..shard_length).step_by(width).map(move |start| start..shard_length.min(start + width))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use slotsim_types::derive_index;

    #[test]
    fn supports_the_documented_validator_counts() {
        let is_supported =
            |validator_count| ErasureCode::new(Arc::new(Config::new_uniform(validator_count, 1))).is_ok();
        assert_eq!([0, 1, 2, 10_000, 49_153, 49_154].map(is_supported), [false, true, true, true, true, false]);
    }

    #[test]
    fn shards_equal_those_of_the_default_engine_and_decode_to_the_payload() {
        let mut random_bytes = vec![0; 2_000_000];
        blake3::Hasher::new().finalize_xof().fill(&mut random_bytes);
        for validator_count in (2..=26).chain([64, 97, 100, 385, 767, 769, 1000, 1537, 10_000, 49_153]) {
            let config = Arc::new(Config::new_uniform(validator_count, 1));
            let code = ErasureCode::new(config.clone()).unwrap();
            let stripe_length = (code.original_count * code.stripe_width) as u32;
            for length in [0, 1, 50_000, stripe_length, stripe_length + 1, 2_000_000] {
                let case = format!("{validator_count} validators, {length} bytes");
                let (payload, shard_length) = (&random_bytes[..length as usize], config.get_shard_length(length));
                let mut expected = payload.to_vec();
                expected.resize(code.original_count * shard_length as usize, 0);
                let originals = expected.chunks(shard_length as usize);
                let recoveries = reed_solomon_simd::encode(code.original_count, code.recovery_count, originals);
                expected.extend(recoveries.unwrap().concat());
                assert!(code.encode(length, payload.chunks(1000)) == expected, "{case}");

                let mut shards: Vec<_> = expected.chunks(shard_length as usize).enumerate().collect();
                let decode = |shards: &[_]| code.decode(length, shards.iter().copied());
                assert!(decode(&shards[code.recovery_count..]).unwrap() == payload, "{case}");
                shards.sort_by_cached_key(|shard| derive_index(length.into(), "order", &[shard.0 as u64], 1 << 30));
                assert!(decode(&shards[..code.original_count]).unwrap() == payload, "{case}");
                assert!(decode(&shards[..code.original_count - 1]).is_none(), "{case}");
            }
        }
    }
}
