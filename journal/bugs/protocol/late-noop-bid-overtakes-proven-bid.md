# A late `noop` bid overtook its `proven` bid, more often on the live engine

**Found by.** A comparison of the engines on 100 random scenarios of 100 slots, by a model. An independent test had seen it under a `delay`
with a builder's `slow-disk`, which plays no part.

**Symptom.** Under a long `delay`, or with a proposer's clock ahead, slots were proven on the virtual engine and empty (`outcome-rejected`) on
the live one. 22 slots differed in six scenarios, even with [equal jitter](../engine-differences/link-draws-amplify-differences.md).

**Cause.** After its last timeout, a proposer took the first bid that arrived, even against its evidence. A builder sends `proven` and then
`noop`, 0.06 ms apart on the virtual engine and together on the live one, so jitter swapped them more often there.

**Fix.** A `noop` bid that contradicts both the proposer's view and its evidence waits a sixteenth of the prevote deadline after its arrival, as a
fallback bid already did. One slot of those six scenarios still differs. There only the `noop` bid had evidence, and the proposer takes
whichever arrives first.

**Test.** `late_noop_bid_that_overtakes_the_proven_bid_costs_no_slot`. Without the fix, its three runs lose 12, 8 and 4 slots in this way.

**Cost.** If no `proven` bid follows, that block is 19 ms later.
