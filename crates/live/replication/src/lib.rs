//! Runs the [`Supervisor`] of one process on a thread, with the file and the connections of the replicated log.
//!
//! The caller gets every [`Output`] except `WriteLog`, `Send` and `SendSnapshot`, in order.

#![cfg(target_os = "linux")]
#![forbid(unsafe_code)]

mod archive;
mod frame;
mod local_socket;
mod log_file;
mod submissions;
mod transport;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use slotsim_supervisor::{
    CoordinatorSettings, HostIndex, Input, LossCause, Message, Output, ProcessId, Settings, StoreReport, StoreVersions,
    StoredState, Supervisor,
};
use slotsim_types::{NodeId, ProtocolTime};

pub use crate::archive::ARCHIVE_FILE_NAME;
pub use crate::log_file::LOG_FILE_NAME;
use crate::log_file::LogFile;
use crate::transport::Request;
pub use crate::transport::{Caller, Connector};
use crate::worker::{Shared, Worker};

/// The limit on the unacknowledged inputs of one process.
pub const MAX_PENDING_INPUT_BYTES: usize = 4 << 20;
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_VERSION_WAITER_COUNT: usize = 4096;
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

pub enum Transport {
    /// On one machine: the name of an abstract Unix socket, on which the agent listens.
    Local(String),
    Remote(Connector),
}

impl Transport {
    fn into_connector(self) -> Connector {
        match self {
            Transport::Local(name) => Box::new(move |_| local_socket::create_caller(name.clone())),
            Transport::Remote(connector) => connector,
        }
    }
}

/// The threads run until [`SupervisorHandle::stop`].
#[derive(Clone)]
pub struct SupervisorHandle {
    shared: Arc<Shared>,
    inputs: Sender<Option<Input>>,
    /// Disconnects when the worker has ended.
    worker_exit: Arc<Mutex<Receiver<()>>>,
}

impl SupervisorHandle {
    /// `directory` is created at the first write, which follows the host's admission. Until then its log may still appear.
    pub fn start_host(
        directory: &Path,
        settings: Settings,
        host: HostIndex,
        process: ProcessId,
        transport: Transport,
    ) -> Result<(SupervisorHandle, Receiver<Output>)> {
        let socket_name = if let Transport::Local(name) = &transport { Some(name.clone()) } else { None };
        let node_count = settings.node_hosts.len();
        let create_supervisor = |stored| Supervisor::create_host(settings, host, process, stored);
        let (handle, outputs) =
            start_worker(directory, node_count, process, transport.into_connector(), create_supervisor)?;
        if let Some(name) = socket_name {
            let server = handle.clone();
            local_socket::serve_requests(&name, move |request| server.answer_request(request))
                .inspect_err(|_| handle.stop())?;
        }
        Ok((handle, outputs))
    }

    pub fn start_coordinator(
        directory: &Path,
        settings: Settings,
        coordinator_settings: CoordinatorSettings,
        process: ProcessId,
        transport: Transport,
    ) -> Result<(SupervisorHandle, Receiver<Output>)> {
        let (connector, node_count) = (transport.into_connector(), settings.node_hosts.len());
        let create_supervisor =
            |stored| Supervisor::create_coordinator(settings, coordinator_settings, process, stored);
        start_worker(directory, node_count, process, connector, create_supervisor)
    }

    /// Makes `create_directory`, which must be idempotent, precede each write of the log. Call it before the first request.
    pub fn set_directory_creator(&self, create_directory: impl Fn() -> Result<()> + Send + Sync + 'static) {
        self.shared.create_directory.get_or_init(|| Box::new(create_directory));
    }

    pub fn send_input(&self, input: Input) {
        _ = self.inputs.send(Some(input));
    }

    /// Returns the protocol time of the input after its [`Output::AcknowledgeInputs`]. After a timeout it may still take effect.
    pub fn commit_input(&self, min_time: ProtocolTime, data: Vec<u8>, timeout: Duration) -> Result<ProtocolTime> {
        self.submit_input(min_time, data, false, timeout)
    }

    /// Like [`commit_input`](Self::commit_input), for an input that only this process needs. It waits only for a majority,
    /// and a compaction drops it.
    pub fn commit_transient_input(&self, data: Vec<u8>, timeout: Duration) -> Result<()> {
        self.submit_input(ProtocolTime::ZERO, data, true, timeout).map(drop)
    }

    fn submit_input(
        &self,
        min_time: ProtocolTime,
        data: Vec<u8>,
        is_transient: bool,
        timeout: Duration,
    ) -> Result<ProtocolTime> {
        let mut submissions = self.shared.submissions.lock();
        ensure!(!self.shared.is_stop_requested.load(Ordering::Acquire), "the run has ended");
        let (request_id, receiver) = submissions.add_input(data.len())?;
        self.send_input(Input::SubmitInput { request_id, min_time, data: data.into(), is_transient });
        drop(submissions);
        let result = receiver.recv_timeout(timeout).ok();
        result.context("the hosts and the coordinator have not all stored the input yet; it may still take effect")
    }

    /// See [`Supervisor::validate_store`].
    pub fn validate_store(&self, node: NodeId, store: Option<&StoreReport>) -> Option<LossCause> {
        self.shared.supervisor.lock().validate_store(node, store)
    }

    /// Returns the number of [`Supervisor::get_sealed_generation`].
    pub fn get_sealed_generation_number(&self) -> u64 {
        self.shared.supervisor.lock().get_sealed_generation().number
    }

    /// Returns the number of finished syncs of the log's file.
    pub fn get_write_count(&self) -> u64 {
        self.shared.write_count.load(Ordering::Relaxed)
    }

    /// Returns the error of a write that is being retried.
    pub fn get_write_error(&self) -> Option<String> {
        self.shared.write_error.lock().clone()
    }

    /// Answers the request of a [`Caller`]. It may block for a second.
    pub fn answer_request(&self, request: &[u8]) -> Result<Vec<u8>> {
        let mut response = Vec::new();
        match postcard::from_bytes(request).context("invalid request to the supervisor")? {
            Request::Deliver(messages) => self.shared.queue_messages(&self.inputs, messages),
            Request::Collect(coordinator) => response = self.shared.mailboxes.wait_for_messages(coordinator),
            Request::Record(versions) => self.record_versions(&versions)?,
        }
        Ok(postcard::to_stdvec(&response)?)
    }

    fn record_versions(&self, versions: &StoreVersions) -> Result<()> {
        ensure!(self.shared.supervisor.lock().record_versions(versions), "the host lacks a generation of the versions");
        let (sender, receiver) = mpsc::channel();
        {
            // A worker that is blocked on its disk or has ended takes no sender.
            let mut waiters = self.shared.version_waiters.lock();
            ensure!(waiters.len() < MAX_VERSION_WAITER_COUNT, "the host does not write its log");
            waiters.push(sender);
        }
        _ = self.inputs.send(None);
        receiver.recv_timeout(RECORD_TIMEOUT).context("the host has not written the versions yet")
    }

    /// Saves the recorded versions and ends the threads. It does not wait for a disk that hangs.
    pub fn stop(&self) {
        self.shared.is_stop_requested.store(true, Ordering::Release);
        _ = self.inputs.send(None);
        _ = self.worker_exit.lock().recv_timeout(STOP_TIMEOUT);
    }
}

/// Returns the request for [`SupervisorHandle::answer_request`] with which a host that has no supervisor yet reports the
/// end of the log in `directory`. See [`Message::create_position_report`].
pub fn read_position_report(directory: &Path, node_count: usize, host: HostIndex) -> Result<Option<Vec<u8>>> {
    let (_, stored) = LogFile::read_file(directory, node_count)?;
    let request = Message::create_position_report(host, &stored.log).map(|message| Request::Deliver(vec![message]));
    Ok(request.as_ref().map(postcard::to_stdvec).transpose()?)
}

/// Returns the request for [`SupervisorHandle::answer_request`] that succeeds once `versions` would survive a kill of the host.
pub fn create_record_request(versions: StoreVersions) -> Result<Vec<u8>> {
    Ok(postcard::to_stdvec(&Request::Record(versions))?)
}

fn start_worker(
    directory: &Path,
    node_count: usize,
    process: ProcessId,
    connector: Connector,
    create_supervisor: impl FnOnce(StoredState) -> Supervisor,
) -> Result<(SupervisorHandle, Receiver<Output>)> {
    let (mut file, stored) = LogFile::read_file(directory, node_count)?;
    let supervisor = create_supervisor(stored);
    // The directory of a host may still appear, and its paths resolve through its working directory.
    if supervisor.get_address().get_host().is_none() && directory.exists() {
        file.pin_directory()?;
    }
    let shared = Arc::new(Shared {
        process,
        supervisor: Mutex::new(supervisor),
        mailboxes: Default::default(),
        queued_message_count: Default::default(),
        submissions: Default::default(),
        write_count: Default::default(),
        write_error: Default::default(),
        is_stop_requested: Default::default(),
        create_directory: Default::default(),
        version_waiters: Default::default(),
    });
    let ((input_sender, inputs), (outputs, output_receiver)) = (mpsc::channel(), mpsc::channel());
    let (exit_guard, worker_exit) = mpsc::channel();
    let handle = SupervisorHandle {
        shared: shared.clone(),
        inputs: input_sender.clone(),
        worker_exit: Arc::new(worker_exit.into()),
    };
    let (directory, senders) = (directory.to_owned(), Default::default());
    let worker = Worker { shared, directory, node_count, file, connector, senders, input_sender, inputs, outputs };
    thread::Builder::new().name("supervisor".into()).spawn(move || {
        worker.run_until_stopped();
        drop(exit_guard);
    })?;
    Ok((handle, output_receiver))
}
