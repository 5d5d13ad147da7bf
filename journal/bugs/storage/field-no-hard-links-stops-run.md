# A disk fault stopped a live run on a file system without hard links

**Found by** an independent test of deployments, by a model.

**Symptom.** With `link(2)` refused, the first `crash` fault with `disk = "empty"` after a checkpoint stopped the run. After `resume` the
validator exited with the same error in every slot.

**Cause.** The undo directory of a disk fault consists of hard links to the archive's files.

**Fix.** A file that cannot be linked is copied. A refusal by the preflight would have excluded runs without disk faults, which work there.

**Cost.** On such a file system, a disk fault copies the node's archive, and the copy remains until the next checkpoint is complete. The
stores of 128 or more nodes cannot share their old chain there either. The preflight's estimate of the disk space counts neither.

**Test.** `file_that_cannot_be_linked_is_copied`. It was not run without the fix; the script of the report failed before and passes now.
