# `resume` reported a finished run as interrupted

Found by an independent test of several hosts, by a model.

**Symptom.** After the coordinator was lost during the final check, `resume` exited with 3 and released the hosts.

**Cause.** The coordinator learned of the end only by checking another slot, and the hosts had stopped inside that slot.

**Fix.** It goes straight to the final check if the plan has a stop that is no interruption, or the evidence has reached the hosts' end
time.

**Where else.** An error of the coordinator during the final check leaves the same state, and the test uses one.

**Test.** `resume::coordinator_that_is_lost_during_the_final_check_is_replaced_without_a_restart`. It fails with the program of 0.4.0. The
script passes.

**Cost.** None.
