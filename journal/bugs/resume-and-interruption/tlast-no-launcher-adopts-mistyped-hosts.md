# `resume --no-launcher` uses the hosts of a killed command with a wrong directory

**Status.** Open. No fix was tried, and it has no test.

**Found by.** An independent test of `resume`, by a model. It is a regression of [an earlier fix](tresume-resume-ends-hosts-started-by-user.md).

**Symptom.** A waiting `resume` with a wrong `--host-directory` was killed. `resume --no-launcher` then took its hosts, and exited with 2. A further `resume` continued the run.

**Cause.** `StartFiles::restore_backup` keeps waiting hosts if their addresses are unchanged, and does not compare their directory.
