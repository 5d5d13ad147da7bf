# A rebuild ignored damage in the range that it was writing

Found by a model that restored the coverage of damage during a rebuild, by reading the code.

**Symptom.** A read finds an entry damaged that a running rebuild has already written. The rebuild then ends, the store counts as
complete, and the damage is neither repaired nor listed until another read or the scrub finds it again. The read itself is right.

**Cause.** The rebuilder dropped a report about any slot of a scheduled range, because the step of that range verifies all its slots.
A range stays scheduled while its step runs, also after the step has passed the slot.

**Fix.** Reports about the first scheduled range are kept, and verified after its step.

**Cost.** One more read for each such slot, also if the step has written it since. It was not timed.

**Test.** `damage_to_entries_that_the_running_rebuild_has_written_is_rebuilt_and_listed` of `slotsim-rebuild`, which failed without the fix.
