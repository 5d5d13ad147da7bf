# A flipped bit in `evidence.bin` during a run gave exit status 0

Found by an independent test of storage, as a lead, by a model.

**Symptom.** The run was `complete`, and `check` then said that it had been interrupted.

**Cause.** The run never read its recording again, and `check` took the first corrupt entry for the end of the file.

**Fix.** The run verifies the recording against the hash of what it wrote, and stops with status 3 and the file's name. It stays
incomplete, so `resume` applies. `check` names a corrupt entry that intact ones follow.

**Test.** `changed_files::run_with_a_damaged_recording_stays_incomplete_and_check_names_the_damage` of `slotsim-results`, which
failed without the fix.

**Cost.** A live run with such a recording stops at a checkpoint, and continues only once the file is restored or truncated.
