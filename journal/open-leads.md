# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

## Outcomes

- Under `skip-absent`, two undisturbed live runs differed in 3 proposers and 1 outcome of 150 slots. Live runs also differed from each other
  with a `delay` and a builder's `slow-disk`, and after a builder's crash.
- `equivocate` with `disk-full` differed between the engines in one slot.
- `split-view` occasionally makes one validator too many timely.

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
