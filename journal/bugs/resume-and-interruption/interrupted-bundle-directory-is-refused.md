# `resume --bundle` refused a directory whose creation it had not finished

A lead of an independent test of the operator's tools, by a model.

**Symptom.** After Ctrl-C or a kill while `resume DIR --bundle` created `DIR`, the same command exited with 2 until the user deleted `DIR`.

**Cause.** A directory without `genesis.json`, the last file, was taken for that of another run.

**Fix.** The creation holds the directory's lock. A directory with the lock file, only files of that creation, and the bundle's scenario and manifest is created again.
Any other file still makes `resume` refuse it. The fix has no cost.

**Test.** `directory_whose_creation_from_a_bundle_was_interrupted_is_created_again`, which failed with the program from before the fix.
