# The preflight omitted the spare shards of a host with most of the stake

**Found by.** A model, while it added spare shards to checkpoints.

**Symptom.** It was only read from the code. On three or more hosts, such a host stores up to twice each unexpired payload beyond its disk
estimate.

**Cause.** The preflight knew only the host's own nodes.

**Fix.** It gets the nodes of the other hosts, and selects the spare shards of a run without faults as a checkpoint does. Their host counts
them twice. Every other host counts them once, because a failover can give it the copy.

**Test.** `disk_estimate_includes_the_spare_shards_of_a_host_with_most_of_the_stake` came with the new argument. The estimate was not
compared with a run.

**Cost.** Hosts that never get the copy count it too. Those that faults cause were [added later](preflight-omits-faults-links-and-clients.md).
