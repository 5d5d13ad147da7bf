//! The digits of a scalar for a multiplication in G1 that uses the endomorphism.

use crate::exponents::CURVE_PARAMETER;
use blst::blst_scalar;

/// The number of odd multiples in the table of a scalar multiplication.
pub const TABLE_LENGTH: usize = 8;

/// The digits of half a scalar: 128 bits and a carry.
const DIGIT_COUNT: usize = 129;

/// Returns the remainder and the quotient of `scalar` / z^2. Both are below z^2, because the order of G1 is below z^4.
fn split_scalar(scalar: &blst_scalar) -> [u128; 2] {
    let divisor = u128::from(CURVE_PARAMETER);
    let mut quotient = scalar.b;
    let [low, high] = [(); 2].map(|()| {
        quotient.iter_mut().rev().fold(0, |remainder, byte| {
            let dividend = remainder << 8 | u128::from(*byte);
            *byte = (dividend / divisor) as u8;
            dividend % divisor
        })
    });
    [high * divisor + low, u128::from_le_bytes(std::array::from_fn(|index| quotient[index]))]
}

/// Returns the windowed non-adjacent form of `value`: digits of radix 2 that are zero or odd, from the lowest.
fn compute_digits(mut value: u128) -> [i8; DIGIT_COUNT] {
    const WINDOW: i8 = 4 * TABLE_LENGTH as i8;
    std::array::from_fn(|_| {
        let residue = (value % WINDOW as u128) as i8;
        let digit = if residue % 2 == 0 { 0 } else { (residue + WINDOW / 2) % WINDOW - WINDOW / 2 };
        value = value.wrapping_sub(digit as u128) / 2;
        digit
    })
}

/// Iterates over the digits of a and b with `scalar` = a + b * z^2, from the highest.
pub fn iter_scalar_digits(scalar: &blst_scalar) -> impl Iterator<Item = [i8; 2]> {
    let [low, high] = split_scalar(scalar).map(compute_digits);
    low.into_iter().zip(high).rev().map(Into::into)
}

/// Iterates over the bits of both halves of `randomizer`, highest first. A digit is the first half's bit plus twice the second's.
pub fn iter_randomizer_digits([low, high]: [u32; 2]) -> impl Iterator<Item = usize> {
    (0..u32::BITS).rev().map(move |bit| ((low >> bit & 1) + 2 * (high >> bit & 1)) as usize)
}
