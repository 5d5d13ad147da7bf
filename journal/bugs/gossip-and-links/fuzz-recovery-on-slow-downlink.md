# Requests for a snapshot filled a slow downlink for 20 slots

**Found by.** The fuzzer, in seed 61012253.

**Symptom.** Every node restarted while all downlinks had 200 kbit/s. A builder had not caught up 14 slots after the links were restored.

**Cause.** The builder rebuilt a coded snapshot. One part of 229 kB took its link three quarters of a slot, but the timeout followed the link's usual rate.
It requested 20 MB in three slots, for a snapshot of 1.6 MB. Under `whole`, the blocks of each validator then waited behind that validator's parts.

**Fix.** If no holder has answered, the rebuild waits a slot before it asks again. Afterwards its timeout is at least twice the time that the first part took, up to a slot.
Its requests also count in [the node's budget](fuzz-retrieval-on-slow-downlink.md).

**Cost.** A recovery takes up to one slot longer if none of the first holders answers.

**Test.** The regression case `snapshot-retries-fill-downlink`, which failed before.
