# A power cut with a damaged host journal ended the run

With a flipped bit in every page of the ring, `resume` of a run on one host refused, because too few shards would remain. No archive and no checkpoint was damaged. There were two causes.

- Recovery copied the surviving records into the logs, which left gaps between them. A log with a gap made its whole store count as lost, although a replay writes the log again.
  An unreadable journal left logs that only ended early, which the supervisor already tolerated. A damaged store that contains the checkpoint is now treated like such an old copy.
  It still counts as lost if the nodes must restart from their disks.
- A checkpoint synced each store's directory, and relied on the journal for the flushes before it. It now syncs the logs too, so a replay needs nothing of the journal.

Copying only the records that leave no gap would have fixed this trial, but not the gaps that the kernel's own writeback leaves.

The tests are `power_losses_that_damage_or_erase_the_host_journal_change_no_row` and the simulation's `damaged_logs_of_stores_that_contain_the_checkpoint_cost_no_store_unless_the_replay_differs`.
