# A run that was interrupted during a halt reported its full throughput

**Found by.** An independent test of research results, by a model.

**Symptom.** After 19 proven and 15,665 stalled slots, the summary said 10,000 B/s instead of about 12 B/s.

**Cause.** The duration was that of the rows, and only a complete run has rows for its unsaved slots.

**Fix.** The duration also covers the slots that were due to be saved during the last stall.

**Cost.** None.

**Test.** `throughput_counts_the_slots_of_a_halt_that_an_interruption_ends` in `crates/virtual/tests/theory/throughput.rs`. It was seen to fail without the fix.
