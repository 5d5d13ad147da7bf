# A sweep exceeded its upper estimate of disk space

**Found by.** An independent test of research results, by a model.

**Symptom.** With one disk erased every 20 slots, a run of 5,000 slots wrote five times the announced 15 MB.

**Cause.** A node with an empty disk reports every record again, and `evidence.bin` keeps those reports. The estimate ignored the faults.

**Fix.** The estimate walks each run's fault schedule and adds 160 bytes for every slot before each erased or corrupted disk. The finder's
case now announces 115 MB and uses 83 MB. The reports themselves stay, because the checker compares them with the first ones.

**Tests.** `disk_estimate_covers_repeated_disk_losses`, which also asserts that the earlier estimate is exceeded.

**Cost.** Nodes that catch up in the same slots share their records in the file, so the estimate is loose when many disks are lost together.
