//! Submits clients' transfers to a live run. They may change only its block ids and state roots.

use crate::process_kills::{is_process_of_run, read_endpoints};
use serde_json::json;
use slotsim_types::derive_index;
use std::{path::Path, thread, time::Duration};

const SUBMISSION_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const SENDER_COUNT: usize = 8;

/// Submits transfers to random builders of the run in `run_directory` until `has_ended`. One that is not acknowledged is
/// followed by another with the same nonce, so that transfers also replace each other.
pub fn submit_transfers(run_directory: &Path, seed: u64, has_ended: impl Fn() -> bool) {
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(REQUEST_TIMEOUT));
    let (agent, mut nonces) = (config.build().new_agent(), [0u64; SENDER_COUNT]);
    for index in (0..).take_while(|_| !has_ended()) {
        thread::sleep(SUBMISSION_INTERVAL);
        let draw = |stream, bound| derive_index(seed, stream, &[index], bound);
        let mut builders = read_endpoints(run_directory);
        // Another program may have got the port of a process that has ended.
        builders
            .retain(|node| node.role == "builder" && node.pid.is_some_and(|pid| is_process_of_run(run_directory, pid)));
        let Some(builder) = builders.get(draw("transfer-builder", builders.len().max(1))) else { continue };
        let sender = draw("transfer-sender", SENDER_COUNT);
        let transfer =
            json!({ "from": sender, "to": draw("transfer-recipient", 1000), "amount": 1, "nonce": nonces[sender] });
        let request = agent.post(format!("{}/v1/transactions", builder.url)).content_type("application/json");
        nonces[sender] += u64::from(request.send(transfer.to_string()).is_ok());
    }
}
