//! Measures the CPU time and private memory of encoding or rebuilding a 2 MB payload in a fresh process.
//!
//! Usage: `cargo run --release -p slotsim-backend --example payload_memory`

use slotsim_backend::{KeySet, RealBackend, get_thread_cpu_time};
use slotsim_types::{Backend, Config, Fragment, NodeId, Payload, Slot};
use std::{env, error::Error, fs, io, process, sync::Arc};

/// The thresholds that a node sets.
const ALLOCATOR_SETTINGS: &str = "glibc.malloc.trim_threshold=0x2000000:glibc.malloc.mmap_threshold=0x800000";

/// Returns the megabytes in the line of `/proc/self/status` that starts with `field`.
fn read_megabytes(field: &str) -> f64 {
    let status = fs::read_to_string("/proc/self/status").expect("procfs is mounted");
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix(field)?.trim_end_matches("kB").trim().parse().ok());
    kibibytes.map_or(f64::NAN, |kibibytes: f64| kibibytes * 1024e-6)
}

fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointer.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

fn measure(backend: &RealBackend, operation: &str) -> Result<(), Box<dyn Error>> {
    let (chunks, shards): (Vec<Fragment>, Vec<Fragment>) = borsh::from_reader(&mut io::stdin().lock())?;
    let payload = Payload { id: chunks[0].payload, chunks };
    let state = backend.create_genesis_state();
    let run_operation = || {
        let start = get_thread_cpu_time();
        let encoded = match operation {
            "build" => Some(backend.build_payload(&*state, Slot(1), NodeId(1000), payload.id.length, &[])),
            "encode" => backend.encode_payload(&payload),
            _ => backend.rebuild_payload(payload.id, &shards),
        };
        let encoded = encoded.expect("the fragments are valid");
        if operation != "build" {
            // A validator caches the chunks and stores its own shard.
            let _ = (encoded.get_payload(), encoded.get_shard(NodeId(999)));
        }
        (encoded, (get_thread_cpu_time() - start) as f64 / 1e6)
    };
    trim_heap();
    // This resets the peak.
    fs::write("/proc/self/clear_refs", "5")?;
    let (initial_resident, initial_private) = (read_megabytes("VmRSS:"), read_megabytes("RssAnon:"));
    let (encoded, first_millis) = run_operation();
    let peak = read_megabytes("VmHWM:") - initial_resident;
    trim_heap();
    let cached = read_megabytes("RssAnon:") - initial_private;
    drop(encoded);
    trim_heap();
    let evicted = read_megabytes("RssAnon:") - initial_private;
    let mut millis: Vec<f64> = (0..41).map(|_| run_operation().1).collect();
    millis.sort_by(f64::total_cmp);
    println!("{operation:<8}{first_millis:>10.1}{:>11.1}{peak:>9.1}{cached:>11.1}{evicted:>12.1}", millis[20]);
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let config = Arc::new(Config::new_uniform(1000, 1));
    let backend = RealBackend::new(config.clone(), &KeySet::derive(&config, 1).public_keys, [])?;
    if let Some(operation) = env::args().nth(1) {
        return measure(&backend, &operation);
    }
    let encoded = backend.build_payload(&*backend.create_genesis_state(), Slot(1), NodeId(1000), 2_000_000, &[]);
    let shards: Vec<_> = config.iter_validators().step_by(3).map(|validator| encoded.get_shard(validator)).collect();
    println!("          first ms  steady ms  peak MB  cached MB  evicted MB");
    for operation in ["build", "encode", "rebuild"] {
        let mut child = process::Command::new(env::current_exe()?)
            .arg(operation)
            .env("GLIBC_TUNABLES", ALLOCATOR_SETTINGS)
            .stdin(process::Stdio::piped())
            .spawn()?;
        borsh::to_writer(child.stdin.take().expect("stdin is piped"), &(&encoded.get_payload().chunks, &shards))?;
        child.wait()?;
    }
    Ok(())
}
