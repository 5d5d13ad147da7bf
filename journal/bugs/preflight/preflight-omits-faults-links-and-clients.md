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

**Not covered.** Neither disk term was compared with a run.

**Open: downloads on more than 32 nodes, or several on each.** Both exceed the estimate. Counting a download on every node would add 11 GB to `standard`, and refuse it on machines on which it runs.
A node's limits allow about 57 payloads, and counting them on 32 nodes would add 3.6 GB with 2 MB payloads and 29 GB with 16 MB.
`memory_estimate_covers_a_download_from_each_of_many_nodes` and `memory_estimate_covers_concurrent_downloads_from_each_node` are expected failures.

Two bounds were built and reverted. Each figure is from one run of a development build on a busy machine, with 2 MB payloads.

- A node needed one of its host's 32 download leases to retrieve a payload or keep one in memory, and took turns with waiting nodes (0852ca79). With one client on each of 96 validators for 15 s,
  the run's `RssAnon` grew by 242 MB instead of 1,705 MB. The clients completed 880 downloads instead of 1,669, and the longest took 7.2 s instead of 2.5 s.
  [Cut-off nodes then held all leases](cut-off-nodes-hold-download-leases.md).
- A node had one retrieval and two buffers unless it held one of its host's concurrency leases, which fitted in 300 MB (27b9b55f). With eight clients on each of 16 validators for 12 s,
  their `RssAnon` grew by 348 MB instead of 761 MB, and they completed 1,548 downloads instead of 1,899.
  [The other nodes then timed out downloads on a slow network](restricted-node-times-out-downloads.md).

A later reading found no small fix. The preflight cannot know the clients, so a true estimate needs either such a bound or the worst case, which refuses runs that fit.

**Byzantine and cut-off validators.** The estimate first left out their spare shards. It now takes the validators that a partition separates from a quorum in the middle of each slot,
and those with a Byzantine fault in up to 2,000 slots of the run. The latter is an upper bound, because the fault model does not require their shards.
The tests are `estimate_includes_the_spare_shards_of_cut_off_validators` and
`estimate_includes_the_spare_shards_of_byzantine_validators`, and both were seen to fail with the new terms disabled.

**Tests.** `estimate_includes_the_spare_shards_of_a_crash_and_of_lost_disks`, `disk_estimate_without_hard_links_includes_each_chain_and_the_archives_before_a_disk_fault` and
`memory_estimate_covers_the_measured_downloads_of_clients` came with the new terms, and were not run without them. No test has a file system without hard links.

**Unusable links and withholding builders.** A loss of 30%, a delay of a slot, or a downlink below a payload a slot now cuts a validator off, as a partition does. If no quorum has usable
links, the estimate assumes that a bare quorum holds each payload. Milder faults and withholding builders add that case for 32 slots, within which it assumes that the validators repair
their shards. These thresholds were not compared with a run. `estimate_includes_the_spare_shards_of_validators_with_unusable_links` failed without the fix.
`estimate_includes_the_spare_shards_of_the_slots_before_a_repair` and `estimate_assumes_a_bare_quorum_if_no_group_has_usable_links` came with it.

**The checkpoint interval.** The estimate of the undo data assumed the default `--checkpoint-interval`, and now uses a longer one if the run has it.
`disk_estimate_counts_the_emptied_archives_of_a_long_checkpoint_interval` failed without that.
