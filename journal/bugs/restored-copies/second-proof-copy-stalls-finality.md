# Under packet loss, a relay's second copy of each proof stalled finality

**Found by.** An independent test with its own generator, by a model, as seed 3000203. We rebuilt the scenario from its description.

**Symptom.** With 3 validators, 40 builders, 1.5 MB proofs, `whole` gossip and 1% packet loss, nothing was saved for most of a run, and it exited with 3.

**Cause.** This was a regression. On 0.4.0, builders filled the validators' meshes, so validators hardly gossiped to each other. Since [builders serve each other](../protocol/fuzz-honest-slot-lost.md) they do, and a proof relay
sent its members a direct copy as well (F6). One copy takes about half a slot on such a connection, which blocks and votes share.

**Fix.** Under `whole` with more builders than validators, a relay omits the members that have sent an IDONTWANT or that it has sent a copy. The table counts seeds 1 to 60.

| Build | Exit status 0 | Ten or more unsaved slots |
|---|---|---|
| 0.4.0 | 52 | 0 |
| Before | 28 | 11 |
| Omitting only after an IDONTWANT | 34 | 5 |
| The fix | 47 | 2 |

**What remains is the modelled overload.** A connection still carries about as much as one payload and one proof need, so delay exceeds the bound, and the summary names the overload. No promise is broken.
With 3 builders, 0.4.0 exits with 3 in 14 of 30 seeds. Without packet loss, ten seeds prove 170 of 240 blocks on 0.4.0, and 231 with the first half of this fix.

**Where else.** We first applied the rule to every network. We limited it after that build [lost slots in `gossip-overload`](../protocol/stale-payload-delays-block.md), whose links drop gossiped copies.

**Test.** `relays_leave_lossy_connections_the_capacity_for_finality`. Its three scenarios save no slot without the fix; the test itself was not run without it.

**Cost.** If the gossiped copy is lost, the member gets the proof through its own query (F3).
