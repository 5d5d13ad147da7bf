# A restart of all nodes dropped the last timely proof under the rules without evidence

**Found by.** An independent test of the voting rules, by a model.

**Symptom.** Under `view-merge-unsigned` and `frozen-only`, the last block before the restart was a no-op in 10 of 10 virtual runs, as on 0.4.0.

**Cause.** A builder stores no proof, and fetched one only with `timely` evidence, which these rules lack. Under `frozen-only` it also needed its own arrival times. Every builder therefore bid only `noop`.

**Fix.** After a slot without a vote certificate, the proposer publishes Q observations under every rule. If W of them are `timely`, a builder fetches the proof and the payload from their signers, and bids `proven` (A1).
One of W signers is honest, so that bid never carries a late proof. What a validator accepts is unchanged.

**Where else.** `committee` had the same gap if its members gave no evidence. If the fetch takes longer than the proposer waits (A4), the block is still a no-op, which these rules allow.

**Test.** `restart_of_all_nodes_drops_no_timely_proof`, which the mutant `a1-timely-witness` fails. With 30 validators, 60 of 60 virtual runs prove the block: four rules and five seeds, with payloads of 100 kB or 2 MB or proofs of 300 kB.

**Cost.** A builder verifies up to two more aggregates after an empty slot. Results under the weaker rules change.
