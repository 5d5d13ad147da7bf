# Samples on overloaded uplinks made retrievals fail

**Found by.** An independent test with its own generator, by a model, as seed 3000040. We rebuilt the scenario from its description. It needs builders on fast links.

**Symptom.** With 4 validators on 5 Mbit/s, 40 builders, `sampling` and 8 MB payloads, a run exited with 1 for a failed retrieval. It is no regression: of 60 runs under `segmented` and `whole`,
20 fail on 0.4.0, and 24 failed before this fix.

**Cause.** Each validator sent 8 MB of samples a slot over an uplink that carries 7.5 MB. Retrieved chunks have background priority and never left. The builder then asked for shards, but A6 paces
those behind the samples, so not one was sent.

**Fix.** If builders outnumber validators, a busy uplink drops a sample that would leave it after its slot, when it no longer counts. A retrieval's shard may wait for three slots in the paced queue instead of one. That left
1 failure in the 60 runs, in which unpaced shards for other validators' retrievals kept the uplink busy. Those are now paced too while the backlog exceeds the delay bound. None of 290 runs with 6 and 8 MB fails.

**Where else.** With 4 builders nothing paces samples, and none of 50 runs failed before or after.

**Test.** The case `samples-starve-retrieval` fails without the fix. Its mutant is `a6-late-samples`.

**Cost.** A validator whose sample is dropped gets it from the builder. These runs prove more blocks than before.
