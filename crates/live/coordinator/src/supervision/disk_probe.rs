//! Detects a disk that hangs while the coordinator has no progress to measure, as during the start and the final check.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use slotsim_results::DirectoryIdentity;

use super::ExitTimer;

/// Dropping it ends the probes and cancels the timer.
pub struct DiskProbe {
    _timer: Arc<ExitTimer>,
    _stop_sender: Sender<()>,
}

impl DiskProbe {
    /// Writes a temporary file at `path` after each `interval`, and lets `timer` fire if that takes `timeout`.
    pub fn start(path: PathBuf, interval: Duration, timeout: Duration, timer: ExitTimer) -> DiskProbe {
        let ((_stop_sender, stop_receiver), _timer) = (mpsc::channel(), Arc::new(timer));
        let timer = Arc::downgrade(&_timer);
        let reset_timeout = move |timeout| Weak::upgrade(&timer).iter().for_each(|timer| timer.reset_timeout(timeout));
        thread::spawn(move || {
            reset_timeout(timeout);
            let directory = read_parent_identity(&path).ok();
            reset_timeout(Duration::MAX);
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                reset_timeout(timeout);
                // A disk that returns an error does not hang, and the writers of the results report it.
                let _ = write_probe(&path, directory.as_ref());
                reset_timeout(Duration::MAX);
            }
        });
        DiskProbe { _timer, _stop_sender }
    }
}

fn read_parent_identity(path: &Path) -> Result<DirectoryIdentity> {
    let directory = DirectoryIdentity::read(&path.with_file_name("."))?;
    // The first verification records the lock file.
    directory.verify_path()?;
    Ok(directory)
}

/// Writes nothing if another run has taken the path of `directory`.
fn write_probe(path: &Path, directory: Option<&DirectoryIdentity>) -> Result<()> {
    let directory = directory.map(DirectoryIdentity::pin_directory).transpose()?;
    let name = path.file_name().unwrap_or_default();
    let path = &directory.as_ref().map_or(path.into(), |directory| directory.get_path().join(name));
    let mut file = File::create(path)?;
    fs::remove_file(path)?;
    file.write_all(&[0])?;
    Ok(file.sync_data()?)
}

#[cfg(test)]
mod tests {
    use nix::sys::stat::Mode;

    use super::*;

    #[test]
    fn probe_writes_no_file_to_the_next_run_in_its_directory() {
        let root = tempfile::tempdir().unwrap();
        let (path, _lock) = (root.path().join("disk-probe"), slotsim_results::lock_directory(root.path()).unwrap());
        let directory = read_parent_identity(&path).unwrap();
        write_probe(&path, Some(&directory)).unwrap();

        fs::remove_file(root.path().join(slotsim_results::LOCK_FILE)).unwrap();
        let _next_lock = slotsim_results::lock_directory(root.path()).unwrap();
        fs::write(&path, "next").unwrap();
        write_probe(&path, Some(&directory)).unwrap_err();
        assert_eq!(fs::read_to_string(path).unwrap(), "next");
    }

    #[test]
    fn blocked_write_fires_the_timer() {
        let (directory, (sender, receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let path = directory.path().join("disk-probe");
        // Opening a FIFO that has no reader blocks.
        nix::unistd::mkfifo(&path, Mode::S_IRWXU).unwrap();
        let timer = ExitTimer::start(Duration::MAX, move || sender.send(()).unwrap());
        let _probe = DiskProbe::start(path, Duration::from_millis(1), Duration::from_millis(1), timer);
        assert_eq!(receiver.recv_timeout(Duration::from_secs(120)), Ok(()));
    }
}
