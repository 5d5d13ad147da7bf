# The preflight omitted the spare shards of faults, the copies without hard links, and clients

**Found by.** Models, from the code, while they fixed [the spare shards](preflight-omits-spare-shards.md), [disk faults without hard links](../storage/field-no-hard-links-stops-run.md)
and [the download cache](scale-download-cache-exceeds-preflight.md). A large run had also shown 11 MB a node under clients.

**How it showed.** A run could pass the preflight and then exhaust its disk or its memory. No such run was made.

**Cause.** The estimate had no term for these.

**Fix.**

- It follows the scenario's `crash`, `pause` and `disk-full` faults, selects the spare shards without the validators that are down or have lost their disks, and counts the peak.
- If hard links would save space, it tries to create one. Without them it counts a chain for each node, and the archives that the largest disk fault copies.
- It allows for one download on each of 32 nodes, as the estimate of threads does. A download added 9.4 to 10.5 MB to a validator with 2 MB payloads, and up to 1.3 MB with 20 kB
  (`RssAnon` of four validators of 24, development build). That explains the 11 MB. Two downloads at once added up to 22 MB, and eight up to 52 MB.

**Cost.** The memory estimate of a host with 32 or more nodes grows by 368 MB with 2 MB payloads, also in a run without clients.

**Not covered.** Counting a download on every node would add 11 GB to `standard`, and refuse it on machines on which it runs. Clients that download from more than 32 nodes
of a host within two slots therefore still exceed the estimate. `memory_estimate_covers_a_download_from_each_of_many_nodes` is expected to fail. A fix needs a limit on the downloads
of a whole host, which was not built. Neither disk term was compared with a run.

**Byzantine and cut-off validators.** The estimate first left out their spare shards. It now takes the validators that a partition separates from a quorum in the middle of each slot,
and those with a Byzantine fault in up to 2,000 slots of the run. The latter is an upper bound, because the fault model does not require their shards. Faults that only delay or lose
messages, and builders that withhold, are still not counted. The tests are `estimate_includes_the_spare_shards_of_cut_off_validators` and
`estimate_includes_the_spare_shards_of_byzantine_validators`, and both were seen to fail with the new terms disabled.

**Tests.** `estimate_includes_the_spare_shards_of_a_crash_and_of_lost_disks`, `disk_estimate_without_hard_links_includes_each_chain_and_the_archives_before_a_disk_fault` and
`memory_estimate_covers_the_measured_downloads_of_clients` came with the new terms, and were not run without them. No test has a file system without hard links.

**Still open.** `estimate_includes_the_spare_shards_of_validators_with_unusable_links` has a `loss`, a `delay` and a `bandwidth` fault, and is expected to fail.
Its expected size is that of the equivalent partition. A withholding builder has no test, because no run has measured the spare shards that it causes.
