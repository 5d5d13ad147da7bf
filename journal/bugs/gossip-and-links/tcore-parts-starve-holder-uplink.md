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

**The second fix.** Each requester kept at least 32 KiB of parts outstanding. With four or more of them, the holder's queue exceeded a slot and dropped parts. A retrieval
that lost a part then waited for a timeout of up to two slots, while younger ones used the link. A requester now starts with one part for each holder. While that holder's responses take
over a quarter of a slot, it has one outstanding part for each slot of the retrieval's age, so the oldest retrievals get most of the link.

| Runs with a failed retrieval, and failed retrievals | Before | After |
|---|---|---|
| The 12 seeds above | 3 and 6 | 0 |
| Seeds 1 to 200, with which we chose the constants | 28 and 55 | 1 and 2 |
| Seeds 201 to 400 | 27 and 68 | 5 and 13 |

Traffic fell by 0.4%. An overdue retrieval takes one more round trip if it needs only a few holders. `payloads_stay_available_if_a_needed_holder_has_a_slow_uplink` has the 12 seeds, and was an expected failure.

**Still open.** The holder has about 120 kB a slot beside its blocks, and the clients request about 100 kB on average. No protocol can serve a mean above the link's rate. In the six runs that fail, however,
the holder could have served every request in time in the order of arrival. With ten requesters, one part for each already fills its queue.
We also built a pause of four round trips after each slow part of a retrieval that is under four slots old. It left 5 of the 400 runs failing instead of 6, and 15 of 120 instead of 27 at 90 kbit/s.
We did not keep it, because it would also idle a slow link that has only one retrieval. A holder that orders the requests itself would need acknowledgements to learn its rate, and was not built.
`payloads_stay_available_in_a_burst_of_requests_to_a_slow_holder` has the six seeds, and is expected to fail.
