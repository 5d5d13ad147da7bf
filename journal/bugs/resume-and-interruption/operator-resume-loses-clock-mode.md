# A run that was killed during start-up resumed on another clock

Found by an independent test of the operator's tools, by a model.

**Symptom.** A run with `--clock wall` finished as `paced`, with exit status 0.

**Cause.** The settings were first stored after the keys, and without them `resume` took the defaults.

**Fix.** A run on one machine writes `plan.json` first, marked `is_setup_pending`. Without a plan, `resume`
[refuses](operator-resume-without-plan-destroys-run.md).

**Where else.** Both timeouts are kept too, and those given to `resume` apply.

**Test.** `resume::run_that_is_killed_while_it_writes_its_keys_keeps_its_settings`. It fails with the program of 0.4.0. The script passes:
its kill precedes even the plan, and `resume` refuses.

**Cost.** One more synced write at the start.
