# A later builder fault cancelled an earlier one

**Found by.** An independent test with triggers from public bug reports, by a model.

**Symptom.** A `withhold-proof` with `release_at = "50%"` made proven the blocks whose proofs an earlier entry withheld for ever.

**Cause.** `get_builder_faults` assigned each occurrence over the previous one of its kind.

**Fix.** For all seven kinds with settings, each setting takes its most damaging value, as the disk mode of overlapping crashes does. The
result is independent of the order, also for `slotsim fault`. Factors take the maximum rather than the product, which could overflow. A
builder has only two release times for an item, so a recipient of one fault and not of the other gets the later time.

**Tests.** `milder_builder_fault_of_the_same_kind_changes_nothing_in_either_order`. The finder's script passes.

**Cost.** A scenario can no longer make an exception from a fault by a later, milder entry.
