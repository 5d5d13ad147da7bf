# On the wall clock, a cut of under 200 ms marked no slot

**Found by.** A model, while it [fixed longer cuts](hosts-short-wall-clock-cut-unmarked.md).

**Symptom.** A cut of 106 ms between hosts made a slot a no-op, and the slot counted as fault-free.

**Cause.** Only heartbeats found cuts, and they cannot tell a short one from a full queue or a scheduling delay.

**Fix.** Nodes on different hosts count their datagrams by slot, and the sender sends its count in the next slot. A recipient that lacks one logs a `message-loss` with the time of that slot.
We rejected sequence numbers: relays rotate, so a pair's next datagram can come long after the row is final.

**Measurement.** Five hosts ran in network namespaces, at a load average of about 180 on 32 cores. Each cell is one run.

| Conditions | Marked before | Marked now |
|---|---|---|
| One host is cut off for 35 to 107 ms at the start of a slot | 1 of 12 cuts, and neither of 2 no-ops | 12 of 12 cuts, and both no-ops |
| No cut; downlinks of 50 Mbit/s with a queue of 100 ms, and 200 kB payloads | Not run | 0 of 30 slots |
| No cut; 300 validators and 1 MB payloads | Not run | 0 of 30 slots |
| No cut; `crash`, `pause`, `partition`, `delay` and `clock-offset` faults | Not run | 0 of 70 slots |

**Where else.** A datagram that a full receive buffer drops is found too, but not between the nodes of one host. TCP turns a cut into a delay, which counts as the host's.
A loss goes unnoticed if its sender or recipient [ends before the count](marks-lost-datagram-before-restart-unmarked.md), or if a second short cut loses the count. With slots of under about 100 ms, the count can follow the final row.

**Tests.** `cut_of_100_ms_is_a_loss_in_its_slot` replaces `cut_of_100_ms_marks_its_slot`, which required this of the heartbeats.
`only_a_datagram_that_a_running_recipient_lacks_on_a_modelled_link_is_a_loss` has the cases that mark nothing. Neither compiles without the fix.
`lost_datagram_is_logged_and_marks_its_slot` follows a loss from a node's process through its event log to the checker. It fails if the node logs the time of the detection instead.

**Cost.** One datagram of 72 bytes for each pair of nodes on different hosts that has exchanged any in a slot. A real network that loses datagrams now makes the timing of a wall-clock run invalid.
