# After a kill, a trace was verified only up to the last checkpoint

Found by a model, in the code of [an earlier fix](storage-damaged-slot-table-is-sealed.md).

**Symptom.** A live run is killed, and the end of `trace.jsonl` or `arrivals.csv` is then lost or changed. `resume` appends to the
file and seals it, and the run exits with 0.

**Cause.** The recording got the hashes of the trace only at a checkpoint or an interruption. `resume` continues after the last
batch, and did not sync the trace with each.

**Fix.** A live run syncs both files before each batch, and records their lengths and hashes with it. A change is missing data.

**Cost.** A traced live run has two more syncs and about 120 more bytes of `evidence.bin` in each slot. That was not timed.

**Test.** `changed_files::trace_that_is_damaged_after_a_kill_is_missing_data` of `slotsim-results`, which failed without the fix.
