# After a short write outage, a run needed 8 to 20 resumes

Found by an independent test of storage, by a model.

**Symptom.** Each `resume` failed with "Input/output error" for another file, on a disk that worked again.

**Cause.** Linux reports a past writeback error to the next sync of each file, and XFS also to a truncation.

**Fix.** Recovery, the event logs, the final sync of `slots.csv`, and the opening of the evidence and the trace write the file again and sync once more. A second error is still fatal, and so
is the first one in a running store.

**Test.** As root, `one_resume_continues_after_a_past_writeback_error_of_every_file`. The script passes on ext4 and XFS.

**Cost.** One sync for each file of a store at a start.
