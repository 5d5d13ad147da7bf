# `resume --bundle --ssh` failed if one machine was lost or had left

**Found by.** An independent test of the operator's tools, by a model. Version 0.6.0 has it too.

**How it showed.** Every attempt exited with 2, because "the launcher ended before the run started".

**Cause.** A new run needs every `ssh` process, and was recognized by the generation 0 of its plan. The plan of a bundle has that generation too. One of the two places with this test allowed for it.

**Fix.** Both use `Plan::may_have_run`.

**Test.** `resume_from_a_bundle_continues_without_a_machine_that_ssh_cannot_reach` in `tests/cli/launcher_options.rs` failed without the fix, and passed 20 times under load.
