# A later release improved the percentiles

**Found by.** An independent test of research results, by a model. The double count showed while the first symptom was reproduced.

**Symptom.** With 20 validators, four withheld payloads added 80 missing arrivals at a `release_at` of 400%, 40 at 500% and none at 600%, where `payload_p99_ms` was
that of a run without faults. A proof that was released after the run did the same. Proofs that were released at 500% had 400 samples and 36 missing arrivals for 400 receivers.

**Cause.** Arrivals were due only once the builder had reported the publication, and a row is final three slots after its slot is saved. An arrival after that
was added to the histogram, but remained in `missing_arrivals`.

**Fix.** The recording has an `AttackTarget::LateRelease` for each item that a fault first sends at the deadline or later, so the row does not wait for the event.
The summary moves an arrival that follows its row from `missing_arrivals` to `late_arrivals`. The fuzzer compares the rows with the sum of both, which is the former count.
`slow-builder` does not have the mistake, because its builder reports an overdue proof at the deadline.

**Tests.** `withheld_item_ranks_last_if_it_is_released_after_its_row_is_final`, `withheld_item_ranks_last_if_its_release_follows_the_run` and
`arrival_after_a_final_row_counts_once_in_the_summary` fail without the fix. The first was expected to fail. Its fault now has the `release_at` of its release, and its assertion is unchanged.

**Cost.** Such an item also counts if its builder stops before the release. Earlier recordings lack the new target, so `check` finds no late release in them.
The checker keeps the missing validators of the latest 4,096 items that have any. An arrival of an older item counts twice.
