# Under a continuous `slow-disk`, each empty slot renews the marks of one kill (open)

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** One of seven validators has a `slow-disk` of 10 s, and another is crashed. A SIGKILL of a third marks the rest of the run.

**Cause.** A slot without a save after a marked block extends the marks beyond all pending slow fsyncs. The crashed proposer's slots are empty in the undisturbed run too, but each renews the marks.

**Attempt.** None was implemented. Without the renewal, a slow disk that causes the stalls itself could shift them into unmarked slots, which is worse than too many marks.
A fix must tell whether the quorum of an empty slot needed a slow node.

**Test.** `later_empty_slots_do_not_renew_the_marks_under_a_slow_disk` is expected to fail.
