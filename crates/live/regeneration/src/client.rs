//! The connection of a node or of the audit to the regenerator of its host.

use crate::damage_flags::read_damage_flag;
use crate::messages::{
    DAMAGE_FILE_NAME, DIRECTORY_NAME, FINGERPRINT_FILE_NAME, LackingShards, QUERY_SOCKET_NAME, Query,
    REPORT_SOCKET_NAME, SHARD_TIMEOUT,
};
use borsh::BorshDeserialize;
use slotsim_files::SocketDirectory;
use slotsim_store::{ArchiveBackup, ArchiveExtent, ArchiveReport, BackupLink, ChainBounds, CommittedBlock};
use slotsim_types::{Bitmap, Fragment, NodeId, PayloadId, Slot};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

/// The least time between two queries of a node for one shard. It is about the time in which a payload is generated.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct RegenerationClient {
    directory: SocketDirectory,
    reports: UnixDatagram,
    fingerprints: File,
    damage_flags: File,
}

impl RegenerationClient {
    /// Fails unless a [`Regenerator`](crate::Regenerator) runs in `run_directory`.
    pub fn connect(run_directory: &Path) -> io::Result<RegenerationClient> {
        let path = run_directory.join(DIRECTORY_NAME);
        let (directory, reports) = (SocketDirectory::open(&path).map_err(add_file_name(""))?, UnixDatagram::unbound()?);
        (directory.read_unlinked_path(REPORT_SOCKET_NAME).and_then(|socket_path| reports.connect(socket_path)))
            .map_err(add_file_name(REPORT_SOCKET_NAME))?;
        let open_file = |name| File::open(path.join(name)).map_err(add_file_name(name));
        let (fingerprints, damage_flags) = (open_file(FINGERPRINT_FILE_NAME)?, open_file(DAMAGE_FILE_NAME)?);
        Ok(RegenerationClient { directory, reports, fingerprints, damage_flags })
    }

    /// Returns the backup of the store of `node`.
    pub fn into_backup(self, node: NodeId) -> io::Result<Arc<BackupLink>> {
        BackupLink::connect(Arc::new(NodeBackup { client: self, node }))
    }

    /// Returns which of `validators`, whose files seem to lack their shard of `payload`, hold it in the model. It also declares
    /// that the payloads up to `audited_slot` have had their first audit.
    pub fn report_lacking_shards(
        &self,
        validators: Bitmap,
        payload: PayloadId,
        audited_slot: Slot,
    ) -> io::Result<LackingShards> {
        self.send_query(&Query::LackingShards { validators, payload, audited_slot })
    }

    /// Returns once the files of `validators` have their [regenerable](LackingShards::regenerable) shards of `payload`.
    pub fn restore_shards(&self, validators: Bitmap, payload: PayloadId) -> io::Result<()> {
        self.send_query(&Query::RestoreShards(validators, payload))
    }

    /// Returns whether the catalog is behind the published slots.
    pub fn is_replaying(&self) -> io::Result<bool> {
        self.send_query(&Query::IsReplaying)
    }

    /// Returns the host's nodes whose files were ever found damaged. It fails while a suspect is unverified.
    pub fn list_damaged_nodes(&self) -> io::Result<Bitmap> {
        self.send_query(&Query::DamagedNodes)
    }

    fn send_query<T: BorshDeserialize>(&self, query: &Query) -> io::Result<T> {
        let stream = self.directory.read_unlinked_path(QUERY_SOCKET_NAME).and_then(UnixStream::connect);
        let (mut stream, mut response) = (stream.map_err(add_file_name(QUERY_SOCKET_NAME))?, Vec::new());
        // The service ends the wait itself. A timeout near its own would fill its backlog with abandoned queries.
        stream.set_read_timeout(matches!(query, Query::Shard(..)).then_some(10 * SHARD_TIMEOUT))?;
        stream.write_all(&borsh::to_vec(query)?)?;
        stream.shutdown(Shutdown::Write)?;
        stream.read_to_end(&mut response)?;
        borsh::from_slice(&borsh::from_slice::<Result<Vec<u8>, String>>(&response)?.map_err(io::Error::other)?)
    }
}

fn add_file_name(name: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot open {DIRECTORY_NAME}/{name}: {error}"))
}

#[derive(Debug)]
struct NodeBackup {
    client: RegenerationClient,
    node: NodeId,
}

impl ArchiveBackup for NodeBackup {
    fn send_report(&self, report: &ArchiveReport) -> io::Result<()> {
        self.client.reports.send(&borsh::to_vec(&(self.node, report))?)?;
        if matches!(report, ArchiveReport::Suspect(_)) && !self.has_pending_damage() {
            // Any query sees every earlier report, so the flag is set when it returns.
            self.client.is_replaying()?;
        }
        Ok(())
    }

    fn has_pending_damage(&self) -> bool {
        read_damage_flag(&self.client.damage_flags, self.node).unwrap_or(true)
    }

    fn set_extent(&self, extent: ArchiveExtent) -> io::Result<()> {
        self.client.send_query(&Query::SetExtent(self.node, extent))
    }

    fn fetch_bounds(&self) -> io::Result<ChainBounds> {
        self.client.send_query(&Query::Bounds(self.node))
    }

    fn read_fingerprint(&self, slot: Slot) -> Option<u64> {
        let mut bytes = [0; size_of::<u64>()];
        self.client.fingerprints.read_exact_at(&mut bytes, slot.0 * size_of::<u64>() as u64).ok()?;
        Some(u64::from_le_bytes(bytes))
    }

    fn fetch_blocks(&self, first_slot: Slot) -> io::Result<Vec<CommittedBlock>> {
        let blocks: Vec<Vec<u8>> = self.client.send_query(&Query::Blocks(self.node, first_slot))?;
        blocks.iter().map(|bytes| borsh::from_slice(bytes)).collect()
    }

    fn fetch_shard(&self, payload: PayloadId) -> io::Result<Option<Fragment>> {
        let retry_time = Instant::now() + MIN_RETRY_INTERVAL;
        let response: Option<_> = self.client.send_query(&Query::Shard(self.node, payload))?;
        response.ok_or_else(|| {
            // The node asks again at once.
            thread::sleep(retry_time.saturating_duration_since(Instant::now()));
            io::ErrorKind::WouldBlock.into()
        })
    }
}
