# `slotsim-history` passed availability although downloads failed

**Found by.** An independent test of the clients, by a model.

**Symptom.** With slots of 3 s and six of seven validators down, downloads got no answer and availability held.

**Cause.** The recorder abandoned a download after 15 s, before the node's timeout of 8 slots, and the check skips an abandoned download
because its node may be paused.

**Fix.** While a download is open, its client asks the node for its status every second. After 15 s it abandons the download only if the node has moved or has missed an answer. A node that keeps running for twice its own timeout and 10 s more, on both clocks, violates availability. A running
node that fails eight downloads and never returns a payload makes the history incomplete.

**Also.** With long slots every client could sleep through the idle timeout of 15 s, so the clock is now read at least every 6 s. The 300
requests of a burst keep the fixed timeout; the single download that follows them does not.

**Test.** The two tests in `download_timeout.rs` use a simulated clock, and came with the function.
`download_without_a_valid_answer_violates_availability` and `running_node_that_fails_every_download_is_missing_data` failed without the fix.
The finder's script no longer reaches its case, because every download now outlasts its outage of 7 slots and succeeds. With an outage of 13
slots it reports 24 violations.

**Cost.** One status request a second for each download that takes over a second.
