# An honest block became a no-op although its successor's proposer held the payload

**Found by.** Fuzz seeds 150030389, 150047837 and 160005484.

**Symptom.** Beside a lying third and a slow validator, an honest block became a no-op with `data-uncertain`. More than half of the validators reported `timely`.

**Cause.** The proposer had the payload, but not early, and two rules then ignored those observers.

| Seed | Gap | Fix |
|---|---|---|
| 150030389 | The proposer was `timely`. When the only `proven` bid arrived, its estimate of the shard upload missed the prevote deadline. 0.4.0 fails too. | Under `full`, A2 needs no estimate from a `timely` proposer with N/2 `timely` observers. This also fixes 160005484. |
| 150047837 | The proposer received the payload after the deadline. It took the first bid, a `noop`, although all 40 builders' `proven` bids followed within 100 ms. | With the payload and N/2 `timely` observers, it waits for those bids (A4). |

**Test.** The regression cases `shard-estimate-vetoes-half-timely` and `late-proposer-takes-first-noop-bid` fail without the fixes.
Seeds 160,000,000 to 160,009,999 all pass, and 36 of them have another result than before. Another 3,819 seeds with a slow validator pass.

**Cost.** More proposers wait for up to a quarter of the prevote deadline, or upload shards beside their block. If neither that upload nor gossip is in time, the slot can be empty. No seed has shown that.
