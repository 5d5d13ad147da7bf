# `/v1/generations` called a record valid that a restore had changed

**Found by.** An independent test of the clients' interfaces, by a model.

**Symptom.** A run was copied in slot 12, while slot 5 still had no successor. After the restore slot 5 got another outcome, but the new generation had `first_slot` 13.

**Cause.** `first_slot` was the slot of the generation's start time. Every slot that is unsaved at that time can still change.

**Fix.** The entry that starts a generation has the last slot that the log or a store shows as saved, and `first_slot` follows it. The log's encoding has no field names, so the slot is in a new variant of the
entry's mode, and entries of format 1 decode unchanged. They keep the `first_slot` that clients have already seen, because the log of a wall-clock run had no saved slots.

**Cost.** The log has format 2.

**Test.** `resume_continues_after_the_last_saved_slot_whatever_the_time`, which failed with the slot of the start time.
