# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

## Verdicts and figures

- On the wall clock, a host whose disk had stalled for over two slots when it ended counts as replaced, which excuses missing records.
- The nodes of a host that is lost while the check catches up count as down in the unchecked slots, which once gave a stall the wrong cause.

## Operation

- One wall-clock run on several hosts under client load exited without a request.
- `resume` has no timeout for a disk that hangs before it has read `plan.json`.
- A host's preflight omits the traced entries of its event logs, and the memory estimate omits the 14 further payloads of a replaying builder.
- The final seal and a failover each read all stores, which has not been timed at 1,000 validators.
