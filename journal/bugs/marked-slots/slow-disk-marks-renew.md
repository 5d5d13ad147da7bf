# Under a continuous `slow-disk`, each empty slot renewed the marks of one kill

**Found by.** An independent test of recent fixes, by a model. It is a regression of the marks for slow fsyncs.

**Symptom.** One of seven validators had a `slow-disk` of 10 s, and another was crashed. A SIGKILL of a third marked 145 of 150 slots.

**Cause.** A slot without a save after a marked block extended the marks beyond all pending slow fsyncs. The crashed proposer's slots are empty in the undisturbed run too, but each renewed the marks.

**Fix.** Once the failure has ended, such a slot renews these marks only under a partition, or if the running, honest nodes without a slow fsync lack a quorum or a builder.

**Test.** `later_empty_slots_renew_the_marks_only_if_the_quorum_needs_a_slow_disk`.

**Cost.** None is known.
