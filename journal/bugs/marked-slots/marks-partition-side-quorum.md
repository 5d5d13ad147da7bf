# Slots stayed unmarked while one side of a partition lacked only a recovering validator

**Found by.** A reading of the checker, by a model. A scripted run shows it; it was not reproduced on running nodes.

**Symptom.** Seven of ten validators, exactly a quorum, are on one side in slots 2 to 15. One of them recovers from an unplanned exit until
slot 18. Slots 8, 9, 11, 12, 14 and 15 were unmarked. With a pause of the other three in place of the partition, they were marked.

**Cause.** The evidence said that a slot had a partition, but not which validators could reach each other.

**Fix.** While a failure is open, the evidence lists each side that has Q validators at any time of the slot. A recovering validator marks the slot if such a
side has Q running validators, and fewer than Q that sign.

**Where else.** A partition that covers only part of a slot had the same effect, and now lists all validators as one side for the rest. Votes can cross a
one-way partition, so the sides are listed with and without it. Earlier evidence has no sides, and keeps its marks.

**Tests.** `recovering_validator_that_would_complete_the_quorum_of_its_side_of_a_partition_marks_slots` failed before.
`recovering_validator_that_decides_no_quorum_of_a_partition_marks_only_its_proposals` shows that no other side gains marks.

**Cost.** A further kind of entry in version 5 of the evidence.
