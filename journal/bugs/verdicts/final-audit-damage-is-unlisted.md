# Damage that only the final audit found was not listed

**Found by.** A model, while it made [the final audit rebuild shards](storage-final-audit-counts-lost-shards.md).

**How it showed.** On several hosts, a shard was damaged in the last slot. The final audit had it rebuilt, and `unplanned_failures` stayed empty.

**Cause.** A finding reached the results only through a host's report and the next batch. Neither follows the final audit.

**Fix.** A rebuilder keeps its findings. After the final audit the coordinator asks each host for them, and lists the stores that have no `store-damage` entry yet.
That also covers a finding of the scrub after the last report. On one machine the agent has exited by then, so the audit rebuilds nothing and counts such a shard as absent.

**Cost.** One request to each host at the end of a run. A store that is already listed gets no second entry.

**Test.** `damage_that_only_the_final_audit_finds_is_listed` in `tests/cli/late_audits.rs` failed without the fix.
