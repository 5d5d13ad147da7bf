# Shards that were repaired after a failed retrieval counted as its holders

Found by an independent test of earlier leads, by a model.

**Symptom.** A stalled coordinator or a killed node turned an excused failure into a violation, with seven holders instead of
three.

**Cause.** The audit reads disks that can be three slots ahead, and subtracted only the repairs of the checked batches.

**Fix.** A failure that would be a violation keeps the nodes' states of its own batch, and waits for the batches up to the time of
the read. Validators that write the shard in those do not count. That also covers the HTTP probe, the wall clock and `check` of
earlier recordings. An injected disk loss can no longer precede the audit, and so cannot excuse a failure: see
`lead-lagging-checker-misses-lost-payload.md`.

**Test.** `late_retrieval_audits::shards_that_are_repaired_after_a_failure_do_not_count` of `slotsim-results` failed without the
fix. Its two twins require the violation if enough holders remain, also if one goes down afterwards.

**Cost.** A live run reports such a violation a few slots later. If it is interrupted in between, availability is incomplete until
`resume`.
