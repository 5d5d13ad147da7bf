# An interrupted `resume` kept its wrong `--hosts`

Found by an independent test of the operator's tools, by a model.

**Symptom.** After Ctrl-C of `resume --hosts a` for a run on `a`, `b` and `c`, the corrected command started every host on `a`, and found no majority.

**Cause.** The names were in `plan.json` and `bundle.json` before any host had shown its data, and hosts stay on the machine with their name.

**Fix and test.** Those of [the interrupted upgrade](tops3-upgrade-interrupt-blocks-both-releases.md), which has the same cause.

**Cost.** A `resume` that ends before its admission forgets its options, also if they were right.
