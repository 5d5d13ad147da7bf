//! On the wall clock the check passes a host that does not answer. A later coordinator must still fetch those events.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use slotsim_control::layout::{Durability, Layout, read_json, write_checked_json};
use slotsim_types::ProtocolTime;

/// The gaps of one host.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct EventGaps {
    /// While its watermark was above the start of one of these and at most the end, the check lacked the host's entries
    /// from that start on.
    #[serde(default)]
    event_gaps: Vec<Range<ProtocolTime>>,
}

impl EventGaps {
    /// Notes that the check has reached `watermark` with the host's entries before `end_time`.
    pub fn record_event_end(&mut self, end_time: ProtocolTime, watermark: ProtocolTime) {
        if end_time < watermark {
            self.event_gaps.pop_if(|gap| gap.start == end_time);
            self.event_gaps.push(end_time..watermark);
        }
    }

    /// Returns the time from which a check at `watermark` lacks the host's entries.
    pub fn get_event_end(&self, watermark: ProtocolTime) -> ProtocolTime {
        self.event_gaps.iter().find(|gap| gap.end >= watermark).map_or(watermark, |gap| gap.start)
    }
}

/// `event-gaps.json`.
#[derive(Default, Serialize, Deserialize)]
pub struct EventGapFile {
    pub hosts: Vec<EventGaps>,
}

impl EventGapFile {
    /// Continues a recording that ends at `watermark`. A run that predates the replicated log has its gaps in another file.
    pub fn read_file(layout: &Layout, watermark: ProtocolTime) -> EventGapFile {
        let paths = [layout.get_event_gaps_path(), layout.get_flush_history_path()];
        let mut file: EventGapFile = paths.iter().find_map(|path| read_json(path).ok()?).unwrap_or_default();
        for EventGaps { event_gaps } in &mut file.hosts {
            event_gaps.retain(|gap| gap.start < watermark);
            event_gaps.iter_mut().for_each(|gap| gap.end = gap.end.min(watermark));
        }
        file
    }

    /// The file exists from the first gap on.
    pub fn write_file(&self, layout: &Layout) -> Result<()> {
        let path = layout.get_event_gaps_path();
        let is_needed = self.hosts.iter().any(|host| !host.event_gaps.is_empty()) || path.exists();
        if is_needed { write_checked_json(&path, self, Durability::Synced) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_coordinator_continues_with_the_first_entry_that_its_recording_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let (layout, mut gaps) = (Layout::new(directory.path()).unwrap(), EventGaps::default());
        let read_event_end = |watermark| {
            let watermark = ProtocolTime::from_nanos(watermark);
            EventGapFile::read_file(&layout, watermark).hosts[0].get_event_end(watermark).as_nanos()
        };
        let steps = [(15, 10), (15, 20), (15, 30), (25, 40), (55, 50), (55, 60), (70, 70)];
        steps.iter().for_each(|&(end_time, watermark)| {
            gaps.record_event_end(ProtocolTime::from_nanos(end_time), ProtocolTime::from_nanos(watermark))
        });
        EventGapFile { hosts: vec![gaps] }.write_file(&layout).unwrap();
        for (end_time, watermark) in steps {
            assert_eq!(read_event_end(watermark), end_time.min(watermark));
        }
        // The gaps after the recording belong to no check that continues it.
        EventGapFile::read_file(&layout, ProtocolTime::from_nanos(20)).write_file(&layout).unwrap();
        assert_eq!([30, 40, 60].map(read_event_end), [30, 40, 60]);
    }
}
