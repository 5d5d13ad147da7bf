//! How the workers of a parallel run trade messages and agree on the next round.
//!
//! Workers proceed in rounds. In each round a worker publishes its outgoing messages and a lower bound of the time of
//! every event that it still holds or has just sent, then reads the same from every other worker. That is the only
//! synchronization. A worker can be at most one round ahead of another, so two sets of buffers suffice.

use crate::schedule::Outbox;
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use slotsim_types::{AtomicProtocolTime, ProtocolTime, prefetch_line_for_write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// The most workers of a run: one bit each in `Bulletin::recipients`.
pub const MAX_WORKER_COUNT: usize = 64;

/// Iterations of busy waiting before a worker starts to yield its core to other threads.
const SPIN_COUNT: u32 = 2000;

#[derive(Default)]
struct Bulletin {
    round: AtomicU64,
    next_time: AtomicProtocolTime,
    recipients: AtomicU64,
    requests_stop: AtomicBool,
}

/// What a worker publishes in a round, and what all workers together have published.
#[derive(Clone, Copy)]
pub struct Notice {
    /// The window of no pending event starts earlier.
    pub next_time: ProtocolTime,
    /// Every worker returns after this round.
    pub requests_stop: bool,
}

pub struct Exchange {
    /// Indexed by worker, then by the parity of the round.
    bulletins: Vec<[CachePadded<Bulletin>; 2]>,
    /// Indexed by `sender * worker_count + recipient`, then by the parity of the round. The locks are never contended.
    mailboxes: Vec<[CachePadded<Mutex<Outbox>>; 2]>,
    is_closed: CachePadded<AtomicBool>,
}

impl Exchange {
    pub fn new(worker_count: usize) -> Exchange {
        assert!(worker_count <= MAX_WORKER_COUNT, "worker_count {worker_count} exceeds {MAX_WORKER_COUNT}");
        Exchange {
            bulletins: (0..worker_count).map(|_| Default::default()).collect(),
            mailboxes: (0..worker_count * worker_count).map(|_| Default::default()).collect(),
            is_closed: Default::default(),
        }
    }

    /// Makes every wait end, because a worker has stopped.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
    }

    /// Hands over `outboxes`, indexed by recipient, for `round`, which counts from 1.
    pub fn publish(&self, worker: usize, round: u64, notice: Notice, outboxes: &mut [Outbox]) {
        let parity = round as usize % 2;
        let mut recipients = 0;
        for (recipient, _) in outboxes.iter().enumerate().filter(|(_, outbox)| !outbox.keys.is_empty()) {
            prefetch_line_for_write(self.get_mailbox(worker, recipient, parity));
            recipients |= 1 << recipient;
        }
        for recipient in iter_workers(recipients) {
            std::mem::swap(&mut *self.get_mailbox(worker, recipient, parity).lock(), &mut outboxes[recipient]);
        }
        let bulletin = &self.bulletins[worker][parity];
        bulletin.next_time.store(notice.next_time, Ordering::Relaxed);
        bulletin.requests_stop.store(notice.requests_stop, Ordering::Relaxed);
        bulletin.recipients.store(recipients, Ordering::Relaxed);
        bulletin.round.store(round, Ordering::Release);
        iter_workers(recipients).for_each(|recipient| outboxes[recipient].prefetch_free_entry(0));
    }

    fn get_mailbox(&self, sender: usize, recipient: usize, parity: usize) -> &Mutex<Outbox> {
        &self.mailboxes[sender * self.bulletins.len() + recipient][parity]
    }

    /// Passes the outboxes of `round` for `worker` to `receive`, which empties them, and
    /// returns the combined notices.
    /// Returns `None` if the exchange was closed before every worker had published.
    pub fn collect(&self, worker: usize, round: u64, mut receive: impl FnMut(&mut Outbox)) -> Option<Notice> {
        let (parity, worker_count) = (round as usize % 2, self.bulletins.len());
        let mut pending_senders = u64::MAX >> (64 - worker_count);
        let mut notice = Notice { next_time: ProtocolTime::MAX, requests_stop: false };
        let mut attempt_count = 0;
        loop {
            let was_closed = attempt_count > SPIN_COUNT && self.is_closed.load(Ordering::Acquire);
            // Each of the three passes starts the next one's loads from other cores, so that their latencies overlap.
            let mut ready_senders = 0;
            for sender in iter_workers(pending_senders) {
                let bulletin = &self.bulletins[sender][parity];
                if bulletin.round.load(Ordering::Acquire) != round {
                    continue;
                }
                pending_senders &= !(1 << sender);
                notice.next_time = notice.next_time.min(bulletin.next_time.load(Ordering::Relaxed));
                notice.requests_stop |= bulletin.requests_stop.load(Ordering::Relaxed);
                if bulletin.recipients.load(Ordering::Relaxed) >> worker & 1 == 1 {
                    prefetch_line_for_write(self.get_mailbox(sender, worker, parity));
                    ready_senders |= 1 << sender;
                }
            }
            let iter_outboxes =
                || iter_workers(ready_senders).map(|sender| self.get_mailbox(sender, worker, parity).lock());
            iter_outboxes().for_each(|outbox| outbox.prefetch_events());
            iter_outboxes().for_each(|mut outbox| receive(&mut outbox));
            if pending_senders == 0 {
                return Some(notice);
            } else if was_closed {
                return None;
            }
            attempt_count = attempt_count.saturating_add(1);
            if attempt_count > SPIN_COUNT { std::thread::yield_now() } else { std::hint::spin_loop() }
        }
    }
}

/// Closes the exchange when a worker returns or panics, so that no other worker waits for it forever.
pub struct ExchangeGuard<'a>(pub &'a Exchange);

impl Drop for ExchangeGuard<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Iterates over the indices of the set bits of `workers`.
fn iter_workers(mut workers: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let worker = workers.trailing_zeros() as usize;
        workers &= workers.checked_sub(1)?;
        Some(worker)
    })
}
