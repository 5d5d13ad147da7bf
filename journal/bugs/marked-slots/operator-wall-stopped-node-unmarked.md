# A node that was stopped while no coordinator ran marked no slot

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Under `--clock wall` on several hosts, the empty slots of a stopped proposer counted as fault-free.

**Cause.** An agent reported only the nodes that were stopped at that moment, and only a running coordinator recorded them.

**Fix.** The agent keeps every stop in `state.json`, and the check reads the stops of each slot with its events.

**Where else.** Stops of the agent itself are kept too. On several hosts, a stop between two reports now marks its slot, because the agent looks at each SIGCHLD.
One machine [was fixed later](verdicts-wall-short-stop-unmarked.md).

**Test.** `ended_stops_outlast_their_agent_and_cover_only_their_own_slots_and_nodes` covers the history, and does not compile without the fix. The script passes.

**Cost.** A further key in `state.json`.
