# `prover_cpu_ms` omitted the provers that were cancelled

**Found by.** A review of the code by a model, confirmed by a run.

**Symptom.** With a second proof system that never finished, the column had 0.8 s in total, while the builder used about 20 s.

**Cause.** Only a finished job was measured. The next block or a crash dropped the others.

**Fix.** A cancelled job reports the time that it has used: the measured time in a live run, and the modelled one in a virtual run. Each start is recorded too, and the cell is empty if a prover is still running when the row is written, or was killed without a report. In the case above, the column now has 17.2 s of 17.5 s.

**Cost.** The event log has version 8, and `evidence.bin` has two further counters for each block.

**Test.** `prover_cpu_time_includes_the_provers_that_are_cancelled` in `crates/virtual/tests/theory/proof_systems.rs` was seen to fail without the fix. `prover_cpu_time_is_unknown_while_a_prover_runs` there, and a test in `crates/live/node/src/prover.rs`, were written after it.
