# Retrieval parts filled a holder's slow uplink ahead of its blocks

**Found by.** An independent test of the core, by a model. It was a regression from [the flow control](fuzz-retrieval-on-slow-downlink.md), and no release had it.

**Symptom.** One of 16 validators has 84% of the stake and an uplink of 100 kbit/s. Half of the slots were lost, with reasons that blamed honest builders, and retrievals failed.

**Causes.** Parts had the priority of votes, and nothing limited their sum at a holder, so its blocks and certificates waited behind them. And a requester repeated its whole window
after a sixth of a slot, although those parts were only queued at the holder. A trace showed most parts being sent twice.

**Fix.** Parts have a priority of their own, below blocks and votes and above chunks. A request times out only if its holder has been silent, or has answered a later one. After silence,
one part is requested again instead of the window. A part that arrives twice doubles the timeout.

| 12 seeds of 40 slots | Proven slots | Runs with a failed retrieval | Failed retrievals |
|---|---|---|---|
| 0.6.0 | 480 | 2 | 16 |
| Before | 233 | 10 | 30 |
| With the priority and the doubling | 480 | 7 | 35 |
| With the single repetition too | 480 | 3 | 6 |

**Limit.** Every retrieval needs this holder. The requests ask for about half of what its uplink carries beside its blocks, so a burst of large ones can still exceed 8 slots.
Under `whole`, blocks share the queue of chunks, so parts still precede them.

**Cost.** The link model has a fourth priority, and parts use TCP connections of their own. The rows of runs with an overdue retrieval change.

**Tests.** `parts_of_retrievals_cost_no_slot_on_a_slow_uplink` has the scenario, which the program without the fix fails. `votes_overtake_retrievals_with_priority_queues` tests the link alone.

**Still open.** `payloads_stay_available_if_a_needed_holder_has_a_slow_uplink` has the 12 seeds of the table, and is expected to fail.
