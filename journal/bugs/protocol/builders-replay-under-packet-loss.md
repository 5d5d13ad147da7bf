# Under packet loss, 40 recovering builders stopped the chain ten times as long as one

**Found by.** A model, while it fixed [the recovery on the default links](../marked-slots/core-builder-recovery-exceeds-six-slots.md).

**Cause.** Builders derived their order from the uplinks' rates, which do not show packet loss, so all replayed at once. A download that took over a slot also asked the next rebuilder, and each
copy lengthened the backlog of the slowest connection. The first builder received each payload about four times.

**Fix.** A builder that replays fewer than 14 payloads a slot pauses and cancels its retrievals, while at least three earlier builders send heartbeats. It also skips a rebuilder whose upload has just timed out.
The table has the empty slots of seeds 1 to 4, with 4 validators, 2 MB payloads and 0.1% loss.

| Step | 1 builder | 4 builders | 40 builders |
|---|---|---|---|
| Before | 19, 17, 19, 22 | 18, 17, 16, 18 | Over 130 in each |
| All but the first pause | 19, 17, 19, 22 | 15, 53, 13, 18 | 52, 55, 39, 18 |
| Slow rebuilders are skipped | 14, 16, 15, 13 | 11, 51, 11, 11 | 29, 50, 28, 16 |
| Three continue, and the others cancel | | 12, 13, 10, 11 | 13, 12, 37, 13 |

One builder alone was not enough, because it may have the worst connections.

**Where else.** The pause ends two slots after the heartbeats do, so builders that are down delay nobody.

**Tests.** `many_builders_recover_as_fast_as_one_under_packet_loss` and the case `builders-replay-under-packet-loss` fail without the fix. The mutant is `c6-slow-replay`.

**Cost.** On slow links, three builders that send heartbeats and never recover can delay the others by a slot for every three to replay, and fifteen by twice that.
