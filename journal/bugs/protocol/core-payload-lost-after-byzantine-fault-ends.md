# A payload was lost after a Byzantine fault had ended

**This is a weaker promise, not a fix.** The payload is still lost, and the run now names an excess of the fault model.

**Found by.** An independent test of the core, by a model.

**Symptom.** Of 4 validators, one prevoted without its shard, so a payload was proven with two holders. The next vote certificate ended that validator's fault. It crashed before its repair,
and one holder lost its disk. The payload was lost, although no more than one validator was ever faulty, and the result named no excess.

**Cause.** The fault model ended a Byzantine fault at the next vote certificate, whether or not the validator had repaired its shards. The tolerated W - 1 could so be spent twice on one payload.

**No useful coding rate keeps the payload.** Of the Q validators that prevote, W - 1 may hold no shard. Crashes can delay every repair for any time, and W - 1 of the true holders may then lose their disks.
That leaves Q - 2(W - 1) holders, which is 1 if N = 3f + 1, and otherwise 2. Each validator would have to store the whole payload, or half of it: 2 GB for 2 MB at 1,000 validators, against 6 MB.
The case confirms it: the payload survives at a `coding_rate` of 1/4, where K is 1. The same count applies to full copies that are kept only until the others have confirmed their shards,
because a crashed validator confirms nothing. Under `sampling`, no validator even has the payload.

**Attempt.** We let a validator vote only while it lacks no shard. A vote certificate then shows that the shards are repaired, and 200 fuzz seeds passed.
It did not keep the payload: the chain stalled, and the same disk loss destroyed it. It also breaks the promise of progress. If that holder merely stays down, three honest validators of four are connected,
but two of them cannot repair. Finality stalled in 49 of 61 slots instead of 18. We dropped the rule.

**Change.** For a payload or snapshot from before the end of its fault, a former Byzantine validator counts as faulty until it holds its shard. The count of holders already did so.
When a payload is lost, the checker now counts those validators in the excess, and names them. The run still exits with 1. No fault of the simulator signs for a snapshot without its shard.

**Cost.** After Byzantine behaviour, a disk may be replaced only once the validators concerned are `ready`.

**Tests.** `loss_of_a_payload_names_the_former_byzantine_validator_without_a_shard` runs the case, for which version 0.6.0 names no excess.
`payload_survives_after_the_repair_or_with_full_replication` shows that the same faults lose nothing and exceed nothing once the shard is repaired.
