# Half of a group lacks a large proof, and the builder does not answer

**Status.** Open. One fix was reverted, because it [lost more blocks than it saved](duplicate-proofs-fill-uplink.md).

**Found by.** The fuzzer, in seed 4006785.

**Symptom.** An honest block with a proof of 20 kB becomes a no-op with the reason `split-view`.

**Cause.** In a group of four, one proof relay acknowledges and does not forward, and the other is outside the delay bound. The two honest members ask the builder (F8).
It does not answer, for two reasons, and their requests to other validators take four hops.

- The builder is `rational`, and drops its retries before the release. The broadcast nevertheless counts the group as addressed directly, and so records no acknowledgement, which F8 needs.
- F8 needs queries from over half of the group's backup relays. It counts the relay that has acknowledged, which has the proof and so never asks.

**Attempts.** Recording each group's first acknowledgement in any case, and counting that relay only if it asks, passed both tests below. The builder then also answered groups whose
direct copies were still in its queue. Recording the acknowledgement only if the direct copies were dropped was not tried.

**Tests.** `builder_answers_backup_relays_after_a_delayed_release` has the fuzz case, and `builder_answers_the_half_of_a_group_that_lacks_a_large_proof` has the second reason.
Both are expected to fail.
