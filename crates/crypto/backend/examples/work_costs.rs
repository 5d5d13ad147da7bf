//! Measures each kind of [`Work`] on the real backend, beside the duration that the virtual engine charges for it.
//!
//! Usage: `cargo run --release -p slotsim-backend --example work_costs`

use slotsim_backend::{KeySet, RealBackend, get_thread_cpu_time, get_work_duration};
use slotsim_types::{
    Aggregate, Backend, BlockRef, Config, Digest, NodeId, SigningDomain, Slot, Statement, Work, derive_index,
};
use std::{hint::black_box, sync::Arc};

const SAMPLE_COUNT: usize = 41;

/// Prints the median and maximum thread CPU time of `action`, which gets the index of the sample.
fn measure<T>(name: &str, charged: &[Work], mut action: impl FnMut(usize) -> T) {
    let take_sample = |index| {
        let start = get_thread_cpu_time();
        black_box(action(index));
        (get_thread_cpu_time() - start) as f64 / 1e3
    };
    let mut micros: Vec<f64> = (0..SAMPLE_COUNT).map(take_sample).collect();
    micros.sort_by(f64::total_cmp);
    let charged_micros = charged.iter().map(|&work| get_work_duration(work)).sum::<i64>() as f64 / 1e3;
    println!("{name:<58}{:>10.1}{:>10.1}{charged_micros:>10.1}", micros[SAMPLE_COUNT / 2], micros[SAMPLE_COUNT - 1]);
}

fn create_statement(slot: usize) -> Statement {
    Statement::new_prevote(BlockRef { slot: Slot(slot as u64), id: Digest::compute("block", &slot) })
}

/// Returns one aggregate for each sample, signed by the validators for which `is_signer(sample, validator)` holds.
fn create_aggregates(backend: &RealBackend, config: &Config, is_signer: impl Fn(u64, u64) -> bool) -> Vec<Aggregate> {
    let create_aggregate = |sample: usize| {
        let statement = create_statement(sample);
        let signers: Vec<_> = config.iter_validators().filter(|node| is_signer(sample as u64, node.0.into())).collect();
        let signatures: Vec<_> = signers.iter().map(|&signer| backend.sign_statement(signer, &statement)).collect();
        let signature = backend.combine_signatures(&signatures).expect("the signatures are valid");
        Aggregate { statement, signers: signers.into_iter().collect(), signature }
    };
    (0..SAMPLE_COUNT).map(create_aggregate).collect()
}

fn measure_signatures(backend: &RealBackend, config: &Config) {
    let (node, domain, digest) = (NodeId(0), SigningDomain::Block, Digest::default());
    measure("Ed25519 signing", &[Work::Ed25519Signing], |_| backend.sign(node, domain, &digest));
    let signature = backend.sign(node, domain, &digest);
    measure("Ed25519 verification", &[Work::Ed25519Verification], |_| {
        assert!(backend.verify(node, domain, &digest, &signature))
    });
    measure("BLS signing", &[Work::BlsSigning], |sample| backend.sign_statement(node, &create_statement(sample)));
    let signatures: Vec<_> = (0..32).map(|index| backend.sign_statement(NodeId(index), &create_statement(0))).collect();
    measure("BLS aggregation of 32", &[Work::BlsAggregation { signature_count: 32 }], |_| {
        backend.combine_signatures(&signatures)
    });

    let draw_percent = |sample, validator| derive_index(1, "signers", &[sample, validator], 100);
    let groups = config.list_validator_groups();
    let is_in_drawn_group = |sample, validator| {
        groups
            .iter()
            .zip(0..)
            .any(|(members, index)| draw_percent(sample, index) < 67 && members.contains(&NodeId(validator as u32)))
    };
    let signer_sets: [(_, &dyn Fn(u64, u64) -> bool); 4] = [
        ("32 signers", &|_, validator| validator < 32),
        ("2/3 of groups, as without faults", &is_in_drawn_group),
        ("2/3 of validators, independent sets", &|sample, validator| draw_percent(sample, validator) < 67),
        ("2/3 of validators, 10% differ", &|sample, validator| {
            (validator % 3 > 0) != (draw_percent(sample, validator) < 5)
        }),
    ];
    for (name, is_signer) in signer_sets {
        let aggregates = create_aggregates(backend, config, is_signer);
        measure(&format!("BLS verification, {name}"), &[Work::BlsVerification], |sample| {
            assert!(backend.verify_aggregate(&aggregates[sample]))
        });
        let mut hints = Vec::new();
        measure("  computing its hint", &[Work::BlsHintComputation], |sample| {
            hints.push(backend.compute_hint(&aggregates[sample]))
        });
        measure("  with its hint", &[Work::BlsHintedVerification], |sample| {
            assert!(backend.verify_with_hint(&aggregates[sample], &hints[sample]))
        });
    }
}

fn measure_payloads(backend: &RealBackend, config: &Config, byte_count: u32) {
    println!("payload of {byte_count} bytes");
    let (encoding, execution) = (Work::Encoding { byte_count }, Work::Execution { byte_count });
    let state = backend.create_genesis_state();
    let build =
        |slot: usize| backend.build_payload(&*state, Slot(slot as u64), config.get_builder_id(0), byte_count, &[]);
    measure("  generation and encoding", &[execution, encoding], build);
    let encoded = build(1);
    let payload = encoded.get_payload();
    measure("  execution", &[execution], |_| state.execute(&payload));
    measure("  a losing builder's slot: both of the above", &[execution, encoding, execution], |slot| {
        (build(slot), state.execute(&payload))
    });
    measure("  generation, encoding and every fragment", &[execution, encoding], |slot| {
        let encoded = build(slot);
        (
            encoded.get_payload(),
            config.iter_validators().map(|validator| encoded.get_shard(validator)).collect::<Vec<_>>(),
        )
    });
    measure("  encoding", &[encoding], |_| backend.encode_payload(&payload).expect("the payload is valid"));
    let shards: Vec<_> = config.iter_validators().step_by(3).map(|validator| encoded.get_shard(validator)).collect();
    measure("  rebuild", &[Work::Decoding { byte_count }, encoding], |_| {
        backend.rebuild_payload(payload.id, &shards).expect("there are W shards")
    });
    measure("  chunk verification", &[Work::Hashing { byte_count: config.get_chunk_length(byte_count, 0) }], |_| {
        assert!(backend.verify_chunk(&payload.chunks[0]))
    });
    measure("  shard verification", &[Work::Hashing { byte_count: config.get_shard_length(byte_count) }], |sample| {
        assert!(backend.verify_shard(&shards[sample]))
    });
}

fn main() -> Result<(), slotsim_backend::BackendError> {
    let config = Arc::new(Config::new_uniform(1000, 40));
    println!("{:<58}{:>10}{:>10}{:>10}", "1,000 validators; microseconds of CPU time", "median", "max", "charged");
    let keys = KeySet::generate(&config)?;
    measure("loading the keys, and the genesis root", &[], |_| {
        let secret_keys = [(NodeId(0), keys.secret_keys[0].clone())];
        RealBackend::new(config.clone(), &keys.public_keys, secret_keys).map(|backend| backend.get_genesis_root())
    });
    let backend = RealBackend::from_seed(config.clone())?;
    for byte_count in [2_000_000, 50_000] {
        measure_payloads(&backend, &config, byte_count);
    }
    measure_signatures(&backend, &config);
    Ok(())
}
