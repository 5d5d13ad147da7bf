# A node ignored the second chain corruption that its API found

**Found by** an independent test of storage, by a model.

**How it showed.** After one recovery, a record with a flipped bit answered `disk_error` for 300 slots while the node was `ready`.

**Cause.** The API kept the reader of the first store across the restart inside the process, so its findings went nowhere.

**Fix.** The process exits instead ([../marked-slots/storage-chain-restart-unmarked.md](../marked-slots/storage-chain-restart-unmarked.md)).

**Where else.** The API's pending transfers and retrievals end with the process too. A start that finds any damage now verifies the whole chain, so one restart
repairs all holes. The final check required only the tip of a node that had ever lost data, and now requires its whole chain.

**Tests.** `each_corrupt_chain_entry_is_repaired_and_named_as_an_unplanned_failure` and `one_opening_finds_the_lowest_hole_of_a_damaged_chain`. The script passes.
`disk_faults_at_a_file_boundary_heal_by_syncing` follows up a suspicion about slot 4,096, and found nothing.

**Cost.** A start after damage reads the whole chain.
