# With `vanish` after the payload, a later release improved the percentiles

**Found by.** An independent test of the checker's verdicts, by a model.

**Symptom.** A slot had `withhold-payload` with a `release_at` of 600%, and `vanish` with `after = "payload"`. The summary had 230 samples and no missing arrivals for 240 receivers.

**Cause.** Without any arrival, the label `vanish` counted as evidence that nothing was sent, whatever its `after`. That overrode the recorded late release.

**Fix.** A recorded late release always makes its arrivals due. None is recorded for an item that another fault suppresses.

**Test.** `withheld_item_ranks_last_if_its_release_follows_the_run` has both values of `after`, and fails without the fix.

**Cost.** None.
