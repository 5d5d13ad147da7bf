//! The Miller loop over two pairs, and the final exponentiation.

use super::{
    fp::Fp,
    fp2::{Fp2, multiply_pairs},
    fp12::Fp12,
    lanes,
};
use crate::{
    exponents::{self, iter_parameter_bits},
    portable::{self, GENERATOR_LINES},
};
use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};
use std::sync::OnceLock;

/// The powers of w that have a coefficient in a [`Line`].
const LINE_POWERS: [usize; 3] = [0, 2, 3];

/// The line (c0, c1, c2) has the value c0 + c1 * x * w^2 + c2 * y * w^3 at the point (x, y) of G1. The final
/// exponentiation removes any factor in Fp2.
type Line = [Fp2; 3];

/// The coefficients c1 and c2 of a [`Line`] whose c0 is 1.
pub type ScaledLine = [Fp2; 2];

/// Returns the lines of the generator of G2: 17 KB, which the first call computes.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn get_generator_lines() -> &'static [ScaledLine] {
    static LINES: OnceLock<Vec<ScaledLine>> = OnceLock::new();
    LINES.get_or_init(|| convert_lines(&*GENERATOR_LINES))
}

#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn convert_lines(lines: &[portable::ScaledLine]) -> Vec<ScaledLine> {
    // blst evaluates its lines at (-2x, 2y).
    lines.iter().map(|[c1, c2]| [Fp2::from_blst(c1) * -2, Fp2::from_blst(c2) * 2]).collect()
}

/// The state of the Miller loop. The G1 points are affine, with coordinates embedded in Fp2.
struct MillerLoop {
    signature: [Fp2; 2],
    message: [Fp2; 2],
    key: [Fp2; 2],
    /// A multiple of `key` in homogeneous coordinates, with a weight of up to 9.
    multiple: [Fp2; 3],
}

impl MillerLoop {
    /// Doubles `multiple`. Returns `generator_line` at the signature and the tangent at the message.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double_multiple(&mut self, generator_line: &ScaledLine) -> (ScaledLine, Line) {
        let ([x, y, z], [c1, c2]) = (self.multiple, *generator_line);
        let [xx, yy, zz, xy, yz, c1, c2] =
            multiply_pairs([(x, x), (y, y), (z, z), (x, y), (y, z), (c1, self.signature[0]), (c2, self.signature[1])]);
        // The curve is y^2 = x^3 + b with b = 4(1 + i). `difference` has the largest weight, 73.
        let b3_zz = zz.multiply_by_nonresidue() * 12;
        let difference = yy - b3_zz * 3;
        let [new_x, y_first, y_second, new_z, tangent_x, tangent_y] = multiply_pairs([
            (xy, difference),
            (yy + b3_zz, difference),
            (yy, b3_zz),
            (yy, yz),
            (xx, self.message[0]),
            (yz, self.message[1]),
        ]);
        self.multiple = [new_x * 2, y_first + y_second * 8, new_z * 8];
        ([c1, c2], [yy - b3_zz, tangent_x * -3, tangent_y * 2])
    }

    /// Adds `key` to `multiple`. Returns `generator_line` at the signature and the chord at the message.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_key(&mut self, generator_line: &ScaledLine) -> (ScaledLine, Line) {
        let ([x, y, z], [c1, c2], [key_x, key_y]) = (self.multiple, *generator_line, self.key);
        let [scaled_key_x, scaled_key_y, c1, c2] =
            multiply_pairs([(key_x, z), (key_y, z), (c1, self.signature[0]), (c2, self.signature[1])]);
        let (dx, dy) = (x - scaled_key_x, y - scaled_key_y);
        let [dx2, dy2, dy_key_x, dx_key_y, chord_x, chord_y] = multiply_pairs([
            (dx, dx),
            (dy, dy),
            (dy, key_x),
            (dx, key_y),
            (dy, self.message[0]),
            (dx, self.message[1]),
        ]);
        let [dx3, z_dy2, x_dx2] = multiply_pairs([(dx, dx2), (z, dy2), (x, dx2)]);
        let scaled_x = dx3 + z_dy2 - x_dx2 * 2;
        let [new_x, y_first, y_second, new_z] =
            multiply_pairs([(dx, scaled_x), (dy, x_dx2 - scaled_x), (dx3, y), (dx3, z)]);
        self.multiple = [new_x, y_first - y_second, new_z];
        ([c1, c2], [dy_key_x - dx_key_y, chord_x * -1, chord_y])
    }

    /// Returns the product of both Miller functions and `witness`^-z.
    ///
    /// Among the points of the curve, only a key of order 13 is an exception of the addition formula. The product is
    /// then zero, as in blst.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn compute_product(&mut self, witness: Option<Fp12>) -> Fp12 {
        let mut generator_lines = get_generator_lines().iter();
        let mut get_next_line = || generator_lines.next().expect("the table has a line for each step");
        let multiply_by_lines = |product: &Fp12, (first, second): &(ScaledLine, Line)| {
            product.multiply_by_terms(&LINE_POWERS[1..], first).add(product).multiply_by_terms(&LINE_POWERS, second)
        };
        let mut product = witness.unwrap_or(Fp12::one());
        for is_set in iter_parameter_bits() {
            product = multiply_by_lines(&product.square(), &self.double_multiple(get_next_line()));
            if is_set {
                product = multiply_by_lines(&product, &self.add_key(get_next_line()));
                if let Some(witness) = &witness {
                    product = product.multiply(witness);
                }
            }
        }
        product
    }
}

/// Raises `base`, an element of the cyclotomic subgroup with weight 1, to the power z. The result has weight 1.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_to_parameter(base: &Fp12) -> Fp12 {
    let mut power = *base;
    for (index, is_set) in iter_parameter_bits().enumerate() {
        power = power.square_cyclotomic();
        // Consecutive squarings give the weights 14, 40, 92 and 196.
        if index % 4 == 3 {
            power = power.reduce();
        }
        if is_set {
            power = power.multiply(base);
        }
    }
    power.reduce().conjugate()
}

/// Raises `value` to the power 3(p^12 - 1)/r, as blst does.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn apply_final_exponentiation(value: &blst_fp12) -> blst_fp12 {
    let value = Fp12::from_blst(value);
    let unitary = value.conjugate().multiply(&value.invert());
    let base = unitary.apply_frobenius::<2>().multiply(&unitary);
    // The remaining exponent is (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3 (Hayashida, Hayasaka and Teruya).
    let mut power = base;
    for _ in 0..2 {
        power = raise_to_parameter(&power).multiply(&power.conjugate());
    }
    power = raise_to_parameter(&power).multiply(&power.apply_frobenius::<1>());
    power = raise_to_parameter(&raise_to_parameter(&power))
        .multiply(&power.apply_frobenius::<2>())
        .multiply(&power.conjugate());
    power.multiply(&base.square_cyclotomic()).multiply(&base).to_blst()
}

/// `bases` must be in the cyclotomic subgroup.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn raise_to_witness_exponent(bases: &[blst_fp12; 4]) -> blst_fp12 {
    let bases = bases.map(|base| Fp12::from_blst(&base));
    let square = |element: &Fp12| element.square_cyclotomic().reduce();
    exponents::raise_to_witness_exponent(Fp12::one(), bases, |left, right| left.multiply(right), square).to_blst()
}

/// See [`crate::portable::compute_miller_product`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn compute_miller_product(
    signature: &blst_p1_affine,
    message: &blst_p1_affine,
    negated_key: &blst_p2_affine,
    witness: Option<&blst_fp12>,
) -> blst_fp12 {
    let embed = |point: &blst_p1_affine| [point.x, point.y].map(|value| Fp2::from_real(Fp::from_blst(&value)));
    let key = [Fp2::from_blst(&negated_key.x), Fp2::from_blst(&negated_key.y)];
    let multiple = [key[0], key[1], Fp2::from_real(Fp::one())];
    let mut miller_loop = MillerLoop { signature: embed(signature), message: embed(message), key, multiple };
    miller_loop.compute_product(witness.map(|witness| Fp12::from_blst(witness))).to_blst()
}

/// See [`portable::compute_fixed_product`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn compute_fixed_product(pairs: &[(blst_p1_affine, &[ScaledLine])]) -> blst_fp12 {
    /// Each line adds 1 to the weight of the product.
    const LINES_PER_REDUCTION: usize = 64;
    let pairs =
        Vec::from_iter(pairs.iter().map(|(point, lines)| ([point.x, point.y].map(|it| Fp::from_blst(&it)), *lines)));
    let (mut product, mut line_indices) = (Fp12::one(), 0..);
    for is_set in iter_parameter_bits() {
        product = product.square();
        for line_index in line_indices.by_ref().take(1 + usize::from(is_set)) {
            for block in pairs.chunks(LINES_PER_REDUCTION) {
                // The coefficients of two lines fill the lanes.
                for couple in block.chunks(2) {
                    let (([x, y], first_lines), ([u, v], last_lines)) = (couple[0], couple[couple.len() - 1]);
                    let ([a, b], [c, d]) = (first_lines[line_index], last_lines[line_index]);
                    #[rustfmt::skip]
                    let values = lanes::multiply_pairs([
                        (a.real, x), (a.imaginary, x), (b.real, y), (b.imaginary, y),
                        (c.real, u), (c.imaginary, u), (d.real, v), (d.imaginary, v),
                    ]);
                    for parts in values.chunks(4).take(couple.len()) {
                        let line = [0, 2].map(|index| Fp2 { real: parts[index], imaginary: parts[index + 1] });
                        product = product.multiply_by_terms(&LINE_POWERS[1..], &line).add(&product);
                    }
                }
                product = product.reduce();
            }
        }
    }
    product.to_blst()
}
