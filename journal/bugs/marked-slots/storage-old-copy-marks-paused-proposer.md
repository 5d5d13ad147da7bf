# `resume` of an old copy marked the slots of a paused proposer

**Found by.** An independent test of storage, by a model. No release has the bug.

**Symptom.** A fault paused a validator from slot 15, and every process was killed in slot 59. After the `resume` of a copy from slot 7, 14 `proposer-down` slots were marked and left the statistics.

**Cause.** A node is unobserved from the last entry of its event log, which is the start of its pause. [The rule for missing events](operator-old-copy-unmarked-views-missing.md) took it for running since then.

**Fix.** The evidence records the nodes that a fault pauses during a whole slot. They have no missing events in it. A validator that is paused for a part of a slot still marks it.

**Where else.** A crashed node is down before it becomes unobserved, and never marked these slots.

**Test.** `validator_that_is_paused_during_a_whole_slot_has_no_missing_events` fails without the fix. The script passes.

**Cost.** A further kind of entry in version 5 of the evidence.
