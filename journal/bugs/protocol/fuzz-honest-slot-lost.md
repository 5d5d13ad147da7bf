# An honest proposer lost its slot inside the delay bound

**Found by.** An independent test with new fuzz seeds, by a model.

**Symptom.** Ten seeds had an empty slot with a running, honest proposer.

**Causes and fixes.** Five seeds (8003199, 9020744, 9092620, 9100904, 9118268) passed once the [unreleased fixes](../../decisions/unreleased-fixes.md) were in, and we did not trace them
one by one. The largest of those fixes is for builders that outnumber the validators. They now query each other, have a mesh of their own, and take at most three
places in a validator's mesh, and validators pace their chunks for them. The other five seeds had three causes.

| Seeds | Trace | Fix | Case |
|---|---|---|---|
| 9067492, 9125432 | Under `sampling`, 39 builders asked each holder for 500 kB shortly before the deadline. The holders had had their shards for half a slot. The only honest bidder was served late. | A6 asks earlier, by twice the time that a median uplink needs for all builders, plus slow start. It first leaves gossip one delay bound. | `early-shard-requests` |
| 9089381 | The round trip was longer than a stripe's timeout, so the builder asked its one source for the first stripe again and again. | Stripes that were never requested come first. | `stripe-requested-again` |
| 9077129, 9089800 | Under `skip-absent`, a slow proposer formed its certificate after the deadline. One candidate got it and proposed under S2. An earlier one lacked it and proposed under S3. | If Q observations lack the certificate, the later candidate waits for A4's first timeout, and yields if a block has arrived. The earlier one sends its block to it directly. | `late-certificate-splits-candidates` |

The unreleased work had rejected yielding, because the earlier candidate may learn of the head too. The wait covers that: without a block, the later candidate proposes.

**Where else.** Two limits remain. The wait is a quarter of the prevote deadline, so it misses a block whose one hop takes longer. A builder that releases its shards just
before the deadline gives the earlier request no gain. We have no failing case for either.

**Tests.** The cases above, and `builders-fill-meshes`, `shards-behind-chunks-for-builders` and `builders-overload-two-validators`, fail on 0.4.0. The mutants are `a6-builder-majority`,
`a6-answer-time` and `s3-deferral`. No signing rule changed, and the exhaustive models pass unchanged. The script passes.

**The fuzzer's exemption.** Under `whole` gossip, any measured delay above the bound excused that slot and the next, even if the attack had caused the delay. Now only a late
block or late evidence excuses an empty slot, and only if the run without attacks has it in the same slot. No no-op is excused.

**Cost.** Runs with more builders than validators have other traffic and another digest. Under `sampling`, a builder whose gossip is slow may request shards that it would not have needed.
