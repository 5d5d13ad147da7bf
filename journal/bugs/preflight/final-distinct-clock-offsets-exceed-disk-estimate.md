# Many distinct clock offsets made a run exceed its disk estimate

**Found by.** An independent test of the last fixes, by a model. No release has the bug.

**Symptom.** With 12 overlapping `clock-offset` faults on 2,000 validators, a sweep announced up to 1.5 MB and wrote 2.8 MB.

**Cause.** [An earlier fix](storage-clock-offsets-exceed-disk-estimate.md) stored one bitmap for each distinct offset and slot, which is quadratic if most offsets differ. The estimate omitted that entry.

**Fix.** The recorder stores the shorter of those bitmaps and a list of pairs. The estimate adds the same minimum, for one offset for each combination of the faults.
Recording only the changes would not bound faults that change in every slot.

**Where else.** The entry of the slots that clocks show has one bitmap for each whole slot of lead, not for each offset.

**Test.** `size_estimate_covers_many_distinct_clock_offsets` fails without the fix. The script passes.

**Cost.** A further kind of entry in version 5 of the evidence. Under `clock-offset`, the estimate rises by up to 12 bytes for each node and slot.
