# Under unpaced `whole` gossip, parts cost up to a third of the blocks on slow uplinks

**Status.** Open. No fix was tried. The lost blocks break no promise, and availability improves.

**Found by.** An independent test of retrievals on slow links, by a model. It is a cost of [requesting parts in this mode](unpaced-whole-pushes-starve-retrieval.md) (77a0ef20).

**Symptom.** Each cell has the runs of 12 seeds that violate availability, and the proven blocks of all runs. In the first two rows, every seed loses blocks.

| Slow uplinks | Without parts | With parts |
|---|---|---|
| 3 of 4 at 399 kbit/s, 2 MB | 12; 95 | 1; 66 |
| All 7 at 40 kbit/s, 200 kB, Pareto stakes, `cubic` | 12; 160 | 10; 120 |
| All 7 at 600 kbit/s, 2 MB, Pareto stakes, `cubic` | 10; 198 | 3; 176 |

With equal stakes and no `congestion_control`, 7 slow uplinks lose at most 5% of their blocks. The cost matters because this mode is the baseline for claims about gossipsub.

**Cause.** This is from the code, and was not traced. Under `whole`, parts go before blocks and votes, so a holder's slow uplink serves them first.

**Reproduction.** There is no test. The first row is this scenario with seeds 1 to 12.

```toml
slots = 24
validators.count = 4
builders = { count = 4, win_shares = [] }
payload = { size = "2000kB", max_size = "2000kB" }
network = { gossip = "whole", mesh.pace_forwards = false }
faults = [{ kind = "bandwidth", slots = "3-24", validators = "0-2", uplink = "399kbit/s" }]
```
