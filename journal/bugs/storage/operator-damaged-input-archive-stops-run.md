# A flipped bit in `supervisor.inputs` ended the supervisor of a running process

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A bit flipped in the coordinator's archive, and a host joined later. The run stopped at its `--host-timeout` without a cause. After the same damage on a host, that host was declared lost.

**Cause.** A peer's fetch read the file. The failed checksum ended the supervisor's thread, and nothing reported that.

**Fix.** A process keeps its archive in memory, and reads the file only at its start. Damage that it finds then is [named, and repaired from the other logs](storage-log-bit-flip-loses-acknowledged-transfer.md).
Passing the fetch to another peer was rejected: the installation of a generation has one source by design, and every copy could be damaged.

**Cost.** Each process needs the archive's size in memory, beside the copy of the input log that it already had.

**Test.** `running_processes_supply_the_inputs_although_every_archive_is_damaged`, which failed without the fix.
