# `resume` missed a changed key, and a host refused a key file that it can write again

**Found by.** A review of `resume`, by a model.

**Symptom.** With one changed digit in a node's `transport_key`, a run on the wall clock went on without that node, and exited with 1. With one in `signing_keys`, `resume` began an attempt,
and exited with 3 without naming the file. On several hosts, an absent `secrets.json` was refused with the advice to declare the whole host lost.

**Cause.** `resume` only parsed the files, and `check_data` required one that `unpack_bundle` replaces anyway.

**Fix.** Before it changes a file, `resume` compares each signing key with `genesis.json`, and on the wall clock each transport key with those of the other nodes. A host no longer requires the file.

**Where else.** The keys in `bundle.json` pass the same check. On one machine an absent or changed signing key must stay a refusal: the file has the only copy, and the chain id depends on its public key.

**Tests.** `changed_key_is_refused_before_any_file_changes` and `host_writes_absent_and_corrupt_secret_files_again`. Both fail without the fix.

**Cost.** `resume` derives one public key for each node.
