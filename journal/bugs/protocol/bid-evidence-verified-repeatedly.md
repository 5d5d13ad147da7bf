# A proposer verified the same evidence for every bid, and missed the only `proven` one

**Found by.** Fuzz seed 100192726.

**Symptom.** An honest block became a no-op with `data-uncertain`. It had evidence for both outcomes, and 39 of 40 builders omitted its proof.

**Cause.** Those builders relabelled the `timely` evidence of a few candidates as `late`. The proposer verified each copy anew, and so spent 1.2 ms on each of 39 bids.
The only `proven` bid queued behind them, and was handled 1.2 ms after the proposer's wait (A4) had ended.

**Fix.** The proposer remembers which evidence it has found valid or invalid. The limit on bids for each builder bounds those lists.

**Test.** The regression case `bid-evidence-verified-repeatedly`, which fails without the fix. It has the seed's settings, another seed and one lasting `omit-proof`, because an unrelated fix gave the seed's slot another proposer.

**Cost.** None is known.

**Limit.** Builders that each forge different evidence still cost one verification for each bid. No built-in fault does that, so no test shows it.
