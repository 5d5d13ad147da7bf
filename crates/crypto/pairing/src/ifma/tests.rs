//! Compares each field operation with blst, up to the documented bounds. A CPU without IFMA skips these checks.

use super::{
    fp::{Fp, LIMB_BITS, MODULUS},
    fp2::{Fp2, ProductSums},
    fp12::Fp12,
    lanes::multiply_pairs,
    pairing::{apply_final_exponentiation, compute_miller_product, raise_to_witness_exponent},
};
use crate::{
    portable,
    tests::{call_blst, draw_curve_point},
};
use blst::{blst_fp, blst_fp2, blst_fp12};
use fastrand::Rng;
use std::{
    array::from_fn,
    io::{Write, stderr},
    thread,
};

const LIMB_RANGE: [i64; 2] = [1 - (1 << 12), (1 << LIMB_BITS) + (1 << 12) - 1];

/// With any lower limbs, the value stays in (-p/2, 3p/2).
const TOP_LIMB_RANGE: [i64; 2] = [-MODULUS[7] / 2 + 1, 3 * MODULUS[7] / 2 - 1];

fn run_seeded_cases(case_count: u64, check: unsafe fn(&mut Rng)) {
    if !super::is_supported() {
        // Unlike `eprintln!`, a direct write is not captured by the test harness.
        let name = thread::current().name().unwrap_or_default().to_owned();
        return writeln!(stderr(), "SKIPPED {name}: AVX-512 IFMA is unavailable").unwrap();
    }
    // SAFETY: `check` requires only the target features, and the CPU has them.
    (0..case_count).for_each(|seed| unsafe { check(&mut Rng::with_seed(seed)) });
}

/// Draws an element of weight `weight` whose limbs are all minimal, all maximal, or a mix with random ones.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn draw_fp(rng: &mut Rng, weight: i64) -> Fp {
    let pattern = rng.usize(..4);
    let limbs = from_fn(|index| {
        let [minimum, maximum] = if index == 7 { TOP_LIMB_RANGE } else { LIMB_RANGE };
        [minimum, maximum, rng.i64(minimum..=maximum)][if pattern == 3 { rng.usize(..3) } else { pattern }]
    });
    Fp::from_limbs(limbs) * if rng.bool() { weight } else { -weight }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn draw_fp2(rng: &mut Rng, weight: i64) -> Fp2 {
    Fp2 { real: draw_fp(rng, weight), imaginary: draw_fp(rng, weight) }
}

/// Evaluates the limbs with blst alone.
fn evaluate_limbs(element: Fp) -> blst_fp {
    let convert = |value: u64| -> blst_fp { call_blst!(blst_fp_from_uint64([value, 0, 0, 0, 0, 0].as_ptr())) };
    let radix_inverse: blst_fp = call_blst!(blst_fp_inverse(&convert(1 << LIMB_BITS)));
    element.to_limbs().into_iter().fold(blst_fp::default(), |sum, limb| {
        let term: blst_fp = call_blst!(blst_fp_cneg(&convert(limb.unsigned_abs()), limb < 0));
        let sum: blst_fp = call_blst!(blst_fp_add(&sum, &term));
        call_blst!(blst_fp_mul(&sum, &radix_inverse))
    })
}

fn assert_reduced(element: Fp) {
    for (index, limb) in element.to_limbs().into_iter().enumerate() {
        let [minimum, maximum] = if index == 7 { TOP_LIMB_RANGE } else { LIMB_RANGE };
        assert!((minimum..=maximum).contains(&limb), "limb {index} is {limb}");
    }
}

#[test]
fn base_field_equals_that_of_blst() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check(rng: &mut Rng) {
        let weight = [0, 1, 500, rng.i64(2..500)][rng.usize(..4)];
        let pairs: [_; 8] = from_fn(|_| (draw_fp(rng, weight), draw_fp(rng, 500)));
        for ((left, right), product) in pairs.into_iter().zip(multiply_pairs(pairs)) {
            let value = evaluate_limbs(left);
            assert_eq!(left.to_blst(), value);
            assert_eq!(evaluate_limbs(Fp::from_blst(&value)), value);
            assert_eq!(product.to_blst(), call_blst!(blst_fp_mul(&value, &right.to_blst())));
            assert!((Fp::from_limbs(MODULUS) * weight).is_zero());
            [product, left.reduce(), Fp::from_blst(&value)].into_iter().for_each(assert_reduced);
        }
    }
    run_seeded_cases(1000, check);
}

#[test]
fn longest_sum_of_products_equals_that_of_blst() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check(rng: &mut Rng) {
        let [left, right]: [[Fp2; 8]; 2] = from_fn(|_| from_fn(|_| draw_fp2(rng, 500)));
        let mut sums = ProductSums::new(&left, &right);
        (1..33).for_each(|_| sums.add_products(&left, &right));
        for (lane, sum) in sums.reduce().into_iter().enumerate() {
            let product: blst_fp2 = call_blst!(blst_fp2_mul(&left[lane].to_blst(), &right[lane].to_blst()));
            assert_eq!(sum.to_blst(), (Fp2::from_blst(&product) * 33).to_blst());
            [sum.real, sum.imaginary].into_iter().for_each(assert_reduced);
        }
    }
    run_seeded_cases(1000, check);
}

#[test]
fn extension_field_equals_that_of_blst() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check(rng: &mut Rng) {
        let [left, right] = from_fn(|_| Fp12(from_fn(|_| draw_fp2(rng, 125))));
        let value = left.to_blst();
        assert_eq!(left.multiply(&right).to_blst(), value * right.to_blst());
        assert_eq!(left.square().to_blst(), value * value);
        let expected: blst_fp12 = call_blst!(blst_fp12_cyclotomic_sqr(&value));
        assert_eq!(left.square_cyclotomic().to_blst(), expected);
        assert_eq!(apply_final_exponentiation(&value), value.final_exp());
    }
    run_seeded_cases(200, check);
}

/// The hosts of one run may have different CPUs, and each must accept the witnesses of the others.
#[test]
fn witnesses_equal_those_of_the_portable_implementation() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn check(rng: &mut Rng) {
        let [signature, message] = from_fn(|_| draw_curve_point(rng, blst::blst_p1_uncompress));
        let key = draw_curve_point(rng, blst::blst_p2_uncompress);
        let bases = from_fn(|_| Fp12(from_fn(|_| draw_fp2(rng, 1))).to_blst().final_exp());
        assert_eq!(raise_to_witness_exponent(&bases), portable::raise_to_witness_exponent(&bases));
        for witness in [None, Some(&blst_fp12::miller_loop(&key, &signature))] {
            let divisor = portable::compute_miller_product(&signature, &message, &key, witness);
            let ratio =
                compute_miller_product(&signature, &message, &key, witness) * portable::invert_element(&divisor);
            // A factor in Fp6 changes no witness.
            assert_eq!(ratio.fp6.map(|half| half == Default::default()), [false, true]);
        }
    }
    run_seeded_cases(20, check);
}
