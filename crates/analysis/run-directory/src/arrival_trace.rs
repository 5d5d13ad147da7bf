//! `arrivals.csv`: the arrivals from which the percentiles of a traced slot are computed.

use crate::{
    appended_file::AppendedFile,
    error::{Result, WithPath},
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use slotsim_metrics::RowReceivers;
use slotsim_recording::{ArrivalKey, BinScale, RawArrivals, SampleKind, to_milliseconds};
use slotsim_scenario::TraceFilter;
use slotsim_state::Saveable;
use slotsim_types::NodeId;
use std::{
    collections::BTreeMap,
    fs::File,
    io::{BufRead, BufReader, Write},
    path::Path,
};

pub const ARRIVALS_CSV_FILE: &str = "arrivals.csv";

const HEADER: &str = "slot,node,item,arrival_ms\n";

/// The file gets no further slot once it has this many bytes.
const MAX_FILE_BYTES: u64 = 256_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArrivalItem {
    Block,
    Payload,
    Proof,
}

impl ArrivalItem {
    pub const ALL: [ArrivalItem; 3] = [ArrivalItem::Block, ArrivalItem::Payload, ArrivalItem::Proof];

    fn get_sample_kind(self) -> SampleKind {
        [SampleKind::BlockArrival, SampleKind::PayloadArrival, SampleKind::ProofArrival][self as usize]
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TracedArrival {
    pub slot: u64,
    pub node: NodeId,
    pub item: ArrivalItem,
    /// `None` for a validator that ranks last because it reported no arrival.
    pub arrival_ms: Option<f64>,
}

/// Returns the arrivals of `slot` in the traced run in `directory`.
pub fn read_traced_arrivals(directory: &Path, slot: u64) -> Result<Vec<TracedArrival>> {
    let path = directory.join(ARRIVALS_CSV_FILE);
    let arrivals = csv::Reader::from_path(&path).with_path(&path)?.into_deserialize::<TracedArrival>();
    let is_selected = |result: &csv::Result<TracedArrival>| !result.as_ref().is_ok_and(|arrival| arrival.slot != slot);
    arrivals.filter(is_selected).collect::<csv::Result<_>>().with_path(&path)
}

/// The bins of the traced arrivals whose row is not final.
#[derive(Default, BorshSerialize, BorshDeserialize, Saveable)]
pub(crate) struct PendingArrivals(BTreeMap<ArrivalKey, BTreeMap<NodeId, u16>>);

impl PendingArrivals {
    pub fn add_samples(&mut self, filter: &TraceFilter, samples: &RawArrivals) {
        for (key, arrivals) in samples {
            for arrival in arrivals.iter().filter(|arrival| filter.contains(arrival.validator, key.slot)) {
                self.0.entry(*key).or_default().insert(arrival.validator, arrival.bin);
            }
        }
    }

    /// Returns `None` if some arrivals of `row` preceded a restart from the recording alone, which has only their histogram.
    pub fn take_arrivals(
        &mut self,
        filter: &TraceFilter,
        scale: BinScale,
        row: &RowReceivers,
    ) -> Option<Vec<TracedArrival>> {
        let bins = BTreeMap::from_iter(self.0.extract_if(.., |key, _| key.slot <= row.slot));
        let (is_traced, mut arrivals) = (|&node: &NodeId| filter.contains(node, row.slot), Vec::new());
        for item in ArrivalItem::ALL {
            let mut times = BTreeMap::new();
            for (key, validators) in row.receivers.iter().filter(|(key, _)| key.kind == item.get_sample_kind()) {
                for node in validators.iter().filter(is_traced) {
                    times.insert(node, Some(to_milliseconds(scale.get_time(*bins.get(key)?.get(&node)?))));
                }
            }
            let missing = row.missing_receivers.get(&item.get_sample_kind()).into_iter().flat_map(|nodes| nodes.iter());
            times.extend(missing.filter(is_traced).map(|node| (node, None)));
            arrivals.extend(times.into_iter().map(|(node, arrival_ms)| TracedArrival {
                slot: row.slot.0,
                node,
                item,
                arrival_ms,
            }));
        }
        Some(arrivals)
    }
}

pub(crate) struct ArrivalWriter {
    pub file: AppendedFile,
    /// False until this process has written a row.
    has_written: bool,
    /// Until [`ArrivalWriter::finish_resume`], the length of the recording's prefix of the file. Those lines are final, and a
    /// kill while they are written again would look like a change.
    pub recorded_length: u64,
}

impl ArrivalWriter {
    pub fn open(path: &Path) -> Result<ArrivalWriter> {
        let mut file = AppendedFile::open(path)?;
        if file.get_length() < HEADER.len() as u64 {
            file.truncate_to(0)?;
            file.write_all(HEADER.as_bytes()).with_path(path)?;
        }
        Ok(ArrivalWriter { file, has_written: false, recorded_length: 0 })
    }

    /// Marks an earlier process's lines from `unfinished_slot` on as provisional. The first write replaces them.
    pub fn finish_resume(&mut self, unfinished_slot: u64) -> Result<()> {
        self.recorded_length = 0;
        if !self.has_written {
            let path = self.file.get_path();
            self.file.mark_provisional_from(find_slot_offset(path, unfinished_slot).with_path(path)?)?;
        }
        Ok(())
    }

    /// Appends the `arrivals` of one slot.
    pub fn write_arrivals(&mut self, arrivals: &[TracedArrival]) -> Result<()> {
        let Some(first) = arrivals.first() else { return Ok(()) };
        let path = self.file.get_path().to_owned();
        if !self.has_written {
            let offset = find_slot_offset(&path, first.slot).with_path(&path)?;
            if offset < self.recorded_length {
                return Ok(());
            }
            self.file.truncate_to(offset)?;
            self.has_written = true;
        }
        if self.file.get_length() >= MAX_FILE_BYTES {
            return Ok(());
        }
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(&mut self.file);
        arrivals.iter().try_for_each(|arrival| writer.serialize(arrival)).with_path(&path)?;
        writer.flush().with_path(&path)
    }
}

/// Returns the length of `path` without an incomplete line or the lines from `slot` on, which a resumed run supplies again.
fn find_slot_offset(path: &Path, slot: u64) -> std::io::Result<u64> {
    let mut reader = match File::open(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(u64::MAX),
        result => BufReader::new(result?),
    };
    let (mut length, mut line) = (0, Vec::new());
    while reader.read_until(b'\n', &mut line)? > 0
        && line.ends_with(b"\n")
        && String::from_utf8_lossy(&line).split(',').next().and_then(|cell| cell.parse().ok()) < Some(slot)
    {
        length += line.len() as u64;
        line.clear();
    }
    Ok(length)
}
