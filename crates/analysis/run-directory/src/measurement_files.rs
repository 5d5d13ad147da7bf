//! The traffic and the arrival times of each node, which are too large for the recording.
//!
//! A live run saves them before each batch, alternately in two pairs of equal files. One pair thus belongs to the last durable
//! batch. If both of its files are damaged, `resume` derives the missing slots from the nodes' event logs.

use crate::{
    arrival_trace::PendingArrivals,
    directory::RunDirectory,
    error::{Result, WithPath},
    node_table::NodeMeasurements,
};
use slotsim_types::Slot;
use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
};

pub(crate) const MEASUREMENT_FILES: [&str; 4] =
    ["measurements-0.bin", "measurements-1.bin", "measurements-2.bin", "measurements-3.bin"];
const FORMAT_VERSION: u32 = 1;

/// Durably saves the measurements up to the batch of `slot`.
pub(crate) fn write_measurements(
    directory: &RunDirectory,
    slot: Slot,
    measurements: (&NodeMeasurements, &PendingArrivals),
) -> Result<()> {
    let names = [0, 2].map(|offset| MEASUREMENT_FILES[offset + slot.0 as usize % 2]);
    let first_path = directory.get_path().join(names[0]);
    let body = borsh::to_vec(&(FORMAT_VERSION, slot, measurements)).with_path(&first_path)?;
    let body = snap::raw::Encoder::new().compress_vec(&body).with_path(&first_path)?;
    let bytes = borsh::to_vec(&(crc32fast::hash(&body), body)).with_path(&first_path)?;
    for name in names {
        let path = &directory.get_path().join(name);
        // Only a missing file is created, so a later slot cannot add one to a directory that has just been emptied.
        let is_missing = !path.exists();
        let file = directory.identity.write_pinned(|root| {
            let open_file = || File::options().write(true).create(is_missing).truncate(false).open(root.join(name));
            slotsim_files::retry_while_full(open_file).with_path(path)
        })?;
        directory.verify_identity()?;
        // An overwrite in place needs no sync of the file system's metadata.
        slotsim_files::retry_while_full(|| file.write_all_at(&bytes, 0).and_then(|()| file.sync_data()))
            .with_path(path)?;
    }
    Ok(())
}

/// Returns the measurements of each intact file, by the slot of their last batch.
pub(crate) fn read_measurements(
    directory: &RunDirectory,
) -> Result<BTreeMap<Slot, (NodeMeasurements, PendingArrivals)>> {
    let mut measurements = BTreeMap::new();
    for path in MEASUREMENT_FILES.map(|name| directory.get_path().join(name)) {
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => measurements.extend(decode_measurements(&result.with_path(&path)?)),
        }
    }
    Ok(measurements)
}

/// Returns the name of a file that is damaged, or absent beside another one. Version 0.6.0 wrote none.
pub(crate) fn find_damaged_file(directory: &RunDirectory) -> Option<&'static str> {
    let files = MEASUREMENT_FILES.map(|name| (name, fs::read(directory.get_path().join(name)).ok()));
    let (name, _) = files.iter().find(|(_, bytes)| bytes.as_deref().and_then(decode_measurements).is_none())?;
    files.iter().any(|(_, bytes)| bytes.is_some()).then_some(name)
}

fn decode_measurements(mut bytes: &[u8]) -> Option<(Slot, (NodeMeasurements, PendingArrivals))> {
    let (checksum, body): (u32, Vec<u8>) = borsh::BorshDeserialize::deserialize(&mut bytes).ok()?;
    let body = (crc32fast::hash(&body) == checksum).then(|| snap::raw::Decoder::new().decompress_vec(&body))?.ok()?;
    borsh::from_slice(body.strip_prefix(&FORMAT_VERSION.to_le_bytes())?).ok()
}
