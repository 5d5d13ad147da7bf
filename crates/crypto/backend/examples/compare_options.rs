//! Times the alternatives that `journal/decisions/cryptography-and-coding.md` compares, in interleaved rounds.
//!
//! Usage: `cargo run --release -p slotsim-backend --example compare_options`

use blst::{MultiPoint, blst_fp6, blst_fp12, blst_p1_affine, blst_p2_affine, min_sig};
use sha2::Digest;
use slotsim_backend::get_thread_cpu_time;
use std::hint::black_box;

const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

fn measure<T>(name: &str, iteration_count: u32, mut action: impl FnMut() -> T) {
    let start = get_thread_cpu_time();
    (0..iteration_count).for_each(|_| drop(black_box(action())));
    println!("{name:<60}{:>10.2} us", (get_thread_cpu_time() - start) as f64 / 1e3 / f64::from(iteration_count));
}

fn compare_leaf_hashes() {
    let shard = vec![7; 6016];
    measure("6,016-byte leaf: BLAKE3", 2000, || blake3::hash(black_box(&shard)));
    measure("6,016-byte leaf: SHA-256", 2000, || sha2::Sha256::digest(black_box(&shard)));
    for padded_length in [8192, 16_384] {
        measure(&format!("6,016-byte leaf: BLAKE3, padded to {padded_length}"), 2000, || {
            let mut padded = [0; 16_384];
            padded[..shard.len()].copy_from_slice(black_box(&shard));
            blake3::hash(&padded[..padded_length])
        });
    }
    let chunk = vec![7; 65_537];
    measure("64 KiB leaf: BLAKE3, domain in the key", 500, || blake3::keyed_hash(&[1; 32], black_box(&chunk[1..])));
    measure("64 KiB leaf: BLAKE3, domain in a 1-byte prefix", 500, || {
        blake3::Hasher::new().update(&[1]).update(black_box(&chunk[1..])).finalize()
    });
}

fn compare_key_sums(keys: &[min_sig::PublicKey]) {
    let references: Vec<_> = keys.iter().collect();
    let points: Vec<blst_p2_affine> = keys.iter().map(|&key| key.into()).collect();
    for key_count in [667, 333] {
        measure(&format!("sum of {key_count} keys: one by one"), 20, || {
            min_sig::AggregatePublicKey::aggregate(&references[..key_count], false)
        });
        measure(&format!("sum of {key_count} keys: batched affine"), 20, || points[..key_count].add());
    }
    let (compressed, uncompressed) = (keys[0].compress(), keys[0].serialize());
    measure("loading a key: compressed, subgroup check", 200, || min_sig::PublicKey::key_validate(&compressed));
    measure("loading a key: uncompressed", 200, || min_sig::PublicKey::deserialize(&uncompressed));
}

fn compare_pairings(secret: &min_sig::SecretKey) {
    let (key, signature) = (secret.sk_to_pk(), secret.sign(b"message", SUITE, &[]));
    measure("verification: blst's `verify`", 100, || signature.verify(true, b"message", SUITE, &[], &key, false));
    measure("signature subgroup check", 100, || signature.subgroup_check());
    let (g1, g2): (blst_p1_affine, blst_p2_affine) = (signature.into(), key.into());
    measure("Miller loops: separate", 100, || blst_fp12::miller_loop(&g2, &g1) * blst_fp12::miller_loop(&g2, &g1));
    measure("Miller loops: shared squarings", 100, || blst_fp12::miller_loop_n(&[g2, g2], &[g1, g1]));
    let mut lines = [blst_fp6::default(); 68];
    // SAFETY: `lines` has the 68 elements that blst writes.
    unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), &g2) };
    measure("Miller loops: precomputed lines for the generator", 100, || {
        let mut result = blst_fp12::default();
        // SAFETY: `lines` has the 68 elements that blst reads.
        unsafe { blst::blst_miller_loop_lines(&mut result, lines.as_ptr(), &g1) };
        result * blst_fp12::miller_loop(&g2, &g1)
    });
    let product = blst_fp12::miller_loop(&g2, &g1);
    measure("final exponentiation", 100, || product.final_exp());
}

fn main() {
    let derive_secret = |index: u32| min_sig::SecretKey::key_gen(blake3::hash(&index.to_le_bytes()).as_bytes(), &[]);
    let secrets: Vec<_> = (0..667).flat_map(derive_secret).collect();
    let keys: Vec<_> = secrets.iter().map(min_sig::SecretKey::sk_to_pk).collect();
    for round in 1..=3 {
        println!("round {round}");
        compare_leaf_hashes();
        compare_key_sums(&keys);
        compare_pairings(&secrets[0]);
    }
}
