# A builder's congested uplink stayed congested

**Found by.** An independent test of the fixes to gossip, by a model. Version 0.6.0 has it too.

**Symptom.** One builder wins every slot on an uplink of 10 Mbit/s, with payloads of up to 2 MB and proofs of 300 kB. Under seed 43, slots 10 to 80 were no-ops, without any fault. Seeds 4 and 5 proved all 80 slots
with half of the link. With proofs of 1 kB there was no no-op.

**Cause.** The builder ignored the backlog of its own uplink, which it knows.

1. Validators requested chunks that were still queued. The responses queued behind the originals, and delayed the proof by 190 ms in the first no-op.
2. The timeout of the proof's broadcast began when the proof was written, and not when it left. No relay could acknowledge it by then, so the builder sent 12 more copies.

Both reached into the next slot, whose data was then overdue too. Requests for samples under `sampling`, and for chunks under `announced` gossip, had the same effect.

**Fix.** Rule A12. While the estimated backlog exceeds `relay_timeout`, requests wait in the builder, so a proof or a new payload overtakes them. They are dropped at the observation deadline.
The timeout of a proof starts when it has left, and a retry queues no copy that would leave after the deadline.

Each cell has the no-ops in 11 runs of 80 slots, and the mean megabytes of a run.

| Variant of the scenario | Before | After |
|---|---|---|
| None | 182, 2,425 | 0, 2,118 |
| `sampling` | 573, 3,937 | 0, 4,062 |
| `announced` | 482, 4,871 | 1, 4,332 |
| 5% of the messages lost | 495, 3,103 | 54, 2,456 |
| 3 of 12 validators crashed | 141, 1,908 | 30, 1,713 |
| `whole` | 656, 7,426 | 656, 7,426 |

No more than two no-ops follow each other now, except under `whole`. There the builder's first copies for its mesh exceed the link, which is the overload that this mode models.

**Rejected variants.** Without the waiting requests, the first row had 7 no-ops. Without the later timeout, the row with losses had twice as many. Without the bound on retries, [a builder under packet loss](../figures/congested-builder-overbids.md)
still lost 56 slots in a row. Deferring queries too cost two hops, and gained nothing overall. Keeping requests until the end of the slot let a stale response delay the next payload, and left 48 no-ops under `announced`.

**Cost.** A builder does not serve a request for a payload whose deadline has passed while its uplink has a backlog. Runs in which no builder's backlog exceeds `relay_timeout` are unchanged.
The estimate uses the link's usual rate, so it misses a `bandwidth` fault.

**Tests.** `builder_recovers_from_an_overloaded_slot` in `crates/virtual/tests/congested_builders.rs` was an expected failure. The three tests after it have the next three rows. The program without the fix had 53, 41 and 63 no-ops in their scenarios.
