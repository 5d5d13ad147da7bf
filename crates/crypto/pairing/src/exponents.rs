//! The fixed exponents that both implementations use.

/// The absolute value of the curve's parameter z, which is negative.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

/// The lines of a Miller loop: 63 doublings and 5 additions.
pub const LINE_COUNT: usize = 68;

/// The digits in base p of -1 / ((p - z)(p^6 - 1)(p^2 + 1)) modulo (p^4 - p^2 + 1)/r. Digits and words are
/// little-endian.
#[rustfmt::skip]
const WITNESS_EXPONENT: [[u64; 6]; 4] = [
    [0x102ebbf8407287f4, 0x12df79806a76a947, 0xbaaae50da4bad32e,
     0x3df213eeb929a9dd, 0x7404d8b2a2d7166e, 0x067c134c76cd5b09],
    [0xeddf0b48c8c224dd, 0xf79cda9172fc59f6, 0x6dbde098dee6b448,
     0x8a9019a1b2f78204, 0x988f8f5f7c09c92d, 0x0c427e20f01e877a],
    [0x4b8d4db4048cba80, 0xf93d548212d79769, 0x90b2ab36f418c8f8,
     0xdb18c8490d5a146b, 0x440d75329731630f, 0x07faf468dfc74717],
    [0x518dfe91348dc78a, 0x07d5bdfbbf1f628f, 0, 0, 0, 0],
];

/// The bit length of p.
const DIGIT_BITS: usize = 381;

/// Iterates over the bits of [`CURVE_PARAMETER`] below its leading bit, in descending order.
pub fn iter_parameter_bits() -> impl Iterator<Item = bool> {
    (0..CURVE_PARAMETER.ilog2()).rev().map(|index| CURVE_PARAMETER >> index & 1 == 1)
}

/// Raises x to [`WITNESS_EXPONENT`], given `bases[i]` = x^(p^i). The four digits share their squarings (Straus).
pub fn raise_to_witness_exponent<T: Copy>(
    one: T,
    bases: [T; 4],
    multiply: impl Fn(&T, &T) -> T,
    square: impl Fn(&T) -> T,
) -> T {
    let mut subset_products = [one; 16];
    for subset in 1..subset_products.len() {
        let lowest_base = &bases[subset.trailing_zeros() as usize];
        subset_products[subset] = multiply(&subset_products[subset & (subset - 1)], lowest_base);
    }
    (0..DIGIT_BITS).rev().fold(one, |power, bit| {
        let append_bit = |subset: usize, digit: &[u64; 6]| 2 * subset + (digit[bit / 64] >> (bit % 64) & 1) as usize;
        match WITNESS_EXPONENT.iter().rfold(0, append_bit) {
            0 => square(&power),
            subset => multiply(&square(&power), &subset_products[subset]),
        }
    })
}
