//! Rebuilds some stores of a finished live run in a temporary directory, times that, and compares them with the originals.
//!
//! Usage: `rebuild_speed RUN_DIRECTORY NODE_STEP`. Every `NODE_STEP`-th node counts as lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::time::{ClockId, clock_gettime};
use slotsim_agent::rebuild_hosts::RunHosts;
use slotsim_backend::RealBackend;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_node::Genesis;
use slotsim_regeneration::{HostStores, Regenerator, check_shard_counts, mark_unrebuilt};
use slotsim_store::{ArchiveFiles, Reader};
use slotsim_types::{NodeId, ProtocolTime, Slot};

fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.into())
}

fn measure_step<T>(name: &str, run_step: impl FnOnce() -> Result<T>) -> Result<T> {
    let (started_at, initial_cpu_time) = (Instant::now(), read_cpu_time()?);
    let value = run_step()?;
    println!(
        "{name}: {:.2?} of wall time, {:.2?} of CPU time",
        started_at.elapsed(),
        read_cpu_time()? - initial_cpu_time
    );
    Ok(value)
}

fn main() -> Result<()> {
    let get_argument = |index| std::env::args().nth(index).context("usage: rebuild_speed RUN_DIRECTORY NODE_STEP");
    let (layout, node_step) = (Layout::new(get_argument(1)?.as_ref())?, get_argument(2)?.parse::<usize>()?);
    let Genesis { config, public_keys, .. } = Genesis::read_file(&layout.get_genesis_path())?;
    let (directory, has_moved) = (tempfile::tempdir()?, Arc::new(AtomicBool::new(false)));
    let layouts = [layout, Layout::new(directory.path())?];
    let files = HostStores::new(directory.path(), config.clone(), {
        let (layouts, config, has_moved) = (layouts.clone(), config.clone(), has_moved.clone());
        move |node: NodeId| {
            let is_moved = has_moved.load(Ordering::SeqCst) && node.as_usize().is_multiple_of(node_step);
            layouts[usize::from(is_moved)].get_node_arguments(&config, node).data_directory
        }
    });
    let hosts = Arc::new(RunHosts::new(files.clone(), None, &vec![0; config.get_node_count()], iter_nodes(&config)));
    let backend = Arc::new(RealBackend::new(config.clone(), &public_keys, [])?);
    let regenerator = Regenerator::start(files, backend.clone())?;
    let lost_nodes = Vec::from_iter(iter_nodes(&config).step_by(node_step));
    measure_step("read the catalog", || regenerator.restart_from_stores(hosts.clone(), &lost_nodes))?;
    let catalog = measure_step("save the catalog", || Ok(regenerator.save_catalog(ProtocolTime::ZERO)?))?;
    let slots = catalog.list_held_slots(&config, &lost_nodes.iter().copied().collect())?;

    has_moved.store(true, Ordering::SeqCst);
    let get_directories =
        |node| layouts.each_ref().map(|layout| layout.get_node_arguments(&config, node).data_directory);
    lost_nodes.iter().try_for_each(|&node| mark_unrebuilt(&get_directories(node)[1]))?;
    let slots = Vec::from_iter(slots.into_iter().map(|(slot, _)| slot));
    measure_step("count the shards", || check_shard_counts(&config, &*hosts, &slots))?;
    measure_step("rebuild", || {
        regenerator.finish_replay();
        while regenerator.check_shards().map(|()| !regenerator.is_complete())? {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    })?;

    let open_reader = |node| Reader::open(&get_directories(node)[0], config.clone(), node);
    let readers = Vec::from_iter(config.iter_validators().filter(|node| !lost_nodes.contains(node)).map(open_reader));
    let mut decoding_time = Duration::ZERO;
    for block in readers[0].iter_blocks(Slot::GENESIS) {
        let payload = block?.get_payload_id();
        let shards = readers.iter().filter_map(|reader| reader.read_shard(payload).ok()?);
        let (shards, initial_time) = (Vec::from_iter(shards.take(config.get_holder_threshold())), read_cpu_time()?);
        backend.rebuild_shards(payload, &shards);
        decoding_time += read_cpu_time()? - initial_time;
    }
    println!("decoding, encoding and hashing alone: {decoding_time:.2?} of CPU time");

    let mut shard_bytes = 0;
    for &node in &lost_nodes {
        let [mut original, mut rebuilt] =
            get_directories(node).map(|path| ArchiveFiles::open(&path, config.clone(), node));
        let mut slot = Slot::GENESIS;
        while let Some(committed) = original.read_next_block(slot)? {
            let payload = committed.block.get_payload_id();
            let shard = original.read_shard(payload)?;
            let is_equal = rebuilt.read_next_block(slot)? == Some(committed) && rebuilt.read_shard(payload)? == shard;
            ensure!(is_equal, "slot {} of node {node} differs", payload.slot);
            (slot, shard_bytes) = (payload.slot, shard_bytes + shard.map_or(0, |shard| shard.data.0.len()));
        }
    }
    let (node_count, payload_count, catalog_bytes) = (lost_nodes.len(), slots.len(), catalog.get_file_length().1);
    println!(
        "{node_count} stores, {payload_count} payloads, {shard_bytes} bytes of shards, {catalog_bytes} of catalog"
    );
    Ok(())
}
