# A fault was accepted too late to apply

**Found by.** A reading of the fault schedule, by a model.

**Symptom.** `slotsim fault DIR withhold-proof --slots N` was accepted when it arrived inside slot N, and did nothing. This was shown on the
schedule, not in a live run.

**Cause.** A builder or validator fault starts with the next slot, but the check only required that its last slot had not passed.

**Fix.** A new command is refused if its fault applies neither in the current slot nor later. Stored commands are replayed as before.

**Tests.** `new_fault_that_arrives_too_late_in_its_last_slot_is_refused`.

**Cost.** None.
