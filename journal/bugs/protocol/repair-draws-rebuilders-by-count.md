# Repair drew its rebuilders by count instead of by stake

**Found by.** Fuzz seed 1013780.

**Symptom.** 24 small validators of 29, with 16% of the stake, answer falsely. A large validator needed 28 slots instead of 3 to repair 295 shards. The next disk was replaced meanwhile, which exceeded the fault model.

**Cause.** Each request went to a uniformly drawn validator, so five of six went to a faulty one. A batch is deferred after six attempts.

**Fix.** The draw is by stake. So is a builder's draw of the validators that it asks for a snapshot's certificate, which had the same mistake and has no test of its own.

**Cost.** With unequal stakes, the large validators do most rebuilds, and the rows of runs with a repair change. With equal stakes, the draws are the same as before.

**Test.** The regression case `repair-draws-rebuilders-by-count` failed without the fix.
