//! Multiples and sums of curve points.

use super::field::{multiply_fp, subtract_fp};
use crate::{
    exponents::iter_parameter_bits,
    scalar::{TABLE_LENGTH, iter_randomizer_digits, iter_scalar_digits},
};
use blst::{blst_fp, blst_p1, blst_p1_affine, blst_p2, blst_p2_affine, blst_scalar};

/// The cube root of unity for which z^2 * (x, y) = (root * x, -y) holds in G1, in Montgomery form.
const CUBE_ROOT: blst_fp = blst_fp {
    l: [
        0x30f1361b798a64e8,
        0xf3b8ddab7ece5a2a,
        0x16a8ca3ac61577f7,
        0xc26a2ff874fd029b,
        0x3636b76660701c6e,
        0x051ba4ab241b6160,
    ],
};

/// See [`crate::clear_cofactor`].
pub fn clear_cofactor(point: &blst_p1_affine) -> blst_p1 {
    let mut multiple = blst_p1::default();
    let pointer = &raw mut multiple;
    // SAFETY: every pointer is valid, and blst allows the output to be an input.
    unsafe {
        blst::blst_p1_from_affine(pointer, point);
        for is_set in iter_parameter_bits() {
            blst::blst_p1_double(pointer, pointer);
            if is_set {
                blst::blst_p1_add_or_double_affine(pointer, pointer, point);
            }
        }
        blst::blst_p1_add_or_double_affine(pointer, pointer, point);
    }
    multiple
}

/// See [`crate::is_in_g1`].
pub fn is_in_g1(point: &blst_p1_affine) -> bool {
    // SAFETY: the pointer comes from a reference.
    unsafe { blst::blst_p1_affine_in_g1(point) }
}

/// See [`crate::multiply_g1`]. It takes a quarter less time than blst's own, which runs in constant time.
pub fn multiply_g1(point: &blst_p1, scalar: &blst_scalar) -> blst_p1 {
    let (mut multiples, mut doubled, mut sum) = ([*point; TABLE_LENGTH], *point, blst_p1::default());
    let mut table = [blst_p1_affine::default(); TABLE_LENGTH];
    let pointer = &raw mut sum;
    // SAFETY: every pointer is valid, a null pointer marks a contiguous array, and an output may be an input.
    unsafe {
        blst::blst_p1_double(&mut doubled, point);
        for index in 1..TABLE_LENGTH {
            blst::blst_p1_add(&mut multiples[index], &multiples[index - 1], &doubled);
        }
        blst::blst_p1s_to_affine(table.as_mut_ptr(), [multiples.as_ptr(), std::ptr::null()].as_ptr(), TABLE_LENGTH);
        let tables = [
            table,
            table.map(|point| blst_p1_affine {
                x: multiply_fp(&point.x, &CUBE_ROOT),
                y: subtract_fp(&Default::default(), &point.y),
            }),
        ];
        for digits in iter_scalar_digits(scalar) {
            blst::blst_p1_double(pointer, pointer);
            for (table, digit) in tables.iter().zip(digits).filter(|(_, digit)| *digit != 0) {
                let mut multiple = table[usize::from(digit.unsigned_abs() / 2)];
                blst::blst_fp_cneg(&mut multiple.y, &{ multiple.y }, digit < 0);
                blst::blst_p1_add_or_double_affine(pointer, pointer, &multiple);
            }
        }
    }
    sum
}

/// See [`crate::multiply_by_randomizer`].
pub fn multiply_by_randomizer(point: &blst_p1, randomizer: [u32; 2]) -> blst_p1 {
    let image =
        blst_p1 { x: multiply_fp(&point.x, &CUBE_ROOT), y: subtract_fp(&Default::default(), &point.y), z: point.z };
    let (mut table, mut sum) = ([*point, image, image], blst_p1::default());
    let pointer = &raw mut sum;
    // SAFETY: every pointer is valid, and an output may be an input.
    unsafe {
        blst::blst_p1_add_or_double(&mut table[2], point, &image);
        for digit in iter_randomizer_digits(randomizer) {
            blst::blst_p1_double(pointer, pointer);
            if digit > 0 {
                blst::blst_p1_add_or_double(pointer, pointer, &table[digit - 1]);
            }
        }
    }
    sum
}

/// See [`crate::sum_g2`]. It adds in affine coordinates, with one shared inversion for each level of a tree.
pub fn sum_g2(points: &[&blst_p2_affine]) -> blst_p2 {
    let mut sum = blst_p2::default();
    if !points.is_empty() {
        // SAFETY: a reference has the layout of a non-null pointer, and the slice is passed with its length.
        unsafe { blst::blst_p2s_add(&mut sum, points.as_ptr().cast(), points.len()) };
    }
    sum
}
