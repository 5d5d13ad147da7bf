# After a killed coordinator, `nodes.csv` lacked the earlier traffic and arrival times

Found by an independent test of earlier leads, by a model.

**Symptom.** `sent_bytes` totalled 4.3 MB instead of 7.9 MB, with status 0. `arrivals.csv` lacked the rows that were pending at
the kill.

**Cause.** Those figures were only in the checkpoints, and a resumed run discarded them if the recording had any later batch.

**Fix.** A live run saves them before each batch, alternately in two files with a checksum. One of those belongs to the last
durable batch, whenever the kill or the power cut comes.

**Rejected.** The figures of each slot would make the recording several times larger. The event logs cannot supply them, because
those of a lost host begin at its checkpoint.

**Test.** `resumed_audits::killed_run_keeps_its_traffic_and_arrivals` of `slotsim-results`, which failed without the fix.

**Cost.** The coordinator writes and syncs one more file in each slot, of 112 bytes a node before compression.
