# Thousands of fast clocks made a run exceed its disk estimate

**Found by.** An independent test of storage, by a model. No release has the bug.

**Symptom.** With 6,000 clocks ahead for 200 slots, a sweep announced up to 6.1 MB and wrote 7.3 MB.

**Cause.** The evidence stored one offset for each fast clock and slot.

**Fix.** It stores one bitmap of validators for each distinct offset.

**Where else.** The other entries on clocks hold bitmaps, or only the candidates for proposer.

**Test.** `validators_with_the_same_fast_clock_share_its_offset_in_the_recording` fails without the fix. The script passes, with 2.5 MB.

**Cost.** The entry changes within version 5 of the evidence. A recording with a positive `clock-offset` does not open if a commit from 01fa713 up to this fix wrote it.
