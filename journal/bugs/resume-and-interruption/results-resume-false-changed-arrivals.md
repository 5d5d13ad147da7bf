# After two interrupts and a kill, a traced live run reported a changed `arrivals.csv`

Found by an independent test of the results, by a model. No released version has it.

**Symptom.** The run exited with 3 and "arrivals.csv was changed during the run", although nobody had changed the file.

**Cause.** An interrupt appends provisional arrivals for the unfinished rows, and the resumed run removes them with its first write.
A checkpoint or an interrupt before that write recorded a prefix that included them. After a kill the file was shorter than that
prefix. A resumed run also truncated and rewrote the final lines of its last batch, with the same effect after a kill in between.

**Fix.** A recorded prefix has only final lines, and is never truncated. A resumed run leaves the lines from its first unfinished
row on out of every prefix, and skips the rows that the recorded prefix already has. It keeps the provisional lines until its first
write, because a run without saved measurements cannot supply them again.

**Test.** `changed_files::kill_after_the_removal_of_provisional_arrivals_is_no_change` and
`resume_does_not_write_the_recorded_prefix_of_the_arrivals_again` of `slotsim-results`. Both failed without the fix. A first version
of the former passed without it, because only a resume from a checkpoint has no last batch to write again.

**Cost.** A `resume` reads `arrivals.csv` a few more times, which was not timed.
