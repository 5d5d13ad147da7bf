# One failed write in `resume` destroyed `genesis.json`

Found by an independent test of storage, by a model.

**Symptom.** After a `resume` on a full thin-provisioned disk and a remount, the file held only zeros, and no command could open the run.

**Cause.** Every `resume` rewrote the file in the order write, rename, sync.

**Fix.** `genesis.json`, `secrets.json`, `bundle.json` and a host's clock file are written, synced, renamed and synced in their directory.
On one machine `resume` rewrites `genesis.json` only if a port has changed.

**Where else.** The coordinator still publishes the start time of an attempt before it syncs it, because the wall clock is already running.
That replaces nothing of value, and `resume` now also takes a start from the evidence.

**Test.** `resume::files_that_hold_keys_are_synced_before_they_are_replaced` makes the sync of the temporary file fail. It fails with the
program of 0.4.0. The script passes, and `resume` and `check` then finish the run.

**Cost.** None: the same files are synced, in another order.
