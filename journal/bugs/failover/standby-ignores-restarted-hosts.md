# A standby took restarted hosts for silent

**Symptom.** Two random trials ended with a standby that exited. One said that the log had no majority without host 1, and the other that no host answered. Those hosts were running, and printed that they waited for a coordinator.

**Cause.** A host starts its supervisor only after a coordinator has sent it the plan, because its preflight needs that. A standby runs only a supervisor, and sent no plan. So it never heard a host that had restarted after the coordinator was lost. Ctrl-C and `resume` were incidental. The simulation missed it, because its hosts have no such phase.

**Fix.** A standby sends the bundle's plan to each host that has had none for a second. Starting the supervisor before the preflight was rejected: a host that waits for disk space would then block a generation instead of timing out.

**Test.** `standby_takes_over_hosts_that_have_restarted_since_the_coordinator_was_lost`.
