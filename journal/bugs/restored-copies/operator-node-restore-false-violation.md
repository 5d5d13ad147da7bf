# A restored event log aborted the run and gave a false gap

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a node's directory was restored from a backup, the run ended with a corrupt frame, and `resume` reported a gap.

**Cause.** The reader continued at its offset in another file.

**Fix.** Each read verifies the file's length, the checksum of the last frame read, and that of the first frame of its writer. If one
differs, the reader starts again, skips what it has returned, and the checker records the node as unobserved until its next start. The last
frame alone was not enough: frames are differences, and the test found equal ones at equal offsets of two files.

**Where else.** An erased directory and the hosts use the same reader. A node whose log is replaced while it runs would write to a file that
nobody reads, so it checks its path every 32 writes and exits.

**Test.** `older_copy_of_any_length_yields_each_new_entry_once`, `writer_fails_once_its_path_names_another_file`, and the twin
`rollback_and_gap_after_a_lost_event_log_are_violations`. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** Up to five more system calls for each read of a log. They were not measured.
