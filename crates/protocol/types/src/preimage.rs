//! Records what a thread derives its digests and modelled signatures from, so that the planner can compute their real values.

use borsh::BorshSerialize;
use rustc_hash::FxHashMap;
use std::cell::RefCell;

/// For each derived value, the Borsh encoding of its domain and its input.
pub type Preimages = FxHashMap<[u8; 32], Vec<u8>>;

thread_local! {
    static RECORDED_PREIMAGES: RefCell<Option<Preimages>> = const { RefCell::new(None) };
}

/// Calls `run`, and adds to `preimages` what this thread derives meanwhile.
pub fn record_preimages<T>(preimages: &mut Preimages, run: impl FnOnce() -> T) -> T {
    let outer = RECORDED_PREIMAGES.replace(Some(std::mem::take(preimages)));
    let result = run();
    *preimages = RECORDED_PREIMAGES.replace(outer).unwrap_or_default();
    result
}

/// States that the value named `key` follows from the result of `get_input`. Code that derives a value of a node's state from a digest, other than
/// by [`crate::Digest::compute`], must call it. It does nothing outside [`record_preimages`].
#[inline]
pub fn add_preimage<T: BorshSerialize>(key: [u8; 32], domain: &str, get_input: impl FnOnce() -> T) {
    add_encoded_preimage(key, || encode_preimage(domain, &get_input()));
}

pub(crate) fn encode_preimage(domain: &str, input: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&(domain, input)).expect("writing to a Vec cannot fail")
}

#[inline]
pub(crate) fn add_encoded_preimage(key: [u8; 32], encode: impl FnOnce() -> Vec<u8>) {
    RECORDED_PREIMAGES.with_borrow_mut(|preimages| {
        if let Some(preimages) = preimages {
            preimages.entry(key).or_insert_with(encode);
        }
    });
}
