# A read error was recorded as a lost payload

**Found by.** An independent test of storage, by a model.

**Symptom.** `EIO` for 10 ms during the final audit sealed 20 lost payloads.

**Cause.** `LocalStores` turned every error into absent data.

**Fix.** A failed read is repeated for 3 s. After that `check_access` fails, so the audit is not recorded, and the run stops with the error
and can be resumed. `check` discards what it has read, and reports missing data.

**Where else.** Chains and snapshots use the same function. A host fails the request, and the coordinator repeats it.

**Test.** `only_data_that_a_successful_read_lacks_is_absent`, in which a shard that is really missing still counts as absent. The tests were
not run without the fix.

**Script.** The unchanged script passed once. Two earlier attempts timed out before their trigger on an overloaded machine.

**Cost.** A store that stays unreadable stops the run until it is repaired or removed.
