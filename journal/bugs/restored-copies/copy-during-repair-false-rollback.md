# A host that returned from a copy made during its repair caused false violations

**Found by.** An independent test with random failures, by a model.

**Symptom.** One host of five returned empty. It was copied while its validators repaired their shards, ran four more slots, and returned from that copy.
No record changed, but the run exited with 1: "rollback: validator 2 had reported slot 55 and restarted at slot 52 with an intact disk".

**Cause.** An unrepaired store had no position, because the flush position from before a loss stays on disk. The copy therefore equalled the recorded version,
and nothing told the checker of a second loss.

| Option | Result |
|---|---|
| Log `DiskLost` whenever an agent adopts an unrepaired store | Not built. Every `resume` during a repair would count a loss that did not occur, and excuse a real rollback. |
| Log `DiskReplaced` instead | Not built. The checker then compares only the saved slot, so a copy that lacks only a lock or a view would still violate agreement. |
| Record the position from the first flush after the loss | Chosen. The one validation finds the copy, and the checker is unchanged. |

**Fix.** The agent remembers the flush position when it stamps a store, and ignores only that value. The stamp that ends a repair keeps the position.
Otherwise a running node would be behind its recorded version until the next reading.

**Tests.** `unrepaired_store_is_behind_its_recorded_version_only_if_it_lacks_a_flush` and `copy_from_during_a_repair_counts_as_a_second_disk_loss` fail without the fix.
A draft of the second one replaced host 2, on the wrong assumption that it has no builder. The copy was found, but recovery was `incomplete`: on the saturated
3 Mbit/s downlink, the builder had not regained its execution state when the run ended. The test replaces host 4, which has one validator.
