//! The check that a payload's shards are its encoding. `is_codeword` may cost an encoding, so it is called only if needed.

use crate::require;
use slotsim_types::{Config, EncodingCheck};

/// The check that found the shards not to be a codeword.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodingRejection(pub EncodingCheck);

/// P7: under `proof`, only a codeword has a proof.
pub fn check_proof_encoding(config: &Config, is_codeword: impl FnOnce() -> bool) -> Result<(), EncodingRejection> {
    require!(config.encoding_check != EncodingCheck::Proof || is_codeword(), EncodingRejection(config.encoding_check));
    Ok(())
}

/// P7: under `recipients`, a node that has all chunks of a payload counts only a codeword as received.
#[inline]
pub fn check_received_encoding(config: &Config, is_codeword: impl FnOnce() -> bool) -> Result<(), EncodingRejection> {
    require!(
        config.encoding_check != EncodingCheck::Recipients || is_codeword(),
        EncodingRejection(config.encoding_check)
    );
    Ok(())
}
