# The preflight omitted replays, large shards and traced entries

Read from the code, by a model, and then measured.

**Memory.** We sampled `RssAnon` plus `VmPTE` of all processes, in runs of 42 to 45 slots. In those with a crash, all builders lose their disks in slot 31. Values are in GB.

| Validators + builders | Payloads | Crash | Peak | Old estimate |
|---|---|---|---|---|
| 3 + 2 | 8 MB | No | 0.85 | 0.69 |
| 3 + 2 | 8 MB | Yes | 1.21 | 0.73 |
| 4 + 12 | 8 MB | No | 1.44 | 2.24 |
| 4 + 12 | 8 MB | Yes | 2.94 | 2.28 |
| 16 + 8 | 8 MB | Yes | 2.88 | 2.36 |
| 4 + 40 | 2 MB | Yes | 2.67 | 2.66 |
| 30 + 40 | 2 MB | Yes | 3.74 | 3.05 |

The guess was that the builders hold the excess. Up to 1 GB of it was in the host's switch. A scenario that crashes builders now adds 20 payloads for each builder, and every
validator adds 10 shards, which matter among few validators. [Another entry](restore-preflight-omits-resume.md) covers `resume`.

**Disk.** Tracing 19 nodes for 60 slots added 1.15 MB to their event logs, a fifteenth of the trace's estimate. Each of several hosts now adds its share of a tenth. One machine adds a
tenth of what exceeds the trace's limit, because the nodes keep logging.

**Tests.** `estimate_covers_the_measured_peaks_with_large_shards_and_replaying_builders` and `disk_estimate_of_one_of_several_hosts_covers_its_measured_traced_entries`.
They were not run without the fix; the old estimates above are from `preflight.json`.

**Cost.** More such runs are refused on a small machine.
