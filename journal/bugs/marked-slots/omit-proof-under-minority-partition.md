# A partition that left a quorum ended the marks of `omit-proof`

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** Under `frozen-only`, with `omit-proof` in slots 7 to 19 and one of seven validators partitioned from slot 16, a kill in slot 7 changed the unmarked slots 16 to 19.

**Cause.** The marks treated the slots of every partition as empty in both runs. The marks of a late proof under a `delay`, and of the end of a stall, had the same mistake.

**Fix.** A partition interrupts these marks only if no side has a running quorum. The recorder writes the existing `QuorumSides` entry after a failure has ended, too. A partition without that entry, in an earlier recording, still interrupts the marks.

**Tests.** `partition_with_a_quorum_does_not_end_the_marks_of_a_proof_fault` and `partition_interrupts_the_marks_of_a_stall_only_without_a_quorum`.

**Cost.** The entry lists no builders. A partition that separates a quorum from all builders after a marked block is therefore marked throughout.
