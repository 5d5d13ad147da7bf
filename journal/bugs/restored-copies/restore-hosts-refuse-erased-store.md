# On several hosts, `resume` refused one erased `data` directory

**Found by.** An independent test of backup and restore, by a model, from the code.

**Symptom.** The manual allows erasing a node's `data` directory before `resume`. A host refused that, and advised `--lost-hosts`, which counts all of its disks as lost.

**Cause.** `check_data` required every `data` directory, although the comparison of locks now refuses too many absent stores.

**Fix.** That comparison alone decides, as on one machine. The event log is still required.

**Tests.** `hosts_count_one_erased_data_directory_as_a_lost_disk`, which fails without the fix, and its twin `hosts_without_any_data_directory_are_refused`.

**Cost.** A copy that lacks [fewer stores than a quorum](restore-erased-and-declared-quorum.md) by mistake is no longer refused. They count as lost disks.
