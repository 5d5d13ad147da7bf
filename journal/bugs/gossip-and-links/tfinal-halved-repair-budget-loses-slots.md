# The halved repair budget loses slots of a slow builder under packet loss

**Status.** Open. No fix was tried.

**Found by.** An independent test, by a model. It is a cost of [halving the repair budget](tretr-repair-budget-sustains-noops.md), and 0.6.0 is worse than either budget.

**Symptom.** One dominant builder has an uplink of 10 Mbit/s, payloads and proofs of 1 MB, and 1% loss. It proves 26 of 160 slots, and proved 80 with the whole budget.
The gap vanishes at 12 Mbit/s. In 143 random scenarios, the two budgets proved 1,745 and 1,747 slots.

**Cause.** Half a `relay_timeout` leaves such a builder too little time for the repairs of lost chunks. The whole budget delays the proofs of builders whose uplink has no slack.

**Test.** `repair_budget_covers_the_lost_chunks_of_a_slow_builder` is expected to fail. Each of its two seeds proves 19 of 20 slots, and all 20 with the whole budget.
The exact scenario of the symptom was not kept. In about 1,650 similar runs of 20 slots, the whole budget gained at most two slots.
`repairs_leave_time_for_a_proof_without_slack` is the expected failure of the opposite case.
