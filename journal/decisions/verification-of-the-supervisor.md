# An independent check of the supervisor and of the replaced fault tests

A model that had written neither the code nor the tests did both parts, on commits 6439b366 and 058532f1.

## Replaced, changed and deleted tests

It compared every test function of 0.5.0 with the function of the same name. At 6439b366, 151 names were gone and 170 bodies differed, mostly by renames.
It read the changes to the fault tests and to the fuzzer's cases. Most deleted unit tests of deleted modules were checked only by name. It did not run the suite.

| Area and list | Miss | Outcome |
|---|---|---|
| [Drivers](drivers-of-the-supervisor.md) | The tests of `consistency` and `foreign_stores`, and two unlisted process tests, also guarded runs of released versions. Nothing replaced them there. | That hid the first fork below. The comparisons and both process tests are back. |
| | About ten deleted unit tests and five changed tests were not listed. | Listed |
| | A command on the wall clock is confirmed before every host has it, which the changelog omitted. | Added |
| [Wall clock](wall-clock-rules.md) | The test of a late report accepted any `disturbed_from_slot`. | It requires the slot of the stop or an earlier one, and then showed a real bug. |
| [Exact order](machine-model.md) | No test was listed. One seed's limit had become a mean, one test had lost its verdict, and the limit on held messages had lost its test. | Corrected |
| | `outcomes_under_packet_loss_do_not_depend_on_earlier_messages` also showed that a restart changes much later slots. Its replacement only compares the engines. | That effect remains until failures are replayed. |
| [Downloads](shard-scheduler.md) and [transfers](input-log.md) | `task_learns_of_a_request_after_its_start_and_of_the_last_disconnect` was deleted. In `transfer_in_a_noop_executes_later_exactly_once`, both builders now get the transfer. | Listed here |
| | The new case `builders-replay-under-heavier-loss` got 30 extra slots after it failed with 8. | It has 8 again, and is [expected to fail](../bugs/tests/final-status-under-packet-loss.md). |

Some tests inject another failure than before, because the old one named a file or an input that is gone. Their lists say so.
Two fuzz cases have new seeds, and both original seeds remain as tests that must pass. The other changes keep their failures, workloads and seeds.

## Failures under load

The runs had 13 validators and 2 builders on one to eight hosts with loopback addresses, on all three clocks. Clients read records, downloaded payloads, and sent transfers and fault commands.
The random failures overlapped: kills of nodes, agents, hosts and the coordinator, stalls, cuts of a host's service port, a second coordinator from an old copy, and empty or old directories.

In the 24 runs that finished, with about 400 failures, no record or payload changed. All 6,468 acknowledged transfers executed, and no slot that one of the 319 acknowledged `invalid-proof` commands named was proven.
Five more runs ended early: the second coordinator lost to the first in two, and `resume` refused the hosts in three.

Reading the code found more than the random runs did. Each of these was repeated, and passed without its trigger.

| Find | Cause | State |
|---|---|---|
| A run of 0.5.0 forked when it resumed from old copies. | A store without a stamp was compared only with its own event log. | Fixed |
| Old copies of the five voters and the run directory forked beside a current sixth host. | Only voters recorded versions. | Fixed |
| On the wall clock, old hosts forked a run whose directory was current except for `supervisor.log`. | The time of the evidence was compared with nothing. | Fixed; its script passes on 76b9a5c6 |
| A host that returned from a copy made during its repair gave false violations of order and agreement. | An unrepaired store has no position, so no loss was logged. | Fixed, but not checked again |
| On the wall clock, 6 of 13 lost validators were admitted. | The unrepaired validators of a silent host were not counted, by the simulation's checker either. | Fixed; its script passes on 76b9a5c6 |
| `slotsim fault` exited with 2, and its command took effect. | A stop during the commit was reported as a refusal. | Fixed |
| `resume --lost-hosts` waited forever without a launcher. | The start waited for the declared hosts. | Fixed |
| The final check waited forever for a host that returned empty. | The refused host still answered polls. | Fixed |
| Another builder answered 404 right after a 202. | Its copy of the log was behind. | Fixed |

Two observations were not traced. In two runs on the wall clock, a node served a record before it listed a generation that began at or before that slot, so a client would wrongly suspect another history.
Once, a stalled second coordinator exited with "no majority" and named two hosts whose directories were intact.
