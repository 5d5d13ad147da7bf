# Bugs: preflight

- [An agent did not always release the memory of its replays](agent-retains-memory-in-arenas.md)
- [Batch systems and unusual disks](batch-systems-and-unusual-disks.md)
- [Nodes that a partition cut off held all download leases](cut-off-nodes-hold-download-leases.md)
- [The preflight counted too few threads](field-preflight-undercounts-threads.md)
- [Many distinct clock offsets made a run exceed its disk estimate](final-distinct-clock-offsets-exceed-disk-estimate.md)
- [`resume` refused a disk that was full for a moment](full-disk-at-resume.md)
- [A host's memory estimate had only a share of the replay after `resume`](host-preflight-divides-resume-memory.md)
- [Idle connections without a key ended the coordinator](hosts-coordinator-open-files.md)
- [The preflight of a replaced host required too little disk space](known-late-host-disk-estimate.md)
- [Clients ended a validator at the lowest descriptor limit that the preflight accepts](lead-clients-exhaust-descriptors.md)
- [The preflight ignored the user's other threads](operator-preflight-ignores-used-threads.md)
- [The memory estimate left out large proofs](operator-preflight-omits-large-proofs.md)
- [The preflight omitted replays, large shards and traced entries](operator-preflight-omits-replay-and-traced-entries.md)
- [The preflight left out the trace and the results](operator-preflight-omits-trace.md)
- [Hosts that share a file system each counted all of its free space](operator-preflight-shared-disk.md)
- [The preflight of `resume` counted the existing stores again](operator-resume-counts-disk-twice.md)
- [Other clients' downloads made a run without a fault violate availability](preempted-probe-violates-availability.md)
- [The preflight omitted the spare shards of faults, the copies without hard links, and clients](preflight-omits-faults-links-and-clients.md)
- [The preflight omitted the spare shards of a host with most of the stake](preflight-omits-spare-shards.md)
- [The preflight tested every pair of validators for each occurrence of a link fault](preflight-quadratic-in-link-faults.md)
- [The coordinator of several hosts had no disk preflight](restore-hosts-preflight-omits-trace.md)
- [The preflight of `resume` counted a finished trace again](restore-preflight-counts-trace-twice.md)
- [The memory estimate omitted the replay after `resume`](restore-preflight-omits-resume.md)
- [A node without a concurrency lease timed out downloads on a slow network](restricted-node-times-out-downloads.md)
- [`resume` counted the host journal and the checkpoints twice](resume-counts-journal-and-checkpoints-twice.md)
- [The run's probe filled every node's download cache](scale-download-cache-exceeds-preflight.md)
- [Thousands of fast clocks made a run exceed its disk estimate](storage-clock-offsets-exceed-disk-estimate.md)
- [The preflight's time and memory grew with every repetition of a disk fault](tinputs-preflight-replays-all-faults.md)
- [A repeated disk fault filled a file system that the preflight had accepted](tinputs-repeated-disk-faults-exceed-preflight.md)
- [Undo data filled the disk under the fast clock](undo-data-fills-the-disk.md)
