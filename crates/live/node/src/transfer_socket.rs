//! The Unix socket through which a builder's API has its host commit transfers to the input log.
//!
//! A connection carries one `(Vec<Transfer>, bool)`, and one byte back once that is committed. Without transfers it requests a
//! read barrier, and the flag says whether that is [`BarrierKind::Immediate`].
//! The socket takes no other kind of input, so the public API cannot reach fault control through it.

use anyhow::{Context, Result};
use slotsim_api::{BarrierKind, MAX_BATCH_SIZE};
use slotsim_files::SocketDirectory;
use slotsim_types::Transfer;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// In the host's run directory. Only its owner can enter it.
const DIRECTORY_NAME: &str = "transfers";
const SOCKET_NAME: &str = "socket-path";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// Each entry of the log costs a flush on every host.
const MIN_COMMIT_INTERVAL: Duration = Duration::from_millis(2);
/// Each barrier stays in the replicated log, so this limits how fast clients' reads enlarge that.
const MIN_BARRIER_INTERVAL: Duration = Duration::from_millis(200);
/// The most batches in one entry of the log.
const MAX_BATCH_COUNT: usize = 64;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Returns once `transfers` are committed. After an error they may still be.
pub(crate) fn commit_transfers(run_directory: &Path, transfers: &[Transfer]) -> io::Result<()> {
    send_request(run_directory, transfers, false)
}

fn send_request(run_directory: &Path, transfers: &[Transfer], is_immediate_barrier: bool) -> io::Result<()> {
    let mut stream = UnixStream::connect(
        SocketDirectory::open(&run_directory.join(DIRECTORY_NAME))?.read_unlinked_path(SOCKET_NAME)?,
    )?;
    stream.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
    stream.write_all(&borsh::to_vec(&(transfers, is_immediate_barrier))?)?;
    stream.shutdown(Shutdown::Write)?;
    stream.read_exact(&mut [0])
}

/// Returns once the host's copy of the input log has every transfer that was committed before the call.
pub(crate) fn synchronize_log(run_directory: &Path, kind: BarrierKind) -> io::Result<()> {
    send_request(run_directory, &[], kind == BarrierKind::Immediate)
}

type Request = (UnixStream, Vec<Transfer>);

/// Serves the host's builders until the process ends. Their transfers go to `commit`, and their read barriers to
/// `synchronize_log`.
pub fn serve_transfers(
    run_directory: &Path,
    commit: impl Fn(Vec<Transfer>) -> Result<()> + Send + 'static,
    synchronize_log: impl Fn() -> Result<()> + Clone + Send + 'static,
) -> Result<()> {
    let directory = run_directory.join(DIRECTORY_NAME);
    let listener = bind_listener(&directory).with_context(|| format!("cannot listen in {}", directory.display()))?;
    let commits = spawn_batch_thread("transfer-commit", MIN_COMMIT_INTERVAL, commit)?;
    let run_barrier = move |_| synchronize_log();
    let barriers = spawn_batch_thread("read-barrier", MIN_BARRIER_INTERVAL, run_barrier.clone())?;
    let immediate_barriers = spawn_batch_thread("commit-barrier", MIN_COMMIT_INTERVAL, run_barrier)?;
    thread::Builder::new().name("transfer-socket".into()).spawn(move || {
        loop {
            match listener.accept().and_then(|(stream, _)| read_request(stream)) {
                Ok((request, true)) => immediate_barriers.send(request).expect("the other thread never ends"),
                // A barrier fails if its queue is full, so that reads never delay a commit.
                Ok((request, false)) if request.1.is_empty() => _ = barriers.try_send(request),
                Ok((request, false)) => commits.send(request).expect("the other thread never ends"),
                Err(_) => thread::sleep(ACCEPT_RETRY_INTERVAL),
            }
        }
    })?;
    Ok(())
}

/// Starts a thread that merges the queued requests into one call of `handle_batch`, at most once in `min_interval`.
fn spawn_batch_thread(
    name: &str,
    min_interval: Duration,
    handle_batch: impl Fn(Vec<Transfer>) -> Result<()> + Send + 'static,
) -> io::Result<mpsc::SyncSender<Request>> {
    let (sender, requests) = mpsc::sync_channel::<Request>(MAX_BATCH_COUNT);
    thread::Builder::new().name(name.into()).spawn(move || {
        while let Ok(first_request) = requests.recv() {
            let started_at = Instant::now();
            let (streams, batches): (Vec<_>, Vec<_>) =
                [first_request].into_iter().chain(requests.try_iter()).take(MAX_BATCH_COUNT).unzip();
            if handle_batch(batches.concat()).is_ok() {
                // It fails only if the builder has stopped waiting.
                streams.iter().for_each(|mut stream| _ = stream.write_all(&[0]));
            }
            drop(streams);
            thread::sleep(min_interval.saturating_sub(started_at.elapsed()));
        }
    })?;
    Ok(sender)
}

fn bind_listener(directory: &Path) -> io::Result<UnixListener> {
    SocketDirectory::create(directory)?.bind_unlinked(SOCKET_NAME, UnixListener::bind)
}

/// Also returns whether the request is an immediate barrier.
fn read_request(stream: UnixStream) -> io::Result<(Request, bool)> {
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    let mut bytes = Vec::new();
    let max_length = size_of::<u32>() + MAX_BATCH_SIZE * size_of::<Transfer>() + size_of::<bool>();
    (&stream).take(max_length as u64).read_to_end(&mut bytes)?;
    let (transfers, is_immediate_barrier) = borsh::from_slice(&bytes)?;
    Ok(((stream, transfers), is_immediate_barrier))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_are_acknowledged_only_if_their_commit_succeeds() {
        let (directory, (sender, commits)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let [accepted, refused] = [0, 1].map(|nonce| Transfer { from: 1, to: 2, amount: 3, nonce });
        assert!(commit_transfers(directory.path(), &[accepted]).is_err());
        let commit = move |transfers: Vec<Transfer>| {
            anyhow::ensure!(!transfers.contains(&refused), "no majority");
            Ok(sender.send(transfers)?)
        };
        serve_transfers(directory.path(), commit, || anyhow::bail!("no majority")).unwrap();
        let mut entries = std::fs::read_dir(directory.path().join(DIRECTORY_NAME)).unwrap();
        assert!(entries.all(|entry| entry.unwrap().file_type().unwrap().is_file()), "backup tools fail on a socket");
        for kind in [BarrierKind::RateLimited, BarrierKind::Immediate] {
            assert!(synchronize_log(directory.path(), kind).is_err());
        }
        assert!(commit_transfers(directory.path(), &[refused]).is_err());
        assert!(commit_transfers(directory.path(), &[accepted; MAX_BATCH_SIZE + 1]).is_err());
        commit_transfers(directory.path(), &[accepted; MAX_BATCH_SIZE]).unwrap();
        assert_eq!(Vec::from_iter(commits.try_iter()), [[accepted; MAX_BATCH_SIZE]]);
    }

    #[test]
    fn immediate_barrier_does_not_wait_for_a_rate_limited_one() {
        let (directory, (sender, calls)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        // Each barrier lasts until the test drops the sender that it has received.
        let run_barrier = move || {
            let (completion_sender, completion) = mpsc::channel::<()>();
            sender.send(completion_sender)?;
            _ = completion.recv();
            Ok(())
        };
        serve_transfers(directory.path(), |_| Ok(()), run_barrier).unwrap();
        thread::scope(|scope| {
            let path = directory.path();
            let _running_barriers = [BarrierKind::RateLimited, BarrierKind::Immediate].map(|kind| {
                scope.spawn(move || synchronize_log(path, kind).unwrap());
                calls.recv_timeout(RESPONSE_TIMEOUT).expect("the barrier has not started")
            });
        });
    }
}
