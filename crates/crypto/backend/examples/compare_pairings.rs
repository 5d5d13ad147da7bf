//! Times each operation of `slotsim-pairing` beside blst's, in interleaved rounds, for `journal/decisions/pairing.md`.
//!
//! Usage: `cargo run --release -p slotsim-backend --example compare_pairings`

use blst::{blst_fp12, blst_p1, blst_p1_affine, blst_p2_affine, min_sig};
use slotsim_backend::get_thread_cpu_time;
use slotsim_pairing::{
    clear_cofactor, compute_residue_witness, is_pairing_product_one, portable, verify_residue_witness,
};
use std::hint::black_box;

const SAMPLE_COUNT: usize = 301;

/// Larger than the L2 cache.
const EVICTION_BYTES: usize = 4 << 20;

/// Prints the median thread CPU time of each action: with warm caches, and after an eviction of L1 and L2.
fn compare(name: &str, actions: [&dyn Fn(); 2]) {
    let mut buffer = vec![0_u8; EVICTION_BYTES];
    print!("{name:<20}");
    for evicted_length in [0, EVICTION_BYTES] {
        let mut samples = [Vec::new(), Vec::new()];
        for index in 0..2 * SAMPLE_COUNT {
            black_box(&mut buffer[..evicted_length]).iter_mut().for_each(|byte| *byte ^= 1);
            let start = get_thread_cpu_time();
            actions[index % 2]();
            samples[index % 2].push(get_thread_cpu_time() - start);
        }
        for mut nanos in samples {
            print!("{:>14.1}", *nanos.select_nth_unstable(SAMPLE_COUNT / 2).1 as f64 / 1e3);
        }
    }
    println!();
}

fn main() {
    let secret = min_sig::SecretKey::key_gen(&[7; 32], &[]).expect("32 bytes of key material are sufficient");
    let key: blst_p2_affine = secret.sk_to_pk().into();
    let [signature, message]: [blst_p1_affine; 2] = [b"a", b"b"].map(|text| secret.sign(text, &[], &[]).into());
    let mut point = blst_p1::default();
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_p1_from_affine(&mut point, &message) };
    println!("{:<20}{:>14}{:>14}{:>14}{:>14}", "microseconds", "blst", "slotsim", "blst, cold", "slotsim, cold");
    let run_blst_loop = || blst_fp12::miller_loop_n(&[key, key], &[signature, message]);
    let run_blst_check = || _ = black_box(run_blst_loop().final_exp());
    let witness = compute_residue_witness(&signature, &message, &key);
    compare(
        "portable Miller loop",
        [&|| _ = black_box(run_blst_loop()), &|| {
            _ = black_box(portable::compute_miller_product(&signature, &message, &key, None))
        }],
    );
    compare("pairing check", [&run_blst_check, &|| _ = black_box(is_pairing_product_one(&signature, &message, &key))]);
    compare(
        "witness computation",
        [&run_blst_check, &|| _ = black_box(compute_residue_witness(&signature, &message, &key))],
    );
    compare(
        "witness check",
        [&run_blst_check, &|| _ = black_box(verify_residue_witness(&signature, &message, &key, &witness))],
    );
    compare(
        "cofactor clearing",
        [&|| assert!(portable::is_in_g1(&signature)), &|| _ = black_box(clear_cofactor(&signature))],
    );
    compare(
        "subgroup check",
        [&|| assert!(portable::is_in_g1(&signature)), &|| assert!(slotsim_pairing::is_in_g1(&signature))],
    );
    // SAFETY: every pointer comes from a reference.
    let multiply_with_blst =
        || unsafe { blst::blst_sign_pk_in_g2(&mut blst_p1::default(), &point, <&blst::blst_scalar>::from(&secret)) };
    compare(
        "G1 multiplication",
        [&multiply_with_blst, &|| {
            black_box(slotsim_pairing::multiply_g1(&point, (&secret).into()));
        }],
    );
    let derive_key = |index: u16| min_sig::SecretKey::key_gen(&index.to_le_bytes().repeat(16), &[]).expect("32 bytes");
    let keys: Vec<blst_p2_affine> = (0..10_000).map(|index| derive_key(index).sk_to_pk().into()).collect();
    for key_count in [8, 32, 333, 10_000] {
        let keys: Vec<_> = keys[..key_count].iter().collect();
        compare(
            &format!("sum of {key_count} keys"),
            [&|| _ = black_box(portable::sum_g2(&keys)), &|| _ = black_box(slotsim_pairing::sum_g2(&keys))],
        );
    }
}
