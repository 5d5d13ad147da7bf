//! Carries messages over requests to the hosts. A coordinator has no service, so it collects its messages from each host.
//!
//! A message is dropped if its queue is full or its request fails. The supervisor repeats what matters.

use std::collections::HashMap;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use slotsim_supervisor::{HostIndex, Message, ProcessId, StoreVersions, TICK_INTERVAL};

const MAX_QUEUED_MESSAGE_COUNT: usize = 256;
const MAX_BATCH_MESSAGE_COUNT: usize = 8;
const COLLECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The messages for a coordinator are dropped once it has not collected any for this long.
const MAILBOX_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends one request to a host's [`answer_request`](crate::SupervisorHandle::answer_request), and returns the response.
pub type Caller = Box<dyn FnMut(Vec<u8>) -> Result<Vec<u8>> + Send>;
pub type Connector = Box<dyn Fn(HostIndex) -> Caller + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Deliver(Vec<Message>),
    /// Waits for the messages to this coordinator.
    Collect(ProcessId),
    /// Waits until the log's file has these versions.
    Record(StoreVersions),
}

/// A host's messages for each coordinator, with the time at which the first was queued.
#[derive(Default)]
pub(crate) struct Mailboxes {
    queues: Mutex<HashMap<ProcessId, (Instant, Vec<Message>)>>,
    arrival: Condvar,
}

impl Mailboxes {
    pub fn push_message(&self, coordinator: ProcessId, message: Message) {
        let mut queues = self.queues.lock();
        queues.retain(|_, (queued_at, _)| queued_at.elapsed() < MAILBOX_TIMEOUT);
        let (_, messages) = queues.entry(coordinator).or_insert_with(|| (Instant::now(), Vec::new()));
        if messages.len() < MAX_QUEUED_MESSAGE_COUNT {
            messages.push(message);
        }
        self.arrival.notify_all();
    }

    pub fn wait_for_messages(&self, coordinator: ProcessId) -> Vec<Message> {
        let mut queues = self.queues.lock();
        self.arrival.wait_while_for(&mut queues, |queues| !queues.contains_key(&coordinator), COLLECT_TIMEOUT);
        queues.remove(&coordinator).map(|(_, messages)| messages).unwrap_or_default()
    }
}

/// Starts a thread that delivers the queued messages until the queue is dropped.
pub(crate) fn start_sender(mut caller: Caller) -> SyncSender<Message> {
    let (sender, queue): (_, Receiver<Message>) = mpsc::sync_channel(MAX_QUEUED_MESSAGE_COUNT);
    thread::spawn(move || {
        while let Ok(first) = queue.recv() {
            let messages = [first].into_iter().chain(queue.try_iter()).take(MAX_BATCH_MESSAGE_COUNT).collect();
            if send_request(&mut caller, &Request::Deliver(messages)).is_err() {
                queue.try_iter().for_each(drop);
            }
        }
    });
    sender
}

/// Starts a thread that passes one host's messages for `coordinator` to `receive_messages`, until that returns false.
pub(crate) fn start_collector(
    mut caller: Caller,
    coordinator: ProcessId,
    receive_messages: impl Fn(Vec<Message>) -> bool + Send + 'static,
) {
    let mut collect_messages = move || {
        let response = send_request(&mut caller, &Request::Collect(coordinator));
        response.inspect_err(|_| thread::sleep(TICK_INTERVAL)).unwrap_or_default()
    };
    thread::spawn(move || while receive_messages(collect_messages()) {});
}

fn send_request(caller: &mut Caller, request: &Request) -> Result<Vec<Message>> {
    Ok(postcard::from_bytes(&caller(postcard::to_stdvec(request)?)?)?)
}
