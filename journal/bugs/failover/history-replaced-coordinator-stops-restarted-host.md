# A replaced coordinator stopped a host that restarted

**Found by.** An independent test of clients' histories, by a model.

**Symptom.** A standby replaced a stalled coordinator, which then got Ctrl-C and did not exit. A host that restarted meanwhile was admitted, but never
started its nodes, and the run stopped at `--host-timeout`.

**Cause.** The old coordinator waited for hosts that ignored it, and kept sending its plan with the request to stop. A host obeys any coordinator until its
admission, and the admission did not take that request back.

**Fix.**

- A coordinator that waits for the nodes to stop exits once it learns that it was replaced.
- The admission clears the stop, release and completion of any other coordinator, and the agent starts again.
- A host that waits for its admission, such as one that has joined, ignores a running coordinator whose generation is earlier than another's.
- A coordinator that was cut off from every admitted host could still release a new process that it reached first. A host that waits for its admission now asks the other hosts before it
  obeys a release. It ignores that if one of them has a later generation with another coordinator.

**What remains.** A process that reaches no host of the later generation still exits, but that generation could not have used it. `Request::Release` has no coordinator's id, because `resume` sends it before it has a generation, and only if no admitted host continues.

**Tests.** `interrupted_coordinator_does_not_wait_for_the_hosts_of_its_successor` was seen to fail without the fix. `admission_revokes_the_stop_of_any_other_coordinator`
and `waiting_host_ignores_a_running_coordinator_of_an_earlier_generation_than_another` cover the host's side, and were also seen to fail. So was `waiting_host_is_not_released_by_a_coordinator_that_its_peers_have_replaced`.

**Cost.** A waiting host, such as a spare, exits up to 5 s later if another host does not answer.
