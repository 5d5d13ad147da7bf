# Slots stay unmarked while one side of a partition lacks only a recovering validator (open)

**Found by.** A reading of the checker, by a model. A scripted run shows it; it was not reproduced on running nodes.

**Symptom.** Seven of ten validators, exactly a quorum, are on one side in slots 2 to 15. One of them recovers from an unplanned exit until
slot 18. Slots 8, 9, 11, 12, 14 and 15 are unmarked. With a pause of the other three in place of the partition, they are marked.

**Cause.** The evidence says that a slot had a partition, but not which validators could reach each other. From the third slot after a
restart, the checker attributes the delay to any partition.

**Fix.** None was attempted. The evidence needs a further entry with the sides, so that `list_needed_validators` can count each. Without it,
only marking the whole partition is possible, which would invalidate runs whose restarted validator is on the minority side.

**Test.** `recovering_validator_that_would_complete_the_quorum_of_its_side_of_a_partition_marks_slots` is expected to fail.
`recovering_validator_that_would_complete_the_quorum_marks_slots` is its control.
