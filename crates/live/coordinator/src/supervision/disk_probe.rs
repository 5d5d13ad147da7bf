//! Detects a disk that hangs while the coordinator has no progress to measure, as during the start and the final check.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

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
        let write_file = move || -> io::Result<()> {
            let mut file = File::create(&path)?;
            fs::remove_file(&path)?;
            file.write_all(&[0])?;
            file.sync_data()
        };
        thread::spawn(move || {
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                reset_timeout(timeout);
                // A disk that returns an error does not hang, and the writers of the results report it.
                let _ = write_file();
                reset_timeout(Duration::MAX);
            }
        });
        DiskProbe { _timer, _stop_sender }
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::stat::Mode;

    use super::*;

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
