# On the wall clock, slots saved during a short run from a copy can fork (not fixed)

**Found by.** An independent test of recent fixes, by a model. Version 0.4.0 has the bug too, and it is outside the fault model.

**Symptom.** A host with three of eight validators was killed, and ran from a copy until three more slots were saved. All hosts were killed. That host started in its
original directory, and one with three more validators in an empty one. The second one joined, and slots that a client had read got other records. After 25 slots from
the copy, the second host waited and nothing forked.

**Cause.** A copy can vote while its host still lists it as unrepaired. `ObservedStores::new` drops the flushes of such stores, so the original directory passes as current
without those votes.

**Attempt.** The coordinator also kept the flush of an unrepaired store if its position was higher than the last known one. The original directory then counted as outdated
in the test below. However, the case "current original directory" of `only_an_old_store_is_outdated_after_reports_from_unrepaired_copies` failed, because a position does
not show whether a flush contains a vote. A host with a lost store could thus wait beside current directories, so the change was undone.

**Fix.** None. A fix probably needs each store's last vote in the host's report.

**Cost.** The guide tells operators to keep using a copy once a host has run from it.

**Test.** `original_store_is_outdated_after_a_vote_in_an_unrepaired_copy` is expected to fail. Its report equals that of a copy without a vote, so a fix must add the vote to it.

**Closed** by [generations and one validation](../../decisions/drivers-of-the-supervisor.md).
