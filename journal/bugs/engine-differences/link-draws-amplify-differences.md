# One extra message changed the jitter and loss of all later ones (partly open)

**Found by.** Independent tests by models, as four leads: runs differed under `skip-absent`, under a `delay` with a builder's `slow-disk`,
after a builder's crash, and under `equivocate` with `disk-full`.

**Symptom.** All four reproduced in 80 random scenarios of 100 slots, with up to 6 slots that differed between the engines.

**Cause.** A sender drew jitter and loss from the count of all its messages. The engines' clients request other payloads, CPU time can swap two
messages, and a live node's count began again at each restart. After one such difference, every later message had other jitter, by up to 2 ms, and
other losses. Every race of that size then went either way, for the rest of the run.

**Fix.** From scenario format 4 on, messages are counted by slot, recipient and size, in 256 counters a node. These variants were built:

| Draws counted by | Virtual, CPU time factor 0.1 against 0.13: differing slots of 14,000 | Live against virtual, 14 scenarios chosen to differ: of 1,360 |
|---|---|---|
| Sender (before) | 167 | 51 |
| Sender and slot | 3 | 22 |
| Sender, slot and recipient | 4 | Not run |
| Sender, slot, recipient and size, in a hash map | 4 | 8 |
| **The same in 256 counters** | Not run | 6, in each of two runs |
| The hash map, and modelled instead of measured CPU time on the live engine | | 2 |

The last variant was not taken. It does not make the engines equal either, and the live engine would no longer measure its CPU time.

**What stays open.** Four of the six slots had [another cause](../protocol/late-noop-bid-overtakes-proven-bid.md), which is fixed. The others are races that no draw decides.
[Exact order](../../decisions/machine-model.md) has since removed them.

- A restarted builder finishes its replay near the close of bidding. A payload that a client's request had left in a validator's cache came 11 ms earlier.
- Under `skip-absent`, the proposer depends on which Q prevotes came first. The outcomes of these slots were equal.

**Tests.** `losses_depend_on_the_slot_and_not_on_other_messages`, `outcomes_of_equivocation_beside_full_disks_do_not_depend_on_cpu_time` (3 slots differ
with the old draws) and `outcomes_of_a_split_view_beside_equivocators_do_not_depend_on_cpu_time` (14 slots).
At 25% loss, a restart in slot 2 still changes one later outcome with 2 of 12 seeds, so [those slots are marked](../marked-slots/restart-changes-slots-under-loss.md).
With the old draws it changed 10 with the first seed alone.

**Cost.** A scenario of format 4 is another sample of the same experiment than before. The stored fuzz cases name format 3, so that they keep
their draws. A node takes 512 bytes more. Three runs of `standard` on a loaded machine showed no cost in CPU time.
