//! Compares ways to make batches of a validator's writes durable, with many writers flushing at the same instant.
//!
//! Usage: `flush_latency DIRECTORY WRITER_COUNT SLOT_COUNT MODE...`, where a mode is `append`, `fallocate`, `zeroed`,
//! `direct`, `redb` or `store`. The mode `reopen` instead times opening one store of `SLOT_COUNT` slots.

#[path = "../tests/common/mod.rs"]
mod common;

use slotsim_store::Store;
use slotsim_types::{Config, NodeId, Write};
use std::{
    fs::File,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    sync::{Arc, Barrier},
    time::{Duration, Instant},
};

const FILE_BYTES: u64 = 256 << 10;
const PAGE_BYTES: usize = 4096;

#[repr(align(4096))]
struct AlignedBuffer([u8; 4 * PAGE_BYTES]);

type Writer = Box<dyn FnMut(&[Write])>;

fn create_writer(mode: &str, path: &Path, config: &Arc<Config>) -> Writer {
    match mode {
        "store" => {
            let (mut store, _) = Store::open(path, config.clone(), NodeId(0)).unwrap();
            Box::new(move |writes| {
                writes.iter().for_each(|write| store.append(write.clone()).unwrap());
                store.get_flusher().flush().unwrap();
            })
        }
        "redb" => {
            let (database, mut key) = (redb::Builder::new().set_cache_size(1 << 20).create(path).unwrap(), 0);
            Box::new(move |writes| {
                let (transaction, definition) = (database.begin_write().unwrap(), redb::TableDefinition::new("writes"));
                key += 1;
                let value = borsh::to_vec(writes).unwrap();
                transaction.open_table::<u64, &[u8]>(definition).unwrap().insert(key, &value[..]).unwrap();
                transaction.commit().unwrap();
            })
        }
        _ => create_file_writer(mode, path),
    }
}

fn create_file_writer(mode: &str, path: &Path) -> Writer {
    let mut file = File::create(path).unwrap();
    let (is_direct, is_circular) = (mode == "direct", matches!(mode, "zeroed" | "direct"));
    match mode {
        "append" => {}
        // SAFETY: the descriptor is open, and the call takes no pointer.
        "fallocate" => assert_eq!(unsafe { libc::fallocate(file.as_raw_fd(), 0, 0, 4 * FILE_BYTES as i64) }, 0),
        "zeroed" | "direct" => {
            (0..FILE_BYTES).step_by(PAGE_BYTES).for_each(|offset| file.write_all_at(&[0; PAGE_BYTES], offset).unwrap())
        }
        _ => panic!("unknown mode {mode:?}"),
    }
    file.sync_all().unwrap();
    if is_direct {
        file = File::options().write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC).open(path).unwrap();
    }
    let (mut buffer, mut offset) = (Box::new(AlignedBuffer([0; 4 * PAGE_BYTES])), 0);
    Box::new(move |writes| {
        let bytes = borsh::to_vec(writes).unwrap();
        buffer.0[..bytes.len()].copy_from_slice(&bytes);
        let length = if is_direct { bytes.len().next_multiple_of(PAGE_BYTES) } else { bytes.len() };
        if is_circular && offset + length as u64 > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(&buffer.0[..length], offset).unwrap();
        offset += length as u64;
        if !is_direct {
            file.sync_data().unwrap();
        }
    })
}

fn measure_flushes(mode: &str, directory: &Path, config: &Arc<Config>, writer_count: usize, batches: &[Vec<Write>]) {
    let barrier = Barrier::new(writer_count);
    let run_writer = |index: usize| {
        let mut writer = create_writer(mode, &directory.join(index.to_string()), config);
        let samples = batches.iter().map(|writes| {
            barrier.wait();
            let (start, cpu_start) = (Instant::now(), slotsim_backend::get_thread_cpu_time());
            writer(writes);
            (start.elapsed(), slotsim_backend::get_thread_cpu_time() - cpu_start)
        });
        samples.collect::<Vec<(Duration, i64)>>()
    };
    let mut samples: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..writer_count).map(|index| scope.spawn(move || run_writer(index))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    samples.sort();
    let [p50, p99] = [50, 99].map(|percentile| samples[samples.len() * percentile / 100].0);
    let cpu_microseconds = samples.iter().map(|sample| sample.1).sum::<i64>() / samples.len() as i64 / 1000;
    println!("{mode:10} p50 {p50:8.1?}  p99 {p99:8.1?}  writer CPU {cpu_microseconds} us a flush");
}

fn measure_reopening(directory: &Path, config: &Arc<Config>, batches: &[Vec<Write>]) {
    let mut writer = create_writer("store", directory, config);
    batches.chunks(32).for_each(|chunk| writer(&chunk.concat()));
    drop(writer);
    for _ in 0..3 {
        let start = Instant::now();
        let _store = Store::open(directory, config.clone(), NodeId(0)).unwrap();
        println!("reopened {} slots in {:.1?}", batches.len() / 4, start.elapsed());
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, directory, writer_count, slot_count, modes @ ..] = &arguments[..] else {
        return eprintln!("usage: flush_latency DIRECTORY WRITER_COUNT SLOT_COUNT MODE...");
    };
    let config = Arc::new(Config::new_uniform(1000, 40));
    let chain = common::create_proven_chain(&config, slot_count.parse().unwrap(), config.max_payload_bytes);
    let batches: Vec<_> = chain.iter().flat_map(|block| common::create_slot_writes(&config, block)).collect();
    for mode in modes {
        let directory = tempfile::tempdir_in(directory).unwrap();
        match mode.as_str() {
            "reopen" => measure_reopening(directory.path(), &config, &batches),
            _ => measure_flushes(mode, directory.path(), &config, writer_count.parse().unwrap(), &batches),
        }
    }
}
