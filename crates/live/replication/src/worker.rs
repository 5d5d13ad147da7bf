//! The thread that drives the supervisor: it makes the ticks, writes the log and sends the messages.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use slotsim_supervisor::{
    Address, HostIndex, Input, LogWrite, Message, Output, ProcessId, StoreVersions, Supervisor, TICK_INTERVAL,
};

use crate::log_file::{LOG_FILE_NAME, LogFile};
use crate::submissions::Submissions;
use crate::transport::{Connector, Mailboxes, start_collector, start_sender};

/// One sync covers at most this many inputs.
const MAX_BATCH_INPUT_COUNT: usize = 1024;
/// Further messages are dropped while the worker waits for its disk.
const MAX_QUEUED_MESSAGE_COUNT: usize = 4096;

/// What the worker shares with the handles.
pub(crate) struct Shared {
    pub process: ProcessId,
    /// Never locked during I/O.
    pub supervisor: Mutex<Supervisor>,
    pub mailboxes: Mailboxes,
    pub queued_message_count: AtomicUsize,
    pub submissions: Mutex<Submissions>,
    /// Each gets a message after the next write of the recorded versions.
    pub version_waiters: Mutex<Vec<Sender<()>>>,
    pub write_count: AtomicU64,
    pub write_error: Mutex<Option<String>>,
    pub is_stop_requested: AtomicBool,
    pub create_directory: OnceLock<Box<dyn Fn() -> Result<()> + Send + Sync>>,
}

impl Shared {
    pub fn queue_messages(&self, inputs: &Sender<Option<Input>>, messages: Vec<Message>) {
        if self.queued_message_count.load(Ordering::Relaxed) < MAX_QUEUED_MESSAGE_COUNT {
            self.queued_message_count.fetch_add(messages.len(), Ordering::Relaxed);
            messages.into_iter().for_each(|message| _ = inputs.send(Some(Input::Message(message))));
        }
    }
}

pub(crate) struct Worker {
    pub shared: Arc<Shared>,
    pub directory: PathBuf,
    pub node_count: usize,
    pub file: LogFile,
    pub connector: Connector,
    pub senders: HashMap<HostIndex, SyncSender<Message>>,
    pub input_sender: Sender<Option<Input>>,
    /// `None` only wakes the thread.
    pub inputs: Receiver<Option<Input>>,
    pub outputs: Sender<Output>,
}

impl Worker {
    pub fn run_until_stopped(mut self) {
        let mut next_tick = Instant::now();
        loop {
            let first = self.inputs.recv_timeout(next_tick.saturating_duration_since(Instant::now()));
            let is_last_batch = self.shared.is_stop_requested.load(Ordering::Acquire);
            let inputs = first.into_iter().chain(self.inputs.try_iter()).take(MAX_BATCH_INPUT_COUNT);
            let mut inputs = Vec::from_iter(inputs.flatten());
            let is_tick_due = Instant::now() >= next_tick;
            if is_tick_due {
                next_tick = Instant::now() + TICK_INTERVAL;
                // It goes first, because the other inputs may cause the first write.
                inputs.splice(..0, self.reload_file());
                inputs.push(Input::Tick);
            }
            let (writes, outputs) = self.handle_inputs(inputs);
            let version_waiters = std::mem::take(&mut *self.shared.version_waiters.lock());
            let is_write_due = is_tick_due || is_last_batch || !writes.is_empty() || !version_waiters.is_empty();
            if is_write_due && !self.write_with_retries(&writes) {
                break;
            }
            version_waiters.iter().for_each(|waiter| _ = waiter.send(()));
            outputs.into_iter().for_each(|output| self.execute_output(output));
            if is_last_batch {
                break;
            }
        }
        self.shared.submissions.lock().cancel_requests();
    }

    fn reload_file(&mut self) -> Option<Input> {
        let is_host = self.shared.supervisor.lock().get_address().get_host().is_some();
        let result =
            (is_host && self.file.is_replaced()).then(|| LogFile::read_file(&self.directory, self.node_count))?;
        let (file, stored) = result.ok()?;
        self.file = file;
        Some(Input::DirectoryChanged(stored))
    }

    fn handle_inputs(&self, inputs: Vec<Input>) -> (Vec<LogWrite>, Vec<Output>) {
        let message_count = inputs.iter().filter(|input| matches!(input, Input::Message(_))).count();
        self.shared.queued_message_count.fetch_sub(message_count, Ordering::Relaxed);
        let (mut supervisor, mut outputs) = (self.shared.supervisor.lock(), Vec::new());
        inputs.into_iter().for_each(|input| supervisor.handle_input(input, &mut outputs));
        let (mut writes, mut other_outputs) = (Vec::new(), Vec::new());
        for output in outputs {
            match output {
                Output::WriteLog(write) => writes.push(write),
                other => other_outputs.push(other),
            }
        }
        (writes, other_outputs)
    }

    /// Returns false if the worker must stop before the write has succeeded. Meanwhile the process is silent to its peers.
    fn write_with_retries(&mut self, writes: &[LogWrite]) -> bool {
        let versions = self.shared.supervisor.lock().get_recorded_versions().clone();
        while let Err(error) = self.write_changes(writes, &versions) {
            *self.shared.write_error.lock() = Some(format!("{error:#}"));
            if self.shared.is_stop_requested.load(Ordering::Acquire) {
                return false;
            }
            thread::sleep(TICK_INTERVAL);
        }
        *self.shared.write_error.lock() = None;
        self.shared.write_count.fetch_add(u64::from(writes.iter().any(LogWrite::needs_sync)), Ordering::Relaxed);
        true
    }

    fn write_changes(&mut self, writes: &[LogWrite], versions: &StoreVersions) -> Result<()> {
        self.shared.create_directory.get().filter(|_| !writes.is_empty()).map_or(Ok(()), |create| create())?;
        let result = self.file.write_changes(writes, versions);
        result.with_context(|| format!("cannot write {}", self.directory.join(LOG_FILE_NAME).display()))
    }

    fn connect_host(&mut self, host: HostIndex, is_coordinator: bool) {
        self.senders.insert(host, start_sender((self.connector)(host)));
        if is_coordinator {
            let (shared, inputs) = (self.shared.clone(), self.input_sender.clone());
            start_collector((self.connector)(host), shared.process, move |messages| {
                shared.queue_messages(&inputs, messages);
                !shared.is_stop_requested.load(Ordering::Acquire)
            });
        }
    }

    fn execute_output(&mut self, output: Output) {
        self.shared.submissions.lock().record_output(&output, self.shared.process);
        match output {
            Output::Send { to: Address::Coordinator(process), message } => {
                self.shared.mailboxes.push_message(process, message);
            }
            Output::Send { to: Address::Host(host), message } => {
                if !self.senders.contains_key(&host) {
                    self.connect_host(host, message.from.get_host().is_none());
                }
                _ = self.senders[&host].try_send(message);
            }
            Output::SendSnapshot { to, message } => {
                let inputs = self.file.archive.read_batch(message.get_input_range());
                self.execute_output(Output::Send { to, message: message.attach_inputs(inputs) });
            }
            other => _ = self.outputs.send(other),
        }
    }
}
