# A late certificate of an equivocated block empties an honest slot

**Status.** Open. No fix was tried. All five promises hold.

**Found by.** The fuzzer, in seed 5006940.

**Symptom.** Slot 129 has an honest proposer, and is empty with the reason `outcome-rejected` and the cause `evidence-late`. Of 720 validators, 239 are Byzantine and one is down, so exactly a quorum is honest.

**Cause.** The proposers of slots 127 and 128 both equivocate. One block of slot 127 gets its prevote certificate only at the observation deadline of slot 128, and 404 validators are `timely` for it.
The proposer of slot 129 is `late` for that block, and has no evidence when its wait ends. It signs a `noop` bid, which 403 validators refuse. It forms `timely` evidence about 670 ms later.
We did not trace why the observations of slot 128 gave it no evidence in time.

**Test.** `honest_proposer_of_seed_5006940_loses_no_slot` is expected to fail.
