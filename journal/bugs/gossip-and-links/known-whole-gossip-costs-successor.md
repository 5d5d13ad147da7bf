# Under `whole` gossip, a late payload or large proof cost the next slot

**Found by.** An independent test of the limits that the manual admitted, by a model. The [unreleased work](../../decisions/unreleased-fixes.md) had found the same for payloads.

**Symptom.** A 4 MB proof that was released at 970 ms emptied 6 of 27 successors.

**Cause.** Under `whole`, control messages share the uplink's queue. Each validator wrote the late message to its whole mesh at once, and the next block waited behind the copies.

**Fix.** A validator paces the chunks that would still be on its uplink one delay bound before the deadline (A6). The unreleased work did that for payloads. The script passed with
that alone, but only because its 40 builders outnumber its 16 validators. With 4 builders, 7 of 54 successors were still lost. Proof chunks are now paced too, and eight seeds lose
none at release times of 750, 850, 970 and 1,100 ms.

**Where else.** A message that takes longer than the observation deadline to send to a full mesh is not paced. It overloads the uplink whenever it is released, and that overload is what `whole`
models. The other gossip modes have priority queues.

**Tests.** `late_large_proof_costs_no_successor_under_whole_gossip`, with 4 and with 40 builders. The case `late-payload-delays-block` fails on 0.4.0, and its mutant is `a6-late-forwards`. The script passes.

**Cost.** A paced chunk that would wait for more than a slot is dropped.
