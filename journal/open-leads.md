# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

## Outcomes

- Under `skip-absent`, two undisturbed live runs differed in 3 proposers and 1 outcome of 150 slots. Live runs also differed from each other
  with a `delay` and a builder's `slow-disk`, and after a builder's crash.
- `equivocate` with `disk-full` differed between the engines in one slot.
- With `peer_count = 4` and a third down, `whole` gossip left a validator never timely.
- `split-view` occasionally makes one validator too many timely.
- Two scenarios with overloaded links exit with 0 on 0.4.0, where nearly every slot is a no-op or empty. Both have 24 slots and 40 builders.
  - Seed 3000040 proves more blocks now, and exits with 1 for a failed retrieval. It has 4 validators with uplinks of 5 Mbit/s, downlinks of
    20 Mbit/s and 10 ms of access latency, `sampling` with 2 samples, and payloads of 8 MB.
  - Seed 3000203 saves nothing after slot 13. It has 3 validators, 30% of them at 25 Mbit/s and the rest at 1 Gbit/s, `committee`, proofs of
    1.5 MB over `whole` gossip, a deadline of 45%, a proving cost of 30% and 1% packet loss.

## Verdicts and figures

- `time_to_save_ms` contradicts the rows if all clocks are 9 s ahead.
- A `clock-offset` or a `pause` alone counts as exceeding the delay bound.
- On the wall clock, a host whose disk had stalled for over two slots when it ended counts as replaced, which excuses missing records.
- The nodes of a host that is lost while the check catches up count as down in the unchecked slots, which once gave a stall the wrong cause.
- A sweep validates only its first seed, although the validity of `groups` can depend on the seed.

## Operation

- One wall-clock run on several hosts under client load exited without a request.
- `resume` has no timeout for a disk that hangs before it has read `plan.json`.
- A host's preflight omits the traced entries of its event logs, and the memory estimate omits the 14 further payloads of a replaying builder.
- The final seal and a failover each read all stores, which has not been timed at 1,000 validators.
- `slotsim fuzz` names no seed when it is killed for lack of memory.
