//! The clients. Each is a task that runs until the recording ends. Their rates are per slot.

pub mod auditor;
mod burst;
mod faulty;
mod readers;
mod sender;

use crate::{
    Operation, Request, Response,
    session::{Session, get_time_us},
};
use std::rc::Rc;

pub struct Client {
    id: u32,
    session: Rc<Session>,
    random: fastrand::Rng,
}

impl Client {
    pub fn new(id: u32, session: Rc<Session>, seed: u64) -> Client {
        Client { id, session, random: fastrand::Rng::with_seed(seed.rotate_left(32) ^ u64::from(id)) }
    }

    /// Of every 20 clients, 7 subscribe, 7 poll, 2 fetch payloads, 2 verify, 1 sends transfers and 1 is faulty.
    pub async fn run(self) {
        match self.id % 20 {
            0 | 6..=11 => self.follow_events().await,
            1 | 12..=17 => self.poll_records().await,
            2 | 18 => self.fetch_payloads().await,
            3 | 19 => self.fetch_certificates().await,
            _ if self.session.verifier.genesis.has_only_records => self.fetch_certificates().await,
            4 => self.send_transfers().await,
            _ => self.send_faulty_requests().await,
        }
    }

    /// Draws from `0..count` with a probability of about `1 / (index + 1)`.
    fn draw_skewed_index(&mut self, count: usize) -> usize {
        ((count as f64 + 1.0).powf(self.random.f64()) as usize - 1).min(count.saturating_sub(1))
    }

    /// At 1,040 nodes the busiest gets 10% of the draws, and the busiest ten get 35%.
    fn draw_node(&mut self) -> u32 {
        // A prime stride spreads the busy nodes, so that a fault on a range of nodes hits only some of them.
        const STRIDE: usize = 1_000_003;
        let node_count = self.session.transport.addresses.len();
        (self.draw_skewed_index(node_count) * STRIDE % node_count) as u32
    }

    /// Favours the latest slots, and includes the first one that is not saved yet.
    fn draw_slot(&mut self) -> u64 {
        let next_slot = self.session.saved_slot.get() + 1;
        next_slot - self.draw_skewed_index(next_slot as usize) as u64
    }

    /// Sleeps for a uniformly random time with a mean of `slot_count` slots.
    fn sleep_slots(&mut self, slot_count: f64) -> tokio::time::Sleep {
        tokio::time::sleep(self.session.get_slot_duration().mul_f64(2.0 * slot_count * self.random.f64()))
    }

    async fn send_request(&self, node: u32, request: Request) -> Response {
        self.session.send_request(self.id, node, request).await.0
    }

    fn append_operation(&self, node: u32, start_us: u64, request: Request, response: Response) {
        let (client, end_us) = (self.id, get_time_us());
        self.session.append_operation(Operation { client, node, start_us, end_us, request, response });
    }
}
