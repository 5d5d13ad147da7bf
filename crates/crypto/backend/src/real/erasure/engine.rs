//! The engine that the library's encoder and decoder run on each stripe.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_ORDER, GfElement, ShardsRefMut};
use std::cell::RefCell;

thread_local! {
    /// The last input of [`Engine::eval_poly`], which has no `self`, and its output.
    static LAST_EVALUATION: RefCell<[Vec<GfElement>; 2]> = RefCell::default();
}

/// Runs the fastest engine of this CPU, and evaluates the erasure locator polynomial once for all stripes.
pub struct StripeEngine(Box<dyn Engine>);

impl StripeEngine {
    pub fn new() -> StripeEngine {
        #[cfg(target_arch = "x86_64")]
        if let Some(engine) = super::gfni::GfniEngine::new() {
            return StripeEngine(Box::new(engine));
        }
        StripeEngine(Box::new(DefaultEngine::new()))
    }
}

impl Engine for StripeEngine {
    fn fft(&self, shards: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.fft(shards, offset, size, truncated_size, skew_delta);
    }

    fn ifft(&self, shards: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.ifft(shards, offset, size, truncated_size, skew_delta);
    }

    fn mul(&self, blocks: &mut [[u8; 64]], logarithm: GfElement) {
        self.0.mul(blocks, logarithm);
    }

    /// The output depends only on `erasures`, whose elements from `truncated_size` on are zero.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        LAST_EVALUATION.with_borrow_mut(|[input, output]| {
            if input == erasures {
                return erasures.copy_from_slice(output);
            }
            *input = erasures.to_vec();
            DefaultEngine::eval_poly(erasures, truncated_size);
            *output = erasures.to_vec();
        });
    }
}

impl Drop for StripeEngine {
    fn drop(&mut self) {
        LAST_EVALUATION.take();
    }
}
