//! Decides which data passes a node's socket, and which is only named by its extent in the host's shared mapping.

use crate::packet::{Body, Sharing};
use slotsim_mapping::{Extent, Leases, MappingReader, SharedMapping};
use slotsim_types::Config;
use std::sync::Arc;

/// Shorter data costs less to copy than to lease.
const MIN_MAPPED_BYTES: usize = 2 << 10;

/// Returns the size of a host's mapping. Data that does not fit passes the sockets.
pub fn get_mapping_capacity(config: &Config) -> usize {
    /// Enough for the pages of several snapshots.
    const BASE_BYTES: usize = 16 << 20;
    const SLOT_COUNT: usize = 16;
    (BASE_BYTES + SLOT_COUNT * (config.max_payload_bytes as usize + config.proof_wire_bytes as usize)).min(1 << 30)
}

/// One end of a connection.
pub trait DataLocator {
    /// Returns what to send instead of the data of `body`. A frame calls it once for each body.
    fn find_extent(&mut self, body: &Body) -> Option<Extent>;

    /// Sets the data of a received `body`. Returns `None` if `extent` is invalid.
    fn attach_data(&mut self, body: &mut Body, extent: Extent) -> Option<()>;
}

/// An end without a mapping sends all data.
impl<T: DataLocator> DataLocator for Option<T> {
    fn find_extent(&mut self, body: &Body) -> Option<Extent> {
        self.as_mut()?.find_extent(body)
    }

    fn attach_data(&mut self, body: &mut Body, extent: Extent) -> Option<()> {
        self.as_mut()?.attach_data(body, extent)
    }
}

/// The end of a node.
pub type NodeLocator = Option<Arc<MappingReader>>;

impl DataLocator for Arc<MappingReader> {
    fn find_extent(&mut self, body: &Body) -> Option<Extent> {
        MappingReader::find_extent(self, &body.data)
    }

    fn attach_data(&mut self, body: &mut Body, extent: Extent) -> Option<()> {
        self.map_extent(extent).map(|data| body.data = data)
    }
}

/// The end of the switch. Shared data enters the mapping at its first delivery.
pub struct SwitchLocator {
    pub mapping: Arc<SharedMapping>,
    pub leases: Leases,
}

impl DataLocator for SwitchLocator {
    fn find_extent(&mut self, body: &Body) -> Option<Extent> {
        if body.sharing == Sharing::None || body.data.len() < MIN_MAPPED_BYTES {
            return None;
        }
        let data = body.mapped_data.get_or_init(|| self.mapping.insert_data(body.get_digest()?, &body.data));
        data.as_ref().map(|data| self.leases.add_lease(data))
    }

    fn attach_data(&mut self, body: &mut Body, extent: Extent) -> Option<()> {
        let data = self.leases.find_data(extent)?;
        body.data = data.slice_bytes(extent);
        if extent == data.get_extent() {
            (body.digest, body.mapped_data) = (data.get_digest().into(), Some(data.clone()).into());
        }
        Some(())
    }
}
