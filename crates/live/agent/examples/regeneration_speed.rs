//! Regenerates some stores of a finished live run in a temporary directory, times that, and compares them with the originals.
//!
//! Usage: `regeneration_speed RUN_DIRECTORY NODE_STEP`. Every `NODE_STEP`-th node counts as lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::time::{ClockId, clock_gettime};
use slotsim_backend::RealBackend;
use slotsim_control::layout::{Layout, iter_nodes};
use slotsim_node::Genesis;
use slotsim_regeneration::{CatalogPart, HostStores, Regenerator, mark_unrebuilt};
use slotsim_store::ArchiveFiles;
use slotsim_types::{NodeId, Slot};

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
    let get_argument = |index| std::env::args().nth(index).context("usage: regeneration_speed RUN_DIRECTORY NODE_STEP");
    let (layout, node_step) = (Layout::new(get_argument(1)?.as_ref())?, get_argument(2)?.parse::<usize>()?);
    let Genesis { config, public_keys, .. } = Genesis::read_file(&layout.get_genesis_path())?;
    let (directory, has_moved) = (tempfile::tempdir()?, Arc::new(AtomicBool::new(false)));
    let layouts = [layout, Layout::new(directory.path())?];
    let get_data_directory = Box::new({
        let (layouts, config, has_moved) = (layouts.clone(), config.clone(), has_moved.clone());
        move |node: NodeId| {
            let is_moved = has_moved.load(Ordering::SeqCst) && node.as_usize().is_multiple_of(node_step);
            layouts[usize::from(is_moved)].get_node_arguments(&config, node).data_directory
        }
    });
    let (run_directory, input_log_path) =
        (directory.path().into(), Some(layouts[0].get_root().join(slotsim_input_log::FILE_NAME)));
    let stores = HostStores { config: config.clone(), run_directory, get_data_directory, input_log_path };
    let regenerator = Regenerator::start(stores, Arc::new(RealBackend::new(config.clone(), &public_keys, [])?))?;
    let lost_nodes = Vec::from_iter(iter_nodes(&config).step_by(node_step));
    measure_step("read the catalog", || regenerator.restart_from_stores(&lost_nodes))?;
    let catalog = measure_step("save the catalog", || Ok(regenerator.save_catalog()?))?;
    regenerator.start_replay(&lost_nodes, &[CatalogPart { catalog: &catalog, restore_files: &|_| Ok(()) }])?;

    has_moved.store(true, Ordering::SeqCst);
    let get_directories =
        |node| layouts.each_ref().map(|layout| layout.get_node_arguments(&config, node).data_directory);
    lost_nodes.iter().try_for_each(|&node| mark_unrebuilt(&get_directories(node)[1]))?;
    measure_step("regenerate", || {
        regenerator.regenerate_from_checkpoint();
        while regenerator.check_recipes().map(|()| !regenerator.is_complete())? {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    })?;

    let mut shard_bytes = 0;
    for &node in &lost_nodes {
        let [mut original, mut regenerated] =
            get_directories(node).map(|path| ArchiveFiles::open(&path, config.clone(), node));
        let mut slot = Slot::GENESIS;
        while let Some(committed) = original.read_next_block(slot)? {
            let payload = committed.block.get_payload_id();
            let shard = original.read_shard(payload)?;
            let is_equal =
                regenerated.read_next_block(slot)? == Some(committed) && regenerated.read_shard(payload)? == shard;
            ensure!(is_equal, "slot {} of node {node} differs", payload.slot);
            (slot, shard_bytes) = (payload.slot, shard_bytes + shard.map_or(0, |shard| shard.data.0.len()));
        }
    }
    let (node_count, shard_count) = (lost_nodes.len(), regenerator.get_counts().unplanned_failure);
    let catalog_bytes = catalog.get_file_length().1;
    println!("{node_count} stores, {shard_count} shards of {shard_bytes} bytes, {catalog_bytes} bytes of catalog");
    Ok(())
}
