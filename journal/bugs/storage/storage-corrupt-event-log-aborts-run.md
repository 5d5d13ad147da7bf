# One flipped bit in an event log aborted the run

**Found by.** An independent test of storage, by a model.

**Symptom.** A bit in the checked part of a log ended the run after the node's next restart, and `resume` reported a gap. A bit in the
header blocked `resume`.

**Cause.** A writer truncated the log at the first corrupt frame, below the reader's offset.

**Fix.** A writer truncates only an incomplete last frame. A reader that meets damage continues at the empty frame with which the next
writer starts, and the node is recorded as unobserved in between. If no such frame follows, the run stops and can be resumed.

**Where else.** `resume` and the hosts use the same reader and writer. A damaged magic number is skipped in the same way. A version byte
that damage has raised cannot be told from a later format, and is still refused with the file's name.

**Test.** `flipped_bit_costs_a_later_reader_the_rest_of_its_segment_and_an_earlier_one_nothing`, and the twin
`rollback_and_gap_after_a_lost_event_log_are_violations`. The tests were not run without the fix.

**Script.** The unchanged script passes, also with `--header`.

**Cost.** None. The format is unchanged.
