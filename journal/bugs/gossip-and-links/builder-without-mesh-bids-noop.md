# A builder that gossip misses costs a slot under `view-merge-unsigned`

**Status.** Open. One fix was tried. All five promises hold, and the case passes under `view-merge`.

**Found by.** The fuzzer, in seed 4019074.

**Symptom.** With 26 of 38 validators down, which hold under a third of the stake, slot 6 is empty with the reason `outcome-rejected`.

**Cause.** Under `whole` gossip, one honest builder got neither the payload of slot 5 nor an announcement of it, and grafted new peers only at the next slot's deadline. Under `full` availability a builder
does not request a payload before its bid (A6), so it bid only `noop`. That bid was the highest. A proposer under a rule without evidence signs the highest bid, and the `timely` validators refused it.

**Why it is open.** A builder cannot tell this from a withheld payload, so a request would add traffic to every such attack under the mesh modes. A proposer that preferred its own view would change the
[published rule's results](../../../docs/concepts/voting-rules.md#the-published-rule-and-ours).

**Attempt.** With unequal stakes, a validator's last announcement of a payload also went to every connected builder outside its mesh. The case passed.
But with 2 MB payloads and every validator's uplink at 8 Mbit/s, 30 runs proved 751 blocks instead of 797, so we did not keep it.

**Test.** `builder_that_gossip_misses_costs_no_slot` is expected to fail.
