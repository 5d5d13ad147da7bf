//! Scalar multiplication and the subgroup check on the curve y^2 = x^3 + 4.

use super::{fp::Fp, lanes::multiply_pairs};
use crate::{
    exponents::iter_parameter_bits,
    scalar::{TABLE_LENGTH, iter_randomizer_digits, iter_scalar_digits},
};
use blst::{blst_p1, blst_p1_affine, blst_scalar};

/// The cube root of unity for which z^2 * (x, y) = (root * x, -y) holds in G1, as limbs of an [`Fp`].
#[rustfmt::skip]
const CUBE_ROOT: [i64; 8] = [
    0xd75aaff33455f, 0xd095356b7cbb6, 0x953a2f6fa079f, 0x1080cf0a3d697,
    0x3f7de3465fe7c, 0x01f71fd6896ec, 0xd9dd9cc172747, 0x07d91,
];

/// A point in homogeneous coordinates, with a weight of up to 9.
///
/// The formulas are those of Renes, Costello and Batina. They have no exceptions, because the curve's order is odd.
#[derive(Clone, Copy)]
struct Point {
    x: Fp,
    y: Fp,
    z: Fp,
}

impl Point {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn infinity() -> Point {
        Point { x: Fp::zero(), y: Fp::one(), z: Fp::zero() }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_affine(point: &blst_p1_affine) -> Point {
        // blst encodes infinity as (0, 0).
        if *point == blst_p1_affine::default() {
            return Point::infinity();
        }
        Point { x: Fp::from_blst(&point.x), y: Fp::from_blst(&point.y), z: Fp::one() }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_blst(point: &blst_p1) -> Point {
        let (x, y, z) = (Fp::from_blst(&point.x), Fp::from_blst(&point.y), Fp::from_blst(&point.z));
        let [x, zz] = multiply_pairs([(x, z), (z, z)]);
        let [z] = multiply_pairs([(z, zz)]);
        Point { x, y, z }
    }

    /// blst's coordinates are Jacobian.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn to_blst(self) -> blst_p1 {
        let [x, zz] = multiply_pairs([(self.x, self.z), (self.z, self.z)]);
        let [y] = multiply_pairs([(self.y, zz)]);
        blst_p1 { x: x.to_blst(), y: y.to_blst(), z: self.z.to_blst() }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double(&self) -> Point {
        let Point { x, y, z } = *self;
        let [yy, zz, xy, yz] = multiply_pairs([(y, y), (z, z), (x, y), (y, z)]);
        let difference = yy - zz * 36;
        let [x, y_first, y_second, z] =
            multiply_pairs([(xy, difference), (yy + zz * 12, difference), (yy, zz * 12), (yy, yz)]);
        Point { x: x * 2, y: y_first + y_second * 8, z: z * 8 }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add(&self, other: &Point) -> Point {
        let [xx, yy, zz, xy, yz, xz] = multiply_pairs([
            (self.x, other.x),
            (self.y, other.y),
            (self.z, other.z),
            (self.x + self.y, other.x + other.y),
            (self.y + self.z, other.y + other.z),
            (self.x + self.z, other.x + other.z),
        ]);
        let (xy, yz, xz) = (xy - xx - yy, yz - yy - zz, (xz - xx - zz) * 12);
        let (sum, difference, xx) = (yy + zz * 12, yy - zz * 12, xx * 3);
        let [x_first, x_second, y_first, y_second, z_first, z_second] =
            multiply_pairs([(xy, difference), (yz, xz), (sum, difference), (xx, xz), (yz, sum), (xx, xy)]);
        Point { x: x_first - x_second, y: y_first + y_second, z: z_first + z_second }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn negate(&self) -> Point {
        Point { y: self.y * -1, ..*self }
    }

    /// Returns z^2 * `self` if and only if `self` is in G1 (Scott).
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn apply_endomorphism(&self) -> Point {
        let [x] = multiply_pairs([(self.x, Fp::from_limbs(CUBE_ROOT))]);
        Point { x, ..self.negate() }
    }

    /// Returns -z * `self`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_parameter(&self) -> Point {
        iter_parameter_bits().fold(*self, |sum, is_set| if is_set { sum.double().add(self) } else { sum.double() })
    }
}

/// See [`crate::is_in_g1`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn is_in_g1(point: &blst_p1_affine) -> bool {
    let point = Point::from_affine(point);
    point.multiply_by_parameter().multiply_by_parameter().add(&point.apply_endomorphism().negate()).z.is_zero()
}

/// See [`crate::clear_cofactor`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn clear_cofactor(point: &blst_p1_affine) -> blst_p1 {
    let point = Point::from_affine(point);
    point.multiply_by_parameter().add(&point).to_blst()
}

/// See [`crate::multiply_g1`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_g1(point: &blst_p1, scalar: &blst_scalar) -> blst_p1 {
    let mut multiples = [Point::from_blst(point); TABLE_LENGTH];
    let doubled = multiples[0].double();
    for index in 1..TABLE_LENGTH {
        multiples[index] = multiples[index - 1].add(&doubled);
    }
    let tables = [multiples, multiples.map(|multiple| multiple.apply_endomorphism())];
    let mut sum = Point::infinity();
    for digits in iter_scalar_digits(scalar) {
        sum = sum.double();
        for (table, digit) in tables.iter().zip(digits).filter(|(_, digit)| *digit != 0) {
            let multiple = table[usize::from(digit.unsigned_abs() / 2)];
            sum = sum.add(&if digit < 0 { multiple.negate() } else { multiple });
        }
    }
    sum.to_blst()
}

/// See [`crate::multiply_by_randomizer`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn multiply_by_randomizer(point: &blst_p1, randomizer: [u32; 2]) -> blst_p1 {
    if point.z == Default::default() {
        return *point;
    }
    let base = Point::from_blst(point);
    let image = base.apply_endomorphism();
    let (table, mut sum) = ([base, image, base.add(&image)], Point::infinity());
    for digit in iter_randomizer_digits(randomizer) {
        sum = sum.double();
        if digit > 0 {
            sum = sum.add(&table[digit - 1]);
        }
    }
    sum.to_blst()
}
