# The wall clock is monotonic, and attributes no failure to slots

**Problem.** `--clock wall` followed `CLOCK_REALTIME`, so a step [froze a host's nodes](../bugs/clocks/wall-corrected-step-freezes-nodes.md). It also tried to
mark the slots of each failure. That took detectors of clock steps, suspensions and link cuts, a history of stops, `link-cuts.json`, `failures.log`, and a check that waited
for late reports. Testers kept finding unmarked slots.

**Decision.** Nodes, agents and the coordinator read `CLOCK_MONOTONIC`. The kernel's receive timestamps exist only on `CLOCK_REALTIME`, so a node converts each by its age.
A correction for drift never lowers a node's reading. A host keeps only its first disturbance, in `state.json`.

| Option | Result |
|---|---|
| Delete all detection of stops and cuts | Rejected from reading the checker. A cut host fails retrievals, which would be false violations of availability, and the run would call its timing valid. |
| Replace the datagram counts by sequence numbers | Not built. A pair's last datagram could be lost unnoticed, which is weaker than the counts. |
| Keep who is stopped or cut off now, and the first disturbance | Chosen. It takes 50 lines in the agent. |

**What remains.** A cut of under 200 ms is not noticed if the nodes that lost a datagram end or pause before its count arrives. The manual states that limit.

## Tests

| Test | Old expectation | New expectation |
|---|---|---|
| `corrected_forward_step_delays_no_message` (expected to fail) | A node recovers after its time is taken back by 30 s. | Replaced by `wall_clock_follows_the_monotonic_clock_and_never_decreases`: that input cannot occur. |
| `loss_is_found_if_its_sender_ends_right_after_it` (expected to fail) | The loss marks its slot. | Deleted. It is the limit above. |
| `stop_that_is_reported_many_slots_late_marks_its_own_slots_on_the_wall_clock` | Ten slots are marked. | `..._disturbs_the_run_...`: `disturbed_from_slot` is at most the slot of the stop. |
| `host_that_is_unreachable_on_the_wall_clock_marks_slots_also_if_no_coordinator_sees_it` | `host-unreachable` of host 4 from the slot of the kill | `..._disturbs_the_run_...`: any failure from that slot |
| `resume_marks_an_unchecked_slot_that_the_failure_log_names`, two tests of late stop reports in `checking.rs`, and 15 unit tests of the detectors | Single slots are marked. | Deleted with their code |
