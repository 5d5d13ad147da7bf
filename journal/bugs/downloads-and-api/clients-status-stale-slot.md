# `/v1/status` gave the previous slot when no block arrived

An independent test of the clients, by a model, found it. With a crashed proposer and no clock skew, a node answered `"slot": 4` with a `run_time_ms`
that was 516 ms into slot 5. The first answer after a `pause` was behind by the whole pause. Version 0.4.0 has the bug too.

**Cause.** The node published its slot only after it had handled an input, whereas the server read `run_time_ms` at the request.

**Fix.** The server derives both from one reading of the run's clock. It takes the node's clock offset at that time from the fault schedule, because
a published offset would be stale in the same way when a `clock-offset` fault starts or ends. The metric `slotsim_slot` had the bug too, and uses the same function.

**Cost.** One lookup in the fault schedule for each request of the status or the metrics.

**Tests.** `slot_follows_the_clock_of_the_node_without_a_new_status` fails if the slot is computed when the status is published.
`clock_offset_of_the_api_equals_that_of_the_node_also_after_a_fault_command` covers the offset.
