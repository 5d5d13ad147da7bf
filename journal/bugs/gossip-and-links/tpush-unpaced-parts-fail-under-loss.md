# Under unpaced `whole` gossip, parts fail more retrievals under packet loss

**Status.** Open. No fix was tried.

**Found by.** An independent test of retrievals on slow links, by a model. It is a regression of [requesting parts in this mode](unpaced-whole-pushes-starve-retrieval.md) (77a0ef20).

**Symptom.** There are 13 validators, payloads of 2 MB and `whole` gossip with `pace_forwards = false`. In slots 3 to 18, four downlinks have 700 kbit/s, with a loss of 10% and a delay of 300 ms.
The link carries 8.4 MB in 8 slots. Of seeds 1 to 16, none violates availability without parts, and 6 do with them. Of seeds 1 to 60, 5 do in an earlier build without parts, and 24 with them.

In 16 seeds each, there is no violation without the loss, without the delay, with 5% loss or at 1,200 kbit/s. There is none in 24 seeds with 7 validators.
At 400 kbit/s, 8 of 12 seeds violate availability without parts, and 11 with them.

**Cause.** This is from the code, and was not traced. Under loss, parts are [too slow to finish](tpush-loss-starves-parts.md), but they overtake the whole shards that used to finish.
This mode measures no rate, so the node keeps requesting both.

**Why the parts stay.** In 896 random scenarios of slow links, they removed the violations of 50 runs and added violations to 3.

**Tests.** `payloads_stay_available_with_packet_loss_under_unpaced_whole_gossip` is expected to fail. Its control, `payloads_stay_available_on_slow_downlinks_without_packet_loss`, passes.
