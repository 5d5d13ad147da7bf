# With clocks ahead, a replay made unchanged records seem to be of another history

**Found by.** An independent test of the clients' interfaces, by a model.

**Symptom.** All clocks were ten slots ahead. A client read slot 25, a node was killed, and the next generation had `first_slot` 17.

**Cause.** `first_slot` came from true time, and records are numbered by the nodes' clocks.

**Fix.** [It follows the last saved slot](../restored-copies/clients-restored-record-undetected.md), at no further cost.

**Test.** `resume_continues_after_the_last_saved_slot_whatever_the_time`, which failed with the slot of the start time. The simulation checks that no generation begins at or before a published slot.
