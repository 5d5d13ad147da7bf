# One dropped round stopped a connection under BBR

**Found by.** An independent test of the protocol, by a model. Version 0.4.0 has it too.

**Symptom.** Under `bbr` with `uplink_buffer` and `whole` gossip, a connection delivered nothing for hundreds of slots, and 8% of the fault-free blocks were no-ops.

**Cause.** An estimate that was over ten rounds old was replaced by a single sample. If the router had dropped that whole round, the estimate became 1 byte a round trip,
and pacing at that rate kept every later sample as low.

**Fix.** The estimate is the maximum of the samples of the current round and the ten before it, and at least one burst a round trip. A round without a delivered byte gives no sample.
A round that starts with an empty socket is application-limited, which closes [the case of a single control message](bbr-estimate-collapses.md).

**Options.** We ran 48 fault-free runs of 100 slots, with 4 to 20 validators and buffers of 5 to 250 ms, and the nine real networks under `bbr`, including the held-out ones.

| Model | Slots not proven | Times within 20%, of 72 |
|---|---|---|
| Before | 75, in 14 runs | 62 |
| The fix | 0 | 64 |
| The fix without the rule for an empty socket | 0 | 64 |
| A window that counts samples instead of rounds, with or without that rule | 0 | 65 |

We kept the window of rounds, because Linux counts rounds.

**Where else.** CUBIC and Reno keep a window of at least one segment, which grows without an estimate.

**Tests.** The four in `congestion.rs`, one for each part of the fix. They were not run without it. The finder's script passes.

**Cost.** Results under `bbr` change. All nine of its rows in the calibration moved. With `uplink_buffer`, 5 of 72 figures miss instead of 7, and the worst by 35% instead of 110%.
The payload p99 of `96-bbr-segmented-2MB` is a new miss. Without the buffer, 42 of 48 held-out figures agree instead of 43. One figure of study 1's sensitivity table fell by 0.2 points.
