# `duplicate_bytes` exceeded `bytes` in a row

**Found by.** An independent test of the protocol, by a model, in runs with long delays.

**Cause.** `bytes` counts the traffic during a slot, whereas `duplicate_bytes` counts a chunk in the slot of its payload, even if it travels later. The reference did not say so.

**Fix.** The reference names the slot of each. No row changes, so there is no test.
