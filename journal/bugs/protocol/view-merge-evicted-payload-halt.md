# The chain halted under `view-merge` after the builders had evicted the head's payload

**Found by.** An independent test of the protocol core, by a model. Version 0.4.0 has the bug too.

**Symptom.** A partition left one shard of a certified block's payload, which had no transfer, and a false observer or a lost disk completed `timely` evidence. No later block was certified, although every fault had ended.

**Cause.** The builders had evicted the payload, but knew the post-state and bid `proven`. Each proposer took those bids for a source of shards, so `proven` outranked `late` evidence, and V3 refused every block.
[The earlier fix](proven-bids-for-evicted-payload.md) ended that trust only in the fallback of the weaker rules.

**Fix.** The same condition now limits A2's ranking. After a `proven` block has failed three or more slots after the parent, and with N - Q + 1 `late` observers, the proposer must hold the payload itself.

**Where else.** Conclusive evidence without `late` evidence skips the condition, but it shows W honest holders of shards. The finder's variants with 5 builders, `sampling`, `skip-absent`, 100 B payloads and a holder that is down all resume.

**With ordinary payloads.** A builder whose clock steps back by several slots evicts a payload that it has executed, and bids `proven` too. If the parent's builder has restarted, the chain stalled for longer than C8 allows, but resumed by itself.
Of 3,000 such variants on the virtual engine, 252 failed before the fix and none after it. None of 1,000 without the step failed. The case `view-merge-evicted-payload-clock-step` is one of the 252.

**Test.** The regression cases `view-merge-evicted-payload` and `view-merge-evicted-payload-lost-disk`. Both fail without the fix, which is the mutant `a2-failed-supply`.

**Cost.** A block with `late` evidence can become a no-op if its successor fails that late for another reason. C4 allows either outcome then.
