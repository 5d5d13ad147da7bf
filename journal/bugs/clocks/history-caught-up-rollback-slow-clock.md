# A wiped node with a slow clock was caught up too early

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** A builder with an empty disk and a clock 50 slots behind reported `is_caught_up` at slot 127, after it had served slot 148.

**Cause.** Only the clock bounded what the node had reported. The first response of 128 blocks passed that bound while the node was still fetching a higher certificate.

**Fix.** The tip must also reach the highest verified certificate that the node had to fetch (R3). That slot is fixed when the tip first passes r, so a slow node follows no moving bound.

**Where else.** Validators share the code, also for `ready`. Delayed certificates still caused the rollback. [Their fix](../protocol/rules-caught-up-by-old-certificates.md) has replaced this one and its mutant.

**Test.** `wiped_node_with_a_slow_clock_is_not_caught_up_below_its_reported_slot`, for both roles. The mutant `r3-fetched-slot` fails it. The script passes.

**Cost.** A long catch-up can end one response later.
