# On the wall clock, a host that restarted from a snapshot was reported as a rollback

**Found by** an independent test of storage, by a model.

**How it showed.** One of four hosts was killed in slot 20 and started from a file-system snapshot of slot 5. The order promise was violated "with an intact disk".

**Cause.** A host compared its time bound only with the start of an epoch. The wall clock has no epochs and runs on during an outage, so an old bound alone proves nothing there.

**Fix.** The new process reports the bound that it found, and the coordinator compares it with the last time that the previous process reported.
If it is over two slots earlier, the stores count as replaced, which explains only records that are missing at the next start.

**Where else.** A coordinator that never heard from the previous process has no time to compare with, and still reports a rollback. Hosts report once a second, so the snapshot may need to be that much older.

**Tests.** `restart_counts_as_a_replacement_only_if_the_bound_precedes_the_last_report`, which does not compile without the fix. The script passes.

**Cost.** The stores of a host whose disk had stalled for over two slots when it ended also count as replaced.
[Flush positions](../storage/storage-stalled-disk-counts-as-replaced.md) have since replaced this comparison and its test.
