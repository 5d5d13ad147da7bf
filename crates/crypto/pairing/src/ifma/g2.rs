//! Sums of points on the curve y^2 = x^3 + 4(1 + i), with an independent partial sum in each lane.

use super::{
    build_array,
    fp::Fp,
    fp2::{Fp2, ProductSums, multiply_pairs},
};
use blst::{blst_fp2, blst_p2, blst_p2_affine};

/// The homogeneous coordinates x, y and z of 8 points, with weight 1.
type Points = [[Fp2; 8]; 3];

/// Loads up to 8 points, and sets the other lanes to infinity.
///
/// Scaling all three coordinates does not change a point, so they need no conversion from blst's Montgomery factor.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn load_points(points: &[&blst_p2_affine]) -> Points {
    let load = |element: &blst_fp2| Fp2 { real: Fp::repack(&element.fp[0]), imaginary: Fp::repack(&element.fp[1]) };
    let (zero, one) = (Fp2::from_real(Fp::zero()), Fp2::from_real(Fp::one()));
    // SAFETY: blst returns a pointer to a static.
    let scaled_one = load(unsafe { &(*blst::blst_fp12_one()).fp6[0].fp2[0] });
    let [mut x, mut y, mut z] = [[zero; 8], [one; 8], [zero; 8]];
    for (lane, &point) in points.iter().enumerate() {
        // SAFETY: the pointer comes from a reference.
        if !unsafe { blst::blst_p2_affine_is_inf(point) } {
            (x[lane], y[lane], z[lane]) = (load(&point.x), load(&point.y), scaled_one);
        }
    }
    [x, y, z]
}

/// Adds the points of each lane with the formulas of Renes, Costello and Batina. They have no exceptions, because the
/// curve's order is odd. The largest weight of a factor is 72.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_points(left: &Points, right: &Points) -> Points {
    let squares: Points = build_array(|axis| ProductSums::new(&left[axis], &right[axis]).reduce());
    let compute_cross_term = |first: usize, second: usize| -> [Fp2; 8] {
        let add_axes = |points: &Points| build_array(|lane| points[first][lane] + points[second][lane]);
        let products = ProductSums::new(&add_axes(left), &add_axes(right)).reduce();
        build_array(|lane| products[lane] - squares[first][lane] - squares[second][lane])
    };
    let (xy, yz, xz) = (compute_cross_term(0, 1), compute_cross_term(1, 2), compute_cross_term(0, 2));
    let [xx, yy, zz] = &squares;
    let xx = build_array(|lane| xx[lane] * 3);
    let sum = build_array(|lane| yy[lane] + zz[lane].multiply_by_nonresidue() * 12);
    let difference = build_array(|lane| yy[lane] * 2 - sum[lane]);
    let xz = build_array(|lane| xz[lane].multiply_by_nonresidue() * 12);
    let negated_xz = build_array(|lane| xz[lane] * -1);
    let terms = [[&xy, &difference, &yz, &negated_xz], [&sum, &difference, &xx, &xz], [&yz, &sum, &xx, &xy]];
    build_array(|axis| {
        let mut products = ProductSums::new(terms[axis][0], terms[axis][1]);
        products.add_products(terms[axis][2], terms[axis][3]);
        products.reduce()
    })
}

/// See [`crate::sum_g2`].
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn sum_g2(points: &[&blst_p2_affine]) -> blst_p2 {
    let Some((first_batch, rest)) = points.split_at_checked(8) else { return crate::portable::sum_g2(points) };
    let mut sums = load_points(first_batch);
    for batch in rest.chunks(8) {
        sums = add_points(&sums, &load_points(batch));
    }
    for distance in [4, 2, 1] {
        sums = add_points(&sums, &build_array(|axis| build_array(|lane| sums[axis][lane ^ distance])));
    }
    // blst's coordinates are Jacobian.
    let [x, y, z] = sums.map(|coordinates| coordinates[0]);
    let [x, zz] = multiply_pairs([(x, z), (z, z)]);
    let [y] = multiply_pairs([(y, zz)]);
    blst_p2 { x: x.to_blst(), y: y.to_blst(), z: z.to_blst() }
}
