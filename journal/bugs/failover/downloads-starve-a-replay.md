# Clients' downloads starved the replay of a lost host's nodes

**Found by.** A trial of 10,000 validators on six real machines under 1,000 clients, in which a new host took 1,673 nodes ([many-machines.md](../../decisions/many-machines.md)).

**Symptom.** A replay of a few slots made almost no progress for minutes. Two overlapping losses cost 533 s. No row changed.

**Wrong guess.** The downloads' connections saturate the machines' network. The other hosts were two thirds idle.

**Cause.** A download asks validators for their shards, and a validator with an unrebuilt store asks its host's agent. The agent started a thread for each query, and managed
1,760 a second there. Queries then waited in the listener's backlog for longer than their timeout of 200 ms. Each was answered although its node had left, and was asked again,
so the backlog stayed full. The nodes' main threads waited in `connect` behind them.

**A first fix that failed.** One asynchronous loop accepted every query, and a pool of threads answered them. The losses then cost about 100 s each. But the slow `accept` had also been
the only limit on open connections. A host that had half of its CPU time stolen ran out of its 20,000 descriptors and exited, and the run moved its nodes once more.

**Fix.** The loop holds at most 96 connections, of which at most 64 wait for a decoding. Any further such query is told at once to ask again, and its node sleeps before it does. The service
ends each wait itself, so a node abandons a query only after 2 s. The set of unrebuilt nodes is copied for each decoding, and no longer for each query.

**Tests.** `queries_for_shards_share_their_threads` and `more_queries_than_connections_get_an_answer_while_a_decoding_waits`. Neither was run against the old code, and the second would pass there.
The collapse needs thousands of nodes, so only the trials show it.
