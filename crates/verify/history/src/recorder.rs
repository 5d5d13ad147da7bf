//! Starts the clients, and stops them.

use crate::{
    Digest, Entry, HistoryWriter,
    certificate::Verifier,
    clients::{Client, auditor, auditor::Checkpoint},
    payload::State,
    read_history,
    session::{Session, Transport, advance_time},
};
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::{
    cell::Cell,
    net::SocketAddr,
    path::{Path, PathBuf},
    rc::Rc,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ENDPOINTS_FILE: &str = "endpoints.json";
const ENDPOINTS_INTERVAL: Duration = Duration::from_millis(250);
/// The idle timeout once another run has taken a node's address.
const FOREIGN_CHAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct RecordOptions {
    /// The directory of a live run. The clients start once it has an endpoints.json.
    pub run_directory: PathBuf,
    /// The history file to create or append to.
    #[arg(long = "history")]
    pub history_path: PathBuf,
    #[arg(long = "clients", default_value_t = 100, value_parser = clap::value_parser!(u32).range(6..=1000))]
    pub client_count: u32,
    /// Once this slot is saved, audit every node and payload, then stop. Use the scenario's `slots`.
    #[arg(long)]
    pub final_slot: u64,
    /// Stop without an audit once this slot is saved, for example to kill the run and append after `resume`.
    #[arg(long)]
    pub stop_slot: Option<u64>,
    /// Stop after this long in any case.
    #[arg(long = "timeout", default_value = "5min", value_parser = humantime::parse_duration)]
    pub total_timeout: Duration,
    /// Stop if no node has answered for this long.
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    pub idle_timeout: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Accept endpoints that are not on loopback, as in a run on several machines.
    #[arg(long)]
    pub allow_remote: bool,
}

/// Runs the clients on the calling thread until the final audit ends, a timeout passes or `stop` is true.
pub fn record_history(options: &RecordOptions, stop: &AtomicBool) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let wait_for_stop = async || {
        while !stop.load(Ordering::Relaxed) {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let deadline = tokio::time::Instant::now() + options.total_timeout;
        let session = tokio::select! {
            session = open_session(options) => Some(session?),
            _ = tokio::time::timeout_at(deadline, wait_for_stop()) => None,
        };
        let (session, mut checkpoint) =
            session.with_context(|| format!("no node of {} answered", options.run_directory.display()))?;
        for id in 0..options.client_count {
            tokio::task::spawn_local(Client::new(id, session.clone(), options.seed).run());
        }
        let executed_slot = Cell::new(checkpoint.slot);
        let audit = async {
            wait_until_saved(&session, options.final_slot).await;
            auditor::run_final_audit(session.clone(), options.seed, options.final_slot).await;
            while executed_slot.get() < session.saved_slot.get() {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = audit => {}
            () = wait_until_saved(&session, options.stop_slot.unwrap_or(u64::MAX)) => {}
            () = auditor::execute_chain(session.clone(), options.seed, &mut checkpoint, &executed_slot) => {}
            () = auditor::poll_clock(session.clone(), options.seed) => {}
            () = follow_endpoints(&session.transport, options) => {}
            result = wait_until_idle(&session, options.idle_timeout) => result?,
            _ = tokio::time::timeout_at(deadline, wait_for_stop()) => {}
        }
        if let Some(address) = session.transport.foreign_addresses.borrow().iter().min() {
            slotsim_console::eprintln!("note: {address} now serves another chain, so it got no further request");
        }
        if session.verifier.genesis.custody_retention_slots.is_some() {
            session.append_entry(&Entry::Checkpoint {
                slot: checkpoint.slot,
                snapshot: checkpoint.state.encode_snapshot(),
            });
        }
        session.flush_history()
    })
}

async fn wait_until_saved(session: &Session, slot: u64) {
    while session.saved_slot.get() < slot {
        sleep(POLL_INTERVAL).await;
    }
}

async fn wait_until_idle(session: &Session, idle_timeout: Duration) -> Result<()> {
    let get_timeout = || match session.transport.foreign_addresses.borrow().is_empty() {
        true => idle_timeout,
        false => idle_timeout.min(FOREIGN_CHAIN_IDLE_TIMEOUT),
    };
    // It counts polls instead of elapsed time, because a suspended process asks no node.
    let mut idle_time = Duration::ZERO;
    while idle_time < get_timeout() {
        let response_time = session.last_response_time.get();
        sleep(POLL_INTERVAL).await;
        let has_response = session.last_response_time.get() != response_time;
        idle_time = if has_response { Duration::ZERO } else { idle_time + POLL_INTERVAL };
        session.flush_history()?;
    }
    Ok(())
}

/// Keeps the addresses of `transport` current, and as they are while `resume` has removed the file.
async fn follow_endpoints(transport: &Transport, options: &RecordOptions) {
    loop {
        sleep(ENDPOINTS_INTERVAL).await;
        let addresses = read_addresses(&options.run_directory.join(ENDPOINTS_FILE), options.allow_remote);
        for (address, new_address) in transport.addresses.iter().zip(addresses.unwrap_or_default()) {
            address.set(new_address.get());
        }
    }
}

/// An entry of `endpoints.json`.
#[derive(Deserialize)]
struct Endpoint {
    url: String,
    /// Absent before version 0.5.0.
    chain_id: Option<Digest>,
}

fn read_endpoints(path: &Path) -> Result<Vec<Endpoint>> {
    Ok(serde_json::from_slice(&std::fs::read(path)?)?)
}

/// Returns whether `genesis`, a body of `/v1/genesis`, is that of the run whose `endpoints.json` is at `path`. The file outlasts
/// its nodes, and another run may have taken their ports.
fn is_own_genesis(path: &Path, genesis: &[u8]) -> Result<bool> {
    let chain_id = Verifier::new(genesis)?.genesis.chain_id;
    let is_own_chain = |endpoint: &Endpoint| endpoint.chain_id.is_none_or(|id| id == chain_id);
    Ok(read_endpoints(path).is_ok_and(|endpoints| endpoints.iter().all(is_own_chain)))
}

fn read_addresses(path: &Path, allow_remote: bool) -> Result<Vec<Cell<SocketAddr>>> {
    let parse_url = |Endpoint { url, .. }: &Endpoint| {
        let address: SocketAddr = url.trim_start_matches("http://").parse().with_context(|| format!("url is {url}"))?;
        ensure!(allow_remote || address.ip().is_loopback(), "{url} is not on loopback; pass --allow-remote");
        Ok(address.into())
    };
    read_endpoints(path)?.iter().map(parse_url).collect()
}

/// Returns the state from which the history at `path` continues, and advances the clock to its last response. Fails if it
/// is the history of another chain.
fn read_checkpoint(path: &Path, chain_id: Digest) -> Result<Checkpoint> {
    let mut checkpoint = Checkpoint { slot: 0, state: State::new_genesis() };
    for entry in if path.is_file() { read_history(path)? } else { Vec::new() } {
        match entry {
            Entry::Session { genesis, .. } => ensure!(
                genesis.chain_id == chain_id,
                "{} is the history of chain {}, but the nodes serve chain {chain_id}",
                path.display(),
                genesis.chain_id
            ),
            Entry::Checkpoint { slot, snapshot } => {
                let describe_error = || format!("the checkpoint of slot {slot} in {} is truncated", path.display());
                checkpoint =
                    Checkpoint { slot, state: State::decode_snapshot(&snapshot).with_context(describe_error)? };
            }
            Entry::Operation(operation) => advance_time(operation.end_us),
            _ => {}
        }
    }
    Ok(checkpoint)
}

async fn open_session(options: &RecordOptions) -> Result<(Rc<Session>, Checkpoint)> {
    let path = options.run_directory.join(ENDPOINTS_FILE);
    loop {
        // `resume` removes the file and may change the URLs, so it is read again before and after each attempt.
        if path.exists() {
            let addresses = read_addresses(&path, options.allow_remote);
            let transport = Transport::new(addresses.with_context(|| format!("invalid {}", path.display()))?);
            let node_count = transport.addresses.len() as u32;
            ensure!(node_count > 0, "{} lists no node", path.display());
            let request = transport.fetch_body(fastrand::u32(..node_count), "/v1/genesis", None);
            if let Ok(Ok(body)) = timeout(Duration::from_secs(2), request).await
                && read_addresses(&path, options.allow_remote).is_ok_and(|addresses| addresses == transport.addresses)
                && is_own_genesis(&path, &body)?
            {
                let verifier = Verifier::new(&body)?;
                let expected_count = verifier.genesis.count_servers();
                ensure!(
                    node_count == expected_count,
                    "{} lists {node_count} nodes; expected {expected_count}",
                    path.display()
                );
                let checkpoint = read_checkpoint(&options.history_path, verifier.genesis.chain_id)?;
                let writer = HistoryWriter::open(&options.history_path, verifier.genesis.clone())?;
                return Ok((Rc::new(Session::new(transport, verifier, writer)), checkpoint));
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[test]
    fn idle_timeout_counts_only_the_time_in_which_the_recorder_runs() {
        let directory = tempfile::tempdir().unwrap();
        let verifier = Verifier::new(include_bytes!("../fixtures/genesis.json")).unwrap();
        let writer = HistoryWriter::open(&directory.path().join("history"), verifier.genesis.clone()).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let session = Session::new(Transport::new(Vec::new()), verifier, writer);
            session.last_response_time.set(session.last_response_time.get() - Duration::from_secs(17));
            let mut wait = std::pin::pin!(wait_until_idle(&session, 2 * POLL_INTERVAL));
            assert!(wait.as_mut().now_or_never().is_none(), "the recorder stopped without asking a node");
            wait.await.unwrap();
        });
    }

    #[test]
    fn genesis_of_another_run_on_the_same_ports_is_not_accepted() {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), include_bytes!("../fixtures/genesis.json"));
        let (path, own_id) = (directory.path().join(ENDPOINTS_FILE), Verifier::new(genesis).unwrap().genesis.chain_id);
        for (chain_id, expected) in [(Some(own_id), true), (None, true), (Some(Digest([9; 32])), false)] {
            std::fs::write(&path, serde_json::json!([{"url": "", "chain_id": chain_id}]).to_string()).unwrap();
            assert_eq!(is_own_genesis(&path, genesis).unwrap(), expected);
        }
    }

    #[test]
    fn time_continues_after_a_history_that_is_ahead_of_the_system_clock() {
        use crate::{Operation, Request, Response, session::get_time_us};
        let file = tempfile::NamedTempFile::new().unwrap();
        let genesis = Verifier::new(include_bytes!("../fixtures/genesis.json")).unwrap().genesis;
        let (end_us, request, response) = (get_time_us() + 5_000_000, Request::Status, Response::TimedOut);
        let operation = Operation { client: 0, node: 0, start_us: 0, end_us, request, response };
        let mut writer = HistoryWriter::open(file.path(), genesis.clone()).unwrap();
        writer.append_entry(&Entry::Operation(operation)).unwrap();
        writer.flush().unwrap();
        read_checkpoint(file.path(), genesis.chain_id).unwrap();
        assert!(get_time_us() >= end_us);
    }

    #[test]
    fn history_continues_from_its_checkpoint_and_only_on_its_own_chain() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("history.jsonl");
        let genesis = Verifier::new(include_bytes!("../fixtures/genesis.json")).unwrap().genesis;
        assert_eq!(read_checkpoint(&path, genesis.chain_id).unwrap().slot, 0);
        let mut state = State::new_genesis();
        // Zeros encode a transfer of account 0, which gets a receipt.
        assert_eq!(state.execute_payload(7, &[0; 108]).len(), 1);
        let mut writer = HistoryWriter::open(&path, genesis.clone()).unwrap();
        writer.append_entry(&Entry::Checkpoint { slot: 7, snapshot: state.encode_snapshot() }).unwrap();
        writer.flush().unwrap();
        let checkpoint = read_checkpoint(&path, genesis.chain_id).unwrap();
        assert_eq!((checkpoint.slot, checkpoint.state.compute_root()), (7, state.compute_root()));
        assert!(
            read_checkpoint(&path, Digest::default())
                .is_err_and(|error| error.to_string().contains("but the nodes serve"))
        );
    }
}
