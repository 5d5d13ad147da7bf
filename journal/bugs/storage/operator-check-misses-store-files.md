# `check` passed without the stores' identities, logs and snapshots

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** `check` exited with 0 after 47 store files were deleted.

**Cause.** It read only chains and the shards of payloads.

**Fix.** A run that ends seals the digests of the other store files in its directory.

**Where else.** Stores in `host-data/` are sealed too. Runs of earlier versions have no such seal.

**Test.** `changed_or_deleted_store_file_is_missing_data`. The tests were not run without the fix.

**Script.** The unchanged script passed twice. `check` exited with 3 in one run and with 1 in the other, whose output was not kept. Probably
the shards of its last saved payload were only in the deleted logs.

**Cost.** The end of a live run and `check` read these files once, which is at least 512 KiB for each node.
