# The history checker blamed a node that caught up as the run ended

**Found by.** An independent test of the clients, by a model, which suspected it.

**Symptom.** A validator was down in slots 5 to 30 and returned with an empty disk, with `--final-slot 20`. The whole history passed. Cut after the node's first
`is_caught_up: true`, as by the end of the run, it violated recovery: "node 0 served 0 of 20 records; is_caught_up is true".

**Cause.** The checker took the node's answers during its sync as proof that it still lagged, although a later answer said otherwise.

**Fix.** Such answers no longer count if their request preceded the node's first report of being caught up to the final slot. The unread records are then missing data.
A `disk_error`, any refusal after that report, and a node that never catches up are still violations.

**Where else.** A node that is still syncing at the end, five saved slots after the final one, remains a violation, as the manual defines it. Clients cannot tell when it was restarted.

**Test.** `node_that_catches_up_as_the_run_ends_is_missing_data` has two such histories and four real violations. It was not run without the fix; the cut history
was checked with both binaries.

**Cost.** None.
