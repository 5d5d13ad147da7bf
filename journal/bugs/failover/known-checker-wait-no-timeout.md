# A hung disk under the checker held the run for ever

**Found by.** An independent test of the limits that the manual admitted, by a model.

**Symptom.** While the sync of `evidence.bin` did not return, the run waited without a timeout.

**Cause.** The timeout applied only to a wait for a named host.

**Fix.** It applies to every wait. It counts from the last progress of the clock, of the checker's reads and slots, or of a prover's
heartbeats, so a long catch-up or burn does not stop a run. A blocked system call cannot be cancelled, so a timer thread ends the process
with 3 if the checker makes no step for another 30 s. The nodes of one machine end with it, and several hosts wait for `resume`.

**Where else.** A hung run directory also blocks the supervising thread, which reads and writes the hosts' states. The same timer covers
that thread while the slots run, and a checker that hangs on the wall clock once the hosts have stopped. It does not cover the start, or the
final check and the writing of the results, when no slot waits.

**Test.** `every_wait_times_out_once_nothing_makes_progress` and `fires_after_the_latest_timeout_unless_it_is_dropped`. They use the new
code, and were not run without it.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** A live sweep whose disk hangs ends as a whole.
