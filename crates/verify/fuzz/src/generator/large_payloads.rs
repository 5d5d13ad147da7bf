//! Cases whose payloads overload the default links, on slots that last only a few round trips. They require the promises
//! and no progress, because most of their payloads miss the delay bound.

use super::random::Random;

/// The slots without a fault at the end of a case, and its extra slots. Those have small payloads, so that every backlog can end.
const RECOVERY_SLOTS: u64 = 12;

/// Returns the scenario without its seed.
pub fn draw_case(random: &mut Random) -> String {
    let (validator_count, speedup) = (random.draw_integer(4..=40), random.draw_integer(1..=3));
    let slot_ms = random.choose_item(&[1200, 2000, 3000]) / speedup;
    let max_mb = random.choose_item(&[4, 8, 16]);
    // The run requests more payloads during this fault, however short its delay is.
    let (fault_slot_count, any_delay_ms) = (random.draw_integer(20..=50), random.draw_integer(1..=slot_ms / 5));
    let (slot_count, delay_ms) = (fault_slot_count + RECOVERY_SLOTS, random.choose_item(&[1, any_delay_ms]));
    format!(
        r#"slots = {slot_count}
extra_slots = {RECOVERY_SLOTS}

[validators]
count = {validator_count}

[builders]
count = 3

[timing]
slot = "{slot_ms}ms"
speedup = {speedup}

[payload]
max_size = "{max_mb}MB"
size = "1kB"
overrides = [{{ slots = "1-{slot_count}", size = {{ uniform = ["0B", "{max_mb}MB"] }} }}]

[prover]
cost = "10%"

[[faults]]
kind = "delay"
slots = "1-{fault_slot_count}"
amount = "{delay_ms}ms"

[economics]
proving_budget = {{ mean = "100%", deviation = "0%" }}
"#
    )
}
