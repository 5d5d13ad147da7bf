//! Compares the public operations, and those of `portable`, with blst.

use super::*;
use blst::BLST_ERROR;
use fastrand::Rng;

const GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";

/// Returns the little-endian bytes of a hexadecimal number.
fn parse_number(digits: &str) -> Vec<u8> {
    let parse_byte = |pair| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
    digits.as_bytes().rchunks(2).map(parse_byte).collect()
}

/// Returns what the blst function `$function` writes to its first parameter.
macro_rules! call_blst {
    ($function:ident($($argument:expr),*)) => {{
        let mut output = Default::default();
        // SAFETY: the tests pass references, blst's static points, and slices with their lengths.
        unsafe { blst::$function(&mut output, $($argument),*) };
        output
    }};
}
#[cfg(target_arch = "x86_64")]
pub(crate) use call_blst;

fn create_scalar(bytes: &[u8]) -> blst_scalar {
    call_blst!(blst_scalar_from_le_bytes(bytes.as_ptr(), bytes.len()))
}

fn draw_scalar(rng: &mut Rng) -> blst_scalar {
    create_scalar(&[(); 32].map(|()| rng.u8(..)))
}

fn draw_g1_point(rng: &mut Rng) -> blst_p1 {
    call_blst!(blst_p1_mult(blst::blst_p1_generator(), draw_scalar(rng).b.as_ptr(), 255))
}

fn convert_to_affine(point: &blst_p1) -> blst_p1_affine {
    call_blst!(blst_p1_to_affine(point))
}

/// Draws compressed points until `uncompress` accepts one. Almost no such point is in the subgroup.
pub fn draw_curve_point<T: Default>(
    rng: &mut Rng,
    uncompress: unsafe extern "C" fn(*mut T, *const u8) -> BLST_ERROR,
) -> T {
    loop {
        let (mut point, mut bytes) = (T::default(), [(); 96].map(|()| rng.u8(..)));
        bytes[0] = bytes[0] & 0x3f | 0x80;
        // SAFETY: `bytes` has the length of a compressed point of either curve.
        if unsafe { uncompress(&mut point, bytes.as_ptr()) } == BLST_ERROR::BLST_SUCCESS {
            return point;
        }
    }
}

#[test]
fn only_the_signature_of_the_message_and_key_verifies() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..50 {
        let (secret, message) = (draw_scalar(&mut rng), draw_g1_point(&mut rng));
        let signature = convert_to_affine(&multiply_g1(&message, &secret));
        let mut key: blst_p2 = call_blst!(blst_sk_to_pk_in_g2(&secret));
        let positive_key = call_blst!(blst_p2_to_affine(&key));
        key.y = call_blst!(blst_fp2_cneg(&key.y, true));
        let (negated_key, message) = (call_blst!(blst_p2_to_affine(&key)), convert_to_affine(&message));
        let other_point = convert_to_affine(&draw_g1_point(&mut rng));
        assert!(is_pairing_product_one(&signature, &message, &negated_key));
        let witness = compute_residue_witness(&signature, &message, &negated_key);
        assert!(verify_residue_witness(&signature, &message, &negated_key, &witness));
        let mut wrong_witness = witness;
        wrong_witness.fp2[rng.usize(..3)].fp[rng.usize(..2)] = other_point.x;
        assert!(!verify_residue_witness(&signature, &message, &negated_key, &wrong_witness));
        for (signature, message, key) in [
            (other_point, message, negated_key),
            (signature, other_point, negated_key),
            (signature, message, positive_key),
        ] {
            assert!(!is_pairing_product_one(&signature, &message, &key));
            for witness in [witness, Default::default(), compute_residue_witness(&signature, &message, &key)] {
                assert!(!verify_residue_witness(&signature, &message, &key, &witness));
            }
        }
    }
}

#[test]
fn pairing_product_equals_that_of_blst_inside_and_outside_the_subgroups() {
    // The cofactor of G2 divided by 13^2. The Miller loop of a key of order 13 reaches infinity.
    let cofactor_part = parse_number(
        "8d5fc7522f6c4d5a3c5663541d68b60a5f9bdc250555d81be2a9b0c6483045a5\
         b213dcb71085945e0aef29c5e8629edf4046db800a8373336b3150941cfdd",
    );
    let mut rng = Rng::with_seed(2);
    for _ in 0..10 {
        let curve_key = draw_curve_point(&mut rng, blst::blst_p2_uncompress);
        let mut small_key: blst_p2 = call_blst!(blst_p2_from_affine(&curve_key));
        for factor in [&cofactor_part, &parse_number(GROUP_ORDER)] {
            small_key = call_blst!(blst_p2_unchecked_mult(&small_key, factor.as_ptr(), 8 * factor.len()));
        }
        let annihilated: blst_p2 = call_blst!(blst_p2_unchecked_mult(&small_key, [13].as_ptr(), 8));
        assert!(annihilated.z == Default::default() && small_key.z != Default::default());
        let subgroup_key: blst_p2 = call_blst!(blst_sk_to_pk_in_g2(&draw_scalar(&mut rng)));
        let [subgroup_key, small_key] = [subgroup_key, small_key].map(|key| call_blst!(blst_p2_to_affine(&key)));
        for key in [subgroup_key, curve_key, small_key, blst_p2_affine::default()] {
            let curve_point = draw_curve_point(&mut rng, blst::blst_p1_uncompress);
            let points = [convert_to_affine(&draw_g1_point(&mut rng)), curve_point, blst_p1_affine::default()];
            for (signature, message) in points.iter().flat_map(|first| points.iter().map(move |second| (first, second)))
            {
                let generator = call_blst!(blst_p2_to_affine(blst::blst_p2_generator()));
                let mut expected = blst_fp12::miller_loop_n(&[generator, key], &[*signature, *message]).final_exp();
                // SAFETY: the pointer comes from a reference. blst's loop is for z, and ours is for -z.
                unsafe { blst::blst_fp12_conjugate(&mut expected) };
                for compute_product in [compute_miller_product, portable::compute_miller_product] {
                    assert_eq!(apply_final_exponentiation(&compute_product(signature, message, &key, None)), expected);
                }
                let witness = compute_residue_witness(signature, message, &key);
                assert!(
                    expected == blst_fp12::default() || !verify_residue_witness(signature, message, &key, &witness)
                );
                assert!(key != small_key || expected.fp6 == [blst::blst_fp6::default(); 2]);
            }
        }
    }
}

#[test]
fn every_cofactor_component_is_rejected_and_cleared() {
    let mut rng = Rng::with_seed(3);
    let order = parse_number(GROUP_ORDER);
    assert!(is_in_g1(&blst_p1_affine::default()));
    for index in 0..200 {
        let member = draw_g1_point(&mut rng);
        assert!(is_in_g1(&convert_to_affine(&member)));
        let curve_point = draw_curve_point(&mut rng, blst::blst_p1_uncompress);
        assert!(!is_in_g1(&curve_point));
        // This multiple has the order 1 or `prime`, because the exponent of the curve's group is (1 - z) * r.
        let prime = [3, 11, 10177, 859267, 52437899][index % 5];
        let mut torsion: blst_p1 = call_blst!(blst_p1_from_affine(&curve_point));
        for factor in [&order[..], &(0xd201_0000_0001_0001_u64 / prime).to_le_bytes()] {
            torsion = call_blst!(blst_p1_unchecked_mult(&torsion, factor.as_ptr(), 8 * factor.len()));
        }
        for point in [torsion, call_blst!(blst_p1_add_or_double(&torsion, &member))] {
            assert_eq!(is_in_g1(&convert_to_affine(&point)), torsion.z == Default::default());
            let factor = 0xd201_0000_0001_0001_u64.to_le_bytes();
            let expected = convert_to_affine(&call_blst!(blst_p1_unchecked_mult(&point, factor.as_ptr(), 64)));
            assert!(is_in_g1(&expected));
            for clear_cofactor in [clear_cofactor, portable::clear_cofactor] {
                assert_eq!(convert_to_affine(&clear_cofactor(&convert_to_affine(&point))), expected);
            }
        }
    }
}

#[test]
fn scalar_multiple_equals_that_of_blst() {
    let mut rng = Rng::with_seed(4);
    let mut largest = parse_number(GROUP_ORDER);
    largest[0] -= 1;
    let parameter_square = 0xd201_0000_0001_0000_u128.pow(2);
    let boundaries = (0..40).chain(parameter_square - 20..parameter_square + 20).chain([u128::MAX]);
    let mut scalars: Vec<_> = boundaries.map(|value| create_scalar(&value.to_le_bytes())).collect();
    scalars.push(create_scalar(&largest));
    scalars.extend((0..200).map(|_| draw_scalar(&mut rng)));
    for scalar in scalars {
        for point in [draw_g1_point(&mut rng), blst_p1::default()] {
            let expected = convert_to_affine(&call_blst!(blst_sign_pk_in_g2(&point, &scalar)));
            assert_eq!(convert_to_affine(&portable::multiply_g1(&point, &scalar)), expected);
            assert_eq!(convert_to_affine(&multiply_g1(&point, &scalar)), expected);
        }
    }
}

#[test]
fn sum_equals_that_of_blst_with_equal_opposite_and_infinite_points() {
    let mut rng = Rng::with_seed(5);
    let mut candidates = vec![blst_p2_affine::default()];
    for _ in 0..100 {
        let member: blst_p2 = call_blst!(blst_sk_to_pk_in_g2(&draw_scalar(&mut rng)));
        for point in [call_blst!(blst_p2_to_affine(&member)), draw_curve_point(&mut rng, blst::blst_p2_uncompress)] {
            candidates.extend([point, blst_p2_affine { y: call_blst!(blst_fp2_cneg(&point.y, true)), ..point }]);
        }
    }
    for point_count in (0..70).chain([333, 10_000]) {
        // With few candidates, most additions have equal, opposite or infinite operands.
        for range in [0..1, 1..2, 1..3, 0..3, 0..5, 0..candidates.len()] {
            let points: Vec<_> = (0..point_count).map(|_| &candidates[rng.usize(range.clone())]).collect();
            let add_point = |sum: blst_p2, point: &&_| call_blst!(blst_p2_add_or_double_affine(&sum, *point));
            let expected = points.iter().fold(blst_p2::default(), add_point);
            for sum in [sum_g2(&points), portable::sum_g2(&points)] {
                assert_eq!(sum, expected, "{point_count} points of candidates {range:?}");
            }
        }
    }
}

#[test]
fn fixed_product_equals_that_of_blst_for_any_number_of_pairs() {
    let mut rng = Rng::with_seed(11);
    let draw_key = |_| {
        let key = call_blst!(blst_sk_to_pk_in_g2(&draw_scalar(&mut rng)));
        call_blst!(blst_p2_to_affine(&key))
    };
    let keys: Vec<blst_p2_affine> = (0..131).map(draw_key).collect();
    let points = Vec::from_iter(keys.iter().map(|_| convert_to_affine(&draw_g1_point(&mut rng))));
    let fixed_keys = Vec::from_iter(keys.iter().map(|key| FixedKey::new(key).unwrap()));
    let lines = Vec::from_iter(keys.iter().map(|key| portable::compute_scaled_lines(key).unwrap()));
    for count in [1, 2, 3, 34, 64, 65, 131] {
        let mut expected = blst_fp12::miller_loop_n(&keys[..count], &points[..count]).final_exp();
        // SAFETY: the pointer comes from a reference. blst's loop is for z, and ours is for -z.
        unsafe { blst::blst_fp12_conjugate(&mut expected) };
        let pairs = Vec::from_iter(points.iter().copied().zip(&fixed_keys).take(count));
        let portable_pairs = Vec::from_iter(points.iter().copied().zip(lines.iter().map(|it| &it[..])).take(count));
        for product in [compute_fixed_product(&pairs), portable::compute_fixed_product(&portable_pairs)] {
            assert_eq!(apply_final_exponentiation(&product), expected, "{count} pairs");
        }
        assert!(!is_fixed_product_one(&pairs));
    }
    let negated_point = blst_p1_affine { y: call_blst!(blst_fp_cneg(&points[0].y, true)), ..points[0] };
    let pairs = [points[0], blst_p1_affine::default(), negated_point].map(|point| (point, &fixed_keys[0]));
    assert!(is_fixed_product_one(&pairs));
    assert!(FixedKey::new(&blst_p2_affine::default()).is_none());
}

#[test]
fn randomizer_multiplies_as_its_scalar_does_in_blst() {
    const PARAMETER_SQUARE: u128 = 0xd201_0000_0001_0000u128.pow(2);
    let mut rng = Rng::with_seed(12);
    let drawn_randomizers = [(); 30].map(|()| [rng.u32(..), rng.u32(..)]);
    for [low, high] in [[0, 0], [1, 0], [0, 1], [u32::MAX; 2]].into_iter().chain(drawn_randomizers) {
        for point in [draw_g1_point(&mut rng), blst_p1::default()] {
            let multiply = |point: &blst_p1, factor: u128| -> blst_p1 {
                call_blst!(blst_p1_mult(point, factor.to_le_bytes().as_ptr(), 128))
            };
            let high_part = multiply(&multiply(&point, PARAMETER_SQUARE), high.into());
            let expected = call_blst!(blst_p1_add_or_double(&multiply(&point, low.into()), &high_part));
            for multiply in [multiply_by_randomizer, portable::multiply_by_randomizer] {
                assert_eq!(convert_to_affine(&multiply(&point, [low, high])), convert_to_affine(&expected));
            }
        }
    }
}
