# `fault` reported success for a command that a silent host lacked

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** One host of three was paused, so `slotsim fault` waited. When the coordinator ended, the command exited with 0. A restore
of the other machines then lost it without a warning.

**Cause.** After a lost connection, the command looked for itself in `plan.json`. That file gets a command once a majority has
committed it, and [the acknowledgement needs every host](lead-restore-of-two-hosts-loses-transfer.md).

**Fix.** Only the coordinator's answer means success. Without one the status is 3, and the lookup is gone.

**Where else.** By the code, nowhere. The other callers of `commit_input` wait for the acknowledgement, and the API's pool reads only
acknowledged batches. The search of the whole input log answers only that a saved transfer has used the nonce.

**Cost.** The status is also 3 if the coordinator ends between the acknowledgement and its answer.

**Test.** `command_whose_coordinator_ends_before_it_answers_has_an_unknown_outcome` failed without the fix. It replaces a test that
required the wrong answer.
