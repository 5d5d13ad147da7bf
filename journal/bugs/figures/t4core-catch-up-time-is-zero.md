# The manual did not define `recovery_slots.caught_up`

**Found by.** An independent test of the core, by a model.

**Symptom.** The figure was 0 for a node whose `/v1/status` had `is_caught_up: false` for three slots.

**Cause.** The figure ends when the node has every saved record, as `journal/decisions/labels.md` defines it. The manual had lost that definition, which left only that of rule R3.

**Fix.** The figure is as designed, and `signing` already includes the wait for R3. `docs/reference/results.md` defines `caught_up` and `unfinished_count` again.

**Test and cost.** None, because only the manual changes. The finder's script expects the other definition, and still exits with 1.
