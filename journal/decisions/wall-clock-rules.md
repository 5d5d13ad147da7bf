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

## The rules of one host in 0.6.0

Under `wall`, true time follows the coordinator's monotonic clock, so a step of a system clock has no effect. A slow host delays the nodes. The
preflight therefore refuses a host with too few cores, unless `--allow-overload` is given. Nodes connect to each other directly.

Nothing waits, and no node moves. A node that exits stays down until a `crash` fault on it ends, such as
`slotsim fault DIR crash --validators 5 --duration 1s`. Only a node that finds its chain corrupt starts again at once.

After an unplanned failure the promises are still checked, but the run is disturbed and its timing is invalid. A stopped process and a message
that is lost between hosts are such failures. A cut of under 200 ms goes unnoticed if the affected nodes end or pause right after it.

- A message is delivered at the later of its modelled arrival and the kernel's receive timestamp, so a recipient that waits for a core does
  not make a timely proof late. The sockets are emptied before a deadline fires (O1).
- A handler's messages enter the modelled uplink as if it had a core of its own, with unscaled CPU time. Modelled latency thus absorbs a
  wait for a real core of up to 2% of a slot.
- A chunk or shard may wait 1/300 of a slot for its handler, and stream data twice as long in the kernel, without a change of its timestamp.

## The rules of several hosts in 0.6.0

Under `--clock wall` the coordinator measures each host's clock as NTP does, and corrects the host's nodes when they drift. It never sets a system clock.
`engine_figures.host_clocks` in `summary.json` has these keys for each host:

| Key | Meaning |
|---|---|
| `offset_ms` | How far the host's monotonic clock is ahead of the coordinator's |
| `max_correction_ms` | The largest correction of its running nodes |
| `min_round_trip_ms`, `mean_round_trip_ms`, `max_round_trip_ms` | The real round trip to the coordinator |

A message is delivered at the later of its modelled and its real arrival. The excess counts as host delay, and can make the timing invalid. So can a
prover that waits for a core, so give the hosts of builders spare cores. With 1.2 s slots, keep to fewer than 20 validators a core.

Under `--clock wall` no node moves, and the other nodes go on, also without the coordinator. The check waits for a silent host for `--host-timeout`,
and then counts its disks as lost until it returns. The validators of a returning host count as lost until they are `ready`. If that reaches a third of
all validators, every node restarts. Any failure makes the run disturbed.

Under `--clock wall` there are no checkpoints, so the new coordinator checks every missing slot again. Expired shards and lost disks can leave that check incomplete.
