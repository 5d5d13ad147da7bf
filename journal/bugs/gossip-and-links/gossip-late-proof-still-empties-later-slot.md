# A late 4 MB proof still emptied a later slot under `whole` gossip

**Found by.** An independent test of [the earlier fix](gossip-late-large-proof-empties-later-slot.md), by a model.

**Symptom.** With 7 validators, 11 builders, a `delay` of 50 ms and the proof of slot 3 released at 1,100 ms, slot 5 was empty with `block-late`.

**Cause.** A6 paced at exactly the uplink's rate. A connection in slow start sends below that rate, and its backlog did not drain while the burst lasted.
The proposer of slot 5 was still sending copies of the late proof when its slot started, and its block waited behind that backlog.

**Fix.** After the next slot's prevote deadline, each copy or chunk of a proof is followed by a pause of half its upload time. Earlier copies keep the full rate, on which A2's estimates rely.

The table has the empty slots in 200 random runs of 20 slots under `whole` gossip. Half are variants of the reported cases, and the others vary the node counts, the sizes, the availability mode and the attack.

| Option | Empty slots |
|---|---|
| No change | 81 |
| Drop the queued copies of proofs below the tip | 3 |
| A pause of 12% after every paced message, which also slows timely data | 0 |
| A pause of 25%, 50% (chosen) or 100% after those late copies | 0 |

**Where else.** The 27 runs with late payloads lost no slot under any option. In the other gossip modes, blocks and votes overtake paced messages.

**Test.** The fuzz regression `late-proof-on-cold-connections`, which fails without the fix. The script passes.

**Cost.** A proof that has missed the next prevote deadline spreads more slowly: 82 blocks of those runs have no `proof_p99_ms`, against 77 before. No block without an attack became a no-op.
We ran the overload experiment again. Its 2 MB figures are unchanged; at 6 MB, both causes together give 17 no-ops instead of 24, and no lost slot instead of one. We did not run the five studies again.
