# A marked slot before a stall changed the unmarked slot that ended the stall

**Found by.** An independent test of the checker's verdicts, by a model.

**Symptom.** All builders crashed in slots 7 to 15. A builder that was killed in slot 6 marked slots 6 and 7, and slot 17 was proven instead of empty.
With too many validators down instead, and `omit-proof` after their restart, slot 18 was empty instead of proven.

**Cause.** The failure ended while its marked block was still the tip. The first blocks after a stall depend on that tip, for example on whether it has a proof to omit.

**Fix.** If a partition, or the lack of a quorum or of a running builder, keeps a marked tip unsaved, the checker marks the slots from the end of that
condition until one is saved on time.

**Tests.** `stall_after_a_marked_block_marks_its_end` fails without the fix. `stall_after_an_unmarked_block_has_no_marks` bounds the marks.

**Cost.** Such a failure marks the recovery from the stall too, which was three slots in the first case.
