# Under `sampling`, validators with few peers stayed outside the gossip of proofs

**Found by.** An independent test of [the first fix](few-peers-isolate-validator.md), by a model.

**Symptom.** With a third down, 3 of 40 running validators were `late` in every slot.

**Cause.** New connections used the members of the payload topic, which under `sampling` are only the builders.

**Fix.** A mesh keeps the members of its own topic.

**Test.** The last case of `validators_with_few_peers_rejoin_gossip_while_a_third_is_down`, which was not run without the fix. The script passes.
