# A kill shortened a stall of the votes under `slow-disk`, and the rest was unmarked

**Found by.** An independent test of the marks of unplanned failures, by a model.

**Symptom.** With a `slow-disk` of 10 s on three of seven validators in slot 8, killing one of them in slot 6 made the unmarked slots 18 to 23 proven instead of empty.

**Cause.** A stall extended the marks beyond the slow fsyncs only if no block after the tip was certified. Block 8 had its prevote certificate and lacked only its votes.

**Fix.** Every slot without a save extends them, during a failure or after a marked block.

**Test.** `vote_stall_after_a_marked_block_is_marked_while_slow_fsyncs_can_be_pending`.

**Cost.** The recorded end of the fsyncs is an upper bound, so the last marked slots can be unchanged.
