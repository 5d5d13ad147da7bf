# Clients' downloads starved the replay of a lost host's nodes

**Found by.** A trial of 10,000 validators on six real machines under 1,000 clients, in which a new host took 1,673 nodes ([many-machines.md](../../decisions/many-machines.md)).

**Symptom.** A replay of a few slots made almost no progress for minutes. Two overlapping losses cost 533 s. No row changed.

**Wrong guess.** The downloads' connections saturate the machines' network. The other hosts were two thirds idle.

**Cause.** A download asks validators for their shards, and a validator with an unrebuilt store asks its host's agent. The agent started a thread for each query, and managed
1,760 a second there. Queries then waited in the listener's backlog for longer than their timeout of 200 ms. Each was answered although its node had left, and was asked again,
so the backlog stayed full. The nodes' main threads waited in `connect` behind them.

**Fix.** One asynchronous loop accepts the queries, and a pool of threads answers them. A query that waits for a decoding holds no thread, and gets its answer before the node's timeout.
The set of unrebuilt nodes is copied for each decoding, and no longer for each query.

**Test.** `queries_for_shards_share_their_threads`. The collapse itself needs thousands of nodes, so only the repeated trial shows it.
