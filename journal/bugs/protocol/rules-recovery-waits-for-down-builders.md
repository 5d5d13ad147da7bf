# A recovering builder waited for builders that were down

**Found by.** An independent test of the protocol's rules, by a model. The [order of recovery](../marked-slots/core-builder-recovery-exceeds-six-slots.md) caused it, so no release has it.

**Symptom.** All 16 builders lost their disks, and only builder 15 restarted. The chain stopped for 9 slots. The manual promises 6, and 0.4.0 needs 3.

**Cause.** A builder's delay followed from its index, whether or not any builder with a lower index was running.

**Fix.** A builder that has just restarted or is recovering sends heartbeats to those with higher indices. After the first delay bound of a recovery, the delay follows from
the number of builders whose heartbeat arrived in the last two slots. The table has the empty slots with 2 MB payloads, from one virtual run each.

| Validators | Builders that restart | Before | After |
|---|---|---|---|
| 7 | Index 15 of 16 | 9 | 3 |
| 4 | Index 3 of 4 | 8 | 3 |
| 4 | Index 7 of 8 | 11 | 3 |
| 7 | Indices 31 to 39 of 40 | 18 | 4 |
| 7 | Index 7 of 8, with an old disk, as the others crash | 7 | 3 |
| 4 | All 8, of which 0 to 6 crash again two slots later | 11 | 5 |
| 3 or 7 | All 40 | 4 | 4 |

**Where else.** The chain download, the snapshot and the replay all use this delay. A builder that sends heartbeats and never recovers still delays the others,
but by no more than their indices did. No fault kind forges heartbeats.

**Tests.** The case `builder-waits-for-down-builders` fails without the fix, and its mutant is `c6-heartbeats`. `builder_does_not_wait_for_builders_that_are_down` runs the
first four rows; its scenarios were run without the fix, but the test itself was not. The script passed in two of two live runs.

**Cost.** With B builders recovering, up to B x (B - 1) messages of 72 bytes a slot. They use the existing `Heartbeat` message.
