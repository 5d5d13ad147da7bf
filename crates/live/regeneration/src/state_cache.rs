//! The execution states from which payloads are generated. All are identified by their roots, and any can be computed again.

use parking_lot::Mutex;
use slotsim_backend::RealBackend;
use slotsim_types::{Backend, Blob, Digest, ExecutionState, Slot, Snapshot};
use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// The pre-state of the first block at or above each multiple of this is a *base state*.
pub const STATE_INTERVAL_SLOTS: u64 = 64;
/// It exceeds the number of threads that generate consecutive payloads.
const MAX_RECENT_STATE_COUNT: usize = 24;

/// Returns the encoded base state of a multiple of [`STATE_INTERVAL_SLOTS`]. An absent or wrong one costs only time.
pub type StateSource = Arc<dyn Fn(Slot) -> io::Result<Option<Blob>> + Send + Sync>;

/// The base states that this host has computed or fetched.
struct StateFile {
    /// It has no name.
    file: File,
    length: u64,
    /// The offset and the length of each state.
    locations: HashMap<Digest, (u64, usize)>,
}

pub struct StateCache {
    backend: Arc<RealBackend>,
    /// Each is the pre-state of the block of its slot. The oldest is first.
    recent_states: Mutex<VecDeque<Snapshot>>,
    base_states: Mutex<StateFile>,
    pub source: Mutex<Option<StateSource>>,
}

impl StateCache {
    /// `file` is empty.
    pub fn new(backend: Arc<RealBackend>, file: File) -> StateCache {
        let base_states = StateFile { file, length: 0, locations: HashMap::new() }.into();
        StateCache { backend, recent_states: Mutex::default(), base_states, source: Mutex::default() }
    }

    pub fn add_recent_state(&self, snapshot: Snapshot) {
        let mut states = self.recent_states.lock();
        states.retain(|it| it.slot != snapshot.slot);
        states.push_back(snapshot);
        if states.len() > MAX_RECENT_STATE_COUNT {
            states.pop_front();
        }
    }

    /// Returns the recent state that precedes `slot` most closely, unless a base state may be closer.
    pub fn find_recent_state(&self, slot: Slot) -> Option<Snapshot> {
        let states = self.recent_states.lock();
        let near_states = states.iter().filter(|it| (slot - STATE_INTERVAL_SLOTS / 2..=slot).contains(&it.slot));
        near_states.max_by_key(|it| it.slot).cloned()
    }

    pub fn clear_recent_states(&self) {
        self.recent_states.lock().clear();
    }

    /// Does nothing on a full disk.
    pub fn add_base_state(&self, state: &dyn ExecutionState) {
        let (StateFile { file, length, locations }, bytes) = (&mut *self.base_states.lock(), state.encode_snapshot().0);
        if !locations.contains_key(&state.get_root()) && file.write_all_at(&bytes, *length).is_ok() {
            locations.insert(state.get_root(), (*length, bytes.len()));
            *length += bytes.len() as u64;
        }
    }

    /// Returns the base state of `slot`, which has `root`. One from the source is added to the file if `is_cached`.
    pub fn find_base_state(&self, slot: Slot, root: &Digest, is_cached: bool) -> Option<Arc<dyn ExecutionState>> {
        let decode_state = |blob| self.backend.decode_snapshot(&blob).filter(|state| state.get_root() == *root);
        self.read_base_state(root).and_then(decode_state).or_else(|| {
            self.base_states.lock().locations.remove(root);
            let source = self.source.lock().clone()?;
            let state = decode_state(source(slot).ok()??);
            state.iter().filter(|_| is_cached).for_each(|state| self.add_base_state(&**state));
            state
        })
    }

    fn read_base_state(&self, root: &Digest) -> Option<Blob> {
        let StateFile { file, locations, .. } = &*self.base_states.lock();
        let &(offset, length) = locations.get(root)?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).ok().map(|()| Blob(bytes.into()))
    }
}
