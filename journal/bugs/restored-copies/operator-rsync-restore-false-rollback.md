# A store that `rsync` had restored was reported as a rollback

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `rsync -a` of an older copy over one validator's store, `resume` reported a rollback and a lowered lock.

**Cause.** A replacement showed only in the inode and change time of `identity`, which never changes and which an incremental tool skips.

**Fix.** After each flush the store writes its log position to `events.flushed`, outside its directory. A log that ends before that position has lost flushed
data, whatever replaced it. The position comes from the flusher and not from the protocol, so a node that reports a slot without a flush is still
caught. Generations continue above the recorded one, so positions never decrease.

**Where else.** This also covers single files, a snapshot of a file system that holds only the store, and a copy that lacks votes but no saved slot. If the node's whole
directory is restored, the position goes back with it. That shows as another `identity`, or as a change time of `events.flushed` after its modification time,
and counts as a loss only if saved slots are missing. A snapshot of a host's whole file system leaves neither sign. A test reproduced that
false rollback. The agent now marks its stores as replaced if its time bound is over two slots before the run's time, since no clock passes that bound
(`host_that_restarts_from_a_snapshot_of_its_file_system_counts_as_lost_disks`). A younger snapshot, or one of exactly a node's directory, has the same files
as a node that never flushed. Excusing it would excuse that defect too, so it stays a rollback.

**Tests.** `store_whose_changed_files_are_restored_counts_as_one_lost_disk_like_an_erased_one` and
`older_copy_that_lacks_only_a_vote_is_a_loss_each_time_it_is_restored`. The script passes.

**Cost.** One unsynced write of 24 bytes with each flush, and one descriptor a node.
