# The fuzzer's cases with large payloads had no time to recover

**Found by.** An independent test of retrievals, by a model. No release had these cases.

**Symptom.** Of 559 seeds that draw large payloads, 9 failed because a node lacked a shard or was two slots behind at the end.

**Cause.** The check of the final statuses assumes a quiet network. The payloads overloaded the links through the last extra slot, so new backlogs arose until the end, as [under packet loss](final-status-under-packet-loss.md).

**Fix.** The extra slots of these cases have payloads of 1 kB. The scenario's own slots keep their sizes, and the check is unchanged. All nine seeds pass.

**Test.** `case_with_large_payloads_ends_without_a_backlog` has one of the seeds, which the program without the fix fails.
