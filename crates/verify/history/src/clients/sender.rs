//! The client that submits transfers.

use super::Client;
use crate::{Request, Response, Transfer, payload::CLIENT_ACCOUNT_COUNT};

impl Client {
    /// Sends one transfer at a time from its own account. It submits each again after it has executed, so that a second
    /// execution would show. It submits half of them to several builders, and the others only until one acknowledges them, so that a
    /// loss would show.
    pub(super) async fn send_transfers(mut self) {
        let from = self.id % CLIENT_ACCOUNT_COUNT;
        'transfers: loop {
            self.sleep_slots(0.5).await;
            let builder = self.draw_builder();
            let Response::Account { nonce, .. } = self.send_request(builder, Request::Account { id: from }).await
            else {
                continue;
            };
            let to = self.draw_skewed_index(CLIENT_ACCOUNT_COUNT as usize) as u32;
            let transfer = Transfer { from, to, amount: self.random.u64(1..1000), nonce };
            let (is_repeated, mut is_acknowledged) = (self.random.bool(), false);
            loop {
                let builder = self.draw_builder();
                if is_repeated || !is_acknowledged {
                    match self.send_request(builder, Request::Submit(transfer)).await {
                        // The nonce may come from a builder that is behind. The transfer's receipt is then a 404.
                        Response::Error { status: 409, .. } => continue 'transfers,
                        Response::Receipt { .. } => is_acknowledged = true,
                        _ => {}
                    }
                }
                self.sleep_slots(1.0).await;
                match self.send_request(builder, Request::Receipt(transfer)).await {
                    Response::Receipt { slot: Some(_) } | Response::Error { status: 409, .. } => break,
                    _ => {}
                }
            }
            let builder = self.draw_builder();
            self.send_request(builder, Request::Submit(transfer)).await;
        }
    }

    fn draw_builder(&mut self) -> u32 {
        let builder_count = self.session.verifier.genesis.builder_count;
        self.session.verifier.genesis.validator_count + self.draw_skewed_index(builder_count as usize) as u32
    }
}
