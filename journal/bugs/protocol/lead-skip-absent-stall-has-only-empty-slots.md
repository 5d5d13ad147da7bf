# A stall under `skip-absent` produced only empty slots (no bug)

**Found by.** An independent test of stalls, by a model.

**Symptom.** The run had 13 validators under `view-merge-unsigned`, disks of 1,480 ms, a `delay` of 60 ms, and a partition of each next proposer.
With one of three seeds, every slot from 1,500 to 2,000 was empty, as `bids-refused`.

**Cause.** No block was certified for 16 slots, in which A10 allowed only five proposals. A3 then requires Q observations of the previous slot,
and those disks deliver none in time.

**Why it is no bug.** A3 is meant to stop proposals while messages are late, and progress is promised only after that. With the faults ended
in slot 1,600, slot 1,602 is proven and saves the stall. A10 only makes the gap of 16 slots likelier: after a pause of the builders for 18 slots, disks
of 1,000 ms alone keep every slot empty under `scheduled`. Version 0.4.0 has only empty slots on those disks even before the pause.

**What we tried.** We exempted a proposer with 32 unsaved blocks from A3. The gap then ended after 20 slots. But A8 withheld the proof of the next block
until its late certificate, and the published rule accepted that late proof, so the run violated validity. We kept A3.
