//! It measures the whole process, so no other test may be in this file.

#![cfg(target_env = "gnu")]

use std::hint::black_box;
use std::sync::Barrier;
use std::thread;

const THREAD_COUNT: usize = 6;
const MEBIBYTE: usize = 1 << 20;

fn read_anonymous_bytes() -> usize {
    procfs::process::Process::myself().unwrap().status().unwrap().rssanon.unwrap() as usize * 1024
}

#[test]
fn memory_that_threads_have_freed_in_their_arenas_is_released() {
    slotsim_preflight::limit_retained_memory();
    // By default this raises the thresholds of every arena.
    drop(black_box(vec![1u8; 20 * MEBIBYTE]));
    let (initial_bytes, barrier) = (read_anonymous_bytes(), Barrier::new(THREAD_COUNT));
    thread::scope(|scope| {
        for _ in 0..THREAD_COUNT {
            scope.spawn(|| {
                let blocks = black_box([(); 8].map(|()| vec![1u8; 2 * MEBIBYTE]));
                // The threads overlap, so each has its own arena.
                barrier.wait();
                drop(blocks);
            });
        }
    });
    slotsim_node::release_freed_memory();
    let retained_bytes = read_anonymous_bytes().saturating_sub(initial_bytes);
    assert!(retained_bytes < THREAD_COUNT * 2 * MEBIBYTE, "the process has retained {retained_bytes} bytes");
}
