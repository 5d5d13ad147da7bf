# Parallel downloads failed on a node with a slow downlink

**Found by.** An independent test of the clients, by a model. Version 0.4.0 has it too.

**Symptom.** A validator with 10 Mbit/s down, among others with 1 Gbit/s, answered `payload_unavailable` to about half of 32 parallel downloads. One at a time, all succeeded.

**Cause.** The API's window followed only the median uplink, so the retrievals overflowed the node's own downlink.

**Fix.** The window is also bounded by that downlink.

**Test.** `retrievals_wait_for_the_window_of_a_slow_downlink` fails without the fix.

**Cost.** A node with a slow downlink retrieves fewer payloads at a time.
