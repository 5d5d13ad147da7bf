# A restart of every node was reported as a rollback

**Found by.** New fuzz seeds, run by a model.

**Symptom.** Seed 9008770: "validator 0 had reported slot 5 and restarted at slot 4 with an intact disk".

**Cause.** The checker was wrong. In the trace, validator 0 voted for block 6, then saved slots 4 and 5, and crashed. Its own vote covered the record of slot 5, so V5 let it
show that before the flush. The checker allowed this only for the first record after a vote. After the restart the validator saved the same record again.

**Fix.** That of [the same bug in the unreleased work](../protocol/unreleased-earlier-record-after-vote.md).

**Test.** The fuzz case `two-certificates-after-one-vote`. Other changes had made the original seed pass without the fix, so the case has another seed, which failed without it. The script passes.

**Cost.** None.
