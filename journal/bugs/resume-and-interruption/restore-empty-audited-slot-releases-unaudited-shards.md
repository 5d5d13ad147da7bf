# An empty `audited-slot.json` released unaudited shards

**Found by.** An independent test of [an earlier fix](../restored-copies/operator-old-copy-power-cut-false-lost-payload.md), by a model.

**Symptom.** With the checker in slot 22 and the hosts in slot 120, the first release raised the file to 111. Validators deleted those shards, and validity and availability stayed incomplete.

**Cause.** For a corrupt file, the released slot is an upper bound of what may have been deleted. The release wrote that bound to the file, which permitted the deletion.

**Fix.** The file gets only audited slots. The bound goes first to `release-bound.json`, which validators do not read, so that deleted shards do not count as lost after a restart either.

**Where else.** A corrupt `release-bound.json` is bounded by the stores in the same way.

**Test.** `empty_audited_slot_file_counts_only_slots_out_of_custody_as_released` also asserts the value that validators read, which fails without the fix. The scripts of both bugs pass.

**Cost.** One more file after such a corruption.
