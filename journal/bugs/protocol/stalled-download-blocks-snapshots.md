# A stalled download kept a validator from later snapshots

**Found by.** Fuzz seed 61005869 of version 0.5.0.

**Symptom.** Fourteen slots after the last fault, validator 4 lacked no payload's shard and was not `ready`.

**Cause.** A delay of 2.5 slots duplicated pages, which raised the timeout of its snapshot download. The builders then restarted from stale disks, and
its last page arrived in slot 45. A validator ran one download at a time, and kept it while a page had arrived within three of those raised timeouts: up to 36 slots.
It therefore requested no page of the next snapshot, and C5 requires its shard of the certified one.

| Option | Result |
|---|---|
| End the old download after three timeouts without the backoff | The seed passed. But with 6 slots between pages no snapshot was ever completed, which `download_of_several_intervals_is_certified` caught. Silence does not tell a slow builder from one without the state. |
| Start the next download beside a silent one, and keep whichever gets a page first | The same test failed. Probably a download that started again won with the pages of its previous start. |
| **Start the next download beside a silent one, and keep both** | Chosen. Nothing guesses any more whether a download is dead. There are at most two, and the second inherits the first's timeout. |

Of 1,000 other seeds of the shrunk case, 285 failed before and none does now.

**Test.** The case `stalled-download-blocks-snapshots`, which catches the mutant `c2-second-download`.
