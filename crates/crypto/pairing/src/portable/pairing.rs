//! The Miller loop over two pairs, and the exponentiations that follow it.

use super::field::{add_fp, add_fp2, multiply_fp, multiply_fp2, subtract_fp, subtract_fp2};
use crate::exponents::{self, LINE_COUNT, iter_parameter_bits};
use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12, blst_p1_affine, blst_p2_affine};
use std::{iter::zip, sync::LazyLock};

/// The line (c0, c1, c2) has the value c0 - 2x * c1 * w^2 + 2y * c2 * w^3 at the point (x, y) of G1.
type Line = blst_fp6;

/// The coefficients c1 and c2 of a [`Line`], scaled so that c0 is 1. The final exponentiation removes any factor in Fp2.
pub type ScaledLine = [blst_fp2; 2];

pub static GENERATOR_LINES: LazyLock<[ScaledLine; LINE_COUNT]> = LazyLock::new(|| {
    // SAFETY: blst returns a pointer to a static.
    compute_scaled_lines(unsafe { &*blst::blst_p2_affine_generator() }).expect("no line of the generator has a c0 of 0")
});

/// Returns `None` if a line cannot be scaled, as for infinity.
pub fn compute_scaled_lines(point: &blst_p2_affine) -> Option<[ScaledLine; LINE_COUNT]> {
    let lines = compute_lines(point);
    let scale_line = |Line { fp2: [c0, c1, c2] }| {
        let mut inverse = blst_fp2::default();
        // SAFETY: every pointer comes from a reference.
        unsafe { blst::blst_fp2_inverse(&mut inverse, &c0) };
        [multiply_fp2(&c1, &inverse), multiply_fp2(&c2, &inverse)]
    };
    lines.iter().all(|line| line.fp2[0] != blst_fp2::default()).then(|| lines.map(scale_line))
}

fn compute_lines(point: &blst_p2_affine) -> [Line; LINE_COUNT] {
    let mut lines = [Line::default(); LINE_COUNT];
    // SAFETY: `lines` has the 68 elements that blst writes.
    unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), point) };
    lines
}

/// Returns a function that maps c1 and c2 of a [`Line`] to the coefficients of w^2 and w^3 at `point`.
fn create_line_evaluator(point: &blst_p1_affine) -> impl Fn(&blst_fp2, &blst_fp2) -> [blst_fp2; 2] {
    let (x, y) = (subtract_fp(&blst_fp::default(), &add_fp(&point.x, &point.x)), add_fp(&point.y, &point.y));
    let scale = |element: &blst_fp2, factor: &blst_fp| blst_fp2 {
        fp: [multiply_fp(&element.fp[0], factor), multiply_fp(&element.fp[1], factor)],
    };
    move |c1, c2| [scale(c1, &x), scale(c2, &y)]
}

/// Returns (1 + a w^2 + b w^3)(c + d w^2 + e w^3), where w^6 = 1 + i.
fn multiply_lines([a, b]: &[blst_fp2; 2], c: &blst_fp2, [d, e]: &[blst_fp2; 2]) -> blst_fp12 {
    let (ad, be) = (multiply_fp2(a, d), multiply_fp2(b, e));
    let wrapped = blst_fp2 { fp: [subtract_fp(&be.fp[0], &be.fp[1]), add_fp(&be.fp[0], &be.fp[1])] };
    let cross_term = subtract_fp2(&multiply_fp2(&add_fp2(a, b), &add_fp2(d, e)), &add_fp2(&ad, &be));
    let even_powers = [add_fp2(c, &wrapped), add_fp2(&multiply_fp2(a, c), d), ad];
    let odd_powers = [blst_fp2::default(), add_fp2(&multiply_fp2(b, c), e), cross_term];
    blst_fp12 { fp6: [blst_fp6 { fp2: even_powers }, blst_fp6 { fp2: odd_powers }] }
}

/// Returns the product of the Miller functions of -z for (`signature`, generator of G2) and (`message`,
/// `negated_key`), times `witness`^-z. All three factors share their squarings.
pub fn compute_miller_product(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
    witness: Option<&blst_fp12>,
) -> blst_fp12 {
    let (evaluate_at_signature, evaluate_at_message) =
        (create_line_evaluator(signature), create_line_evaluator(message));
    let key_lines = compute_lines(negated_key);
    let mut lines = zip(&*GENERATOR_LINES, &key_lines);
    let mut multiply_by_next_lines = |product: &mut blst_fp12| {
        let ([a, b], Line { fp2: [c, d, e] }) = lines.next().expect("the tables have a line for each step");
        *product *= multiply_lines(&evaluate_at_signature(a, b), c, &evaluate_at_message(d, e));
    };
    let mut product = witness.copied().unwrap_or_default();
    for is_set in iter_parameter_bits() {
        let pointer = &raw mut product;
        // SAFETY: the pointer is valid, and blst allows the output to be the input.
        unsafe { blst::blst_fp12_sqr(pointer, pointer) };
        multiply_by_next_lines(&mut product);
        if is_set {
            multiply_by_next_lines(&mut product);
            if let Some(witness) = witness {
                product *= *witness;
            }
        }
    }
    product
}

/// Returns the product of the Miller functions of -z for `pairs`, each with the lines of its point of G2.
pub fn compute_fixed_product(pairs: &[(blst_p1_affine, &[ScaledLine])]) -> blst_fp12 {
    let evaluators = Vec::from_iter(pairs.iter().map(|(point, _)| create_line_evaluator(point)));
    let (one, mut product, mut line_indices) = (blst_fp12::default().fp6[0].fp2[0], blst_fp12::default(), 0..);
    for is_set in iter_parameter_bits() {
        let pointer = &raw mut product;
        // SAFETY: the pointer is valid, and blst allows the output to be the input.
        unsafe { blst::blst_fp12_sqr(pointer, pointer) };
        for line_index in line_indices.by_ref().take(1 + usize::from(is_set)) {
            let mut values = zip(&evaluators, pairs)
                .map(|(evaluate_line, (_, lines))| evaluate_line(&lines[line_index][0], &lines[line_index][1]));
            while let Some(value) = values.next() {
                product *= multiply_lines(&value, &one, &values.next().unwrap_or_default());
            }
        }
    }
    product
}

pub fn apply_final_exponentiation(value: &blst_fp12) -> blst_fp12 {
    value.final_exp()
}

/// `bases` must be in the cyclotomic subgroup.
pub fn raise_to_witness_exponent(bases: &[blst_fp12; 4]) -> blst_fp12 {
    let square = |element: &blst_fp12| {
        let mut square = blst_fp12::default();
        // SAFETY: every pointer comes from a reference.
        unsafe { blst::blst_fp12_cyclotomic_sqr(&mut square, element) };
        square
    };
    exponents::raise_to_witness_exponent(blst_fp12::default(), *bases, |left, right| *left * *right, square)
}
