# A fault erased disks before the checker had audited them

Found by an independent test of earlier leads, by a model.

**Symptom.** With a coordinator that lagged, a saved slot became `unsaved`, a lost payload was not counted, or validity was
incomplete.

**Cause.** The nodes could run three slots ahead of the checker, also through a restart with an empty, stale or corrupt disk.

**Fix.** The checker holds the clock before the slot of such a restart until the earlier slots are checked, and at its end until
that slot is.

**Limit.** The wall clock cannot wait. For replays, see `replay-erases-disks-before-their-audit.md`.
