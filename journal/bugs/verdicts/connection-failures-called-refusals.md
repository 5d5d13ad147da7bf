# Failed connections were reported as refused requests

**Found by.** A model, which read the checker.

**Symptom.** The message for incomplete availability said that 16 requests "were refused" although no node had answered.

**Cause.** It printed the sum of two counts.

**Fix.** It gives the refusals and the failed connections separately. `refused_retrievals` was already right.

**Test.** `closed_ports_of_running_nodes_leave_availability_incomplete_after_an_answer` asserts the new text. It was not run without the fix.

**Cost.** None.
