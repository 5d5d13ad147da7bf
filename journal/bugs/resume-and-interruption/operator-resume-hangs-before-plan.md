# `resume` had no timeout before it had read `plan.json`

Read from the code, by a model, and reproduced with a FIFO in place of that file.

**Cause.** The probe of the disk takes `--host-timeout` from the plan.

**Fix.** Until then a timer runs with the option's value, or its default, plus 5 s. It names the directory and exits with 3.

**Test.** `resume_times_out_if_the_read_of_the_plan_hangs`.

**Cost.** None.
