# Accepted fault commands halted a run on several hosts

**Found by.** An independent test of several hosts, by a model.

**Symptom.** Once the commands exceeded 1 MiB, no request reached a host, and `resume` could not continue the run.

**Cause.** The request for events carries the whole plan, and nothing bounded the plan.

**Fix.** A request may have 64 MiB. The service reads its length only after the handshake, so only peers with the key can use that. A
command is refused if all commands together would exceed 8 MiB, which 10,000 commands of the usual size do not.

**Where else.** The moves of nodes, at about 40 bytes each, fit the other 56 MiB. A run that 0.4.0 halted in this way fits the new limit.

**Test.** `every_accepted_plan_fits_a_request_to_a_host`. It uses the new code, so it was not run without the fix.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** None.
